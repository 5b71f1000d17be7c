package hometree.harness.bench.phones;

import static hometree.harness.bench.phones.PhoneHousehold.BUSY_FILE;
import static hometree.harness.bench.phones.PhoneHousehold.MARKER_FILE;
import static hometree.harness.bench.phones.PhoneHousehold.WATCHED_FILE;
import static hometree.harness.bench.phones.PhoneHousehold.WATCHED_PATH;
import static java.util.stream.Collectors.toMap;

import com.fasterxml.jackson.databind.node.ObjectNode;
import hometree.harness.Concurrency;
import hometree.harness.HarnessException;
import hometree.harness.Json;
import hometree.harness.client.ApiClient;
import hometree.harness.client.Edit;
import hometree.harness.client.Entry;
import hometree.harness.client.PageQuery;
import hometree.harness.process.ProcessUsage;
import hometree.harness.workload.StandardFolders;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** One round of each phone benchmark. {@code docs/benchmarks.md} describes them. */
final class PhoneScenarios {
  private static final int WRITE_INTERVAL_MILLIS = 1000;
  private static final int LIST_INTERVAL_MILLIS = 200;
  private static final Duration EDIT_INTERVAL = Duration.ofMillis(700);

  private final PhoneSettings settings;
  private final PhoneHousehold household;
  private final List<BenchPhone> phones;

  /** The counters of the NAS and the timelines of the phones, from the start of a measurement. */
  private final class Measurement implements AutoCloseable {
    private final Duration nasCpuTime = ProcessUsage.readCpuTime(household.nas.getProcessId());
    private final Map<BenchPhone, PhoneTimeline> timelines =
        phones.stream().collect(toMap(phone -> phone, phone -> new PhoneTimeline(phone, settings)));
    private final ScheduledExecutorService sampler = Executors.newSingleThreadScheduledExecutor();
    final long startMillis = System.currentTimeMillis();

    Measurement() {
      var _ =
          sampler.scheduleAtFixedRate(
              () -> timelines.values().forEach(PhoneTimeline::recordSample),
              0,
              PhoneTimeline.SAMPLE_INTERVAL_MILLIS,
              TimeUnit.MILLISECONDS);
    }

    /** Waits until every phone lists its note, and runs {@code onListed} for each at once. */
    ObjectNode finishWaits(long appliedMillis, Consumer<BenchPhone> onListed) {
      List<ObjectNode> results =
          Concurrency.mapInParallel(
              phones,
              phone -> {
                ObjectNode result =
                    Objects.requireNonNull(timelines.get(phone))
                        .finishRecording(phone.finishNoteWait(), startMillis, appliedMillis)
                        .put("nas_cpu_ms", readNasCpuMillis());
                onListed.accept(phone);
                return result;
              });
      ObjectNode result = Json.createObject().put("start_ms", startMillis);
      result.put("slowest_ms", findMaximum(results, "listed_ms"));
      result.put("received_bytes", findMaximum(results, "received_bytes"));
      result.put("nas_cpu_ms", findMaximum(results, "nas_cpu_ms"));
      result.set("phases", PhoneTimeline.summarizePhases(results));
      return result.set("phones", Json.toTree(results));
    }

    long readNasCpuMillis() {
      return ProcessUsage.readCpuTime(household.nas.getProcessId()).minus(nasCpuTime).toMillis();
    }

    @Override
    public void close() {
      sampler.close();
    }

    private static long findMaximum(List<ObjectNode> results, String name) {
      return results.stream().mapToLong(each -> each.path(name).asLong()).reduce(0, Math::max);
    }
  }

  PhoneScenarios(PhoneSettings settings, PhoneHousehold household, List<BenchPhone> phones) {
    this.settings = settings;
    this.household = household;
    this.phones = phones;
  }

  ObjectNode measureFirstSync() {
    household.waitUntilQuiet();
    String marker = household.writeMarker(household.nas);
    byte[] authority = PhoneHousehold.readAuthority(household.getClient());
    Concurrency.runInParallel(phones, phone -> phone.resetProfile(authority));
    try (Measurement measurement = new Measurement()) {
      List<Long> listingMillis =
          Concurrency.mapInParallel(
              phones,
              phone -> {
                long millis =
                    phone.signIn(PhoneHousehold.pairPhone(household.getClient(), phone.name, "/"));
                phone.startWait(
                    "waitForNote", household.loadPath(household.getFileId(MARKER_FILE)), marker);
                return millis;
              });
      ObjectNode result = measurement.finishWaits(measurement.startMillis, _ -> {});
      phones.getFirst().writeProfile("first-sync");
      result.put("browsable_ms", listingMillis.stream().reduce(0L, Math::max));
      result.put("peak_renderer_mib", phones.getFirst().readPeakMebibytes());
      return result.put("stored_bytes", phones.getFirst().readStoredBytes());
    }
  }

