package hometree.harness.simulation;

import static hometree.harness.simulation.EventQueue.MILLISECOND;
import static hometree.harness.simulation.EventQueue.SECOND;

import hometree.harness.InvariantViolation;
import hometree.harness.identity.Disks;
import hometree.harness.identity.Drives;
import hometree.harness.identity.FaultListener;
import hometree.harness.identity.IdentityScenario;
import hometree.harness.identity.Promise;
import hometree.harness.identity.RollbackBudget;
import hometree.harness.identity.TestedHousehold;
import hometree.harness.simulation.FaultInjector.Fault;
import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.RecordKey;
import hometree.runtime.DiskQueue;
import hometree.scan.disk.VolumePath;
import hometree.scan.status.VolumeStatus;
import hometree.scan.volume.VolumeRegistrar;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs an {@link IdentityScenario} on simulated machines. */
final class SimulatedHousehold implements TestedHousehold, Drives {
  private static final Logger logger = LoggerFactory.getLogger(SimulatedHousehold.class);
  private static final long MAX_SKEW_MILLIS = Duration.ofHours(3).toMillis();
  private static final long STEP_MICROS = 250 * MILLISECOND;
  private static final long REQUEST_TIMEOUT_MICROS = 60 * SECOND;
  private static final long PROBLEM_RETRY_MICROS = 10 * SECOND;
  private static final List<Long> MAX_SLEEP_MICROS =
      List.of(2 * MILLISECOND, 40 * MILLISECOND, 400 * MILLISECOND, 3 * SECOND);

  /** The other scenario checks the records in every state. */
  private static final int STATES_PER_RECORD_CHECK = 20;

  private final World world;
  private final FaultInjector faults;
  private final SimulatedDisks disks;
  private final Map<Integer, SimulatedDevice> devices = new HashMap<>();
  private final Set<String> attachedVolumes = new TreeSet<>();
  private final RollbackBudget rollbacks = new RollbackBudget();
  private final boolean hasDrives;
  private long healedAtMicros;

  /**
   * Set if the schedule must not affect the disks: it draws their kinds, and actions are atomic.
   */
  private @Nullable RandomGenerator settledRandom;

  private SimulatedHousehold(World world, boolean hasDrives) {
    this.hasDrives = hasDrives;
    this.world = world;
    faults = new FaultInjector(world);
    disks = new SimulatedDisks(world);
  }

  static Map<String, Long> runScenario(long seed, Set<Promise> promises, Scenario kind) {
    boolean hasDrives = kind != Scenario.FILES;
    World world = new World(seed);
    world.hasGenerations = kind == Scenario.GENERATIONS;
    SimulatedHousehold household = new SimulatedHousehold(world, hasDrives);
    IdentityScenario scenario =
        new IdentityScenario(
            household, new SplittableRandom(world.random.nextLong()), world.counters, promises);
    if (hasDrives) {
      scenario.addDiskActions(household);
    }
    if (kind == Scenario.BLOCKED_DISKS) {
      scenario.addBlockedDisks(household);
    }
    household.startDevices(world.random.nextInt(2, 5));
    for (Machine machine : world.machines) {
      if (world.random.nextInt(4) == 0) {
        machine.clockOffsetMillis = world.random.nextLong(-MAX_SKEW_MILLIS, MAX_SKEW_MILLIS);
      }
    }
    world.addInvariant(new MarkedVolumesHaveOneWriter(world, household.disks));
    Invariant survival = new SavedChangesSurvive(world.model);
    world.addInvariant((process, snapshot) -> {
      if (process.indexDamage.isSuspect() || world.random.nextInt(STATES_PER_RECORD_CHECK) == 0) {
        survival.check(process, snapshot);
        world.orderInvariant.check(process, snapshot);
      }
      scenario.checkDevice(process.machine.index);
    });
    scenario.runRounds(world.random.nextInt(2, 6), world.random.nextInt(2, 9));
    world.counters.add("events", world.events.getEventCount());
    return world.counters.getCounts();
  }

  /** Returns three devices for a {@link hometree.harness.identity.SettledScenario}. */
  static SimulatedHousehold foundSettledHousehold(World world, RandomGenerator random) {
    SimulatedHousehold household = new SimulatedHousehold(world, /* hasDrives= */ false);
    household.settledRandom = random;
    household.startDevices(3);
    return household;
  }

