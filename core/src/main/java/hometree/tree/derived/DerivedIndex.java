package hometree.tree.derived;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.index.DerivedState;
import hometree.index.DerivedStateStore;
import hometree.index.RecordTable;
import hometree.index.RowMapping;
import hometree.tree.order.Bitmaps;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * An immutable value for each snapshot of one table, derived from the newest known one through the
 * rows between the two. The image stores that value with its position, and a compaction carries it
 * to the next table. See {@code journal/derived-indexes.md}. Thread-safe.
 */
public final class DerivedIndex<V> {
  /** How to compute the values of one kind. */
  public interface Definition<V> {
    /** Names the value in the image. It must change with the value's meaning or encoding. */
    String getName();

    V computeValue(IndexSource source);

    /**
     * Returns the value of {@code source}, or null if {@link #computeValue} is needed or faster.
     *
     * @param known the value of the snapshot with {@code knownRowCount} rows, which may be earlier
     *     or later, and whose cycles of directories are cut at the same records
     */
    @Nullable V updateValue(V known, int knownRowCount, IndexSource source);

    /** Returns {@code value} for the compacted copy of its snapshot. Records keep their numbers. */
    V mapRows(V value, RowMapping mapping);

    void writeValue(V value, ByteWriter writer);

    V readValue(ByteReader reader);
  }

  private record Version<V>(V value, int rowCount, RoaringBitmap cutRecords) {}

  private final Definition<V> definition;
  private final DerivedStateStore store;
  private final ReentrantLock lock = new ReentrantLock();
  private volatile @Nullable Version<V> newest;

  public DerivedIndex(RecordTable table, Definition<V> definition) {
    this.definition = definition;
    store = table.getDerivedStates().getNamedStore(definition.getName());
  }

  /** Returns the value of {@code source}. A thread waits while another derives one. */
  public V deriveValue(IndexSource source) {
    int rowCount = source.snapshot().getRowCount();
    lock.lock();
    try {
      Version<V> known = loadNewest();
      RoaringBitmap cutRecords = source.layout().listCutRecords();
      V value =
          known != null && known.cutRecords.equals(cutRecords)
              ? definition.updateValue(known.value, known.rowCount, source)
              : null;
      if (value == null) {
        value = definition.computeValue(source);
      }
      if (known == null || known.rowCount <= rowCount) {
        publishVersion(new Version<>(value, rowCount, cutRecords));
      }
      return value;
    } finally {
      lock.unlock();
    }
  }

  /** Returns the rows that the newest value covers, or 0 if no process has derived one. */
  public int getCoveredRowCount() {
    return store.getPublishedRowCount();
  }

  /**
   * Continues {@code predecessor}, unless that has never been used.
   *
   * @param source the source snapshot of {@code mapping}
   */
  public void adoptValue(DerivedIndex<V> predecessor, IndexSource source, RowMapping mapping) {
    if (newest == null && predecessor.getCoveredRowCount() > 0) {
      V value = definition.mapRows(predecessor.deriveValue(source), mapping);
      publishVersion(
          new Version<>(value, mapping.countRetainedRows(), source.layout().listCutRecords()));
    }
  }

  private @Nullable Version<V> loadNewest() {
    DerivedState state = store.takeRestoredState();
    if (state != null) {
      ByteReader reader = new ByteReader(state.header().get());
      RoaringBitmap cutRecords = Bitmaps.decodeBitmap(reader.readBytes());
      newest = new Version<>(definition.readValue(reader), state.rowCount(), cutRecords);
    }
    return newest;
  }

  private void publishVersion(Version<V> version) {
    newest = version;
    store.publishState(new DerivedState(version.rowCount, () -> encodeVersion(version), List.of()));
  }

  private byte[] encodeVersion(Version<V> version) {
    ByteWriter writer = new ByteWriter().writeBytes(Bitmaps.encodeBitmap(version.cutRecords));
    definition.writeValue(version.value, writer);
    return writer.toByteArray();
  }
}
