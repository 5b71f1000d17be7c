package hometree.harness.web;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.Keys;

/** A phone whose browser deletes the page's storage. */
class PhoneEvictionIT extends PairedPhoneFixture {
  @Test
  void pendingEditSurvivesTheEvictionOfTheDatabase() {
    queueNote();
    clearStorage("indexeddb");

    browser.waitUntil("the note is delivered", () -> readNote().equals("window"));
  }

  @Test
  void pendingEditSurvivesTheEvictionOfTheDatabaseWhileLocalStorageWasFull() {
    runScript(
        """
        let padding = "";
        for (let length = 2 ** 23; length >= 1; length /= 2) {
          try {
            localStorage.padding = padding + "x".repeat(length);
            padding = localStorage.padding;
          } catch (error) {
            if (error.name !== "QuotaExceededError") throw error;
          }
        }
        return padding.length
        """);
    queueNote();
    clearStorage("indexeddb");

    browser.waitUntil("the note is delivered", () -> readNote().equals("window"));
  }

  @Test
  void exportRestoresAnEditAfterTheEvictionOfAllStorage() throws IOException {
    Path export = queueAndExportNote();
    clearStorage("indexeddb,local_storage");

    assertImportDeliversNote(export);
  }

  @Test
  void exportCarriesAnEditToANewOriginAndCountsOnce() throws IOException {
    Path export = queueAndExportNote();
    String oldUrl = getPageUrl();
    browser.evaluateScript("return location.href = 'about:blank'");
    client.sendRequest("DELETE", "/v1/lan", null).requireSuccess();
    phone = Phone.enableListener(phone.device(), phone.homeDirectory());
    browser.blockUrls();
    phone.pairAndSync(browser);
    assertThat(URI.create(getPageUrl()).getPort()).isNotEqualTo(URI.create(oldUrl).getPort());

    assertImportDeliversNote(export);
    selectEntry(TICKET);
    browser.replaceText("#note", "aisle", Keys.TAB);
    browser.waitForExactTexts(".toast", "Note saved");
    assertThat(readNote()).isEqualTo("aisle");
    waitUntilOutboxIsEmpty();
    String details = client.statPath(TICKET).toString();

    importFile(export);
    browser.waitForText(".toast", "Imported 1 new edit");
    waitUntilOutboxIsEmpty();
    assertThat(client.statPath(TICKET)).hasToString(details);
  }

  @Test
  void importSkipsQueuedEditsAndRefusesDamagedFiles() throws IOException {
    Path export = queueAndExportNote();
    String text = Files.readString(export);

    importFile(Files.writeString(export, "\uFEFF" + text + "\r\n"));
    browser.waitForText(".toast", "Imported 0 new edits");
    importFile(Files.writeString(export, text.replace("window", "widow")));
    browser.waitForText("dialog", "hometree-edits.json", "changed or damaged");

    Object wrongResults =
        runScript(
            """
            const { parseEditsFile } = await import(new URL("offline/outbox-file.js", location));
            const [text] = arguments;
            const expected = JSON.stringify(JSON.parse(text).edits);
            let seed = 1;
            const drawInteger = (bound) => (seed = (seed * 48271) % 2147483647) % bound;
            const wrongResults = [];
            for (let round = 0; round < 500; round++) {
              const bytes = new TextEncoder().encode(text);
              bytes[drawInteger(bytes.length)] = drawInteger(256);
              const file = new File([bytes.slice(0, drawInteger(4 * bytes.length))], "edits.json");
              const result = await parseEditsFile(file).then(JSON.stringify, (error) => error.message);
              if (result !== expected && !result.startsWith("Nothing was imported")) wrongResults.push(result);
            }
            return wrongResults
            """,
            text);
    assertThat(wrongResults).isEqualTo(List.of());
  }

  @Test
  void editInPersistentStorageIsNotAtRisk() {
    browser.sendDevToolsCommand(
        "Browser.grantPermissions", Map.of("permissions", List.of("durableStorage")));
    queueNote();

    browser.waitForText("#banner", "1 edit is pending.");
    browser.waitForExactTexts(".entry-mark", "Pending");
  }

