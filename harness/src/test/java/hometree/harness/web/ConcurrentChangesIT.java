package hometree.harness.web;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.harness.client.Edit;
import hometree.harness.client.PageQuery;
import hometree.testing.Waiting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.interactions.Actions;

/** Actions apply to what the user saw, and views stay current, while the household changes. */
class ConcurrentChangesIT extends WebPageFixture {
  private static final String DETAILS_BUTTON = ".details-content:not([inert]) button";

  @Test
  void entriesThatLeaveOutsideTheViewportAreDeselected() throws IOException {
    addNumberedFiles("unrated", 120);
    browser.openPage("files?rule=volume:unrated+rating:0");
    browser.waitForExactTexts("#entry-count", "120 results");
    browser.clickElement("[aria-label='Select several']");
    for (int rating : new int[] {5, 1}) {
      for (int index = 0; index < 100; index += 10) {
        scrollToEntry(index);
        browser.clickElement("#entry-" + index);
      }
      browser.waitForExactTexts("#selected-count", "10 selected");
      browser.clickElement(".selection-bar button", "Tag or rate");
      browser.clickElement("#new-rating [value='" + rating + "']");
      browser.clickElement("dialog button.primary");
      browser.waitForExactTexts("#entry-count", (rating == 5 ? 110 : 100) + " results");
    }
    assertThat(countMatches("volume:unrated+rating:5")).isEqualTo(10);
    assertThat(countMatches("volume:unrated+rating:1")).isEqualTo(10);
  }

  @Test
  void deletesTheFolderThatTheDialogNamed() {
    openFolderDialog("/Draft", "Delete");
    replaceFolder("/Draft", "/Final");
    browser.clickElement("dialog button.danger");
    browser.waitForText(".toast", "Deleted");
    assertThat(laptop.getClient().statPath("/Draft").has("id")).isTrue();
    assertThat(laptop.getClient().requestStat("/Final").parseJson().has("id")).isFalse();
  }

  @Test
  void linksIntoTheChosenFolder() throws IOException {
    laptop.getClient().putFolder("/Album", "");
    browser.openPath(addNasVolume("linked", Map.of("a.txt", "linked")));
    selectEntry("a.txt");
    browser.clickElement(DETAILS_BUTTON, "Add to folder");
    browser.clickElement(".path-picker button", "Album");
    replaceFolder("/Album", "/Wedding");
    browser.clickElement("dialog button.primary");
    browser.waitForText(".toast", "Added 1 item");
    assertThat(countEntries("/Wedding")).isEqualTo(1);
    assertThat(countEntries("/Album")).isZero();
  }

  @Test
  void unlinksFromTheShownFolder() throws IOException {
    String volumePath = addNasVolume("unlinked", Map.of("a.txt", "unlinked"));
    String id = nas.getClient().getFileId(volumePath + "/a.txt");
    Map<String, Object> link = Map.of("folder", "/Shown", "ids", List.of(id));
    nas.getClient().putFolder("/Shown", "");
    nas.getClient().sendRequest("POST", "/v1/folders/link", link).requireSuccess();
    household.waitUntilConverged();
    browser.openPath(volumePath);
    selectEntry("a.txt");
    delayRequests("folders/unlink");
    browser.clickElement(DETAILS_BUTTON + "[aria-label='Remove from /Shown']");
    replaceFolder("/Shown", "/Shown 2");
    laptop.getClient().sendRequest("POST", "/v1/folders/link", link).requireSuccess();
    browser.waitForText(".facts", "/Shown 2");
    browser.getDriver().executeScript("releaseRequests()");
    browser.waitForAbsence("[aria-label='Remove from /Shown 2']");
    assertThat(countEntries("/Shown 2")).isZero();
    assertThat(countEntries("/Shown")).isEqualTo(1);
  }

  @Test
  void movesTheChosenFolderIntoTheChosenParent() {
    laptop.getClient().putFolder("/Target", "");
    openFolderDialog("/Source", "Move");
    browser.clickElement(".path-picker button", "Target");
    replaceFolder("/Source", "/Source 2");
    replaceFolder("/Target", "/Target 2");
    browser.clickElement("dialog button.primary");
    browser.waitForExactTexts(".breadcrumbs a, h1", "Home", "Target 2", "Source 2");
    assertThat(countEntries("/Target")).isZero();
  }

