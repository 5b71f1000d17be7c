package hometree.harness.web;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.harness.client.PageQuery;
import hometree.harness.process.DeviceProcess;
import hometree.harness.process.LocalHousehold;
import hometree.testing.RequiresPrograms;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;

/** Scrolls a listing that is taller than the scrolled element can be. */
@RequiresPrograms({"chromium", "chromedriver"})
class ScrollingIT {
  /** About 1.7 times the element's maximum height, in the list and in the grid. */
  private static final int FILE_COUNT = 200_000;

  private static final int ROW_HEIGHT = 52;
  private static final String FIND_TOP_INDEX =
      """
      const { top, left } = entries.getBoundingClientRect();
      return Number(document.elementFromPoint(left + 60, top + 1).closest(".entry").ariaPosInSet) - 1;
      """;

  @Test
  void reachesEveryEntry(@TempDir Path directory) {
    try (LocalHousehold household = LargeFolder.startHousehold(directory);
        Browser browser = Browser.start("chromium", directory)) {
      DeviceProcess device = LargeFolder.populateDevice(household, directory, FILE_COUNT);
      long totalCount = device.getClient().getPage(PageQuery.ofPath(LargeFolder.PATH)).totalCount();
      browser.signIn(device);
      browser.openPath(LargeFolder.PATH);
      browser.clickElement("[aria-label=List]");
      browser.waitForText("[data-view=list] .entry");
      assertThat((Long) browser.evaluateScript("return entries.scrollHeight"))
          .isLessThan(totalCount * ROW_HEIGHT * 2 / 3);

      long middleIndex = scrollTo(browser, "entries.scrollHeight / 2");
      assertThat(middleIndex).isBetween(totalCount / 2 - 50, totalCount / 2 + 50);
      requireEntry(browser, device, middleIndex);
      // A step of the wheel moves the content by its own length, although the scroll bar is scaled.
      assertThat(scrollTo(browser, "entries.scrollTop + " + 10 * ROW_HEIGHT))
          .isEqualTo(middleIndex + 10);
      assertThat(scrollTo(browser, "entries.scrollTop - " + 30 * ROW_HEIGHT))
          .isEqualTo(middleIndex - 20);

      browser.openPage("devices");
      browser.waitForExactTexts("h1", "Devices");
      browser.getDriver().navigate().back();
      requireEntry(browser, device, middleIndex - 20);

      for (String view : new String[] {"List", "Grid"}) {
        browser.clickElement("[aria-label=" + view + "]");
        browser.typeKeys("#entries", Keys.HOME);
        requireEntry(browser, device, 0);
        scrollTo(browser, "entries.scrollHeight");
        requireEntry(browser, device, totalCount - 1);
        browser.waitForExpression(
            "Math.abs(entries.querySelector('.entry:last-child').getBoundingClientRect().bottom - entries.getBoundingClientRect().bottom) < 1");
        assertThat(browser.getTexts(".entry")).hasSizeLessThan(100);
      }
      assertThat(browser.takeScriptErrors()).isEmpty();
    }
  }

  /** Sets {@code scrollTop} to {@code expression} and returns the index of the top entry. */
  private static long scrollTo(Browser browser, String expression) {
    browser
        .getDriver()
        .executeAsyncScript(
            "entries.scrollTop = "
                + expression
                + "; requestAnimationFrame(() => requestAnimationFrame(arguments[0]))");
    return (Long) browser.evaluateScript(FIND_TOP_INDEX);
  }

  private static void requireEntry(Browser browser, DeviceProcess device, long index) {
    String target = "/v1/list?limit=1&path=" + LargeFolder.PATH + "&offset=" + index;
    String name = device.getClient().sendGet(target).parseJson().at("/entries/0/name").asText();
    browser.waitForExactTexts("#entry-" + index + " .entry-name", name);
  }
}
