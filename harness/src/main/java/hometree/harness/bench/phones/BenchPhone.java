package hometree.harness.bench.phones;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import hometree.harness.Concurrency;
import hometree.harness.Directories;
import hometree.harness.Json;
import hometree.harness.client.ApiClient;
import hometree.harness.process.ProcessUsage;
import hometree.harness.web.ChromiumBrowser;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.openqa.selenium.WebDriverException;

/** One browser profile with its link and its CPU quota. The profile outlives the browser. */
final class BenchPhone implements AutoCloseable {
  private static final Pattern PROCESS_TYPE = Pattern.compile("--(?:utility-sub-)?type=(\\w+)");

  /** Chromium's own start is not the page's work, and goes on after its first tab responds. */
  private static final Duration START_DURATION = Duration.ofSeconds(3);

  private static final Map<String, String> ADDRESSES_BY_NAME =
      Map.of(
          PhoneHousehold.HOST_NAME, PhoneNetwork.NAS_ADDRESS,
          PhoneHousehold.DESKTOP_HOST_NAME, PhoneNetwork.DESKTOP_ADDRESS);

  final String name;
  final PhoneNetwork.Link link;
  private final Path directory;
  private final Path launcher;
  private final CpuQuota quota = new CpuQuota();
  private final Map<ProcessHandle, Map.Entry<String, Long>> cpuMillisByProcess = new HashMap<>();
  private final PhoneSettings settings;
  private @Nullable ChromiumBrowser browser;

  BenchPhone(String name, Path parentDirectory, PhoneNetwork.Link link, PhoneSettings settings)
      throws IOException {
    this.name = name;
    this.link = link;
    this.settings = settings;
    directory = parentDirectory.resolve(name);
    launcher = parentDirectory.resolve(name + ".sh");
    Files.writeString(
        launcher,
        "#!/bin/sh -e\n%s\nexec %s chromium \"$@\"\n"
            .formatted(quota.formatEntryCommand(), String.join(" ", link.getCommandPrefix())));
    Files.setPosixFilePermissions(launcher, PosixFilePermissions.fromString("rwx------"));
  }

  boolean isPaired() {
    return Files.exists(directory.resolve("url"));
  }

  /** Starts a browser with a new profile that trusts {@code authority}. */
  void resetProfile(byte[] authority) {
    close();
    Directories.deleteRecursively(directory);
    ChromiumBrowser.trustAuthority(directory, authority);
    startBrowser();
  }

