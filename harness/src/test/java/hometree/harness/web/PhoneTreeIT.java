package hometree.harness.web;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.harness.client.Edit;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The stored tree shows linked directories and copies as the device does. */
class PhoneTreeIT extends PairedPhoneFixture {
  @Test
  void limitedPhonePinsALinkedDirectoryAndAFileOfARuleFolder() throws IOException {
    writeFile("trip/day 1/hotel.txt", "room 7");
    writeFile("series/episode.txt", "episode 1");
    linkTrip();
    client.putFolder("/Album/Series", "episode");
    phone.pairClient("/Album");
    browser.waitForExpression(
        "import(new URL('offline/tree-sync.js', location)).then(async (sync) => (await sync.loadManifest()).isScoped)");
    pinEntry("/Album/trip");
    pinEntry("/Album/Series/episode.txt");
    reloadOffline();
    assertPreview("/Album/trip/day 1/hotel.txt", "room 7");
    assertPreview("/Album/Series/episode.txt", "episode 1");
  }

  @Test
  void limitedPhonePinFollowsItsFileWhenAnotherTakesItsListedPath() throws IOException {
    writeFile("new/episode.txt", "episode 1");
    writeFile("seen/pilot.txt", "pilot");
    client.rescanVolumes();
    client.putFolder("/Album/New", "path:new/");
    client.putFolder("/Album/Seen", "path:seen/");
    phone.pairClient("/Album");
    browser.waitForExpression(
        "import(new URL('offline/tree-sync.js', location)).then(async (sync) => (await sync.loadManifest()).isScoped)");
    pinEntry("/Album/New/episode.txt");

    Files.move(disk.resolve("new/episode.txt"), disk.resolve("seen/episode.txt"));
    writeFile("new/season 2/episode.txt", "another episode");
    client.rescanVolumes();

    browser.waitForExpression(
        "import(new URL('offline/database.js', location)).then(async (database) => (await database.readValues('pins', '/Album/Seen/episode.txt'))[0]?.ready)");
    reloadOffline();
    assertPreview("/Album/Seen/episode.txt", "episode 1");
  }

  @Test
  void linkedDirectoryOmitsHiddenEntries() throws IOException {
    for (String name : List.of("a", "b", "c", "d")) {
      writeFile("trip/day/" + name, name);
    }
    linkTrip();
    for (String name : List.of("a", "c")) {
      client.applyEdit(
          Edit.setField(client.getFileId(VOLUME + "/trip/day/" + name), "hidden", "true"));
    }
    phone.pairAndSync(browser);
    reloadOffline();
    browser.openPath("/Album/trip/day");
    browser.waitForExactTexts(".entry-name", "b", "d");
    browser.openPath(VOLUME + "/trip/day");
    browser.waitForExactTexts(".entry-name", "a", "b", "c", "d");
  }

  @Test
  void removalOfATagReachesTheCopies() throws IOException {
    writeFile("mirror/ticket.txt", "seat 12A");
    client.rescanVolumes();
    client.putFolder("/Texts", "ext:txt");
    List<String> ids =
        List.of(client.getFileId(TICKET), client.getFileId(VOLUME + "/mirror/ticket.txt"));
    ids.forEach(id -> client.applyEdit(Edit.addTag(id, "unpaid")));
    client.applyEdit(Edit.addTag(ids.getFirst(), "tax"));
    client.applyEdit(Edit.addTag(ids.getLast(), "car"));
    browser.waitUntil(
        "the comparison", () -> client.statId(ids.getFirst()).path("copy_count").asInt() == 2);
    phone.pairAndSync(browser);
    reloadOffline();
    selectEntry("/Texts/ticket.txt");
    browser.waitForExactTexts(".details .tag a", "car", "tax", "unpaid");
    browser.clickElement("[aria-label='Remove tag unpaid']");
    browser.waitForExactTexts(".details .tag a", "car", "tax");
    browser.blockUrls();
    browser.waitUntil(
        "the removals",
        () -> ids.stream().allMatch(id -> client.statId(id).path("tags").size() == 1));
  }

  @Test
  void searchesStoredNamesWhileEachSyncFails() throws IOException {
    runScript(
        """
        const send = fetch;
        const problem = { code: "storage_failure", detail: "the disk is full" };
        window.fetch = async (url, options) =>
          url === "v1/offline/delta" ? Response.json(problem, { status: 507 }) : send(url, options)
        """);
    writeFile("new.txt", "new");
    client.rescanVolumes();
    browser.openPage("files?rule=ticket");
    browser.waitForExactTexts(".entry-name", "ticket.txt");
  }

  @Test
  void syncsAgainAfterOneRequestHangsWhileTheStatusArrives() throws IOException {
    runScript(
        """
        const send = fetch;
        window.fetch = (url, options) => {
          if (url !== "v1/offline/delta") return send(url, options);
          window.fetch = send;
          return new Promise((_, reject) => options.signal.addEventListener("abort", reject));
        }
        """);
    browser.openPath(VOLUME);
    writeFile("new.txt", "new");
    client.rescanVolumes();
    browser.waitForText("#entries", "new.txt");
  }

