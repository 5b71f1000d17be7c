package hometree.scan;

import static hometree.testing.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.ErrorCode;
import hometree.model.Revision;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumePath;
import hometree.scan.read.LocalFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Rewrites that change nothing in a file's status, as on a file system without ctimes. */
class FatRewriteTest extends ScanTestBase {
  private static final VolumePath FILE = VolumePath.parse("directory/file");

  private volatile long modifiedMillis = 1_600_000_000_000L;
  private Revision original;

  @BeforeEach
  void attachDisk() throws IOException {
    laptop.faults.statusFilter =
        status ->
            new FileStatus(
                status.type(),
                status.size(),
                modifiedMillis,
                status.identity(),
                modifiedMillis + status.size(),
                status.mountId(),
                FileStatus.NO_CHANGE_TIME,
                /* hasUniqueIdentity= */ false,
                /* placeholder= */ false);
    writeFile(FILE.toString(), "old");
    attachFiles();
    original = laptop.findEntry(FILE.toString());
  }

  @Test
  void notifiedRewriteGetsNewContentVersion() throws IOException {
    writeFile(FILE.toString(), "new");
    laptop.faults.listener.onFileWritten(FILE);

    waitUntil("the rewrite is recorded", () -> !original.equals(laptop.findEntry(FILE.toString())));
    assertRecordedAsNewVersion();
  }

  @Test
  void rewriteIsNotServedAsOldRevisionBeforeItsNotificationArrives() throws IOException {
    rewriteWithQueuedNotification();

    assertFailure(ErrorCode.REVISION_CHANGED, () -> laptop.open(original));
    assertRecordedAsNewVersion();
  }

  @Test
  void rewriteWhileStoppedIsNotServedAsOldRevision() throws IOException {
    laptop.close();
    writeFile(FILE.toString(), "new");
    laptop.start();
    laptop.rescan();

    assertFailure(ErrorCode.REVISION_CHANGED, () -> laptop.open(original));
    assertRecordedAsNewVersion();
  }

  @Test
  void rewriteWhileUnpluggedIsNotServedAsOldRevision() throws IOException {
    Path unplugged = unplugDisk();
    laptop.rescan();
    Files.writeString(unplugged.resolve(FILE.toString()), "new");
    Files.move(unplugged, disk);
    laptop.rescan();

    assertFailure(ErrorCode.REVISION_CHANGED, () -> laptop.open(original));
    assertRecordedAsNewVersion();
  }

  @Test
  void rewriteDuringReadFailsIt() throws IOException {
    try (LocalFiles.Reader reader = laptop.open(original)) {
      assertThat(reader.read(ByteBuffer.allocate(1), 0)).isEqualTo(1);
      rewriteWithQueuedNotification();

      assertFailure(ErrorCode.REVISION_CHANGED, () -> reader.read(ByteBuffer.allocate(1), 1));
      assertFailure(ErrorCode.REVISION_CHANGED, () -> laptop.open(original));
      assertRecordedAsNewVersion();
      assertFailure(ErrorCode.REVISION_CHANGED, () -> reader.read(ByteBuffer.allocate(1), 1));
    }
  }

  @Test
  void fileIsNotServedWhileAWriteWouldKeepItsMtime() {
    modifiedMillis = System.currentTimeMillis() - FileStatus.FAT_MTIME_STEP_MILLIS + 300;
    laptop.rescan();

    assertThat(laptop.readText(FILE.toString())).isEqualTo("old");
    assertThat(System.currentTimeMillis())
        .isGreaterThan(modifiedMillis + FileStatus.FAT_MTIME_STEP_MILLIS);
  }

  @Test
  void rewriteWithoutAWatchIsLeftToTheComparisonOfChecksums() throws IOException {
    writeFile(FILE.toString(), "new");
    laptop.rescan();

    assertThat(laptop.readText(FILE.toString())).isEqualTo("new");
    try (LocalFiles.Reader reader = laptop.open(original)) {
      assertThat(reader.mayHideWrites()).isTrue();
    }
  }

  @Test
  void rewriteWithinMtimeRoundingIsListedBeforeItIsRead() throws IOException {
    modifiedMillis = 1_600_000_010_500L;
    laptop.rescan();
    Revision listed = laptop.findEntry(FILE.toString());
    writeFile(FILE.toString(), "new");
    modifiedMillis = 1_600_000_012_000L;
    laptop.rescan();

    assertThat(laptop.findEntry(FILE.toString()).contentVersion())
        .isNotEqualTo(listed.contentVersion());
  }

  @Test
  void rewriteWithinMtimeRoundingWhileStoppedIsServedWithItsOwnMtime() throws IOException {
    modifiedMillis = 1_600_000_010_500L;
    laptop.rescan();
    Revision listed = laptop.findEntry(FILE.toString());
    laptop.close();
    writeFile(FILE.toString(), "new");
    modifiedMillis = 1_600_000_012_000L;
    laptop.start();
    laptop.rescan();

    assertFailure(ErrorCode.REVISION_CHANGED, () -> laptop.open(listed));
    assertThat(laptop.findEntry(FILE.toString()).body().modifiedMillis()).isEqualTo(modifiedMillis);
  }

  @Test
  void mtimeThatIsRoundedWhileStoppedPublishesNoChange() throws IOException {
    modifiedMillis = 1_600_000_010_500L;
    laptop.rescan();
    Revision listed = laptop.findEntry(FILE.toString());
    laptop.close();
    modifiedMillis = 1_600_000_012_000L;
    laptop.start();
    laptop.rescan();
    laptop.rescan();

    assertThat(laptop.findEntry(FILE.toString())).isEqualTo(listed);
  }

  private void rewriteWithQueuedNotification() throws IOException {
    writeFile(FILE.toString(), "new");
    laptop.faults.queuedNotifications.add(listener -> listener.onFileWritten(FILE));
  }

  private void assertRecordedAsNewVersion() {
    Revision current = laptop.findEntry(FILE.toString());
    assertThat(current.key()).isEqualTo(original.key());
    assertThat(current.contentVersion()).isNotEqualTo(original.contentVersion());
    assertThat(laptop.readText(FILE.toString())).isEqualTo("new");
  }
}
