package hometree.api;

import static hometree.testing.Waiting.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;

class BackupTest extends BackupFixture {
  @Test
  void currentCopyServesEveryDeviceWhileItsOwnerIsAway() throws IOException {
    String large = "0123456789".repeat(300_000);
    writeFile("large.txt", large);
    writeFile("empty.txt", "");
    try (TestDevice desktop = nas.enrolDevice(root.resolve("desktop"), "desktop")) {
      addBackup(DOCS);
      waitUntil("the desktop knows the copy", () -> countMatches(desktop, "copies:2 large") == 1);
      assertThat(countMatches(desktop, "large")).isEqualTo(1);
      JsonNode copies =
          desktop.getClient().get("/v1/whereis?path=" + DOCS + "/large.txt").requireJson();
      assertThat(copies.path("backups").path(0).path("path").asText()).isEqualTo(VAULT);
      assertThat(copies.path("device_count").asInt()).isEqualTo(2);
      laptop.node().setPaused(true);

      waitUntil("the backup stands in", () -> getAvailability(nas, "large.txt").equals("cached"));
      assertThat(getAvailability(desktop, "large.txt")).isEqualTo("online");
      for (TestDevice reader : List.of(nas, desktop)) {
        assertThat(readContent(reader, "large.txt")).isEqualTo(large);
        assertThat(readContent(reader, "empty.txt")).isEmpty();
      }
    }
  }

  @Test
  void whereisNamesNoBackupThatWasDeletedFromItsDisk() throws IOException {
    writeFile("essay.txt", "text");
    addBackup(DOCS);
    laptop.node().setPaused(true);
    String request = "/v1/whereis?path=" + DOCS + "/essay.txt";
    assertThat(nas.getClient().get(request).requireJson().path("backups")).hasSize(1);

    Files.delete(getBackupDirectory().resolve("current/essay.txt"));

    assertThat(nas.getClient().get(request).getText()).doesNotContain("\"device_count\":2");
    waitUntil("the backup is withdrawn", () -> countMatches(nas, "copies:2") == 0);
  }

  @Test
  void staleCopyServesNoReadAndIsRestoredAsOutdated() throws IOException {
    writeFile("essay.txt", "first");
    addBackup(DOCS);
    assertThat(countMatches(nas, "copies:2")).isEqualTo(1);
    Files.move(root.resolve("vault"), root.resolve("unplugged"));
    writeFile("essay.txt", "second");
    writeFile("new.txt", "never copied");
    syncDisk();
    laptop.node().setPaused(true);
    Files.move(root.resolve("unplugged"), root.resolve("vault"));
    nas = nas.restart();

    waitUntil(
        "the vault is back",
        () -> sendRequest(nas, "GET", "/files?path=" + DOCS).getStatus() == 200);
    assertThat(nas.getClient().get("/v1/content?path=" + DOCS + "/essay.txt").getStatus())
        .isEqualTo(503);
    assertThat(countMatches(nas, "copies:2")).isZero();
    assertThat(getBackup(nas).path("missing").path(0).path("file_count").asInt()).isEqualTo(2);
    assertThat(restoreFiles(nas, DOCS, null))
        .isEqualTo(Map.of("essay.txt", "outdated first", "new.txt", "missing "));
    assertThat(readArchive())
        .containsOnlyKeys("essay.txt", "NOT RESTORED.txt")
        .containsEntry("essay.txt", "first");

    nas.node().retireDevice("laptop");
    JsonNode lost = sendRequest(nas, "GET", "/lost").requireJson().path("entries");
    assertThat(
            lost.valueStream()
                .map(file -> file.path("name").asText() + file.path("has_older_version")))
        .containsExactlyInAnyOrder("essay.txttrue", "new.txtfalse");
  }

  @Test
  void damagedCopyServesNoReadAndIsFetchedAgain() throws IOException {
    writeFile("read.txt", "right bytes");
    writeFile("unread.txt", "more right bytes");
    addBackup(DOCS);
    laptop.node().setPaused(true);
    Path current = getBackupDirectory().resolve("current");
    Files.writeString(current.resolve("read.txt"), "wrong bytes");
    Files.delete(current.resolve("unread.txt"));

    assertThat(nas.getClient().get("/v1/content?path=" + DOCS + "/read.txt").getStatus())
        .isEqualTo(503);
    waitUntil(
        "the read has withdrawn the copy", () -> getBackup(nas).path("missing_count").asInt() == 1);
    assertThat(
            sendRequest(nas, "POST", "/verify")
                .requireJson()
                .at("/backups/0/damaged_count")
                .asInt())
        .isEqualTo(2);
    laptop.node().setPaused(false);
    waitForCopies();
    assertThat(readFiles(current)).isEqualTo(readFiles(root.resolve("docs")));
  }