  @Test
  void createsASubfolderInTheChosenParent() {
    openFolderDialog("/Parent", "New subfolder");
    replaceFolder("/Parent", "/Parent 2");
    browser.typeKeys("#folder-name", "Child", Keys.ENTER);
    browser.waitForExactTexts(".breadcrumbs a, h1", "Home", "Parent 2", "Child");
    assertThat(countEntries("/Parent")).isZero();
  }

  @Test
  void aRefusedMoveCreatesNoFolder() {
    openFolderDialog("/Old", "Move");
    browser.typeKeys("#folder-path", "old/sub", Keys.ENTER);
    browser.waitForText("dialog", "into itself");
    assertThat(countEntries("/Old")).isZero();
  }

  @Test
  void theListingFollowsItsRenamedFolder() {
    openFolder("/Viewed");
    moveFolder("/Viewed", "/Renamed");
    browser.waitForExactTexts("h1, .details h2", "Renamed", "Renamed");
  }

  @Test
  void changingTheSelectionCancelsAnActionThatIsLoading() throws IOException {
    browser.openPath(addNumberedFiles("slow", 5));
    selectEntry("100.txt");
    browser.typeKeys("#entries", Keys.chord(Keys.CONTROL, "a"));
    delayRequests("stat?id");
    browser.clickElement(".selection-bar button", "Tag or rate");
    toggleEntry(0);
    browser.waitForExactTexts("#selected-count", "4 selected");
    browser.getDriver().executeScript("releaseRequests()");
    browser.clickElement(".selection-bar button", "Tag or rate");
    browser.waitForExactTexts("dialog h2", "Tag or rate 4 items");
  }

  @Test
  void thePreviewAndTheDetailsShowTheSameFile() throws IOException {
    browser.openPath(addNumberedFiles("focus", 2));
    selectEntry("100.txt");
    toggleEntry(1);
    toggleEntry(1);
    openDetailsFromPreview("100.txt");
    toggleEntry(1);
    openDetailsFromPreview("101.txt");
  }

  @Test
  void aNoteWhoseSaveFailedIsMarkedAndKept() throws IOException {
    String volume = addNumberedFiles("drafts", 2);
    browser.openPath(volume);
    selectEntry("100.txt");
    browser.evaluateScript(
        """
        const send = fetch;
        return Boolean(window.fetch = (url, options) => {
          if (!url.includes("edits")) return send(url, options);
          window.fetch = send;
          return Promise.reject(new TypeError("network failure"));
        });
        """);
    browser.typeKeys("#note", "keep this", Keys.TAB);
    browser.clickElement("dialog button", "Cancel");
    browser.waitForText(".unsaved", "Note not saved");
    selectEntry("101.txt");
    browser.waitForAbsence(".unsaved");
    selectEntry("100.txt");
    browser.waitForExactTexts("#note", "keep this");
    browser.clickElement(".unsaved button", "Save");
    browser.waitForAbsence(".unsaved");
    assertThat(laptop.getClient().statPath(volume + "/100.txt").at("/attributes/note").asText())
        .isEqualTo("keep this");
  }

  @Test
  void aNoteIsReportedAsSavedIfItsFileIsDeletedBeforeTheReload() throws IOException {
    String volume = addNumberedFiles("deleted-before-reload", 2);
    browser.openPath(volume);
    selectEntry("100.txt");
    delayRequests("stat?id");
    browser.typeKeys("#note", "saved", Keys.TAB);
    Waiting.waitUntil(
        "the note is saved",
        () -> laptop.getClient().statPath(volume + "/100.txt").path("attributes").has("note"));
    Files.delete(getDirectory("deleted-before-reload").resolve("100.txt"));
    nas.getClient().rescanVolumes();
    household.waitUntilConverged();

    browser.getDriver().executeScript("releaseRequests()");

    browser.waitForText(".toast", "Note saved");
  }

  @Test
  void aDeletedCopyLeavesTheDuplicates() throws IOException {
    addNasVolume("pair", Map.of("one.txt", "same pair", "two.txt", "same pair"));
    browser.openPage("duplicates");
    browser.waitForText(".page", "pair/two.txt");
    Files.delete(getDirectory("pair").resolve("two.txt"));
    nas.getClient().rescanVolumes();
    household.waitUntilConverged();
    long startNanos = System.nanoTime();
    browser.waitForExpression(
        "!document.querySelector('.page').innerText.includes('pair/two.txt')");
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(Duration.ofSeconds(25));
  }

