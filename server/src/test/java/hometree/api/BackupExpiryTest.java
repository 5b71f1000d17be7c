package hometree.api;

import static hometree.testing.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What suspends expiry, and which copy stands in for a file that has none. */
class BackupExpiryTest extends BackupFixture {
  @Test
  void foldersThatListTheSameFilesDoNotDiluteAnOverwrite() throws IOException {
    writeFiles("letter", 40, "text");
    putFolder("/Texts");
    putFolder("/Letters");
    addBackup("/");
    writeFiles("letter", 10, "encrypted");
    waitForSuspension(10);
  }

  @Test
  void newFilesDoNotDiluteAnOverwrite() throws IOException {
    writeFiles("letter", 40, "text");
    addBackup(DOCS);
    writeFiles("ransom-note", 100, "pay");
    waitForCopies();
    nas = nas.restart();
    writeFiles("letter", 10, "encrypted");
    waitForSuspension(10);
  }

  @Test
  void filesOfTheSameHourDoNotDiluteAnOverwriteOfEarlierOnes() throws IOException {
    addBackup(DOCS);
    writeFiles("letter", 40, "text");
    waitForCopies();
    long nextSecondMillis = System.currentTimeMillis() + 1000;
    waitUntil("a second has passed", () -> System.currentTimeMillis() > nextSecondMillis);
    writeFiles("ransom-note", 100, "pay");
    waitForCopies();

    writeFiles("letter", 10, "encrypted");

    waitForSuspension(10);
  }

  @Test
  void lossesAddUpAcrossARestartAndAnAcceptanceLasts() throws IOException {
    addBackup(DOCS);
    writeFiles("letter", 25, "text");
    writeFiles("report", 25, "text");
    waitForCopies();
    writeFiles("letter", 5, "encrypted");
    waitForCopies();
    nas = nas.restart();
    writeFiles("report-locked", 5, "encrypted");
    for (int index = 0; index < 5; index++) {
      Files.delete(root.resolve("docs/report" + index + ".txt"));
    }
    waitForSuspension(10);

    sendRequest(nas, "POST", "/accept").requireJson();
    nas = nas.restart();
    writeFiles("letter", 1, "an ordinary edit");
    waitForCopies();
    waitUntil("11 versions", () -> getBackup(nas).path("version_count").asInt() == 11);
    assertThat(getBackup(nas).path("expiry_suspended").asBoolean()).isFalse();
  }

  @Test
  void newFileAtAFormerPathHasThatLastGoodVersion() throws IOException {
    Path drive = Files.createDirectory(root.resolve("drive"));
    laptop.addVolume(drive, "drive");
    writeFile("thesis.txt", "the good draft");
    putFolder("/Texts");
    addBackup("/Texts");
    laptop.node().setPaused(true);
    Files.delete(root.resolve("docs/thesis.txt"));
    Files.writeString(drive.resolve("thesis.txt"), "a later draft that was never copied");
    laptop.getClient().send("POST", "/v1/volumes/rescan", "").requireJson();
    Path drawer = Files.move(drive, root.resolve("drawer"));
    laptop.getClient().send("POST", "/v1/volumes/rescan", "");
    laptop.node().setPaused(false);

    waitUntil(
        "the former copy stands in",
        () ->
            restoreFiles(nas, "/Texts", null)
                .equals(Map.of("thesis.txt", "outdated the good draft")));
    assertThat(getBackup(nas).path("missing_count").asInt()).isOne();
    waitUntil("it is duplicated", () -> getBackup(nas).path("version_count").asInt() == 2);

    Files.move(drawer, drive);
    waitForCopies();
    assertThat(readFiles(getBackupDirectory().resolve("current")))
        .isEqualTo(Map.of("thesis.txt", "a later draft that was never copied"));
    sendRequest(nas, "POST", "/verify").requireJson();
    assertThat(getBackup(nas).path("damaged_count").asInt()).isZero();
    assertThat(readFiles(getBackupDirectory().resolve("versions")).values())
        .containsExactly("the good draft", "the good draft");
  }

  @Test
  void concurrentAdditionsKeepTheLongerRetention() {
    syncDisk();
    try (TestDevice desktop = nas.enrolDevice(root.resolve("desktop"), "desktop")) {
      waitUntil(
          "the desktop has the tree", () -> desktop.node().getTree().getView().find(DOCS) != null);
      laptop.node().setPaused(true);
      desktop.node().setPaused(true);
      nas.node().setPaused(true);
      String query = "?to=" + VAULT + "&path=" + DOCS;
      sendRequest(laptop, "PUT", query + "&keep_days=3650").requireJson();
      markTime();
      sendRequest(desktop, "PUT", query).requireJson();
      desktop.node().setPaused(false);
      nas.node().setPaused(false);
      waitUntil("the NAS has the backup", () -> getBackup(nas).has("keep_days"));
      laptop.node().setPaused(false);
      syncDisk();
      assertThat(getBackup(nas).path("keep_days").asInt()).isEqualTo(3650);

      sendRequest(nas, "PUT", query + "&keep_days=7").requireJson();
      waitUntil("the retention is shorter", () -> getBackup(nas).path("keep_days").asInt() == 7);
    }
  }

  private void writeFiles(String prefix, int count, String text) throws IOException {
    for (int index = 0; index < count; index++) {
      writeFile(prefix + index + ".txt", text + " " + prefix + index);
    }
  }

  private void putFolder(String path) {
    laptop
        .getClient()
        .sendJson("PUT", "/v1/folders?path=" + path, "{'rule':'ext:txt'}")
        .requireJson();
  }

  private void waitForSuspension(int fileCount) {
    waitForCopies();
    waitUntil(
        "expiry is suspended", () -> getBackup(nas).path("unaccepted_count").asInt() == fileCount);
  }
}