  @Test
  void massOverwriteSuspendsExpiryAndOnlyTheHostEndsAnything() throws IOException {
    for (int index = 0; index < 12; index++) {
      writeFile("letter-" + index, "text " + index);
    }
    addBackup(DOCS);
    Map<String, String> original = readFiles(root.resolve("docs"));
    Instant before = markTime();
    writeFile("letter-0", "an ordinary edit");
    waitForCopies();
    assertThat(getBackup(nas).path("expiry_suspended").asBoolean()).isFalse();
    for (int index = 1; index < 10; index++) {
      writeFile("letter-" + index, "encrypted");
    }
    waitForCopies();
    waitUntil(
        "the laptop shows the suspension",
        () -> getBackup(laptop).path("expiry_suspended").asBoolean());

    assertThat(sendRequest(laptop, "POST", "/accept").getStatus()).isEqualTo(403);
    assertThat(sendRequest(laptop, "PUT", "?keep_days=1&to=" + VAULT + "&path=" + DOCS).getStatus())
        .isEqualTo(403);
    assertThat(sendRequest(laptop, "DELETE", "?delete_copies=true&path=" + DOCS).getStatus())
        .isEqualTo(403);
    sendRequest(laptop, "DELETE", "?path=" + DOCS).requireJson();
    syncDisk();
    nas.node().retireDevice("laptop");
    assertThat(restoreFiles(nas, DOCS, before)).isEqualTo(original);
    assertThat(readContent(nas, "letter-11")).isEqualTo("text 11");
    assertThat(sendRequest(nas, "GET", "/lost").requireJson().path("total_count").asInt()).isZero();
    assertThat(
            sendRequest(nas, "POST", "/accept")
                .requireJson()
                .at("/backups/0/expiry_suspended")
                .asBoolean(true))
        .isFalse();

    sendRequest(nas, "DELETE", "?delete_copies=true&path=" + DOCS).requireJson();
    assertThat(root.resolve("vault/Backups")).isEmptyDirectory();
    assertThat(sendRequest(nas, "GET", "/lost").requireJson().path("total_count").asInt())
        .isEqualTo(12);
  }

  @Test
  void ruleFolderKeepsNamesakesAndWhatLeavesIt() throws IOException {
    writeFile("a/report.pdf", "one");
    writeFile("b/report.pdf", "second");
    writeFile("notes: draft?.txt", "text");
    putFolder("ext:pdf");
    addBackup("/Papers");
    Instant before = markTime();
    putFolder("ext:txt");
    waitForCopies();

    assertThat(restoreFiles(laptop, "/Papers", null))
        .isEqualTo(Map.of("notes: draft?.txt", "text"));
    assertThat(restoreFiles(laptop, "/papers", before))
        .isEqualTo(Map.of("report.pdf", "one|second"));
    assertThat(readFiles(getBackupDirectory().resolve("current")))
        .containsOnlyKeys("notes_ draft_.txt");
  }

  @Test
  void copiesOfAnExcludedDirectoryAreOnlyForItsOwnerAndTheHost() throws IOException {
    writeFile("private/diary.txt", "secret");
    writeFile("public.txt", "shared");
    try (TestDevice desktop = nas.enrolDevice(root.resolve("desktop"), "desktop")) {
      addBackup(DOCS);
      Instant before = markTime();
      JsonNode page = sendRequest(nas, "GET", "/files?path=" + DOCS + "/private").requireJson();
      laptop
          .getClient()
          .send("POST", "/v1/volumes/exclude?path=" + DOCS + "/private", "")
          .requireJson();
      waitForCopies();
      waitUntil(
          "the desktop knows the backup", () -> getBackup(desktop).path("reachable").asBoolean());

      assertThat(restoreFiles(desktop, DOCS, before)).containsOnlyKeys("public.txt");
      String query =
          "/content?size=6&volume=%s&id=%s&version=%s"
              .formatted(
                  page.path("volume").asText(),
                  page.at("/entries/0/id").asText(),
                  page.at("/entries/0/version").asText());
      assertThat(sendRequest(desktop, "GET", query).getStatus()).isEqualTo(404);
      for (TestDevice device : List.of(laptop, nas)) {
        assertThat(restoreFiles(device, DOCS, before)).containsEntry("private/diary.txt", "secret");
      }
    }
  }

