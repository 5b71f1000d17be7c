package hometree.upload;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.scan.disk.VolumePath;
import hometree.testing.KnownIssues;
import hometree.upload.FaultyDisk.Features;
import hometree.upload.Operation.OnConflict;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Fails each disk call of each operation in turn, once or from then on, and then cuts the power.
 * What was acknowledged is there, and what a single failure has refused has changed nothing.
 */
class DiskFailureTest extends HostedVolumeFixture {
  private static final String OLD_ID = "20190714T120000.000Z";
  private static final String OLD = ".hometree/versions/" + OLD_ID + "/";
  private static final String NEW = ".hometree/versions/NEW/";
  private static final String MOVE_ONTO_FILE = "move onto a file";
  private static final String ABSENT = "(absent)";

  /** The only content that an operation may destroy. */
  private static final String UNWANTED = "unwanted version";

  private static final Map<String, String> INITIAL_FILES =
      Map.of(
          "a",
          "first",
          "b",
          "second",
          "same",
          UPLOADED,
          "d/x",
          "third",
          "e/y",
          "fourth",
          OLD + "d/x",
          "old third",
          OLD + "d/gone",
          "deleted",
          OLD + "trash",
          UNWANTED);

  /**
   * One operation on {@link #INITIAL_FILES}.
   *
   * @param effect pairs of a path and its content afterwards
   * @param isAtomic false if it has a step that cannot be undone, so that a refusal need only lose
   *     nothing
   */
  record Scenario(
      String name, Operation operation, List<String> effect, boolean isAtomic, Features features) {
    Scenario(String name, Operation operation, String... effect) {
      this(name, operation, List.of(effect), true, Features.RENAME_MODES);
    }

    Scenario withoutAtomicity() {
      return new Scenario(name, operation, effect, false, features);
    }

    Scenario withFeatures(Features other) {
      return new Scenario(name, operation, effect, isAtomic, other);
    }

    @Override
    public String toString() {
      return name + ", " + features;
    }
  }

  /** Whether "a" had left its name when the last call failed. */
  private volatile boolean wasRenamedAtScan;

  static Stream<Scenario> listScenarios() {
    List<Scenario> renames =
        List.of(
            new Scenario(
                "addition", createWrite("n/m", OnConflict.ADD_SUFFIX, Id.NONE), "n/m", UPLOADED),
            new Scenario("replacement", createReplacement("a"), "a", UPLOADED, NEW + "a", "first"),
            new Scenario(
                MOVE_ONTO_FILE,
                createMove("a", "b"),
                "a",
                ABSENT,
                "b",
                "first",
                NEW + "b",
                "second"));
    Stream<Scenario> others =
        Stream.of(
            new Scenario("equal addition", createWrite("same", OnConflict.ADD_SUFFIX, Id.NONE)),
            new Scenario(
                "new directory",
                new Operation.CreateDirectory(VolumePath.parse("n/m"), true),
                "n/m",
                FaultyDisk.DIRECTORY),
            new Scenario("move", createMove("d/x", "e/x"), "d/x", ABSENT, "e/x", "third"),
            new Scenario(
                "move onto a directory",
                createMove("d", "e"),
                "d",
                ABSENT,
                "d/x",
                ABSENT,
                "e/x",
                "third",
                "e/y",
                ABSENT,
                NEW + "e/y",
                "fourth"),
            new Scenario(
                "copy onto a directory",
                new Operation.Copy(
                    VolumePath.parse("d"), VolumePath.parse("e"), true, true, Id.NONE),
                "e/x",
                "third",
                "e/y",
                ABSENT,
                NEW + "e/y",
                "fourth"),
            new Scenario(
                "deletion",
                new Operation.Delete(VolumePath.parse("a"), Operation.ANY_VERSION),
                "a",
                ABSENT,
                NEW + "a",
                "first"),
            new Scenario(
                "restoration",
                new Operation.RestoreVersion(VolumePath.parse("d"), OLD_ID),
                "d/x",
                "old third",
                "d/gone",
                "deleted",
                NEW + "d/x",
                "third",
                OLD + "d/x",
                ABSENT,
                OLD + "d/gone",
                ABSENT),
            new Scenario(
                    "replacement in another case",
                    createReplacement("A"),
                    "a",
                    ABSENT,
                    "A",
                    UPLOADED,
                    NEW + "a",
                    "first")
                .withoutAtomicity(),
            new Scenario(
                    "deletion of a version",
                    new Operation.DeleteVersion(VolumePath.parse("trash"), OLD_ID),
                    OLD + "trash",
                    ABSENT)
                .withoutAtomicity());
    return Stream.concat(
        Stream.of(Features.values())
            .flatMap(features -> renames.stream().map(rename -> rename.withFeatures(features))),
        others);
  }

