package hometree.harness.bench.clients;

import com.fasterxml.jackson.databind.node.ObjectNode;
import hometree.harness.Directories;
import hometree.harness.Json;
import hometree.harness.bench.household.BenchContext;
import hometree.harness.bench.household.BenchHousehold;
import hometree.harness.process.ChildProcesses;
import hometree.harness.process.DeviceProcess;
import hometree.harness.process.LocalHousehold;
import hometree.harness.workload.DeviceClass;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;

/**
 * Times every client feature as a user runs it, each as a new process. The laptop is the client and
 * the NAS owns the files.
 */
public final class ClientScenario {
  private final BenchContext context;
  private final BenchHousehold household;
  private final Path workDirectory = Directories.createTemporary("hometree-clients-");
  private final FeatureTimes times = new FeatureTimes();

  public ClientScenario(BenchContext context) {
    this.context = context;
    this.household = context.getHousehold();
    ChildProcesses.deleteAtExit(workDirectory);
  }

  public ObjectNode runRounds() {
    LargestDirectory largest = LargestDirectory.findOnDevice(household.getNas());
    try {
      timeOfflineFeatures(largest);
      for (int round = 1; round <= context.getSettings().roundCount; round++) {
        context.reportProgress("clients: transfers and bundles, round " + round);
        new TransferRound(household, workDirectory, times).timeFeatures();
        timeBundle();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Json.createObject()
        .put("largest_directory_entry_count", largest.entryCount())
        .set("features", times.summarizeTimes());
  }

  private void timeOfflineFeatures(LargestDirectory largest) throws IOException {
    DeviceProcess laptop = household.getLaptop().process();
    try (SampleFiles files = SampleFiles.createFiles(household)) {
      laptop.getClient().pauseSync();
      for (int roundIndex = 0; roundIndex < context.getSettings().roundCount; roundIndex++) {
        context.reportProgress("clients: cut off, round " + (roundIndex + 1));
        new OfflineRound(laptop, files, largest, workDirectory, times).timeFeatures(roundIndex);
      }
      laptop.getClient().resumeSync();
    }
  }

  /** Fills a new computer from a complete bundle, while no other device is reachable. */
  private void timeBundle() {
    household.waitUntilIdle();
    DeviceProcess nas = household.getNas().process();
    String name = household.createUniqueLabel("desktop");
    DeviceProcess desktop =
        household
            .getProcesses()
            .registerDevice(context.getLimits().createSpec(name, DeviceClass.DESKTOP));
    LocalHousehold.enrolDevice(desktop, nas);
    household.getDevices().forEach(device -> device.getClient().pauseSync());
    desktop.start();
    String bundle = workDirectory.resolve("all.bundle").toString();
    times.timeCommand("bundle_export_all", nas, "bundle", "export", "--all", "--force", bundle);
    times.timeCommand("bundle_import_all", desktop, "bundle", "import", bundle);
    FeatureTimes.requireEqual(
        "the file count after the import",
        household.countExpectedFiles(),
        desktop.getClient().getStatus().fileCount());
    household.getProcesses().removeDevice(desktop);
    Directories.deleteRecursively(desktop.getHomeDirectory());
    nas.runCommand("device", "retire", name).requireSuccess();
    household.getDevices().forEach(device -> device.getClient().resumeSync());
    household.waitUntilIdle();
  }
}