  @Test
  void excludedSourceIsNamedOnlyByItsOwnerAndTheHost() throws IOException {
    writeFile("private/diary.txt", "secret");
    try (TestDevice desktop = nas.enrolDevice(root.resolve("desktop"), "desktop")) {
      addBackup(DOCS + "/private");
      waitUntil("the desktop lists the backup", () -> getBackup(desktop).has("path"));
      String edit =
          "{'edits':[{'id':'%s','add_tags':['mine']}]}"
              .formatted(laptop.node().getTree().getView().resolve(DOCS + "/private").id());
      laptop.getClient().sendJson("POST", "/v1/edits", edit).requireJson();

      laptop
          .getClient()
          .send("POST", "/v1/volumes/exclude?path=" + DOCS + "/private", "")
          .requireJson();

      waitUntil("the desktop lists no backup", () -> !getBackup(desktop).has("path"));
      for (TestDevice device : List.of(laptop, nas)) {
        waitUntil(
            "the cause is named",
            () -> getBackup(device).path("problem").asText().contains("is not shared"));
      }
      assertThat(
              laptop.getClient().get("/v1/missing").requireJson().at("/entries/0/reason").asText())
          .isEqualTo("not_shared");
    }
  }

  @Test
  void reinstalledHostRestoresFromTheCatalogOnItsVolume() throws IOException {
    writeFile("essay.txt", "first");
    addBackup(DOCS);
    Instant before = markTime();
    writeFile("essay.txt", "second");
    waitForCopies();
    var vector = nas.node().getReplica().getSnapshot().getVector();
    waitUntil(
        "the laptop has caught up", () -> laptop.node().getReplica().getSnapshot().covers(vector));
    nas.close();
    laptop.node().retireDevice("nas");
    nas = laptop.enrolDevice(root.resolve("new-nas"), "server");
    nas.node().getVolumeManager().addManagedVolume(root.resolve("vault"), "vault", false);

    waitUntil(
        "the backup is open",
        () -> sendRequest(laptop, "GET", "/files?path=" + DOCS).getStatus() == 200);
    assertThat(restoreFiles(laptop, DOCS + "/essay.txt", before))
        .isEqualTo(Map.of("essay.txt", "first"));
    assertThat(restoreFiles(nas, "/Devices", null))
        .isEqualTo(Map.of("laptop/docs/essay.txt", "second"));
  }

  @Test
  void travelDriveContinuesItsBackupAtEachHost() throws IOException {
    Path atNas = Files.createDirectory(root.resolve("at-nas"));
    Path atLaptop = root.resolve("at-laptop");
    nas.node().getVolumeManager().addManagedVolume(atNas, "travel", true);
    writeFile("essay.txt", "first");
    syncDisk();
    sendRequest(nas, "PUT", "?to=/Devices/travel&path=" + DOCS).requireJson();
    waitForCopies();
    Instant firstTime = markTime();

    Files.move(atNas, atLaptop);
    laptop.node().getVolumeManager().addManagedVolume(atLaptop, "travel", true);
    writeFile("essay.txt", "second");
    waitForCopies();
    Instant secondTime = markTime();

    Files.move(atLaptop, atNas);
    nas.node().getVolumeManager().rescanAll();
    writeFile("essay.txt", "third");
    waitForCopies();
    assertThat(restoreFiles(nas, DOCS, firstTime)).isEqualTo(Map.of("essay.txt", "first"));
    assertThat(restoreFiles(nas, DOCS, secondTime)).isEqualTo(Map.of("essay.txt", "second"));
    assertThat(restoreFiles(nas, DOCS, null)).isEqualTo(Map.of("essay.txt", "third"));
  }

  @Test
  void copiesStopCountingOnceAnUnmanagedDiskIsAccepted() throws IOException {
    writeFile("essay.txt", "text");
    addBackup(DOCS);
    Path vault = root.resolve("vault");
    Files.move(vault, root.resolve("former"));
    Files.writeString(Files.createDirectory(vault).resolve("other.bin"), "of another disk");

    nas.node().getVolumeManager().acceptVolume("vault");

    waitUntil(
        "the copy is withdrawn",
        () -> getBackup(nas).path("problem").asText().contains("not marked as managed"));
    assertThat(getBackup(nas).path("missing_count").asInt()).isOne();
    assertThat(countMatches(nas, "copies:2")).isZero();
    assertThat(vault.resolve("Backups")).doesNotExist();

    Files.delete(vault.resolve("other.bin"));
    nas.node().getVolumeManager().acceptVolume("vault");
    waitForCopies();
    assertThat(readFiles(getBackupDirectory().resolve("current"))).containsOnlyKeys("essay.txt");
  }

