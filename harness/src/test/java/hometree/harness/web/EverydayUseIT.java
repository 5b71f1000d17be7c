package hometree.harness.web;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.testing.RequiresPrograms;
import java.awt.Color;
import java.awt.image.BufferedImage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import javax.imageio.ImageIO;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.Keys;

/** Tags, selections, previews and sharing, as people use them without the manual. */
@RequiresPrograms({"chromium", "chromedriver"})
class EverydayUseIT extends WebPageFixture {
  @Test
  void editsASelectionThatKeysDoNotDiscard() throws IOException {
    String volume =
        addNasVolume("album", Map.of("a.txt", "a", "b.txt", "bb", "c.txt", "ccc", "d.txt", "dddd"));
    List<String> ids =
        List.of("a", "b", "c", "d").stream()
            .map(name -> laptop.getClient().getFileId(volume + "/" + name + ".txt"))
            .toList();
    laptop.getClient().putFolder("/Summer", "");
    laptop
        .getClient()
        .sendRequest("POST", "/v1/folders/link", Map.of("folder", "/Summer", "ids", ids))
        .requireSuccess();
    browser.openPath("/Summer");
    selectEntry("a.txt");
    browser.typeKeys("#new-tag", "sea, family #sunset", Keys.ENTER);
    browser.waitForExactTexts(".tags a", "family", "sea", "sunset");
    browser.typeKeys("#note", "first", Keys.TAB);
    browser.waitForText(".toast", "Note saved");
    browser.waitUntil("the note is saved", () -> getNote(ids.get(0)).equals("first"));

    browser.typeKeys("#entries", Keys.chord(Keys.SHIFT, Keys.ARROW_DOWN));
    browser.waitForExactTexts("#selected-count", "2 selected");
    browser.typeKeys("#entries", Keys.HOME, Keys.BACK_SPACE, Keys.END, Keys.SPACE);
    browser.waitForExactTexts(".entry[aria-selected=true] .entry-name", "a.txt", "b.txt", "d.txt");
    browser.clickElement(".selection-bar button", "Add a note");
    browser.typeKeys("#added-note", "At the lake");
    browser.clickElement("dialog button", "Save");
    browser.waitForText(".toast", "Changed 3 items");
    assertThat(ids.stream().map(this::getNote))
        .containsExactly("first\nAt the lake", "At the lake", "", "At the lake");

    browser.saveScreenshot("selection-bar");
    browser.setViewport(390, 800);
    browser.saveScreenshot("selection-bar-phone");
    browser.setViewport(1360, 900);
    browser.clickElement(".selection-bar button", "Remove from album");
    browser.waitForExactTexts(".entry-name", "c.txt");
    browser.clickElement(".toast button", "Undo");
    browser.waitForExactTexts("#entry-count", "4 items");
  }

  @Test
  @RequiresPrograms("ffmpeg")
  void keepsThePositionInAChangedFile() throws IOException {
    Path video = getDirectory("previews").resolve("clip.webm");
    SampleMedia.writeVideo(video);
    BufferedImage logo = new BufferedImage(200, 100, BufferedImage.TYPE_INT_ARGB);
    var graphics = logo.createGraphics();
    graphics.setColor(Color.BLACK);
    graphics.fillOval(60, 10, 80, 80);
    ImageIO.write(logo, "png", video.resolveSibling("logo.png").toFile());
    browser.openPath(addNasVolume("previews", Map.of("diary.txt", "A line\n".repeat(500))));

    openPreview("diary.txt", ".text-viewer");
    browser.pressKeys(Keys.END);
    browser.waitForExpression(
        "(v => v.scrollTop > 5000 && v.scrollTop + v.clientHeight >= v.scrollHeight - 1)(document.querySelector('.text-viewer'))");
    Files.writeString(video.resolveSibling("diary.txt"), "The end", StandardOpenOption.APPEND);
    nas.getClient().rescanVolumes();
    browser.waitForText(".text-viewer", "The end");
    browser.waitForExpression("document.querySelector('.text-viewer').scrollTop > 5000");
    browser.closePreview();

    openPreview("clip.webm", "video");
    browser.waitForExpression("document.querySelector('video').currentTime > 0");
    Object oldUrl =
        browser.evaluateScript(
            "const v = document.querySelector('video'); v.pause(); v.currentTime = 0.5; return new Promise((resolve) => (v.onseeked = () => resolve(v.src)))");
    Files.setLastModifiedTime(video, FileTime.fromMillis(1_000_000_000_000L));
    nas.getClient().rescanVolumes();
    browser.waitForExpression(
        "(v => !!v && v.src !== '%s' && v.paused && v.currentTime === 0.5)(document.querySelector('video'))"
            .formatted(oldUrl));
    browser.closePreview();

    openPreview("logo.png", "img.backdrop");
    browser.waitForExpression(
        "(i => Math.abs(i.width / i.height - 2) < 0.01)(document.querySelector('img.backdrop'))");
    browser.saveScreenshot("transparent-image");
  }

