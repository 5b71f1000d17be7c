package hometree.tree.usage;

import hometree.index.RecordTable;
import hometree.model.RecordType;
import hometree.tree.derived.IndexSource;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;

/**
 * The bytes and the number of the files below containers, where each name of a file counts. It
 * holds only those that take long to walk, so it is far smaller than the directories. Thread-safe.
 */
public final class SubtreeSums {
  /** The sums of one subtree. */
  public record Sum(long byteCount, long fileCount) {
    public static final Sum ZERO = new Sum(0, 0);

    public Sum add(Sum other) {
      return new Sum(byteCount + other.byteCount, fileCount + other.fileCount);
    }
  }

  /** A container whose walk, apart from stored subtrees, visits this many rows is stored. */
  static final int MIN_STORED_ROWS = 256;

  final Int2ObjectOpenHashMap<Sum> sumsByContainer;

  /** What reports have found worth storing, such as a directory that has grown. */
  final Map<Integer, Sum> walkedSums = new ConcurrentHashMap<>();

  SubtreeSums(Int2ObjectOpenHashMap<Sum> sumsByContainer) {
    this.sumsByContainer = sumsByContainer;
  }

  /**
   * Returns the sums of the directory or volume {@code container} in this value's {@code source}.
   */
  public Sum sumSubtree(IndexSource source, int container) {
    Sum walked = walkedSums.get(container);
    return walked != null ? walked : walkSubtree(source, container, walkedSums::put);
  }

  /** As {@link #sumSubtree}, and passes the containers that are worth storing to {@code store}. */
  Sum walkSubtree(IndexSource source, int container, BiConsumer<Integer, Sum> store) {
    Sum stored = sumsByContainer.get(container);
    if (stored != null) {
      return stored;
    }
    // Directories may be nested too deeply for recursion.
    Deque<Frame> frames = new ArrayDeque<>(List.of(new Frame(source, container)));
    while (true) {
      Frame frame = frames.element();
      if (!frame.subdirectories.isEmpty()) {
        int child = frame.subdirectories.popInt();
        Sum known = sumsByContainer.get(child);
        if (known == null) {
          frames.push(new Frame(source, child));
        } else {
          frame.addSum(known);
        }
        continue;
      }
      Sum sum = new Sum(frame.byteCount, frame.fileCount);
      boolean isStored = frames.pop().visitedCount >= MIN_STORED_ROWS;
      if (isStored) {
        store.accept(frame.container, sum);
      }
      if (frames.isEmpty()) {
        return sum;
      }
      frames.element().addSum(sum);
      frames.element().visitedCount += isStored ? 0 : frame.visitedCount;
    }
  }

  /** A container during a walk. */
  private static final class Frame {
    final int container;
    final IntArrayList subdirectories = new IntArrayList();
    long byteCount;
    long fileCount;
    int visitedCount;

    Frame(IndexSource source, int container) {
      this.container = container;
      RecordTable table = source.snapshot().getTable();
      table.getVerifier().requireIntact();
      source
          .resolver()
          .forEachChild(
              container,
              row -> {
                visitedCount++;
                if (source.isFile(row)) {
                  byteCount += table.getSize(row);
                  fileCount++;
                } else if (table.getType(row) == RecordType.DIRECTORY
                    && source.layout().getContainer(row) == container) {
                  subdirectories.add(table.getRecord(row));
                }
              });
    }

    void addSum(Sum sum) {
      byteCount += sum.byteCount;
      fileCount += sum.fileCount;
    }
  }
}
