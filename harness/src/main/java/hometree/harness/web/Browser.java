package hometree.harness.web;

import hometree.harness.Concurrency;
import hometree.harness.HarnessException;
import hometree.harness.client.ApiClient;
import hometree.harness.process.DeviceProcess;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.WebDriverException;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.remote.RemoteWebDriver;

/** A headless browser. Actions wait for their element, because the page renders asynchronously. */
public abstract class Browser implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(25);

  private final RemoteWebDriver driver;

  Browser(RemoteWebDriver driver) {
    this.driver = driver;
    driver.manage().timeouts().scriptTimeout(Duration.ofMinutes(2));
  }

  /** Starts the browser that {@code -Dhometree.browser} names, or else {@code defaultName}. */
  static Browser start(String defaultName, Path downloadDirectory) {
    String name = System.getProperty("hometree.browser", defaultName);
    return switch (name) {
      case "chromium" -> new ChromiumBrowser(downloadDirectory);
      case "firefox" -> new FirefoxBrowser(downloadDirectory);
      default ->
          throw new HarnessException(
              "hometree.browser is \"" + name + "\": expected chromium or firefox");
    };
  }

  RemoteWebDriver getDriver() {
    return driver;
  }

  /** Signs in as {@code hometree open} does, in a desktop-sized viewport. */
  public void signIn(DeviceProcess device) {
    setViewport(1360, 900);
    openSignInLink(
        device
            .getClient()
            .sendRequest("POST", "/v1/login-codes", null)
            .requireSuccess()
            .parseJson()
            .path("url")
            .asText());
    waitForText(".sidebar footer", device.getName());
  }

  public void openSignInLink(String url) {
    driver.get(url);
    // In Firefox, a script that the sign-in page's redirect interrupts returns null.
    waitForExpression("document.querySelector('.sidebar') !== null");
  }

  abstract void setViewport(int width, int height);

  /** Writes {@code target/screenshots/BROWSER-name.png}, for a person to review. */
  void saveScreenshot(String name) throws IOException {
    Path directory = Files.createDirectories(Path.of("target", "screenshots"));
    String fileName = driver.getCapabilities().getBrowserName() + "-" + name + ".png";
    Files.write(directory.resolve(fileName), driver.getScreenshotAs(OutputType.BYTES));
  }

  /** Presses Escape, and waits until the preview's history entry has been left. */
  void closePreview() {
    pressKeys(Keys.ESCAPE);
    waitForExpression("!location.hash.includes('overlay')");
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

  void replaceText(String selector, CharSequence... keys) {
    typeKeys(selector, Keys.chord(Keys.CONTROL, "a"));
    typeKeys(selector, keys);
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
  abstract List<String> takeScriptErrors();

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

  static File findProgram(String name) {
    return Stream.of(
            Objects.requireNonNullElse(System.getenv("PATH"), "").split(File.pathSeparator))
        .map(directory -> Path.of(directory, name))
        .filter(Files::isExecutable)
        .findFirst()
        .orElseThrow(() ->
            new HarnessException(name + " is not on PATH: install the programs that .ci/run lists"))
        .toFile();
  }
}
