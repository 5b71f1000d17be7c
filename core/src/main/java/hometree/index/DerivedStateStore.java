package hometree.index;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Passes a table's {@link DerivedState} through its image to the next process. Thread-safe. */
public final class DerivedStateStore {
  private final PageAllocator allocator;
  private final BlockVerifier verifier;

  /** Also those of replaced states, whose publisher may still read them. */
  private final Set<LongColumn> verifiedColumns = new LinkedHashSet<>();

  private DerivedState published = DerivedState.EMPTY;
  private DerivedState selected = DerivedState.EMPTY;
  private @Nullable DerivedState restored;

  /** The stores of further structures, which have no columns. */
  private final Map<String, DerivedStateStore> namedStores = new TreeMap<>();

  DerivedStateStore(PageAllocator allocator, BlockVerifier verifier) {
    this.allocator = allocator;
    this.verifier = verifier;
  }

  /** Returns the store of the structure {@code name}, whose states must have no prefixes. */
  public synchronized DerivedStateStore getNamedStore(String name) {
    return namedStores.computeIfAbsent(name, _ -> new DerivedStateStore(allocator, verifier));
  }

  private synchronized List<Map.Entry<String, DerivedStateStore>> listNamedStores() {
    return List.copyOf(new TreeMap<>(namedStores).entrySet());
  }

  /** Returns an empty, append-only column whose pages an image can store. */
  public DerivedState.Prefix createColumn() {
    return new DerivedState.Prefix(new LongColumn(allocator, verifier), 0);
  }

  /** Returns the image's state to the first caller, which may append to its columns; else null. */
  public synchronized @Nullable DerivedState takeRestoredState() {
    DerivedState state = restored;
    restored = null;
    return state;
  }

  /** Offers {@code state} to later images. No prefix may be shorter than in an earlier call. */
  public synchronized void publishState(DerivedState state) {
    for (DerivedState.Prefix prefix : state.prefixes()) {
      prefix.column().pageList.extendChecksums(prefix.getByteCount());
      verifiedColumns.add(prefix.column());
    }
    published = state;
  }

  synchronized long countPublishedBytes() {
    return published.prefixes().stream().mapToLong(DerivedState.Prefix::getByteCount).sum();
  }

  public synchronized int getPublishedRowCount() {
    return published.rowCount();
  }

  /** Returns how many rows the published states, named ones included, cover in all. */
  public synchronized long sumPublishedRows() {
    return published.rowCount()
        + namedStores.values().stream().mapToLong(DerivedStateStore::sumPublishedRows).sum();
  }

  /** As {@link #sumPublishedRows}, for the results of {@link #selectState}. */
  public synchronized long sumSelectedRows(int rowCount) {
    return selectState(rowCount).rowCount()
        + namedStores.values().stream().mapToLong(store -> store.sumSelectedRows(rowCount)).sum();
  }

  /**
   * Returns the state for an image of {@code rowCount} rows: the published one, or the previous
   * result if the published one covers more rows. {@code rowCount} must not decrease.
   */
  public synchronized DerivedState selectState(int rowCount) {
    if (published.rowCount() <= rowCount) {
      selected = published;
    }
    return selected;
  }

  synchronized Stream<Page> streamPages() {
    return List.copyOf(verifiedColumns).stream().flatMap(column -> column.pageList.streamPages());
  }

  void writeTo(ImageWriter image, int rowCount) {
    DerivedState state = selectState(rowCount);
    byte[] header = state.header().get();
    synchronized (this) {
      // The original supplier retains a snapshot.
      selected = new DerivedState(state.rowCount(), () -> header, state.prefixes());
    }
    image.fields.writeVarint(state.rowCount()).writeBytes(header);
    image.fields.writeList(
        state.prefixes(),
        (fields, prefix) -> {
          fields.writeVarint(prefix.length());
          prefix.column().writeTo(image, prefix.getByteCount());
        });
    image.fields.writeList(
        listNamedStores(),
        (fields, entry) -> {
          fields.writeString(entry.getKey());
          entry.getValue().writeTo(image, rowCount);
        });
  }

  synchronized void readFrom(ImageReader image) {
    int rowCount = image.fields.readCount(Integer.MAX_VALUE);
    byte[] header = image.fields.readBytes();
    selected =
        new DerivedState(
            rowCount,
            () -> header,
            image.fields.readList(fields -> {
              int length = fields.readCount(Integer.MAX_VALUE);
              LongColumn column = new LongColumn(allocator, verifier);
              column.readFrom(image);
              verifiedColumns.add(column);
              return new DerivedState.Prefix(column, length);
            }));
    published = selected;
    restored = rowCount == 0 ? null : selected;
    image.fields.readList(fields -> {
      DerivedStateStore store = getNamedStore(fields.readString());
      store.readFrom(image);
      return store;
    });
  }
}
