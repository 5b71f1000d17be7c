package hometree.api.offline;

import static hometree.testing.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.api.TestDevice;
import hometree.http.Grant;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PartIndexCacheTest {
  private static final int FILE_COUNT = 1500;

  @Test
  void derivesThePairedClientsBlocksBeforeAnyRequest(@TempDir Path directory) throws IOException {
    Path disk = Files.createDirectory(directory.resolve("disk"));
    for (int index = 0; index < FILE_COUNT; index++) {
      Files.createFile(disk.resolve("file" + index));
    }
    try (TestDevice device = TestDevice.createHousehold(directory.resolve("home"), "nas");
        PartIndexCache cache = new PartIndexCache(device.node(), () -> List.of(Grant.UNLIMITED))) {
      device.addVolume(disk, "disk");

      cache.start();

      waitUntil(
          "all blocks are derived",
          () -> {
            PartIndex index = cache.findIndex(Grant.UNLIMITED);
            return index != null && index.blocks.values().stream().allMatch(LazyBlock::isDerived);
          });
      assertThat(cache.loadIndex(Grant.UNLIMITED).view.getVisibleRows().getCardinality())
          .isEqualTo(FILE_COUNT);
    }
  }
}
