package hometree.harness.bench.phones;

import com.fasterxml.jackson.databind.node.ObjectNode;
import hometree.harness.Concurrency;
import hometree.harness.HarnessException;
import hometree.harness.Json;
import hometree.harness.bench.phones.HomeSettings.Condition;
import hometree.harness.workload.StandardFolders;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.openqa.selenium.WebDriverException;

/**
 * The scenario {@code home} of {@code docs/benchmarks.md}. Brings the household and five phones
 * into the state of each round, has the round measured, and checks what the phones have stored.
 */
final class HomeScenario {
  /**
   * How many times fewer changes than the last one each returning phone lacks, but for the first.
   */
  private static final List<Integer> BACKLOG_DIVISORS = List.of(300, 15, 3, 1);

  private static final int MIN_BACKLOG = 10;
  private static final int RETURNING_COUNT = BACKLOG_DIVISORS.size() + 1;

  /** Each round checks one folder in this many, so that a run with all conditions checks all. */
  private static final int FOLDER_STRIDE = Condition.values().length;

  private final PhoneSettings settings;
  private final HomeSettings homeSettings;
  private final HomeHousehold household;
  private final List<BenchPhone> returningPhones;
  private final BenchPhone newPhone;
  private final List<Integer> backlogs = new ArrayList<>(List.of(MIN_BACKLOG));
  private final List<Map<String, String>> folderQueries = new ArrayList<>();
  private final Path directory;
  private final boolean verifies;

  private HomeScenario(
      PhoneSettings settings,
      HomeSettings homeSettings,
      Path directory,
      boolean verifies,
      HomeHousehold household,
      List<BenchPhone> phones) {
    this.settings = settings;
    this.homeSettings = homeSettings;
    this.directory = directory;
    this.verifies = verifies;
    this.household = household;
    returningPhones = phones.subList(0, RETURNING_COUNT);
    newPhone = phones.getLast();
    BACKLOG_DIVISORS.forEach(
        divisor -> backlogs.add(Math.max(MIN_BACKLOG, settings.changeCount / divisor)));
  }

  /** Prints each round's table and a summary, and returns whether every check has passed. */
  static boolean runRounds(
      PhoneSettings settings, HomeSettings homeSettings, Path directory, boolean verifies)
      throws IOException {
    List<ObjectNode> rounds = new ArrayList<>();
    List<BenchPhone> phones = new ArrayList<>();
    PhoneNetwork network = new PhoneNetwork(settings);
    List<PhoneNetwork.Link> links =
        IntStream.rangeClosed(0, RETURNING_COUNT).mapToObj(network::addLink).toList();
    try (HomeHousehold household = new HomeHousehold(settings, homeSettings, directory)) {
      for (PhoneNetwork.Link link : links) {
        String name =
            phones.size() < RETURNING_COUNT ? "phone-" + (phones.size() + 1) : "new-phone";
        phones.add(new BenchPhone(name, directory, link, settings));
      }
      HomeScenario scenario =
          new HomeScenario(settings, homeSettings, directory, verifies, household, phones);
      scenario.pairPhones();
      for (Condition condition : homeSettings.conditions) {
        rounds.add(scenario.runRound(condition, rounds.size()));
        System.out.println(HomeReport.formatTable(rounds.getLast()));
        Files.write(
            directory.resolve("result.json"),
            Json.encode(
                Map.of("settings", settings, "home_settings", homeSettings, "rounds", rounds)));
      }
    } finally {
      phones.forEach(BenchPhone::close);
      rounds.forEach(round -> System.out.println(HomeReport.formatSummary(round)));
    }
    return rounds.stream().noneMatch(round -> round.has("error"));
  }

  static void reportProgress(String message) {
    System.err.printf(
        "%4d s: %s%n", ManagementFactory.getRuntimeMXBean().getUptime() / 1000, message);
  }

  /** Leaves the pages open, as every round does. */
  private void pairPhones() {
    reportProgress("the NAS has its limits");
    // Listing the folders takes the laptop as long as the first sync takes the phones.
    Future<List<Map<String, String>>> queries =
        CompletableFuture.supplyAsync(
            () -> ExpectedPages.listQueries(household.laptop.getClient(), "/Devices"));
    byte[] authority = PhoneHousehold.readAuthority(household.getClient());
    Concurrency.runInParallel(
        returningPhones,
        phone -> {
          phone.resetProfile(authority);
          phone.restartUnlimited();
          phone.signIn(PhoneHousehold.pairPhone(household.getClient(), phone.name, "/"));
        });
    syncPhones(returningPhones);
    folderQueries.addAll(Concurrency.getResult(queries));
    reportProgress("the phones are paired");
  }

