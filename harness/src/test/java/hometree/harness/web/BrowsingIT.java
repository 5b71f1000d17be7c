package hometree.harness.web;

import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import hometree.harness.client.Edit;
import hometree.harness.client.PageQuery;
import hometree.testing.RequiresPrograms;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledIfSystemProperty;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;

/** Browses, searches, previews and edits through the web page. */
class BrowsingIT extends WebPageFixture {
  @Test
  void navigatesAndSearchesByKeyboardWithLiveUpdates() throws IOException {
    String volume = addNasVolume("keys", Map.of("a+b #1 & 50%/zebra.txt", "stripes", "b.txt", "b"));
    browser.openPath(volume);
    browser.typeKeys("#entries", Keys.HOME, Keys.ENTER);
    browser.waitForExactTexts(".entry-name", "zebra.txt");
    browser.waitForExactTexts(".breadcrumbs a", "Home", "Devices", "nas", "keys");
    browser.waitForExactTexts(".folder-tree [aria-current]", "a+b #1 & 50%");
    browser.pressKeys(Keys.BACK_SPACE);
    browser.waitForExactTexts(".entry-name", "a+b #1 & 50%", "b.txt");

    selectEntry("b.txt");
    Files.writeString(getDirectory("keys").resolve("a.txt"), "new");
    browser.waitForExactTexts(".entry-name", "a+b #1 & 50%", "a.txt", "b.txt");
    browser.waitForExactTexts("[aria-selected=true] .entry-name", "b.txt");

    browser.pressKeys("/");
    browser.pressKeys("zeb");
    browser.waitForExactTexts(".entry-name", "zebra.txt");
    browser.pressKeys(Keys.ENTER);
    browser.pressKeys(Keys.ARROW_DOWN, Keys.ENTER);
    browser.waitForExactTexts(".text-viewer", "stripes");
    browser.clickElement(".preview [aria-label=Download]");
    Path download = getDirectory("downloads").resolve("zebra.txt");
    browser.waitUntil("the download", () -> download.toFile().length() > 0);
    assertThat(download).hasContent("stripes");
  }

  @Test
  @RequiresPrograms("ffmpeg")
  void previewsASharedExtensionByItsContent() throws IOException {
    Path video = getDirectory("shared").resolve("2.webm");
    SampleMedia.writeVideo(video);
    Files.move(video, video.resolveSibling("2.ts"));
    browser.openPath(addNasVolume("shared", Map.of("1.mts", "export {};")));
    browser.waitForExactTexts(".entry-name", "1.mts", "2.ts");

    browser.typeKeys("#entries", Keys.HOME, Keys.ENTER);
    browser.waitForExactTexts(".text-viewer", "export {};");
    browser.pressKeys(Keys.ARROW_RIGHT);
    browser.waitForExpression(
        "document.querySelector('video')?.videoWidth === " + SampleMedia.VIDEO_WIDTH);
  }

  @Test
  @RequiresPrograms("ffmpeg")
  void previewsEachMediaType() throws IOException {
    Path media = getDirectory("media");
    SampleMedia.writePhoto(media.resolve("1.jpg"));
    SampleMedia.writeVideo(media.resolve("2.webm"));
    Files.writeString(media.resolve("3.txt"), "Crème brûlée", UTF_16);
    SampleMedia.writePdf(media.resolve("4.pdf"));
    SampleMedia.writeAudio(media.resolve("5.wav"));
    browser.openPath(addNasVolume("media", Map.of("6.jpg", "not a picture", "7.txt", "")));
    browser.waitForExpression("document.querySelector('#entry-0 img')?.naturalWidth === 320");

    browser.typeKeys("#entries", Keys.HOME, Keys.ENTER);
    browser.waitForExpression(
        "document.querySelector('img.viewer')?.naturalWidth === " + SampleMedia.PHOTO_WIDTH);
    browser.pressKeys(Keys.ARROW_RIGHT);
    browser.waitForExpression(
        "document.querySelector('video')?.videoWidth === " + SampleMedia.VIDEO_WIDTH);
    browser.pressKeys(Keys.ARROW_RIGHT);
    browser.waitForExactTexts(".text-viewer", "Crème brûlée");
    browser.pressKeys(Keys.ARROW_RIGHT);
    browser.waitForText("iframe.viewer");
    browser.getDriver().switchTo().frame(browser.getDriver().findElement(By.tagName("iframe")));
    browser.waitForExpression("document.contentType === 'application/pdf'");
    browser.getDriver().switchTo().defaultContent();
    browser.clickElement("#preview-next");
    browser.waitForExpression("document.querySelector('audio')?.duration === 1");
    browser.clickElement("#preview-next");
    browser.waitForText(".preview", "6.jpg", "cannot show the file");
    browser.clickElement("#preview-next");
    browser.waitForText(".preview", "7.txt", "This file is empty");
    browser.closePreview();

    selectEntry("1.jpg");
    browser.typeKeys("#display-name", "Beach", Keys.ENTER);
    laptop.getClient().putFolder("/Renamed", "name:Beach");
    browser.openPath("/Renamed");
    browser.waitForExactTexts(".entry:has(img) .entry-name", "Beach");
    browser.typeKeys("#entries", Keys.HOME, Keys.ENTER);
    browser.waitForExpression("document.querySelector('img.viewer')?.naturalWidth > 320");
  }

