package hometree.harness.web;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.harness.client.Edit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.interactions.Actions;

/** Finds photos by their month on a phone, first from its device and then from its stored tree. */
class TimelineIT extends PairedPhoneFixture {
  private static final int MONTH_COUNT = 36;

  @Test
  void findsPhotosByDateOnlineAndOffline() throws IOException {
    Path photo = disk.resolveSibling("photo.jpg");
    SampleMedia.writePhoto(photo);
    for (int month = 0; month < MONTH_COUNT; month++) {
      for (int index = 0; index <= month % 8; index++) {
        addFile(
            photo,
            "Camera/p%02d%d.jpg".formatted(month, index),
            LocalDate.of(2015, 1, 15).plusMonths(month));
      }
    }
    addFile(photo, "Holidays/beach.jpg", LocalDate.of(2016, 7, 14));
    addFile(photo, "St. Ives/beach.jpg", LocalDate.of(2017, 2, 14));
    addFile(disk.resolve("trip/ticket.txt"), "Taxes 2016/return.txt", LocalDate.of(2016, 7, 14));
    client.rescanVolumes();
    String id = client.getFileId(VOLUME + "/Holidays/beach.jpg");
    client.applyEdits(List.of(Edit.addTag(id, "sea"), Edit.setField(id, "rating", "4")));
    long scanMillis = System.currentTimeMillis();
    browser.waitUntil("the photos are stored", () -> phone.isSynced(browser, scanMillis));

    checkScrubber("timeline");
    checkPositionAfterSearch();
    checkSearches();
    assertResults("july 2016 #sea", "beach.jpg");
    browser.replaceText("#search", "july 2016");
    browser.clickElement("button", "Save as folder");
    browser.typeKeys("#folder-name", "July", Keys.ENTER);
    browser.waitForText("h1", "July");
    browser.waitForExactTexts("#entry-count", "4 items");
    // As a rule, the words keep their meaning.
    assertThat(
            client.sendGet("/v1/search?rule=july%202016").parseJson().path("total_count").asInt(-1))
        .isZero();

    client.putFolder("/Years", "kind:photo", "year");
    browser.openPath("/Years/2016");
    browser.waitForText(".month-heading", "December 2016");

    reloadOffline();
    browser.setViewport(390, 800);
    checkScrubber("timeline-phone");
    checkSearches();
  }

  private void checkPositionAfterSearch() {
    browser.evaluateScript("return entries.scrollTop = entries.scrollHeight");
    browser.waitForText(".month-heading", "January 2015");
    browser.typeKeys("#search", "return");
    browser.waitForExactTexts(".entry-name", "return.txt");

    browser.typeKeys("#search", Keys.chord(Keys.CONTROL, "a"), Keys.BACK_SPACE);

    browser.waitForText(".month-heading", "January 2015");
  }

  private void checkScrubber(String screenshotName) throws IOException {
    browser.openPage("files?rule=kind:photo,video");
    browser.waitForText(".month-heading", "December 2017", "4 items");
    browser.saveScreenshot(screenshotName);
    // The months are newest first, and July 2016 is the 18th of 36.
    var scrubber = browser.getDriver().findElement(By.id("scrubber"));
    int offset = -scrubber.getSize().getHeight() / MONTH_COUNT / 2;
    new Actions(browser.getDriver())
        .moveToElement(scrubber, 0, -100)
        .clickAndHold()
        .moveToElement(scrubber, 0, offset)
        .release()
        .perform();
    browser.waitForExactTexts(".scrubber-thumb", "July 2016");
    assertThat(getTopHeading()).contains("July 2016", "4 items");
    browser.waitForText(".entry", "p182.jpg");
    browser.saveScreenshot(screenshotName + "-scrubbed");
    browser.typeKeys("#scrubber", Keys.PAGE_DOWN, Keys.ARROW_UP);
    assertThat(getTopHeading()).contains("August 2015");

    // The first row of the next month has the cell below, however short this month's last row is.
    browser.typeKeys("#scrubber", Keys.HOME, Keys.ARROW_DOWN);
    browser.waitForText(".entry", "p340.jpg");
    browser.typeKeys("#entries", Keys.ARROW_DOWN, Keys.ARROW_DOWN);
    browser.waitForText(".entry[aria-selected=true]", "p33");
  }

  private void checkSearches() throws IOException {
    for (String text : List.of("july 2016", "2016-07", "7/2016", "Photos from Jul. 2016")) {
      assertResults(text, "p180.jpg", "p181.jpg", "p182.jpg", "beach.jpg");
      browser.waitForText(".month-heading", "July 2016");
    }
    browser.replaceText("#search", "photos 2016");
    browser.waitForExactTexts("#entry-count", "63 results");
    assertResults("14 july 2016", "beach.jpg");
    assertResults("taxes 2016", "Taxes 2016", "return.txt");
    assertResults("july 2016 rating:4", "beach.jpg");
    assertResults("tag:sea july 2016", "beach.jpg");
    assertResults("july 2016 -beach", "p180.jpg", "p181.jpg", "p182.jpg");
    assertResults("St. Ives 2017", "beach.jpg");
    assertResults("holiday beach", "beach.jpg");
    browser.waitForText(".entry-location", "Holidays");
    browser.replaceText("#search", "seat june 2016");
    browser.waitForText(
        ".listing-message", "“seat”", "June 2016", "contents of files are not searched");
    browser.saveScreenshot("empty-search");
  }

  private void assertResults(String text, String... expectedNames) {
    browser.replaceText("#search", text);
    browser.waitForExpression(
        "document.title.startsWith('%s') && !document.querySelector('.listing').ariaBusy"
            .formatted(text));
    assertThat(browser.getTexts(".entry-name")).as(text).containsExactlyInAnyOrder(expectedNames);
  }

  private String getTopHeading() {
    return (String)
        browser.evaluateScript(
            "const { top, left } = entries.getBoundingClientRect(); return document.elementFromPoint(left + 40, top + 2).innerText");
  }

  /** The name is appended to the content, so that no two files are copies. */
  private void addFile(Path source, String name, LocalDate date) throws IOException {
    Path file = disk.resolve(name);
    Files.createDirectories(file.getParent());
    Files.writeString(Files.copy(source, file), name, StandardOpenOption.APPEND);
    Files.setLastModifiedTime(file, FileTime.from(date.atTime(12, 0).toInstant(ZoneOffset.UTC)));
  }
}
