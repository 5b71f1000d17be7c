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
    this(downloadDirectory, List.of(), Map.of());
  }

  private ChromiumBrowser(
      Path downloadDirectory, List<String> arguments, Map<String, String> environment) {
    super(startDriver(downloadDirectory, arguments, environment));
  }

  /**
   * Starts a browser whose profile, certificates and downloads are in {@code homeDirectory}, and
   * which resolves {@code hostName} to loopback.
   */
  static ChromiumBrowser startInHome(Path homeDirectory, String hostName) {
    return new ChromiumBrowser(
        homeDirectory.resolve("Downloads"),
        List.of(
            "--user-data-dir=" + homeDirectory.resolve("profile"),
            "--host-resolver-rules=MAP " + hostName + " 127.0.0.1, MAP * ~NOTFOUND",
            "--no-proxy-server"),
        Map.of("HOME", homeDirectory.toString()));
  }

  Map<String, Object> sendDevToolsCommand(String name, Map<String, Object> parameters) {
    return ((ChromeDriver) getDriver()).executeCdpCommand(name, parameters);
  }

  /** Makes the page's requests that match {@code patterns} fail. Replaces the previous call. */
  void blockUrls(String... patterns) {
    sendDevToolsCommand("Network.enable", Map.of("maxTotalBufferSize", 0));
    sendDevToolsCommand("Network.setBlockedURLs", Map.of("urls", List.of(patterns)));
  }

  @Override
  void setViewport(int width, int height) {
    sendDevToolsCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", width, "height", height, "deviceScaleFactor", 1, "mobile", false));
  }

  /** Emulates {@code scheme}, or ends the emulation if it is empty. */
  void setColorScheme(String scheme) {
    Map<String, String> feature = Map.of("name", "prefers-color-scheme", "value", scheme);
    sendDevToolsCommand("Emulation.setEmulatedMedia", Map.of("features", List.of(feature)));
  }

  @Override
  List<String> takeScriptErrors() {
    return getDriver().manage().logs().get(LogType.BROWSER).getAll().stream()
        .map(LogEntry::getMessage)
        .filter(message -> !message.contains("Failed to load resource"))
        .toList();
  }

  private static ChromeDriver startDriver(
      Path downloadDirectory, List<String> arguments, Map<String, String> environment) {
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
    options.addArguments(arguments);
    ChromeDriverService service =
        new ChromeDriverService.Builder()
            .usingDriverExecutable(findProgram("chromedriver"))
            .withEnvironment(environment)
            .build();
    return new ChromeDriver(service, options);
  }
}
