package hometree.scan;

import static hometree.testing.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.scan.disk.VolumeMount.Kind;
import hometree.scan.status.VolumeStatus.Problem;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Entries that vanish from a pool which does not name its disks, or from a share. */
class PoolDeletionTest extends ScanTestBase {
  @Test
  void unnotifiedDisappearanceWaitsForAcceptance() throws IOException {
    attachAs(Kind.POOL);
    Files.delete(disk.resolve("one"));
    deleteTree(disk.resolve("album"));

    assertThat(laptop.rescan().problems())
        .extracting(Problem::path)
        .containsExactlyInAnyOrder("one", "album");
    assertThat(laptop.listEntries()).containsOnlyKeys("one", "two", "album", "album/photo");
    assertThat(laptop.volumes.acceptVolume("disk").problems()).isEmpty();
    assertMatchesDisk(laptop);
  }

  @Test
  void notifiedRemovalsAreRecordedAlsoByAFullPass() throws IOException {
    laptop.faults.isWatched = true;
    attachAs(Kind.POOL);
    Files.move(disk.resolve("two"), temporary.resolve("two"));
    deleteTree(disk.resolve("album"));
    waitUntil("both are deleted", () -> laptop.listEntries().size() == 1);
    Files.delete(disk.resolve("one"));

    assertThat(laptop.rescan().problems()).isEmpty();
    assertThat(laptop.listEntries()).isEmpty();
  }

  @Test
  void newlyIgnoredEntryLeavesTheTree() throws IOException {
    attachAs(Kind.POOL);
    writeFile(".hometreeignore", "album");

    assertThat(laptop.rescan().problems()).isEmpty();
    assertThat(laptop.listEntries()).doesNotContainKey("album");
  }

  /** A server whose own pool has lost a disk gives the same answers. */
  @Test
  void deletionOnAShareIsRecorded() throws IOException {
    attachAs(Kind.FOREIGN);
    Files.delete(disk.resolve("one"));

    assertThat(laptop.rescan().problems()).isEmpty();
    assertMatchesDisk(laptop);
  }

  private void attachAs(Kind kind) throws IOException {
    laptop.faults.mountKinds = Map.of("", kind);
    attachFiles("one", "two", "album/photo");
  }
}
