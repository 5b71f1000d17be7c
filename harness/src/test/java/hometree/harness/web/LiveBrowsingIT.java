package hometree.harness.web;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.testing.RequiresPrograms;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.Keys;

/** Keeps the user's view while files arrive, devices leave and return, and the history is used. */
class LiveBrowsingIT extends WebPageFixture {
  private static final String FIND_ENTRY_TOP =
      "return Math.round([...document.querySelectorAll('.entry-name')].find(e => e.textContent === arguments[0])?.closest('.entry').getBoundingClientRect().top)";
  private static final String LIST_VISIBLE_NAMES =
      "return [...document.querySelectorAll('.entry')].filter(e => e.getBoundingClientRect().bottom > entries.getBoundingClientRect().top && e.getBoundingClientRect().top < entries.getBoundingClientRect().bottom).map(e => e.querySelector('.entry-name').textContent)";

  @Test
  void positionSelectionPreviewAndDraftFollowTheirEntries() throws IOException {
    writePhotos("arrivals", "m", 200);
    String volume = addNasVolume("arrivals", Map.of());
    browser.openPath(volume);
    String topName = scrollTo(2000).getFirst();
    long top = getEntryTop(topName);
    // Fewer than a row at a time, and more than a row in all.
    for (int round = 1; round <= 2; round++) {
      writePhotos("arrivals", "k" + round + "-", 3);
      browser.waitForExactTexts("#entry-count", (200 + 3 * round) + " items");
      assertThat(getEntryTop(topName)).isEqualTo(top);
    }

    selectEntry("m160.jpg");
    top = getEntryTop("m160.jpg");
    browser.typeKeys("#note", "first half");
    writePhotos("arrivals", "c", 400);
    browser.waitForExactTexts("#entry-count", "606 items");
    assertThat(getEntryTop("m160.jpg")).isEqualTo(top);
    assertThat(browser.getTexts("[aria-selected=true] .entry-name")).containsExactly("m160.jpg");
    assertThat(laptop.getClient().statPath(volume + "/m160.jpg").path("attributes")).isEmpty();
    browser.pressKeys(", second half", Keys.TAB);
    browser.waitForText(".toast", "Note saved");
    assertThat(laptop.getClient().statPath(volume + "/m160.jpg").at("/attributes/note").asText())
        .isEqualTo("first half, second half");

    browser.typeKeys("#entries", Keys.ENTER);
    browser.waitForText(".preview header", "m160.jpg", "467 of 606");
    for (int index = 0; index < 400; index++) {
      Files.delete(getPhotoPath("arrivals", "c", index));
    }
    browser.waitForText(".preview header", "m160.jpg", "67 of 206");
    browser.pressKeys(Keys.ARROW_RIGHT);
    browser.waitForText(".preview header", "m161.jpg");
  }

  @Test
  void backAndReloadRestoreTheView() throws IOException {
    writePhotos("history", "trip", 400);
    addNasVolume("history", Map.of("z/last.txt", ""));
    browser.openPage("files?rule=name:trip*");
    browser.waitForExactTexts("#entry-count", "400 results");
    String name = scrollTo(17_000).get(5);
    selectEntry(name);
    long top = getEntryTop(name);

    browser.typeKeys("#entries", Keys.ENTER);
    browser.waitForText(".preview header", name);
    browser.getDriver().navigate().refresh();
    browser.waitForText(".preview header", name);
    browser.getDriver().navigate().back();
    browser.waitForAbsence(".preview");
    waitForSelection(name, top);

    browser.clickElement(".details .facts a", "history");
    browser.waitForExactTexts("h1, [aria-selected=true] .entry-name", "history", name);
    assertThat(listVisibleNames()).contains(name);
    browser.typeKeys("#entries", Keys.HOME);
    browser.waitForExactTexts("[aria-selected=true] .entry-name", "z");
    writePhotos("history", "trip0-", 200);
    browser.waitForExactTexts("#entry-count", "601 items");
    browser.getDriver().navigate().back();
    browser.waitForExactTexts("#entry-count", "600 results");
    waitForSelection(name, top);
  }

  @Test
  void backClosesTheDetailsOfAPhoneAndSavesTheDraft() throws IOException {
    String volume = addNasVolume("sheet", Map.of("list.txt", "milk"));
    browser.setViewport(375, 700);
    browser.openPath(volume);
    browser.clickElement(".entry");
    browser.clickElement(".preview [aria-label=Details]");
    browser.waitForText(".details-content:not([inert]) h2", "list.txt");
    browser.typeKeys("#note", "and eggs");
    browser.saveScreenshot("phone-details");
    browser.getDriver().navigate().back();
    browser.waitForText(".toast", "Note saved");
    browser.waitForAbsence(".details, .preview");
    assertThat(browser.getTexts("h1")).containsExactly("sheet");
  }