  @Test
  void thePreviewFollowsAFileThatIsReorderedOrDeleted() throws IOException {
    browser.openPath(addNumberedFiles("saves", 400));
    browser.clickElement("#sort [value=modified]");
    browser.waitForText("#entry-0", "499.txt");
    scrollToEntry(200);
    selectEntry("299.txt");
    browser.typeKeys("#entries", Keys.ENTER);
    browser.waitForExactTexts(".text-viewer", "saves 299");
    Path volume = getDirectory("saves");
    Files.delete(volume.resolve("299.txt"));
    browser.waitForText(".preview", "This file is no longer here");
    browser.clickElement("#preview-next");
    browser.waitForExactTexts(".text-viewer", "saves 298");
    Files.writeString(volume.resolve("298.txt"), "saved again");
    browser.waitForText(".preview", "1 of 399", "saved again");
    Files.move(volume.resolve("298.txt"), volume.resolve("renamed.txt"));
    browser.waitForText(".preview header", "renamed.txt");
    browser.clickElement("#preview-next");
    browser.waitForExactTexts(".text-viewer", "saves 499");
  }

  @Test
  void thePreviewOpensWhenAFrozenOwnerContinues() throws IOException {
    SampleMedia.writePhoto(getDirectory("frozen").resolve("a.jpg"));
    browser.openPath(addNumberedFiles("frozen", 2));
    selectEntry("100.txt");
    nas.freeze();
    try {
      browser.typeKeys("#entries", Keys.END, Keys.ENTER);
      browser.waitForText(".preview", "This file needs nas");
    } finally {
      nas.unfreeze();
    }
    browser.waitForExpression("document.querySelector('img.viewer')?.naturalWidth > 0");
    browser.waitForAbsence(".availability.offline");
  }

  @Test
  void theCopiesFollowTheirDevice() throws IOException {
    browser.openPath(addNasVolume("copies", Map.of("a.txt", "same copy", "b.txt", "same copy")));
    selectEntry("a.txt");
    browser.clickElement("#copies summary", "2 copies");
    browser.waitForExactTexts("#copies .availability", "On nas", "On nas");
    nas.getClient().pauseSync();
    browser.waitForExactTexts("#copies .availability", "Needs nas", "Needs nas");
  }

  @Test
  void theRulePreviewCountsOnlyFiles() throws IOException {
    addNasVolume("words", Map.of("zebra/a.txt", "first", "zebra.txt", "second"));
    browser.clickElement(".sidebar [aria-label='New folder']");
    browser.typeKeys("#folder-rule", "zebra");
    browser.waitForText("#rule-results", "2 files match", "zebra.txt");
  }

  @Test
  void theFileChooserCountsTheMatchesThatItOmits() throws IOException {
    addNumberedFiles("candidates", 35);
    openAttachDialog("candidates", "100.txt");
    browser.replaceText("#attach-search", "txt");
    browser.waitForText("dialog", "These are 30 of", "type more of the name");
  }

  @Test
  void theDirectoryChooserAsksForADirectoryInAVolume() throws IOException {
    getDirectory("attach/gone");
    String volume = addNasVolume("attach", Map.of("kept/a.txt", "kept"));
    openAttachDialog("attach", "gone");
    browser.clickElement("dialog button.primary");
    browser.waitForText("dialog", "/Devices is not inside a volume");
    browser.clickElement(".path-picker button", "nas");
    browser.clickElement(".path-picker button", "attach");
    browser.clickElement(".path-picker button", "kept");
    browser.clickElement("dialog button.primary");
    browser.waitForText(".toast", "Attached");
    assertThat(laptop.getClient().statPath(volume + "/kept").path("tags")).hasSize(1);
  }

  @Test
  void aPinOfADeletedFolderReportsNoMissingBytes() {
    openFolder("/Pinned");
    browser.clickElement(DETAILS_BUTTON, "Keep offline");
    browser.waitForText(".toast", "Pinned");
    laptop.getClient().deleteFolder("/Pinned");
    browser.openPage("pins");
    browser.waitForText("#readiness", "Not ready yet");
    browser.waitForText(".pin .error-text", "no longer exists");
    assertThat(browser.getTexts("#readiness").getFirst()).doesNotContain("0 B");
  }

