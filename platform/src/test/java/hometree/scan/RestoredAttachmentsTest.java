package hometree.scan;

import static hometree.testing.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.Revision;
import hometree.scan.status.IgnoreOptions;
import hometree.scan.status.VolumeStatus;
import hometree.scan.volume.Attachment;
import hometree.store.KeyValueStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A laptop is restored from a backup that predates a change of its attached volumes. */
class RestoredAttachmentsTest extends ScanTestBase {
  private static final String KEY_PATH = ".ssh/id_ed25519";
  private static final String LATER_KEY_PATH = ".ssh/id_rsa";

  private TestDevice nas;

  @BeforeEach
  void createPeer() {
    nas = createSyncedDevice("nas");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void excludedCredentialsAreNeitherServedNorIndexedAfterTheFirstSync(boolean isReadOnly)
      throws IOException {
    // Without a marker, only a peer can reveal the restriction.
    laptop.faults.isReadOnly = isReadOnly;
    writeFile("letter", "text");
    writeFile(KEY_PATH, "exposed key");
    laptop.volumes.addVolume(disk, "disk", false, false);
    laptop.rescan();
    KeyValueStore backup = laptop.copyStore();
    IgnoreOptions restricted = new IgnoreOptions(true, false);
    laptop.volumes.updateOptions("disk", _ -> restricted);
    laptop.rescan();
    writeFile(KEY_PATH, "replacement key");
    restoreLaptop(backup);
    laptop.rescan();
    Revision key = laptop.findEntry(KEY_PATH);

    laptop.isRecovering = true;
    assertThatThrownBy(() -> laptop.readText(key)).isInstanceOf(HometreeException.class);
    laptop.receiveFrom(nas);
    laptop.isRecovering = false;

    assertThatThrownBy(() -> laptop.readText(key)).isInstanceOf(HometreeException.class);
    waitUntil(
        "the options are restricted",
        () -> laptop.volumes.listVolumes().getFirst().options().equals(restricted));
    laptop.rescan();
    assertThat(laptop.listEntries()).containsOnlyKeys("letter");
    assertThat(laptop.readText("letter")).isEqualTo("text");

    laptop.volumes.updateOptions("disk", _ -> new IgnoreOptions(true, true));
    laptop.rescan();
    assertThat(laptop.readText(KEY_PATH)).isEqualTo("replacement key");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void excludedCredentialsAreNeitherServedNorIndexedBeforeTheFirstSync(boolean hasPeer)
      throws IOException {
    restoreFromBeforeRestriction();

    assertThat(laptop.rescan().state()).isEqualTo(VolumeStatus.State.WAITING);
    assertThat(laptop.listEntries()).doesNotContainKey(LATER_KEY_PATH);
    Revision key = laptop.findEntry(KEY_PATH);
    assertThatThrownBy(() -> laptop.readText(key)).isInstanceOf(HometreeException.class);
    assertThat(laptop.readText("letter")).isEqualTo("text");

    if (hasPeer) {
      laptop.receiveFrom(nas);
    } else {
      laptop.volumes.updateOptions("disk", _ -> new IgnoreOptions(true, false));
      laptop.volumes.acceptVolume("disk");
    }

    assertThat(laptop.rescan().state()).isEqualTo(VolumeStatus.State.IDLE);
    assertThat(laptop.listEntries()).containsOnlyKeys("letter");
  }

  private void restoreFromBeforeRestriction() throws IOException {
    writeFile("letter", "text");
    writeFile(KEY_PATH, "key");
    laptop.volumes.addVolume(disk, "disk", false, false);
    laptop.rescan();
    KeyValueStore backup = laptop.copyStore();
    laptop.volumes.updateOptions("disk", _ -> new IgnoreOptions(true, false));
    laptop.rescan();
    writeFile(LATER_KEY_PATH, "later key");
    restoreLaptop(backup);
  }

  @Test
  void laterVolumeIsAttachedAgain() throws IOException {
    KeyValueStore backup = laptop.copyStore();
    attachFiles("old");
    restoreLaptop(backup);
    writeFile("new", "");

    laptop.receiveFrom(nas);

    waitUntil("the new file is listed", () -> laptop.findEntry("new") != null);
    assertThat(laptop.readText("old")).isEqualTo("old");
    assertThat(laptop.volumes.listWarnings()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void movedVolumeIsAttachedAtItsLaterRoot(boolean hasOldCopy) throws IOException {
    Path newRoot = restoreFromBeforeMove();
    if (hasOldCopy) {
      Files.move(disk.resolveSibling("old-copy"), disk);
    }

    laptop.receiveFrom(nas);

    laptop.volumes.rescanAll();
    assertAttachedAt(newRoot);
    assertThat(laptop.readText("new")).isEqualTo("new");
  }

  @Test
  void laterRootIsAttachedOnlyOnceItHoldsTheVolume() throws IOException {
    Path newRoot = restoreFromBeforeMove();
    Path unplugged = Files.move(newRoot, disk.resolveSibling("unplugged"));
    Files.createDirectory(newRoot);

    laptop.receiveFrom(nas);

    laptop.volumes.rescanAll();
    assertAttachedAt(disk);
    Files.delete(newRoot);
    Files.move(unplugged, newRoot);
    Files.writeString(newRoot.resolve("latest"), "latest");
    waitUntil("the latest file is listed", () -> laptop.findEntry("latest") != null);
  }

  private void assertAttachedAt(Path root) {
    assertThat(Attachment.loadAll(laptop.replica.getStore()))
        .extracting(Attachment::root)
        .containsExactly(root);
  }

  /** Returns the root to which the volume was copied after the backup. */
  private Path restoreFromBeforeMove() throws IOException {
    attachFiles("old");
    KeyValueStore backup = laptop.copyStore();
    Path newRoot = copyDisk("new-disk");
    Files.move(disk, disk.resolveSibling("old-copy"));
    Files.writeString(newRoot.resolve("new"), "new");
    laptop.addVolume(newRoot, "disk", false);
    laptop.rescan();
    restoreLaptop(backup);
    return newRoot;
  }

  @Test
  void laterVolumeWithoutAMarkerIsReported() throws IOException {
    laptop.faults.isReadOnly = true;
    KeyValueStore backup = laptop.copyStore();
    Id volume = attachFiles("old").id();
    restoreLaptop(backup);

    laptop.receiveFrom(nas);

    assertThat(laptop.volumes.rescanAll()).isEmpty();
    assertThat(laptop.volumes.listWarnings()).singleElement().asString().contains(disk.toString());
    assertThat(laptop.addVolume(disk, "disk", false).id()).isEqualTo(volume);
    assertThat(laptop.volumes.listWarnings()).isEmpty();
  }

  @Test
  void detachedCopyStaysDetached() throws IOException {
    attachFiles("file");
    KeyValueStore backup = laptop.copyStore();
    nas.receiveFrom(laptop);
    nas.addVolume(copyDisk("copy"), "disk", false);
    laptop.receiveFrom(nas);
    laptop.volumes.removeVolume("disk");
    restoreLaptop(backup);

    laptop.receiveFrom(nas);

    assertThat(laptop.volumes.rescanAll()).isEmpty();
  }

  @Test
  void laterVolumeIsNotAddedAgainBeforeASync() throws IOException {
    KeyValueStore backup = laptop.copyStore();
    attachFiles("file");
    restoreLaptop(backup);

    assertFailure(ErrorCode.REPLICA_BEHIND, () -> laptop.addVolume(disk, "disk", false));
  }

  private void restoreLaptop(KeyValueStore backup) {
    laptop.close();
    nas.receiveFrom(laptop);
    laptop.startFrom(backup);
  }
}