  @Test
  void pageWorksWithoutTheStorageApi() {
    browser.sendDevToolsCommand(
        "Page.addScriptToEvaluateOnNewDocument",
        Map.of("source", "delete Navigator.prototype.storage"));
    browser.getDriver().navigate().refresh();
    browser.waitForExpression("navigator.storage === undefined");

    pinEntry(TICKET);
    queueNote();
    assertPreview(TICKET, "seat 12A");
  }

  @Test
  void editIsQueuedAfterTheBrowserHasClosedTheDatabaseConnection() {
    reloadOffline();
    runScript(
        """
        const begin = IDBDatabase.prototype.transaction;
        window.connections = new Set();
        IDBDatabase.prototype.transaction = function (...parameters) {
          connections.add(this);
          return begin.apply(this, parameters);
        }
        """);
    selectEntry(TICKET);
    runScript("connections.forEach((connection) => connection.close())");

    browser.typeKeys("#note", "window", Keys.TAB);

    browser.waitForText("#banner", "1 edit is pending");
  }

  @Test
  void outdatedSecondCopyRestoresNoDeliveredEdit() {
    queueNote();
    Object backup = browser.evaluateScript("return localStorage.outbox");
    browser.blockUrls();
    browser.waitUntil(
        "the outbox and its second copy are empty",
        () ->
            runScript(
                    """
                    const edits = await database.readValues("outbox");
                    return edits.length === 0 && localStorage.outbox === "[]"
                    """)
                .equals(true));
    // A kill loses the last writes to localStorage, but not those to IndexedDB.
    browser.evaluateScript("return localStorage.outbox = arguments[0]", backup);

    reloadOffline();
    selectEntry(TICKET);
    browser.typeKeys("#new-tag", "train", Keys.ENTER);
    browser.waitForText(".tag", "train");

    assertThat(runScript("return (await database.readKeys('outbox')).size")).isEqualTo(1L);
  }

  private Path queueAndExportNote() throws IOException {
    queueNote();
    browser.waitForText("#banner", "at risk");
    browser.waitForExactTexts(".entry-mark", "Pending, at risk");
    browser.setViewport(390, 844);
    browser.saveScreenshot("phone-edit-at-risk");
    browser.clickElement("#banner a", "Export a copy");
    browser.clickElement("main button", "Export");
    browser.saveScreenshot("phone-edit-export");
    browser.setViewport(1360, 900);
    Path export = phone.homeDirectory().resolve("Downloads/hometree-edits.json");
    browser.waitUntil("the download", () -> export.toFile().length() > 0);
    return export;
  }

  private void importFile(Path export) {
    browser.openPage("pins");
    browser.clickElement("main button", "Import");
    browser.typeKeys("#edits-file", export.toString());
    browser.clickElement("dialog button", "Import");
  }

  private void assertImportDeliversNote(Path export) {
    assertThat(readNote()).isEmpty();
    importFile(export);
    browser.waitUntil("the note is delivered", () -> readNote().equals("window"));
  }

  private void waitUntilOutboxIsEmpty() {
    browser.waitUntil(
        "an empty outbox",
        () -> runScript("return (await database.readValues('outbox')).length").equals(0L));
  }

  private void queueNote() {
    reloadOffline();
    selectEntry(TICKET);
    browser.typeKeys("#note", "window", Keys.TAB);
    browser.waitForText("#banner", "1 edit is pending");
  }

  private void clearStorage(String storageTypes) {
    Object origin = browser.evaluateScript("return location.origin");
    browser.evaluateScript("return location.href = 'about:blank'");
    browser.sendDevToolsCommand(
        "Storage.clearDataForOrigin", Map.of("origin", origin, "storageTypes", storageTypes));
    browser.blockUrls();
    phone.pairAndSync(browser);
  }

  private String readNote() {
    return client.statId(client.getFileId(TICKET)).at("/attributes/note").asText();
  }
}