  @Test
  void loadsVisibleThumbnailsFirstAndThenTheNextScreen() throws IOException {
    writePhotos("order", "p", 120);
    String volume = addNasVolume("order", Map.of());
    browser.openPath(volume);
    browser.waitForExpression(
        "document.querySelector('.entry img') !== null && !document.querySelector('.entry .icon-photo')");
    browser.evaluateScript(
        """
        const send = fetch;
        window.requestedIds = [];
        addEventListener("scroll", () => window.requestedIds = [], { capture: true, once: true });
        return Boolean(window.fetch = (url, options) => {
          if (url.includes("thumbnail")) window.requestedIds.push(new URL(url, location).searchParams.get("id"));
          return send(url, options);
        });
        """);
    List<String> visibleIds =
        scrollTo(3000).stream()
            .map(name -> laptop.getClient().getFileId(volume + "/" + name))
            .toList();
    long nextIndex =
        (Long)
            browser.evaluateScript(
                "return Number(entries.querySelector('.entry:last-child').ariaPosInSet)");
    String nextId = laptop.getClient().getFileId(volume + "/p" + (100 + nextIndex) + ".jpg");
    browser.waitForExpression("window.requestedIds.includes('" + nextId + "')");
    assertThat(
            browser.evaluateScript(
                "return window.requestedIds.slice(0, arguments[0])", visibleIds.size()))
        .isEqualTo(visibleIds);
  }

  @Test
  @RequiresPrograms("ffmpeg")
  void previewsAndThumbnailsRecoverWhenDevicesReturn() throws IOException {
    SampleMedia.writeVideo(getDirectory("away").resolve("a.webm"));
    writePhotos("away", "b", 1);
    String volume = addNasVolume("away", Map.of("c.txt", "back again"));
    nas.getClient().pauseSync();
    browser.waitForExactTexts("#sync-state", "Working offline");
    browser.openPath(volume);
    browser.typeKeys("#entries", Keys.HOME, Keys.ENTER);
    browser.waitForText(".preview", "This file needs nas");
    browser.saveScreenshot("desktop-owner-away");
    nas.getClient().resumeSync();
    browser.waitForExpression(
        "document.querySelector('video')?.videoWidth === " + SampleMedia.VIDEO_WIDTH);
    browser.waitForExpression("document.querySelector('#entry-1 img')?.naturalWidth > 0");
    browser.closePreview();

    int apiPort = Integer.parseInt((String) browser.evaluateScript("return location.port"));
    laptop.stop();
    try {
      browser.typeKeys("#entries", Keys.END, Keys.ENTER);
      browser.waitForText(".preview", "hometree is not answering");
    } finally {
      laptop.start(apiPort);
    }
    browser.waitForExactTexts(".text-viewer", "back again");
  }

  @Test
  void previewsAllOfATextThatHasGrown() throws IOException {
    browser.openPath(addNasVolume("log", Map.of("log.txt", "one")));
    browser.typeKeys("#entries", Keys.HOME, Keys.ENTER);
    browser.waitForExactTexts(".text-viewer", "one");
    browser.closePreview();
    Files.writeString(getDirectory("log").resolve("log.txt"), " two", StandardOpenOption.APPEND);
    browser.waitForExactTexts(".entry-size", "7 B");
    browser.typeKeys("#entries", Keys.ENTER);
    browser.waitForExactTexts(".text-viewer", "one two");
  }

  private void writePhotos(String volume, String prefix, int count) throws IOException {
    Path template = directory.resolve("template.jpg");
    SampleMedia.writePhoto(template);
    for (int index = 0; index < count; index++) {
      // Bytes after the image make each file distinct, so that none is a copy of another.
      Files.writeString(template, volume + prefix, StandardOpenOption.APPEND);
      Files.copy(template, getPhotoPath(volume, prefix, index));
    }
  }

  private Path getPhotoPath(String volume, String prefix, int index) {
    return getDirectory(volume).resolve(prefix + (100 + index) + ".jpg");
  }

  /** Returns the names that are visible at {@code scrollTop}. */
  private List<String> scrollTo(int scrollTop) {
    browser
        .getDriver()
        .executeAsyncScript(
            "entries.scrollTop = arguments[0]; requestAnimationFrame(() => requestAnimationFrame(arguments[1]))",
            scrollTop);
    return listVisibleNames();
  }

  private List<String> listVisibleNames() {
    browser.waitForAbsence(".entry:empty");
    return ((List<?>) browser.evaluateScript(LIST_VISIBLE_NAMES))
        .stream().map(String::valueOf).toList();
  }

  private long getEntryTop(String name) {
    return (Long) browser.evaluateScript(FIND_ENTRY_TOP, name);
  }

  private void waitForSelection(String name, long top) {
    browser.waitForExactTexts("[aria-selected=true] .entry-name", name);
    assertThat(getEntryTop(name)).isEqualTo(top);
  }
}