  /** Opens the sign-in link {@code url}, and returns the milliseconds until a listing shows. */
  long signIn(String url) {
    long startMillis = System.currentTimeMillis();
    getBrowser().openSignInLink(url);
    long millis = evaluateNumber("probe.waitForText('.entry-name', '')") - startMillis;
    try {
      Files.writeString(
          directory.resolve("url"), evaluateText("location.origin + location.pathname"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return millis;
  }

  /** Starts the browser again, and returns the milliseconds from navigation until it lists. */
  long launchPage(String path) {
    restartBrowser();
    openPage(path);
    return evaluateNumber("probe.firstPageMillis");
  }

  /** Kills the browser, and starts one that has no page. */
  void restartBrowser() {
    close();
    startBrowser();
  }

  /** As {@link #restartBrowser}, but without the quota, for work that is not measured. */
  void restartUnlimited() {
    close();
    startProcesses();
  }

  /** Returns once the page has loaded, which is before it lists. */
  void openPage(String path) {
    getBrowser().navigateTo(readPageUrl() + "#/files?path=" + ApiClient.encodeParameter(path));
  }

  /** Opens the page, and kills the browser {@code duration} after the start of that. */
  void visitPage(String path, Duration duration) {
    CompletableFuture<Void> kill =
        CompletableFuture.runAsync(
            this::killProcesses,
            CompletableFuture.delayedExecutor(duration.toMillis(), TimeUnit.MILLISECONDS));
    long deadlineNanos = System.nanoTime() + duration.toNanos();
    try {
      openPage(path);
    } catch (WebDriverException e) {
      if (System.nanoTime() - deadlineNanos < 0) {
        throw e;
      }
    } finally {
      kill.join();
    }
    close();
  }

  /** Returns the result of {@code probe.readStoredParts} in a new browser, which runs no page. */
  JsonNode readStoredParts() {
    restartUnlimited();
    getBrowser().navigateTo(readPageUrl() + "main.js");
    return evaluateJson("probe.readStoredParts()");
  }

  /** Starts one of the waits of {@code probe.js}, whose time {@link #finishWait} returns. */
  void startWait(String function, String... arguments) {
    getBrowser()
        .evaluateScript(
            "probe.wait = probe." + function + "(...arguments); return true", (Object[]) arguments);
  }

  long finishWait() {
    return evaluateNumber("probe.wait");
  }

  /** As {@link #finishWait} for {@code waitForNote}, with the events that have led to its end. */
  JsonNode finishNoteWait() {
    return evaluateJson("probe.wait.then(() => probe.listEvents())");
  }

  /** As {@link #finishNoteWait()}. After {@code timeout}, the events say that it has expired. */
  JsonNode finishNoteWait(Duration timeout) {
    return evaluateJson("probe.finishWait(" + timeout.toMillis() + ")");
  }

  long readThrottledMillis() {
    return quota.readThrottledMillis();
  }

  /** Returns the page that the stored tree answers, with the member {@code millis}. */
  JsonNode readStoredPage(String operation, Map<String, String> query) {
    Object text =
        getBrowser().evaluateScript("return probe.timeRead(...arguments)", operation, query);
    return Json.decode(text.toString().getBytes(UTF_8), JsonNode.class);
  }

  /**
   * Ends the profile of the page, if {@link PhoneSettings#profiles} is set, and starts the next.
   */
  void writeProfile(String label) {
    if (settings.profiles) {
      try {
        Files.write(directory.resolve(label + ".cpuprofile"), getBrowser().stopProfile());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      getBrowser().startProfile();
    }
  }

  /** Returns the milliseconds until the page has done what it does while it is idle. */
  long writeIndexes() {
    return evaluateNumber("probe.timeIndexWrites()");
  }

  long readStoredBytes() {
    return evaluateNumber("navigator.storage.estimate().then(({ usage }) => usage)");
  }

  /** Returns the CPU time so far, by the type of process. One that has ended keeps its last. */
  Map<String, Long> readCpuMillis() {
    for (ProcessHandle process : quota.listProcesses()) {
      process
          .info()
          .totalCpuDuration()
          .ifPresent(time ->
              cpuMillisByProcess.put(
                  process, Map.entry(readProcessType(process), time.toMillis())));
    }
    Map<String, Long> millisByType = new TreeMap<>();
    cpuMillisByProcess
        .values()
        .forEach(entry -> millisByType.merge(entry.getKey(), entry.getValue(), Long::sum));
    return millisByType;
  }

  /** Returns the greatest peak resident size of a renderer, with its mapped files. */
  long readPeakMebibytes() {
    return quota.listProcesses().stream()
        .filter(process -> readProcessType(process).equals("renderer"))
        .mapToLong(process -> ProcessUsage.readMemoryMebibytes(process.pid(), "VmHWM"))
        .reduce(0, Math::max);
  }

  /** Runs {@code check}, which is not measured, without the quota. */
  void runUnlimited(Runnable check) {
    quota.setLimit(0);
    check.run();
    quota.setLimit(settings.cpuPercent);
  }

  /** Kills the browser, as a phone does, so that only what it has stored durably remains. */
  @Override
  public void close() {
    killProcesses();
    Concurrency.waitUntil(
        "the end of " + name, Duration.ofSeconds(60), () -> quota.listProcesses().isEmpty());
    if (browser != null) {
      browser.close();
      browser = null;
    }
  }

  private void killProcesses() {
    quota.listProcesses().forEach(ProcessHandle::destroyForcibly);
    quota.setLimit(0);
  }

  private String readPageUrl() {
    try {
      return Files.readString(directory.resolve("url"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void startBrowser() {
    startProcesses();
    Concurrency.sleep(START_DURATION);
    quota.setLimit(settings.cpuPercent);
  }

  private void startProcesses() {
    browser = ChromiumBrowser.startConfined(directory, ADDRESSES_BY_NAME, launcher);
    try (InputStream input = BenchPhone.class.getResourceAsStream("probe.js")) {
      browser.addPageScript(new String(Objects.requireNonNull(input).readAllBytes(), UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (settings.profiles) {
      browser.startProfile();
    }
  }

  private static String readProcessType(ProcessHandle process) {
    try {
      Matcher matcher =
          PROCESS_TYPE.matcher(Files.readString(Path.of("/proc/" + process.pid() + "/cmdline")));
      return matcher.results().map(match -> match.group(1)).reduce("browser", (_, last) -> last);
    } catch (IOException _) {
      return "ended";
    }
  }

  private long evaluateNumber(String expression) {
    return ((Number) getBrowser().evaluateScript("return " + expression)).longValue();
  }

  private JsonNode evaluateJson(String expression) {
    return Json.decode(evaluateText(expression).getBytes(UTF_8), JsonNode.class);
  }

  private String evaluateText(String expression) {
    return getBrowser().evaluateScript("return " + expression).toString();
  }

  private ChromiumBrowser getBrowser() {
    return Objects.requireNonNull(browser);
  }
}