  @Test
  void namesTagsAndNotesStayText() throws IOException {
    String markup = "<img src=x id=injected onerror=\"alert(1)\">&amp;'";
    String volume = addNasVolume("markup", Map.of(markup + "/" + markup + ".txt", markup));
    String id = nas.getClient().getFileId(volume + "/" + markup + "/" + markup + ".txt");
    nas.getClient()
        .applyEdits(List.of(Edit.addTag(id, markup + "*"), Edit.setField(id, "note", markup)));

    browser.openPath(volume + "/" + markup);
    selectEntry(markup + ".txt");
    browser.waitForExactTexts(".folder-tree [aria-current], h1, #note", markup, markup, markup);
    browser.waitForExactTexts(".tag a", markup + "*");
    browser.clickElement(".tag a");
    browser.waitForExactTexts("h1, .entry-name", "Search", markup + ".txt");
    browser.typeKeys("#entries", Keys.HOME, Keys.ENTER);
    browser.waitForExactTexts(".text-viewer", markup);
    assertThat(browser.getDriver().findElements(By.id("injected"))).isEmpty();
  }

  @Test
  void htmlAndSvgFilesCannotReachTheApi() throws IOException {
    // Synchronous, so the folder would exist by the time that the document has loaded.
    String script =
        """
        <script>
        const request = new XMLHttpRequest();
        request.open("PUT", "folders?path=/Escaped", false);
        request.send("{}");
        document.getElementById("result").textContent = "script ran";
        </script>
        """;
    String html = "<!doctype html><p id='result'>inert</p>" + script;
    String svg =
        "<svg xmlns='http://www.w3.org/2000/svg' width='70' height='20'><text id='result' y='15'>inert</text>"
            + script
            + "</svg>";
    browser.openPath(addNasVolume("active", Map.of("a.html", html, "b.svg", svg)));

    browser.typeKeys("#entries", Keys.HOME, Keys.ENTER);
    browser.waitForText("iframe.viewer");
    Object htmlUrl = browser.evaluateScript("return document.querySelector('iframe').src");
    browser.getDriver().switchTo().frame(browser.getDriver().findElement(By.tagName("iframe")));
    requireInertDocument();
    browser.getDriver().switchTo().defaultContent();
    browser.clickElement("#preview-next");
    browser.waitForExpression("document.querySelector('img.viewer')?.naturalWidth === 70");
    Object svgUrl = browser.evaluateScript("return document.querySelector('img.viewer').src");

    // "Open in new tab" leaves the response's own policy as the only protection.
    for (Object url : List.of(htmlUrl, svgUrl)) {
      browser.getDriver().get(url.toString());
      requireInertDocument();
    }
    assertThat(laptop.getClient().requestStat("/Escaped").getStatusCode()).isEqualTo(404);
    List<String> errors = browser.takeScriptErrors();
    // Firefox does not log a script that a sandbox blocks.
    assertThat(errors)
        .hasSizeGreaterThanOrEqualTo(browser instanceof ChromiumBrowser ? 1 : 0)
        .allMatch(error ->
            error.contains("Blocked script execution")
                || error.startsWith("Content-Security-Policy"));
  }

