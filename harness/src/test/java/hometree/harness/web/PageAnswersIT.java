package hometree.harness.web;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.harness.process.DeviceProcess;
import hometree.harness.process.DeviceSpec;
import hometree.harness.process.LocalHousehold;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.Keys;

/** Why the page says that a file does not open, and what Escape does to typed text. */
class PageAnswersIT extends WebPageFixture {
  @ParameterizedTest
  @ValueSource(ints = {1360, 390})
  void previewReturnsAfterASaveThatDeletesFirst(int width) throws IOException {
    String name = "saved" + width;
    browser.openPath(addNasVolume(name, Map.of("a.txt", "draft", "b.txt", "other")));
    selectEntry("a.txt");
    browser.setViewport(width, 844);
    browser.typeKeys("#entries", Keys.ENTER);
    browser.waitForText(".text-viewer", "draft");

    deleteFile(name, "a.txt");
    browser.waitForText(".preview", "no longer here");
    writeFile(name, "a.txt", "final version");

    browser.waitForText(".text-viewer", "final version");
  }

  @ParameterizedTest
  @CsvSource({"1360, true", "390, false"})
  void noteAndSelectionSurviveASaveThatDeletesFirst(int width, boolean isWrittenBeforeTheNote)
      throws IOException {
    String name = "rewritten" + width;
    String volume = addNasVolume(name, Map.of("a.txt", name, "b.txt", "beside " + name));
    openDetails(volume, width);
    browser.typeKeys("#note", "keep this");

    deleteFile(name, "a.txt");
    browser.waitForExactTexts(".entry-name", "b.txt");
    if (!isWrittenBeforeTheNote) {
      browser.pressKeys(Keys.TAB);
      browser.waitUntil(
          "the note is missing",
          () -> laptop.getClient().sendGet("/v1/missing").parseJson().toString().contains(name));
    }
    writeFile(name, "a.txt", "the final version of " + name);
    browser.waitForExactTexts("[aria-selected=true] .entry-name", "a.txt");
    browser.pressKeys(Keys.TAB);

    browser.waitUntil("the note is saved", () -> readNote(volume).equals("keep this"));
    browser.waitForAbsence("dialog");
  }

  @Test
  void fileReturnsToAMultipleSelectionAfterASaveThatDeletesFirst() throws IOException {
    browser.openPath(addNasVolume("several", Map.of("a.txt", "a", "b.txt", "bb", "c.txt", "ccc")));
    selectEntry("a.txt");
    browser.typeKeys("#entries", Keys.chord(Keys.CONTROL, "a"));
    browser.waitForExactTexts("#selected-count", "3 selected");
    deleteFile("several", "b.txt");
    browser.waitForExactTexts("#selected-count", "2 selected");

    writeFile("several", "unrelated.txt", "unrelated");
    writeFile("several", "b.txt", "saved");

    browser.waitForExactTexts("[aria-selected=true] .entry-name", "a.txt", "b.txt", "c.txt");
  }

  @Test
  void previewReturnsAfterASaveThatTruncatesFirst() throws IOException {
    // As of a PDF or video, the page reads one byte of an archive, but no element loads the rest.
    browser.openPath(addNasVolume("truncated", Map.of("a.zip", "draft")));
    selectEntry("a.zip");
    browser.typeKeys("#entries", Keys.ENTER);
    browser.waitForText(".preview", "This browser cannot show the file");
    writeFile("truncated", "a.zip", "");
    browser.waitForText(".preview", "This file is empty");

    writeFile("truncated", "a.zip", "final version");

    browser.waitForText(".preview", "This browser cannot show the file");
  }

  @Test
  void previewEndsWhenItsDirectoryIsNoLongerShared() throws IOException {
    String volume = addNasVolume("unshared", Map.of("private/a.txt", "secret"));
    browser.openPath(volume + "/private");
    selectEntry("a.txt");
    browser.typeKeys("#entries", Keys.ENTER);
    browser.waitForText(".text-viewer", "secret");

    nas.getClient()
        .sendRequest("POST", "/v1/volumes/exclude?path=" + volume + "/private", null)
        .requireSuccess();

    browser.waitForText(".preview", "no longer here");
    browser.waitForAbsence(".text-viewer");
  }

  @Test
  void errorNamesNoId() {
    laptop.getClient().putFolder("/Vanished", "");
    browser.openPath("/Vanished");
    browser.clickElement(".details-content:not([inert]) button", "Delete");
    laptop.getClient().deleteFolder("/Vanished");

    browser.clickElement("dialog button.danger");

    browser.waitForText("dialog .error-text", "was not found");
  }

