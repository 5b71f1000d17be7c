package hometree.harness.checker.load;

import hometree.harness.Concurrency;
import hometree.harness.Json;
import hometree.harness.checker.history.Event;
import hometree.harness.checker.history.Event.Attempt;
import hometree.harness.checker.history.Event.Fault;
import hometree.harness.checker.history.Event.FinalState;
import hometree.harness.checker.history.Event.Rollback;
import hometree.harness.checker.history.Event.Setup;
import hometree.harness.checker.history.History;
import hometree.harness.process.ChildProcesses;
import hometree.harness.process.DeviceProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One process's part of a run on separate machines: from its start to the end or a power loss. */
public final class MachineRun {
  /** The promised 60 s, and 40 s in case another machine was restarted after the load's end. */
  private static final Duration OBSERVATION_TIME = Duration.ofSeconds(100);

  /** After every device's metadata: the first read after a wipe can make a new content version. */
  private static final Duration CONTENT_TIME = OBSERVATION_TIME.plusSeconds(20);

  /** The slower devices are still reading from this one after it has finished. */
  private static final Duration EXIT_TIME = CONTENT_TIME.plusSeconds(75);

  private static final Duration SCAN_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration FREEZE_DELAY = Duration.ofMillis(100);

  /** What a restarted process needs, and a recovering device would refuse to tell it. */
  record SavedSetup(Map<String, String> slotIds, long backupMicros) {}

  private final CheckedDevice device;
  private final DeviceProcess process;
  private final History earlier;
  private final Instant start;
  private final Instant end;
  private final Load load;
  private final SyntheticFiles syntheticFiles;
  private final boolean hasSyntheticFiles;
  private final Path backupDirectory;
  private final Path setupFile;

  /** Continues after the {@code earlier} history of this machine. */
  public MachineRun(CheckedDevice device, History earlier, Instant start) {
    this.device = device;
    this.earlier = earlier;
    this.start = start;
    end = start.plusSeconds(device.plan.seconds());
    process = device.getProcess();
    load = new Load(List.of(device), start.getEpochSecond() * 1_000_000);
    syntheticFiles = new SyntheticFiles(device);
    hasSyntheticFiles = device.plan.syntheticFileCount() > 0;
    backupDirectory = process.getHomeDirectory().resolveSibling("backup");
    setupFile = process.getHomeDirectory().resolveSibling("setup.json");
    device.setIncarnation(earlier.listEvents(Rollback.class).size());
  }

  public void restoreBackup() {
    long startMicros = Event.getCurrentMicros();
    device.rollBackState(readSetup().backupMicros(), () -> process.restoreState(backupDirectory));
    syncDisks();
    recordFault("RESTORE", startMicros);
  }

  /** Power must not fail again until the history has the fault {@code WIPE}. */
  public void wipeAndJoin(String invitation) {
    long wipeMicros = Event.getCurrentMicros();
    device.rollBackState(0, process::wipeState);
    FaultInjector.retryStep(
        device,
        "join",
        () -> process.runCommand("join", invitation, "--name", process.getName()).requireSuccess());
    // The writer waits, because a rescan of a volume that is not attached is an error.
    load.addTask(() -> {
      device.incarnationLock.lock();
      try {
        FaultInjector.attachVolume(device, wipeMicros);
      } finally {
        device.incarnationLock.unlock();
      }
      if (hasSyntheticFiles) {
        FaultInjector.retryStep(device, "add its synthetic volume", syntheticFiles::addVolume);
      }
      FaultInjector.retireOldMember(device, process.getName() + "-old");
      recordFault("WIPE", wipeMicros);
    });
  }

  /**
   * Sets the device up unless an earlier process did, runs the load and records the final state.
   */
  public void driveDevice(@Nullable MountClient mount) {
    long startMicros = Event.getCurrentMicros();
    process.start();
    if (earlier.listEvents(Setup.class).isEmpty()) {
      setUpDevice();
    } else {
      recordFault(Fault.EXTERNAL_KILL, startMicros);
      device.getSlotIds().putAll(readSetup().slotIds());
    }
    if (mount != null) {
      load.addMountClients(mount);
    }
    // Starting the process ends a fault; the time that it needs to recover counts towards P4.
    device.recordStop(Math.max(startMicros, end.getEpochSecond() * 1_000_000));
    Concurrency.sleepUntil(start);
    StatusMonitor monitor = new StatusMonitor(device, end);
    Runnable observation =
        () -> {
          try {
            load.runClients(earlier.listEvents(Attempt.class), FaultDensity.NONE);
            recordFinalState(monitor);
          } finally {
            monitor.stopPolling();
          }
        };
    Concurrency.runInParallel(List.of(observation, monitor::pollUntilStopped), Runnable::run);
    Concurrency.sleepUntil(end.plus(EXIT_TIME));
  }

  /** {@code monitor} runs until the first page has fixed the synthetic listing's snapshot. */
  private void recordFinalState(StatusMonitor monitor) {
    FinalState metadata =
        FinalStateReader.readLastMetadata(device, monitor, end.plus(OBSERVATION_TIME));
    Runnable listing =
        hasSyntheticFiles
            ? () -> syntheticFiles.recordListing(monitor::stopPolling)
            : monitor::stopPolling;
    Runnable contentReads =
        () -> {
          Concurrency.sleepUntil(end.plus(CONTENT_TIME));
          device.recorder.recordEvent(FinalStateReader.addContent(device, metadata));
        };
    Concurrency.runInParallel(List.of(listing, contentReads), Runnable::run);
  }

  private void setUpDevice() {
    if (hasSyntheticFiles) {
      process.waitUntilReady();
      syntheticFiles.openVolume();
      syntheticFiles.addVolume();
    }
    device.setUpVolume();
    process.waitUntilScanned(SCAN_TIMEOUT);
    device.loadSlotIds();
    long backupMicros = Event.getCurrentMicros();
    process.freeze();
    // The signal stops the threads asynchronously.
    Concurrency.sleep(FREEZE_DELAY);
    process.backUpState(backupDirectory);
    process.unfreeze();
    try {
      Files.write(setupFile, Json.encode(new SavedSetup(device.getSlotIds(), backupMicros)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (hasSyntheticFiles) {
      syntheticFiles.changeFiles();
      // If power fails first, the scan at the next start finds the changes.
      load.addTask(() -> {
        Concurrency.sleepUntil(
            start.plusSeconds(
                (long) device.plan.seconds() * device.index / device.plan.deviceCount() / 2));
        device.tryRequests(
            "rescan",
            false,
            () ->
                process
                    .getClient()
                    .sendRequest(
                        "POST", "/v1/volumes/rescan?volume=" + Plan.SYNTHETIC_VOLUME_NAME, null)
                    .requireSuccess());
      });
    }
    syncDisks();
    device.recordSetup();
  }

  private void recordFault(String kind, long startMicros) {
    device.recorder.recordEvent(
        new Fault(device.index, kind, false, startMicros, Event.getCurrentMicros()));
  }

  private SavedSetup readSetup() {
    try {
      return Json.decode(Files.readAllBytes(setupFile), SavedSetup.class);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Keeps a power loss from undoing the checker's own writes. */
  private void syncDisks() {
    ChildProcesses.runCommand(
            new ProcessBuilder("sync", "--file-system", backupDirectory.toString()))
        .requireSuccess();
  }
}
