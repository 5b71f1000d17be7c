package hometree.harness.simulation;

import static hometree.harness.simulation.EventQueue.MILLISECOND;
import static java.nio.charset.StandardCharsets.UTF_8;

import hometree.codec.BodyCodec;
import hometree.harness.InvariantViolation;
import hometree.harness.simulation.FaultInjector.Fault;
import hometree.model.Body;
import hometree.model.Id;
import hometree.model.RecordType;
import hometree.model.VersionVector;
import hometree.model.Volume;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** One run of {@link Scenario#PHONES}. */
final class PhoneSimulation {
  private static final long STEP_MICROS = 250 * MILLISECOND;
  private static final int MAX_FINAL_STEPS = 2000;

  /** These lose acknowledged changes, or refuse requests for another reason. */
  private static final Set<Fault> OMITTED_FAULTS =
      EnumSet.of(Fault.RESTORE, Fault.WIPE, Fault.CLONE, Fault.DAMAGE, Fault.DAMAGED_INDEX);

  private PhoneSimulation() {}

  static Map<String, Long> runSeed(long seed) {
    World world = new World(seed);
    DeliveriesCountOnce invariant = new DeliveriesCountOnce(world.counters);
    world.addInvariant(invariant);
    Simulation.foundHousehold(world, world.random.nextInt(2, 5));
    SimulatedProcess founder = world.getRunningProcesses().getFirst();
    List<Id> files = createFiles(world, founder);
    VersionVector session = founder.replica.getSnapshot().getFullVector();
    List<SimulatedPhone> phones =
        Stream.generate(() -> new SimulatedPhone(world, invariant, files, session))
            .limit(world.random.nextInt(1, 4))
            .toList();
    FaultInjector faults = new FaultInjector(world);
    for (int step = world.random.nextInt(100, 300); step > 0; step--) {
      for (SimulatedPhone phone : phones) {
        if (world.random.nextInt(5) == 0) {
          phone.queueRandomEdit();
        }
      }
      if (world.random.nextInt(5) == 0) {
        faults.injectFault((fault, _) -> !OMITTED_FAULTS.contains(fault));
      }
      runStep(world, phones, true);
    }
    faults.healAll();
    for (int step = 0; phones.stream().anyMatch(SimulatedPhone::hasPendingEdits); step++) {
      if (step == MAX_FINAL_STEPS) {
        throw new InvariantViolation("PhonesDeliver", "edits are pending after " + step + " steps");
      }
      runStep(world, phones, false);
    }
    ReplicasConverge.await(world, world.events.getNowMicros());
    world.getRunningProcesses().forEach(invariant::checkFinalTree);
    return world.counters.getCounts();
  }

  private static void runStep(World world, List<SimulatedPhone> phones, boolean areLinksLossy) {
    for (SimulatedPhone phone : phones) {
      for (int count = world.random.nextInt(4); count > 0; count--) {
        SimulatedProcess process =
            world.machines.get(world.random.nextInt(world.machines.size())).process;
        if (process != null) {
          phone.contactMember(process, areLinksLossy);
        }
      }
    }
    world.network.connectPeers();
    world.events.runFor(STEP_MICROS);
  }

  private static List<Id> createFiles(World world, SimulatedProcess founder) {
    var result =
        founder.replica.submit(transaction -> {
          Id volume =
              transaction.create(
                  BodyCodec.encodeVolume(new Volume("disk", founder.machine.device, false)));
          return Stream.of("a.txt", "b.txt")
              .map(name -> name.getBytes(UTF_8))
              .map(name ->
                  new Body(RecordType.FILE, false, volume, name, 1, 0, Body.NO_DATE, Id.NONE))
              .map(transaction::create)
              .toList();
        });
    while (!result.isDone()) {
      world.events.runFor(STEP_MICROS);
    }
    return result.join();
  }
}
