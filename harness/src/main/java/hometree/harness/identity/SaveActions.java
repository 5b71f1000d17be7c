package hometree.harness.identity;

import static hometree.harness.identity.Evidence.DIGEST;
import static hometree.harness.identity.Evidence.DIRECTORY_ENTRY;
import static hometree.harness.identity.Evidence.INODE;
import static hometree.harness.identity.Evidence.METADATA;
import static hometree.harness.identity.Evidence.PATH;

import hometree.harness.identity.LogicalEntry.Storage;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The ways in which programs replace what is at a path. */
final class SaveActions {
  private final ScenarioContext context;
  private final FileModel model;
  private final FileOperations operations;
  private final Disks disks;

  /** The files that the other branch has, with their bytes there. */
  private final Map<LogicalEntry, byte[]> branchFiles = new LinkedHashMap<>();

  SaveActions(ScenarioContext context) {
    this.context = context;
    model = context.model();
    operations = context.operations();
    disks = context.household().getDisks();
  }

  List<Runnable> listActions() {
    return List.of(
        () -> context.selectFile(this::saveInPlace),
        () -> context.selectFile(this::saveAtomically),
        () -> context.selectFile(file -> saveWithBackup(file, "~")),
        () -> context.selectFile(file -> saveWithBackup(file, ".bak")),
        () -> context.selectEntry(LogicalEntry::isDirectory, this::replaceWithCopy),
        () -> context.selectEntry(LogicalEntry::isDirectory, this::switchBranch));
  }

  /**
   * Overwrites a file and restores its size and mtime, as some tag editors do. Only the ctime
   * tells, so no rename may have changed that in this round, and none may follow.
   */
  void overwriteKeepingMetadata() {
    context.selectEntry(
        file ->
            !file.isDirectory()
                && model.listEntries(link -> file.getStorage().equals(link.storage)).size() == 1
                && file.evidence.containsAll(EnumSet.allOf(Evidence.class)),
        this::overwriteKeepingMetadata);
  }

  void overwriteKeepingMetadata(LogicalEntry file) {
    context.logAction("overwrite, keeping size and mtime", file);
    overwriteFile(file, operations.generateBytes(file.getStorage().bytes.length));
    operations.setModifiedMillis(file, file.getStorage().modifiedMillis);
    operations.flushSteps();
  }

  void saveInPlace(LogicalEntry file) {
    context.logAction("save in place", file);
    overwriteFile(file, operations.generateBytes());
  }

  private void overwriteFile(LogicalEntry file, byte[] bytes) {
    Storage storage = file.getStorage();
    model
        .listEntries(link -> storage.equals(link.storage))
        .forEach(link -> model.changeEntry(link, EnumSet.of(INODE, PATH, DIRECTORY_ENTRY)));
    operations.addStep(() -> {
      storage.bytes = bytes;
      storage.modifiedMillis = disks.writeFile(file.getPath(), storage.bytes);
    });
  }

  private void saveAtomically(LogicalEntry file) {
    context.logAction("save atomically", file);
    model.changeEntry(file, EnumSet.of(PATH, DIRECTORY_ENTRY));
    Runnable rename = writeTemporaryFile(file);
    context.pauseRandomly();
    operations.addStep(rename);
  }

