package hometree.scan;

import static hometree.scan.MediaSamples.createJpeg;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.store.KeyValueStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A date edit that keeps the size and mtime of a photo whose baseline is lost. */
class RestoredCaptureDateTest extends ScanTestBase {
  private TestDevice peer;
  private KeyValueStore backup;
  private long editedSeconds;

  @BeforeEach
  void editDateAfterBackup() throws IOException {
    attachFiles("notes.txt");
    backup = laptop.copyStore();
    Path photo = Files.write(disk.resolve("a.jpg"), createJpeg("2019:12:31 23:30:00"));
    FileTime modified = Files.getLastModifiedTime(photo);
    laptop.rescan();
    editedSeconds = laptop.findEntry("a.jpg").body().takenSeconds() + 1;
    laptop.close();
    peer = createDevice("peer");
    peer.receiveFrom(laptop);
    Files.setLastModifiedTime(Files.write(photo, createJpeg("2019:12:31 23:30:01")), modified);
  }

  @Test
  void dateIsReadAfterAReinstallation() {
    peer.addVolume(disk, "disk", false);
    peer.rescan();

    assertThat(peer.findEntry("a.jpg").body().takenSeconds()).isEqualTo(editedSeconds);
  }

  @Test
  void dateIsReadAfterARestore() {
    laptop.isRecovering = true;
    laptop.startFrom(backup);
    laptop.receiveFrom(peer);
    laptop.isRecovering = false;
    laptop.rescan();

    assertThat(laptop.findEntry("a.jpg").body().takenSeconds()).isEqualTo(editedSeconds);
  }
}