  @Test
  void unavailableFileNamesAPauseOrAMissingDisk() throws IOException {
    browser.openPath(addNasVolume("causes", Map.of("a.txt", "unavailable")));
    selectEntry("a.txt");
    laptop.getClient().pauseSync();
    browser.waitForText(".details", "Needs nas, but sync is paused on laptop");
    browser.saveScreenshot("sync-paused");
    nas.getClient().pauseSync();
    laptop.getClient().resumeSync();
    browser.waitForText(".details", "Needs nas, which is not connected");

    addVolumeAndRemoveDisk("internal", false);
    browser.openPath("/Devices/laptop/internal");
    selectEntry("internal.txt");
    browser.waitForText(".details", "Needs a disk of laptop that is missing");
    addVolumeAndRemoveDisk("travel", true);
    browser.openPath("/Devices/travel");
    selectEntry("travel.txt");
    browser.waitForText(".details", "Needs the drive travel, which is not plugged in");
  }

  @Test
  void unavailableFileNamesARetirement() throws IOException {
    DeviceProcess desktop = household.registerDevice(DeviceSpec.ofName("desktop"));
    LocalHousehold.joinDevice(desktop, laptop);
    Files.writeString(getDirectory("retired").resolve("a.txt"), "retired");
    desktop.getClient().addVolume(getDirectory("retired"), "retired");
    desktop.getClient().rescanVolumes();
    household.waitUntilConverged();
    browser.openPath("/Devices/desktop/retired");
    selectEntry("a.txt");

    household.removeDevice(desktop);
    laptop.runCommand("device", "retire", "desktop").requireSuccess();

    browser.waitForText(".details", "Needs desktop, which was retired");
    browser.openPage("devices");
    browser.waitForText(".device-card[data-name=desktop]", "Retired", "ID ");
    browser.clickElement("[aria-label='Retire nas']");
    browser.waitForText("dialog", "Reinstate a device");
    browser.clickElement("dialog button", "Cancel");
    browser.waitForText(".page button", "Reinstate a device");
  }

  @ParameterizedTest
  @ValueSource(ints = {1360, 390})
  void escapeSavesANoteAndCancelsATag(int width) throws IOException {
    String volume = addNasVolume("escape" + width, Map.of("a.txt", "width " + width));
    openDetails(volume, width);

    browser.typeKeys("#new-tag", "holi", Keys.ESCAPE);
    browser.typeKeys("#note", "keep this", Keys.ESCAPE);

    browser.waitUntil("the note is saved", () -> readNote(volume).equals("keep this"));
    assertThat(laptop.getClient().statPath(volume + "/a.txt").path("tags")).isEmpty();
    browser.waitForExpression("document.activeElement.id === 'entries'");
  }

  @Test
  void escapeKeepsANoteThatConflicts() throws IOException {
    String volume = addNasVolume("conflict", Map.of("a.txt", "conflict"));
    browser.openPath(volume);
    selectEntry("a.txt");
    browser.typeKeys("#note", "mine");
    Object edit =
        Map.of(
            "id", laptop.getClient().getFileId(volume + "/a.txt"), "set", Map.of("note", "theirs"));
    laptop
        .getClient()
        .sendRequest("POST", "/v1/edits", Map.of("edits", List.of(edit)))
        .requireSuccess();
    browser.pressKeys(Keys.TAB);
    browser.waitForText("dialog", "changed while you were typing");

    browser.pressKeys(Keys.ESCAPE);

    browser.waitForAbsence("dialog");
    browser.clickElement(".unsaved button", "Save");
    browser.waitForExactTexts("dialog textarea", "mine");
    browser.clickElement("dialog button", "Discard mine");
    browser.waitForExactTexts("#note", "theirs");
    browser.waitForAbsence(".unsaved");
  }

  private void openDetails(String volume, int width) {
    browser.openPath(volume);
    selectEntry("a.txt");
    browser.setViewport(width, 844);
    browser.typeKeys("#entries", Keys.ENTER);
    browser.clickElement(".preview [aria-label=Details]");
    browser.waitForAbsence(".preview");
  }

  private void deleteFile(String volume, String name) throws IOException {
    Files.delete(getDirectory(volume).resolve(name));
    nas.getClient().rescanVolumes();
  }

  private void writeFile(String volume, String name, String text) throws IOException {
    Files.writeString(getDirectory(volume).resolve(name), text);
    nas.getClient().rescanVolumes();
  }

  private String readNote(String volume) {
    return laptop.getClient().statPath(volume + "/a.txt").at("/attributes/note").asText();
  }

  private void addVolumeAndRemoveDisk(String name, boolean isPortable) throws IOException {
    Path root = getDirectory(name);
    Files.writeString(root.resolve(name + ".txt"), name);
    laptop
        .getClient()
        .sendRequest(
            "POST",
            "/v1/volumes",
            Map.of("path", root.toString(), "name", name, "portable", isPortable))
        .requireSuccess();
    laptop.getClient().rescanVolumes();
    Files.move(root, root.resolveSibling(name + "-removed"));
    laptop.getClient().sendRequest("POST", "/v1/volumes/rescan", null);
  }
}