  @Test
  void editsARuleWithLiveCountAndErrorColumn() throws IOException {
    addNasVolume("rules", Map.of("tax 1.csv", "1", "tax 2.csv", "22", "tax 3.log", "333"));
    browser.clickElement(".sidebar [aria-label='New folder']");
    browser.typeKeys("#folder-name", "Tax");
    browser.typeKeys("#folder-rule", "tax kind:foto");
    browser.waitForText("#rule-results", "column 10");
    browser.waitForExactTexts("#rule-results mark", "foto");
    browser.clickElement("dialog button", "Create folder");
    browser.waitForText("dialog [role=alert]", "column 10");

    browser.replaceText("#folder-rule", "tax ext:csv");
    browser.waitForText("#rule-results", "2 files match", "tax 1.csv", "tax 2.csv");
    browser.clickElement("dialog button", "Create folder");
    browser.waitForExactTexts("h1, .entry-name", "Tax", "tax 1.csv", "tax 2.csv");

    browser.clickElement(".details button", "Edit folder");
    browser.typeKeys("#folder-name", Keys.END, "es");
    browser.typeKeys("#folder-rule", Keys.END, ",log");
    browser.clickElement("dialog button", "Save");
    browser.waitForExactTexts("h1, #entry-count", "Taxes", "3 items");
    household.waitUntilConverged();
    assertThat(nas.getClient().getPage(PageQuery.ofPath("/Taxes")).totalCount()).isEqualTo(3);
  }

  @Test
  void theFolderEditorSavesAllOrNothingAndAsksAfterAConcurrentChange() throws IOException {
    laptop.getClient().putFolder("/Bills", "ext:a");
    laptop.getClient().putFolder("/Bills 2", "ext:z");
    browser.openPath("/Bills");
    browser.clickElement(".details button", "Edit folder");
    browser.replaceText("#folder-rule", "ext:mine");
    browser.typeKeys("#folder-name", Keys.END, " 2", Keys.ENTER);
    browser.waitForText("dialog [role=alert]", "Bills 2");
    assertThat(laptop.getClient().statPath("/Bills").path("rule").asText()).isEqualTo("ext:a");

    laptop.getClient().putFolder("/Bills", "ext:theirs");
    browser.typeKeys("#folder-name", "019", Keys.ENTER);
    browser.waitForText("dialog", "changed while you were editing", "ext:theirs", "ext:mine");
    browser.saveScreenshot("desktop-folder-conflict");
    assertThat(laptop.getClient().statPath("/Bills").path("rule").asText()).isEqualTo("ext:theirs");
    browser.clickElement("dialog button", "Save mine");
    browser.waitForText(".details", "Bills 2019", "ext:mine");
  }

  @Test
  @RequiresPrograms("heif-enc")
  void showsAPhotoThatTheBrowserCannotDecodeAndTheSourceOfItsDate() throws IOException {
    SampleMedia.writeHeicPhoto(
        getDirectory("phone").resolve("IMG_20190704_101500.heic"), directory.resolve("source.jpg"));
    browser.openPath(addNasVolume("phone", Map.of()));
    browser.waitForExpression("document.querySelector('#entry-0 img')?.naturalWidth > 300");
    selectEntry("IMG_20190704_101500.heic");
    browser.waitForText(".details .facts", "Jul 4, 2019", "From the file's name");
    browser.pressKeys(Keys.ENTER);
    browser.waitForExpression(
        "document.querySelector('img.viewer')?.naturalWidth === " + SampleMedia.PHOTO_WIDTH);
  }

  @Test
  void keepsOnlyThumbnailsOffline() throws IOException {
    SampleMedia.writePhoto(getDirectory("small").resolve("a.jpg"));
    Files.writeString(
        getDirectory("small").resolve("a.jpg"), "no other copy", StandardOpenOption.APPEND);
    String volume = addNasVolume("small", Map.of());
    browser.openPath(volume);
    browser.clickElement(".details button", "Keep thumbnails only");
    browser.openPage("pins");
    browser.waitForText(".page", "Thumbnails are ready", "Thumbnails of 1 file");
    nas.getClient().pauseSync();
    browser.signIn(laptop);
    browser.openPath(volume);
    browser.typeKeys("#entries", Keys.HOME, Keys.ENTER);
    browser.waitForText(".preview-failure:has(img)", "This file needs nas");
    browser.saveScreenshot("desktop-thumbnail-only");
  }

