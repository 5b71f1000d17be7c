package hometree.scan.baseline;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.Id;
import hometree.scan.baseline.InodeLogFormat.InodeEntry;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random logs, intact and damaged: a reader gets exactly the blocks before the first damage. */
class InodeLogFormatTest {
  private static final long ROOT_IDENTITY = 0x1234_5678_9abc_def1L;
  private static final int DAMAGES_PER_LOG = 50;

  private final List<InodeEntry> written = new ArrayList<>();
  private final List<InodeEntry> visited = new ArrayList<>();

  /** The number of entries before each offset at which a block starts or ends. */
  private final NavigableMap<Integer, Integer> entryCounts = new TreeMap<>(Map.of(0, 0));

  static LongStream listSeeds() {
    return LongStream.range(0, 20);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void intactLogIsReadWholeAndOnlyForItsRoot(long seed) throws IOException {
    byte[] log = createLog(new SplittableRandom(seed));

    assertThat(readLog(log, ROOT_IDENTITY)).isTrue();
    assertThat(visited).isEqualTo(written);
    assertThat(readLog(log, ROOT_IDENTITY + 2)).isFalse();
    assertThat(visited).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void truncatedLogYieldsItsCompleteBlocks(long seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    byte[] log = createLog(random);
    for (int index = 0; index < DAMAGES_PER_LOG; index++) {
      int length = selectOffset(random, log);

      assertThat(readLog(Arrays.copyOf(log, length), ROOT_IDENTITY))
          .isEqualTo(length > 0 && entryCounts.containsKey(length));
      assertThat(visited).isEqualTo(listEntriesBefore(length));
    }
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void flippedBitEndsTheLogBeforeItsBlock(long seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    byte[] log = createLog(random);
    for (int index = 0; index < DAMAGES_PER_LOG; index++) {
      int offset = selectOffset(random, log);
      byte[] damaged = log.clone();
      damaged[offset] ^= (byte) (1 << random.nextInt(Byte.SIZE));

      assertThat(readLog(damaged, ROOT_IDENTITY)).isFalse();
      assertThat(visited).isEqualTo(listEntriesBefore(offset));
    }
  }

  @Test
  void version1LogYieldsUnverifiedBaselinesAndMustBeRewritten() throws IOException {
    ByteBuffer log = ByteBuffer.allocate(48).putLong(1).putLong(ROOT_IDENTITY);
    log.putLong(7).putLong(8).putInt(9).putInt(10).putLong(0);

    assertThat(readLog(log.array(), ROOT_IDENTITY)).isFalse();
    assertThat(visited)
        .containsExactly(new InodeEntry(new Id(8, 9), new Baseline(7, 0, 10, Baseline.UNVERIFIED)));
  }

  /** Half of the offsets are in the header of a block. */
  private int selectOffset(SplittableRandom random, byte[] log) {
    int offset = random.nextInt(log.length);
    return random.nextBoolean() ? offset : entryCounts.floorKey(offset) + random.nextInt(20);
  }

  private List<InodeEntry> listEntriesBefore(int offset) {
    return written.subList(0, entryCounts.floorEntry(offset).getValue());
  }

  private boolean readLog(byte[] log, long rootIdentity) throws IOException {
    visited.clear();
    return InodeLogFormat.readEntries(new ByteArrayInputStream(log), rootIdentity, visited::add);
  }

  private byte[] createLog(SplittableRandom random) {
    ByteArrayOutputStream log = new ByteArrayOutputStream();
    for (int blockCount = random.nextInt(1, 6); blockCount > 0; blockCount--) {
      int size = random.nextInt(10) == 0 ? InodeLogFormat.MAX_BLOCK_ENTRIES : random.nextInt(20);
      List<InodeEntry> block = Stream.generate(() -> createEntry(random)).limit(size).toList();
      log.writeBytes(InodeLogFormat.encodeBlock(ROOT_IDENTITY, block));
      written.addAll(block);
      entryCounts.put(log.size(), written.size());
    }
    return log.toByteArray();
  }

  private static InodeEntry createEntry(SplittableRandom random) {
    int flags =
        random.nextInt() & (Baseline.UNVERIFIED | Baseline.NEEDS_CAPTURE_DATE | Baseline.WRITTEN);
    return new InodeEntry(
        new Id(random.nextLong(), random.nextLong(1, Id.MAX_SEQUENCE)),
        new Baseline(random.nextLong(), random.nextLong(), random.nextInt(), flags));
  }
}
