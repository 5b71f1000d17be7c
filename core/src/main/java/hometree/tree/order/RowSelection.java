package hometree.tree.order;

import hometree.tree.column.ParallelBlocks;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.ArrayContainer;
import org.roaringbitmap.Container;
import org.roaringbitmap.ContainerBatchIterator;
import org.roaringbitmap.ContainerPointer;
import org.roaringbitmap.RoaringBitmap;

/** Computes sets of rows a container at a time, in parallel if they are large. */
public final class RowSelection {
  public static final int BATCH_ROWS = 512;

  /** This many rows are filtered in about the time that waking another thread takes. */
  private static final int MIN_ROWS_PER_TASK = 32_768;

  /** Tests rows. Each instance is used by one thread. */
  @FunctionalInterface
  public interface BatchFilter {
    /**
     * Moves the accepted among the first {@code length} of {@code rows} to its start; counts them.
     */
    int filterBatch(int[] rows, int length);
  }

  /** Computes the words of a bitmap. Each instance is used by one thread. */
  @FunctionalInterface
  public interface WordSource {
    long computeWord(int wordIndex);

    /**
     * Returns which of the 64 words from {@code firstWordIndex}, a multiple of 64, may not be 0.
     */
    default long selectWords(int firstWordIndex) {
      return -1L;
    }
  }

  private RowSelection() {}

  /** Returns the accepted {@code rows}. Containers without a rejected row are shared. */
  public static RoaringBitmap selectRows(
      RoaringBitmap rows, Executor executor, Supplier<BatchFilter> filterFactory) {
    List<ContainerPointer> sources = new ArrayList<>();
    for (ContainerPointer pointer = rows.getContainerPointer();
        pointer.getContainer() != null;
        pointer.advance()) {
      sources.add(pointer.clone());
    }
    Container[] results = new Container[sources.size()];
    long containersPerTask =
        (long) MIN_ROWS_PER_TASK * sources.size() / Math.max(1, rows.getCardinality());
    ParallelBlocks.processRange(
        executor,
        0,
        sources.size(),
        Math.clamp(containersPerTask, 1, MIN_ROWS_PER_TASK),
        () -> {
          BatchFilter filter = filterFactory.get();
          int[] batch = new int[BATCH_ROWS];
          return (from, to) -> {
            for (int index = from; index < to; index++) {
              results[index] = filterContainer(sources.get(index), filter, batch);
            }
          };
        });
    RoaringBitmap selected = new RoaringBitmap();
    for (int index = 0; index < results.length; index++) {
      if (!results[index].isEmpty()) {
        selected.append(sources.get(index).key(), results[index]);
      }
    }
    return selected;
  }

  /**
   * Returns the bitmap whose words, for the rows {@code [fromRow, toRow)}, are computed by one
   * function of {@code functionFactory} per thread.
   */
  public static RoaringBitmap collectWords(
      int fromRow, int toRow, Executor executor, Supplier<WordSource> functionFactory) {
    @Nullable Container[] containers = new Container[(toRow >>> Character.SIZE) + 1];
    ParallelBlocks.processRange(
        executor,
        fromRow,
        toRow,
        1 << Character.SIZE,
        () -> {
          WordSource source = functionFactory.get();
          return (from, to) ->
              containers[from >>> Character.SIZE] =
                  computeContainer(source, from >>> 6, (to - 1) >>> 6);
        });
    RoaringBitmap rows = new RoaringBitmap();
    for (int key = 0; key < containers.length; key++) {
      Container container = containers[key];
      if (container != null) {
        rows.append((char) key, container);
      }
    }
    return rows;
  }

  /** Returns null if the words from {@code firstIndex} to {@code lastIndex} are all 0. */
  private static @Nullable Container computeContainer(
      WordSource source, int firstIndex, int lastIndex) {
    long[] words = null;
    for (int start = firstIndex & -Long.SIZE; start <= lastIndex; start += Long.SIZE) {
      for (long rest = source.selectWords(start); rest != 0; rest &= rest - 1) {
        int index = start + Long.numberOfTrailingZeros(rest);
        long word = index < firstIndex || index > lastIndex ? 0 : source.computeWord(index);
        if (word != 0) {
          words = words == null ? new long[Bitmaps.WORDS_PER_CONTAINER] : words;
          words[index & (words.length - 1)] = word;
        }
      }
    }
    return words == null ? null : Bitmaps.createContainer(words);
  }

  private static Container filterContainer(
      ContainerPointer source, BatchFilter filter, int[] batch) {
    long[] words =
        source.getCardinality() > Bitmaps.WORDS_PER_CONTAINER
            ? new long[Bitmaps.WORDS_PER_CONTAINER]
            : null;
    Container result = new ArrayContainer();
    int acceptedCount = 0;
    for (ContainerBatchIterator iterator = source.getContainer().getBatchIterator();
        iterator.hasNext(); ) {
      int count = filter.filterBatch(batch, iterator.next(source.key() << Character.SIZE, batch));
      acceptedCount += count;
      for (int index = 0; index < count; index++) {
        if (words == null) {
          result = result.add((char) batch[index]);
        } else {
          words[(char) batch[index] >>> 6] |= 1L << batch[index];
        }
      }
    }
    if (acceptedCount == source.getCardinality()) {
      return source.getContainer();
    }
    return words == null ? result : Bitmaps.createContainer(words);
  }
}
