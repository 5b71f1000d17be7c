package hometree.content;

import static hometree.content.ContentHousehold.createBytes;
import static hometree.testing.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.content.ContentHousehold.Device;
import hometree.content.pin.PinReport;
import hometree.content.pin.PinReport.MissingFiles;
import hometree.content.pin.PinReport.PinStatus;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.RecordState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PinTest extends ContentTestBase {
  private static final byte[] OLD_BYTES = createBytes(1, 2_000_000);
  private static final byte[] NEW_BYTES = createBytes(2, 1_500_000);

  /** With no capacity, only a pin keeps content. */
  @BeforeEach
  void disableCache() {
    laptop.content.setSettings(new ContentSettings(0, ContentSettings.UNLIMITED));
  }

  @Test
  void ruleFolderFollowsFilesThatStartAndStopMatching() {
    Id first = publishFile("a.pdf", OLD_BYTES);
    Id unmatched = publishFile("b.txt", OLD_BYTES);
    laptop.tree.getEditor().putFolder("/Trip", "ext:pdf", List.of());
    laptop.pins.addPin("/Trip", false);
    waitUntilReady(laptop);
    Id second = publishFile("c.pdf", NEW_BYTES);
    Id empty = publishFile("d.pdf", new byte[0]);
    waitUntilReady(laptop);

    laptop.setConnected(false);
    laptop.restart();
    assertThat(laptop.pins.createReport().ready()).isTrue();
    assertThat(laptop.readFile(first)).isEqualTo(OLD_BYTES);
    assertThat(laptop.readFile(second)).isEqualTo(NEW_BYTES);
    assertThat(laptop.readFile(empty)).isEmpty();
    assertThat(laptop.getAvailability(unmatched)).isEqualTo(Availability.OFFLINE);

    laptop.tree.getEditor().moveFolder("/Trip", "/Journey");
    laptop.tree.getEditor().putFolder("/Journey", "name:c.pdf", List.of());
    waitUntil("a.pdf is released", () -> laptop.getAvailability(first) == Availability.OFFLINE);
    assertThat(laptop.getAvailability(second)).isEqualTo(Availability.CACHED);
    laptop.pins.removePin("/journey");
    waitUntil("c.pdf is released", () -> laptop.getAvailability(second) == Availability.OFFLINE);
    assertFailure(() -> laptop.pins.removePin("/Journey"), ErrorCode.NOT_FOUND, "not a pin");
  }

  @Test
  void requestWhoseClientHasLeftIsDropped() {
    publishFile("a", OLD_BYTES);

    assertThat(laptop.pins.addPin("/Devices/nas", false, () -> false)).isFalse();
    assertThat(laptop.pins.getPinCount()).isZero();
    assertThat(laptop.pins.addPin("/Devices/nas", false, () -> true)).isTrue();
    assertThat(laptop.pins.getPinCount()).isOne();
  }

  @Test
  void interruptedDownloadIsReportedAndResumesAfterARestart() {
    nas.content.getDigest(publishFile("a", OLD_BYTES), "/a"); // Later reads are the download's.
    household.replicateAll();
    nas.volume.readByteCount.set(0);
    nas.volume.beforeRead =
        () -> {
          if (nas.volume.readByteCount.get() > OLD_BYTES.length / 2) {
            nas.setConnected(false);
          }
        };
    laptop.pins.addPin("/Devices/nas", false);
    waitUntil("the download fails", () -> laptop.pins.createReport().queuedFileCount() == 0);
    MissingFiles missing = laptop.pins.createReport().pins().getFirst().missing().getFirst();
    assertThat(missing.device()).isEqualTo("nas");
    assertThat(missing.examplePath()).isEqualTo("/Devices/nas/disk/a");
    assertThat(missing.bytes()).isBetween(1L, OLD_BYTES.length - 1L);

    laptop.restart();
    nas.restart();
    nas.volume.beforeRead = () -> {};
    long readBefore = nas.volume.readByteCount.get();
    nas.setConnected(true);
    waitUntilReady(laptop);
    assertThat(nas.volume.readByteCount.get() - readBefore).isLessThan(OLD_BYTES.length);
  }

  @Test
  void previousBytesStayReadableByRevisionUntilTheNewOnesArrive() {
    Id file = publishFile("a", OLD_BYTES);
    laptop.pins.addPin("/Devices/nas/disk/a", false);
    waitUntilReady(laptop);
    nas.setConnected(false);
    for (int save = 0; save <= RecordState.MAX_DISK_ENTRY_HISTORY; save++) {
      nas.volume.saveFile(file, NEW_BYTES);
      household.replicateAll();
      assertThat(laptop.readRevision(file, file)).isEqualTo(OLD_BYTES);
    }
    waitUntil("the download fails", () -> laptop.pins.createReport().queuedFileCount() == 0);
    assertThat(laptop.pins.createReport().ready()).isFalse();
    assertFailure(() -> laptop.readFile(file), ErrorCode.OWNER_UNREACHABLE, "\"nas\"");
    assertThat(laptop.readRevision(file, file)).isEqualTo(OLD_BYTES);

    nas.setConnected(true);
    waitUntilReady(laptop);
    waitUntil("the old bytes are gone", () -> laptop.content.getCache().findComplete(file) == null);
    assertFailure(() -> laptop.readRevision(file, file), ErrorCode.REVISION_CHANGED, "/file");
  }

  @Test
  void budgetRefusesAPinAndLimitsItsGrowth() {
    laptop.content.setSettings(new ContentSettings(0, OLD_BYTES.length - 1));
    Id first = publishFile("a", OLD_BYTES);
    assertFailure(
        () -> laptop.pins.addPin("/Devices/nas", false), ErrorCode.LIMIT_EXCEEDED, "2000000 bytes");
    assertThat(laptop.pins.getPinCount()).isZero();

    laptop.content.setSettings(new ContentSettings(0, OLD_BYTES.length));
    laptop.pins.addPin("/Devices/nas", false);
    laptop.pins.addPin("/devices/NAS/", false);
    waitUntilReady(laptop);
    publishFile("0", NEW_BYTES);
    waitUntil("the file is skipped", () -> laptop.pins.createReport().queuedFileCount() == 0);
    assertThat(laptop.pins.getPinCount()).isEqualTo(1);
    assertThat(laptop.pins.createReport().missingBytes()).isEqualTo(NEW_BYTES.length);
    assertThat(laptop.getAvailability(first)).isEqualTo(Availability.CACHED);
  }

  @Test
  void pinningVerifiesAnExistingCacheEntry() throws IOException {
    Id file = publishFile("a", OLD_BYTES);
    phone.readFile(file);
    damageCacheFile(phone);
    phone.pins.addPin("/Devices/nas", false);
    waitUntilReady(phone);
    phone.setConnected(false);
    assertThat(phone.readFile(file)).isEqualTo(OLD_BYTES);
  }

  @Test
  void attachedDriveIsCopiedButAFixedDiskIsNot() {
    Id portable = phone.volume.createFile("a", OLD_BYTES);
    publishFile("b", OLD_BYTES);
    nas.pins.addPin("/Devices/nas", false);
    assertThat(nas.pins.createReport().ready()).isTrue();
    assertThat(nas.pins.createReport().totalBytes()).isZero();

    phone.pins.addPin("/Devices/travel", false);
    waitUntilReady(phone);
    phone.volume.attached = false;
    assertThat(phone.readFile(portable)).isEqualTo(OLD_BYTES);
  }

  @Test
  void ownVolumeOnAnotherDiskIsCopied() {
    Id file = publishFile("a", OLD_BYTES);
    nas.volume.mountDirectory = Path.of("/proc");

    nas.pins.addPin("/Devices/nas", false);
    waitUntilReady(nas);
    nas.volume.attached = false;

    assertThat(nas.pins.createReport().ready()).isTrue();
    assertThat(nas.readFile(file)).isEqualTo(OLD_BYTES);
  }

  @Test
  void pinnedMonthFollowsTheRenameOfItsFolder() {
    Id file = publishFile("a.pdf", OLD_BYTES);
    laptop.tree.getEditor().putFolder("/Trip", "ext:pdf", List.of("year", "month"));
    String month = "/1970/" + laptop.tree.getView().iterate("/Trip/1970", 0).next().name();
    laptop.pins.addPin("/Trip" + month, false);

    laptop.tree.getEditor().moveFolder("/Trip", "/Journey");
    laptop.restart();
    waitUntilReady(laptop);
    laptop.setConnected(false);

    assertThat(laptop.pins.createReport().pins())
        .extracting(PinStatus::path)
        .containsExactly("/Journey" + month);
    assertThat(laptop.readFile(file)).isEqualTo(OLD_BYTES);
  }

  @Test
  void renamedPinDoesNotReturnToItsFormerPath() {
    Id file = publishFile("current", OLD_BYTES);
    laptop.pins.addPin("/Devices/nas/disk/current", false);
    nas.volume.renameFile(file, "japan");
    publishFile("current", OLD_BYTES);
    laptop.pins.addPin("/Devices/nas/disk/japan", false); // Updates the targets at once.

    nas.volume.deleteFile(file);
    household.replicateAll();

    assertThat(laptop.pins.createReport().pins())
        .extracting(PinStatus::path)
        .containsExactly("/Devices/nas/disk/japan");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lastingChangeThatTheOwnerCannotRecordEndsTheWait(boolean thumbnailsOnly) {
    publishFile("a.jpg", OLD_BYTES);
    nas.volume.beforeOpen =
        () -> {
          throw new HometreeException(ErrorCode.REVISION_CHANGED, "its device cannot read it");
        };
    laptop.pins.addPin("/Devices", thumbnailsOnly);

    waitUntil("the request fails", () -> laptop.pins.createReport().queuedFileCount() == 0);
    assertThat(laptop.pins.createReport().toString()).contains("its device cannot read it");
  }

  @Test
  void pinWhoseCacheFileWasDeletedIsNotReadyUntilItIsFetchedAgain() throws IOException {
    publishFile("a", OLD_BYTES);
    laptop.pins.addPin("/Devices/nas", false);
    waitUntilReady(laptop);
    laptop.setConnected(false);

    try (Stream<Path> files = Files.list(laptop.cacheDirectory.resolve("files-1"))) {
      Files.delete(files.findAny().orElseThrow());
    }

    waitUntil("the pin is not ready", () -> !laptop.pins.createReport().ready());
    laptop.setConnected(true);
    waitUntilReady(laptop);
  }

  @Test
  void fileThatChangedUnnoticedStaysQueuedUntilItsRevisionIsListed() {
    Id file = publishFile("a", OLD_BYTES);
    nas.volume.overwriteFile(file, NEW_BYTES);
    laptop.pins.addPin("/Devices/nas", false);
    waitUntil(
        "the owner has opened the new revision twice",
        () -> {
          assertThat(laptop.pins.createReport().queuedFileCount()).isEqualTo(1);
          return nas.volume.successfulOpenCount.get() > 1;
        });
    household.replicateAll();
    waitUntilReady(laptop);
    laptop.setConnected(false);
    assertThat(laptop.readFile(file)).isEqualTo(NEW_BYTES);
  }

  @Test
  @Timeout(120)
  void reportWithAnEmptyQueueIsReadyUnlessAFileHasFailed() {
    for (int index = 0; index < 20; index++) {
      publishFile("file" + index, createBytes(index, 10));
      laptop.pins.addPin("/Devices/nas/disk/file" + index, false);
      PinReport report;
      do {
        report = laptop.pins.createReport();
      } while (report.queuedFileCount() > 0);
      assertThat(report.pins())
          .flatMap(PinStatus::missing)
          .allMatch(files -> files.error() != null);
    }
  }

  @Test
  void manyMissingFilesArriveOnceAHolderConnects() {
    for (int index = 0; index < 200; index++) {
      nas.volume.createFile("file" + index, createBytes(index, 10));
    }
    household.replicateAll();
    phone.pins.addPin("/Devices/nas", false);
    waitUntilReady(phone);
    nas.setConnected(false);
    phone.setConnected(false);
    laptop.pins.addPin("/Devices/nas", false);
    waitUntil("all downloads fail", () -> laptop.pins.createReport().queuedFileCount() == 0);
    assertThat(laptop.pins.createReport().missingBytes()).isEqualTo(2000);
    phone.setConnected(true);
    waitUntilReady(laptop);
  }

  private static void waitUntilReady(Device device) {
    waitUntil("the pins are ready", () -> device.pins.createReport().ready());
  }
}
