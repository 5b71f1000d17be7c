package hometree.index;

import hometree.codec.ByteWriter;
import java.io.File;
import java.net.URI;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Byte strings, by key, that higher layers have computed from exactly one snapshot. An image of
 * that snapshot stores them for the same build, so a value needs no record of what it depends on.
 * They are off the heap, and verified when they are read. One thread fills an instance, which is
 * immutable once it is {@linkplain #publish published}. See {@code journal/stored-values.md}.
 */
public final class SnapshotValues {
  private record Range(long start, int length) {}

  /** Identifies the code that computes the values. Read on first use. */
  private static final class Build {
    static final String ID = describeBuild();

    private static String describeBuild() {
      File code =
          Path.of(
                  URI.create(
                      Build.class.getProtectionDomain().getCodeSource().getLocation().toString()))
              .toFile();
      return "%s %s %d %d"
          .formatted(
              Runtime.version(),
              Build.class.getPackage().getImplementationVersion(),
              code.length(),
              code.lastModified());
    }
  }

  private final ReplicaSnapshot snapshot;
  private final String buildId;
  private final Map<String, Range> rangesByKey = new TreeMap<>();

  /** Successive instances append to one column, so that an image writes only what has changed. */
  private final ByteColumn column;

  private long columnLength;

  /** The values whose bytes this instance may share, until it is published. */
  private @Nullable SnapshotValues previous;

  /** Starts the values of {@code snapshot}. No other instance of its table may be unpublished. */
  public SnapshotValues(ReplicaSnapshot snapshot) {
    this(snapshot, Build.ID);
  }

  SnapshotValues(ReplicaSnapshot snapshot, String buildId) {
    this.snapshot = snapshot;
    this.buildId = buildId;
    RecordTable table = snapshot.getTable();
    previous = table.findValues();
    column =
        previous == null || previous.isMostlyUnused() ? table.createByteColumn() : previous.column;
    // Later states may be published before the values are complete, and no image could have those.
    var _ = table.getDerivedStates().sumSelectedRows(snapshot.getRowCount());
  }

  private SnapshotValues(ReplicaSnapshot snapshot, ImageReader image) {
    this.snapshot = snapshot;
    buildId = image.fields.readString();
    image.fields.readList(fields ->
        rangesByKey.put(
                fields.readString(),
                new Range(fields.readVarint(), fields.readCount(Integer.MAX_VALUE)))
            == null);
    columnLength = image.fields.readVarint();
    column = snapshot.getTable().createByteColumn();
    column.readFrom(image, columnLength);
  }

  public ReplicaSnapshot getSnapshot() {
    return snapshot;
  }

  public Set<String> getKeys() {
    return rangesByKey.keySet();
  }

  /**
   * Returns the value of {@code key}, or null.
   *
   * @throws DamagedIndexException if it does not match its checksums
   */
  public byte @Nullable [] findValue(String key) {
    Range range = rangesByKey.get(key);
    if (range == null) {
      return null;
    }
    byte[] value = new byte[range.length()];
    column.copy(range.start(), value, value.length);
    snapshot.getTable().getVerifier().requireIntact();
    return value;
  }

  public void putValue(String key, byte[] value) {
    Range range = findSharedRange(key);
    if (range == null
        || previous == null
        || range.length() != value.length
        || !Arrays.equals(previous.findValue(key), value)) {
      range = new Range(column.append(value, 0, value.length) - value.length, value.length);
    }
    rangesByKey.put(key, range);
  }

  /** Adds the previous value of {@code key} if that needs no copy, and returns whether it has. */
  public boolean retainValue(String key) {
    return rangesByKey.computeIfAbsent(key, this::findSharedRange) != null;
  }

  /** Makes this the result of {@link RecordTable#findValues}. */
  public void publish() {
    previous = null;
    columnLength = column.getLength();
    snapshot.getTable().values = this;
  }

  Stream<Page> streamPages() {
    return column.pageList.streamPages();
  }

  /** Writes the published values of the table of {@code snapshot}, if they are of its rows. */
  static void writeValues(ImageWriter image, ReplicaSnapshot snapshot) {
    SnapshotValues values = snapshot.getTable().findValues();
    if (values == null
        || values.rangesByKey.isEmpty()
        || values.snapshot.getRowCount() != snapshot.getRowCount()) {
      image.fields.writeBoolean(false);
      return;
    }
    ByteWriter fields = image.fields.writeBoolean(true).writeString(values.buildId);
    fields.writeList(
        values.rangesByKey.entrySet(),
        (item, entry) ->
            item.writeString(entry.getKey())
                .writeVarint(entry.getValue().start())
                .writeVarint(entry.getValue().length()));
    fields.writeVarint(values.columnLength);
    values.column.writeTo(image, values.columnLength);
  }

  /** Publishes what {@link #writeValues} has written, unless another build computed it. */
  static void readValues(ImageReader image, IndexWriter index) {
    if (image.fields.readBoolean()) {
      SnapshotValues values = new SnapshotValues(index.createSnapshot(), image);
      if (values.buildId.equals(Build.ID)) {
        values.publish();
      }
    }
  }

  private @Nullable Range findSharedRange(String key) {
    return previous != null && previous.column.equals(column)
        ? previous.rangesByKey.get(key)
        : null;
  }

  private boolean isMostlyUnused() {
    return column.getLength() > 2 * rangesByKey.values().stream().mapToLong(Range::length).sum();
  }
}
