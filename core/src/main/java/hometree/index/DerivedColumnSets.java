package hometree.index;

import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.WeakHashMap;

/** The named {@link DerivedColumns} of one table. Thread-safe. */
public final class DerivedColumnSets {
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record StoredSet(String name, byte[] version, DerivedColumns columns) {}

  private final PageAllocator allocator;
  private final BlockVerifier verifier;
  private final Map<String, StoredSet> storedSets = new TreeMap<>();
  private final Set<String> openedNames = new HashSet<>();

  /** Includes the sets that no image stores, while they have a reader. */
  private final Set<DerivedColumns> readableSets = Collections.newSetFromMap(new WeakHashMap<>());

  DerivedColumnSets(PageAllocator allocator, BlockVerifier verifier) {
    this.allocator = allocator;
    this.verifier = verifier;
  }

  /**
   * Returns the stored set {@code name} to its first caller, and an empty, unstored set to any
   * other.
   *
   * @param version encodes what the values depend on besides the rows; a stored set with another
   *     version is replaced by an empty one
   * @param blockRowCount a power of two from 64; an image stores a multiple of this many rows
   */
  public synchronized DerivedColumns openSet(String name, byte[] version, int blockRowCount) {
    StoredSet stored = storedSets.get(name);
    boolean isFirstCaller = openedNames.add(name);
    DerivedColumns columns;
    if (stored == null || !Arrays.equals(stored.version, version)) {
      columns = createStoredSet(name, version);
    } else {
      columns = isFirstCaller ? stored.columns : createSet();
    }
    columns.setBlockRowCount(blockRowCount);
    return columns;
  }

  /** Returns the mean of the stored sets' row counts. */
  synchronized int getMeanRowCount() {
    return (int)
        storedSets.values().stream().mapToInt(set -> set.columns.getRowCount()).average().orElse(0);
  }

  synchronized List<DerivedColumns> listReadableSets() {
    return List.copyOf(readableSets);
  }

  void writeTo(ImageWriter image, int maxRowCount) {
    image.fields.writeList(
        copyStoredSets(),
        (fields, set) -> {
          fields.writeString(set.name).writeBytes(set.version);
          set.columns.writeTo(image, maxRowCount);
        });
  }

  synchronized void readFrom(ImageReader image) {
    image.fields.readList(fields -> {
      DerivedColumns columns = createStoredSet(fields.readString(), fields.readBytes());
      columns.readFrom(image);
      return columns;
    });
  }

  private synchronized List<StoredSet> copyStoredSets() {
    return List.copyOf(storedSets.values());
  }

  private DerivedColumns createStoredSet(String name, byte[] version) {
    DerivedColumns columns = createSet();
    storedSets.put(name, new StoredSet(name, version, columns));
    return columns;
  }

  private DerivedColumns createSet() {
    DerivedColumns columns = new DerivedColumns(allocator, verifier);
    readableSets.add(columns);
    return columns;
  }
}
