package hometree.harness.identity;

import static hometree.harness.identity.Evidence.DIGEST;
import static hometree.harness.identity.Evidence.METADATA;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** The ways in which people create, move, copy and delete files and directories. */
final class MoveActions {
  private record TrashedEntry(LogicalEntry entry, LogicalEntry parent, String name) {}

  /** Longer than any time within which a path identifies an entry. */
  private static final Duration LONG_VACANCY = Duration.ofDays(2);

  private static final String TRASH_NAME = ".Trash-1000";
  private static final int MAX_LISTED_ENTRIES = 40;

  private final ScenarioContext context;
  private final FileModel model;
  private final FileOperations operations;
  private final RandomGenerator random;
  private final List<TrashedEntry> trash = new ArrayList<>();
  private final List<LogicalEntry> deletedFiles = new ArrayList<>();

  MoveActions(ScenarioContext context) {
    this.context = context;
    model = context.model();
    operations = context.operations();
    random = context.random();
  }

  List<Runnable> listActions() {
    return List.of(
        () -> context.selectFile(this::moveEntry),
        () -> context.selectEntry(_ -> true, this::moveEntry),
        () -> context.selectEntry(_ -> true, this::moveEntry),
        () -> context.selectEntry(_ -> true, this::backUpEntry),
        () -> context.selectEntry(_ -> true, this::trashOrRestore),
        () -> context.selectEntry(_ -> true, this::deleteEntry),
        () -> context.selectFile(this::createLookalike),
        () -> context.selectFile(this::createHardLink),
        () -> context.selectFile(this::rotateFile),
        () -> context.selectFile(this::swapFiles));
  }

  /** Creates an unrelated file, much later, at the path of one that was deleted in a past round. */
  void reuseDeletedPath() {
    deletedFiles.removeIf(file ->
        file.isOnDisk
            || !file.getParent().isListed()
            || !file.equals(file.getParent().nameOwners.get(file.name)));
    context.selectItem(
        deletedFiles,
        file -> {
          if (context.household().tryAdvanceClocks(LONG_VACANCY)) {
            context.logAction("reuse a path much later", file);
            operations.createFile(file.getParent(), file.name, operations.generateBytes());
            operations.flushSteps();
          }
        });
  }

  void moveEntry(LogicalEntry entry) {
    String name = random.nextInt(3) == 0 ? operations.generateName("renamed") : entry.name;
    context.selectItem(
        context.listDestinations(entry, name),
        parent -> {
          String detail = entry + " to " + parent + "/" + name;
          if (!parent.getRoot().equals(entry.getRoot())) {
            boolean keepsMtimes = random.nextInt(5) > 0;
            context.logAction(
                parent.getRoot().device == entry.getRoot().device
                    ? "move between volumes"
                    : "move between devices",
                detail + (keepsMtimes ? "" : ", with new mtimes"));
            operations.transferEntry(entry, parent, name, keepsMtimes, context::pauseRandomly);
          } else if (!parent.equals(entry.parent) || !name.equals(entry.name)) {
            context.logAction("rename", detail);
            operations.renameEntry(entry, parent, name);
          }
        });
  }

  private void backUpEntry(LogicalEntry entry) {
    String name = random.nextInt(4) == 0 ? operations.generateName("copy") : entry.name;
    selectDirectoryWithout(
        entry,
        name,
        parent -> {
          context.logAction("back up", entry + " to " + parent + "/" + name);
          operations.copyEntry(entry, parent, name);
        });
  }

  /** Creates an unrelated file with the name and size of {@code file}. */
  private void createLookalike(LogicalEntry file) {
    selectDirectoryWithout(
        file,
        file.name,
        parent -> {
          context.logAction("create a lookalike", file + " in " + parent);
          LogicalEntry lookalike =
              operations.createFile(
                  parent, file.name, operations.generateBytes(file.getStorage().bytes.length));
          operations.setModifiedMillis(lookalike, VolumeActions.generateOldMillis(random));
        });
  }

