package hometree.harness.bench.distributed;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import hometree.harness.Concurrency;
import hometree.harness.Json;
import hometree.harness.bench.household.BenchHousehold;
import hometree.harness.bench.load.BacklogEdits;
import hometree.harness.bench.load.BacklogTarget;
import hometree.harness.bench.load.EditWorkload;
import hometree.harness.bench.load.LatencyRecorder;
import hometree.harness.bench.load.ListingWorkload;
import hometree.harness.bench.load.OpenLoopLoad;
import hometree.harness.client.ApiClient;
import hometree.harness.client.DeviceStatus;
import hometree.harness.client.Edit;
import hometree.harness.process.DeviceProcess;
import hometree.harness.workload.DeviceClass;
import hometree.harness.workload.DevicePlan;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** One device's part in each outage and return of the laptop. */
final class ReconnectionRound {
  private static final Duration WARM_UP = Duration.ofSeconds(2);
  private static final Duration MARKER_LEAD_TIME = Duration.ofMillis(500);
  private static final Duration FIRST_WAKE_DELAY = Duration.ofSeconds(25);
  private static final Duration WAKE_INTERVAL = Duration.ofMillis(500);
  private static final int LISTINGS_PER_SECOND = 20;
  private static final int FIRST_SLEEPER_INDEX = 3;

  private final DeviceOptions options;
  private final GroundTruth truth;
  private final CoordinatorClient coordinator;
  private final LocalDevice device;
  private final NetworkLink link;
  private final DeviceProcess process;
  private final ApiClient client;
  private final DevicePlan plan;
  private final ListingWorkload listings;
  private final List<String> ids;
  private final boolean isLaptop;
  private final Queue<Edit> edits = new ConcurrentLinkedQueue<>();

  ReconnectionRound(
      DeviceOptions options, GroundTruth truth, CoordinatorClient coordinator, LocalDevice device) {
    this.options = options;
    this.truth = truth;
    this.coordinator = coordinator;
    this.device = device;
    this.link = new NetworkLink(options.interfaceName);
    this.process = device.getProcess();
    this.client = process.getTimingClient();
    this.plan = truth.getPlans().get(options.index);
    this.listings = truth.createListingWorkload();
    this.ids = BenchHousehold.sampleFileIds(client, truth.getPlans().getFirst());
    this.isLaptop = truth.isReturning(options.index);
  }

  /** Runs round number {@code round}, from 1, and returns this device's timeline. */
  ObjectNode runRound(int round) {
    Outage outage = options.outages.get(round - 1);
    BacklogTarget target = truth.createTarget(round);
    edits.addAll(truth.createEdits(ids, options.index, round));
    boolean isSleeper =
        outage == Outage.TWO_AWAKE && !isLaptop && options.index >= FIRST_SLEEPER_INDEX;
    boolean isDisconnected = isLaptop || isSleeper;
    boolean isFrozen = isSleeper || (isLaptop && outage == Outage.WAKE);
    Edit marker = GroundTruth.createMarkerEdit(ids, options.index, round);
    if (isSleeper) {
      client.applyEdit(marker);
    }
    device.waitUntilConverged();
    Instant start = agreeOnReturnTime(round);
    if (isSleeper) {
      start =
          start
              .plus(FIRST_WAKE_DELAY)
              .plus(WAKE_INTERVAL.multipliedBy(options.index - FIRST_SLEEPER_INDEX));
    }
    double outageSeconds = -getSecondsSince(start);

    if (isDisconnected) {
      link.startOutage(outage);
    }
    if (isLaptop) {
      createBacklog();
      client.applyEdit(marker);
    } else if (!isSleeper) {
      runWarmUp(start.minus(MARKER_LEAD_TIME));
      client.applyEdit(marker);
    }
    if (!isFrozen) {
      Concurrency.sleepUntil(start.minus(MARKER_LEAD_TIME));
    }
    DeviceStatus initialStatus = client.getStatus();
    ActivitySampler sampler =
        new ActivitySampler(process.getProcessId(), device.countCores(), options, start);
    if (isFrozen) {
      process.freeze();
    }
    Concurrency.sleepUntil(start);
    double lateSeconds = getSecondsSince(start);
    if (isDisconnected) {
      link.endOutage(outage);
    }
    if (isFrozen) {
      process.unfreeze();
    }

    ObjectNode figures;
    boolean isVictim;
    List<JsonNode> timelines;
    LatencyRecorder latencies = new LatencyRecorder();
    try (OpenLoopLoad load = new OpenLoopLoad(start.getEpochSecond() + options.index)) {
      if (!isLaptop) {
        addClients(load, latencies);
      }
      Timeline timeline = new Timeline(initialStatus);
      isVictim =
          options.injectFaults
              && !isDisconnected
              && awaitFirstHalf(
                  round, timeline, start, (initialStatus.fileCount() + target.fileCount()) / 2);
      if (!isVictim) {
        awaitBacklog(timeline, target, start);
      }
      figures = timeline.summarizeSamples();
      figures.put("class", plan.deviceClass().getLabel()).put("is_source", isLaptop);
      if (isVictim) {
        load.close();
        figures.put("bytes_sent", client.getStatus().sumBytesSent() - initialStatus.sumBytesSent());
        figures.put("fault_seconds", getSecondsSince(start)).put("fault", injectFault(round));
      }
      timelines = coordinator.gatherValues("listed-" + round, figures);
      figures.setAll(sampler.stopAndSummarize(figures.path("seconds").asDouble()));
    }
    if (!isVictim) {
      figures.put("bytes_sent", client.getStatus().sumBytesSent() - initialStatus.sumBytesSent());
    }
    if (!isLaptop && !isVictim) {
      figures.put("tcp_seconds", coordinator.measureCopy(findSmallestDownload(timelines)));
    }
    coordinator.gatherValues("copied-" + round, true);
    if (isVictim) {
      recoverFromFault();
    }
    applyRemainingEdits();
    figures.set("listing", latencies.summarizeLatencies().get(plan.deviceClass().getLabel()));
    figures.set("listing_ms", Json.toTree(latencies.listMillis()));
    return figures
        .put("is_cold", round <= options.coldRoundCount)
        .put("outage", outage.toString())
        .put("outage_seconds", outageSeconds)
        .put("return_epoch_millis", start.toEpochMilli())
        .put("late_seconds", lateSeconds)
        .put("woke_later", isSleeper);
  }

