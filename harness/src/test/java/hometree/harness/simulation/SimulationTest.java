package hometree.harness.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import hometree.harness.identity.Promise;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class SimulationTest {
  private static final Logger PRODUCT_LOG = Logger.getLogger("hometree");

  private static final Set<Promise> PROMISES = EnumSet.allOf(Promise.class);

  @BeforeAll
  static void silenceExpectedErrors() {
    PRODUCT_LOG.setLevel(Level.OFF);
  }

  @AfterAll
  static void restoreLogging() {
    PRODUCT_LOG.setLevel(null);
  }

  private static Map<String, Long> runSeeds(Scenario scenario, int seedCount) {
    Map<String, Long> totals = new ConcurrentHashMap<>();
    LongStream.range(0, seedCount)
        .parallel()
        .forEach(seed -> {
          try {
            scenario
                .runSeed(seed, PROMISES)
                .forEach((name, count) -> totals.merge(name, count, Long::sum));
          } catch (AssertionError | RuntimeException e) {
            throw new AssertionError("replay with: ./hometree simulate " + seed + " 1", e);
          }
        });
    return totals;
  }

  @Test
  void annotationsFollowFilesOnTheFixedSeeds() {
    assertThat(runSeeds(Scenario.FILES, 60))
        .extractingByKeys(
            "action: move between devices",
            "action: save with backup~",
            "action: restore from the trash",
            "action: branch restores",
            "action: reinstall",
            "action: attach",
            "annotations followed without the inode",
            "missing entries",
            "copies checked",
            "complete reads",
            "refused reads",
            "steps between a scanner's system calls")
        .allSatisfy(count -> assertThat(count).isPositive());
  }

  @Test
  void blockedDiskDelaysNoOtherOnTheFixedSeeds() {
    assertThat(runSeeds(Scenario.BLOCKED_DISKS, 20))
        .containsKeys("blocked disks", "rescans beside a blocked disk");
  }

  @Test
  void annotationsAndIdsSurviveMovedAndSwappedDisksOnTheFixedSeeds() {
    assertThat(runSeeds(Scenario.DISKS, 60))
        .extractingByKeys(
            "action: move a drive",
            "action: swap a disk",
            "action: unmount a disk",
            "action: overwrite, keeping size and mtime",
            "stable IDs")
        .allSatisfy(count -> assertThat(count).isPositive());
  }

  @Test
  void annotationsFollowFilesOnDisksWithGenerationsOnTheFixedSeeds() {
    assertThat(runSeeds(Scenario.GENERATIONS, 15)).containsKey("annotations followed on one inode");
  }

  @Test
  void otherClocksChangeNothingOnTheFixedSeeds() {
    assertThat(runSeeds(Scenario.CLOCKS, 10).get("tagged entries compared")).isPositive();
  }

  /** Skew changed the match of an empty directory, of old copies, and of backups. */
  @ParameterizedTest
  @ValueSource(longs = {17, 224, 281, 767, 222000013, 222000224})
  void otherClocksChangeNothingOnAFormerlyFailingSeed(long seed) {
    assertThatCode(() -> Scenario.CLOCKS.runSeed(seed, PROMISES)).doesNotThrowAnyException();
  }

  @Test
  void promisesHoldOnTheFixedSeeds() {
    assertThat(runSeeds(Scenario.RECORDS, 100))
        .containsKeys(
            "damaged indexes repaired",
            "whole transfers into a new index",
            "partial transfers",
            "transfers resumed on another checkpoint",
            "images loaded",
            "images rejected",
            "fault: restore",
            "fault: clone",
            "fault: damage",
            "fault: full_disk");
  }

  @Test
  void editsOfPhonesCountOnceOnTheFixedSeeds() {
    assertThat(runSeeds(Scenario.PHONES, 60))
        .containsKeys(
            "edits applied by a further member",
            "delayed requests",
            "changed albums",
            "killed browsers",
            "redelivered edits");
  }

  /** It showed a replaced note: see journal/phone-edits-after-restore.md. */
  @Test
  void olderEditThatSupersedesADuplicateRevealsNoReplacedNote() {
    assertThat(Scenario.PHONES.runSeed(5157, PROMISES)).containsKey("killed browsers");
  }

  /** On commit 36c0bc8c this seed loops over a damaged hash table. */
  @Test
  void damagedHashTableIsRebuilt() {
    assertThatCode(() ->
            SeedTimeout.runWithTimeout(
                Duration.ofMinutes(5), () -> Scenario.FILES.runSeed(61004440, PROMISES)))
        .doesNotThrowAnyException();
  }

  /**
   * A rotated file returns from the trash: see journal/bugs/oracle-keeps-link-on-reused-name.md.
   */
  @Test
  void annotationsReturnToAFileThatWasTakenForSaved() {
    assertThatCode(() -> Scenario.FILES.runSeed(61002506, PROMISES)).doesNotThrowAnyException();
  }

  /** These fail on commit 54846531: see journal/rare-identity-failures.md. */
  @ParameterizedTest
  @CsvSource({"FILES, 156201071", "DISKS, 500167", "DISKS, 170002508"})
  void annotationsFollowEntriesOnAFormerlyFailingSeed(Scenario scenario, long seed) {
    assertThatCode(() -> scenario.runSeed(seed, PROMISES)).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @EnumSource
  void aSeedReplaysExactly(Scenario scenario) {
    for (long seed = 1000; seed < 1005; seed++) {
      assertThat(scenario.runSeed(seed, PROMISES)).isEqualTo(scenario.runSeed(seed, PROMISES));
    }
  }
}
