package hometree.harness.simulation;

import static hometree.harness.simulation.EventQueue.SECOND;

import hometree.harness.Counters;
import hometree.index.ReplicaSnapshot;
import hometree.model.DeviceId;
import hometree.model.VersionVector;
import hometree.replica.Limits;
import hometree.store.log.CheckpointStore;
import hometree.store.log.Installation;
import hometree.sync.SyncEngine;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Everything in one run: the machines, their surroundings, and the checks on what they show. */
final class World {
  /** 2027-01-01T00:00Z. */
  private static final long START_MILLIS = 1_798_761_600_000L;

  final RandomGenerator random;
  final Limits limits;
  final EventQueue events = new EventQueue();
  final Counters counters = new Counters();
  final ReferenceModel model = new ReferenceModel();
  final List<Machine> machines = new ArrayList<>();
  final SimulatedNetwork network;

  final ChangesAppearInOrder orderInvariant = new ChangesAppearInOrder(model);

  /** When a replica last published a change. */
  long lastChangeMicros;

  /** Whether half of the disks lack birth times, and their directories have generations. */
  boolean hasGenerations;

  private final List<Invariant> invariants = new ArrayList<>();
  private final List<Consumer<SimulatedProcess>> startListeners = new ArrayList<>();
  private long skippedMicros;

  World(long seed) {
    random = new SplittableRandom(seed);
    limits =
        new Limits(
            random.nextInt(1, 8),
            random.nextInt(2, 20),
            random.nextInt(2, 12),
            random.nextInt(1, 16),
            random.nextInt(200, 3000),
            random.nextInt(100, 3000),
            random.nextInt(2, 40),
            random.nextInt(5, 40),
            random.nextInt(1, 5),
            random.nextInt(10, 500));
    network = new SimulatedNetwork(this);
  }

  void addInvariant(Invariant invariant) {
    invariants.add(invariant);
  }

  /** Passes each new process to {@code listener} before its first state is checked. */
  void addStartListener(Consumer<SimulatedProcess> listener) {
    startListeners.add(listener);
  }

  long getMonotonicNanos() {
    return (events.getNowMicros() + skippedMicros) * 1000;
  }

  long getWallClockMillis(Machine machine) {
    return START_MILLIS + machine.clockOffsetMillis + getMonotonicNanos() / 1_000_000;
  }

  /** Advances every clock without running events, as if all machines had been stopped. */
  void skipTime(long durationMicros) {
    skippedMicros += durationMicros;
  }

  /** Ends {@code machine} for good, and gives its index to a new device that is not started. */
  Machine replaceMachine(Machine machine) {
    crash(machine);
    Machine replacement =
        new Machine(
            machine.index,
            new DeviceId(random.nextLong(), machine.index),
            createDisk(),
            new SimulatedImageStore(random, counters));
    replacement.clockOffsetMillis = machine.clockOffsetMillis;
    SyncEngine.markNew(replacement.disk);
    machines.set(machine.index, replacement);
    getRunningProcesses().forEach(SimulatedProcess::updateKnownMembers);
    return replacement;
  }

  SimulatedDisk createDisk() {
    return new SimulatedDisk(random, model::observeBatch);
  }

  Machine addMachine(DeviceId device, SimulatedDisk disk) {
    Machine machine =
        new Machine(machines.size(), device, disk, new SimulatedImageStore(random, counters));
    machines.add(machine);
    return machine;
  }

  List<SimulatedProcess> getRunningProcesses() {
    return machines.stream().map(machine -> machine.process).filter(Objects::nonNull).toList();
  }

  /** Starts the machine's process unless it is running. */
  void start(Machine machine) {
    if (machine.process == null && machines.contains(machine)) {
      boolean hadImage = machine.imageStore.hasManifest();
      SimulatedProcess process = new SimulatedProcess(this, machine);
      if (hadImage) {
        counters.increment(machine.imageStore.hasManifest() ? "images loaded" : "images rejected");
      }
      machine.process = process;
      startListeners.forEach(listener -> listener.accept(process));
      process.replica.addListener(snapshot -> check(process, snapshot));
      check(process, process.replica.getSnapshot());
    }
  }

  void scheduleStart(Machine machine) {
    events.schedule(random.nextLong(8 * SECOND), () -> start(machine));
  }

  /** Cuts the machine's power. */
  void crash(Machine machine) {
    SimulatedProcess process = machine.process;
    if (process != null) {
      counters.increment("crashes");
      process.kill();
      network.closeAll(process);
      machine.process = null;
    }
    machine.disk.crash();
  }

  /** Gives a stopped machine a disk that lacks some of what it had acknowledged and shown. */
  void replaceDisk(Machine machine, SimulatedDisk disk) {
    machine.disk = disk;
    machine.acknowledged.clear();
    machine.published = VersionVector.EMPTY;
    machines.forEach(other -> other.requiredBeforeServing = VersionVector.EMPTY);
  }

  private void check(SimulatedProcess process, ReplicaSnapshot snapshot) {
    if (!Objects.equals(snapshot.getFullVector(), process.publishedVector)) {
      process.publishedVector = snapshot.getFullVector();
      lastChangeMicros = events.getNowMicros();
    }
    counters.increment(
        process.indexDamage.isSuspect() ? "checked states of a damaged index" : "checked states");
    try {
      countTransfers(process, snapshot);
      invariants.forEach(invariant -> invariant.check(process, snapshot));
    } catch (RuntimeException e) {
      // The replica would log a listener's exception and carry on.
      throw new AssertionError("checking " + process.machine + " failed", e);
    }
    for (SimulatedProcess other : getRunningProcesses()) {
      orderInvariant.checkToken(snapshot, other.replica.getSnapshot());
    }
  }

  void countIncompleteTransfers() {
    for (Machine machine : machines) {
      Installation staged = new CheckpointStore(machine.disk, _ -> {}).findTransferInProgress();
      if (staged != null && !staged.getLastManifest().isComplete()) {
        counters.increment("transfers of an incomplete checkpoint");
      }
    }
  }

  private void countTransfers(SimulatedProcess process, ReplicaSnapshot snapshot) {
    Machine machine = process.machine;
    for (Installation installation : new CheckpointStore(machine.disk, _ -> {}).getCommitted()) {
      VersionVector vector = installation.getLastManifest().vector();
      if (snapshot.covers(vector)
          && !machine.published.covers(vector)
          && process.publishedTable != null) {
        counters.increment(
            installation.isWhole()
                ? snapshot.getTable().equals(process.publishedTable)
                    ? "whole transfers into the live index"
                    : "whole transfers into a new index"
                : installation.stages().size() == 1
                    ? "partial transfers"
                    : "transfers resumed on another checkpoint");
      }
    }
    process.publishedTable = snapshot.getTable();
  }
}
