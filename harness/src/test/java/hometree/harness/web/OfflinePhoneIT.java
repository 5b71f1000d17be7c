package hometree.harness.web;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import hometree.harness.client.ApiClient;
import hometree.harness.client.Edit;
import hometree.harness.process.DeviceProcess;
import hometree.harness.process.LocalHousehold;
import hometree.testing.RequiresPrograms;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;

/** A phone that trusts the household's certificate authority and is paired with the laptop. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@SuppressWarnings("NullAway.Init") // startHousehold sets the fields.
@RequiresPrograms({"chromium", "chromedriver", "certutil"})
class OfflinePhoneIT {
  /** More than one block can hold. */
  private static final int FILE_COUNT = 8500;

  private static final String VOLUME = "/Devices/nas/home";

  /** Returns the number of compared entries, or the first difference from the device's answers. */
  private static final String COMPARE_TREES =
      """
      return (async () => {
        const loadModule = (name) => import(new URL(`offline/${name}.js`, location));
        const manifest = await (await loadModule("tree-sync")).loadManifest();
        const view = await (await loadModule("local-view")).openLocalView(manifest);
        if (!Object.values(manifest.parts).some((part) => part.segments?.length > 1)) return "no delta";
        const getJson = async (name, query) => (await fetch(`v1/${name}?${new URLSearchParams(query)}`)).json();
        const formatEntry = (e) => e && JSON.stringify(
          [e.id, e.name, e.type, e.size, e.modified, e.taken, e.revision, e.device, e.tags ?? []]);
        const paths = ["/"];
        let entryCount = 0;
        for (const path of paths) {
          for (const order of path === "/Everything" ? ["asc", "desc"] : ["asc"]) {
            const query = { path, order, limit: 10000, directories_first: true, annotations: true };
            const [expected, actual] = await Promise.all([getJson("list", query), view.listPage(query)]);
            if (actual.total_count !== expected.total_count) return `${path}: ${actual.total_count} entries`;
            for (const [index, entry] of expected.entries.entries()) {
              if (formatEntry(entry) !== formatEntry(actual.entries[index]))
                return `${path}: ${formatEntry(actual.entries[index])}, expected ${formatEntry(entry)}`;
              if (entry.type === "directory") paths.push(`${path === "/" ? "" : path}/${entry.name}`);
              if (entryCount++ % 499 > 0) continue;
              const { path: actualPath } = await view.loadDetails({ id: entry.id });
              if (actualPath !== (await getJson("stat", { id: entry.id })).path) return actualPath;
            }
          }
        }
        for (const sort of ["size", "modified", "taken"]) {
          const query = { path: "/Everything", sort, order: "desc", offset: 1, limit: 10000 };
          const pages = await Promise.all([getJson("list", query), view.listPage(query)]);
          const [expected, actual] = pages.map((page) => page.entries.map((e) => `${e[sort]} ${e.id}`).join());
          if (actual !== expected) return `the order by ${sort}`;
        }
        return entryCount;
      })();
      """;

  private static final String LIST_CONTROLS =
      """
      return [...document.querySelectorAll(":is(button, input, select, textarea):enabled")]
        .filter((control) => control.checkVisibility())
        .map((control) => control.ariaLabel ?? control.placeholder ?? control.textContent);
      """;

  private LocalHousehold household;
  private DeviceProcess nas;
  private DeviceProcess laptop;
  private Path disk;
  private Phone phone;
  private ChromiumBrowser browser;

  @BeforeAll
  void startHousehold(@TempDir Path directory) throws Exception {
    household = LocalHousehold.start(directory, "nas", "laptop");
    laptop = household.getDevice("laptop");
    nas = household.getDevice("nas");
    disk = directory.resolve("disk");
    for (String name :
        List.of("trip/ticket.txt", "work/Crème brûlée.txt", "work/draft.txt", "inbox/old.txt")) {
      Files.createDirectories(disk.resolve(name).getParent());
      Files.writeString(disk.resolve(name), "text of " + name);
    }
    // Some names clash, and no two files have the same size.
    for (int index = 0; index < FILE_COUNT; index++) {
      Path parent =
          Files.createDirectories(
              disk.resolve(List.of("a", "a b", "a/b", "É", "a-").get(index % 5)));
      try (RandomAccessFile file =
          new RandomAccessFile(parent.resolve("Scan " + index % 8001 + ".dat").toFile(), "rw")) {
        file.setLength(100 + index * 7L % FILE_COUNT);
      }
    }
    SampleMedia.writePhoto(disk.resolve("trip/map.jpg"));
    nas.getClient().addVolume(disk, "home");
    nas.getClient().putFolder("/Everything", "size:>=0");
    nas.getClient().putFolder("/By type", "-ext:dat", "ext", "year");
    nas.getClient().putFolder("/Trip", "under:" + VOLUME + "/trip");
    rescanDisk();
    phone = Phone.enableListener(laptop, directory.resolve("phone"));
    phone.installAuthority();
    browser = phone.startBrowser();
  }

  @BeforeEach
  void pairPhone() {
    browser.blockUrls();
    phone.pairAndSync(browser);
  }

  @AfterEach
  void checkScriptErrors() {
    assertThat(browser.takeScriptErrors()).isEmpty();
  }

  @AfterAll
  void stopHousehold() {
    try (LocalHousehold _ = household;
        Browser _ = browser) {
      // Either is null if the set-up failed.
    }
  }

  @Test
  void updatedTreeEqualsTheDevicesTreeAndThePageIsInstallable() throws IOException {
    for (int index = 0; index < 8000; index += 400) {
      Files.delete(disk.resolve("a/Scan " + index + ".dat"));
      Files.move(
          disk.resolve("a b/Scan " + (index + 1) + ".dat"),
          disk.resolve("a-/Scan " + index + "x.dat"));
    }
    nas.getClient()
        .applyEdit(Edit.addTag(nas.getClient().getFileId(VOLUME + "/a/Scan 5.dat"), "tax"));
    String oversizedId = nas.getClient().getFileId(VOLUME + "/a/Scan 10.dat");
    nas.getClient().applyEdit(Edit.addTag(oversizedId, "long"));
    nas.getClient().applyEdit(Edit.setField(oversizedId, "note", "x".repeat(10_000)));
    rescanDisk();
    phone.pairAndSync(browser);
    assertThat(browser.evaluateScript(COMPARE_TREES))
        .isInstanceOfSatisfying(
            Long.class, entryCount -> assertThat(entryCount).isGreaterThan(2 * FILE_COUNT));
    assertThat(
            (List<?>)
                browser
                    .sendDevToolsCommand("Page.getInstallabilityErrors", Map.of())
                    .get("installabilityErrors"))
        .isEmpty();
  }

  @Test
  void browsesAndEditsOfflineAcrossRestartsOfTheBrowser() throws IOException {
    browser.openPath("/Trip");
    browser.clickElement(".details button", "Keep offline");
    browser.openPage("pins");
    browser.waitForText("#readiness", "Ready for your trip");
    boolean isPersistent =
        browser.evaluateScript("return navigator.storage.persisted()").equals(true);
    browser.waitForText("#phone-storage", isPersistent ? "promised to keep" : "may delete");
    laptop.stop();
    restartBrowser();

    browser.openPath("/Trip");
    browser.waitForExpression("document.querySelector('.entry img')?.naturalWidth > 0");
    openEntry("map.jpg");
    browser.waitForExpression("document.querySelector('img.viewer')?.naturalWidth > 0");
    browser.closePreview();
    openEntry("ticket.txt");
    browser.waitForText(".text-viewer", "text of trip/ticket.txt");
    browser.closePreview();
    browser.clickElement(".details button", "Download");
    browser.waitUntil(
        "the download", () -> Files.exists(phone.homeDirectory().resolve("Downloads/ticket.txt")));
    browser.openPage("files?rule=BRULEE+crème");
    openEntry("Crème brûlée.txt");
    browser.waitForText(".preview-failure", "This file needs nas", "not pinned on this phone");
    browser.closePreview();

    browser.typeKeys("#new-tag", "dessert", Keys.ENTER);
    browser.typeKeys("#note", "from the phone", Keys.TAB);
    browser.clickElement(".details button", "Add to folder");
    browser.typeKeys("#folder-path", "Recipes/Sweet", Keys.ENTER);
    browser.waitForText(".toast", "Added");
    browser.openPath(VOLUME + "/work");
    selectEntry("draft.txt");
    browser.typeKeys("#note", "of a deleted file", Keys.TAB);
    browser.typeKeys("#display-name", "keep this text/", Keys.TAB);
    // A tag, two notes, two folders, a link and a display name.
    browser.waitForText("#banner", "7 edits are pending");
    restartBrowser();
    browser.openPath("/Recipes/Sweet");
    browser.waitForText(".entry", "Crème brûlée.txt", "Pending", "dessert");
    selectEntry("Crème brûlée.txt");
    browser.waitForExactTexts("#note", "from the phone");
    browser.saveScreenshot("offline-pending");

    ApiClient client = nas.getClient();
    String id = client.getFileId(VOLUME + "/work/Crème brûlée.txt");
    client.applyEdit(Edit.setField(id, "note", "from the NAS"));
    Files.delete(disk.resolve("work/draft.txt"));
    browser.blockUrls("*/v1/*");
    laptop.start();
    rescanDisk();
    browser.blockUrls();
    browser.waitForText("#banner", "refused 1 edit");
    browser.openPage("pins");
    browser.waitForText(".queued-edit", "draft.txt", "keep this text", "Discard");
    browser.saveScreenshot("offline-page");
    browser.clickElement(".queued-edit button");
    browser.waitForAbsence(".queued-edit");
    waitUntilReplicated();
    JsonNode details = client.statId(id);
    assertThat(details.path("tags").toString()).isEqualTo("[\"dessert\"]");
    assertThat(details.at("/links/0").asText()).isEqualTo("/Recipes/Sweet");
    assertThat(details.at("/attributes/note").asText()).isEqualTo("from the NAS");
    assertThat(details.path("conflicts").findValuesAsText("value"))
        .containsExactly("from the phone");
    assertThat(client.sendGet("/v1/missing").parseJson().toString())
        .contains(VOLUME + "/work/draft.txt", "of a deleted file");
  }

  @Test
  void everyFolderShowsOneSnapshotAcrossAnInterruptedSync() throws IOException {
    nas.getClient().putFolder("/Inbox", "under:" + VOLUME + "/inbox");
    waitUntilReplicated();
    phone.pairAndSync(browser);
    browser.blockUrls("*/v1/offline/delta");
    Files.delete(disk.resolve("inbox/old.txt"));
    Files.writeString(disk.resolve("inbox/new.txt"), "new");
    rescanDisk();
    assertInboxListings("old.txt");
    reloadOffline();
    assertInboxListings("old.txt");

    browser.blockUrls();
    browser.waitForExactTexts(".entry-name", "new.txt");
    browser.blockUrls("*/v1/offline/delta");
    selectEntry("new.txt");
    browser.typeKeys("#note", "seen online", Keys.TAB);
    browser.waitForText(".toast", "Note saved");
    waitForNote("/Inbox/new.txt", "seen online");

    reloadOffline();
    assertInboxListings("new.txt");
    selectEntry("new.txt");
    browser.waitForExactTexts("#note", "seen online");
  }

  @Test
  void worksOnlineWhileItsStorageIsFullAndThenRecovers() throws IOException {
    Object origin = browser.evaluateScript("return location.origin");
    String url = browser.evaluateScript("return location.origin + location.pathname").toString();
    // A browser that has written recently does not check the quota again.
    browser.close();
    browser = phone.startBrowser();
    browser.sendDevToolsCommand(
        "Storage.overrideQuotaForOrigin", Map.of("origin", origin, "quotaSize", 1));
    try {
      Files.writeString(Files.createDirectory(disk.resolve("late")).resolve("late.md"), "late");
      rescanDisk();
      browser.openSignInLink(url);
      browser.openPage("pins");
      browser.waitForText("#phone-storage", "storage is full");
      browser.openPath(VOLUME + "/late");
      selectEntry("late.md");
      browser.typeKeys("#note", "no space", Keys.TAB);
      waitForNote(VOLUME + "/late/late.md", "no space");
      assertThat(phone.isSynced(browser, 0)).as("has an older snapshot").isFalse();
    } finally {
      browser.sendDevToolsCommand("Storage.overrideQuotaForOrigin", Map.of("origin", origin));
    }
    browser.waitUntil("the tree is stored", () -> phone.isSynced(browser, 0));
    reloadOffline();
    selectEntry("late.md");
    browser.waitForExactTexts("#note", "no space");
  }

  @Test
  void keepsItsTreeWhenTheDeviceIsRestoredFromABackup(@TempDir Path directory) {
    Path backup = directory.resolve("backup");
    laptop.stop();
    laptop.backUpState(backup);
    laptop.start();
    nas.getClient().putFolder("/Tickets", "ticket");
    waitUntilReplicated();
    browser.openPath("/Tickets");
    browser.waitForExactTexts(".entry-name", "ticket.txt");
    nas.stop();
    laptop.stop();
    try {
      // A browser writes localStorage lazily, so a crash can lose the session token.
      browser.evaluateScript("localStorage.clear(); return true");
      restartBrowser();
      laptop.restoreState(backup);
      laptop.start();
      browser.waitForText("#banner", "catching up");
      browser.openPath("/Tickets");
      browser.waitForExactTexts(".entry-name", "ticket.txt");
    } finally {
      nas.start();
    }
    waitUntilReplicated();
    browser.waitForAbsence("#banner .banner");
  }

  @Test
  void readOnlyPhoneShowsAnnotationsWithoutEditors() {
    nas.getClient().applyEdit(Edit.addTag(nas.getClient().getFileId("/Trip/map.jpg"), "route"));
    waitUntilReplicated();
    setReadOnly(true);
    try {
      phone.pairAndSync(browser);
      for (String[] blockedUrls : new String[][] {{}, {"*/v1/*"}}) {
        browser.blockUrls(blockedUrls);
        browser.getDriver().navigate().refresh();
        browser.openPath("/Trip");
        selectEntry("map.jpg");
        browser.waitForText(".details .tag", "route");
        assertThat(browser.evaluateScript(LIST_CONTROLS).toString())
            .contains("Download")
            .doesNotContain("Add ", "New folder", "Remove", "Rate", "Same as on disk");
      }
    } finally {
      setReadOnly(false);
    }
  }

  @Test
  void pairingPageOffersTheCertificateToABrowserThatLacksIt(@TempDir Path homeDirectory) {
    try (Browser untrusting = new Phone(laptop, homeDirectory).startBrowser()) {
      untrusting.getDriver().executeScript("location.assign(arguments[0])", phone.pairClient("/"));
      untrusting.clickElement("#details-button");
      untrusting.clickElement("#proceed-link");
      untrusting.clickElement("#certificate a", "Download the certificate");
      untrusting.waitUntil(
          "the download", () -> Files.exists(homeDirectory.resolve("Downloads/authority.crt")));
      untrusting.clickElement("#continue");
      untrusting.clickElement(".sidebar a", "Offline");
      untrusting.waitForText("#phone-storage", "cannot start without a network");
    }
  }

  @Test
  void pinnedGroupFollowsTheRenameOfItsFolder() {
    laptop.getClient().putFolder("/Holiday", "under:" + VOLUME + "/trip", "ext");
    phone.pairAndSync(browser);
    browser.openPath("/Holiday/txt");
    browser.clickElement(".details button", "Keep offline");
    browser.openPage("pins");
    browser.waitForText("#readiness", "Ready for your trip");

    laptop.runCommand("folder", "move", "/Holiday", "/Rome").requireSuccess();
    phone.pairAndSync(browser);
    browser.openPage("pins");
    browser.waitForText("a[title='/Rome/txt']", "txt");
    browser.waitForText("#readiness", "Ready for your trip");
  }

  @Test
  void startsWhileTheDeviceHangs() {
    browser.openPath("/Trip");
    laptop.freeze();
    try {
      browser.getDriver().navigate().refresh();
      browser.waitForExactTexts(".entry-name", "map.jpg", "ticket.txt");
    } finally {
      laptop.unfreeze();
    }
  }

  @Test
  void forgetsWhatItMayNoLongerSee() {
    phone.pairClient("/Trip");
    browser.waitForExpression(
        "import(new URL('offline/tree-sync.js', location)).then(async (sync) => (await sync.loadManifest()).isScoped)");
    reloadOffline();
    browser.waitForExactTexts(".entry-name", "Trip");
    browser.openPage("files?rule=txt");
    browser.waitForExactTexts(".entry-name", "ticket.txt");

    laptop.getClient().sendRequest("DELETE", "/v1/lan/clients?name=phone", null).requireSuccess();
    browser.blockUrls();
    browser.waitForExpression(
        "import(new URL('offline/database.js', location)).then(async (database) => (await database.readKeys('chunks')).size === 0)");
  }

  private void reloadOffline() {
    browser.blockUrls("*/v1/*");
    browser.getDriver().navigate().refresh();
    browser.waitForText("#banner", "Offline");
  }

  private void waitForNote(String path, String expectedNote) {
    ApiClient client = laptop.getClient();
    String id = client.getFileId(path);
    browser.waitUntil(
        "the device has the note",
        () -> client.statId(id).at("/attributes/note").asText().equals(expectedNote));
  }

  private void assertInboxListings(String expectedName) {
    for (String path : List.of(VOLUME + "/inbox", "/Inbox")) {
      browser.openPath("/Trip");
      browser.waitForText(".entry-name", "ticket.txt");
      browser.openPath(path);
      browser.waitForExactTexts(".entry-name", expectedName);
    }
  }

  private void setReadOnly(boolean isReadOnly) {
    laptop
        .getClient()
        .sendRequest("POST", "/v1/lan/clients", Map.of("name", "phone", "read_only", isReadOnly))
        .requireSuccess();
  }

  private void rescanDisk() {
    nas.getClient().rescanVolumes();
    waitUntilReplicated();
  }

  private void waitUntilReplicated() {
    LocalHousehold.waitUntilReplicated(household.getDevices(), LocalHousehold.CONVERGENCE_TIMEOUT);
  }

  private void restartBrowser() {
    String url = browser.evaluateScript("return location.origin + location.pathname").toString();
    checkScriptErrors();
    browser.close();
    browser = phone.startBrowser();
    browser.openSignInLink(url);
    browser.waitForText("#banner", "Offline", "laptop");
  }

  private void selectEntry(String name) {
    browser.clickElement(".entry", name);
    browser.waitForText(".details-content:not([inert]) h2", name);
  }

  private void openEntry(String name) {
    selectEntry(name);
    browser.typeKeys("#entries", Keys.ENTER);
  }
}
