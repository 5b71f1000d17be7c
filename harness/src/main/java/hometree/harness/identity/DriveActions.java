package hometree.harness.identity;

import hometree.harness.InvariantViolation;
import hometree.harness.identity.DeviceState.ListedEntry;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The ways in which people carry drives between devices, and mount the wrong disk. */
record DriveActions(ScenarioContext context, IdentityOracle oracle, Drives drives) {
  List<Runnable> listActions() {
    return List.of(
        () -> selectVolume(root -> root.isPortable, this::moveDrive),
        () ->
            selectVolume(root -> root.isPortable, root -> requireStableIds(() -> moveDrive(root))),
        () -> context.selectEntry(entry -> entry.getRoot().isPortable, this::renameBeforeRoundTrip),
        () ->
            context.selectEntry(entry -> entry.getRoot().isPortable, this::handOverWithoutNetwork),
        () -> selectVolume(_ -> true, root -> swapDisk(root, context.concurrentActivity())),
        () ->
            selectVolume(
                _ -> true, root -> requireStableIds(() -> swapDisk(root, oracle::finishRound))));
  }

  void blockDisk() {
    selectVolume(
        _ -> true,
        root -> {
          context.logAction("block a disk", root);
          drives.blockDisk(root.name, context.concurrentActivity());
        });
  }

  private void selectVolume(Predicate<LogicalEntry> filter, Consumer<LogicalEntry> action) {
    context.selectItem(
        context
            .model()
            .listEntries(entry -> entry.isRoot() && entry.isListed() && filter.test(entry)),
        action);
  }

  /** The first host may return to a rename that only the second has scanned. */
  private void renameBeforeRoundTrip(LogicalEntry entry) {
    LogicalEntry root = entry.getRoot();
    int firstHost = root.device;
    String name = context.operations().generateName("renamed");
    context.logAction("rename before a trip", entry + " to " + name);
    context.operations().renameEntry(entry, entry.getParent(), name);
    context.operations().flushSteps();
    moveDrive(root);
    requireStableIds(() -> moveDrive(root, firstHost));
  }

  /**
   * Without its inode, the second host cannot follow a renamed directory whose files were all
   * edited, and gives it a new ID. The first host knows the inode, and must keep that ID.
   */
  void editBeforeRoundTripWithoutInodeLog(SaveActions saveActions) {
    context.selectEntry(
        directory -> directory.isDirectory() && directory.getRoot().isPortable,
        directory -> {
          LogicalEntry root = directory.getRoot();
          int firstHost = root.device;
          String name = context.operations().generateName("renamed");
          context.logAction("edit before a trip without the inode log", directory + " to " + name);
          context.model().listExpectedEntries().stream()
              .filter(file -> !file.isDirectory() && !file.isAuxiliary && file.isWithin(directory))
              .forEach(saveActions::saveInPlace);
          context.operations().renameEntry(directory, directory.getParent(), name);
          context.operations().addStep(() -> drives.deleteInodeLog(root.name));
          context.operations().flushSteps();
          moveDrive(root);
          requireStableIds(() -> {
            drives.deleteInodeLog(root.name);
            moveDrive(root, firstHost);
          });
        });
  }

  /** Each host scans a rename that only the drive can bring to the next one. */
  private void handOverWithoutNetwork(LogicalEntry entry) {
    LogicalEntry root = entry.getRoot();
    for (int tripCount = context.random().nextInt(2, 5); tripCount > 0; tripCount--) {
      String name = context.operations().generateName("renamed");
      context.logAction("rename on an isolated host", entry + " to " + name);
      drives.isolateDevice(root.device);
      context.operations().renameEntry(entry, entry.getParent(), name);
      context.operations().flushSteps();
      context.concurrentActivity().run();
      moveDrive(root);
      context.concurrentActivity().run();
    }
  }

  private void moveDrive(LogicalEntry root) {
    int deviceCount = context.household().getDeviceCount();
    moveDrive(root, (root.device + context.random().nextInt(1, deviceCount)) % deviceCount);
  }

  /** The next host has no baselines of the drive, or outdated ones, as after a restore. */
  private void moveDrive(LogicalEntry root, int device) {
    context.logAction("move a drive", root + " from device " + root.device + " to " + device);
    context.model().families.reopenSharedPaths(root.device);
    context.model().moveRoot(root, device);
    drives.moveDrive(root.name, device);
  }

  private void swapDisk(LogicalEntry root, Runnable whileSwapped) {
    boolean isEmpty = context.random().nextInt(3) == 0;
    context.logAction(isEmpty ? "unmount a disk" : "swap a disk", root);
    drives.swapDisk(root.name, isEmpty);
    whileSwapped.run();
    context.household().logAction("mount " + root + " again");
    drives.restoreDisk(root.name);
  }

  /** Runs {@code action}, which changes no file, as a round of its own. */
  private void requireStableIds(Runnable action) {
    DeviceState before = oracle.finishRound();
    action.run();
    context.concurrentActivity().run();
    for (ListedEntry entry : oracle.finishRound().liveEntries()) {
      ListedEntry previous = before.findLiveEntry(entry.metadata().path());
      if (previous == null || !previous.id().equals(entry.id())) {
        throw new InvariantViolation("IdsAreStable", previous + " has become " + entry);
      }
      context.counters().increment("stable IDs");
    }
  }
}
