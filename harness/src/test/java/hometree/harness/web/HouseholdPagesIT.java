package hometree.harness.web;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import hometree.harness.Directories;
import hometree.harness.client.ApiClient;
import hometree.harness.client.Edit;
import hometree.harness.process.DeviceProcess;
import hometree.harness.process.DeviceSpec;
import hometree.harness.process.RelayProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;

/** Uses the web page on a device that is cut off, and to manage the household. */
class HouseholdPagesIT extends WebPageFixture {
  @Test
  void aCutOffDeviceOpensPinnedFilesAndNamesTheDeviceForOthers() throws IOException {
    String volume = addNasVolume("trip", Map.of("map.txt", "north", "ticket.txt", "seat 12"));
    browser.openPath(volume);
    browser.waitForExactTexts(".entry .availability", "On nas", "On nas");
    selectEntry("ticket.txt");
    browser.clickElement(".details button", "Keep offline");
    browser.openPage("pins");
    browser.waitForText("#readiness", "Ready for your trip");

    browser.openPath(volume);
    nas.getClient().pauseSync();
    browser.waitForExactTexts("#sync-state", "Working offline");
    browser.waitForExactTexts(".entry .availability", "Needs nas", "Saved here");
    browser.typeKeys("#entries", Keys.END, Keys.ENTER);
    browser.waitForExactTexts(".text-viewer", "seat 12");
    browser.pressKeys(Keys.ARROW_LEFT);
    browser.waitForText(".preview", "This file needs nas");
    browser.closePreview();
    browser.clickElement(".details button", "Keep offline");
    browser.openPage("pins");
    browser.waitForText(".page", "Not ready yet", "1 file (5 B) needed from nas");
    browser.openPage("devices");
    browser.waitForText(".device-card[data-name=nas]", "Offline", "Last seen");

    browser.openPage("pins");
    nas.getClient().resumeSync();
    browser.waitForText("#readiness", "Ready for your trip");
  }

  @Test
  void addsAndRemovesARelayAndAnAddress(@TempDir Path directory) {
    RelayProcess relay = new RelayProcess(DeviceSpec.ofName("relay"), directory);
    relay.start();
    try {
      browser.openPage("devices");
      browser.clickElement("button", "Add a relay");
      browser.typeKeys("#relay-url", relay.inviteHousehold(), Keys.ENTER);
      browser.waitForText(".routes", "Relay " + relay.getAddress() + ": registered");
      browser.clickElement(".routes button");
      browser.waitForText(".routes", "needs a forwarded port");

      browser.clickElement("button", "Add an address");
      browser.typeKeys("#device-address", relay.getAddress(), Keys.ENTER);
      browser.waitForText(".routes", "laptop at " + relay.getAddress());
      browser.clickElement(".routes button");
      browser.waitForText(".routes", "needs a forwarded port");
    } finally {
      relay.kill();
    }
  }

  @Test
  void resolvesAConflictWithOneClick() throws IOException {
    String volume = addNasVolume("conflict", Map.of("recipe.txt", "flour"));
    String path = volume + "/recipe.txt";
    laptop.getClient().pauseSync();
    browser.openPath(volume);
    selectEntry("recipe.txt");
    browser.typeKeys("#note", "oat milk", Keys.TAB);
    browser.waitForText(".toast", "Note saved");
    nas.getClient()
        .applyEdit(Edit.setField(nas.getClient().getFileId(path), "note", "blueberries"));
    browser.openPage("devices");
    browser.waitForText(".device-card[data-name=nas]", "to send");
    browser.clickElement("button", "Resume sync");

    browser.openPage("conflicts");
    browser.waitForExactTexts(".version-value", "blueberries", "oat milk");
    browser.clickElement(".version:last-child button");
    browser.waitForText(".page", "No conflicts");
    household.waitUntilConverged();
    assertThat(nas.getClient().statPath(path).at("/attributes/note").asText())
        .isEqualTo("oat milk");
    assertThat(nas.getClient().statPath(path).path("conflicts")).isEmpty();
  }

  @Test
  void sendsTheSessionTokenAndOffersToAcceptAStaleReplica() throws IOException {
    String volume = addNasVolume("session", Map.of("old.txt", "old"));
    laptop.getClient().pauseSync();
    nas.getClient().putFolder("/Only on nas", "old");
    // The token of a newer state stands for what the page saw before its device was restored.
    String token =
        Objects.requireNonNull(
            nas.getClient().sendGet("/v1/status").findHeader(ApiClient.SESSION_HEADER));
    browser
        .getDriver()
        .executeScript(
            "sessionStorage.setItem('session:' + location.pathname, arguments[0])", token);
    browser.openPath(volume);
    browser.waitForText("#banner", "This device is catching up");
    browser.waitForText(".listing-message", "Waiting for this device to catch up");
    assertThat(browser.getTexts(".entry-name")).isEmpty();

    browser.clickElement("#banner button");
    browser.clickElement("dialog button", "Accept older data");
    browser.waitForExactTexts(".entry-name", "old.txt");
    browser.waitForAbsence(".banner, .listing-message");
  }