  /** Lets every phone finish what it does while it is idle. */
  ObjectNode measureIndexing() {
    syncPhones();
    ObjectNode result = Json.createObject();
    result.set("ms", Json.toTree(Concurrency.mapInParallel(phones, BenchPhone::writeIndexes)));
    return result.put("stored_bytes", phones.getFirst().readStoredBytes());
  }

  /** Kills each browser as soon as it lists the backlog, so that it stores nothing later. */
  ObjectNode measureBacklog() {
    household.waitUntilQuiet();
    String marker = household.createBacklog(settings.changeCount);
    openPages(StandardFolders.RECENT_WORK);
    String markerId = household.getFileId(MARKER_FILE);
    phones.forEach(phone -> phone.startWait("waitForNote", household.loadPath(markerId), marker));
    long storedBytes = phones.getFirst().readStoredBytes();
    phones.getFirst().writeProfile("launch");
    try (ScheduledExecutorService executor = Executors.newScheduledThreadPool(2);
        Measurement measurement = new Measurement()) {
      List<Future<?>> load = startLoad(executor);
      household.laptop.getClient().resumeSync();
      Concurrency.waitUntil(
          () -> "the backlog on the NAS",
          PhoneHousehold.TIMEOUT,
          Duration.ofMillis(50),
          () ->
              household
                  .getClient()
                  .statId(markerId)
                  .at("/attributes/note")
                  .asText()
                  .equals(marker));
      long appliedMillis = System.currentTimeMillis();
      long applyCpuMillis = measurement.readNasCpuMillis();
      ObjectNode result =
          measurement.finishWaits(
              appliedMillis,
              phone -> {
                phone.writeProfile("backlog");
                phone.close();
              });
      for (Future<?> task : load) {
        if (task.isDone()) {
          throw new HarnessException("the load on the NAS has failed: " + task.exceptionNow());
        }
      }
      return result
          .put("nas_ms", appliedMillis - measurement.startMillis)
          .put("nas_apply_cpu_ms", applyCpuMillis)
          .put("stored_bytes_before", storedBytes);
    }
  }

  /** Times tags until every page shows them, the first of them right after a restart of the NAS. */
  ObjectNode measureEdits() {
    household.waitUntilQuiet();
    openPages(WATCHED_PATH);
    ObjectNode result = Json.createObject();
    phones.getFirst().writeProfile("launch");
    Map<String, Long> cpuMillis = phones.getFirst().readCpuMillis();
    try (Measurement measurement = new Measurement()) {
      result.set("ms", Json.toTree(timeEdits(settings.editCount)));
      result.put("nas_cpu_ms", measurement.readNasCpuMillis());
    }
    ObjectNode cpu = result.putObject("phone_cpu_ms");
    phones
        .getFirst()
        .readCpuMillis()
        .forEach((type, total) -> cpu.put(type, total - cpuMillis.getOrDefault(type, 0L)));
    phones.getFirst().writeProfile("edit");
    household.nas.restart();
    household.nas.waitUntilReady();
    result.set("after_restart_ms", Json.toTree(timeEdits(3)));
    return result;
  }

  /** As {@link #measureEdits}, while {@code tablet} syncs a rule folder with many files. */
  ObjectNode measureEditsBesideTablet(BenchPhone tablet) {
    household.waitUntilQuiet();
    tablet.resetProfile(PhoneHousehold.readAuthority(household.getClient()));
    tablet.signIn(
        PhoneHousehold.pairPhone(household.getClient(), tablet.name, StandardFolders.PHOTOS_2019));
    Entry file =
        household
            .getClient()
            .getPage(PageQuery.ofPath(StandardFolders.PHOTOS_2019))
            .entries()
            .getFirst();
    String note = "tablet " + System.nanoTime();
    household.getClient().applyEdit(Edit.setField(file.id(), "note", note));
    tablet.startWait("waitForNote", StandardFolders.PHOTOS_2019 + "/" + file.name(), note);
    tablet.finishWait();
    openPages(WATCHED_PATH);
    ObjectNode result = Json.createObject();
    result.set("ms", Json.toTree(timeEdits(settings.editCount)));
    tablet.close();
    return result;
  }

  /**
   * Times the laptop's tags before and while the NAS crawls a new volume at a cold disk's speed.
   */
  ObjectNode measureEditsDuringCrawl() {
    household.waitUntilQuiet();
    openPages(WATCHED_PATH);
    ApiClient laptop = household.laptop.getClient();
    ObjectNode result = Json.createObject();
    result.set("before_ms", Json.toTree(timeEdits(laptop, settings.editCount)));
    long fileCount = household.getClient().getStatus().fileCount();
    long startMillis = System.currentTimeMillis();
    Runnable removeVolume = household.startSlowCrawl(settings.fileCount / 2);
    result.set("ms", Json.toTree(timeEdits(laptop, settings.editCount)));
    result.put("crawled_files", household.getClient().getStatus().fileCount() - fileCount);
    result.put("crawl_ms", System.currentTimeMillis() - startMillis);
    removeVolume.run();
    return result;
  }

