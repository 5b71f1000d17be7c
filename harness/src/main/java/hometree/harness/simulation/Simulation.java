package hometree.harness.simulation;

import static hometree.harness.simulation.EventQueue.MILLISECOND;

import hometree.codec.BodyCodec;
import hometree.model.DeviceId;
import hometree.model.Fields;
import hometree.model.Member;
import hometree.model.RecordKey;
import hometree.replica.Transaction;
import hometree.sync.SyncEngine;
import java.util.List;
import java.util.Map;

/** One run: a household is founded, suffers faults while it writes, is healed and must converge. */
public final class Simulation {
  private static final int MAX_DEVICES = 32;
  private static final long STEP_MICROS = 250 * MILLISECOND;

  private Simulation() {}

  /**
   * Runs the simulation that {@code seed} determines and returns what it exercised.
   *
   * @throws AssertionError if an invariant is violated
   */
  public static Map<String, Long> run(long seed) {
    World world = new World(seed);
    world.addInvariant(new SavedChangesSurvive(world.model));
    world.addInvariant(world.orderInvariant);
    world.addInvariant(new TreeIsComplete(world.model));
    foundHousehold(
        world,
        world.random.nextInt(25) == 0
            ? world.random.nextInt(2, MAX_DEVICES + 1)
            : world.random.nextInt(2, 7));
    FaultInjector faults = new FaultInjector(world);
    Workload workload = new Workload(world);
    TravelDrive drive = new TravelDrive(world);
    boolean usesDrive = world.random.nextBoolean();
    int stepsPerFault = world.random.nextInt(3, 20);
    int stepsPerWrite = world.random.nextInt(2, 8);
    for (int step = world.random.nextInt(100, 400); step > 0; step--) {
      List<SimulatedProcess> processes = world.getRunningProcesses();
      while (!processes.isEmpty() && world.random.nextInt(stepsPerWrite + 1) == 0) {
        SimulatedProcess process = processes.get(world.random.nextInt(processes.size()));
        if (!process.engine.isRecovering() && !process.isFrozen()) {
          workload.submitTransaction(process, world.random.nextInt(12) == 0 ? 20 : 2);
        }
      }
      if (usesDrive && !processes.isEmpty() && world.random.nextInt(10) == 0) {
        drive.attachTo(processes.get(world.random.nextInt(processes.size())));
      }
      // Faults strike at any point of the commits and messages that the writes have caused.
      long faultDelay =
          world.random.nextLong(world.random.nextBoolean() ? 10 * MILLISECOND : STEP_MICROS);
      world.events.runFor(faultDelay);
      if (world.random.nextInt(stepsPerFault) == 0) {
        faults.injectFault();
      }
      faults.interruptTransfers();
      world.network.connectPeers();
      world.events.runFor(STEP_MICROS - faultDelay);
    }
    faults.healAll();
    long seconds = ReplicasConverge.await(world, world.events.getNowMicros());
    drive.requireImportsDone();
    world.counters.increment(
        seconds <= 5
            ? "converged within 5 s"
            : seconds <= 30 ? "converged within 30 s" : "converged within 60 s");
    world.counters.add("events", world.events.getEventCount());
    return world.counters.getCounts();
  }

  static void foundHousehold(World world, int deviceCount) {
    for (int i = 0; i < deviceCount; i++) {
      Machine machine =
          world.addMachine(new DeviceId(world.random.nextLong(), i), world.createDisk());
      if (i > 0) {
        SyncEngine.markNew(machine.disk);
      }
    }
    world.machines.forEach(world::start);
    var _ =
        world
            .getRunningProcesses()
            .getFirst()
            .replica
            .submit(transaction -> {
              world.machines.forEach(machine -> putMember(transaction, machine, ""));
              return deviceCount;
            });
    world.events.runFor(STEP_MICROS);
  }

  static void putMember(Transaction transaction, Machine machine, String nameSuffix) {
    Member member = new Member(machine.device, "device-" + machine.index + nameSuffix, "");
    transaction.put(
        RecordKey.ofHousehold(Fields.MEMBER_PREFIX + machine.device),
        BodyCodec.encodeMember(member));
  }
}
