package hometree.harness.identity;

import static hometree.harness.identity.Evidence.DIGEST;
import static hometree.harness.identity.Evidence.DIRECTORY_ENTRY;
import static hometree.harness.identity.Evidence.INODE;
import static hometree.harness.identity.Evidence.METADATA;

import hometree.harness.identity.LogicalEntry.Storage;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * Changes the disks and the model together. Each method queues steps, which {@link #flushSteps}
 * runs without a delay between them; the model follows a step when it runs.
 */
final class FileOperations {
  private static final List<Integer> FILE_SIZES = List.of(16, 24, 32);

  private final TestedHousehold household;
  private final Disks disks;
  private final FileModel model;
  private final RandomGenerator random;
  private final List<Runnable> steps = new ArrayList<>();
  private int nameCount;

  FileOperations(TestedHousehold household, FileModel model, RandomGenerator random) {
    this.household = household;
    this.disks = household.getDisks();
    this.model = model;
    this.random = random;
  }

  String generateName(String prefix) {
    return prefix + nameCount++;
  }

  /** Returns unique bytes. Few sizes occur, so that unrelated files often have the same. */
  byte[] generateBytes() {
    return generateBytes(FILE_SIZES.get(random.nextInt(FILE_SIZES.size())));
  }

  byte[] generateBytes(int size) {
    byte[] bytes = new byte[size];
    random.nextBytes(bytes);
    return bytes;
  }

  void addStep(Runnable step) {
    steps.add(step);
  }

  void flushSteps() {
    household.runSteps(List.copyOf(steps));
    steps.clear();
    model.recordMetadata();
  }

  LogicalEntry createDirectory(LogicalEntry parent, String name) {
    LogicalEntry directory = model.addEntry(parent, name, null);
    addStep(() -> disks.createDirectory(directory.getPath()));
    return directory;
  }

  LogicalEntry createFile(LogicalEntry parent, String name, byte[] bytes) {
    LogicalEntry file = model.addEntry(parent, name, new Storage(bytes, 0));
    recreateFile(file, bytes);
    return file;
  }

  /** Creates a new inode at the vacant path of {@code file}. */
  void recreateFile(LogicalEntry file, byte[] bytes) {
    addStep(() -> {
      file.storage = new Storage(bytes, disks.writeFile(file.getPath(), bytes));
      file.isOnDisk = true;
      file.setLocation(file.getParent(), file.name);
      model.markContentsChanged(file.getParent());
    });
  }

  void setModifiedMillis(LogicalEntry file, long modifiedMillis) {
    addStep(() -> {
      disks.setModifiedMillis(file.getPath(), modifiedMillis);
      file.getStorage().modifiedMillis = modifiedMillis;
    });
  }

  /** Like {@code cp -a}: the copies are new logical entries. */
  void copyEntry(LogicalEntry source, LogicalEntry parent, String name) {
    LogicalEntry copy;
    if (source.isDirectory()) {
      copy = createDirectory(parent, name);
      model.listChildren(source).stream()
          .filter(child -> !child.isAuxiliary)
          .forEach(child -> copyEntry(child, copy, child.name));
    } else {
      copy = createFile(parent, name, source.getStorage().bytes);
      setModifiedMillis(copy, source.getStorage().modifiedMillis);
    }
    copy.original = source.original;
    if (!parent.getRoot().hasBirthTimes && !source.evidence.contains(INODE)) {
      // The copy may reuse the inode number that the source has just left, and so pass for it.
      source.evidence.clear();
    }
    model.families.addSharedContent(source, copy);
    model.families.addSharedContent(source.getParent(), parent);
  }

  void renameEntry(LogicalEntry entry, LogicalEntry parent, String name) {
    addStep(() -> {
      Set<Evidence> preserved = EnumSet.of(INODE, DIGEST);
      if (entry.isDirectory() || name.equals(entry.name)) {
        preserved.add(METADATA);
      }
      noteMove(entry, parent, preserved, EnumSet.of(INODE, DIGEST, METADATA, DIRECTORY_ENTRY));
      model.recordName(entry, name);
      disks.renameEntry(entry.getPath(), parent.getPath() + "/" + name);
      entry.setLocation(parent, name);
    });
  }

  /** Copies {@code entry} to another volume, runs {@code afterCopy} and deletes the source. */
  void transferEntry(
      LogicalEntry entry,
      LogicalEntry parent,
      String name,
      boolean keepsMtimes,
      Runnable afterCopy) {
    Set<Evidence> preserved = keepsMtimes ? EnumSet.of(DIGEST, METADATA) : EnumSet.of(DIGEST);
    noteMove(
        entry,
        parent,
        entry.isDirectory() || name.equals(entry.name) ? preserved : EnumSet.of(DIGEST),
        preserved);
    if (entry.isDirectory() && !name.equals(entry.name) && isWithinBackupOf(parent, entry)) {
      // Sorting the copy's files into a new subdirectory leaves the same disks.
      entry.evidence.remove(METADATA);
    }
    Runnable adoptCopies = duplicateInodes(entry, parent.getPath() + "/" + name, keepsMtimes);
    afterCopy.run();
    unlinkRecursively(entry, entry.getPath());
    addStep(() -> entry.setLocation(parent, name));
    addStep(adoptCopies);
  }

  /** Copies {@code entry} to {@code target}. The result makes the copies the logical entries. */
  Runnable duplicateInodes(LogicalEntry entry, String target, boolean keepsMtimes) {
    model.recordName(entry, target.substring(target.lastIndexOf('/') + 1));
    if (entry.isDirectory()) {
      addStep(() -> disks.createDirectory(target));
      List<Runnable> adoptions =
          model.listChildren(entry).stream()
              .map(child -> duplicateInodes(child, target + "/" + child.name, keepsMtimes))
              .toList();
      return () -> adoptions.forEach(Runnable::run);
    }
    Storage source = entry.getStorage();
    Storage copy = new Storage(source.bytes, source.modifiedMillis);
    if (keepsMtimes) {
      addStep(() -> disks.writeFile(target, copy.bytes));
      addStep(() -> disks.setModifiedMillis(target, copy.modifiedMillis));
    } else {
      addStep(() -> copy.modifiedMillis = disks.writeFile(target, copy.bytes));
    }
    return () -> entry.storage = copy;
  }

  void deleteEntry(LogicalEntry entry) {
    unlinkRecursively(entry, entry.getPath());
    addStep(() -> entry.isOnDisk = false);
  }

  /** Deletes the tree at {@code path}, which has the names of {@code entry}, from the disk only. */
  void unlinkRecursively(LogicalEntry entry, String path) {
    entry.wasVacant = true;
    model.listChildren(entry).forEach(child -> unlinkRecursively(child, path + "/" + child.name));
    addStep(() -> disks.deleteEntry(path));
  }

  private boolean isWithinBackupOf(LogicalEntry directory, LogicalEntry entry) {
    return !model
        .listEntries(copy ->
            copy.original.equals(entry.original)
                && copy.name.equals(entry.name)
                && directory.isWithin(copy))
        .isEmpty();
  }

  private void noteMove(
      LogicalEntry entry,
      LogicalEntry parent,
      Set<Evidence> preserved,
      Set<Evidence> preservedInside) {
    model.families.addSharedContent(entry.getParent(), parent);
    model.changeEntry(entry, preserved);
    model.changeDescendants(entry, preservedInside);
    model.markContentsChanged(parent);
  }
}
