package hometree.api;

import static hometree.testing.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.replica.IndexCompactions;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** What a restore proves, and from which backups. */
class RestoreTest extends BackupFixture {
  @Test
  void directoryThatWasRenamedBeforeAnEditHasItsNameOfThatTime() throws IOException {
    writeFile("trip/diary.txt", "first");
    addBackup(DOCS);
    laptop.node().setPaused(true);
    Instant beforeRename = scanDisk();
    Files.move(root.resolve("docs/trip"), root.resolve("docs/Italy"));
    Instant beforeEdit = scanDisk();
    writeFile("Italy/diary.txt", "second");
    laptop.node().setPaused(false);
    waitForCopies();

    assertThat(restoreFiles(nas, DOCS, beforeRename)).isEqualTo(Map.of("trip/diary.txt", "first"));
    assertThat(restoreFiles(nas, DOCS, beforeEdit)).isEqualTo(Map.of("Italy/diary.txt", "first"));
    assertThat(listWarnings(DOCS, beforeEdit)).isEmpty();
  }

  @Test
  void discardedRevisionsMakeOnlyTheirTimeUncertain() throws IOException {
    writeFile("kept.txt", "kept");
    writeFile("deleted.txt", "first");
    addBackup(DOCS);
    Instant copiedTime = markTime();
    writeFile("later.txt", "later");
    waitForCopies();
    restoreFiles(nas, DOCS, null);
    sendRequest(nas, "DELETE", "?path=" + DOCS).requireJson();
    sendRequest(nas, "POST", "/accept").requireJson(); // Returns once no plan is running.
    writeFile("deleted.txt", "second");
    writeFile("temporary.txt", "temporary");
    Instant awayTime = scanDisk();
    Files.delete(root.resolve("docs/deleted.txt"));
    Files.delete(root.resolve("docs/temporary.txt"));
    syncDisk();
    waitUntil("the NAS lists both deletions", () -> getBackup(nas).path("file_count").asInt() == 2);
    IndexCompactions.compactIndex(nas.node().getReplica());
    sendRequest(nas, "PUT", "?to=" + VAULT + "&path=" + DOCS).requireJson();
    waitForCopies();

    assertThat(restoreFiles(nas, DOCS, awayTime))
        .isEqualTo(
            Map.of("kept.txt", "kept", "later.txt", "later", "deleted.txt", "uncertain first"));
    assertThat(listWarnings(DOCS, awayTime)).singleElement().asString().contains("may be absent");
    assertThat(restoreFiles(nas, DOCS, copiedTime))
        .isEqualTo(Map.of("kept.txt", "kept", "deleted.txt", "first"));
    assertThat(listWarnings(DOCS, copiedTime)).isEmpty();
    assertThat(listWarnings(DOCS, null)).isEmpty();
  }

  @Test
  void fileThatPassedThroughTheSourceInDiscardedRevisionsCausesAWarning() throws IOException {
    writeFile("taxes/return.txt", "return");
    writeFile("receipt.txt", "receipt");
    addBackup(DOCS + "/taxes");
    sendRequest(nas, "DELETE", "?path=" + DOCS + "/taxes").requireJson();
    sendRequest(nas, "POST", "/accept").requireJson(); // Returns once no plan is running.
    Files.move(root.resolve("docs/receipt.txt"), root.resolve("docs/taxes/receipt.txt"));
    Instant insideTime = scanDisk();
    Files.delete(root.resolve("docs/taxes/receipt.txt"));
    syncDisk();
    IndexCompactions.compactIndex(nas.node().getReplica());

    assertThat(listWarnings(DOCS + "/taxes", insideTime)).isNotEmpty();
    assertThat(listWarnings(DOCS + "/taxes", null)).isEmpty();
  }

