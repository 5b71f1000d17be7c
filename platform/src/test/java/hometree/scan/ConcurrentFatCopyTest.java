package hometree.scan;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** All FAT roots have one identity. */
class ConcurrentFatCopyTest extends ScanTestBase {
  @Test
  void copyThatWasScannedBeforeASyncDeletesNothing() throws IOException {
    laptop.faults.statusFilter = SwappedDiskTest::removeDirectoryIdentity;
    attachFiles("old");
    TestDevice desktop = createSyncedDevice("desktop");
    desktop.faults.statusFilter = SwappedDiskTest::removeDirectoryIdentity;
    Path copy = copyDisk("copy");
    writeFile("new", "new");
    laptop.rescan();
    assertThat(laptop.listEntries()).containsKey("new");
    desktop.addVolume(copy, "disk", false);
    for (String name : List.of("first", "second", "third")) {
      Files.writeString(copy.resolve(name), name);
      desktop.rescan();
    }
    for (int round = 0; round < 2; round++) {
      desktop.syncWith(laptop);
      desktop.rescan();
    }

    assertThat(desktop.listEntries()).containsKey("new");
  }

  @Test
  void lateScanFromBeforeAnUpgradeMakesTheDiskNoOldCopy() throws IOException {
    laptop.faults.statusFilter = SwappedDiskTest::removeDirectoryIdentity;
    attachFiles("old");
    TestDevice desktop = createSyncedDevice("desktop");
    desktop.faults.statusFilter = SwappedDiskTest::removeDirectoryIdentity;
    writeFile("deleted", "deleted");
    laptop.rescan();
    Path drive = unplugDisk();
    Files.delete(drive.resolve("deleted"));
    desktop.addVolume(drive, "disk", false);
    desktop.rescan();
    Path marker = drive.resolve(".hometree/volume");
    Files.writeString(marker, Files.readString(marker).replaceAll("generation\\..*\n", ""));
    Files.writeString(drive.resolve("upgraded"), "upgraded");
    desktop.rescan();

    desktop.syncWith(laptop);
    desktop.rescan();

    assertThat(desktop.listEntries()).containsOnlyKeys("old", "upgraded");
  }
}
