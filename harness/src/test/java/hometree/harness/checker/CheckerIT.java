package hometree.harness.checker;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.harness.checker.check.Report;
import hometree.harness.checker.files.ProcessHousehold;
import hometree.harness.checker.load.FaultDensity;
import hometree.harness.checker.load.Plan;
import hometree.harness.identity.Promise;
import hometree.testing.RequiresPrograms;
import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumSet;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Tag("deadline")
class CheckerIT {
  @Test
  void annotationsFollowFilesOfRealProcesses(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
    assertThat(ProcessHousehold.runScenario(2, 1, EnumSet.allOf(Promise.class), directory))
        .containsKeys("acknowledged annotations", "checked annotation states", "copies checked");
  }

  @Test
  void promisesHoldUnderLoadAndFaults(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
    checkPromises(/* blocksDisks= */ false, directory);
  }

  @Test
  @RequiresPrograms({"mergerfs", "fusermount3"})
  void promisesHoldWhileDisksBlock(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
    checkPromises(/* blocksDisks= */ true, directory);
  }

  private static void checkPromises(boolean blocksDisks, Path directory) {
    Report report =
        LocalRun.checkPlan(
            new Plan(1, 3, 20, 0, Plan.DEFAULT_NOTE_BYTES),
            directory,
            FaultDensity.DENSE,
            blocksDisks);

    assertThat(report.getViolatedPromises()).as("%s%n%s", directory, report).isEmpty();
    // A run that observed nothing would pass too.
    for (String count :
        new String[] {
          "writes that must survive",
          "listings with several pages",
          "sessions on several devices",
          "reads of remote files",
          "rollbacks"
        }) {
      assertThat(report.getCount(count)).as("%s in%n%s", count, report).isPositive();
    }
  }
}
