package hometree.harness.checker.fleet;

import hometree.harness.HarnessException;
import hometree.harness.workload.FileContent;
import hometree.harness.workload.GeneratedFile;
import hometree.harness.workload.VolumeModel;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/** Reads uncached ranges of the NAS's synthetic files on a laptop, and checks every byte. */
final class LargeFileReader {
  static final int RANGE_BYTES = 4 << 20;

  /** A device reads ahead of a range, so the next one starts further on. */
  private static final long RANGE_SPACING = 4L * RANGE_BYTES;

  private record Range(String path, GeneratedFile file, long offset) {}

  private static final int MAX_RANGES_PER_FILE = 64;

  private final FleetMember laptop;
  private final List<Range> ranges = new ArrayList<>();
  private int readCount;

  LargeFileReader(FleetMember laptop, FleetMember nas) {
    this.laptop = laptop;
    FleetHousehold.sendRequest(laptop, "PUT", "/v1/cache?size=50MB");
    VolumeModel model = nas.syntheticFiles.openVolume().getModel();
    model.forEachFile(file -> {
      String path = nas.syntheticFiles.getTreePath() + model.getFilePath(file);
      for (long index = 0;
          index < Math.min(MAX_RANGES_PER_FILE, file.size() / RANGE_SPACING);
          index++) {
        ranges.add(new Range(path, file, index * RANGE_SPACING));
      }
    });
    Collections.shuffle(ranges, new Random(laptop.index));
  }

  /**
   * Reads the next range.
   *
   * @throws HarnessException if the device refuses it or returns other bytes
   * @throws java.io.UncheckedIOException if the response is incomplete
   */
  void readRange() {
    Range range = ranges.get(readCount++ % ranges.size());
    byte[] actual =
        laptop
            .getClient()
            .withHeader(
                "Range", "bytes=%d-%d".formatted(range.offset(), range.offset() + RANGE_BYTES - 1))
            .requestContent(range.path())
            .requireSuccess()
            .getBody();
    ByteBuffer expected = ByteBuffer.allocate(RANGE_BYTES);
    new FileContent(range.file()).readBytes(expected, range.offset());
    if (!Arrays.equals(actual, expected.array())) {
      throw new HarnessException(laptop + " has returned wrong bytes for " + range);
    }
  }
}
