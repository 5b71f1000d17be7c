package hometree.harness.bench.scenario;

import static hometree.harness.bench.household.DeviceLimits.PHONE_MEGABITS_PER_SECOND;

import com.fasterxml.jackson.databind.node.ObjectNode;
import hometree.harness.Concurrency;
import hometree.harness.Directories;
import hometree.harness.Json;
import hometree.harness.Stopwatch;
import hometree.harness.bench.household.BenchContext;
import hometree.harness.bench.household.BenchDevice;
import hometree.harness.bench.household.BenchHousehold;
import hometree.harness.bench.load.ContentReaders;
import hometree.harness.process.DeviceProcess;
import java.nio.file.Path;
import java.time.Duration;

/**
 * P4: from the start of a phone that was restored from a backup until it has rescanned its disk and
 * all devices agree. The peers have trimmed their logs, and readers saturate every phone's link.
 */
final class RestoredPhoneScenario {
  /** One file in this many changes on every disk after the backup. */
  private static final int CHURN_DIVISOR = 6;

  /** Lets every device write a checkpoint and trim its log; the API reports neither. */
  private static final Duration COMPACTION_DELAY = Duration.ofSeconds(25);

  private static final int READERS_PER_DIRECTION = 3;

  private final BenchContext context;
  private final BenchHousehold household;
  private final DeviceProcess phone;
  private final Path backupDirectory;

  RestoredPhoneScenario(BenchContext context) {
    this.context = context;
    household = context.getHousehold();
    phone = household.getPhone().process();
    backupDirectory = context.getDirectory().resolve("phone-backup");
  }

  ObjectNode runRounds() {
    phone.stop();
    Directories.deleteRecursively(backupDirectory);
    phone.backUpState(backupDirectory);
    phone.start();
    phone.waitUntilReady();
    Concurrency.runInParallel(household.getDevices(), RestoredPhoneScenario::changeFiles);
    household.waitUntilIdle();
    Concurrency.sleep(COMPACTION_DELAY);
    context.getLimits().limitLinks(household.listPhoneProcesses(), PHONE_MEGABITS_PER_SECOND);
    try (ContentReaders readers = new ContentReaders()) {
      for (BenchDevice device : household.getDevices()) {
        if (device.isPhone()) {
          readers.addReaders(household.getLaptop(), device, READERS_PER_DIRECTION);
          readers.addReaders(device, household.getNas(), READERS_PER_DIRECTION);
        }
      }
      return Rounds.repeatRound(context, "p4", this::runRound);
    } finally {
      context.getLimits().limitLinks(household.listPhoneProcesses(), 0);
      Directories.deleteRecursively(backupDirectory);
    }
  }

  private static void changeFiles(BenchDevice device) {
    device.volume().applyChurn(device.plan().volume().fileCount() / CHURN_DIVISOR);
    device.getClient().rescanVolumes();
  }

  private ObjectNode runRound() {
    phone.restoreState(backupDirectory);
    Stopwatch stopwatch = new Stopwatch();
    phone.start();
    phone.waitUntilReady();
    ObjectNode figures = Json.createObject().put("ready_seconds", stopwatch.getSeconds());
    phone.getClient().rescanVolumes();
    figures.put("rescanned_seconds", stopwatch.getSeconds());
    household.waitUntilIdle();
    return figures.put(Rounds.SECONDS, stopwatch.getSeconds());
  }
}
