package hometree.harness.bench.scenario;

import com.fasterxml.jackson.databind.node.ObjectNode;
import hometree.harness.Concurrency;
import hometree.harness.HarnessException;
import hometree.harness.Json;
import hometree.harness.bench.household.BenchContext;
import hometree.harness.bench.household.BenchDevice;
import hometree.harness.bench.household.BenchHousehold;
import hometree.harness.bench.load.LatencyRecorder;
import hometree.harness.bench.load.OpenLoopLoad;
import hometree.harness.client.Page;
import hometree.harness.client.PageQuery;
import hometree.harness.verify.ListedFile;
import hometree.harness.workload.FileKind;
import hometree.harness.workload.VolumeModel;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiPredicate;

/**
 * T7: the first page of rules that no device has seen, alternately as a search and as a new folder.
 * Each total is compared with a count over the ground truth.
 */
final class NewRuleScenario {
  private static final int RULES_PER_SECOND = 2;
  private static final List<String> SORT_KEYS = List.of("name", "modified", "taken", "size");
  private static final List<String> WORDS = List.of("invoice", "report", "parser", "summer");

  /** {@code predicate} takes a file and its name in lower case. */
  private record CheckedRule(String text, BiPredicate<ListedFile, String> predicate) {}

  private record Answer(String deviceName, int ruleIndex, long totalCount) {}

  private final BenchContext context;
  private final BenchHousehold household;
  private final List<CheckedRule> rules = new ArrayList<>();
  private final Map<String, Long> nasPhotoTakenSeconds = new HashMap<>();
  private final Queue<Answer> answers = new ConcurrentLinkedQueue<>();

  NewRuleScenario(BenchContext context) {
    this.context = context;
    this.household = context.getHousehold();
  }

  ObjectNode runRounds() {
    ObjectNode result = Json.createObject();
    List<BenchDevice> devices = List.of(household.getLaptop(), household.getPhone());
    for (int round = 1; round <= context.getSettings().roundCount; round++) {
      LatencyRecorder latencies = new LatencyRecorder();
      devices.forEach(device -> measureDevice(device, latencies));
      result.withArrayProperty("rounds").add(latencies.summarizeLatencies());
      context.reportProgress("t7 round " + round + ": " + latencies.summarizeLatencies());
    }
    checkAnswers();
    household.waitUntilIdle();
    return result;
  }

  private void measureDevice(BenchDevice device, LatencyRecorder latencies) {
    Duration duration = context.getSettings().toLoadDuration();
    try (OpenLoopLoad load = new OpenLoopLoad(context.getSettings().seed + rules.size())) {
      load.addStream(
          RULES_PER_SECOND,
          (scheduledNanos, random) -> requestFirstPage(device, latencies, scheduledNanos, random));
      Concurrency.sleep(duration);
    }
    latencies.requireSamples(device.getClassLabel());
  }

  private void requestFirstPage(
      BenchDevice device, LatencyRecorder latencies, long scheduledNanos, SplittableRandom random) {
    CheckedRule rule = drawRule(random);
    int ruleIndex;
    synchronized (rules) {
      ruleIndex = rules.size();
      rules.add(rule);
    }
    boolean asFolder = ruleIndex % 2 == 0;
    String path = "/" + household.createUniqueLabel("rule");
    if (asFolder) {
      device.getClient().putFolder(path, rule.text());
    }
    PageQuery query = asFolder ? PageQuery.ofPath(path) : PageQuery.ofRule(rule.text());
    String sort = SORT_KEYS.get(random.nextInt(SORT_KEYS.size()));
    Page page = device.getClient().getPage(query.withSort(sort, random.nextBoolean()));
    latencies.recordSince(device.getClassLabel(), scheduledNanos);
    answers.add(new Answer(device.getName(), ruleIndex, page.totalCount()));
    if (asFolder) {
      device.getClient().deleteFolder(path);
    }
  }

  private CheckedRule drawRule(SplittableRandom random) {
    long size = random.nextLong(100, 4_000_000);
    String word = WORDS.get(random.nextInt(WORDS.size()));
    String digits = Integer.toString(random.nextInt(100, 1_000));
    return switch (random.nextInt(5)) {
      case 0 ->
          new CheckedRule(
              "kind:photo size:>" + size,
              (file, name) -> name.endsWith(".jpg") && file.size() > size);
      case 1 ->
          new CheckedRule(
              "ext:pdf,docx size:<" + size,
              (file, name) ->
                  (name.endsWith(".pdf") || name.endsWith(".docx")) && file.size() < size);
      // The size term leaves out directories, which the ground truth lacks.
      case 2 ->
          new CheckedRule(digits + " size:>=0", (file, name) -> hasNumber(file, name, digits));
      case 3 ->
          new CheckedRule(
              "(name:*" + word + "* OR kind:audio) -" + digits,
              (file, name) ->
                  (name.contains(word) || name.endsWith(".mp3")) && !hasNumber(file, name, digits));
      default -> createCaptureDateRule(LocalDate.of(2010, 1, 1).plusMonths(random.nextInt(150)));
    };
  }

  /** Returns whether {@code digits} is part of {@code name}, or a word of a directory's name. */
  private static boolean hasNumber(ListedFile file, String name, String digits) {
    return name.contains(digits)
        || (file.path().contains(digits)
            && file.path().matches(".*[/ _.(-]" + digits + "([ _.)-].*)?/.*"));
  }

  private CheckedRule createCaptureDateRule(LocalDate firstDay) {
    LocalDate lastDay = firstDay.plusYears(1).minusDays(1);
    long startSeconds = firstDay.atStartOfDay().toEpochSecond(ZoneOffset.UTC);
    long endSeconds = lastDay.plusDays(1).atStartOfDay().toEpochSecond(ZoneOffset.UTC);
    return new CheckedRule(
        "device:nas kind:photo taken:" + firstDay + ".." + lastDay,
        (file, _) -> {
          Long takenSeconds = nasPhotoTakenSeconds.get(file.path());
          return takenSeconds != null && takenSeconds >= startSeconds && takenSeconds < endSeconds;
        });
  }

  private void loadCaptureDates() {
    BenchDevice nas = household.getNas();
    VolumeModel model = nas.volume().getModel();
    model.forEachFile(file -> {
      if (file.kind() == FileKind.PHOTO) {
        nasPhotoTakenSeconds.put(
            nas.plan().getTreePath() + model.getFilePath(file), file.takenSeconds());
      }
    });
  }

  private void checkAnswers() {
    loadCaptureDates();
    long[] expectedCounts = new long[rules.size()];
    household
        .getExpectedListing()
        .forEachFile(file -> {
          String path = file.path();
          String name = path.substring(path.lastIndexOf('/') + 1).toLowerCase(Locale.ROOT);
          for (int index = 0; index < expectedCounts.length; index++) {
            expectedCounts[index] += rules.get(index).predicate().test(file, name) ? 1 : 0;
          }
        });
    for (Answer answer : answers) {
      if (answer.totalCount() != expectedCounts[answer.ruleIndex()]) {
        throw new HarnessException(
            "%s counts %d files for the rule %s, but the ground truth has %d"
                .formatted(
                    answer.deviceName(),
                    answer.totalCount(),
                    rules.get(answer.ruleIndex()).text(),
                    expectedCounts[answer.ruleIndex()]));
      }
    }
  }
}
