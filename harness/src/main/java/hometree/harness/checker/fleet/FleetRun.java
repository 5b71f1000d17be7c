package hometree.harness.checker.fleet;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import hometree.harness.Concurrency;
import hometree.harness.HarnessException;
import hometree.harness.Json;
import hometree.harness.Stopwatch;
import hometree.harness.checker.check.Report;
import hometree.harness.checker.fleet.HouseholdPlan.Kind;
import hometree.harness.checker.history.Event;
import hometree.harness.checker.history.History;
import hometree.harness.checker.load.Plan;
import hometree.harness.process.LocalHousehold;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.openqa.selenium.WebDriverException;

/** The phases of one run, which {@code docs/fleet.md} describes. */
final class FleetRun {
  /** When each event happens, in percent of the load's duration. */
  private static final int FIRST_KILL_PERCENT = 20;

  private static final int RELAY_RESTART_PERCENT = 30;
  private static final int DEPARTURE_PERCENT = 40;
  private static final int RETURN_PERCENT = 70;

  private static final List<String> SUMMED_COUNTS =
      List.of(
          "writes that must survive",
          "listings through api",
          "listings through webdav",
          "listings through browser",
          "sessions on several devices",
          "reads of remote files",
          "reads that could not have been refused",
          "bytes compared",
          "synthetic files compared",
          "fault CHECKER_PAUSE");

  private final FleetOptions options;
  private final FleetPlan plan;
  private final FleetSite site;
  private final Stopwatch stopwatch = new Stopwatch();
  private final ObjectNode result = Json.createObject();
  private final ObjectNode usage = Json.createObject();
  private final Samples samples = new Samples();
  private final Map<String, Long> counts = new ConcurrentHashMap<>();
  private final List<String> violations = new CopyOnWriteArrayList<>();
  private final List<BrowserPhone> phones = new CopyOnWriteArrayList<>();
  private List<FleetHousehold> households = List.of();
  private Instant loadStart = Instant.EPOCH;

  FleetRun(FleetOptions options, FleetPlan plan, FleetSite site) {
    this.options = options;
    this.plan = plan;
    this.site = site;
  }

  /** Returns the figures, whose member {@code violations} is empty if every check has passed. */
  ObjectNode runPhases() {
    runChecked(this::runAllPhases);
    result.set("seconds", samples.summarizeSamples());
    result.set("usage", usage);
    result.set("checked", Json.toTree(counts));
    return result.set("violations", Json.toTree(violations));
  }

  private void runAllPhases() {
    result.set(
        "household_sizes",
        Json.toTree(plan.households().stream().map(HouseholdPlan::getDeviceCount).toList()));
    result.put(
        "away_laptop_count",
        plan.households().stream().mapToInt(household -> household.awayLaptops().size()).sum());
    result.put("core_count", site.cores().others().size());
    List<FleetHousehold> quiet =
        Stream.ofNullable(plan.quietHousehold())
            .map(each -> new FleetHousehold(each, site))
            .toList();
    List<QuietJob> quietJobs = quiet.stream().map(this::startQuietJob).toList();
    site.relays().awaitAllParts();

    startHouseholds();
    runLoad(quietJobs);
    checkHouseholds(households, Stream.concat(households.stream(), quiet.stream()).toList());

    site.relays().startStoppedRelays();
    for (QuietJob job : quietJobs) {
      reportProgress("timing the quiet household alone again");
      job.runRounds(QuietJob.ALONE_AFTER, options.roundCount);
      result.set("quiet_household", job.summarizeRounds());
    }
    readFinalMetadata(quiet);
    quiet.forEach(this::checkHistory);
  }

  private QuietJob startQuietJob(FleetHousehold quiet) {
    reportProgress("timing the quiet household alone");
    quiet.startDevices(site.relays().inviteHousehold());
    QuietJob job = new QuietJob(quiet, site.cores());
    job.runRounds("warm_up", options.roundCount);
    job.runRounds(QuietJob.ALONE_BEFORE, options.roundCount);
    return job;
  }

