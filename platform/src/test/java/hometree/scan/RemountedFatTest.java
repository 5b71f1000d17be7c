package hometree.scan;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.Id;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumePath;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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

    assertThat(laptop.getId("report")).isEqualTo(expectedId);
  }

  @Test
  void directoryWithUnusedInodeNumberGetsNoTagOfDeletedFile() throws IOException {
    assertThat(listTagsAfterRenumbering(false)).isEmpty();
  }

  @Test
  void directoryWithReusedInodeNumberGetsNoTagOfDeletedFile() throws IOException {
    assertThat(listTagsAfterRenumbering(true)).isEmpty();
  }

  /** Deletes first/raw with a tagged file, and returns the tags of the file in second/raw. */
  private List<String> listTagsAfterRenumbering(boolean isInodeReused) throws IOException {
    laptop.faults.statusFilter = status -> renumberFile(status, 0);
    writeFile("first/raw/cover", "text");
    writeFile("second/raw/cover", "unrelated content");
    long deletedIdentity = readIdentity("first/raw");
    long oldIdentity = readIdentity("second/raw");
    laptop.addVolume(disk, "drive", true);
    laptop.addTag(laptop.getId("first/raw/cover"), "beach");
    laptop.rescan();
    laptop.close();
    deleteTree(disk.resolve("first/raw"));
    scanAndClose();

    long newIdentity = isInodeReused ? deletedIdentity : oldIdentity + 2;
    laptop.faults.statusFilter =
        status ->
            status.identity() == oldIdentity
                ? convertToFat(status, newIdentity)
                : renumberFile(status, 1);
    scanAndClose();
    return laptop.listTags(laptop.getId("second/raw/cover"));
  }

  private void scanAndClose() {
    laptop.start();
    laptop.rescan();
    laptop.close();
  }

  private long readIdentity(String path) throws IOException {
    return laptop.fileSystems.apply(disk).readStatus(VolumePath.parse(path)).identity();
  }

  /** Returns the ID that the file had before its rename. */
  private Id renameBetweenMounts(int identityOffset) throws IOException {
    laptop.faults.statusFilter = status -> renumberFile(status, 0);
    writeFile("draft", "text");
    laptop.addVolume(disk, "drive", true);
    Id id = laptop.getId("draft");
    Path unplugged = unplugDisk();
    laptop.rescan();
    Files.move(unplugged.resolve("draft"), unplugged.resolve("report"));
    laptop.faults.statusFilter = status -> renumberFile(status, identityOffset);
    Files.move(unplugged, disk);
    laptop.rescan();
    return id;
  }

  private static FileStatus renumberFile(FileStatus status, int identityOffset) {
    return convertToFat(status, status.identity() + (status.isDirectory() ? 0 : identityOffset));
  }
}
