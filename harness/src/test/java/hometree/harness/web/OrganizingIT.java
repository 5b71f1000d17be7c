package hometree.harness.web;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.harness.client.Edit;
import hometree.harness.client.PageQuery;
import hometree.harness.process.DeviceProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.interactions.Actions;

/** Selects, collects, moves, downloads and settles things through the web page. */
class OrganizingIT extends WebPageFixture {
  @Override
  String getBrowserName() {
    return "firefox";
  }

  @Test
  void tagsARangeThatIsLongerThanTheLoadedEntries() throws IOException {
    Map<String, String> files = new HashMap<>();
    for (int number = 100; number < 500; number++) {
      files.put("scan" + number + ".txt", "x".repeat(number));
    }
    String volume = addNasVolume("range", files);
    browser.openPath(volume);
    selectEntry("scan102.txt");
    browser.typeKeys("#entries", Keys.chord(Keys.SHIFT, Keys.END));
    browser.waitForExactTexts("#selected-count", "398 selected");
    browser.waitForText("#entry-398", "scan498.txt");
    new Actions(browser.getDriver())
        .keyDown(Keys.CONTROL)
        .click(findElement("#entry-398"))
        .keyUp(Keys.CONTROL)
        .perform();
    browser.clickElement(".selection-bar button", "Tag or rate");
    browser.waitForText("dialog", "397 items");
    findElement("#new-rating [value='4']").click();
    browser.typeKeys("#added-tag", "receipts", Keys.ENTER);
    browser.waitForExactTexts("#entry-399 .entry-mark", "4", "receipts");
    browser.saveScreenshot("desktop-selection");
    assertThat(
            laptop
                .getClient()
                .sendGet("/v1/search?rule=tag:receipts+rating:4")
                .parseJson()
                .path("total_count")
                .asInt())
        .isEqualTo(397);
    assertThat(laptop.getClient().statPath(volume + "/scan498.txt").path("tags")).isEmpty();

    Files.delete(getDirectory("range").resolve("scan499.txt"));
    browser.waitForExactTexts("#selected-count", "396 selected");
  }

  @Test
  void collectsPhotosOnAPhoneAndMovesAndDownloadsTheAlbum() throws IOException {
    for (String name : List.of("a.jpg", "b.jpg", "c.jpg", "d.jpg")) {
      SampleMedia.writePhoto(getDirectory("photos").resolve(name));
      Files.writeString(getDirectory("photos").resolve(name), name, StandardOpenOption.APPEND);
    }
    String volume = addNasVolume("photos", Map.of());
    String id = laptop.getClient().getFileId(volume + "/b.jpg");
    laptop
        .getClient()
        .applyEdits(List.of(Edit.addTag(id, "Italy 2019"), Edit.setField(id, "rating", "5")));
    laptop.getClient().putFolder("/Holidays", "");
    browser.setViewport(375, 700);
    browser.openPath(volume);
    browser.clickElement("[aria-label='Select several']");
    browser.clickElement(".entry", "a.jpg");
    browser.clickElement(".entry", "c.jpg");
    browser.saveScreenshot("phone-selection");
    browser.clickElement(".selection-bar button", "Download");
    assertThat(downloadArchive("hometree.zip")).containsExactly("a.jpg", "c.jpg");
    browser.clickElement(".selection-bar button", "Add to folder");
    browser.typeKeys("#folder-path", " Italy / Rome ");
    browser.waitForText(".path-picker", "“Rome” is new");
    browser.saveScreenshot("phone-new-album");
    browser.pressKeys(Keys.ENTER);
    browser.waitForText(".toast", "Added 2 items to Rome");

    browser.setViewport(1360, 900);
    browser.openPath("/Italy");
    browser.clickElement(".details button", "Move");
    browser.clickElement(".path-picker button", "Holidays");
    browser.clickElement("dialog button.primary");
    browser.waitForExactTexts(".breadcrumbs a, h1", "Home", "Holidays", "Italy");
    assertThat(laptop.getClient().getPage(PageQuery.ofPath("/Holidays/Italy/Rome")).totalCount())
        .isEqualTo(2);
    browser.clickElement(".details-content:not([inert]) button", "Download");
    assertThat(downloadArchive("Italy.zip")).containsExactly("Rome/", "Rome/a.jpg", "Rome/c.jpg");
  }

  @Test
  void repeatedClicksAndKeysActOnce() throws IOException {
    String volume = addNasVolume("twice", Map.of("a.txt", "a", "b.txt", "b"));
    laptop.getClient().pauseSync();
    for (DeviceProcess device : List.of(laptop, nas)) {
      for (String name : List.of("/a.txt", "/b.txt")) {
        device
            .getClient()
            .applyEdit(
                Edit.setField(nas.getClient().getFileId(volume + name), "note", device.getName()));
      }
    }
    laptop.getClient().resumeSync();
    browser.openPage("conflicts");
    browser.waitForExpression("document.querySelectorAll('.conflict').length === 2");
    browser.typeKeys(".version button", Keys.ENTER);
    browser.waitForExpression("document.querySelectorAll('.conflict').length === 1");
    assertThat(browser.getTexts("button:focus")).isEmpty();
    browser.clickElement(".version button");
    browser.waitForText(".page", "No conflicts");

    browser.openPath(volume);
    selectEntry("a.txt");
    browser.clickElement("[aria-label='Rate 3 of 5']");
    browser.waitForExactTexts(".mark-star", "3");
    new Actions(browser.getDriver())
        .doubleClick(findElement("[aria-label='Rate 3 of 5']"))
        .perform();
    // Edits are sent in order, so the tag appears after any effect of the clicks.
    browser.typeKeys("#new-tag", "later", Keys.ENTER);
    browser.waitForExactTexts(".entry-mark", "3", "later");
    browser.clickElement(".rating button", "Clear");
    browser.waitForExactTexts(".entry-mark", "later");
  }