  @Test
  void saysWhenItsDeviceDoesNotAnswer() {
    laptop.freeze();
    try {
      browser.waitForText("#banner", "hometree is not answering");
    } finally {
      laptop.unfreeze();
    }
    browser.waitForAbsence(".banner");
  }

  @Test
  void addsAVolumeAndReportsSpaceAndCopies() throws IOException {
    addNasVolume("originals", Map.of("twin.txt", "0123456789"));
    Files.writeString(getDirectory("backup").resolve("twin.txt"), "0123456789");
    browser.openPage("devices");
    browser.clickElement("button", "Add a volume");
    browser.typeKeys("#volume-path", directory.resolve("absent").toString(), Keys.ENTER);
    browser.waitForText("dialog [role=alert]", "absent");
    browser.replaceText("#volume-path", " \"" + getDirectory("backup") + "/\" ", Keys.ENTER);
    browser.waitForText(".volume[data-name=backup]", "1 item", "scanned");
    household.waitUntilConverged();
    browser.clickElement(".volume[data-name=backup] a");

    selectEntry("twin.txt");
    browser.clickElement("#copies summary");
    browser.waitForText("#copies", "On 2 devices", "Identical", "/Devices/nas/originals/twin.txt");
    browser.openPage("storage");
    browser.clickElement(".usage", "laptop");
    browser.waitForText(".usage", "backup", "1 file", "10 B");
    browser.openPage("duplicates");
    browser.waitForText("article", "twin.txt", "2 copies of 10 B on 2 devices");
    browser.waitForText("article", "twin.txt", "Identical");
  }

  @Test
  void invitesAndRetiresADevice() {
    browser.openPage("devices");
    browser.clickElement("button", "Invite a device");
    browser.waitForText(".copyable", "hometree join");
    String code = browser.getTexts(".copyable code").getFirst();
    browser.clickElement("dialog button", "Done");
    DeviceProcess tablet = household.registerDevice(DeviceSpec.ofName("tablet"));
    try {
      tablet.runCommand("join", code, "--name", "tablet").requireSuccess();
      tablet.start();
      tablet.waitUntilReady();
      household.waitUntilConnected();
      browser.clickElement("[aria-label='Retire tablet']");
      browser.clickElement("dialog button", "Retire device");
      browser.waitForText(".device-card[data-name=tablet]", "Retired");
      browser.signIn(tablet);
      browser.waitForText("#banner", "This device was retired");
    } finally {
      household.removeDevice(tablet);
    }
  }

  @Test
  void carriesChangesInABundle() throws IOException {
    laptop.getClient().pauseSync();
    laptop.getClient().putFolder("/Carried", "kind:photo");
    browser.openPage("devices");
    browser.clickElement("button", "Export changes");
    browser.clickElement("dialog button.primary");
    browser.waitUntil("the download", () -> !listBundles().isEmpty());

    browser.signIn(nas);
    browser.openPage("devices");
    browser.clickElement("button", "Import changes");
    browser.typeKeys(
        "#bundle-file", Files.writeString(directory.resolve("letter.txt"), "text").toString());
    browser.clickElement("dialog button.primary");
    browser.waitForText("dialog [role=alert]", "bundle");
    assertThat(nas.getClient().requestStat("/Carried").getStatusCode()).isEqualTo(404);
    browser.typeKeys("#bundle-file", listBundles().getFirst().toString());
    browser.clickElement("dialog button.primary");
    browser.waitForText(".toast", "Imported", "from laptop");
    browser.waitForText(".folder-tree", "Carried");
  }

  @Test
  void createsAndConfirmsARecoveryKey() {
    Path file = getDirectory("downloads").resolve("hometree-recovery-key.txt");
    browser.openPage("devices");
    browser.clickElement("button", "Create a recovery key");
    browser.clickElement("dialog button", "Download");
    browser.waitUntil("the download", () -> file.toFile().length() > 0);
    browser.typeKeys("#new-key-file", file.toString());
    browser.clickElement("dialog button.primary");
    browser.waitForText(".page", "This device trusts the recovery key");

    browser.signIn(nas);
    browser.openPage("devices");
    browser.clickElement("button", "Confirm the key from laptop");
    browser.clickElement("dialog button.primary");
    browser.waitForText(".page", "This device trusts the recovery key");
  }

  @Test
  void acceptsSuggestionsAfterAPreview() throws IOException {
    String volume =
        addNasVolume(
            "suggested", Map.of("essay.txt", "first", "final/essay.txt", "second version"));
    nas.getClient()
        .applyEdits(
            List.of(Edit.addTag(nas.getClient().getFileId(volume + "/essay.txt"), "school")));
    Files.delete(getDirectory("suggested").resolve("essay.txt"));
    browser.openPage("missing");
    browser.waitForText(".missing-entry", volume + "/final/essay.txt");
    browser.clickElement(".page button", "Review suggestions");
    browser.waitForText("dialog", volume + "/final/essay.txt");
    browser.clickElement("dialog button.primary");
    browser.waitForText(".page", "No files are missing");
    assertThat(laptop.getClient().statPath(volume + "/final/essay.txt").path("tags").toString())
        .contains("school");
  }