  @Test
  void stoppedBackupNamesLaterFilesAndTakesThemFromAnotherVolume() throws IOException {
    Map<String, String> expected = new TreeMap<>();
    writeFile("old.txt", "old");
    addBackup(DOCS);
    sendRequest(nas, "DELETE", "?path=" + DOCS).requireJson();
    nas.node()
        .getVolumeManager()
        .addManagedVolume(Files.createDirectory(root.resolve("second")), "second", false);
    // More than a page, of which only some have a copy.
    for (int index = 0; index < 1100; index++) {
      String path = (index % 100 == 0 ? "photos/" : "notes/") + index;
      writeFile(path, "text " + index);
      expected.put(path, index % 100 == 0 ? "text " + index : "missing ");
    }
    expected.put("old.txt", "old");
    syncDisk();
    String query = "?to=/Devices/nas/second&path=" + DOCS + "/photos";
    sendRequest(nas, "PUT", query).requireJson();
    waitUntil(
        "the second backup is current",
        () ->
            sendRequest(nas, "GET", query)
                .requireJson()
                .at("/backups/0/state")
                .asText()
                .equals("current"));

    assertThat(restoreFiles(nas, DOCS, null)).isEqualTo(expected);
  }

  @Test
  void pathAboveItsBackupsNamesTheFilesThatNoneHolds() throws IOException {
    writeFile("taxes/return.txt", "return");
    writeFile("camera/wedding.jpg", "wedding");
    writeFile("letter.txt", "letter");
    laptop
        .getClient()
        .sendJson("PUT", "/v1/folders?path=/Photos", "{'rule':'ext:jpg'}")
        .requireJson();
    addBackup(DOCS + "/taxes");
    addBackup("/Photos");
    waitUntil(
        "both backups are current",
        () -> !sendRequest(nas, "GET", "").getText().contains("incomplete"));

    assertThat(restoreFiles(nas, DOCS, null))
        .isEqualTo(
            Map.of(
                "taxes/return.txt", "return",
                "camera/wedding.jpg", "wedding",
                "letter.txt", "missing "));
    assertThat(restoreFiles(nas, DOCS + "/camera/wedding.jpg", null))
        .isEqualTo(Map.of("wedding.jpg", "wedding"));
    assertThat(listWarnings(DOCS + "/camera", null)).isEmpty();
    assertThat(listWarnings(DOCS + "/camera", markTime())).isNotEmpty();
  }

  @Test
  void fileThatWasDeletedFromAnExcludedDirectoryIsWithheld() throws IOException {
    writeFile("private/deleted.txt", "secret");
    writeFile("private/kept.txt", "secret");
    writeFile("public/deleted.txt", "shared");
    try (TestDevice desktop = nas.enrolDevice(root.resolve("desktop"), "desktop")) {
      addBackup(DOCS);
      Instant before = markTime();
      Files.delete(root.resolve("docs/private/deleted.txt"));
      Files.delete(root.resolve("docs/public/deleted.txt"));
      waitForCopies();
      laptop
          .getClient()
          .send("POST", "/v1/volumes/exclude?path=" + DOCS + "/private", "")
          .requireJson();
      waitForCopies();
      waitUntil(
          "the desktop knows the backup", () -> getBackup(desktop).path("reachable").asBoolean());

      assertThat(restoreFiles(desktop, DOCS, before))
          .isEqualTo(Map.of("public/deleted.txt", "shared"));
      assertThat(restoreFiles(laptop, DOCS, before)).hasSize(3);
    }
  }

  @Test
  void fileThatAFolderListsTwiceIsRestoredAtBothPaths() throws IOException {
    writeFile("camera/beach.jpg", "beach");
    writeFile("camera/notes.txt", "notes");
    syncDisk();
    TestClient client = laptop.getClient();
    client.sendJson("PUT", "/v1/folders?path=/Trip", "{'rule':'ext:jpg'}").requireJson();
    String id = client.get("/v1/stat?path=" + DOCS + "/camera").requireJson().path("id").asText();
    client
        .sendJson("POST", "/v1/folders/link", "{'folder':'/Trip','ids':['%s']}".formatted(id))
        .requireJson();
    addBackup("/Trip");

    assertThat(restoreFiles(nas, "/Trip", null))
        .isEqualTo(
            Map.of("beach.jpg", "beach", "camera/beach.jpg", "beach", "camera/notes.txt", "notes"));
  }

