package hometree.scan;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.scan.disk.FileStatus;
import hometree.tree.TreeView;
import hometree.tree.report.Copies;
import hometree.tree.service.Tree;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A marker of version 0.2.0 has neither the inode number nor the birth time of its directory. */
class ReleasedMarkerTest extends IdentityTestBase {
  @Test
  void diskWithOtherIdentitiesOnASecondSystemCountsOnce() throws Exception {
    assertThat(countCopiesAfterAdding(disk, "cp -a")).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"cp -a", "cp -r"})
  void backupCountsAsACopy(String copyCommand) throws Exception {
    assertThat(countCopiesAfterAdding(disk.resolveSibling("backup"), copyCommand)).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backupThatKeepsBirthTimesCountsIfItIsOutdatedOrBesideItsSource(boolean isOutdated)
      throws Exception {
    laptop.clockOffset = Duration.ofHours(1); // Every birth time precedes the scans.
    addHashedDisk();
    copyWithReleasedMarker("cp -r");
    if (isOutdated) {
      runScript("echo later > disk/new");
      scanAndHash(laptop);
    }
    TestDevice host = isOutdated ? createSyncedDevice("nas") : laptop;

    host.addVolume(disk.resolveSibling("backup"), "backup", false);
    scanAndHash(host);

    assertThat(countCopies(host)).isEqualTo(2);
  }

  /** A second system adds {@code root}, which is the disk or its backup. */
  private long countCopiesAfterAdding(Path root, String copyCommand) throws Exception {
    addHashedDisk();
    TestDevice mac = createSyncedDevice("mac");
    mac.faults.statusFilter =
        status ->
            FileStatus.of(
                status.type(),
                status.size(),
                status.modifiedMillis(),
                status.identity() + 2,
                status.changeStamp());
    copyWithReleasedMarker(copyCommand);
    mac.addVolume(root, "ntfs", false);
    scanAndHash(mac);
    laptop.syncWith(mac);
    return countCopies(laptop);
  }

  private void addHashedDisk() throws Exception {
    runScript("mkdir -p disk; echo beach > disk/photo; cp -p disk/photo disk/copy");
    addVolumes(laptop, "disk");
    scanAndHash(laptop);
    runAndScan("rm disk/copy");
  }

  private void copyWithReleasedMarker(String copyCommand) throws Exception {
    runScript("sed -i '/directory_/d;/file_identity/d;/^generation/d' disk/.hometree/volume");
    // A birth time has the resolution of a tick.
    runScript("sleep 0.02; %s disk backup".formatted(copyCommand));
  }

  private long countCopies(TestDevice device) {
    try (Tree tree = new Tree(device.replica)) {
      TreeView view = tree.getView();
      Copies copies =
          Copies.locateFile(view, view.resolveId(getId(laptop, "disk/photo").toString()));
      return copies.fileCount();
    }
  }
}
