package hometree.managed;

import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.scan.disk.DirectoryHandle;
import hometree.scan.disk.VolumePath;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.InvalidPathException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Applies independent changes together. Each step's fsyncs run concurrently, so that the file
 * system covers them with one commit of its journal:
 *
 * <ol>
 *   <li>sync the staged files;
 *   <li>give each file that will be replaced a second name at its version's path, and sync that;
 *   <li>rename, and sync the directories and the renamed files;
 *   <li>undo the changes that have failed in any step.
 * </ol>
 *
 * <p>A name therefore has its old or its new file at every instant, and the old one is durable as a
 * version before it is replaced. Not thread-safe.
 */
final class ChangeGroup {
  @FunctionalInterface
  private interface Step {
    void applyTo(FileChange change) throws IOException;
  }

  /** A running fsync, and the changes that fail with it. */
  private record PendingSync(
      Predicate<FileChange> isAffected, CompletableFuture<@Nullable IOException> failure) {}

  private final ManagedDirectory volume;
  private final List<FileChange> changes;
  private final ChangeGuard guard;
  private final Object nameLock;
  private final Map<FileChange, NameChange> nameChanges = new HashMap<>();
  private final Map<FileChange, HometreeException> failures = new LinkedHashMap<>();
  private final Set<VolumePath> changedDirectories = new HashSet<>();
  private final List<PendingSync> syncs = new ArrayList<>();
  private List<VolumePath> createdDirectories = List.of();
  private boolean hasFailedUndo;

  /** {@code nameLock} is held while names change. */
  ChangeGroup(
      ManagedDirectory volume, List<FileChange> changes, ChangeGuard guard, Object nameLock) {
    this.volume = volume;
    this.changes = changes;
    this.guard = guard;
    this.nameLock = nameLock;
    for (FileChange change : changes) {
      if (change instanceof FileChange.Put put) {
        nameChanges.put(change, new NameChange(volume, put));
      } else if (change instanceof FileChange.Move move) {
        nameChanges.put(change, new NameChange(volume, move));
      }
    }
  }

  /** Returns the failures, which are undone. */
  List<FileChange.Failure> applyChanges(OpenDirectories directories) {
    runStep(change -> syncStagedFile(directories, change));
    awaitSyncs(directories);
    synchronized (nameLock) {
      runStep(change -> keepVersion(directories, change));
      awaitSyncs(directories);
      runStep(change -> changeName(directories, change));
    }
    createdDirectories = List.copyOf(directories.getCreatedDirectories());
    runStep(change -> syncTarget(directories, change));
    awaitSyncs(directories);
    runStep(guard::checkAfter);
    List<FileChange.Failure> result =
        failures.entrySet().stream()
            .map(failure -> new FileChange.Failure(failure.getKey(), failure.getValue()))
            .toList();
    if (!result.isEmpty()) {
      undoChanges(directories, failures::containsKey);
    }
    return result;
  }

  /** Undoes the selected changes durably, as far as the disk allows. A deletion is final. */
  void undoChanges(OpenDirectories directories, Predicate<FileChange> isSelected) {
    List<VolumePath> unusedDirectories = new ArrayList<>(createdDirectories.reversed());
    synchronized (nameLock) {
      for (FileChange change : changes.reversed()) {
        if (isSelected.test(change)) {
          undoNameChange(directories, change);
        } else {
          unusedDirectories.remove(change.path());
        }
      }
      for (VolumePath path : unusedDirectories) {
        try {
          directories.deleteEntry(path);
          changedDirectories.remove(path);
          changedDirectories.add(path.getParent());
        } catch (IOException notEmpty) {
          // A successful change uses the directory.
        }
      }
    }
    awaitSyncs(directories);
  }

  boolean hasFailedUndo() {
    return hasFailedUndo;
  }

  private void undoNameChange(OpenDirectories directories, FileChange change) {
    NameChange nameChange = nameChanges.remove(change);
    if (nameChange != null) {
      addChangedDirectories(change, nameChange);
      try {
        nameChange.undoChange(directories);
      } catch (IOException | InvalidPathException e) {
        hasFailedUndo = true;
        LoggerFactory.getLogger(ChangeGroup.class).debug("cannot undo {}", change, e);
      }
    }
  }