  @Test
  void stopsAndResumesSharingDirectories() throws IOException {
    Path disk = getDirectory("shared");
    for (String name : List.of("Letters/Private/a.txt", "Letters/b.txt", "Medical/c.txt")) {
      Files.createDirectories(disk.resolve(name).getParent());
      Files.writeString(disk.resolve(name), name);
    }
    String volume = "/Devices/laptop/shared";
    browser.openPage("devices");
    browser.clickElement("main button", "Add a volume");
    browser.typeKeys("#volume-path", disk.toString());
    browser.clickElement("summary", "Choose subfolders");
    browser.clickElement(".subdirectory summary");
    browser.clickElement("input[value='Letters/Private']");
    browser.saveScreenshot("add-volume");
    browser.clickElement("dialog button", "Add volume");
    browser.waitForText(".excluded-directory", "Letters/Private");
    browser.openPath(volume + "/Letters");
    browser.waitForExactTexts(".entry-name", "b.txt");

    browser.openPath(volume + "/Medical");
    browser.waitForText(".details-content:not([inert]) h2", "Medical");
    browser.clickElement(".details button", "Stop sharing");
    browser.clickElement("dialog button.danger");
    browser.waitForExactTexts(".entry-name", "Letters");
    household.waitUntilConverged();
    assertThat(
            nas.getClient()
                .sendGet("/v1/search?rule=volume:shared")
                .parseJson()
                .findValuesAsText("name"))
        .containsExactly("b.txt");

    browser.openPage("storage");
    browser.clickElement(".omissions summary", "2 items left out of shared");
    browser.waitForText(".omissions", "Not shared", "Medical");
    browser.saveScreenshot("storage-omissions");
    browser.openPage("devices");
    browser.waitForText(".excluded-directory", "Medical");
    browser.saveScreenshot("excluded-directories");
    browser.clickElement("[data-key='excluded Medical'] button");
    browser.waitForText(".toast", "Sharing Medical again");
    browser.openPath(volume);
    browser.waitForExactTexts(".entry-name", "Letters", "Medical");
  }

  @Test
  void offersHiddenFilesAndEveryCopyForMissingTags() throws IOException {
    String volume =
        addNasVolume(
            "lost",
            Map.of(
                "deed.txt",
                "old",
                "a/deed 2.txt",
                "same",
                "b/deed 2.txt",
                "same",
                "deed 3.txt",
                "hidden"));
    nas.runCommand("tag", "add", volume + "/deed.txt", "house,", "#papers").requireSuccess();
    assertThat(nas.getClient().statPath(volume + "/deed.txt").path("tags").toString())
        .isEqualTo("[\"house\",\"papers\"]");
    nas.runCommand("set", volume + "/deed 3.txt", "hidden=true").requireSuccess();
    Files.delete(getDirectory("lost").resolve("deed.txt"));
    nas.getClient().rescanVolumes();
    browser.waitUntil(
        "the copies are grouped",
        () ->
            laptop.getClient().statPath(volume + "/a/deed 2.txt").path("copy_count").asInt() == 2);
    household.waitUntilConverged();

    browser.openPage("missing");
    browser.clickElement("main button", "Attach to…");
    browser.waitForText(".candidates", "a/deed 2.txt", "b/deed 2.txt", "deed 3.txt");
  }

  @Test
  void refusesToAddAVolumeWithAMistypedExclusion() {
    Path disk = getDirectory("mistyped/Private").getParent();
    assertThat(
            nas.runCommand(
                    "volume", "add", disk.toString(), "--name", "mistyped", "--exclude", "Privat")
                .stderr())
        .contains("cannot exclude \"Privat\"");
    assertThat(nas.getClient().sendGet("/v1/volumes").parseJson().findValuesAsText("name"))
        .doesNotContain("mistyped");
  }

  private void openPreview(String name, String viewerSelector) {
    selectEntry(name);
    browser.typeKeys("#entries", Keys.ENTER);
    browser.waitForText(viewerSelector);
  }

  private String getNote(String id) {
    return laptop.getClient().statId(id).at("/attributes/note").asText();
  }
}