  @Test
  void attachesDetachesAndDismissesAMissingFile() throws IOException {
    String volume =
        addNasVolume("lost", Map.of("draft.txt", "first words", "final draft.txt", "other"));
    String id = nas.getClient().getFileId(volume + "/draft.txt");
    nas.getClient()
        .applyEdits(List.of(Edit.addTag(id, "novel"), Edit.setField(id, "note", "chapter 1")));
    nas.getClient().putFolder("/Book", "");
    nas.getClient()
        .sendRequest("POST", "/v1/folders/link", Map.of("folder", "/Book", "ids", List.of(id)))
        .requireSuccess();
    Files.delete(getDirectory("lost").resolve("draft.txt"));
    browser.openPath("/Book");
    browser.waitForText(".listing-notes", "1 item is missing: draft.txt");
    browser.clickElement(".listing-notes a");
    browser.waitForText(".missing-entry", volume + "/draft.txt", "Tag: novel", "In folder: /Book");
    browser.saveScreenshot("desktop-missing");
    browser.clickElement(".missing-entry button", "Attach");
    browser.clickElement(".candidates label", "final draft.txt");
    browser.saveScreenshot("desktop-attach");
    browser.clickElement("dialog button.primary");
    browser.waitForText(".page", "No files are missing");

    browser.openPath("/Book");
    selectEntry("final draft.txt");
    browser.clickElement("#sharing summary");
    browser.clickElement("#sharing button");
    browser.waitForText("dialog", "Tag: novel");
    for (WebElement row : browser.getDriver().findElements(By.cssSelector("dialog label"))) {
      String side = row.getText().contains("novel") ? "entry" : "others";
      row.findElement(By.cssSelector("[value=" + side + "]")).click();
    }
    browser.saveScreenshot("desktop-detach");
    browser.clickElement("dialog button.danger");
    browser.openPage("missing");
    browser.waitForText(".missing-entry", "Note: chapter 1");
    JsonNode details = laptop.getClient().statPath(volume + "/final draft.txt");
    assertThat(details.path("tags").toString()).isEqualTo("[\"novel\"]");
    assertThat(details.path("attributes")).isEmpty();
    browser.clickElement(".missing-entry button", "Dismiss");
    browser.clickElement("dialog button.danger");
    browser.waitForText(".page", "No files are missing");
  }

  @Test
  void namesAndRestoresADeletedFolder() {
    laptop.getClient().putFolder("/Summer", "ext:none");
    household.waitUntilConverged();
    laptop.getClient().pauseSync();
    nas.getClient()
        .sendRequest("POST", "/v1/folders/move", Map.of("from", "/Summer", "to", "/Summer 2019"))
        .requireSuccess();
    browser.openPath("/Summer");
    deleteListedFolder();
    browser.clickElement(".toast button", "Undo");
    browser.waitForExactTexts("h1", "Summer");
    deleteListedFolder();
    laptop.getClient().resumeSync();
    browser.openPage("conflicts");
    browser.waitForText(".conflict h2", "Summer");
    browser.clickElement(".version:first-child button");
    browser.openPage("missing");
    browser.clickElement(".deleted-folder button");
    browser.waitForText(".details", "Summer", "ext:none");
  }

  @Test
  void aRescanOfAnAbsentDriveFails() throws IOException {
    Path drive = getDirectory("drive");
    Files.writeString(drive.resolve("film.txt"), "reel");
    laptop.getClient().addVolume(drive, "drive");
    laptop.getClient().rescanVolumes();
    Files.move(drive, directory.resolve("unplugged"));
    browser.openPage("devices");
    browser.clickElement("[aria-label='Rescan drive']");
    browser.waitForText(".toast.error", "drive");
    browser.waitForText(".volume[data-name=drive]", "Not attached");
  }

  @Test
  void showsAReferenceDateThatIsOld() {
    browser.openPage("files?rule=modified:past-14d");
    browser.waitForText("#entry-count", "result");
    assertThat(browser.getTexts(".listing-notes p")).isEmpty();
    browser.evaluateScript(
        "const now = Date.now(); return Boolean(window.Date.now = () => now + 21 * 86400000)");
    browser.openPage("files?rule=modified:past-7d");
    browser.waitForText(".listing-notes", "Relative dates count back from");
  }

  private void deleteListedFolder() {
    browser.clickElement(".details button", "Delete");
    browser.clickElement("dialog button", "Delete folder");
    browser.waitForExactTexts("h1", "Home");
  }

  private List<Path> listBundles() {
    return Directories.listChildren(getDirectory("downloads")).stream()
        .filter(file -> file.toString().endsWith(".bundle") && file.toFile().length() > 0)
        .toList();
  }
}
