package hometree.scan;

import static hometree.testing.KnownIssues.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.Id;
import hometree.scan.disk.FileStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** A FAT driver assigns the inode numbers anew at each mount. */
class RemountedFatTest extends ScanTestBase {
  @Test
  void renameBetweenMountsKeepsIdWithEqualInodeNumber() throws IOException {
    Id expectedId = renameBetweenMounts(0);

    assertThat(laptop.getId("report")).isEqualTo(expectedId);
  }

  @Test
  void renameBetweenMountsKeepsIdWithNewInodeNumber() throws IOException {
    Id expectedId = renameBetweenMounts(1);

    Id actualId = laptop.getId("report");
    expectFailure(actualId.toString(), () -> assertThat(actualId).isEqualTo(expectedId));
  }

  /** Returns the ID that the file had before its rename. */
  private Id renameBetweenMounts(int identityOffset) throws IOException {
    laptop.faults.statusFilter = status -> convertToFat(status, 0);
    writeFile("draft", "text");
    laptop.addVolume(disk, "drive", true);
    Id id = laptop.getId("draft");
    Path unplugged = unplugDisk();
    laptop.rescan();
    Files.move(unplugged.resolve("draft"), unplugged.resolve("report"));
    laptop.faults.statusFilter = status -> convertToFat(status, identityOffset);
    Files.move(unplugged, disk);
    laptop.rescan();
    return id;
  }

  private static FileStatus convertToFat(FileStatus status, int identityOffset) {
    return new FileStatus(
        status.type(),
        status.size(),
        status.modifiedMillis() / 2000 * 2000,
        status.identity() + (status.isDirectory() ? 0 : identityOffset),
        status.changeStamp(),
        status.mountId(),
        FileStatus.NO_CHANGE_TIME,
        /* hasUniqueIdentity= */ false,
        /* placeholder= */ false);
  }
}
