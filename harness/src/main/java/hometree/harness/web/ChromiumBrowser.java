package hometree.harness.web;

import com.sun.security.auth.module.UnixSystem;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.logging.Level;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;
import org.openqa.selenium.logging.LoggingPreferences;

/** Headless Chromium. */
public final class ChromiumBrowser extends Browser {
  public ChromiumBrowser(Path downloadDirectory) {
    super(startDriver(downloadDirectory));
  }

  @Override
  void setViewport(int width, int height) {
    ((ChromeDriver) getDriver())
        .executeCdpCommand(
            "Emulation.setDeviceMetricsOverride",
            Map.of("width", width, "height", height, "deviceScaleFactor", 1, "mobile", false));
  }

  /** Emulates {@code scheme}, or ends the emulation if it is empty. */
  void setColorScheme(String scheme) {
    Map<String, String> feature = Map.of("name", "prefers-color-scheme", "value", scheme);
    ((ChromeDriver) getDriver())
        .executeCdpCommand("Emulation.setEmulatedMedia", Map.of("features", List.of(feature)));
  }

  @Override
  List<String> takeScriptErrors() {
    return getDriver().manage().logs().get(LogType.BROWSER).getAll().stream()
        .map(LogEntry::getMessage)
        .filter(message -> !message.contains("Failed to load resource"))
        .toList();
  }

  private static ChromeDriver startDriver(Path downloadDirectory) {
    ChromeOptions options = new ChromeOptions().setBinary(findProgram("chromium"));
    options.addArguments(
        "--headless",
        "--disable-gpu",
        "--disable-quic",
        "--no-first-run",
        "--disable-background-networking",
        "--disable-component-update",
        "--disable-sync",
        "--disable-dev-shm-usage",
        "--lang=en-US",
        "--mute-audio");
    if (new UnixSystem().getUid() == 0) {
      options.addArguments("--no-sandbox"); // Chromium refuses to start as root without it.
    }
    options.setExperimentalOption(
        "prefs", Map.of("download.default_directory", downloadDirectory.toString()));
    LoggingPreferences logging = new LoggingPreferences();
    logging.enable(LogType.BROWSER, Level.SEVERE);
    options.setCapability(ChromeOptions.LOGGING_PREFS, logging);
    options.setAcceptInsecureCerts(true); // The LAN listener signs its own certificate.
    ChromeDriverService service =
        new ChromeDriverService.Builder()
            .usingDriverExecutable(findProgram("chromedriver"))
            .build();
    return new ChromeDriver(service, options);
  }
}