  @Test
  void scrubReturnsACopyToTheCurrentDirectory() throws IOException {
    writeFile("essay.txt", "text");
    LocalDate startDate = LocalDate.now(ZoneOffset.UTC);
    addBackup(DOCS);
    String version = listRestorePages(nas, DOCS, null).getFirst().at("/entries/0/version").asText();
    Path current = getBackupDirectory().resolve("current/essay.txt");
    // The copy may have been made on either side of midnight.
    for (LocalDate date : List.of(startDate, startDate.plusDays(1))) {
      Path directory = Files.createDirectories(getBackupDirectory().resolve("versions/" + date));
      Files.copy(current, directory.resolve("essay." + version + ".txt"));
    }
    Files.delete(current);
    laptop.node().setPaused(true);

    sendRequest(nas, "POST", "/verify").requireJson();

    assertThat(current).hasContent("text");
  }

  @Test
  void archiveHasThePreviousVersionOfACopyThatIsDamagedAfterItsFirstBlock() throws IOException {
    writeFile("essay.txt", "first");
    Files.createDirectories(root.resolve("docs/C:/a\\b"));
    addBackup(DOCS);
    writeFile("essay.txt", "2".repeat(3 << 20));
    waitForCopies();
    laptop.node().setPaused(true);
    Files.writeString(
        getBackupDirectory().resolve("current/essay.txt"), "2".repeat((3 << 20) - 1) + "3");

    Map<String, String> members = readArchive();

    assertThat(members)
        .containsOnlyKeys("essay.txt", "C_/a_b/", "NOT RESTORED.txt")
        .containsEntry("essay.txt", "first");
    assertThat(members.get("NOT RESTORED.txt")).contains("essay.txt", "earlier version");
  }

  @Test
  void listedNameOfANamesakeInAFolderRestoresThatFileAlone() throws IOException {
    writeFile("a/report.pdf", "one");
    writeFile("b/report.pdf", "second");
    putFolder("ext:pdf");
    addBackup("/Papers");

    JsonNode entries = nas.getClient().get("/v1/list?path=/Papers").requireJson().path("entries");

    assertThat(
            entries
                .valueStream()
                .map(entry -> restoreFiles(nas, "/Papers/" + entry.path("name").asText(), null)))
        .containsExactlyInAnyOrder(Map.of("report.pdf", "one"), Map.of("report.pdf", "second"));
  }

  @Test
  void unsuitableRequestsAreRefusedWithTheirCause() throws IOException {
    writeFile("essay.txt", "text");
    putFolder("copies:1");
    addBackup(DOCS);
    Map.of(
            "?to=" + DOCS + "&path=" + DOCS, "not in a managed volume",
            "?to=" + VAULT + "&path=" + DOCS + "/essay.txt", "is a file",
            "?to=" + VAULT + "&path=/Papers", "uses copies:",
            "?keep_days=0&to=" + VAULT + "&path=" + DOCS, "keep_days")
        .forEach((query, cause) ->
            assertThat(sendRequest(laptop, "PUT", query).getText()).contains(cause));
    assertThat(sendRequest(laptop, "GET", "/files?path=/Papers").getText())
        .contains("no backup contains");
    assertThat(sendRequest(laptop, "GET", "/files?before=yesterday&path=" + DOCS).getText())
        .contains("RFC 3339");
  }

  private void putFolder(String rule) {
    laptop
        .getClient()
        .sendJson("PUT", "/v1/folders?path=/Papers", "{'rule':'%s'}".formatted(rule))
        .requireJson();
  }

  private Map<String, String> readArchive() throws IOException {
    Map<String, String> contents = new TreeMap<>();
    byte[] bytes = sendRequest(nas, "GET", "/archive?path=" + DOCS).response().body();
    try (ZipInputStream archive = new ZipInputStream(new ByteArrayInputStream(bytes))) {
      for (ZipEntry entry; (entry = archive.getNextEntry()) != null; ) {
        contents.put(entry.getName(), new String(archive.readAllBytes(), UTF_8));
      }
    }
    return contents;
  }

  private static int countMatches(TestDevice device, String rule) {
    return device
        .getClient()
        .get("/v1/search?rule=" + TestClient.encodeValue(rule))
        .requireJson()
        .path("total_count")
        .asInt();
  }

  private static String getAvailability(TestDevice device, String name) {
    return device
        .getClient()
        .get("/v1/stat?path=" + DOCS + "/" + name)
        .requireJson()
        .path("availability")
        .asText();
  }

  private static String readContent(TestDevice device, String name) {
    return device.getClient().get("/v1/content?path=" + DOCS + "/" + name).getText();
  }
}
