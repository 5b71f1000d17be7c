package hometree.harness.web;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** When a phone keeps and deletes its files, and calls them ready. */
class PhonePinsIT extends PairedPhoneFixture {
  private static final String TRIP = VOLUME + "/trip";

  @Test
  void everyWriteIsDurable() {
    runScript(
        """
        const begin = IDBDatabase.prototype.transaction;
        window.writes = new Set();
        IDBDatabase.prototype.transaction = function (name, mode, options) {
          const transaction = begin.call(this, name, mode, options);
          if (mode === "readwrite") writes.add(`${name} ${transaction.durability}`);
          return transaction;
        }
        """);
    pinEntry(TRIP);
    assertThat(runScript("return [...writes].join()").toString())
        .contains("files strict")
        .doesNotContain("relaxed", "default");
  }

  @Test
  void failedPlanDeletesNoFile() {
    pinEntry(TRIP);
    browser.blockUrls("*/v1/offline/*");
    runScript("await database.deleteValues('chunks', await database.readKeys('chunks'))");
    browser.getDriver().navigate().refresh();
    browser.waitForText(".pin", "damaged");
    runScript("await navigator.locks.request('pins', () => null)");
    assertThat(countFiles()).isOne();
  }

  @Test
  void renamedFileStaysAndNewFileEndsReadiness() throws IOException {
    pinEntry(TRIP);
    browser.blockUrls("*/v1/offline/delta");
    Files.move(disk.resolve("trip/ticket.txt"), disk.resolve("trip/train.txt"));
    writeFile("trip/hotel.txt", "room 7");
    client.rescanVolumes();
    browser.getDriver().navigate().refresh();
    browser.waitForText("#readiness", "Checking for changes");

    runScript("navigator.storage.estimate = async () => ({ quota: 0, usage: 0 })");
    browser.blockUrls();
    browser.waitForText("#readiness", "Not ready yet", "6 B is missing");
    reloadOffline();
    assertPreview(TRIP + "/train.txt", "seat 12A");
  }

  @Test
  void subfolderDoesNotCaptureThePinOfAGroup() throws IOException {
    Files.setLastModifiedTime(
        disk.resolve("trip/ticket.txt"), FileTime.fromMillis(1_560_000_000_000L));
    client.rescanVolumes();
    client.putFolder("/Papers", "ext:txt", "year");
    pinEntry("/Papers/2019");

    // Only a phone's queued edit can take the name of a group.
    client.sendRequest(
        "POST",
        "/v1/offline/edits",
        Map.of(
            "delivery_id",
            new UUID(1, 1) + "/1",
            "action",
            "create_folder",
            "folder",
            "/Papers/2019/Best"));
    browser.getDriver().navigate().refresh();

    browser.waitForText(".pin", "2019~", "1 file");
    waitUntilReady();
    assertThat(countFiles()).isOne();
  }

  @Test
  void excludedFilesAreDeletedAlthoughTheirPinRemains() throws IOException {
    pinEntry(TRIP);
    assertThat(countFiles()).isOne();

    writeFile(".hometreeignore", "trip/");
    client.rescanVolumes();

    browser.waitUntil("the deletion of the excluded file", () -> countFiles() == 0);
    String script = "return (await database.readValues('files')).length";
    assertThat(runScript(script)).as("records and pieces").isEqualTo(0L);
  }

  @Test
  void pinOfAMonthFollowsARegrouping() throws IOException {
    FileTime june = FileTime.fromMillis(1_560_000_000_000L);
    Files.setLastModifiedTime(disk.resolve("trip/ticket.txt"), june);
    writeFile("recent.txt", "another month");
    client.rescanVolumes();
    client.putFolder("/Papers", "ext:txt", "year", "month");
    pinEntry("/Papers/2019/06");

    client.putFolder("/Papers", "ext:txt", "kind");
    writeFile("trip/hotel.txt", "room 7");
    Files.setLastModifiedTime(disk.resolve("trip/hotel.txt"), june);
    client.rescanVolumes();

    browser.waitForText(".pin", "2 files", "Ready");
    assertThat(countFiles()).isEqualTo(2);
    reloadOffline();
    assertPreview("/Papers/document/hotel.txt", "room 7");
  }

