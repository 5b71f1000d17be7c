package hometree.api.offline;

import static hometree.testing.Waiting.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.api.TestDevice;
import hometree.codec.BodyCodec;
import hometree.http.Grant;
import hometree.model.Body;
import hometree.model.Id;
import hometree.model.RecordType;
import hometree.model.Volume;
import hometree.replica.Replica;
import hometree.store.DirectoryTrees;
import hometree.tree.records.RecordView;
import hometree.tree.service.Tree;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PartIndexCacheTest {
  private static final int FILE_COUNT = 1500;

  /** A device with fewer changes writes no image. */
  private static final int IMAGE_FILE_COUNT = 17_000;

  @Test
  void restartedDeviceEvaluatesNoRuleForAPhone(@TempDir Path directory) {
    TestDevice first = TestDevice.createHousehold(directory.resolve("home"), "nas");
    Replica replica = first.node().getReplica();
    createFiles(replica, IMAGE_FILE_COUNT);
    first.node().getTree().getEditor().putFolder("/Sevens", "name:*7?7*", List.of());
    try (PartIndexCache cache = new PartIndexCache(first.node(), List::of)) {
      cache.start();
      cache.loadIndex(Grant.UNLIMITED);
    }
    assertThat(replica.getSnapshot().getTable().evaluatedRowCount).hasPositiveValue();

    try (TestDevice device = first.restart();
        PartIndexCache cache = new PartIndexCache(device.node(), List::of)) {
      RecordView view = cache.loadIndex(Grant.UNLIMITED).view;

      assertThat(view.getVisibleRows().getCardinality()).isEqualTo(IMAGE_FILE_COUNT);
      assertThat(view.getState().table.evaluatedRowCount).hasValue(0);
    }
  }

  @Test
  void startPreparesForPairedPhonesDespiteBulkWork(@TempDir Path directory) {
    try (TestDevice device = TestDevice.createHousehold(directory.resolve("home"), "nas");
        PartIndexCache cache = new PartIndexCache(device.node(), () -> List.of(Grant.UNLIMITED))) {
      createFiles(device.node().getReplica(), 21_000);

      cache.start();
      cache.prepareForPairedPhones();

      waitUntil(
          "all blocks are derived",
          () -> {
            device.node().getScheduler().getLoad().recordBulkWork();
            return areBlocksDerived(cache);
          });
    }
  }

  @Test
  void deletedDirectoryNeedsNoRuleEvaluatedAgain(@TempDir Path directory) throws IOException {
    Path disk = directory.resolve("disk");
    Files.createFile(Files.createDirectories(disk.resolve("old/nested")).resolve("a.jpg"));
    Files.createFile(disk.resolve("b.jpg"));
    Path others = Files.createDirectory(disk.resolve("others"));
    for (int index = 0; index < 30; index++) {
      Files.createFile(others.resolve("file" + index));
    }
    try (TestDevice device = TestDevice.createHousehold(directory.resolve("home"), "nas");
        PartIndexCache cache = new PartIndexCache(device.node(), List::of)) {
      device.addVolume(disk, "disk");
      Tree tree = device.node().getTree();
      tree.getEditor().putFolder("/Photos", "kind:photo", List.of());
      AtomicLong evaluatedRowCount =
          cache.loadIndex(Grant.UNLIMITED).view.getState().table.evaluatedRowCount;
      long initialCount = evaluatedRowCount.get();

      DirectoryTrees.deleteRecursively(disk.resolve("old"));
      waitUntil("old is deleted", () -> tree.getView().find("/Devices/nas/disk/old") == null);

      assertThat(cache.loadIndex(Grant.UNLIMITED).view.getDifference()).isNotNull();
      assertThat(evaluatedRowCount).hasValue(initialCount);
    }
  }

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

      waitUntil("all blocks are derived", () -> areBlocksDerived(cache));
      assertThat(cache.loadIndex(Grant.UNLIMITED).view.getVisibleRows().getCardinality())
          .isEqualTo(FILE_COUNT);
    }
  }

  private static void createFiles(Replica replica, int fileCount) {
    Volume volume = new Volume("disk", replica.getDeviceId(), true);
    Id disk = replica.write(transaction -> transaction.create(BodyCodec.encodeVolume(volume)));
    replica.write(transaction ->
        IntStream.range(0, fileCount)
            .mapToObj(number -> Body.of(RecordType.FILE, disk, ("f" + number).getBytes(UTF_8)))
            .map(transaction::create)
            .toList());
  }

  private static boolean areBlocksDerived(PartIndexCache cache) {
    PartIndex index = cache.findIndex(Grant.UNLIMITED);
    return index != null && index.blocks.values().stream().allMatch(LazyBlock::isDerived);
  }
}
