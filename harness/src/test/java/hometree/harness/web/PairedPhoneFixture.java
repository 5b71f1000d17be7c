package hometree.harness.web;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.harness.client.ApiClient;
import hometree.harness.process.DeviceProcess;
import hometree.harness.process.LocalHousehold;
import hometree.testing.RequiresPrograms;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;

/** One device with a small volume, and for each test a new phone that has stored its tree. */
@SuppressWarnings("NullAway.Init") // startHousehold sets the fields.
@RequiresPrograms({"chromium", "chromedriver", "certutil"})
abstract class PairedPhoneFixture {
  static final String VOLUME = "/Devices/nas/disk";
  static final String TICKET = VOLUME + "/trip/ticket.txt";

  LocalHousehold household;
  ApiClient client;
  Path disk;
  Phone phone;
  ChromiumBrowser browser;

  @BeforeEach
  void startHousehold(@TempDir Path directory) throws Exception {
    household = LocalHousehold.start(directory, "nas");
    DeviceProcess nas = household.getDevice("nas");
    client = nas.getClient();
    disk = directory.resolve("disk");
    writeFile("trip/ticket.txt", "seat 12A");
    client.addVolume(disk, "disk");
    client.rescanVolumes();
    phone = Phone.enableListener(nas, directory.resolve("phone"));
    phone.installAuthority();
    browser = phone.startBrowser();
    phone.pairAndSync(browser);
  }

  @AfterEach
  void stopHousehold() {
    try (LocalHousehold _ = household;
        Browser _ = browser) {
      assertThat(browser.takeScriptErrors()).isEmpty();
    }
  }

  void writeFile(String name, String text) throws IOException {
    Files.createDirectories(disk.resolve(name).getParent());
    Files.writeString(disk.resolve(name), text);
  }

  /** Runs {@code body} as an async function in which {@code database} is offline/database.js. */
  Object runScript(String body, Object... arguments) {
    return browser.evaluateScript(
        "return import(new URL('offline/database.js', location)).then(async (database) => {"
            + body
            + "; return true; })",
        arguments);
  }

  String getPageUrl() {
    return browser.evaluateScript("return location.origin + location.pathname").toString();
  }

  void reloadOffline() {
    browser.blockUrls("*/v1/*");
    browser.getDriver().navigate().refresh();
    browser.waitForText("#banner", "Offline");
  }

  void selectEntry(String path) {
    int separator = path.lastIndexOf('/');
    browser.openPage("pins");
    browser.waitForText("main", "On this phone");
    browser.openPath(path.substring(0, separator));
    browser.clickElement(".entry", path.substring(separator + 1));
    browser.waitForText(".details-content:not([inert]) h2", path.substring(separator + 1));
  }

  void pinEntry(String path) {
    selectEntry(path);
    browser.clickElement(".details button", "Keep offline");
    browser.waitForText(".details", "Unpin");
    waitUntilReady();
  }

  void waitUntilReady() {
    browser.openPage("pins");
    browser.waitForText("#readiness", "Ready for your trip");
  }

  void assertPreview(String path, String expectedText) {
    selectEntry(path);
    browser.typeKeys("#entries", Keys.ENTER);
    browser.waitForText(".text-viewer", expectedText);
    browser.closePreview();
  }
}
