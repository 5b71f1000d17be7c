package hometree.harness.web;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.harness.Directories;
import hometree.harness.process.DeviceProcess;
import hometree.harness.process.LocalHousehold;
import hometree.testing.RequiresPrograms;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Two devices and a browser that is signed in to the laptop. Each test uses its own volume. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@SuppressWarnings("NullAway.Init") // startHousehold sets the fields.
@RequiresPrograms({"chromium", "chromedriver"})
abstract class WebPageFixture {
  Path directory;
  LocalHousehold household;
  DeviceProcess nas;
  DeviceProcess laptop;
  Browser browser;

  @BeforeAll
  void startHousehold(@TempDir Path temporaryDirectory) {
    directory = temporaryDirectory;
    household = LocalHousehold.start(directory, "nas", "laptop");
    nas = household.getDevice("nas");
    laptop = household.getDevice("laptop");
    browser = Browser.start(getBrowserName(), getDirectory("downloads"));
  }

  String getBrowserName() {
    return "chromium";
  }

  @BeforeEach
  void connectAndSignIn() {
    household.getDevices().forEach(device -> device.getClient().resumeSync());
    household.waitUntilConnected();
    browser.signIn(laptop);
  }

  @AfterEach
  void checkScriptErrors() {
    assertThat(browser.takeScriptErrors()).isEmpty();
  }

  @AfterAll
  void stopHousehold() {
    try (LocalHousehold _ = household;
        Browser _ = browser) {
      // Either is null if the set-up failed.
    }
  }

  Path getDirectory(String name) {
    return Directories.createRecursively(directory.resolve(name));
  }

  /**
   * Adds {@code getDirectory(name)} to the NAS with these texts by file name; returns its tree
   * path.
   */
  String addNasVolume(String name, Map<String, String> files) throws IOException {
    for (Map.Entry<String, String> file : files.entrySet()) {
      Path path = getDirectory(name).resolve(file.getKey());
      Files.createDirectories(path.getParent());
      Files.writeString(path, file.getValue());
    }
    nas.getClient().addVolume(getDirectory(name), name);
    nas.getClient().rescanVolumes();
    household.waitUntilConverged();
    return "/Devices/nas/" + name;
  }

  void selectEntry(String name) {
    browser.clickElement(".entry", name);
    browser.waitForText(".details-content:not([inert]) h2", name);
  }
}