  /** Renames the original aside, as Vim and Emacs do with "~" and {@code sed -i} with ".bak". */
  private void saveWithBackup(LogicalEntry file, String suffix) {
    LogicalEntry previous = file.getParent().nameOwners.get(file.name + suffix);
    if (previous != null && !model.families.areRelated(previous, file)) {
      return;
    }
    boolean isSed = suffix.equals(".bak");
    boolean keepsBackup = isSed || context.random().nextBoolean();
    context.logAction("save with backup" + suffix, file + (keepsBackup ? ", kept" : ", deleted"));
    model.changeEntry(file, EnumSet.of(PATH, DIRECTORY_ENTRY));
    LogicalEntry backup = model.addEntry(file.getParent(), file.name + suffix, file.getStorage());
    backup.isAuxiliary = true;
    file.wasVacant = true;
    model.families.addSharedContent(file, backup);
    if (previous != null) {
      previous.isOnDisk = false;
    }
    Runnable renameAside = () -> disks.renameEntry(file.getPath(), backup.getPath());
    if (isSed) {
      Runnable rename = writeTemporaryFile(file);
      operations.addStep(renameAside);
      operations.addStep(rename);
    } else {
      operations.addStep(renameAside);
      context.pauseRandomly();
      operations.recreateFile(file, operations.generateBytes());
      context.pauseRandomly();
    }
    if (!keepsBackup) {
      operations.deleteEntry(backup);
    }
  }

  /** Writes new bytes beside {@code file}, and returns the step that renames them over it. */
  private Runnable writeTemporaryFile(LogicalEntry file) {
    String temporaryName = operations.generateName("temporary");
    model.recordName(file, temporaryName);
    String temporaryPath = file.getParent().getPath() + "/" + temporaryName;
    Storage storage = new Storage(operations.generateBytes(), 0);
    operations.addStep(
        () -> storage.modifiedMillis = disks.writeFile(temporaryPath, storage.bytes));
    return () -> {
      disks.renameEntry(temporaryPath, file.getPath());
      file.storage = storage;
    };
  }

  private void replaceWithCopy(LogicalEntry directory) {
    context.logAction("replace with its copy", directory);
    model.changeEntry(directory, EnumSet.of(METADATA, PATH, DIRECTORY_ENTRY));
    model.changeDescendants(directory, EnumSet.of(DIGEST, METADATA, PATH));
    String copyPath = directory.getParent().getPath() + "/" + operations.generateName("temporary");
    Runnable adoptCopies = operations.duplicateInodes(directory, copyPath, true);
    context.pauseRandomly();
    operations.unlinkRecursively(directory, directory.getPath());
    context.pauseRandomly();
    operations.addStep(() -> disks.renameEntry(copyPath, directory.getPath()));
    operations.addStep(adoptCopies);
  }

  /** Switches to a branch that changes or lacks the files of {@code directory}, or back from it. */
  private void switchBranch(LogicalEntry directory) {
    if (!branchFiles.isEmpty()) {
      switchBranchBack();
      return;
    }
    for (LogicalEntry file : model.listChildren(directory)) {
      if (!file.isDirectory() && !file.isAuxiliary) {
        boolean isInBranch = context.random().nextBoolean();
        context.logAction(isInBranch ? "branch changes" : "branch lacks", file);
        branchFiles.put(file, file.getStorage().bytes);
        model.changeEntry(
            file,
            isInBranch
                ? EnumSet.of(PATH, DIRECTORY_ENTRY)
                : EnumSet.of(PATH, DIRECTORY_ENTRY, DIGEST));
        operations.deleteEntry(file);
        if (isInBranch) {
          operations.recreateFile(file, operations.generateBytes());
        }
      }
    }
    if (context.random().nextBoolean()) {
      operations.flushSteps();
      context.concurrentActivity().run();
      switchBranchBack();
    }
  }

  /** Returns whether a later action may refill a path that a switch of branches has vacated. */
  boolean hasVacatedPath() {
    return branchFiles.keySet().stream().anyMatch(file -> !file.isOnDisk);
  }

  private void switchBranchBack() {
    branchFiles.forEach((file, bytes) -> {
      if (file.getParent().isListed() && file.equals(file.getParent().nameOwners.get(file.name))) {
        context.logAction("branch restores", file);
        if (file.isOnDisk || !Arrays.equals(bytes, file.getStorage().bytes)) {
          model.changeEntry(file, EnumSet.of(PATH, DIRECTORY_ENTRY));
        }
        if (file.isOnDisk) {
          operations.deleteEntry(file);
        }
        operations.recreateFile(file, bytes);
      }
    });
    branchFiles.clear();
  }
}