  private void runStep(Step step) {
    for (FileChange change : changes) {
      try {
        if (!failures.containsKey(change)) {
          step.applyTo(change);
        }
      } catch (IOException | InvalidPathException | HometreeException e) {
        failures.put(change, volume.describeFailure(change.path(), e));
      }
    }
  }

  private void syncStagedFile(OpenDirectories directories, FileChange change) throws IOException {
    if (change instanceof FileChange.Put put) {
      if (!put.file().isFinished()) {
        throw new HometreeException(
            ErrorCode.INTERNAL_ERROR, "the staged file of " + put.path() + " is not finished");
      }
      DirectoryHandle staging = directories.openParent(put.file().getPath());
      startSync(change::equals, () -> put.file().syncContent(staging));
    }
  }

  private void keepVersion(OpenDirectories directories, FileChange change) throws IOException {
    NameChange nameChange = nameChanges.get(change);
    if (nameChange != null) {
      nameChange.keepVersion(directories);
      addChangedAncestors(nameChange.findVersionPath());
    }
  }

  private void changeName(OpenDirectories directories, FileChange change) throws IOException {
    guard.checkBefore(change);
    NameChange nameChange = nameChanges.get(change);
    if (nameChange != null) {
      nameChange.renameSource(directories);
      addChangedDirectories(change, nameChange);
    } else if (change instanceof FileChange.Delete) {
      try {
        directories.deleteEntry(change.path());
        changedDirectories.add(change.path().getParent());
      } catch (NoSuchFileException | NotDirectoryException absent) {
        // A repeated deletion succeeds.
      }
    } else {
      if (change instanceof FileChange.CreateDirectory) {
        directories.createDirectories(change.path());
      } else {
        directories.openParent(change.path()).readAttributes(change.path().getName());
      }
      addChangedAncestors(change.path());
    }
  }

  /** A FUSE file system may ignore the fsync of a directory, but not that of a renamed file. */
  private void syncTarget(OpenDirectories directories, FileChange change) throws IOException {
    boolean isRenamed = nameChanges.containsKey(change);
    BasicFileAttributes attributes =
        isRenamed || change instanceof FileChange.Sync
            ? directories.readAttributes(change.path())
            : null;
    if (attributes == null || !attributes.isRegularFile()) {
      return;
    }
    DirectoryHandle parent = directories.openParent(change.path());
    startSync(
        change::equals,
        () -> {
          try {
            parent.syncFile(change.path().getName());
          } catch (AccessDeniedException | NoSuchFileException e) {
            // Renaming needs no access to the file, and another program may move it on at once.
            if (!isRenamed) {
              throw e;
            }
          }
        });
  }

  private void addChangedDirectories(FileChange change, NameChange nameChange) {
    addChangedAncestors(change.path());
    addChangedAncestors(nameChange.findVersionPath());
    if (change instanceof FileChange.Move) {
      changedDirectories.add(nameChange.source.getParent());
    }
  }

  /** Another group, or a process that was killed, may have created an ancestor without a sync. */
  private void addChangedAncestors(@Nullable VolumePath path) {
    for (VolumePath entry = path; entry != null && !entry.isRoot(); entry = entry.getParent()) {
      changedDirectories.add(entry.getParent());
    }
  }

  private void startSync(Predicate<FileChange> isAffected, ManagedDirectory.Sync sync) {
    syncs.add(new PendingSync(isAffected, volume.startSync(sync)));
  }

  /** Syncs the changed directories, and waits for those and the started syncs. */
  private void awaitSyncs(OpenDirectories directories) {
    for (VolumePath directory : changedDirectories) {
      try {
        startSync(_ -> true, directories.openDirectory(directory)::syncEntries);
      } catch (IOException e) {
        syncs.add(new PendingSync(_ -> true, CompletableFuture.completedFuture(e)));
      } catch (InvalidPathException refusedName) {
        // No such directory can exist.
      }
    }
    changedDirectories.clear();
    for (PendingSync sync : syncs) {
      IOException failure = sync.failure().join();
      if (failure != null) {
        changes.stream()
            .filter(sync.isAffected())
            .forEach(change ->
                failures.putIfAbsent(change, volume.describeFailure(change.path(), failure)));
      }
    }
    syncs.clear();
  }
}
