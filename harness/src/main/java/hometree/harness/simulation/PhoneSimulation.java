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
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** One run of {@link Scenario#PHONES}. */
final class PhoneSimulation {
  private static final long STEP_MICROS = 250 * MILLISECOND;
  private static final int MAX_FINAL_STEPS = 2000;
  private static final int STEPS_AFTER_WAIVER = 40;

  /** These lose acknowledged changes, or refuse requests for another reason. */
  private static final Set<Fault> OMITTED_FAULTS =
      EnumSet.of(Fault.RESTORE, Fault.WIPE, Fault.CLONE, Fault.DAMAGE, Fault.DAMAGED_INDEX);

  private enum Loss {
    NONE,
    /** One member is lost for good. */
    LOST_MEMBER,
    /**
     * One member is restored from a backup. Browsers are killed, syncs of the tree fail, and the
     * phones keep editing after the lost changes have been waived.
     */
    RESTORED_MEMBER
  }

  private PhoneSimulation() {}

  /** Runs {@code seed} once for each {@link Loss}. */
  static Map<String, Long> runSeed(long seed) {
    Map<String, Long> counts = new TreeMap<>();
    for (Loss loss : Loss.values()) {
      runHousehold(seed, loss).forEach((name, count) -> counts.merge(name, count, Long::sum));
    }
    return counts;
  }

  private static Map<String, Long> runHousehold(long seed, Loss loss) {
    boolean losesMember = loss != Loss.NONE;
    boolean isRestore = loss == Loss.RESTORED_MEMBER;
    World world = new World(seed);
    DeliveriesCountOnce invariant = new DeliveriesCountOnce(world.counters);
    world.addInvariant(invariant);
    Simulation.foundHousehold(world, world.random.nextInt(losesMember ? 3 : 2, 5));
    SimulatedProcess founder = world.getRunningProcesses().getFirst();
    List<Id> files = createFiles(world, founder);
    VersionVector session = founder.replica.getSnapshot().getFullVector();
    List<SimulatedPhone> phones =
        Stream.generate(() -> new SimulatedPhone(world, invariant, files, session, !losesMember))
            .limit(world.random.nextInt(1, 4))
            .toList();
    FaultInjector faults = new FaultInjector(world);
    int lossStep = losesMember ? world.random.nextInt(1, 40) : 0;
    if (losesMember) {
      ReplicasConverge.await(world, world.events.getNowMicros());
    }
    List<SimulatedDisk> backups = world.machines.stream().map(each -> each.disk.copy()).toList();
    for (int step = world.random.nextInt(100, 300); step > 0; step--) {
      queueEdits(world, phones, isRestore);
      if (world.random.nextInt(5) == 0) {
        faults.injectFault((fault, _) -> !OMITTED_FAULTS.contains(fault));
      }
      if (step == lossStep && isRestore) {
        int index = world.random.nextInt(world.machines.size());
        Machine restored = world.machines.get(index);
        world.crash(restored);
        world.replaceDisk(restored, backups.get(index));
        world.scheduleStart(restored);
      } else if (step == lossStep) {
        Machine lost = world.machines.remove(world.random.nextInt(world.machines.size()));
        world.crash(lost);
      }
      runStep(world, phones, true, isRestore);
    }
    faults.healAll();
    if (losesMember) {
      // No operator acts until only the edits that refer to another writer's lost change remain.
      deliverEdits(
          world,
          phones,
          phone ->
              world.getRunningProcesses().stream()
                  .anyMatch(process -> phone.hasDeliverableEdit(process.replica.getSnapshot())));
      ReplicasConverge.await(world, world.events.getNowMicros());
      var snapshot = world.getRunningProcesses().getFirst().replica.getSnapshot();
      phones.forEach(phone -> phone.waiveLostChanges(snapshot));
    }
    for (int step = 0; isRestore && step < STEPS_AFTER_WAIVER; step++) {
      runStep(world, phones, false, true);
      queueEdits(world, phones, true);
    }
    deliverEdits(world, phones, SimulatedPhone::hasEdits);
    ReplicasConverge.await(world, world.events.getNowMicros());
    world.getRunningProcesses().forEach(invariant::checkFinalTree);
    return world.counters.getCounts();
  }

  private static void queueEdits(World world, List<SimulatedPhone> phones, boolean killsBrowsers) {
    for (SimulatedPhone phone : phones) {
      if (world.random.nextInt(5) == 0) {
        phone.queueRandomEdit();
      }
      if (killsBrowsers && world.random.nextInt(10) == 0) {
        phone.killOrFlushBrowser();
      }
    }
  }

  private static void deliverEdits(
      World world, List<SimulatedPhone> phones, Predicate<SimulatedPhone> isBusy) {
    for (int step = 0; phones.stream().anyMatch(isBusy); step++) {
      if (step == MAX_FINAL_STEPS) {
        throw new InvariantViolation("PhonesDeliver", "edits are pending after " + step + " steps");
      }
      runStep(world, phones, false, false);
    }
  }

  private static void runStep(
      World world, List<SimulatedPhone> phones, boolean areLinksLossy, boolean canSyncsFail) {
    for (SimulatedPhone phone : phones) {
      for (int count = world.random.nextInt(4); count > 0; count--) {
        SimulatedProcess process =
            world.machines.get(world.random.nextInt(world.machines.size())).process;
        if (process != null) {
          phone.contactMember(
              process, areLinksLossy, !canSyncsFail || world.random.nextInt(4) == 0);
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