  @ParameterizedTest
  @MethodSource("listScenarios")
  void eachDiskCallFailsAndThePowerIsLost(Scenario scenario) throws IOException {
    disk.features = scenario.features();
    boolean isMoveWithoutExchange =
        scenario.name().equals(MOVE_ONTO_FILE) && scenario.features() != Features.RENAME_MODES;
    for (boolean isLasting : List.of(false, true)) {
      resetVolume(INITIAL_FILES);
      Map<String, String> initial = normalizeState(disk.readSyncedState());
      Map<String, String> expected = applyEffect(initial, scenario.effect());
      for (int callIndex = 0; ; callIndex++) {
        List<String> failedCalls = new ArrayList<>();
        List<Optional<Id>> recordIds = listRecordIds();
        HometreeException refusal = executeWithFailure(scenario, callIndex, isLasting, failedCalls);
        String description = "calls from %d: %s; %s".formatted(callIndex, failedCalls, refusal);
        Map<String, String> journaled = normalizeState(disk.readJournaledState());
        Map<String, String> synced = normalizeState(disk.readSyncedState());
        if (refusal == null && !failedCalls.isEmpty() && scenario.name().equals("equal addition")) {
          // A namesake that cannot be read proves nothing, so the upload is stored beside it.
          journaled.remove("same (2)", UPLOADED);
          synced.remove("same (2)", UPLOADED);
        }
        // The next test shows this known issue.
        boolean hasKnownIssue = isMoveWithoutExchange && wasRenamedAtScan;
        if (refusal != null && !isLasting && scenario.isAtomic() && !hasKnownIssue) {
          assertThat(listRecordIds()).as(description).isEqualTo(recordIds);
        }
        if (refusal == null || (!isLasting && scenario.isAtomic())) {
          assertThat(journaled).as(description).isEqualTo(refusal == null ? expected : initial);
          assertThat(synced).as(description).isEqualTo(journaled);
        } else {
          assertNothingLost(description, initial, expected, journaled);
        }
        if (failedCalls.isEmpty()) {
          assertThat(refusal).isNull();
          assertThat(callIndex).isGreaterThan(10);
          break;
        }
        if (refusal == null
            || !recordIds.equals(listRecordIds())
            || !journaled.equals(initial)
            || !synced.equals(initial)) {
          resetVolume(INITIAL_FILES);
        }
      }
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"HARD_LINKS", "NONE"})
  void refusedMoveOntoAFileKeepsBothIdsWithoutAnExchange(Features features) throws IOException {
    disk.features = features;
    Scenario scenario = new Scenario(MOVE_ONTO_FILE, createMove("a", "b"));
    List<String> callsThatChangedIds = new ArrayList<>();
    for (int callIndex = 0; callsThatChangedIds.isEmpty(); callIndex++) {
      resetVolume(INITIAL_FILES);
      List<String> failedCalls = new ArrayList<>();
      List<Optional<Id>> recordIds = listRecordIds();
      HometreeException refusal =
          executeWithFailure(scenario, callIndex, /* isLasting= */ false, failedCalls);
      if (failedCalls.isEmpty()) {
        break;
      }
      if (refusal != null && !recordIds.equals(listRecordIds())) {
        callsThatChangedIds.addAll(failedCalls);
      }
    }

    KnownIssues.expectFailure(
        "IDs have changed", () -> assertThat(callsThatChangedIds).as("IDs have changed").isEmpty());
  }

  private @Nullable HometreeException executeWithFailure(
      Scenario scenario, int callIndex, boolean isLasting, List<String> failedCalls) {
    AtomicInteger callCount = new AtomicInteger();
    disk.interceptor =
        name -> {
          int index = callCount.getAndIncrement();
          if (index == callIndex || (isLasting && index > callIndex)) {
            failedCalls.add(name);
            if (!isLasting) {
              // The worst moment for a scan is just before the reversal.
              wasRenamedAtScan = !Files.exists(root.resolve("a"));
              host.volumes().rescanAll();
            }
            throw new IOException("Input/output error");
          }
        };
    try {
      execute(scenario.operation());
      return null;
    } catch (HometreeException refusal) {
      return refusal;
    }
  }

  private List<Optional<Id>> listRecordIds() {
    VolumeRecords records = host.readRecords();
    return INITIAL_FILES.keySet().stream()
        .map(path ->
            Optional.ofNullable(records.findEntry(VolumePath.parse(path)))
                .map(entry -> entry.key().subject()))
        .toList();
  }

  /** Every content still has a name or is a version, and no name has a partial file. */
  private static void assertNothingLost(
      String description,
      Map<String, String> initial,
      Map<String, String> expected,
      Map<String, String> actual) {
    Set<String> contents = new HashSet<>(initial.values());
    assertThat(actual.values()).as(description).isSubsetOf(contents);
    contents.remove(UNWANTED);
    assertThat(actual.values()).as(description).containsAll(contents);
    initial.forEach((path, content) -> {
      if (content.equals(expected.get(path))) {
        // A directory that is replaced leaves before its successor arrives.
        assertThat(actual.getOrDefault(path, FaultyDisk.DIRECTORY))
            .as(description)
            .isEqualTo(content);
      }
    });
  }

  private static Operation createReplacement(String path) {
    return createWrite(path, OnConflict.REPLACE, Id.NONE);
  }

  private static Map<String, String> applyEffect(Map<String, String> state, List<String> effect) {
    Map<String, String> result = new TreeMap<>(state);
    for (int index = 0; index < effect.size(); index += 2) {
      String path = effect.get(index);
      result.put(path, effect.get(index + 1));
      if (path.startsWith("n/")) {
        result.put("n", FaultyDisk.DIRECTORY);
      }
    }
    result.values().removeIf(ABSENT::equals);
    return result;
  }

  /** Drops the directories of the versions, which nothing lists, and names a new version NEW. */
  private static Map<String, String> normalizeState(Map<String, String> state) {
    Map<String, String> result = new TreeMap<>();
    state.forEach((path, content) -> {
      if (!path.startsWith(".hometree") || !content.equals(FaultyDisk.DIRECTORY)) {
        result.put(
            path.startsWith(OLD) ? path : path.replaceFirst("^\\.hometree/versions/[^/]+/", NEW),
            content);
      }
    });
    return result;
  }
}