  private ObjectNode runRound(Condition condition, int roundIndex) {
    createBacklogs(condition);
    ExpectedPages pages = new ExpectedPages(household.laptop.getClient());
    List<Map<String, String>> queries = verifies ? selectQueries(roundIndex) : List.of();
    queries.forEach(pages::addQuery);
    syncPhones(List.of(returningPhones.getFirst()));
    returningPhones.getFirst().close();
    household.createBacklog(MIN_BACKLOG);
    String marker = household.writeMarker();
    reportProgress(condition + ": the phones are behind");
    HomeRound round = new HomeRound(settings, homeSettings, household, marker, roundIndex);
    List<BenchPhone> phones = new ArrayList<>(returningPhones);
    if (!condition.hasDesktop()) {
      phones.add(newPhone);
    }
    ObjectNode result =
        round.measurePhones(
            condition, phones, backlogs, directory.resolve(roundIndex + "-" + condition + ".jfr"));
    reportProgress(condition + ": measured");
    if (condition == Condition.SLOW_DISK) {
      household.nas.kill();
      household.nasDisk.remount();
    }
    HomeHousehold.startDevice(household.nas);
    household.writeMarker();
    result.put("nas_background", household.describeBackgroundWork());
    result.put("checked_pages", pages.retainUnchanged(household.getClient()));
    result.put("changed_pages", queries.size() - result.path("checked_pages").asInt());
    Concurrency.runInParallel(phones, phone -> checkOffline(phone, pages, result));
    newPhone.close();
    reportProgress(condition + ": checked");
    return result;
  }

  /** Closes the pages one by one while the laptop makes changes. Only the first stays open. */
  private void createBacklogs(Condition condition) {
    if (condition.hasDesktop()) {
      HomeHousehold.startDevice(household.desktop);
    } else {
      household.desktop.stop();
    }
    for (int index = RETURNING_COUNT - 1; index > 0; index--) {
      BenchPhone phone = returningPhones.get(index);
      syncPhones(List.of(phone));
      phone.close();
      household.createBacklog(backlogs.get(index) - backlogs.get(index - 1));
    }
    reportProgress(condition + ": the backlogs exist");
    if (condition.hasDesktop()) {
      // The open page then syncs through the desktop, which is warm after that.
      household.writeMarker();
      household.nas.stop();
    } else if (!condition.startsNas()) {
      household.nas.waitUntilScanned(PhoneHousehold.TIMEOUT);
    }
  }

  private void syncPhones(List<BenchPhone> phones) {
    String marker = household.writeMarker();
    Concurrency.runInParallel(
        phones,
        phone -> {
          phone.startWait("waitForNote", household.markerPath, marker);
          phone.finishWait();
        });
  }

  /**
   * Returns this round's share of the folders, and searches that no comparison of copies changes.
   */
  private List<Map<String, String>> selectQueries(int roundIndex) {
    List<Map<String, String>> queries = new ArrayList<>();
    for (int index = roundIndex % FOLDER_STRIDE;
        index < folderQueries.size();
        index += FOLDER_STRIDE) {
      queries.add(folderQueries.get(index));
    }
    queries.add(Map.of("path", household.getNewestDirectory()));
    for (String terms : List.of("size:>=0", "size:>1MB", "modified:past-20d", "tag:trip*")) {
      String rule = terms + " show:copies clutter:include -ext:" + LiveChanges.EXTENSION;
      queries.add(Map.of("rule", rule, "sort", "size", "order", "desc", "limit", "50"));
    }
    return queries;
  }

  /** Checks what has survived the kill of the browser, and leaves its page open and connected. */
  private static void checkOffline(BenchPhone phone, ExpectedPages pages, ObjectNode result) {
    phone.link.setConnected(false);
    phone.restartUnlimited();
    phone.openPage(StandardFolders.RECENT_WORK);
    try {
      pages.checkPhone(phone);
    } catch (HarnessException | WebDriverException e) {
      synchronized (result) {
        result.put("error", phone.name + ": " + e.getMessage());
      }
    }
    phone.link.setConnected(true);
  }
}