  private Instant agreeOnReturnTime(int round) {
    long nowMillis =
        coordinator.gatherValues("start-" + round, coordinator.getCoordinatorMillis()).stream()
            .mapToLong(JsonNode::asLong)
            .max()
            .orElseThrow();
    long earliestSeconds = Math.ceilDiv(nowMillis, 1000) + options.outageSeconds;
    long delaySeconds =
        Math.floorMod(options.phaseSeconds - earliestSeconds, options.periodSeconds);
    return coordinator.toLocalTime((earliestSeconds + delaySeconds) * 1000);
  }

  private void createBacklog() {
    device.openVolume(truth).applyChurn(truth.countDiskChanges());
    client.rescanVolumes();
    process.waitUntilScanned(BenchHousehold.TIMEOUT);
    applyRemainingEdits();
  }

  /** The ground truth contains all of the round's edits, however short the round was. */
  private void applyRemainingEdits() {
    client.applyEdits(List.copyOf(edits));
    edits.clear();
  }

  private void runWarmUp(Instant end) {
    Concurrency.sleepUntil(end.minus(WARM_UP));
    try (OpenLoopLoad load = new OpenLoopLoad(~(end.getEpochSecond() + options.index))) {
      addClients(load, new LatencyRecorder());
      Concurrency.sleepUntil(end);
    }
  }

  private void addClients(OpenLoopLoad load, LatencyRecorder listingLatencies) {
    listings.addClient(load, plan, client, LISTINGS_PER_SECOND, listingLatencies);
    load.addStream(
        EditWorkload.EDITS_PER_SECOND,
        (_, _) -> {
          Edit edit = edits.poll();
          if (edit != null) {
            client.applyEdit(edit);
          }
        });
  }

  /**
   * Waits until this device lists {@code fileCount} files, and returns whether it is the first to
   * do so, and therefore the relay that the others pull from.
   */
  private boolean awaitFirstHalf(int round, Timeline timeline, Instant start, long fileCount) {
    recordUntil(timeline, start, fileCount, status -> status.fileCount() >= fileCount);
    return plan.deviceClass() != DeviceClass.PHONE
        && coordinator.gatherValues("fault-" + round, options.index, 1).getFirst().asInt()
            == options.index;
  }

  private void awaitBacklog(Timeline timeline, BacklogTarget target, Instant start) {
    List<String> pendingIds =
        new ArrayList<>(
            IntStream.range(0, options.deviceCount)
                .mapToObj(index -> BacklogEdits.getMarkerFileId(ids, index))
                .toList());
    recordUntil(
        timeline,
        start,
        target.fileCount(),
        status -> {
          if (status.fileCount() != target.fileCount()
              || !target.showsMarkers(client, pendingIds)) {
            return false;
          }
          timeline.markApplied(getSecondsSince(start));
          return target.isListed(client, pendingIds);
        });
    timeline.addSample(getSecondsSince(start), client.getStatus());
  }

  private void recordUntil(
      Timeline timeline, Instant start, long fileCount, Predicate<DeviceStatus> condition) {
    Concurrency.waitUntil(
        () -> plan.name() + " to list " + fileCount + " files: " + client.getStatus(),
        BenchHousehold.TIMEOUT,
        BacklogTarget.POLL_INTERVAL,
        () -> {
          DeviceStatus status = client.getStatus();
          timeline.addSample(getSecondsSince(start), status);
          return condition.test(status);
        });
  }

  /** Takes the minimum of this device's class, so that duplicate downloads raise no roofline. */
  private long findSmallestDownload(List<JsonNode> timelines) {
    return timelines.stream()
        .filter(timeline -> timeline.path("class").asText().equals(plan.deviceClass().getLabel()))
        .filter(timeline -> !timeline.path("is_source").asBoolean() && !timeline.has("fault"))
        .mapToLong(timeline -> timeline.path("bytes_received").asLong())
        .min()
        .orElseThrow();
  }

  private String injectFault(int round) {
    if (round % 2 == 1) {
      process.kill();
      return "kill";
    }
    process.freeze();
    return "freeze";
  }

  private void recoverFromFault() {
    if (process.isRunning()) {
      process.unfreeze();
    } else {
      process.start();
      process.waitUntilReady();
    }
  }

  private static double getSecondsSince(Instant time) {
    return Duration.between(time, Instant.now()).toMillis() / 1e3;
  }
}
