package hometree.harness.web;

import com.sun.security.auth.module.UnixSystem;
import hometree.harness.Directories;
import hometree.harness.Json;
import hometree.harness.process.ChildProcesses;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;
import org.openqa.selenium.logging.LoggingPreferences;
import org.openqa.selenium.remote.http.ClientConfig;

/** Headless Chromium. */
public final class ChromiumBrowser extends Browser {
  /** A script of a benchmark can wait for a whole sync. */
  private static final Duration CONFINED_TIMEOUT = Duration.ofMinutes(30);

  /** Warns at each start that it lacks DevTools bindings, which this class does not use. */
  private static final Logger DEVTOOLS_LOGGER = Logger.getLogger("org.openqa.selenium.devtools");

  static {
    DEVTOOLS_LOGGER.setLevel(Level.SEVERE);
  }

  public ChromiumBrowser(Path downloadDirectory) {
    this(findProgram("chromium"), downloadDirectory, List.of(), Map.of());
  }

  private ChromiumBrowser(
      File binary,
      Path downloadDirectory,
      List<String> arguments,
      Map<String, String> environment) {
    super(startDriver(binary, downloadDirectory, arguments, environment));
  }

  /**
   * Starts a browser whose profile, certificates and downloads are in {@code homeDirectory}, and
   * which resolves {@code hostName} to loopback.
   */
  public static ChromiumBrowser startInHome(Path homeDirectory, String hostName) {
    return startInHome(
        findProgram("chromium"), homeDirectory, Map.of(hostName, "127.0.0.1"), List.of());
  }

  /**
   * As {@link #startInHome(Path, String)}, with a phone's screen. {@code launcher} starts Chromium
   * in another network namespace, in which only the names of {@code addressesByName} resolve.
   */
  public static ChromiumBrowser startConfined(
      Path homeDirectory, Map<String, String> addressesByName, Path launcher) {
    ChromiumBrowser browser =
        startInHome(
            launcher.toFile(), homeDirectory, addressesByName, List.of("--remote-debugging-pipe"));
    browser.getDriver().manage().timeouts().scriptTimeout(CONFINED_TIMEOUT);
    browser.setViewport(400, 800);
    return browser;
  }

  /** Makes the browsers that start in {@code homeDirectory} trust {@code certificate}. */
  public static void trustAuthority(Path homeDirectory, byte[] certificate) {
    Path database = Directories.createRecursively(homeDirectory.resolve(".pki/nssdb"));
    try {
      Path file = Files.write(homeDirectory.resolve("authority.crt"), certificate);
      ChildProcesses.runCommand(
              new ProcessBuilder(
                  "certutil",
                  "-A",
                  "-d",
                  "sql:" + database,
                  "-n",
                  "hometree",
                  "-t",
                  "C,,",
                  "-i",
                  "" + file))
          .requireSuccess();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static ChromiumBrowser startInHome(
      File binary,
      Path homeDirectory,
      Map<String, String> addressesByName,
      List<String> arguments) {
    List<String> allArguments = new ArrayList<>(arguments);
    allArguments.add("--user-data-dir=" + homeDirectory.resolve("profile"));
    StringBuilder rules = new StringBuilder();
    addressesByName.forEach((name, address) -> rules.append("MAP " + name + " " + address + ", "));
    allArguments.add("--host-resolver-rules=" + rules + "EXCLUDE *.localhost, MAP * ~NOTFOUND");
    allArguments.add("--no-proxy-server");
    return new ChromiumBrowser(
        binary,
        homeDirectory.resolve("Downloads"),
        allArguments,
        Map.of("HOME", homeDirectory.toString()));
  }

  /** Runs {@code source} in each later page, before the page's own scripts. */
  public void addPageScript(String source) {
    sendDevToolsCommand("Page.addScriptToEvaluateOnNewDocument", Map.of("source", source));
  }

  public void startProfile() {
    sendDevToolsCommand("Profiler.enable", Map.of());
    sendDevToolsCommand("Profiler.setSamplingInterval", Map.of("interval", 4000));
    sendDevToolsCommand("Profiler.start", Map.of());
  }

  /** Returns the page's CPU profile since {@link #startProfile}, in the format of DevTools. */
  public byte[] stopProfile() {
    return Json.encode(
        Objects.requireNonNull(sendDevToolsCommand("Profiler.stop", Map.of()).get("profile")));
  }

  public void navigateTo(String url) {
    getDriver().get(url);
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
      File binary,
      Path downloadDirectory,
      List<String> arguments,
      Map<String, String> environment) {
    ChromeOptions options = new ChromeOptions().setBinary(binary);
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
    return new ChromeDriver(
        service, options, ClientConfig.defaultConfig().readTimeout(CONFINED_TIMEOUT));
  }
}