  @Test
  void renamedFileGetsTheTypeAndPolicyThatTheDeviceSends() throws IOException {
    pinEntry(TRIP);
    String id = client.getFileId(TICKET);
    Path file = disk.resolve("trip/ticket.txt");
    for (String name : List.of("ticket.pdf", "ticket.svg", "ticket.mp4")) {
      file = Files.move(file, file.resolveSibling(name));
      client.rescanVolumes();
      String revision = client.statId(id).path("revision").asText();
      browser.waitUntil(
          "the record of " + name,
          () ->
              runScript(
                      "return [...await database.readKeys('files')].includes(arguments[0])",
                      "content " + id + " " + revision)
                  .equals(true));

      String script =
          """
          const { headers } = await fetch(arguments[0], { cache: "no-store" });
          return `${headers.get("Content-Type")} ${headers.get("Content-Security-Policy")}`
          """;
      // The service worker answers only a URL that names the revision.
      String url = "v1/content?id=" + id;
      assertThat(runScript(script, url + "&revision=" + revision))
          .isEqualTo(runScript(script, url));
    }
  }

  @Test
  void unpinFreesSpaceWhileAnotherPinHasNoTarget() throws IOException {
    pinEntry(TRIP);
    writeFile("hotel/booking.txt", "room 7");
    client.rescanVolumes();
    pinEntry(VOLUME + "/hotel");
    Files.createDirectory(disk.resolve("archive"));
    Files.move(disk.resolve("trip"), disk.resolve("archive/trip"));
    client.rescanVolumes();
    browser.waitForText("main", "has no entry");

    selectEntry(VOLUME + "/hotel");
    browser.clickElement(".details button", "Unpin");

    browser.waitUntil("the deletion of the unpinned file", () -> countFiles() == 1);
    reloadOffline();
    assertPreview(VOLUME + "/archive/trip/ticket.txt", "seat 12A");
  }

  @Test
  void pinWithoutTargetKeepsAFileThatItSharedWithARemovedPin() throws IOException {
    client.putFolder("/Papers", "ticket");
    pinEntry(TRIP);
    pinEntry("/Papers");
    Files.createDirectory(disk.resolve("archive"));
    Files.move(disk.resolve("trip"), disk.resolve("archive/trip"));
    writeFile("ticket 2.txt", "seat 3");
    client.rescanVolumes();
    browser.waitForText("main", "has no entry");
    browser.waitUntil("the download of the second file", () -> countFiles() == 2);

    selectEntry("/Papers");
    browser.clickElement(".details button", "Unpin");

    browser.waitUntil("the deletion of the unpinned file", () -> countFiles() < 2);
    assertThat(countFiles()).isOne();
    reloadOffline();
    assertPreview(VOLUME + "/archive/trip/ticket.txt", "seat 12A");
  }

  @Test
  void pinFollowsARenameToThePathThatAnotherPinLeaves() throws IOException {
    pinEntry(TRIP);
    writeFile("trip2/booking.txt", "room 7");
    client.rescanVolumes();
    pinEntry(VOLUME + "/trip2");
    browser.blockUrls("*/v1/offline/delta");
    Files.move(disk.resolve("trip2"), disk.resolve("trip3"));
    Files.move(disk.resolve("trip"), disk.resolve("trip2"));
    client.rescanVolumes();
    Files.createDirectory(disk.resolve("trip"));
    client.rescanVolumes();
    browser.blockUrls();
    browser.getDriver().navigate().refresh();

    browser.waitForText("main", "trip3");
    waitUntilReady();
    assertThat(countFiles()).isEqualTo(2);
  }

