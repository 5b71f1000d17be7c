package hometree.harness.checker.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import hometree.harness.Concurrency;
import hometree.harness.Json;
import hometree.harness.checker.history.Event;
import hometree.harness.checker.history.Event.Listing;
import hometree.harness.checker.history.Marks;
import hometree.harness.checker.load.Plan;
import hometree.harness.client.ApiClient;
import hometree.harness.client.Entry;
import hometree.harness.client.PageQuery;
import hometree.harness.process.ChildProcesses;
import hometree.harness.process.LocalHousehold;
import hometree.harness.web.ChromiumBrowser;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.openqa.selenium.WebDriverException;

/** A Chromium that a household's NAS has paired, and whose stored tree is a client of the check. */
final class BrowserPhone {
  private static final String HOST_NAME = "hometree.lan";
  private static final String PROBE_SCRIPT = "/hometree/harness/bench/phones/probe.js";
  private static final Duration LISTING_INTERVAL = Duration.ofSeconds(2);

  private final FleetHousehold household;
  private final ChromiumBrowser browser;

  /** Starts the browser, and returns once it has stored the tree. */
  BrowserPhone(FleetHousehold household) {
    this.household = household;
    ApiClient nas = household.getNas().getClient();
    Path home = household.directory.resolve("browser");
    nas.sendRequest("PUT", "/v1/lan", Map.of("listen", "127.0.0.1:0", "names", List.of(HOST_NAME)))
        .requireSuccess();
    ChromiumBrowser.trustAuthority(
        home, nas.sendGet("/v1/lan/authority.crt").requireSuccess().getBody());
    browser = ChromiumBrowser.startInHome(home, HOST_NAME);
    // Selenium cannot end a browser while the JVM exits.
    ChildProcesses.runAtExit(
        () -> ProcessHandle.current().descendants().forEach(ProcessHandle::destroyForcibly));
    try (InputStream script = BrowserPhone.class.getResourceAsStream(PROBE_SCRIPT)) {
      browser.addPageScript(new String(Objects.requireNonNull(script).readAllBytes(), UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    browser.openSignInLink(
        nas.sendRequest("POST", "/v1/lan/clients", Map.of("name", "phone", "folders", List.of("/")))
            .requireSuccess()
            .parseJson()
            .required("url")
            .asText());
    waitUntilCurrent(Plan.CONTENT_FOLDER);
  }

  /** Records listings of the stored tree, which must show a prefix of each device's writes. */
  void recordListingsWhile(BooleanSupplier isRunning) {
    while (isRunning.getAsBoolean()) {
      long startMicros = Event.getCurrentMicros();
      List<String> names = readStoredNames(Plan.LOG_FOLDER);
      long endMicros = Event.getCurrentMicros();
      household.recorder.recordEvent(
          new Listing(
              0,
              Event.UNKNOWN_INCARNATION,
              "",
              "browser",
              1,
              Marks.parseNames(names, List.of()),
              endMicros - startMicros,
              startMicros,
              endMicros));
      Concurrency.sleep(LISTING_INTERVAL);
    }
  }

  /** Waits at most the 60 s of P4 until the stored tree lists {@code path} as the NAS does. */
  void waitUntilCurrent(String path) {
    Concurrency.waitUntil(
        () -> "the browser of " + household.plan.getName() + " to store " + path,
        LocalHousehold.CONVERGENCE_TIMEOUT,
        FleetHousehold.POLL_INTERVAL,
        () -> {
          Set<String> expected =
              household.getNas().getClient().listEntries(PageQuery.ofPath(path)).stream()
                  .map(Entry::name)
                  .collect(Collectors.toSet());
          try {
            return expected.equals(Set.copyOf(readStoredNames(path)));
          } catch (WebDriverException _) {
            return false; // No tree is stored yet.
          }
        });
  }

  void closeBrowser() {
    browser.close();
  }

  private List<String> readStoredNames(String path) {
    Object page =
        browser.evaluateScript(
            "return probe.timeRead(...arguments)",
            "list",
            Map.of("path", path, "limit", Integer.toString(PageQuery.MAX_LIMIT)));
    return Json.decode(page.toString().getBytes(UTF_8), JsonNode.class)
        .path("entries")
        .valueStream()
        .map(entry -> entry.required("name").asText())
        .toList();
  }
}
