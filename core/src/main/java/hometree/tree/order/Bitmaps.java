package hometree.tree.order;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import org.roaringbitmap.ArrayContainer;
import org.roaringbitmap.BitmapContainer;
import org.roaringbitmap.CharIterator;
import org.roaringbitmap.Container;
import org.roaringbitmap.ContainerPointer;
import org.roaringbitmap.RoaringBitmap;

/** Operations on sets of rows. A bitmap is never modified once another object can see it. */
public final class Bitmaps {
  public static final RoaringBitmap EMPTY = new RoaringBitmap();

  /** A container holds an aligned range of 65,536 rows, which is a segment of a large table. */
  public static final int WORDS_PER_CONTAINER = (1 << Character.SIZE) / Long.SIZE;

  private Bitmaps() {}

  /** Returns those of {@code rows} that {@code rowTest} accepts, without an array of them. */
  public static RoaringBitmap filterRows(RoaringBitmap rows, IntPredicate rowTest) {
    RoaringBitmap accepted = new RoaringBitmap();
    rows.forEach((int row) -> {
      if (rowTest.test(row)) {
        accepted.add(row);
      }
    });
    return accepted;
  }

  /** Returns the container of the bitmap {@code words}, which it may retain. */
  public static Container createContainer(long[] words) {
    // The cardinality -1 makes the library count the bits and choose the representation.
    return new BitmapContainer(words, -1).repairAfterLazy().runOptimize();
  }

  /** Returns the bitmap of {@code container}, with at least {@code minBitCount} bits. */
  static long[] copyWords(Container container, int minBitCount) {
    long[] words =
        new long
            [container instanceof BitmapContainer
                ? WORDS_PER_CONTAINER
                : Math.ceilDiv(Math.max(minBitCount, container.last() + 1), Long.SIZE)];
    container.copyBitmapTo(words, 0);
    return words;
  }

  static int countBits(long[] words, int fromIndex, int toIndex) {
    int count = 0;
    for (int index = fromIndex; index < toIndex; index++) {
      count += Long.bitCount(words[index]);
    }
    return count;
  }

  /**
   * Returns the members of {@code rows} that are in the bitmap whose words {@code getWord} returns.
   * Unchanged containers are shared, and only words that have a member are read.
   */
  public static RoaringBitmap intersectWords(RoaringBitmap rows, IntToLongFunction getWord) {
    RoaringBitmap result = new RoaringBitmap();
    for (ContainerPointer pointer = rows.getContainerPointer();
        pointer.getContainer() != null;
        pointer.advance()) {
      Container kept =
          intersectContainer(pointer.getContainer(), pointer.key() * WORDS_PER_CONTAINER, getWord);
      if (!kept.isEmpty()) {
        boolean isUnchanged = kept.getCardinality() == pointer.getCardinality();
        result.append(pointer.key(), isUnchanged ? pointer.getContainer() : kept);
      }
    }
    return result;
  }

  private static Container intersectContainer(
      Container container, int firstWordIndex, IntToLongFunction getWord) {
    if (container.getCardinality() < WORDS_PER_CONTAINER) {
      Container kept = new ArrayContainer(container.getCardinality());
      for (CharIterator iterator = container.getCharIterator(); iterator.hasNext(); ) {
        char offset = iterator.next();
        if ((getWord.applyAsLong(firstWordIndex + (offset >>> 6)) >>> offset & 1) != 0) {
          kept = kept.add(offset);
        }
      }
      return kept;
    }
    long[] words = copyWords(container, 1 << Character.SIZE);
    for (int index = 0; index < words.length; index++) {
      if (words[index] != 0) {
        words[index] &= getWord.applyAsLong(firstWordIndex + index);
      }
    }
    return createContainer(words);
  }

  /**
   * Returns about one in {@code stride} members. The gaps are pseudorandom, because neighboring
   * rows often alternate between kinds of file.
   */
  static RoaringBitmap sampleRows(RoaringBitmap members, int stride) {
    SplittableRandom random = new SplittableRandom(stride);
    RoaringBitmap sample = new RoaringBitmap();
    long[] words = new long[WORDS_PER_CONTAINER];
    int skipCount = stride / 2;
    for (ContainerPointer pointer = members.getContainerPointer();
        pointer.getContainer() != null;
        pointer.advance()) {
      if (skipCount >= pointer.getCardinality()) {
        skipCount -= pointer.getCardinality();
        continue;
      }
      Arrays.fill(words, 0);
      pointer.getContainer().copyBitmapTo(words, 0);
      for (int index = 0; index < words.length; index++) {
        int bitCount = Long.bitCount(words[index]);
        for (; skipCount < bitCount; skipCount += random.nextInt(1, 2 * stride)) {
          int bit = Long.numberOfTrailingZeros(Long.expand(1L << skipCount, words[index]));
          sample.add((pointer.key() << Character.SIZE) + index * Long.SIZE + bit);
        }
        skipCount -= bitCount;
      }
    }
    return sample;
  }

  /** Returns the set of {@code values}, which it sorts. */
  public static RoaringBitmap createBitmap(IntArrayList values) {
    Arrays.sort(values.elements(), 0, values.size());
    RoaringBitmap bitmap = new RoaringBitmap();
    bitmap.addN(values.elements(), 0, values.size());
    return bitmap;
  }

  /**
   * Returns {@code base} without {@code removed}, then with {@code added}; itself if both are
   * empty.
   */
  public static RoaringBitmap applyChanges(
      RoaringBitmap base, IntArrayList removed, IntArrayList added) {
    if (removed.isEmpty() && added.isEmpty()) {
      return base;
    }
    return SharedBitmaps.unite(
        SharedBitmaps.subtract(base, createBitmap(removed)), createBitmap(added));
  }

  public static byte[] encodeBitmap(RoaringBitmap bitmap) {
    ByteBuffer buffer = ByteBuffer.allocate(bitmap.serializedSizeInBytes());
    bitmap.serialize(buffer);
    return buffer.array();
  }

  public static RoaringBitmap decodeBitmap(byte[] bytes) {
    RoaringBitmap bitmap = new RoaringBitmap();
    try {
      bitmap.deserialize(ByteBuffer.wrap(bytes));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bitmap;
  }
}
