package hometree.harness.bench.phones;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import hometree.harness.Concurrency;
import hometree.harness.Json;
import hometree.harness.bench.phones.HomeSettings.Condition;
import hometree.harness.process.ChildProcesses;
import hometree.harness.process.ProcessUsage;
import hometree.harness.workload.StandardFolders;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** The measured part of one round of {@link HomeScenario}. Every browser is killed at its end. */
final class HomeRound {
  private static final int PHONE_COUNT = 6;
  private static final int LAST_WAKE_MILLIS = 7000;
  private static final int PAGE_START_MILLIS = 1200;
  private static final int COMMIT_MILLIS = 400;
  private static final Duration LISTING_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration VISIT_DURATION = Duration.ofSeconds(5);
  private static final int MAX_VISIT_COUNT = 5;

  private final PhoneSettings settings;
  private final HomeSettings homeSettings;
  private final HomeHousehold household;
  private final String marker;
  private final int roundIndex;
  private final long markerMillis = System.currentTimeMillis();

  /** A phone lists everything once it lists the note {@code marker}. */
  HomeRound(
      PhoneSettings settings,
      HomeSettings homeSettings,
      HomeHousehold household,
      String marker,
      int roundIndex) {
    this.settings = settings;
    this.homeSettings = homeSettings;
    this.household = household;
    this.marker = marker;
    this.roundIndex = roundIndex;
  }

  /**
   * @param backlogs the number of changes that each of {@code phones} lacks. A further phone is
   *     new.
   * @param recordingFile receives the NAS's profile, if there is one
   */
  ObjectNode measurePhones(
      Condition condition, List<BenchPhone> phones, List<Integer> backlogs, Path recordingFile) {
    List<Integer> indexes = IntStream.range(0, phones.size()).boxed().toList();
    Concurrency.runInParallel(
        indexes,
        index -> {
          if (index < backlogs.size()) {
            phones.get(index).restartBrowser();
          } else {
            phones.get(index).resetProfile(PhoneHousehold.readAuthority(household.getClient()));
          }
        });
    ObjectNode result = Json.createObject().put("condition", condition.toString());
    if (condition.startsNas()) {
      restartNas(condition, result);
    }
    ObjectNode initialUsage = readNasUsage();
    List<Integer> wakeMillis = drawWakeMillis();
    long startMillis = System.currentTimeMillis();
    try (LiveChanges _ = new LiveChanges(household, homeSettings.seed * 1000 + roundIndex)) {
      List<ObjectNode> rows =
          Concurrency.mapInParallel(
              indexes,
              index -> {
                BenchPhone phone = phones.get(index);
                Concurrency.sleepUntil(Instant.ofEpochMilli(startMillis + wakeMillis.get(index)));
                ObjectNode row =
                    condition == Condition.VISITS
                        ? measureVisits(phone)
                        : measureLaunch(phone, startMillis);
                return index < backlogs.size() ? row.put("behind", backlogs.get(index)) : row;
              });
      result
          .put("start_ms", startMillis)
          .put("duration_ms", System.currentTimeMillis() - startMillis);
      ObjectNode usage = readNasUsage();
      usage
          .properties()
          .forEach(entry ->
              result.put(
                  entry.getKey(),
                  entry.getValue().asLong() - initialUsage.path(entry.getKey()).asLong()));
      result.set("phones", Json.toTree(rows));
      Concurrency.runInParallel(
          phones,
          phone -> {
            phone.writeProfile(roundIndex + "-" + condition);
            phone.close();
          });
    }
    if (settings.profiles && household.nas.isRunning()) {
      dumpRecording(recordingFile);
    }
    return result;
  }

  /** Returns evenly spread times in an order that depends only on the seed. */
  private List<Integer> drawWakeMillis() {
    List<Integer> millis = new ArrayList<>();
    IntStream.range(0, PHONE_COUNT)
        .forEach(index -> millis.add(index * LAST_WAKE_MILLIS / (PHONE_COUNT - 1)));
    Collections.shuffle(millis, new Random(homeSettings.seed));
    return millis;
  }

  private void restartNas(Condition condition, ObjectNode result) {
    household.nas.stop();
    if (condition == Condition.SLOW_DISK) {
      household.nasDisk.remountSlow(homeSettings.seeksPerSecond);
    } else {
      household.nasDisk.remount();
    }
    long startMillis = System.currentTimeMillis();
    HomeHousehold.startDevice(household.nas);
    result.put("nas_start_ms", System.currentTimeMillis() - startMillis);
    result.set("nas_start", readNasUsage());
  }

