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

    Files.delete(getDirectory(name).resolve("a.txt"));
    nas.getClient().rescanVolumes();
    browser.waitForText(".preview", "no longer here");
    Files.writeString(getDirectory(name).resolve("a.txt"), "final version");
    nas.getClient().rescanVolumes();

    browser.waitForText(".text-viewer", "final version");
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
  }

  @ParameterizedTest
  @ValueSource(ints = {1360, 390})
  void escapeSavesANoteAndCancelsATag(int width) throws IOException {
    String volume = addNasVolume("escape" + width, Map.of("a.txt", "width " + width));
    browser.openPath(volume);
    selectEntry("a.txt");
    browser.setViewport(width, 844);
    browser.typeKeys("#entries", Keys.ENTER);
    browser.clickElement(".preview [aria-label=Details]");
    browser.waitForAbsence(".preview");

    browser.typeKeys("#new-tag", "holi", Keys.ESCAPE);
    browser.typeKeys("#note", "keep this", Keys.ESCAPE);

    browser.waitUntil("the note is saved", () -> readNote(volume).equals("keep this"));
    assertThat(laptop.getClient().statPath(volume + "/a.txt").path("tags")).isEmpty();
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
