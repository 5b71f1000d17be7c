package hometree.content;

import static hometree.content.ContentHousehold.createBytes;
import static hometree.testing.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.content.ContentHousehold.Device;
import hometree.content.cache.CacheLease;
import hometree.content.cache.ContentKey;
import hometree.content.pin.PinReport.PinStatus;
import hometree.model.ErrorCode;
import hometree.model.Id;
import hometree.tree.Delivery;
import hometree.tree.DeliveryId;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Changes of the tree, the disks and the store that must not release pinned content. */
class PinRetentionTest extends CopyTestBase {
  private static final byte[] BYTES = createBytes(1, 100_000);

  /** With no capacity, only a pin keeps content. */
  @BeforeEach
  void disableCaches() {
    nas.content.setSettings(new ContentSettings(0, ContentSettings.UNLIMITED));
    laptop.content.setSettings(new ContentSettings(0, ContentSettings.UNLIMITED));
  }

  @Test
  void emptyMountPointNeitherReleasesACopyNorReplacesOne() throws IOException {
    Id file = publishFile("a", BYTES);
    publishFile("b", createBytes(2, 10));
    nas.volume.mountDirectory = Path.of("/proc");
    pinPath(nas, "/Devices/nas/disk/a");

    nas.volume.isMountPointEmpty = true;
    nas.volume.mountDirectory = nas.cacheDirectory;
    nas.pins.addPin("/Devices/nas/disk/b", false);
    waitForRelease(nas);

    assertThat(nas.readFile(file)).isEqualTo(BYTES);
    assertThat(nas.pins.createReport().pins())
        .extracting(PinStatus::ready)
        .containsExactly(true, false);
  }

  @Test
  void refusalNamesThePinnedPreviousVersion() {
    Id file = pinFolderAndDisconnect();
    nas.volume.saveFile(file, createBytes(2, 10));
    household.replicateAll();

    assertFailure(() -> laptop.readFile(file), ErrorCode.OWNER_UNREACHABLE, "revision " + file);
    assertThat(laptop.readRevision(file, file)).isEqualTo(BYTES);
  }

  @Test
  void recoveringDeviceReleasesNothing() {
    Id file = pinFolderAndDisconnect();
    AtomicInteger pollCount = new AtomicInteger();
    laptop.isRecovering = () -> pollCount.incrementAndGet() > 0;
    laptop.tree.getEditor().putFolder("/Trip", "ext:txt", List.of());
    laptop.restart();

    waitUntil("the worker has polled repeatedly", () -> pollCount.get() > 3);

    assertThat(laptop.readFile(file)).isEqualTo(BYTES);
  }

  @Test
  void fileThatChangesVolumeIsCopiedFromItsPreviousBytes() {
    Id file = pinFolderAndDisconnect();
    Id moved = moveToOtherVolume(file, BYTES);
    runRound();

    waitUntil("the pin is ready", () -> laptop.pins.createReport().ready());

    assertThat(laptop.readFile(moved)).isEqualTo(BYTES);
    waitUntil("the old entry is gone", () -> laptop.content.getCache().findComplete(file) == null);
  }

  @Test
  void otherBytesOfEqualSizeAreNotCopied() throws IOException {
    Id file = pinFolderAndDisconnect();
    moveToOtherVolume(file, createBytes(2, BYTES.length));
    runRound();
    waitForRelease(laptop);

    waitUntil("the download fails", () -> laptop.pins.createReport().queuedFileCount() == 0);

    assertThat(laptop.pins.createReport().ready()).isFalse();
  }

  @Test
  void versionThatWasServedAheadOfTheTreeIsNotCopiedFromTheListedOne() {
    Id file = pinFolderAndDisconnect();
    laptop.setConnected(true);
    phone.volume.createFile("copy.txt", BYTES); // Only a file that is compared has a fingerprint.
    runRound();
    runRound();
    byte[] savedBytes = createBytes(2, BYTES.length);
    nas.volume.saveFile(file, savedBytes);
    laptop.openFile(file).close();

    waitUntil("the pin is ready", () -> laptop.pins.createReport().ready());

    assertThat(laptop.readFile(file)).isEqualTo(savedBytes);
  }

  @Test
  void folderThatListsAnotherCopyKeepsTheBytes() {
    publishFile("a.pdf", BYTES);
    Id copy = phone.volume.createFile("a.pdf", BYTES);
    runRound();
    runRound();
    laptop.tree.getEditor().putFolder("/Trip", "device:nas", List.of());
    pinPath(laptop, "/Trip");
    laptop.setConnected(false);

    laptop.tree.getEditor().putFolder("/Trip", "ext:pdf -device:nas", List.of());

    waitUntil("the pin is ready", () -> laptop.pins.createReport().ready());
    assertThat(laptop.content.getCache().findComplete(copy)).isNotNull();
    assertThat(laptop.readFile(copy)).isEqualTo(BYTES);
  }

  @Test
  void pinWithoutATargetKeepsItsBytesUntilItIsRemoved() throws IOException {
    Id file = publishFile("a.pdf", BYTES);
    pinPath(laptop, "/Devices/nas/disk/a.pdf");
    moveToOtherVolume(file, BYTES);
    waitForRelease(laptop);
    assertThat(laptop.content.getCache().findComplete(file)).isNotNull();

    laptop.pins.removePin("/Devices/nas/disk/a.pdf");

    waitUntil("the entry is gone", () -> laptop.content.getCache().findComplete(file) == null);
  }