  private ObjectNode readNasUsage() {
    ObjectNode usage = Json.createObject();
    if (household.nas.isRunning()) {
      long processId = household.nas.getProcessId();
      usage.put("nas_cpu_ms", ProcessUsage.readCpuTime(processId).toMillis());
      usage.put("nas_read_bytes", ProcessUsage.readDiskReadBytes(processId));
    }
    return usage;
  }

  /** Opens the page, pairing it if it is new. The result's times count from {@code startMillis}. */
  private ObjectNode measureLaunch(BenchPhone phone, long startMillis) {
    String signInUrl =
        phone.isPaired() ? null : PhoneHousehold.pairPhone(household.getClient(), phone.name, "/");
    long wakeMillis = System.currentTimeMillis();
    PhoneTimeline timeline = new PhoneTimeline(phone, settings);
    JsonNode events;
    try (ScheduledExecutorService sampler = Executors.newSingleThreadScheduledExecutor()) {
      var _ =
          sampler.scheduleAtFixedRate(
              timeline::recordSample,
              0,
              PhoneTimeline.SAMPLE_INTERVAL_MILLIS,
              TimeUnit.MILLISECONDS);
      if (signInUrl == null) {
        phone.openPage(StandardFolders.RECENT_WORK);
      } else {
        phone.signIn(signInUrl);
      }
      events = waitForMarker(phone);
    }
    ObjectNode row = timeline.finishRecording(events, startMillis, startMillis);
    List<JsonNode> requests = events.path("requests").valueStream().toList();
    List<JsonNode> answered = requests.stream().filter(request -> request.has("answered")).toList();
    row.put("wake_ms", wakeMillis - startMillis).put("request_count", requests.size());
    if (!requests.isEmpty()) {
      row.put("request_ms", requests.getFirst().path("start").asLong() - startMillis);
    }
    if (!answered.isEmpty()) {
      row.put("answer_ms", answered.getFirst().path("answered").asLong() - startMillis);
      row.put(
          "member",
          answered.getLast().path("url").asText().contains(PhoneHousehold.DESKTOP_HOST_NAME)
              ? "desktop"
              : "nas");
    }
    long transferMillis =
        row.path("received_bytes").asLong() * Byte.SIZE / 1000 / settings.megabitsPerSecond;
    row.put(
        "limit_ms", wakeMillis - startMillis + PAGE_START_MILLIS + transferMillis + COMMIT_MILLIS);
    return row.put("timed_out", events.path("timedOut").asBoolean());
  }

  /** Counts the parts that each visit adds to the stored ones. Then lets the phone catch up. */
  private ObjectNode measureVisits(BenchPhone phone) {
    if (!phone.isPaired()) {
      phone.signIn(PhoneHousehold.pairPhone(household.getClient(), phone.name, "/"));
    }
    ObjectNode row = Json.createObject().put("name", phone.name);
    ArrayNode newPartCounts = row.putArray("new_parts");
    Set<String> seenDigests = new HashSet<>();
    JsonNode stored = phone.readStoredParts();
    boolean isComplete = false;
    while (!isComplete && newPartCounts.size() < MAX_VISIT_COUNT) {
      stored.path("digests").forEach(digest -> seenDigests.add(digest.asText()));
      phone.restartBrowser();
      phone.visitPage(StandardFolders.RECENT_WORK, VISIT_DURATION);
      stored = phone.readStoredParts();
      newPartCounts.add(
          stored
              .path("digests")
              .valueStream()
              .map(JsonNode::asText)
              .distinct()
              .filter(digest -> !seenDigests.contains(digest))
              .count());
      isComplete = stored.path("syncMillis").asLong() > markerMillis;
    }
    if (!isComplete) {
      phone.openPage(StandardFolders.RECENT_WORK);
      waitForMarker(phone);
    }
    return row.put("complete", isComplete);
  }

  private JsonNode waitForMarker(BenchPhone phone) {
    phone.startWait("waitForNote", household.markerPath, marker);
    return phone.finishNoteWait(LISTING_TIMEOUT);
  }

  private void dumpRecording(Path file) {
    Path jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd");
    ChildProcesses.runCommand(
            new ProcessBuilder(
                "" + jcmd,
                "" + household.nas.getProcessId(),
                "JFR.dump",
                "name=nas",
                "filename=" + file))
        .requireSuccess();
  }
}
