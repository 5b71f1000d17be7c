package hometree.harness.web;

import static hometree.testing.KnownIssues.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.Keys;

/** A phone whose browser deletes the page's storage. */
class PhoneEvictionIT extends PairedPhoneFixture {
  @Test
  void pendingEditSurvivesTheEvictionOfTheDatabase() {
    queueNoteAndClearStorage("indexeddb");

    browser.waitUntil("the note is delivered", () -> readNote().equals("window"));
  }

  @Test
  void pendingEditSurvivesTheEvictionOfTheDatabaseWhileLocalStorageIsFull() {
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
    queueNoteAndClearStorage("indexeddb");

    expectLossOfNote();
  }

  @Test
  void pendingEditSurvivesTheEvictionOfAllStorage() {
    queueNoteAndClearStorage("indexeddb,local_storage");

    expectLossOfNote();
  }

  @Test
  void pendingEditSurvivesAChangeOfThePort() {
    queueNote();
    String oldUrl = getPageUrl();
    browser.evaluateScript("return location.href = 'about:blank'");
    client.sendRequest("DELETE", "/v1/lan", null).requireSuccess();
    phone = Phone.enableListener(phone.device(), phone.homeDirectory());
    browser.blockUrls();
    phone.pairAndSync(browser);
    assertThat(URI.create(getPageUrl()).getPort()).isNotEqualTo(URI.create(oldUrl).getPort());

    expectLossOfNote();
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

  private void expectLossOfNote() {
    Object outbox = runScript("return JSON.stringify(await database.readValues('outbox'))");
    String note = readNote();
    expectFailure("window", () -> assertThat(outbox + note).contains("window"));
  }

  private void queueNote() {
    reloadOffline();
    selectEntry(TICKET);
    browser.typeKeys("#note", "window", Keys.TAB);
    browser.waitForText("#banner", "1 edit is pending");
  }

  private void queueNoteAndClearStorage(String storageTypes) {
    queueNote();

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