  @Test
  void countsShowsAndReclassifiesClutter() throws IOException {
    addNasVolume(
        "work",
        Map.of("plan.txt", "1", "drafts/old.txt", "22", "node_modules/a/license.txt", "333"));
    laptop.getClient().putFolder("/Work", "kind:document volume:work");
    browser.openPath("/Work");
    browser.waitForText(".listing-notes", "1 file is left out");
    browser.clickElement(".listing-notes button", "Change");
    browser.typeKeys("#clutter-pattern", "drafts/", Keys.ENTER);
    browser.waitForText(".clutter-patterns", "drafts/");
    browser.waitForExactTexts(".entry-name", "plan.txt");
    browser.saveScreenshot("desktop-clutter");
    browser.clickElement("dialog button", "Done");
    browser.clickElement(".listing-notes button", "Show");
    browser.waitForExactTexts(".entry-name", "license.txt", "old.txt");
  }

  @Test
  void savesAttributesAndDetectsAnEditMadeWhileTyping() throws IOException {
    String volume = addNasVolume("edits", Map.of("recipe.txt", "flour"));
    String path = volume + "/recipe.txt";
    browser.openPath(volume);
    selectEntry("recipe.txt");
    browser.clickElement("[aria-label='Rate 2 of 5']");
    browser.clickElement("[aria-label='Rate 4 of 5']");
    browser.typeKeys("#new-tag", " baking ", Keys.ENTER, "old", Keys.ENTER);
    browser.clickElement("[aria-label='Remove tag old']");
    browser.waitForExactTexts(".tag a", "baking");

    browser.typeKeys("#note", "mine");
    String id = nas.getClient().getFileId(path);
    nas.getClient()
        .applyEdits(List.of(Edit.setField(id, "note", "theirs"), Edit.addTag(id, "cake")));
    browser.waitForExactTexts(".tag a", "baking", "cake");
    assertThat(browser.getTexts("#note")).containsExactly("mine");
    browser.pressKeys(Keys.TAB);
    browser.waitForText("dialog", "changed while you were typing", "theirs");
    assertThat(laptop.getClient().statPath(path).at("/attributes/note").asText())
        .isEqualTo("theirs");

    browser.clickElement("dialog button", "Save mine");
    browser.waitForAbsence("dialog");
    household.waitUntilConverged();
    JsonNode details = nas.getClient().statPath(path);
    assertThat(details.at("/attributes/note").asText()).isEqualTo("mine");
    assertThat(details.at("/attributes/rating").asText()).isEqualTo("4");
    assertThat(details.path("conflicts")).isEmpty();
  }

  @Test
  @DisabledIfSystemProperty(named = "hometree.browser", matches = "firefox")
  void followsTheDarkColorScheme() {
    ((ChromiumBrowser) browser).setColorScheme("dark");
    browser.waitForExpression(
        "getComputedStyle(document.body).backgroundColor === 'rgb(18, 22, 20)'");
    ((ChromiumBrowser) browser).setColorScheme("");
  }

  @Test
  void fitsAPhone() throws IOException {
    String volume = addNasVolume("narrow", Map.of("long ".repeat(40) + ".txt", "text"));
    browser.setViewport(340, 700);
    browser.waitForAbsence(".sidebar");
    for (String page :
        List.of("Devices", "Offline", "Storage", "Duplicates", "Conflicts", "Missing", "Home")) {
      browser.clickElement("#menu-button");
      browser.clickElement(".sidebar nav a", page);
      browser.waitForExactTexts("h1", page);
      browser.waitForText(".card, .empty-state, .entry");
      assertThat(
              browser.evaluateScript(
                  "return [...document.querySelectorAll('.page, .listing-toolbar, .app-header')].filter(e => e.scrollWidth > innerWidth).length"))
          .as(page)
          .isEqualTo(0L);
    }
    browser.openPath(volume);
    browser.waitForExactTexts(".entry-size", "4 B");
    browser.clickElement(".entry");
    browser.waitForExactTexts(".text-viewer", "text");
    browser.clickElement(".preview [aria-label=Details]");
    browser.waitForText(".details", "Keep offline");
  }

  private void requireInertDocument() {
    browser.waitForText("#result");
    browser.waitForExpression("document.readyState === 'complete'");
    assertThat(browser.getTexts("#result")).containsExactly("inert");
    assertThat(browser.evaluateScript("return origin")).isEqualTo("null");
  }
}
