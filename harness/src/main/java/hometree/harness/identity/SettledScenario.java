package hometree.harness.identity;

import hometree.harness.Counters;
import hometree.harness.identity.DeviceState.ListedEntry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * A run without faults in which the household converges after each action, so that its result does
 * not depend on the schedule. It only adds tags, which no timestamp can turn into a loser.
 */
public final class SettledScenario {
  private static final Duration LONG_PAUSE = Duration.ofHours(1);
  private static final int ACTION_COUNT = 12;

  private final TestedHousehold household;
  private final RandomGenerator random;
  private final ScenarioContext context;

  public SettledScenario(TestedHousehold household, RandomGenerator random, Counters counters) {
    this.household = household;
    this.random = random;
    FileModel model = new FileModel();
    FileOperations operations = new FileOperations(household, model, random);
    context =
        new ScenarioContext(
            household, model, operations, random, counters, household::awaitConvergence);
  }

  /** Returns, for each action, the tagged paths with their tags. */
  public List<List<String>> runActions() {
    VolumeActions volumeActions = new VolumeActions(context, new IgnoredFaults());
    for (int count = 0; count < 3; count++) {
      volumeActions.createVolume();
    }
    List<Runnable> actions =
        Stream.concat(
                new MoveActions(context).listActions().stream(),
                new SaveActions(context).listActions().stream())
            .toList();
    List<List<String>> results = new ArrayList<>();
    for (int index = 0; index < ACTION_COUNT; index++) {
      addTag(DeviceState.TAG_PREFIX + index);
      if (random.nextBoolean()) {
        household.tryAdvanceClocks(LONG_PAUSE);
      }
      context.selectItem(actions, Runnable::run);
      context.operations().flushSteps();
      results.add(
          readConvergedState().liveEntries().stream()
              .filter(entry -> !entry.fields().isEmpty())
              .map(entry -> entry.metadata().path() + new TreeSet<>(entry.fields().keySet()))
              .sorted()
              .toList());
    }
    return results;
  }

  private void addTag(String field) {
    DeviceState state = readConvergedState();
    context.selectEntry(
        _ -> true,
        entry -> {
          ListedEntry listed = Objects.requireNonNull(state.findLiveEntry(entry.getPath()));
          context.logAction("annotate", field + " of " + listed);
          household.getClient(0).writeField(listed.id(), field, "", null);
        });
    household.awaitConvergence();
  }

  private DeviceState readConvergedState() {
    household.awaitConvergence();
    household.awaitLateChanges();
    return Objects.requireNonNull(household.getClient(0).readState());
  }

  /** No action of this scenario reports a fault. */
  private static final class IgnoredFaults implements FaultListener {
    @Override
    public void onRollback(int device) {}

    @Override
    public void onRestore(int device) {}

    @Override
    public void onClockJump(int device, boolean isBackward) {}
  }
}