  private void startDevices(int deviceCount) {
    world.addStartListener(
        process -> devices.put(process.machine.index, new SimulatedDevice(world, process, disks)));
    Simulation.foundHousehold(world, deviceCount);
  }

  @Override
  public int getDeviceCount() {
    return world.machines.size();
  }

  @Override
  public Disks getDisks() {
    return disks;
  }

  @Override
  public SimulatedDevice getClient(int device) {
    return Objects.requireNonNull(devices.get(device));
  }

  @Override
  public void runSteps(List<Runnable> steps) {
    if (settledRandom == null) {
      disks.runSteps(steps);
    } else {
      steps.forEach(Runnable::run);
    }
  }

  @Override
  public boolean createDisk(int device, String volume) {
    disks.createFileSystem(device, volume, Objects.requireNonNullElse(settledRandom, world.random));
    SimulatedFileSystem fileSystem = disks.getFileSystem(volume);
    if (hasDrives) {
      fileSystem.isPortable = world.random.nextInt(3) > 0;
      // Without a marker or a birth time, a disk that has changed much needs `volume accept`.
      fileSystem.isReadOnly = fileSystem.hasBirthTimes && world.random.nextInt(4) == 0;
      logAction(
          "%s: portable %b, read-only %b"
              .formatted(volume, fileSystem.isPortable, fileSystem.isReadOnly));
    }
    logAction(
        "%s %s notifications and %s birth times"
            .formatted(
                volume,
                fileSystem.isWatchable ? "has" : "lacks",
                fileSystem.hasBirthTimes ? "has" : "lacks"));
    return fileSystem.hasBirthTimes;
  }

  @Override
  public boolean isPortable(String volume) {
    return disks.getFileSystem(volume).isPortable;
  }

  @Override
  public void moveDrive(String volume, int device) {
    SimulatedFileSystem fileSystem = disks.getFileSystem(volume);
    if (fileSystem.isReadOnly && !isAttached(getClient(device), volume)) {
      // Without a marker, only the synced records can tell that the drive is a known volume.
      awaitConvergence();
    }
    remountDisk(fileSystem, () -> fileSystem.device = device);
    if (!getClient(device).isServing() || !isAttached(getClient(device), volume)) {
      addVolume(volume);
    }
  }

  @Override
  public void deleteInodeLog(String volume) {
    disks.getFileSystem(volume).metadataFiles.keySet().removeIf(name -> name.startsWith("inodes"));
  }

  @Override
  public void isolateDevice(int device) {
    Machine isolated = world.machines.get(device);
    for (Machine other : world.machines) {
      if (other != isolated) {
        world.network.block(isolated, other);
        world.network.block(other, isolated);
      }
    }
  }

  @Override
  public void swapDisk(String volume, boolean isEmpty) {
    SimulatedFileSystem fileSystem = disks.getFileSystem(volume);
    setSubstitute(
        fileSystem,
        isEmpty
            ? new SimulatedFileSystem(world, fileSystem.device, world.random)
            : fileSystem.createLookalike());
  }

  @Override
  public void restoreDisk(String volume) {
    setSubstitute(disks.getFileSystem(volume), null);
  }

  @Override
  public void blockDisk(String volume, Runnable activity) {
    SimulatedDevice device = getClient(disks.getFileSystem(volume).device);
    disks.blocker.blockNextCall(
        device.process,
        volume,
        () -> {
          world.counters.increment("blocked disks");
          activity.run();
          world.events.runFor(TimeUnit.MICROSECONDS.convert(DiskQueue.BLOCKED_THRESHOLD));
          if (device.tryRequest(device.volumes::rescanAll)) {
            requireOnlyBlockedVolume(device, volume);
          }
        });
  }

  private void requireOnlyBlockedVolume(SimulatedDevice device, String volume) {
    List<String> blockedVolumes =
        device.volumes.listVolumes().stream()
            .filter(status -> status.state() == VolumeStatus.State.UNAVAILABLE)
            .filter(status -> String.valueOf(status.message()).contains("does not answer"))
            .map(status -> Path.of(status.path()).getFileName().toString())
            .toList();
    if (!blockedVolumes.equals(List.of(volume))) {
      throw new InvariantViolation(
          "BlockedDiskIsIsolated", volume + " blocks, but the device reports " + blockedVolumes);
    }
    world.counters.increment("rescans beside a blocked disk");
  }