  @Test
  void listsTheStoredTreeWhileARequestToTheDeviceHangs() {
    runScript(
        """
        const send = fetch;
        window.fetch = (url, options) =>
          /^v1.(list|search)/.test(url) ? new Promise(() => {}) : send(url, options)
        """);
    browser.openPath(VOLUME + "/trip");
    browser.waitForExactTexts(".entry-name", "ticket.txt");
    browser.openPage("files?rule=trip");
    browser.waitForExactTexts(".entry-name", "trip", "ticket.txt");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "await database.deleteValues('chunks', [key])",
        "new Uint8Array(value)[value.byteLength - 9] ^= 1; await database.writeValue('chunks', value, key)",
        "await database.runTransaction('chunks', 'readwrite', (store) => store.clear())"
      })
  void damagedTreeIsRefusedAndFetchedAgain(String damageScript) {
    reloadOffline();
    runScript(
        """
        const { parts } = await (await import(new URL("offline/tree-sync.js", location))).loadManifest();
        const key = `${Object.values(parts).find((part) => part.segments).segments[0].id} bundle`;
        const [value] = await database.readValues("chunks", key);
        """
            + damageScript);
    reloadOffline();
    browser.openPath(VOLUME + "/trip");
    browser.waitForText("main", "is damaged");

    long startMillis = System.currentTimeMillis();
    browser.blockUrls();
    browser.waitUntil("the tree is stored", () -> phone.isSynced(browser, startMillis));
    reloadOffline();
    browser.waitForExactTexts(".entry-name", "ticket.txt");
  }

  @Test
  void packedValuesSurviveCompactionAndReportDamage() {
    reloadOffline();
    Object results =
        runScript(
            """
            const packs = await import(new URL("offline/value-packs.js", location));
            const keys = Array.from({ length: 12 }, (_, index) => `test${index} name`);
            const values = keys.map((key, index) => [key, new Uint8Array(40_000).fill(index)]);
            const describeValues = async (indexes) =>
              (await Promise.all(indexes.map((index) => packs.readStoredValue(keys[index]))))
                .map((value) => (value ? value.at(-1) : "missing"))
                .join();
            const listSizes = async () => (await packs.readPacks()).map((pack) => pack.byteCount).join();
            await packs.writeValues(new Map(values), () => null);
            const results = [await listSizes(), await describeValues([11, 0, 3, 4])];
            await packs.compactPacks((key) => keys.indexOf(key) > 3, 0.5);
            results.push(await listSizes());
            await packs.compactPacks((key) => keys.indexOf(key) > 4, 0);
            results.push(await listSizes(), await describeValues([0, 8, 11]));
            await database.runTransaction("chunks", "readwrite", (store) => packs.deleteValue(store, keys[8]));
            results.push(Object.keys((await packs.readPacks())[0].ranges).length + " values");
            await database.deleteValues("chunks", [["pack", (await packs.readPacks())[0].id]]);
            return [...results, await listSizes()];
            """);
    assertThat(results)
        .isEqualTo(
            List.of("480000", "11,0,3,4", "480000", "280000", "missing,8,11", "6 values", ""));
  }

  @Test
  void offlineSearchOmitsHiddenEntriesAndUsesDisplayNames() throws IOException {
    for (String name : List.of("old ticket.txt", "private/gift ticket.txt", "scan.txt")) {
      writeFile(name, name);
    }
    client.rescanVolumes();
    client.applyEdits(
        List.of(
            Edit.setField(client.getFileId(VOLUME + "/old ticket.txt"), "hidden", "true"),
            Edit.setField(client.getFileId(VOLUME + "/private"), "hidden", "true"),
            Edit.setField(
                client.getFileId(VOLUME + "/scan.txt"), "display_name", "Bus ticket.txt")));
    phone.pairAndSync(browser);
    reloadOffline();

    browser.openPage("files?rule=ticket");

    browser.waitForExactTexts(".entry-name", "Bus ticket.txt", "ticket.txt");
  }

  @Test
  void deliveryDoesNotReadTheQueueForEachEdit() {
    reloadOffline();
    runScript(
        """
        const { appendEdits } = await import(new URL("offline/outbox-append.js", location));
        await appendEdits(Array.from({ length: 100 }, (_, index) => (
          { name: "album", request: { action: "create_folder", folder: `/Albums/${index}` } })));
        const { getAll } = IDBObjectStore.prototype;
        window.readCount = 0;
        IDBObjectStore.prototype.getAll = function (...parameters) {
          if (this.name === "outbox") window.readCount++;
          return getAll.apply(this, parameters);
        }
        """);

    browser.blockUrls();

    browser.waitUntil(
        "the delivery",
        () -> runScript("return (await database.readKeys('outbox')).size").equals(0L));
    assertThat((Long) browser.evaluateScript("return window.readCount")).isLessThan(50);
    assertThat(client.getFileId("/Albums/99")).isNotEmpty();
  }

  @Test
  void pageChecksForANewReleaseWhenItReconnects() {
    reloadOffline();
    runScript(
        """
        const { update } = ServiceWorkerRegistration.prototype;
        ServiceWorkerRegistration.prototype.update = async function () {
          await update.call(this);
          window.isUpdated = true;
        }
        """);
    browser.blockUrls();
    browser.waitForExpression("window.isUpdated === true");
  }

  private void linkTrip() {
    client.rescanVolumes();
    client.putFolder("/Album", "");
    List<String> ids = List.of(client.getFileId(VOLUME + "/trip"));
    client
        .sendRequest("POST", "/v1/folders/link", Map.of("folder", "/Album", "ids", ids))
        .requireSuccess();
  }
}