  private void startHouseholds() {
    reportProgress("starting " + plan.households().size() + " more households");
    Stopwatch start = new Stopwatch();
    List<String> sharedUrls = site.relays().inviteHousehold();
    households =
        Concurrency.mapInParallel(
            plan.households(),
            householdPlan -> {
              FleetHousehold household = new FleetHousehold(householdPlan, site);
              boolean sharesUrls = plan.sharesRelayUrls(householdPlan);
              household.startDevices(sharesUrls ? sharedUrls : site.relays().inviteHousehold());
              if (householdPlan.hasBrowser()) {
                phones.add(new BrowserPhone(household));
              }
              household.members.forEach(_ -> samples.addSample("start", start.getSeconds()));
              reportProgress(
                  "%s has started %d devices"
                      .formatted(householdPlan.getName(), household.members.size()));
              return household;
            });
    IsolationCheck.addForeignAddresses(households);
    recordUsage("started");
  }

  private void runLoad(List<QuietJob> quietJobs) {
    List<LargeFileReader> readers =
        households.stream()
            .filter(household -> household.plan.kind() == Kind.HEAVY)
            .flatMap(household ->
                household.listAwayLaptops().stream()
                    .map(laptop -> new LargeFileReader(laptop, household.getNas())))
            .toList();
    List<Runnable> tasks = new ArrayList<>();
    site.relays().awaitAllParts();
    reportProgress("running the load");
    loadStart = Instant.now();
    long startMicros = Event.getCurrentMicros();
    CompletableFuture<Void> faults =
        CompletableFuture.runAsync(() -> injectFaults(readers), Thread::startVirtualThread);
    households.forEach(household ->
        tasks.add(() -> household.runLoad(startMicros, () -> Concurrency.getResult(faults))));
    phones.forEach(
        phone -> tasks.add(() -> runChecked(() -> phone.recordListingsWhile(() -> isBefore(100)))));
    for (QuietJob job : quietJobs) {
      tasks.add(() -> runChecked(() -> job.runRoundsWhile(QuietJob.TOGETHER, () -> isBefore(100))));
    }
    Concurrency.runInParallel(tasks, Runnable::run);
    result.set("relays", site.relays().describeRelays());
    recordUsage("loaded");
  }

  /** No read may fail, because a second relay works. */
  private void readLargeFiles(LargeFileReader reader) {
    while (isBefore(DEPARTURE_PERCENT)) {
      Stopwatch read = new Stopwatch();
      runChecked(reader::readRange);
      samples.addSample("large_read", read.getSeconds());
    }
  }

  private void killRelayDuringReads() {
    sleepUntil(FIRST_KILL_PERCENT);
    result.set("relay_killed_during_reads", site.relays().killBusiestRelay());
    reportProgress("the busiest relay is killed");
    Concurrency.runInParallel(
        households, household -> runChecked(() -> measureEditsFromAway(household)));
    sleepUntil(RELAY_RESTART_PERCENT);
    site.relays().startStoppedRelays();
  }

  private void injectFaults(List<LargeFileReader> readers) {
    Concurrency.runInParallel(
        List.<Runnable>of(
            this::killRelayDuringReads,
            () -> Concurrency.runInParallel(readers, this::readLargeFiles)),
        Runnable::run);
    recordUsage("before_departure");
    MassReturn massReturn = new MassReturn(households, this::runChecked);
    massReturn.startAbsences();
    reportProgress("laptops and small devices have left");
    sleepUntil(RETURN_PERCENT);
    massReturn.prepareReturn();
    site.relays().awaitAllParts();
    reportProgress("they return, and the busiest relay is killed");
    CompletableFuture<JsonNode> kill =
        CompletableFuture.supplyAsync(site.relays()::killBusiestRelay, Thread::startVirtualThread);
    List<JsonNode> timelines = massReturn.measureReturn();
    result.set("relay_killed_during_return", Concurrency.getResult(kill));
    result.set("return", MassReturn.summarizeTimelines(timelines));
    reportProgress("the return has ended: " + result.path("return").path("all_markers"));
    if (options.partCount > 1) {
      result.set(
          "return_of_all_parts",
          MassReturn.summarizeTimelines(site.relays().gatherValues(timelines)));
    }
    recordUsage("returned");
  }

