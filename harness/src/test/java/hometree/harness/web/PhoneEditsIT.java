package hometree.harness.web;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import hometree.harness.client.Edit;
import hometree.model.RecordState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.Keys;

/** The identity, base and order of the edits that a phone queues. */
class PhoneEditsIT extends PairedPhoneFixture {
  @Test
  void editAfterARestoreOfTheBrowserIsNoDuplicate() {
    selectEntry(TICKET);
    browser.typeKeys("#note", "window", Keys.TAB);
    waitForNote("window");

    // As in a restore, the state stays and the key generator of the outbox returns to 1.
    Object queueId = runScript("return (await database.readValues('state', 'queue-id')).join()");
    Object origin = browser.evaluateScript("return location.origin");
    browser.sendDevToolsCommand(
        "Storage.clearDataForOrigin", Map.of("origin", origin, "storageTypes", "indexeddb"));
    phone.pairAndSync(browser);
    runScript(
        "if (arguments[0]) await database.writeValue('state', arguments[0], 'queue-id')", queueId);
    selectEntry(TICKET);
    browser.typeKeys("#note", " seat", Keys.TAB);
    waitForNote("window seat");
  }

  @Test
  void secondEditKeepsTheNoteThatThePendingOneHides() {
    selectEntry(TICKET);
    browser.typeKeys("#note", "draft");
    long startMillis = System.currentTimeMillis();
    client.applyEdit(Edit.setField(client.getFileId(TICKET), "note", "unseen"));
    browser.waitUntil("the tree is stored", () -> phone.isSynced(browser, startMillis));
    browser.blockUrls("*/v1/*");
    browser.waitForText("#banner", "Offline");
    browser.typeKeys("#note", Keys.TAB);
    browser.waitForText("#banner", "1 edit is pending");
    browser.typeKeys("#note", ", corrected", Keys.TAB);
    browser.waitForText("#banner", "2 edits are pending");
    browser.blockUrls();
    waitForNote("draft, corrected", "unseen");
  }

  @Test
  void fullStorageDeliversPendingEditsBeforeALaterOne() {
    reloadOffline();
    selectEntry(TICKET);
    browser.typeKeys("#new-tag", "train", Keys.ENTER);
    browser.typeKeys("#note", "older", Keys.TAB);
    browser.waitForText("#banner", "2 edits are pending");
    Object origin = browser.evaluateScript("return location.origin");
    String url = getPageUrl();
    // A browser that has written recently does not check the quota again.
    browser.close();
    browser = phone.startBrowser();
    browser.sendDevToolsCommand(
        "Storage.overrideQuotaForOrigin", Map.of("origin", origin, "quotaSize", 1));
    browser.blockUrls("*/v1/offline/edits");
    browser.openSignInLink(url);
    browser.openPage("pins");
    browser.waitForText("#phone-storage", "storage is full");
    selectEntry(TICKET);
    browser.waitForText(".entry", "train");
    browser.typeKeys("#note", ", newer");
    browser.blockUrls();
    browser.typeKeys("#note", Keys.TAB);
    waitForNote("older, newer");
    // It went through the outbox, which retains an edit until a second member has it.
    assertThat(browser.evaluateScript("return localStorage['outbox-overflow']")).isNotNull();

    browser.sendDevToolsCommand("Storage.overrideQuotaForOrigin", Map.of("origin", origin));
    browser.waitUntil(
        "the outbox is empty",
        () -> runScript("return (await database.readValues('outbox')).length").equals(0L));
    waitForNote("older, newer");
  }

  @Test
  void deliversTheEditsThatTheReleasedVersionQueued() {
    reloadOffline();
    runScript(
        """
        await database.writeValue("state", "00000000-0000-0000-0000-000000000001", "queue-id");
        for (const note of ["first", "second"]) {
          const request = { id: arguments[0], set: { note }, base_revisions: [], action: "annotate" };
          await database.writeValue("outbox", { name: "ticket.txt", request });
        }
        """,
        client.getFileId(TICKET));
    selectEntry(TICKET);
    browser.typeKeys("#note", ", third", Keys.TAB);
    browser.waitForText("#banner", "3 edits are pending");
    browser.blockUrls();
    waitForNote("second, third");
  }

  @Test
  void deliveredEditStaysVisibleAfterTheClockStepsBack() {
    browser.blockUrls("*/v1/offline/delta");
    runScript(
        """
        await navigator.locks.request("sync", () => null);
        const readClock = Date.now;
        Date.now = () => readClock() - 3_600_000
        """);
    selectEntry(TICKET);
    browser.typeKeys("#note", "window", Keys.TAB);
    browser.waitUntil(
        "the delivery",
        () ->
            runScript(
                    "return (await database.readValues('outbox')).some((edit) => edit.deliveredMillis)")
                .equals(true));
    reloadOffline();
    selectEntry(TICKET);
    browser.waitForExactTexts("#note", "window");
  }

  @Test
  void editSupersedesItsBaseAfterManyOtherEditsOfTheFile() {
    List<Map<String, String>> values = new ArrayList<>(List.of(Map.of("note", "first")));
    values.addAll(Collections.nCopies(RecordState.MAX_EDITED_HISTORY + 1, Map.of("rating", "3")));
    values.add(Map.of("note", "second"));
    queueAndDeliverEdits(values);
    waitForNote("second");
  }

  @Test
  void removalOfAnAbsentValueCausesNoConflict() {
    queueAndDeliverEdits(
        Stream.of("first", "", "", "second").map(note -> Map.of("note", note)).toList());
    waitForNote("second");
  }

  /**
   * Queues one edit of the ticket for each element of {@code values}, based on the earlier ones.
   */
  private void queueAndDeliverEdits(List<Map<String, String>> values) {
    reloadOffline();
    runScript(
        """
        const { routeRequest } = await import(new URL("offline/transport.js", location));
        const { buildEdit } = await import(new URL("details/entry-edits.js", location));
        for (const set of arguments[1]) {
          const response = await routeRequest("GET", "stat", { query: { path: arguments[0] } });
          const edits = [buildEdit(await response.json(), { set })];
          await routeRequest("POST", "edits", { body: JSON.stringify({ edits }) });
        }
        """,
        TICKET,
        values);
    browser.blockUrls();
  }

  private void waitForNote(String expectedNote, String... expectedLosers) {
    String id = client.getFileId(TICKET);
    browser.waitUntil(
        "the device has the note " + expectedNote,
        () -> client.statId(id).at("/attributes/note").asText().equals(expectedNote));
    JsonNode conflicts = client.statId(id).path("conflicts");
    assertThat(conflicts.findValuesAsText("value")).containsExactly(expectedLosers);
  }
}