  @Test
  void pinOfTheReleasedVersionIsReadyOffline() {
    reloadOffline();
    JsonNode ticket = client.statId(client.getFileId(TICKET));
    runScript(
        """
        const [path, id, revision] = arguments;
        const headers = [["etag", `"${revision}"`], ["hometree-revision", revision]];
        await database.writeValue("files", { blob: new Blob(["seat 12A"]), headers }, `content ${id} ${revision}`);
        await database.writeValue("pins", {
          path, thumbnails: false, ready: true, problem: null, missing: [], pathIds: [],
          file_count: 1, total_bytes: 8, missing_bytes: 0, queuedCount: 0,
        }, path)
        """,
        TRIP,
        ticket.path("id").asText(),
        ticket.path("revision").asText());
    waitUntilReady();
    assertPreview(TICKET, "seat 12A");
  }

  @Test
  void onlyTheRevocationOfItsCurrentPairingDeletesItsData() {
    pinEntry(TRIP);
    String oldUrl = getPageUrl();
    String contentUrl = "v1/content?id=" + client.getFileId(TICKET);
    runScript("await (await fetch(arguments[0])).text()", contentUrl);
    assertThat(isInHttpCache(contentUrl)).isTrue();
    client.sendRequest("DELETE", "/v1/lan/clients?name=phone", null).requireSuccess();
    browser.waitUntil("the deletion", () -> countFiles() == 0 && !isInHttpCache(contentUrl));

    phone.pairAndSync(browser);
    pinEntry(TRIP);
    String newUrl = getPageUrl();
    assertSignedOutPageKeepsFile(oldUrl);
    browser.sendDevToolsCommand("Network.clearBrowserCookies", Map.of());
    assertSignedOutPageKeepsFile(newUrl);
  }

  @Test
  void revocationDeletesTheDataAfterAVisitOfTheBareAddress() {
    pinEntry(TRIP);
    String url = getPageUrl();
    browser.getDriver().get(url.substring(0, url.indexOf("/b/") + 1));
    browser.waitForExpression("'session:/' in localStorage");
    assertThat(countFiles()).isOne();
    browser.openSignInLink(url);
    client.sendRequest("DELETE", "/v1/lan/clients?name=phone", null).requireSuccess();
    browser.waitUntil("the deletion", () -> countFiles() == 0);
  }

  @Test
  void truncatedFileOfTheReleasedVersionIsDownloadedAfterAnOfflineStart() {
    pinEntry(TRIP);
    reloadOffline();
    // A script cannot store a blob whose file is shorter than its size, so slice simulates one.
    runScript(
        """
        await navigator.locks.request("pins", async () => {
          const [key] = await database.readKeys("files");
          const [file] = await database.readValues("files");
          await database.writeValue("files", { ...file, blob: new Blob(["damaged!"]) }, key);
          const { slice } = Blob.prototype;
          Blob.prototype.slice = function (start, end) {
            return start === -1 ? new Blob() : slice.call(this, start, end);
          };
          const [pin] = await database.readValues("pins");
          await database.writeValue("pins", { ...pin, syncMillis: undefined }, pin.path);
        })
        """);
    browser.waitForText("#readiness", "8 B is missing");
    browser.blockUrls();
    waitUntilReady();
    reloadOffline();
    assertPreview(TICKET, "seat 12A");
  }

  private void assertSignedOutPageKeepsFile(String url) {
    browser.openSignInLink(url);
    browser.waitForText("#banner", "signed out");
    runScript("await navigator.locks.request('state', () => null)");
    assertThat(countFiles()).isOne();
  }

  private boolean isInHttpCache(String url) {
    return runScript(
            "return fetch(arguments[0], { cache: 'only-if-cached', mode: 'same-origin' }).then(() => true, () => false)",
            url)
        .equals(true);
  }

  private long countFiles() {
    return (Long) runScript("return (await database.readKeys('files')).size");
  }
}
