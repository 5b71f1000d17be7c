package hometree.harness;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.harness.process.CommandResult;
import hometree.harness.process.DeviceProcess;
import hometree.harness.process.LocalHousehold;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SyncWaitIT {
  @Test
  void failsAfterARestoreUntilTheLossIsAccepted(@TempDir Path directory) {
    try (LocalHousehold household = LocalHousehold.start(directory, "desktop", "laptop")) {
      DeviceProcess desktop = household.getDevice("desktop");
      DeviceProcess laptop = household.getDevice("laptop");
      desktop.getClient().pauseSync();
      laptop.stop();
      laptop.backUpState(directory.resolve("backup"));
      laptop.start();
      assertThat(laptop.runCommand("folder", "create", "/Unsynced").exitCode()).isZero();
      laptop.stop();
      laptop.restoreState(directory.resolve("backup"));
      desktop.getClient().resumeSync();
      laptop.start();

      CommandResult result = laptop.runCommand("sync", "wait");
      assertThat(result.exitCode()).isOne();
      assertThat(result.stderr()).contains("was restored", "accept-stale");
      laptop.runCommand("sync", "accept-stale");
      assertThat(laptop.runCommand("sync", "wait").stdout()).contains("In sync with 1 of 1");
    }
  }
}