  @Test
  void regroupingKeepsThePinOfAMonth() throws IOException {
    Id file = publishFile("a.pdf", BYTES);
    publishFile("b.txt", new byte[1]);
    laptop.tree.getEditor().putFolder("/Trip", "ext:pdf,txt", List.of("year", "month", "ext"));
    pinPath(laptop, "/Trip/1970/01/pdf");
    laptop.setConnected(false);

    for (String groupBy : List.of("month", "kind,day", "")) {
      laptop.tree.getEditor().putFolder("/Trip", "ext:pdf,txt", List.of(groupBy));
      waitForRelease(laptop);

      assertThat(laptop.pins.createReport().ready()).isTrue();
      assertThat(laptop.pins.createReport().totalBytes()).isEqualTo(BYTES.length);
      assertThat(laptop.readFile(file)).isEqualTo(BYTES);
    }
    laptop.pins.removePin("/Trip/1970/01/pdf");
    assertThat(laptop.pins.getPinCount()).isZero();
  }

  @Test
  void subfolderDoesNotCaptureThePinOfAGroup() throws IOException {
    Id file = publishFile("a.pdf", BYTES);
    laptop.tree.getEditor().putFolder("/Trip", "ext:pdf", List.of("year"));
    pinPath(laptop, "/Trip/1970");
    laptop.setConnected(false);

    // Only a phone's queued edit can take the name of a group.
    laptop
        .tree
        .getEditor()
        .deliverEdit(
            new Delivery(new DeliveryId(new UUID(1, 1), 1), Id.NONE, Set.of(), null, null, null),
            editor -> editor.createFolder("/Trip/1970/Best", "", List.of()));
    waitForRelease(laptop);

    assertThat(laptop.readFile(file)).isEqualTo(BYTES);
  }

  @Test
  void unpinKeepsARenamedPinThatOnceHadThePath() {
    pinFolderAndDisconnect();
    laptop.tree.getEditor().moveFolder("/Trip", "/Rome");
    laptop.tree.getEditor().putFolder("/Trip", "ext:txt", List.of());
    laptop.pins.addPin("/Trip", false);
    deleteFolder("/Trip");

    laptop.pins.removePin("/Trip");

    assertThat(laptop.pins.createReport().pins())
        .extracting(PinStatus::path)
        .containsExactly("/Rome");
  }

  @Test
  void pinFollowsTheRenameOfAFolderThatReplacedItsTarget() throws IOException {
    pinFolderAndDisconnect();
    deleteFolder("/Trip");
    laptop.tree.getEditor().putFolder("/Trip", "ext:pdf", List.of());
    waitForRelease(laptop);

    laptop.tree.getEditor().moveFolder("/Trip", "/Rome");
    laptop.restart();

    assertThat(laptop.pins.createReport().pins())
        .extracting(PinStatus::path)
        .containsExactly("/Rome");
  }

  @Test
  void truncatedCacheFileIsNotReadyUntilItIsFetchedAgain() throws IOException {
    Id file = pinFolderAndDisconnect();
    laptop.restart();
    try (Stream<Path> paths = Files.list(laptop.cacheDirectory.resolve("files-1"));
        RandomAccessFile entry = new RandomAccessFile(paths.toList().getFirst().toFile(), "rw")) {
      entry.setLength(entry.length() - Character.BYTES - 1);
    }

    assertThat(laptop.pins.createReport().ready()).isFalse();

    laptop.setConnected(true);
    pinPath(laptop, "/Trip");
    laptop.setConnected(false);
    assertThat(laptop.readFile(file)).isEqualTo(BYTES);
  }

  private void deleteFolder(String path) {
    laptop.tree.getEditor().deleteFolder(path);
  }

  private Id pinFolderAndDisconnect() {
    Id file = publishFile("a.pdf", BYTES);
    laptop.tree.getEditor().putFolder("/Trip", "ext:pdf", List.of());
    pinPath(laptop, "/Trip");
    laptop.setConnected(false);
    return file;
  }

  /** Replaces {@code file} by one with {@code bytes}; the laptop's pins see both steps at once. */
  private Id moveToOtherVolume(Id file, byte[] bytes) {
    laptop.pins.close();
    Id moved = phone.volume.createFile("a.pdf", bytes);
    runRound();
    nas.volume.deleteFile(file);
    household.replicateAll();
    laptop.restart();
    return moved;
  }

  private static void pinPath(Device device, String path) {
    device.pins.addPin(path, false);
    waitUntil("the pins are ready", () -> device.pins.createReport().ready());
  }

  /** Restarts {@code device} with an unneeded entry in the store that a pass releases last. */
  private static void waitForRelease(Device device) throws IOException {
    device.pins.close();
    ContentKey key = new ContentKey(device.volume.volumeId, device.volume.volumeId, 1);
    try (CacheLease lease =
        Objects.requireNonNull(device.content.getThumbnailCache().acquireLease(key))) {
      lease.startPin();
    }
    device.restart();
    waitUntil(
        "a pass has released the unneeded entry",
        () -> device.content.getThumbnailCache().listUnevictable().isEmpty());
  }
}
