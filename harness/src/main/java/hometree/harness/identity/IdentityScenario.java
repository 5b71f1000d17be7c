package hometree.harness.identity;

import hometree.harness.Counters;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One run: rounds of actions on files and annotations under faults, all drawn from one seed. */
public final class IdentityScenario implements FaultListener {
  private final TestedHousehold household;
  private final RandomGenerator random;
  private final ScenarioContext context;
  private final AnnotationLog log;
  private final IdentityOracle oracle;
  private final AnnotationActions annotationActions;
  private final MoveActions moveActions;
  private final SaveActions saveActions;
  private final VolumeActions volumeActions;
  private @Nullable Runnable blockAction;
  private @Nullable Runnable lastAction;
  private final List<Runnable> diskActions = new ArrayList<>();
  private final int pausesPerFault;

  public IdentityScenario(
      TestedHousehold household, RandomGenerator random, Counters counters, Set<Promise> promises) {
    this.household = household;
    this.random = random;
    FileModel model = new FileModel();
    FileOperations operations = new FileOperations(household, model, random);
    context =
        new ScenarioContext(
            household, model, operations, random, counters, this::runConcurrentActivity);
    log = new AnnotationLog(model);
    oracle = new IdentityOracle(household, model, log, counters, promises);
    annotationActions = new AnnotationActions(context, oracle, log);
    moveActions = new MoveActions(context);
    saveActions = new SaveActions(context);
    volumeActions = new VolumeActions(context, this);
    pausesPerFault = random.nextInt(2, 12);
  }

  /** Makes the rounds also move and swap disks, and keep sizes and mtimes at any time. */
  public void addDiskActions(Drives drives) {
    DriveActions driveActions = new DriveActions(context, oracle, drives);
    diskActions.addAll(driveActions.listActions());
    lastAction = () -> driveActions.editBeforeRoundTripWithoutInodeLog(saveActions);
    diskActions.add(() -> context.selectFile(saveActions::overwriteKeepingMetadata));
    diskActions.add(() ->
        context.selectFile(file -> {
          saveActions.overwriteKeepingMetadata(file);
          moveActions.moveEntry(file);
        }));
  }

  /** Blocks a disk after a quarter of the actions, whose changes may not be scanned yet. */
  public void addBlockedDisks(Drives drives) {
    blockAction = new DriveActions(context, oracle, drives)::blockDisk;
  }

  /**
   * Sets up the volumes and runs {@code roundCount} rounds of up to {@code maxActionCount} actions.
   *
   * @throws InvariantViolation if a device breaks a promise
   */
  public void runRounds(int roundCount, int maxActionCount) {
    household.getClient(0).createAlbum();
    for (int volumeCount = random.nextInt(2, 5); volumeCount > 0; volumeCount--) {
      volumeActions.createVolume();
    }
    oracle.finishRound();
    List<Runnable> actions = selectActions();
    for (int round = 0; round < roundCount; round++) {
      moveActions.reuseDeletedPath();
      for (int actionCount = random.nextInt(1, maxActionCount + 1);
          actionCount > 0;
          actionCount--) {
        runConcurrentActivity();
        context.selectItem(actions, Runnable::run);
        context.operations().flushSteps();
        // The model expects a refilled path to keep its ID, but a block outlasts that rule's 10 s.
        if (blockAction != null && random.nextInt(4) == 0 && !saveActions.hasVacatedPath()) {
          blockAction.run();
        }
      }
      runConcurrentActivity();
      if (random.nextInt(6) == 0) {
        saveActions.overwriteKeepingMetadata();
      }
      oracle.finishRound();
    }
    // It needs a first host that has scanned everything, as after a round.
    if (lastAction != null) {
      lastAction.run();
    }
  }

  /** Checks what {@code device} shows now. It may be called at any point of a round. */
  public void checkDevice(int device) {
    oracle.observeDevice(device);
  }

  /** Each run has a random subset of the actions, so that rare sequences get room. */
  private List<Runnable> selectActions() {
    List<Runnable> actions = new ArrayList<>();
    Stream.concat(moveActions.listActions().stream(), saveActions.listActions().stream())
        .filter(_ -> random.nextInt(3) > 0)
        .forEach(actions::add);
    volumeActions.listActions().stream().filter(_ -> random.nextInt(3) == 0).forEach(actions::add);
    diskActions.stream().filter(_ -> random.nextInt(3) > 0).forEach(actions::add);
    return actions;
  }

  private void runConcurrentActivity() {
    do {
      household.sleepRandomly();
      if (random.nextInt(pausesPerFault) == 0) {
        household.injectFault(this);
      }
      annotationActions.editRandomEntry();
    } while (random.nextBoolean());
  }

  @Override
  public void onRestore(int device) {
    context.model().families.reopenSharedPaths(device);
    onRollback(device);
  }

  @Override
  public void onClockJump(int device, boolean isBackward) {
    context.model().recordClockJump(device, isBackward);
  }

  @Override
  public void onRollback(int device) {
    log.removeHolder(device);
    volumeActions.forgetInodes(device);
  }
}