  @Test
  void unlinkOfADirectoryThatMovedBetweenVolumesIsNotDatedAtALaterEdit() throws IOException {
    writeFile("trip/diary.txt", "diary");
    writeFile("trip/map.txt", "the map");
    laptop.addVolume(Files.createDirectory(root.resolve("archive")), "archive");
    TestClient client = laptop.getClient();
    client.sendJson("PUT", "/v1/folders?path=/Album", "{}").requireJson();
    editAlbum("link", DOCS + "/trip");
    Files.move(root.resolve("docs/trip"), root.resolve("archive/trip"));
    scanDisk();
    waitUntil(
        "the album lists the moved directory",
        () -> client.get("/v1/stat?path=/Album/trip").getText().contains("/archive/trip"));
    addBackup("/Album");
    laptop.node().setPaused(true);
    Instant beforeUnlink = scanDisk();
    editAlbum("unlink", "/Album/trip");
    Instant afterUnlink = scanDisk();
    Files.move(root.resolve("archive/trip"), root.resolve("archive/Italy"));
    scanDisk();
    laptop.node().setPaused(false);
    waitForCopies();

    assertThat(restoreFiles(nas, "/Album", beforeUnlink))
        .isEqualTo(Map.of("trip/diary.txt", "diary", "trip/map.txt", "the map"));
    assertThat(restoreFiles(nas, "/Album", afterUnlink)).isEmpty();
  }

  private void editAlbum(String action, String path) {
    TestClient client = laptop.getClient();
    String id = client.get("/v1/stat?path=" + path).requireJson().path("id").asText();
    client
        .sendJson("POST", "/v1/folders/" + action, "{'folder':'/Album','ids':['%s']}".formatted(id))
        .requireJson();
  }

  @Test
  void removedVolumeIsRestoredAsItWasLast() throws IOException {
    writeFile("letter.txt", "letter");
    addBackup(DOCS);
    laptop.node().getVolumeManager().removeVolume("docs");
    syncDisk();

    assertThat(restoreFiles(nas, DOCS, null)).isEqualTo(Map.of("letter.txt", "letter"));
    assertThat(listWarnings(DOCS, null)).isEmpty();
  }

  @Test
  void deletedBackupDirectoryWithdrawsItsCopies() throws IOException {
    writeFile("letter.txt", "letter");
    addBackup(DOCS);
    sendRequest(nas, "DELETE", "?path=" + DOCS).requireJson();
    Files.move(root.resolve("vault/Backups"), root.resolve("deleted"));
    writeFile("other.txt", "any change");
    syncDisk();

    waitUntil("no copy counts", () -> getBackup(laptop).path("missing_count").asInt() == 2);
    sendRequest(nas, "PUT", "?to=" + VAULT + "&path=" + DOCS).requireJson();
    waitForCopies();
    assertThat(readFiles(getBackupDirectory().resolve("current")))
        .isEqualTo(readFiles(root.resolve("docs")));
  }

  @Test
  void directoryThatIsAddedAgainContinuesItsBackup() throws IOException {
    writeFile("essay.txt", "first");
    addBackup(DOCS);
    Instant before = markTime();
    writeFile("essay.txt", "second");
    waitForCopies();
    nas.node().getVolumeManager().removeVolume("vault");
    assertThat(getBackup(nas).path("missing_count").asInt()).isEqualTo(1);
    nas.node().getVolumeManager().addManagedVolume(root.resolve("vault"), "archive", false);

    waitForCopies();
    assertThat(getBackup(nas).path("to").asText()).isEqualTo("/Devices/nas/archive");
    assertThat(restoreFiles(nas, DOCS, before)).isEqualTo(Map.of("essay.txt", "first"));
  }

  private Instant scanDisk() {
    laptop.getClient().send("POST", "/v1/volumes/rescan", "").requireJson();
    return markTime();
  }

  private List<String> listWarnings(String path, @Nullable Instant time) {
    return listRestorePages(nas, path, time).stream()
        .flatMap(page -> page.path("warnings").valueStream())
        .map(warning -> warning.asText())
        .distinct()
        .toList();
  }
}