  @Test
  void oneEntryStandsForItsCopies() throws IOException {
    String original = addNasVolume("original", Map.of("poem.txt", "roses are red")) + "/poem.txt";
    String backup = addNasVolume("backup", Map.of("poem.txt", "roses are red")) + "/poem.txt";
    String originalId = nas.getClient().getFileId(original);
    String backupId = nas.getClient().getFileId(backup);
    nas.getClient()
        .applyEdits(List.of(Edit.addTag(originalId, "old"), Edit.addTag(backupId, "verse")));
    browser.openPage("files?rule=poem");
    browser.waitForExactTexts(".entry-mark", "2", "old, verse");
    selectEntry("poem.txt");
    browser.clickElement("#copies summary", "2 copies");
    browser.waitForText("#copies", original, backup);
    browser.saveScreenshot("desktop-copies");
    browser.clickElement("[aria-label='Remove tag verse']");
    browser.clickElement("[aria-label='Remove tag old']");
    browser.waitForExactTexts(".entry-mark", "2");
    browser.waitForAbsence(".tag");
  }

  @Test
  void termButtonsOfOneKeyAreAlternatives() throws IOException {
    addNasVolume("kinds", Map.of("a.png", "1", "b.mp4", "22", "c.pdf", "333"));
    browser.clickElement(".sidebar [aria-label='New folder']");
    browser.typeKeys("#folder-rule", "volume:kinds");
    browser.clickElement(".term", "kind:photo");
    browser.clickElement(".term", "kind:video");
    browser.waitForText("#rule-results", "2 files match", "a.png", "b.mp4");
    browser.clickElement(".term", "kind:photo");
    browser.waitForExactTexts("#folder-rule", "volume:kinds kind:video");
  }

  @Test
  void diskLimitsHaveAUnit() {
    browser.openPage("pins");
    browser.clickElement("button", "Change limits");
    browser.typeKeys("#pin-budget", "1,5 tb");
    browser.typeKeys("#cache-size", "20", Keys.ENTER);
    browser.waitForText(".page", "Limit: 1.5 TB", "Limit: 20 GB");
  }

  @Test
  void picksADirectoryAndSharesCredentialsOnlyOnRequest() throws IOException {
    Files.writeString(getDirectory("users/home/.ssh").resolve("config"), "secret");
    Files.writeString(getDirectory("users/home").resolve("draft.tmp"), "temporary");
    Files.writeString(getDirectory("users/home").resolve("letter.txt"), "dear");
    browser.openPage("devices");
    browser.clickElement("button", "Add a volume");
    browser.typeKeys("#volume-path", getDirectory("users").toString());
    browser.waitForExactTexts(".path-picker button", "Up one level", "home");
    browser.saveScreenshot("desktop-add-volume");
    browser.clickElement(".path-picker button", "home");
    browser.clickElement("dialog button.primary");
    browser.clickElement(".volume[data-name=home] summary", "2 items left out");
    browser.waitForText(".volume[data-name=home]", "Readable by", "nas", ".ssh", "draft.tmp");
    browser.saveScreenshot("desktop-devices");

    changeInclusion("#skip-clutter", "draft.tmp", "letter.txt");
    changeInclusion("#share-credentials", ".ssh", "draft.tmp", "letter.txt");
    browser.clickElement("[aria-label='Remove home']");
    browser.waitForText("dialog", "“home” of laptop");
    browser.clickElement("dialog button", "Remove volume");
    browser.clickElement(".removed-volume button", "Restore");
    browser.waitForText(".volume[data-name=home]", "Includes passwords and keys");
  }

  private void changeInclusion(String checkbox, String... expectedNames) {
    browser.clickElement("[aria-label='Change home']");
    browser.clickElement(checkbox);
    browser.clickElement("dialog button.primary");
    browser.clickElement(".volume[data-name=home] a");
    browser.waitForExactTexts(".entry-name", expectedNames);
    browser.openPage("devices");
  }

  /** Confirms the open dialog, and returns the names in the archive. */
  private List<String> downloadArchive(String fileName) throws IOException {
    browser.waitForText("dialog", "2 files");
    browser.clickElement("dialog button.primary");
    Path file = getDirectory("downloads").resolve(fileName);
    browser.waitUntil("the download of " + fileName, () -> file.toFile().length() > 0);
    try (ZipFile zip = new ZipFile(file.toFile())) {
      return zip.stream().map(ZipEntry::getName).toList();
    }
  }

  private WebElement findElement(String selector) {
    return browser.getDriver().findElement(By.cssSelector(selector));
  }
}
