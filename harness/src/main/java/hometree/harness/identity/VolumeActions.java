package hometree.harness.identity;

import static hometree.harness.identity.Evidence.DIGEST;
import static hometree.harness.identity.Evidence.METADATA;
import static hometree.harness.identity.Evidence.PATH;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** The ways in which people set up, ignore, replace and reinstall whole volumes and devices. */
final class VolumeActions {
  private final ScenarioContext context;
  private final TestedHousehold household;
  private final FileModel model;
  private final FileOperations operations;
  private final RandomGenerator random;
  private final FaultListener faultListener;

  VolumeActions(ScenarioContext context, FaultListener faultListener) {
    this.context = context;
    this.faultListener = faultListener;
    household = context.household();
    model = context.model();
    operations = context.operations();
    random = context.random();
  }

  /** Returns an mtime between 2001 and 2020. */
  static long generateOldMillis(RandomGenerator random) {
    return random.nextLong(1_000_000_000_000L, 1_600_000_000_000L);
  }

  List<Runnable> listActions() {
    return List.of(
        () -> selectVolume(this::toggleIgnoreRule),
        () -> selectVolume(this::removeAndAddVolume),
        () -> selectVolume(this::replaceVolume),
        () -> selectVolume(root -> reinstallDevice(root.device)));
  }

  /** Adds a volume with a few directories and files to a random device. */
  void createVolume() {
    LogicalEntry root = createDisk();
    LogicalEntry directory = root;
    for (int directoryCount = random.nextInt(1, 4); directoryCount > 0; directoryCount--) {
      directory =
          operations.createDirectory(
              random.nextInt(3) == 0 ? directory : root, operations.generateName("directory"));
      for (int fileCount = random.nextInt(1, 3); fileCount > 0; fileCount--) {
        LogicalEntry file =
            operations.createFile(
                directory, operations.generateName("file"), operations.generateBytes());
        operations.setModifiedMillis(file, generateOldMillis(random));
      }
    }
    operations.flushSteps();
    context.logAction(
        "add a volume",
        model.listEntries(entry -> entry.isWithin(root)) + " on device " + root.device);
    household.addVolume(root.name);
  }

  /** Notes that {@code device} may have forgotten what it knew of its disks. */
  void forgetInodes(int device) {
    model
        .listEntries(entry -> entry.isRoot() && entry.device == device)
        .forEach(root -> model.changeDescendants(root, EnumSet.of(DIGEST, METADATA, PATH)));
  }

  private LogicalEntry createDisk() {
    LogicalEntry root =
        model.addRoot(
            operations.generateName("volume"), random.nextInt(household.getDeviceCount()));
    root.hasBirthTimes = household.createDisk(root.device, root.name);
    root.isPortable = household.isPortable(root.name);
    return root;
  }

  private void selectVolume(Consumer<LogicalEntry> action) {
    context.selectItem(model.listEntries(entry -> entry.isRoot() && entry.isListed()), action);
  }

  /** Ignores a directory in {@code root}, or ends that. */
  private void toggleIgnoreRule(LogicalEntry root) {
    List<LogicalEntry> directories =
        model.listChildren(root).stream()
            .filter(child -> child.isDirectory() && !child.name.startsWith("."))
            .toList();
    List<LogicalEntry> ignored = directories.stream().filter(child -> child.isExcluded).toList();
    context.selectItem(
        ignored.isEmpty() ? directories : ignored,
        directory -> {
          context.logAction(directory.isExcluded ? "stop ignoring" : "ignore", directory);
          model.changeEntry(directory, EnumSet.of(METADATA));
          model.changeDescendants(directory, EnumSet.of(DIGEST, METADATA));
          directory.isExcluded = !directory.isExcluded;
          model.ignoredDirectories.addDirectory(directory);
          String rules =
              "/.hometreeignore\n" + (directory.isExcluded ? "/" + directory.name + "\n" : "");
          // An editor that truncates the file would end the rule for a moment.
          String temporaryPath = root.name + "/" + operations.generateName("temporary");
          Disks disks = household.getDisks();
          operations.addStep(
              () -> disks.writeFile(temporaryPath, rules.getBytes(StandardCharsets.UTF_8)));
          operations.addStep(
              () -> disks.renameEntry(temporaryPath, root.name + "/.hometreeignore"));
        });
  }

  private void removeAndAddVolume(LogicalEntry root) {
    context.logAction("remove and add a volume", root);
    model.changeDescendants(root, EnumSet.of(DIGEST, METADATA));
    household.removeVolume(root.name);
    context.pauseRandomly();
    household.addVolume(root.name);
  }

  /** Copies a volume to a new disk and removes the old one, as for a new laptop. */
  private void replaceVolume(LogicalEntry root) {
    LogicalEntry newRoot = createDisk();
    context.logAction(
        "replace a volume", root + " with " + newRoot + " on device " + newRoot.device);
    model.changeDescendants(root, EnumSet.of(DIGEST, METADATA));
    List<Runnable> adoptions = new ArrayList<>();
    for (LogicalEntry child : model.listChildren(root)) {
      if (child.isListed()) {
        adoptions.add(operations.duplicateInodes(child, newRoot.name + "/" + child.name, true));
        adoptions.add(() -> child.setLocation(newRoot, child.name));
      }
    }
    operations.flushSteps();
    household.addVolume(newRoot.name);
    context.pauseRandomly();
    household.removeVolume(root.name);
    root.isExcluded = true;
    adoptions.forEach(Runnable::run);
  }

  private void reinstallDevice(int device) {
    context.logAction("reinstall", "device " + device);
    household.reinstallDevice(device, faultListener);
  }
}
