package hometree.harness.web;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.Keys;

/** What a phone says that it has stored, and its installation before the pairing. */
class PhoneClaimsIT extends PairedPhoneFixture {
  @Test
  void marksDescribeThePhoneAndNotItsDevice() throws IOException {
    writeFile("trip/hotel.txt", "room 7");
    client.rescanVolumes();
    pinEntry(TICKET);
    browser.waitForText("main", "search the saved list", "Every pinned file is on this phone");

    selectEntry(VOLUME + "/trip/hotel.txt");
    browser.waitForExactTexts(".entry .availability", "On nas", "Saved here");
    browser.waitForText(".details", "Opens now, from nas");
    browser.typeKeys("#search", "ext:txt");
    browser.waitForText(".entry-location", "trip");
    assertThat(browser.getTexts(".entry .availability"))
        .containsExactlyInAnyOrder("On nas", "Saved here");

    reloadOffline();
    selectEntry(VOLUME + "/trip/hotel.txt");
    browser.waitForExactTexts(".entry .availability", "Needs nas", "Saved here");
    browser.waitForText(".details", "this phone is not connected");
  }

  @Test
  void tabOnIosLeavesTheCodeToTheInstalledPage() throws IOException {
    String pageUrl = getPageUrl();
    String startUrl = pageUrl.substring(0, pageUrl.indexOf("/b/") + 1);
    String link = phone.pairClient("/");
    browser.setViewport(390, 844);
    addStartScript("navigator.standalone = false");
    browser.getDriver().get(link);
    browser.waitForText("#install", "Add to Home Screen");
    browser.saveScreenshot("phone-install-first");

    browser.sendDevToolsCommand("Network.clearBrowserCookies", Map.of());
    browser.getDriver().executeScript("localStorage.clear()");
    addStartScript(
        """
        navigator.standalone = true;
        window.matchMedia = ((match) => (query) => match(query.includes("standalone") ? "all" : query))(matchMedia)
        """);
    browser.getDriver().get(startUrl);
    browser.waitForExpression("navigator.serviceWorker.controller !== null");
    browser.clickElement("#banner button", "Pair this phone");
    browser.saveScreenshot("phone-pairing-link");
    browser.typeKeys("#pairing-link", " " + link, Keys.ENTER);
    browser.waitForText(".entry", "Devices");

    phone.device().kill();
    browser.getDriver().get(startUrl);
    browser.waitForText("#banner", "Offline");
    assertThat(getPageUrl()).contains("/b/");
  }

  private void addStartScript(String source) {
    browser.sendDevToolsCommand("Page.addScriptToEvaluateOnNewDocument", Map.of("source", source));
  }
}