  private void setSubstitute(
      SimulatedFileSystem fileSystem, @Nullable SimulatedFileSystem substitute) {
    remountDisk(fileSystem, () -> fileSystem.substitute = substitute);
  }

  /** Runs {@code change} as a step, and so possibly between two system calls of a scanner. */
  private void remountDisk(SimulatedFileSystem fileSystem, Runnable change) {
    disks.runSteps(
        List.of(
            () -> {},
            () -> {
              fileSystem.unmount();
              change.run();
            }));
  }

  private static boolean hasActiveVolume(SimulatedDevice device, String name) {
    return VolumeRegistrar.listActiveVolumes(device.process.replica.getSnapshot().getHousehold())
        .values()
        .stream()
        .anyMatch(volume -> volume.name().equals(name));
  }

  private static boolean isAttached(SimulatedDevice device, String volume) {
    return device.volumes.listVolumes().stream()
        .anyMatch(status ->
            status.name().equals(volume)
                && !(status.portable()
                    && device
                        .process
                        .replica
                        .getSnapshot()
                        .getHousehold()
                        .retiredVolumes()
                        .contains(status.id())));
  }

  @Override
  public void addVolume(String volume) {
    attachedVolumes.add(volume);
    runCommand(
        disks.getFileSystem(volume).device,
        device -> {
          if (!isAttached(device, volume)) {
            device.volumes.addVolume(
                SimulatedDevice.MOUNT_DIRECTORY.resolve(volume), volume, isPortable(volume), true);
          }
        });
  }

  @Override
  public void removeVolume(String volume) {
    attachedVolumes.remove(volume);
    runCommand(
        disks.getFileSystem(volume).device,
        device -> {
          if (device.volumes.listVolumes().stream()
              .anyMatch(status -> status.name().equals(volume))) {
            device.volumes.removeVolume(volume);
          }
          if (isPortable(volume) && hasActiveVolume(device, volume)) {
            // A drive that its new host has not claimed yet is only detached, as the command says.
            device.volumes.removeVolume(volume);
          }
        });
    if (isPortable(volume)) {
      // Its other hosts learn that they must add it again.
      awaitConvergence();
    }
  }

  @Override
  public void reinstallDevice(int device, FaultListener faultListener) {
    if (!rollbacks.tryAddRollback(device)) {
      awaitConvergence();
      rollbacks.tryAddRollback(device);
    }
    faultListener.onRollback(device);
    Machine retired = world.machines.get(device);
    Machine replacement = world.replaceMachine(retired);
    runCommand(
        (device + 1) % getDeviceCount(),
        inviter ->
            inviter.process.replica.write(transaction -> {
              Simulation.putMember(transaction, retired, "-old");
              Simulation.putMember(transaction, replacement, "");
              return transaction.put(
                  RecordKey.ofHousehold(Fields.RETIRED_PREFIX + retired.device), Body.ofText(""));
            }));
    world.start(replacement);
    retryRequest(() ->
        getClient(device)
            .process
            .replica
            .getSnapshot()
            .getHousehold()
            .isActive(replacement.device));
    for (String volume : List.copyOf(attachedVolumes)) {
      if (disks.getFileSystem(volume).device == device) {
        addVolume(volume);
      }
    }
  }

  @Override
  public void sleepRandomly() {
    long remainingMicros =
        world.random.nextLong(MAX_SLEEP_MICROS.get(world.random.nextInt(MAX_SLEEP_MICROS.size())));
    for (; remainingMicros > 0; remainingMicros -= STEP_MICROS) {
      world.network.connectPeers();
      world.events.runFor(Math.min(remainingMicros, STEP_MICROS));
    }
  }

  @Override
  public boolean tryAdvanceClocks(Duration duration) {
    world.skipTime(TimeUnit.MICROSECONDS.convert(duration));
    // The scanners see that time has passed before the next change.
    awaitConvergence();
    return true;
  }

