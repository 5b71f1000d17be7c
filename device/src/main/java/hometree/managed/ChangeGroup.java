package hometree.managed;

import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Sha256;
import hometree.scan.disk.DirectoryHandle;
import hometree.scan.disk.FileName;
import hometree.scan.disk.VolumePath;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.InvalidPathException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Applies independent changes together. Each step's fsyncs run concurrently, so that the file
 * system covers them with one commit of its journal:
 *
 * <ol>
 *   <li>sync the staged files;
 *   <li>give each file that will be replaced a second name at its version's path, and sync that;
 *   <li>rename, and sync the directories.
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

  private final ManagedDirectory volume;
  private final OpenDirectories directories;
  private final List<FileChange> changes;
  private final Map<FileChange, HometreeException> failures = new LinkedHashMap<>();
  private final Set<VolumePath> changedDirectories = new HashSet<>();

  /** The versions of files that have not been replaced yet. */
  private final Map<FileChange, VolumePath> preparedVersions = new LinkedHashMap<>();

  ChangeGroup(ManagedDirectory volume, OpenDirectories directories, List<FileChange> changes) {
    this.volume = volume;
    this.directories = directories;
    this.changes = changes;
  }

  /** Returns the failures. {@code lock} is held while names change. */
  List<FileChange.Failure> applyChanges(Object lock) {
    syncStagedFiles();
    synchronized (lock) {
      runStep(this::prepareTarget);
      syncChangedDirectories();
      runStep(this::changeName);
      removeUnusedEntries();
    }
    syncChangedDirectories();
    return failures.entrySet().stream()
        .map(failure -> new FileChange.Failure(failure.getKey(), failure.getValue()))
        .toList();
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

  private void syncStagedFiles() {
    Map<FileChange, CompletableFuture<@Nullable IOException>> syncs = new LinkedHashMap<>();
    runStep(change -> {
      if (change instanceof FileChange.Put put) {
        if (!put.file().isFinished()) {
          throw new HometreeException(
              ErrorCode.INTERNAL_ERROR, "the staged file of " + put.path() + " is not finished");
        }
        DirectoryHandle staging = directories.openParent(put.file().getPath());
        syncs.put(change, volume.startSync(() -> syncFile(staging, put.file())));
      }
    });
    syncs.forEach((change, sync) -> {
      IOException failure = sync.join();
      if (failure != null) {
        failures.put(change, volume.describeFailure(change.path(), failure));
      }
    });
  }

  private static void syncFile(DirectoryHandle staging, StagedFile staged) throws IOException {
    FileName name = staged.getPath().getName();
    staging.setModifiedTime(name, FileTime.fromMillis(staged.getModifiedMillis()));
    staged.setCommittedAttributes(staging.readAttributes(name));
    staging.syncFile(name);
  }

  private void prepareTarget(FileChange change) throws IOException {
    switch (change) {
      case FileChange.Put put -> keepVersion(put, put.versionPath());
      case FileChange.Move move -> {
        if (directories.readAttributes(move.source()) == null) {
          throw new HometreeException(ErrorCode.NOT_FOUND, move.source() + " does not exist");
        }
        keepVersion(move, move.versionPath());
      }
      case FileChange.CreateDirectory _, FileChange.Delete _ -> {}
    }
  }

  private void keepVersion(FileChange change, @Nullable VolumePath versionPath) throws IOException {
    BasicFileAttributes replaced = directories.readAttributes(change.path());
    if (replaced == null) {
      return;
    }
    if (versionPath == null || !replaced.isRegularFile()) {
      throw new FileAlreadyExistsException(change.path().toString());
    }
    directories.createDirectories(versionPath.getParent());
    BasicFileAttributes existing = directories.readAttributes(versionPath);
    if (existing == null) {
      try {
        directories.linkFile(change.path(), versionPath);
      } catch (IOException | UnsupportedOperationException noHardLinks) {
        copyVersion(change.path(), versionPath, replaced);
      }
      preparedVersions.put(change, versionPath);
    } else if (!existing.isRegularFile() || !hasEqualContent(versionPath, change.path())) {
      // An equal file is what an interrupted attempt has left.
      throw new FileAlreadyExistsException(versionPath.toString());
    }
    addChangedAncestors(versionPath);
  }

  private boolean hasEqualContent(VolumePath first, VolumePath second) throws IOException {
    return Arrays.equals(computeDigest(first), computeDigest(second));
  }

  private byte[] computeDigest(VolumePath file) throws IOException {
    MessageDigest digest = Sha256.createDigest();
    try (InputStream content = Channels.newInputStream(directories.openFile(file))) {
      content.transferTo(new DigestOutputStream(OutputStream.nullOutputStream(), digest));
    }
    return digest.digest();
  }

  /** FAT and exFAT have no hard links. */
  private void copyVersion(VolumePath current, VolumePath version, BasicFileAttributes attributes)
      throws IOException {
    try (StagedFile copy = volume.stageFile();
        InputStream content = Channels.newInputStream(directories.openFile(current))) {
      copy.transferFrom(content);
      copy.finish(attributes.lastModifiedTime().toMillis());
      syncFile(directories.openParent(copy.getPath()), copy);
      directories.renameEntry(copy.getPath(), version);
      copy.markCommitted();
    }
  }

  private void changeName(FileChange change) throws IOException {
    switch (change) {
      case FileChange.Put put -> {
        renameEntry(put.file().getPath(), put.path());
        put.file().markCommitted();
      }
      case FileChange.Move move -> {
        renameEntry(move.source(), move.path());
        changedDirectories.add(move.source().getParent());
      }
      case FileChange.CreateDirectory creation -> directories.createDirectories(creation.path());
      case FileChange.Delete deletion -> {
        try {
          directories.deleteEntry(deletion.path());
          changedDirectories.add(deletion.path().getParent());
        } catch (NoSuchFileException | NotDirectoryException absent) {
          // A repeated deletion succeeds.
        }
        return;
      }
    }
    preparedVersions.remove(change);
    addChangedAncestors(change.path());
  }

  private void renameEntry(VolumePath source, VolumePath target) throws IOException {
    try {
      directories.createDirectories(target.getParent());
      directories.renameEntry(source, target);
    } catch (NoSuchFileException e) {
      if (directories.readAttributes(source) == null) {
        throw e;
      }
      // The FUSE driver of exFAT refuses a name with ENOENT.
      throw new InvalidPathException(
          target.toString(), "the volume's file system does not allow this name");
    }
  }

  /** Another group, or a process that was killed, may have created an ancestor without a sync. */
  private void addChangedAncestors(VolumePath path) {
    for (VolumePath entry = path; !entry.isRoot(); entry = entry.getParent()) {
      changedDirectories.add(entry.getParent());
    }
  }

  /** Removes the versions and the empty directories that only failed changes have needed. */
  private void removeUnusedEntries() {
    if (failures.isEmpty()) {
      return;
    }
    List<VolumePath> unused = new ArrayList<>(preparedVersions.values());
    unused.addAll(directories.getCreatedDirectories().reversed());
    changes.stream()
        .filter(change -> !failures.containsKey(change))
        .forEach(change -> unused.remove(change.path()));
    for (VolumePath path : unused) {
      try {
        directories.deleteEntry(path);
      } catch (IOException notEmpty) {
        // A successful change uses the directory.
      }
    }
  }

  private void syncChangedDirectories() {
    List<CompletableFuture<@Nullable IOException>> syncs = new ArrayList<>();
    for (VolumePath directory : changedDirectories) {
      try {
        syncs.add(volume.startSync(directories.openDirectory(directory)::syncEntries));
      } catch (IOException e) {
        syncs.add(CompletableFuture.completedFuture(e));
      }
    }
    changedDirectories.clear();
    for (CompletableFuture<@Nullable IOException> sync : syncs) {
      IOException failure = sync.join();
      if (failure != null) {
        changes.forEach(
            change -> failures.putIfAbsent(change, volume.describeFailure(change.path(), failure)));
      }
    }
  }
}
