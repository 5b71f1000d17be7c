package hometree.harness.web;

import com.sun.security.auth.module.UnixSystem;
import hometree.harness.Concurrency;
import hometree.harness.HarnessException;
import hometree.harness.client.ApiClient;
import hometree.harness.process.DeviceProcess;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.logging.Level;
import java.util.stream.Stream;
import org.openqa.selenium.By;
import org.openqa.selenium.WebDriverException;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;
import org.openqa.selenium.logging.LoggingPreferences;

/** Headless Chromium. Actions wait for their element, because the page renders asynchronously. */
public final class Browser implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(25);

  private final ChromeDriver driver;

  public Browser(Path downloadDirectory) {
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
    ChromeDriverService service =
        new ChromeDriverService.Builder()
            .usingDriverExecutable(findProgram("chromedriver"))
            .build();
    driver = new ChromeDriver(service, options);
    driver.manage().timeouts().scriptTimeout(Duration.ofMinutes(2));
  }

  ChromeDriver getDriver() {
    return driver;
  }

  /** Signs in as {@code hometree open} does, in a desktop-sized viewport. */
  public void signIn(DeviceProcess device) {
    setViewport(1360, 900);
    driver.get(
        device
            .getClient()
            .sendRequest("POST", "/v1/login-codes", null)
            .requireSuccess()
            .parseJson()
            .path("url")
            .asText());
    waitForText(".sidebar footer", device.getName());
  }

  void setViewport(int width, int height) {
    driver.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", width, "height", height, "deviceScaleFactor", 1, "mobile", false));
  }

  void openPage(String page) {
    driver.executeScript("location.hash = arguments[0]", "#/" + page);
  }

  void openPath(String path) {
    openPage("files?path=" + ApiClient.encodeParameter(path));
    waitForText("h1", path.substring(path.lastIndexOf('/') + 1));
  }

  void clickElement(String selector) {
    clickElement(selector, "");
  }

  /** Clicks the first visible match of {@code selector} that contains {@code text}. */
  void clickElement(String selector, String text) {
    waitUntil(
        "a click on " + selector + " " + text,
        () -> {
          for (WebElement element : driver.findElements(By.cssSelector(selector))) {
            if (element.isDisplayed() && element.getText().contains(text)) {
              element.click();
              return true;
            }
          }
          return false;
        });
  }

  void typeKeys(String selector, CharSequence... keys) {
    waitUntil(
        "typing in " + selector,
        () -> {
          driver.findElement(By.cssSelector(selector)).sendKeys(keys);
          return true;
        });
  }

  /** Sends keys to the element that has the focus. */
  void pressKeys(CharSequence... keys) {
    driver.switchTo().activeElement().sendKeys(keys);
  }

  /** Returns the rendered text, or the value of an input, of each visible match. */
  List<String> getTexts(String selector) {
    String script =
        "return [...document.querySelectorAll(arguments[0])].filter(e => e.checkVisibility()).map(e => e.matches('input, textarea') ? e.value : e.innerText ?? e.textContent)";
    return ((List<?>) evaluateScript(script, selector)).stream().map(String::valueOf).toList();
  }

  /** Waits until one match of {@code selector} contains all of {@code parts}. */
  void waitForText(String selector, String... parts) {
    waitForTexts(
        selector,
        Arrays.toString(parts),
        texts -> texts.stream().anyMatch(text -> Stream.of(parts).allMatch(text::contains)));
  }

  void waitForExactTexts(String selector, String... expected) {
    waitForTexts(selector, "exactly " + Arrays.toString(expected), List.of(expected)::equals);
  }

  void waitForAbsence(String selector) {
    waitForTexts(selector, "no match", List::isEmpty);
  }

  void waitForExpression(String expression) {
    waitUntil(expression, () -> Boolean.TRUE.equals(driver.executeScript("return " + expression)));
  }

  public Object evaluateScript(String script, Object... arguments) {
    return Objects.requireNonNull(driver.executeScript(script, arguments), script);
  }

  /** Returns the exceptions and policy violations logged since the last call. */
  List<String> takeScriptErrors() {
    return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
        .map(LogEntry::getMessage)
        .filter(message -> !message.contains("Failed to load resource"))
        .toList();
  }

  /** Retries {@code condition} while it is false or its element is missing, covered or replaced. */
  void waitUntil(String description, BooleanSupplier condition) {
    AtomicReference<String> lastFailure = new AtomicReference<>("");
    Concurrency.waitUntil(
        () ->
            description
                + lastFailure.get()
                + "; the page shows "
                + getTexts("main, #banner, dialog, .toast"),
        TIMEOUT,
        POLL_INTERVAL,
        () -> {
          try {
            return condition.getAsBoolean();
          } catch (WebDriverException e) {
            lastFailure.set(" (" + e.getRawMessage() + ")");
            return false;
          }
        });
  }

  @Override
  public void close() {
    driver.quit();
  }

  private void waitForTexts(
      String selector, String description, Predicate<List<String>> condition) {
    waitUntil(description + " in " + selector, () -> condition.test(getTexts(selector)));
  }

  private static File findProgram(String name) {
    return Stream.of(
            Objects.requireNonNullElse(System.getenv("PATH"), "").split(File.pathSeparator))
        .map(directory -> Path.of(directory, name))
        .filter(Files::isExecutable)
        .findFirst()
        .orElseThrow(() ->
            new HarnessException(name + " is not on PATH: install chromium and chromium-driver"))
        .toFile();
  }
}