  @Override
  public void injectFault(FaultListener faultListener) {
    List<Long> clockOffsets =
        world.machines.stream().map(machine -> machine.clockOffsetMillis).toList();
    faults.injectFault((fault, machine) -> {
      boolean losesChanges = fault == Fault.RESTORE || fault == Fault.DAMAGE;
      // A reinstall stands for the wipe, and a clone would need disks of its own.
      if (fault == Fault.WIPE
          || fault == Fault.CLONE
          || (losesChanges && !rollbacks.tryAddRollback(machine.index))) {
        return false;
      }
      logAction("fault " + fault + " on device " + machine.index);
      if (losesChanges) {

        faultListener.onRestore(machine.index);
      }
      return true;
    });
    for (Machine machine : world.machines) {
      long jumpMillis = machine.clockOffsetMillis - clockOffsets.get(machine.index);
      if (jumpMillis != 0) {
        faultListener.onClockJump(machine.index, jumpMillis < 0);
      }
    }
  }

  @Override
  public void awaitConvergence() {
    faults.healAll();
    healedAtMicros = world.events.getNowMicros();
    for (String volume : attachedVolumes) {
      SimulatedFileSystem fileSystem = disks.getFileSystem(volume);
      if (!fileSystem.isWatchable) {
        retryRequest(() -> {
          SimulatedDevice device = getClient(fileSystem.device);
          return device.tryRequest(() -> device.volumes.rescanVolume(volume));
        });
      }
    }
    awaitLateChanges();
    acceptEmptiedDirectories();
    rollbacks.reset();
  }

  @Override
  public void awaitLateChanges() {
    ReplicasConverge.await(world, healedAtMicros);
  }

  @Override
  public void logAction(String message) {
    logger.info("{} ms: {}", world.events.getNowMicros() / MILLISECOND, message);
  }

  /**
   * A device without baselines cannot tell an emptied directory from a bare mount point. It keeps
   * the entries and asks, and this gives the person's answer.
   */
  private void acceptEmptiedDirectories() {
    for (int index = 0; index < getDeviceCount(); index++) {
      if (!listProblemVolumes(index).stream().allMatch(this::hasOnlyEmptyDirectories)) {
        // A directory may have been filled since.
        world.events.runFor(PROBLEM_RETRY_MICROS);
        awaitLateChanges();
      }
      SimulatedDevice device = getClient(index);
      for (VolumeStatus status : listProblemVolumes(index)) {
        logAction("accept " + status.name() + ": " + status.problems());
        if (!hasOnlyEmptyDirectories(status)) {
          throw new InvariantViolation(
              "TreeMatchesDisks",
              status.name()
                  + " needs `volume accept` for more than empty directories: "
                  + status.problems());
        }
        world.counters.increment("accepted volumes");
        device.tryRequest(() -> device.volumes.acceptVolume(status.name()));
        awaitLateChanges();
      }
    }
  }

  private List<VolumeStatus> listProblemVolumes(int index) {
    return getClient(index).volumes.listVolumes().stream()
        .filter(status -> rollbacks.isRolledBack(index) && !status.problems().isEmpty())
        .filter(status -> disks.getFileSystem(status.name()).device == index)
        .toList();
  }

  private boolean hasOnlyEmptyDirectories(VolumeStatus status) {
    return status.problems().stream()
        .map(problem ->
            disks.getFileSystem(status.name()).findInode(VolumePath.parse(problem.path())))
        .allMatch(inode -> inode != null && inode.isDirectory && inode.children.isEmpty());
  }

  /** Repeats {@code command}, which changes volumes or members, until it has succeeded. */
  private void runCommand(int index, Consumer<SimulatedDevice> command) {
    rollbacks.protectDevice(index);
    world.machines.get(index).backup = null;
    retryRequest(() -> {
      SimulatedDevice device = getClient(index);
      return device.tryRequest(() -> command.accept(device));
    });
  }

  /** Heals the household if the first attempt fails. */
  private void retryRequest(BooleanSupplier attempt) {
    long deadlineMicros = world.events.getNowMicros() + REQUEST_TIMEOUT_MICROS;
    while (!attempt.getAsBoolean()) {
      if (world.events.getNowMicros() > deadlineMicros) {
        throw new InvariantViolation(
            "RequestsComplete", "a request fails 60 s after the last fault");
      }
      faults.healAll();
      world.network.connectPeers();
      world.events.runFor(STEP_MICROS);
    }
  }
}