  /** Times an edit on each laptop that is away until the NAS lists it. */
  private void measureEditsFromAway(FleetHousehold household) {
    if (!household.listAwayLaptops().isEmpty()) {
      Stopwatch edits = new Stopwatch();
      Concurrency.runInParallel(household.listAwayLaptops(), household::writeMarker);
      Concurrency.waitUntil(
          () -> household.getNas() + " to list the edits that followed the loss of a relay",
          LocalHousehold.CONVERGENCE_TIMEOUT,
          Duration.ofMillis(100),
          () -> FleetHousehold.countMarkers(household.getNas()) == household.getMarkerCount());
      samples.addSample("edit_after_relay_kill", edits.getSeconds());
    }
  }

  private void checkHouseholds(List<FleetHousehold> loaded, List<FleetHousehold> all) {
    reportProgress("reading the final states");
    readFinalMetadata(loaded);
    Concurrency.runInParallel(
        phones,
        phone -> {
          runChecked(() -> phone.waitUntilCurrent(Plan.LOG_FOLDER));
          phone.closeBrowser();
        });
    List<IsolationCheck.Observation> observations = IsolationCheck.observeDevices(all);
    counts.put("devices checked for isolation", (long) observations.size());
    violations.addAll(IsolationCheck.findViolations(observations));
    loaded.forEach(this::checkRoutes);
    reportProgress("reading every file on every device");
    recordUsage("converged");
    Concurrency.runInParallel(loaded, this::checkHistory);
  }

  private void readFinalMetadata(List<FleetHousehold> selected) {
    Stopwatch convergence = new Stopwatch();
    Instant deadline = Instant.now().plus(LocalHousehold.CONVERGENCE_TIMEOUT);
    Concurrency.runInParallel(
        selected,
        household -> {
          household.waitForConvergence();
          samples.addSample("equal_digests", convergence.getSeconds());
        });
    Concurrency.runInParallel(
        selected,
        household -> {
          household.readFinalMetadata(deadline);
          samples.addSample("final_state_read", convergence.getSeconds());
        });
  }

  /** The run would prove nothing about relays if a laptop had found another route. */
  private void checkRoutes(FleetHousehold household) {
    for (FleetMember laptop : household.listAwayLaptops()) {
      List<String> routes =
          FleetHousehold.sendRequest(laptop, "GET", "/v1/status")
              .required("peers")
              .findValuesAsText("route");
      if (routes.contains("direct")) {
        violations.add(laptop + " is away, but has the routes " + routes);
      }
    }
  }

  private void checkHistory(FleetHousehold household) {
    Report report = household.checkHistory();
    household.killDevices();
    SUMMED_COUNTS.forEach(name -> counts.merge(name, report.getCount(name), Long::sum));
    History history = household.readHistory();
    history
        .listEvents(Event.Listing.class)
        .forEach(
            listing -> samples.addSample("listing_request", listing.slowestRequestMicros() / 1e6));
    history
        .listEvents(Event.Read.class)
        .forEach(read -> samples.addSample("read", (read.endMicros() - read.startMicros()) / 1e6));
    if (report.hasViolations()) {
      System.err.println(household.plan.getName() + ":\n" + report);
      violations.add(
          "%s has %d violations of %s"
              .formatted(
                  household.plan.getName(),
                  report.countViolations(),
                  report.getViolatedPromises()));
    }
  }

  /** A failure of {@code check} is a violation, and the run continues. */
  private void runChecked(Runnable check) {
    try {
      check.run();
    } catch (HarnessException | UncheckedIOException | WebDriverException e) {
      violations.add(String.valueOf(e.getMessage()));
      reportProgress("violation: " + e.getMessage());
      Concurrency.sleep(FleetHousehold.POLL_INTERVAL);
    }
  }

  private void recordUsage(String phase) {
    ObjectNode figures = FleetUsage.measureUsage(households).put("seconds", stopwatch.getSeconds());
    usage.set(phase, figures);
    reportProgress(phase + ": " + figures);
  }

  private boolean isBefore(int percent) {
    return Instant.now().isBefore(computeTime(percent));
  }

  private void sleepUntil(int percent) {
    Concurrency.sleepUntil(computeTime(percent));
  }

  private Instant computeTime(int percent) {
    return loadStart.plusMillis(options.seconds * 10L * percent);
  }

  private void reportProgress(String message) {
    System.err.printf("%6.1f s  %s%n", stopwatch.getSeconds(), message);
  }
}