  private void selectDirectoryWithout(
      LogicalEntry entry, String name, Consumer<LogicalEntry> action) {
    if (model.listExpectedEntries().size() < MAX_LISTED_ENTRIES) {
      context.selectItem(
          context.listDestinations(entry, name).stream()
              .filter(parent -> !parent.nameOwners.containsKey(name))
              .toList(),
          action);
    }
  }

  private void createHardLink(LogicalEntry file) {
    LogicalEntry link =
        model.addEntry(file.getRoot(), operations.generateName("link"), file.getStorage());
    context.logAction("create a hard link", file + " at " + link);
    link.isAuxiliary = true;
    model.families.addHardLink(file, link);
    model.markContentsChanged(file.getParent());
    operations.addStep(
        () -> context.household().getDisks().createHardLink(file.getPath(), link.getPath()));
  }

  private void deleteEntry(LogicalEntry entry) {
    context.logAction("delete", entry);
    model.changeEntry(entry, Set.of());
    model.changeDescendants(entry, Set.of());
    operations.deleteEntry(entry);
    if (!entry.isDirectory()) {
      deletedFiles.add(entry);
    }
  }

  private void trashOrRestore(LogicalEntry entry) {
    if (trash.isEmpty() || random.nextInt(3) == 0) {
      trashEntry(entry);
      if (random.nextBoolean()) {
        return;
      }
      operations.flushSteps();
      context.concurrentActivity().run();
    }
    TrashedEntry trashed = trash.removeLast();
    if (trashed.parent().isListed()
        && trashed.parent().getRoot().equals(trashed.entry().getRoot())) {
      context.logAction("restore from the trash", trashed.parent() + "/" + trashed.name());
      moveOutsideTree(trashed.entry(), trashed.parent(), trashed.name());
    }
  }

  private void trashEntry(LogicalEntry entry) {
    context.logAction("trash", entry);
    LogicalEntry trashDirectory = entry.getRoot().nameOwners.get(TRASH_NAME);
    if (trashDirectory == null) {
      trashDirectory = operations.createDirectory(entry.getRoot(), TRASH_NAME);
      trashDirectory.isExcluded = true;
    }
    trash.add(new TrashedEntry(entry, entry.getParent(), entry.name));
    moveOutsideTree(entry, trashDirectory, operations.generateName("trashed"));
  }

  /** A scanner cannot see the inode while it is in the trash, nor the name that it has there. */
  private void moveOutsideTree(LogicalEntry entry, LogicalEntry parent, String name) {
    model.changeEntry(entry, EnumSet.of(DIGEST, METADATA));
    model.changeDescendants(entry, EnumSet.of(DIGEST, METADATA));
    model.markContentsChanged(parent);
    operations.addStep(() -> {
      context.household().getDisks().renameEntry(entry.getPath(), parent.getPath() + "/" + name);
      entry.setLocation(parent, name);
    });
  }

  /** Renames {@code file} and creates an unrelated one with its name, as log rotation does. */
  private void rotateFile(LogicalEntry file) {
    String name = operations.generateName("rotated");
    context.logAction("rotate", file + " to " + name);
    String vacatedName = file.name;
    operations.renameEntry(file, file.getParent(), name);
    context.pauseRandomly();
    model.families.addSharedPath(
        file, operations.createFile(file.getParent(), vacatedName, operations.generateBytes()));
  }

  private void swapFiles(LogicalEntry first) {
    context.selectEntry(
        other ->
            !other.isDirectory()
                && !Arrays.equals(other.getStorage().bytes, first.getStorage().bytes)
                && other.getRoot().equals(first.getRoot()),
        second -> {
          context.logAction("swap", first + " and " + second);
          model.families.addSharedPath(first, second);
          LogicalEntry firstParent = first.getParent();
          LogicalEntry secondParent = second.getParent();
          String firstName = first.name;
          String secondName = second.name;
          operations.renameEntry(first, firstParent, operations.generateName("temporary"));
          operations.renameEntry(second, firstParent, firstName);
          context.pauseRandomly();
          operations.renameEntry(first, secondParent, secondName);
        });
  }
}
