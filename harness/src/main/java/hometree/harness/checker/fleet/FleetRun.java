package hometree.harness.checker.fleet;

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
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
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

  FleetRun(FleetOptions options, FleetPlan plan, Path directory) {
    this.options = options;
    this.plan = plan;
    site = FleetSite.start(directory);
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
    reportProgress("timing the quiet household alone");
    FleetHousehold quiet = new FleetHousehold(plan.quietHousehold(), site);
    quiet.startDevices(site.relays().inviteHousehold());
    QuietJob quietJob = new QuietJob(quiet, site.cores());
    quietJob.runRounds("warm_up", options.roundCount);
    quietJob.runRounds(QuietJob.ALONE_BEFORE, options.roundCount);

    startHouseholds();
    runLoad(quietJob);
    checkHouseholds(households, Stream.concat(households.stream(), Stream.of(quiet)).toList());

    reportProgress("timing the quiet household alone again");
    site.relays().startStoppedRelays();
    quietJob.runRounds(QuietJob.ALONE_AFTER, options.roundCount);
    result.set("quiet_household", quietJob.summarizeRounds());
    readFinalMetadata(List.of(quiet));
    checkHistory(quiet);
  }

  private void startHouseholds() {
    reportProgress("starting " + plan.households().size() + " more households");
    Stopwatch start = new Stopwatch();
    // As if a URL had leaked, the two smallest households hold the same tokens.
    List<String> sharedUrls = site.relays().inviteHousehold();
    households =
        Concurrency.mapInParallel(
            plan.households(),
            householdPlan -> {
              FleetHousehold household = new FleetHousehold(householdPlan, site);
              boolean sharesUrls = householdPlan.number() >= plan.households().size() - 1;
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

  private void runLoad(QuietJob quietJob) {
    List<LargeFileReader> readers =
        households.stream()
            .filter(household -> household.plan.kind() == Kind.HEAVY)
            .flatMap(household ->
                household.listAwayLaptops().stream()
                    .map(laptop -> new LargeFileReader(laptop, household.getNas())))
            .toList();
    List<Runnable> tasks = new ArrayList<>();
    reportProgress("running the load");
    loadStart = Instant.now();
    long startMicros = Event.getCurrentMicros();
    CompletableFuture<Void> faults =
        CompletableFuture.runAsync(() -> injectFaults(readers), Thread::startVirtualThread);
    households.forEach(household ->
        tasks.add(() -> household.runLoad(startMicros, () -> Concurrency.getResult(faults))));
    phones.forEach(
        phone -> tasks.add(() -> runChecked(() -> phone.recordListingsWhile(() -> isBefore(100)))));
    tasks.add(
        () -> runChecked(() -> quietJob.runRoundsWhile(QuietJob.TOGETHER, () -> isBefore(100))));
    Concurrency.runInParallel(tasks, Runnable::run);
    result.set("relays", Json.toTree(site.relays().describeRelays()));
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
    reportProgress("they return, and the busiest relay is killed");
    List<ObjectNode> figures =
        Concurrency.mapInParallel(
            List.<Supplier<ObjectNode>>of(
                massReturn::measureReturn, site.relays()::killBusiestRelay),
            Supplier::get);
    result.set("return", figures.getFirst());
    result.set("relay_killed_during_return", figures.getLast());
    reportProgress("the return has ended: " + figures.getFirst().path("all_markers"));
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