  /** Times the first phone's reads after a restart of its browser, while the NAS is stopped. */
  ObjectNode measureOfflineReads() {
    household.waitUntilQuiet();
    openPages(WATCHED_PATH);
    ExpectedPages pages = new ExpectedPages(household.getClient());
    for (String sort : List.of("name", "taken", "size")) {
      pages.addQuery(Map.of("path", StandardFolders.ALL_PHOTOS, "sort", sort));
    }
    pages.addQuery(Map.of("path", StandardFolders.PHOTOS_2019, "sort", "modified"));
    pages.addQuery(
        Map.of(
            "path",
            StandardFolders.ALL_PHOTOS,
            "sort",
            "taken",
            "order",
            "desc",
            "months",
            "true",
            "directories_first",
            "true"));
    pages.addQuery(
        Map.of(
            "path",
            StandardFolders.ALL_PHOTOS,
            "sort",
            "taken",
            "offset",
            Integer.toString(settings.fileCount / 3)));
    pages.addQuery(Map.of("path", household.getNewestDirectory()));
    pages.addQuery(Map.of("rule", "img_1234"));
    pages.addQuery(Map.of("rule", "invoice"));
    household.nas.stop();
    BenchPhone phone = phones.getFirst();
    ObjectNode result = Json.createObject();
    result.put("indexing_ms", phone.writeIndexes());
    result.put("launch_ms", phone.launchPage(StandardFolders.RECENT_WORK));
    pages
        .checkPhone(phone)
        .forEach((query, millis) -> result.put(new TreeMap<>(query).values() + " ms", millis));
    phone.writeProfile("offline");
    result.put("peak_renderer_mib", phone.readPeakMebibytes());
    result.put("stored_bytes", phone.readStoredBytes());
    household.nas.start();
    household.nas.waitUntilReady();
    return result;
  }

  /** Waits until every phone has stored the NAS's state. */
  void syncPhones() {
    household.waitUntilQuiet();
    openPages(WATCHED_PATH);
  }

  /**
   * Checks every folder on every phone, after a kill of its browser, with the NAS stopped and so
   * without a further sync.
   */
  int checkStoredTrees() {
    ExpectedPages pages = ExpectedPages.readFolders(household);
    phones.forEach(BenchPhone::close);
    household.nas.stop();
    List<Integer> counts = Collections.synchronizedList(new ArrayList<>());
    Concurrency.runInParallel(
        phones,
        phone -> {
          phone.launchPage(WATCHED_PATH);
          phone.runUnlimited(() -> counts.add(pages.checkPhone(phone).size()));
        });
    household.nas.start();
    household.nas.waitUntilReady();
    return counts.stream().reduce(0, Integer::sum);
  }

  /** Returns once every phone shows {@code path} and has stored the NAS's state. */
  private void openPages(String path) {
    Concurrency.runInParallel(phones, phone -> phone.launchPage(path));
    waitForNewNote();
  }

  private void waitForNewNote() {
    String note = writeNote();
    Concurrency.runInParallel(
        phones,
        phone -> {
          phone.startWait("waitForNote", household.loadPath(household.getFileId(BUSY_FILE)), note);
          phone.finishWait();
        });
  }

  private String writeNote() {
    String note = "note " + System.nanoTime();
    household.getClient().applyEdit(Edit.setField(household.getFileId(BUSY_FILE), "note", note));
    return note;
  }

  private List<Long> timeEdits(int editCount) {
    return timeEdits(household.getClient(), editCount);
  }

  private List<Long> timeEdits(ApiClient writer, int editCount) {
    String id = household.getFileId(WATCHED_FILE);
    List<Long> latencies = new ArrayList<>();
    for (int index = 0; index < editCount; index++) {
      // It sorts first, so that the cell shows it.
      String tag = "0" + System.nanoTime();
      phones.forEach(phone -> phone.startWait("waitForText", "main", tag));
      long startMillis = System.currentTimeMillis();
      writer.applyEdit(Edit.addTag(id, tag));
      latencies.add(
          Concurrency.mapInParallel(phones, BenchPhone::finishWait).stream().reduce(0L, Math::max)
              - startMillis);
      writer.applyEdit(Edit.removeTag(id, tag));
      Concurrency.sleep(EDIT_INTERVAL);
    }
    return latencies;
  }

  private List<Future<?>> startLoad(ScheduledExecutorService executor) {
    return List.of(
        executor.scheduleAtFixedRate(
            () -> writeNote(), 0, WRITE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS),
        executor.scheduleAtFixedRate(
            () -> household.getClient().getPage(PageQuery.ofPath(StandardFolders.PHOTOS_2019)),
            0,
            LIST_INTERVAL_MILLIS,
            TimeUnit.MILLISECONDS));
  }
}
