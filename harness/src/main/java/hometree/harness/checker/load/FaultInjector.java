package hometree.harness.checker.load;

import hometree.harness.Concurrency;
import hometree.harness.Directories;
import hometree.harness.HarnessException;
import hometree.harness.checker.history.Event;
import hometree.harness.checker.history.Event.Fault;
import hometree.harness.client.ApiResponse;
import hometree.harness.client.DeviceStatus;
import hometree.harness.process.DeviceProcess;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;

/** Injects and repairs the faults of one device, independently of those of the others. */
final class FaultInjector {
  private enum Kind {
    KILL,
    FREEZE,
    CUT_OFF,
    CUT_OFF_AND_KILL,
    RESTART,
    RESTORE,
    RESTORE_CUT_OFF,
    WIPE
  }

  private static final Duration JOIN_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration SPARSE_FAULT_INTERVAL = Duration.ofSeconds(8);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);

  private final CheckedDevice device;
  private final DeviceProcess process;
  private final List<CheckedDevice> devices;
  private final Semaphore rollbackPermit;
  private final Random random;

  /** {@code rollbackPermit} keeps a rollback from destroying the only record of an enrolment. */
  FaultInjector(CheckedDevice device, List<CheckedDevice> devices, Semaphore rollbackPermit) {
    this.device = device;
    this.devices = devices;
    this.rollbackPermit = rollbackPermit;
    process = device.getProcess();
    random = device.plan.createRandom(device.index, "fault");
  }

  /** The devices take turns through one shuffled list, so a short run has many kinds of fault. */
  void injectFaults(BooleanSupplier isRunning, FaultDensity density, Semaphore faultPermits) {
    List<Kind> kinds = new ArrayList<>(List.of(Kind.values()));
    for (int turn = device.index; ; turn += devices.size()) {
      kinds.sort(Comparator.naturalOrder());
      Collections.shuffle(kinds, device.plan.createRandom(turn / kinds.size(), "fault order"));
      sleepBetween(1_000, 4_000);
      faultPermits.acquireUninterruptibly();
      try {
        if (!isRunning.getAsBoolean()) {
          return;
        }
        device.restartIfExited();
        injectFault(kinds.get(turn % kinds.size()));
        if (density == FaultDensity.SPARSE && isRunning.getAsBoolean()) {
          Concurrency.sleep(SPARSE_FAULT_INTERVAL);
        }
      } finally {
        faultPermits.release();
      }
    }
  }

  private void injectFault(Kind kind) {
    long startMicros = Event.getCurrentMicros();
    switch (kind) {
      case KILL -> killAndStart();
      case FREEZE -> freezeDuring(() -> sleepBetween(500, 6_000));
      case CUT_OFF -> cutOffDuring(() -> sleepBetween(1_000, 5_000));
      case CUT_OFF_AND_KILL ->
          cutOffDuring(() -> {
            sleepBetween(500, 2_000);
            killAndStart();
            sleepBetween(500, 2_000);
          });
      case RESTART -> process.restart();
      case RESTORE -> restoreBackup(false);
      case RESTORE_CUT_OFF -> restoreBackup(true);
      case WIPE -> wipeAndJoin();
    }
    device.recorder.recordEvent(
        new Fault(device.index, kind.name(), false, startMicros, Event.getCurrentMicros()));
  }

  private void killAndStart() {
    process.kill();
    sleepBetween(0, 1_500);
    process.start();
  }

  private void freezeDuring(Runnable action) {
    long startMicros = Event.getCurrentMicros();
    process.freeze();
    action.run();
    process.unfreeze();
    device.recorder.recordEvent(
        new Fault(device.index, "SIGSTOP", true, startMicros, Event.getCurrentMicros()));
  }

  private void cutOffDuring(Runnable action) {
    process.getClient().pauseSync();
    action.run();
    process.getClient().resumeSync();
  }

  /** With {@code startsCutOff}, the restored device writes without knowing of the rollback. */
  private void restoreBackup(boolean startsCutOff) {
    Path backup = process.getHomeDirectory().resolveSibling("backup");
    if (startsCutOff) {
      process.getClient().pauseSync();
    }
    long backupMicros = Event.getCurrentMicros();
    freezeDuring(() -> {
      // The signal stops the threads asynchronously.
      sleepBetween(100, 200);
      process.backUpState(backup);
    });
    process.getClient().resumeSync();
    sleepBetween(1_000, 3_000);
    rollbackPermit.acquireUninterruptibly();
    try {
      maybeCutOff();
      device.rollBackState(backupMicros, () -> process.restoreState(backup));
      process.start();
    } finally {
      rollbackPermit.release();
    }
    Directories.deleteRecursively(backup);
    sleepBetween(0, startsCutOff ? 4_000 : 0);
    process.getClient().resumeSync();
  }

  /** Follows the documented procedure: join, add the same volume, retire the old member. */
  private void wipeAndJoin() {
    rollbackPermit.acquireUninterruptibly();
    try {
      maybeCutOff();
      String oldId =
          process
              .getClient()
              .sendGet("/v1/status")
              .requireSuccess()
              .parseJson()
              .required("device_id")
              .asText();
      long wipeMicros = Event.getCurrentMicros();
      device.rollBackState(0, process::wipeState);
      retryStep(
          device,
          "join",
          () -> {
            CheckedDevice inviter =
                devices.get((device.index + random.nextInt(1, devices.size())) % devices.size());
            ApiResponse invitation =
                inviter.getClient().sendRequest("POST", "/v1/invitations", null);
            if (invitation.getStatusCode() == HttpURLConnection.HTTP_UNAVAILABLE
                && areAllPeersRecovering()) {
              // They may be waiting for the wiped disk, and cannot invite until it is retired.
              inviter
                  .getClient()
                  .sendRequest("POST", "/v1/devices/retire?allow_stale=true&device=" + oldId, null)
                  .requireSuccess();
            }
            String code = invitation.requireSuccess().parseJson().path("code").asText();
            process.runCommand("join", code, "--name", process.getName()).requireSuccess();
          });
      process.start();
      attachVolume(device, wipeMicros);
      retireOldMember(device, oldId);
      Set<String> metPeers = new HashSet<>();
      Concurrency.waitUntil(
          process + " to meet every peer",
          JOIN_TIMEOUT,
          () -> {
            process.getClient().getStatus().peers().stream()
                .filter(DeviceStatus.Peer::connected)
                .forEach(peer -> metPeers.add(peer.name()));
            return metPeers.size() >= devices.size() - 1;
          });
    } finally {
      rollbackPermit.release();
    }
  }

  private boolean areAllPeersRecovering() {
    return devices.stream()
        .filter(other -> other.index != device.index)
        .noneMatch(other -> other.getClient().getStatus().isReady());
  }

  static void attachVolume(CheckedDevice device, long wipeMicros) {
    retryStep(device, "add its volume", device::addVolume);
    device.recorder.recordEvent(
        new Fault(
            device.index, Fault.VOLUME_DETACHED, false, wipeMicros, Event.getCurrentMicros()));
  }

  static void retireOldMember(CheckedDevice device, String nameOrId) {
    String target = "/v1/devices/retire?device=" + nameOrId;
    retryStep(
        device,
        "retire its old member",
        () -> device.getClient().sendRequest("POST", target, null).requireSuccess());
  }

  /** Half of the rollbacks destroy acknowledged writes that no other device has. */
  private void maybeCutOff() {
    if (random.nextBoolean()) {
      process.getClient().pauseSync();
      sleepBetween(200, 1_000);
    }
  }

  static void retryStep(CheckedDevice device, String description, Runnable step) {
    AtomicReference<String> lastFailure = new AtomicReference<>("");
    Concurrency.waitUntil(
        () -> device.getProcess() + " to " + description + ": " + lastFailure.get(),
        JOIN_TIMEOUT,
        RETRY_INTERVAL,
        () -> {
          try {
            step.run();
            return true;
          } catch (HarnessException | UncheckedIOException e) {
            lastFailure.set(e.toString());
            return false;
          }
        });
  }

  private void sleepBetween(int minMillis, int maxMillis) {
    Concurrency.sleep(Duration.ofMillis(random.nextInt(minMillis, maxMillis + 1)));
  }
}