  @Test
  void aClearedRuleIsARemovedVersion() {
    laptop.getClient().putFolder("/Disputed", "tag:one");
    household.waitUntilConverged();
    laptop.getClient().pauseSync();
    laptop.getClient().putFolder("/Disputed", "");
    nas.getClient().putFolder("/Disputed", "tag:two");
    laptop.getClient().resumeSync();
    browser.openPage("conflicts");
    browser.waitForText(".conflict", "tag:two");
    assertThat(browser.getTexts(".version-value")).containsExactlyInAnyOrder("tag:two", "Removed");
  }

  /** Adds a volume of distinct files from {@code 100.txt}, each newer than the previous one. */
  private String addNumberedFiles(String volume, int count) throws IOException {
    for (int number = 100; number < 100 + count; number++) {
      Path file = getDirectory(volume).resolve(number + ".txt");
      Files.writeString(file, volume + " " + number);
      Files.setLastModifiedTime(file, FileTime.fromMillis(1_600_000_000_000L + number * 60_000L));
    }
    return addNasVolume(volume, Map.of());
  }

  private void scrollToEntry(int index) {
    browser.evaluateScript("return entries.scrollTop = 52 * arguments[0]", index);
    browser.waitForText("#entry-" + index, ".txt");
  }

  private void toggleEntry(int index) {
    new Actions(browser.getDriver())
        .keyDown(Keys.CONTROL)
        .click(browser.getDriver().findElement(By.id("entry-" + index)))
        .keyUp(Keys.CONTROL)
        .perform();
  }

  private void openDetailsFromPreview(String expectedName) {
    browser.typeKeys("#entries", Keys.ENTER);
    browser.waitForText(".preview header", expectedName);
    browser.clickElement(".preview [aria-label=Details]");
    browser.waitForAbsence(".preview");
    browser.waitForText(".details-content:not([inert]) h2", expectedName);
  }

  /** Delays the requests whose URL contains {@code urlPart} until {@code releaseRequests()}. */
  private void delayRequests(String urlPart) {
    browser.evaluateScript(
        """
        const send = fetch;
        const { promise, resolve } = Promise.withResolvers();
        window.releaseRequests = resolve;
        return Boolean(window.fetch = async (url, options) => {
          if (url.includes("%s")) await promise;
          return send(url, options);
        });
        """
            .formatted(urlPart));
  }

  private void openFolder(String path) {
    laptop.getClient().putFolder(path, "");
    household.waitUntilConverged();
    browser.openPath(path);
    browser.waitForText(DETAILS_BUTTON, "Edit folder");
  }

  private void openFolderDialog(String path, String buttonLabel) {
    openFolder(path);
    browser.clickElement(DETAILS_BUTTON, buttonLabel);
  }

  /** Tags and deletes the entry {@code name} of {@code volume}, and opens its attach dialog. */
  private void openAttachDialog(String volume, String name) throws IOException {
    String id = nas.getClient().getFileId("/Devices/nas/" + volume + "/" + name);
    nas.getClient().applyEdit(Edit.addTag(id, "lost"));
    Files.delete(getDirectory(volume).resolve(name));
    nas.getClient().rescanVolumes();
    browser.openPage("missing");
    browser.clickElement("[data-key='" + id + "'] button", "Attach to");
  }

  private void moveFolder(String path, String newPath) {
    nas.getClient()
        .sendRequest("POST", "/v1/folders/move", Map.of("from", path, "to", newPath))
        .requireSuccess();
  }

  /** Moves a folder on the NAS, and creates another at its old {@code path}. */
  private void replaceFolder(String path, String newPath) {
    moveFolder(path, newPath);
    nas.getClient().putFolder(path, "");
    household.waitUntilConverged();
  }

  private long countEntries(String path) {
    return laptop.getClient().getPage(PageQuery.ofPath(path)).totalCount();
  }

  private int countMatches(String rule) {
    return laptop
        .getClient()
        .sendGet("/v1/search?rule=" + rule)
        .parseJson()
        .path("total_count")
        .asInt();
  }
}
