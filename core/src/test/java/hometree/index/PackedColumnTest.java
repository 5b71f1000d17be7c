package hometree.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PackedColumnTest {
  @Test
  void valuesOfEveryBitWidthRoundTrip() {
    Random random = new Random(1);
    long[] expected = new long[65 * 4 * 256 + 100];
    PackedColumn column = new PackedColumn(PageAllocator.HEAP, new BlockVerifier());
    long base = 0;
    for (int index = 0; index < expected.length; index++) {
      int width = index / 256 % 65;
      base = index % 256 == 0 ? random.nextLong() : base;
      expected[index] = base + (width == 0 ? 0 : random.nextLong() >>> (Long.SIZE - width));
      column.append(expected[index]);
    }
    assertThat(IntStream.range(0, expected.length).mapToLong(column::get).toArray())
        .isEqualTo(expected);
  }

  @Test
  void damageIsDetectedInABlockWithoutAnEpoch() {
    BlockVerifier verifier = new BlockVerifier();
    PackedColumn column = new PackedColumn(PageAllocator.HEAP, verifier, /* maxEpochCount= */ 1);
    long[] expected = new Random(1).longs(8 * PackedColumn.BLOCK_SIZE).toArray();
    column.appendAll(expected, 0, expected.length);
    ReadEpochs.startEpoch();
    assertThat(IntStream.range(0, expected.length).mapToLong(column::get).toArray())
        .isEqualTo(expected);
    assertThat(verifier.isDamaged()).isFalse();

    ByteBuffer page = column.streamPages().toList().getLast().getBuffer();
    page.put(3000, (byte) ~page.get(3000));
    ReadEpochs.startEpoch();
    column.get(0);
    assertThat(verifier.isDamaged()).isFalse();
    IntStream.range(0, expected.length).forEach(column::get);
    assertThat(verifier.isDamaged()).isTrue();
  }

  @Test
  void runsOfAnyLengthAndAlignmentRoundTrip() {
    Random random = new Random(1);
    long[] expected = random.longs(100_000, -1000, 1000).toArray();
    PackedColumn column = new PackedColumn(PageAllocator.HEAP, new BlockVerifier());
    for (int start = 0; start < expected.length; ) {
      int end = Math.min(expected.length, start + random.nextInt(1000));
      column.appendAll(expected, start, end);
      start = end;
    }
    assertThat(IntStream.range(0, expected.length).mapToLong(column::get).toArray())
        .isEqualTo(expected);
  }

  @Test
  void readerSeesEveryPublishedValueWhileBlocksArePackedIntoMappedPages(@TempDir Path directory) {
    int valueCount = 3_000_000;
    PackedColumn column =
        new PackedColumn(new OffHeapPageAllocator(directory, 0), new BlockVerifier());
    AtomicInteger publishedCount = new AtomicInteger();
    CompletableFuture<Void> writer =
        CompletableFuture.runAsync(() -> {
          for (int index = 0; index < valueCount; index++) {
            column.append(31L * index);
            publishedCount.set(index + 1);
          }
        });
    int wrongCount = 0;
    while (!writer.isDone()) {
      int newest = publishedCount.get() - 1;
      wrongCount += newest < 0 || column.get(newest) == 31L * newest ? 0 : 1;
    }
    assertThat(wrongCount).isZero();
    assertThat(IntStream.range(0, valueCount).allMatch(index -> column.get(index) == 31L * index))
        .isTrue();
  }
}
