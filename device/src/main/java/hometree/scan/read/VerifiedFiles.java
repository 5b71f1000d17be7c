package hometree.scan.read;

import hometree.index.ReplicaSnapshot;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.replica.Replica;
import hometree.runtime.DiskQueue;
import hometree.scan.baseline.Baseline;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.ScanEnvironment;
import hometree.scan.disk.VolumeFileSystem.OpenFile;
import hometree.scan.disk.VolumePath;
import hometree.scan.record.Records;
import hometree.scan.status.ScanProgress;
import hometree.scan.status.ScanStoppedException;
import hometree.scan.status.VolumeStatus;
import hometree.scan.volume.AbsentDisks;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Serves a file only while it matches the baseline of the revision that the replica lists. */
public final class VerifiedFiles implements LocalFiles {
  /** A refresh can coincide with another revision of the same bytes, such as a capture date. */
  private static final int MAX_REFRESHES = 3;

  /** The kernel's clock for file times lags by up to one tick. */
  private static final long KERNEL_TICK_MILLIS = 10;

  private static final Duration RECOVERY_POLL_INTERVAL = Duration.ofMillis(100);

  private final Replica replica;
  private final ScanEnvironment environment;
  private final Map<Id, ? extends ScannedVolume> scanners;

  public VerifiedFiles(
      Replica replica, ScanEnvironment environment, Map<Id, ? extends ScannedVolume> scanners) {
    this.replica = replica;
    this.environment = environment;
    this.scanners = scanners;
  }

  @Override
  public StorageProbe createStorageProbe() {
    return new DiskStorageProbe(replica, scanners);
  }

  @Override
  public boolean isAvailable(Id volume) {
    ScannedVolume scanner = scanners.get(volume);
    return scanner != null
        && scanner.isAvailable()
        && !scanner.getDiskQueue().getMonitor().isBlocked();
  }

  @Override
  public boolean isAvailableOrBlocked(Id volume) {
    ScannedVolume scanner = scanners.get(volume);
    return scanner != null && scanner.isAvailable();
  }

  @Override
  public @Nullable Path findMountDirectory(Id file) {
    ReplicaSnapshot snapshot = replica.getSnapshot();
    Records.Location location = Records.findLocation(snapshot, file);
    ScannedVolume scanner = location == null ? null : scanners.get(location.volume());
    if (location == null || scanner == null) {
      return null;
    }
    VolumePath path = location.path();
    for (Id id = file; !path.isRoot(); path = path.getParent()) {
      Baseline baseline = scanner.getBaselines().find(id);
      Revision winner = Records.findLiveWinner(snapshot, id);
      if (winner == null || (baseline != null && baseline.hasFlag(Baseline.MOUNT_POINT))) {
        return scanner.getAttachment().root().resolve(path.toString());
      }
      id = winner.body().parent();
    }
    return scanner.getAttachment().root();
  }

  @Override
  public boolean testOnDisk(Id file, BooleanSupplier test) {
    ScannedVolume scanner = findScanner(file);
    return scanner != null
        && DiskQueue.callWithoutBlockedDisks(() -> {
          try {
            return scanner.getDiskQueue().runCall(test::getAsBoolean);
          } catch (IOException e) {
            return false;
          }
        });
  }

  @Override
  public boolean runOnDisk(Id file, List<Runnable> tasks) {
    ScannedVolume scanner = findScanner(file);
    if (scanner == null) {
      return LocalFiles.super.runOnDisk(file, tasks);
    }
    try {
      scanner.getDiskQueue().runTasks(tasks);
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private @Nullable ScannedVolume findScanner(Id file) {
    Records.Location location = Records.findLocation(replica.getSnapshot(), file);
    return location == null ? null : scanners.get(location.volume());
  }

  @Override
  public List<ScanProgress> listRunningScans() {
    return scanners.values().stream()
        .filter(scanner -> scanner.getState() == VolumeStatus.State.SCANNING)
        .map(ScannedVolume::getStatus)
        .map(status ->
            new ScanProgress(status.id(), status.scannedEntryCount(), status.knownEntryCount()))
        .toList();
  }

  @Override
  public @Nullable UnverifiedFile findUnverified(Id file) {
    for (Map.Entry<Id, ? extends ScannedVolume> volume : scanners.entrySet()) {
      Baseline baseline = volume.getValue().getBaselines().find(file);
      if (baseline != null && baseline.hasFlag(Baseline.UNVERIFIED)) {
        return new UnverifiedFile(file, volume.getKey(), baseline);
      }
    }
    return null;
  }

  @Override
  public void confirmVersions(List<UnverifiedFile> files) {
    awaitCommandPerVolume(files, ScannedVolume::confirmVersions);
  }

  @Override
  public void renewVersions(List<UnverifiedFile> files) {
    awaitCommandPerVolume(
        files,
        (scanner, volumeFiles) ->
            scanner.renewVersions(volumeFiles.stream().map(UnverifiedFile::id).toList()));
  }

  private void awaitCommandPerVolume(
      List<UnverifiedFile> files,
      BiFunction<ScannedVolume, List<UnverifiedFile>, CompletableFuture<Boolean>> command) {
    files.stream()
        .collect(Collectors.groupingBy(UnverifiedFile::volume))
        .forEach((volume, volumeFiles) -> {
          ScannedVolume scanner = scanners.get(volume);
          if (scanner != null) {
            awaitCommand(scanner, command.apply(scanner, volumeFiles));
          }
        });
  }

  @Override
  public void rejectVersion(Id file, Id contentVersion) {
    ScannedVolume scanner = findScanner(file);
    if (scanner != null) {
      awaitCommand(scanner, scanner.rejectVersion(file, contentVersion));
    }
  }

  @Override
  public Reader openUnverified(UnverifiedFile file, Id contentVersion) {
    return openVersion(file.id(), contentVersion, file.baseline());
  }

  @Override
  public Reader open(Id file, Id contentVersion) {
    return openVersion(file, contentVersion, null);
  }

  private Reader openVersion(Id file, Id contentVersion, @Nullable Baseline unverified) {
    for (int refreshCount = 0; ; refreshCount++) {
      ReplicaSnapshot snapshot = replica.getSnapshot();
      Revision winner = Records.findLiveWinner(snapshot, file);
      Records.Location location = Records.findLocation(snapshot, file);
      ScannedVolume scanner = location == null ? null : scanners.get(location.volume());
      if (winner == null || location == null || scanner == null) {
        throw new HometreeException(
            ErrorCode.NOT_FOUND, "file " + file + " is deleted or not on this device's volumes");
      }
      if (winner.body().type() != RecordType.FILE) {
        throw new HometreeException(
            ErrorCode.NOT_A_FILE, "\"" + location.path() + "\" is not a regular file");
      }
      if (!winner.contentVersion().equals(contentVersion)) {
        throw createChangeFailure(location.path());
      }
      @SuppressWarnings("NullAway") // It ignores the nullness of type arguments.
      DiskQueue.Task<@Nullable Reader> opening =
          () -> tryOpen(scanner, winner, location.path(), unverified);
      Reader reader = runOnDisk(scanner, location.path(), opening);
      if (reader != null) {
        return reader;
      }
      if (unverified != null) {
        throw createChangeFailure(location.path());
      }
      if (refreshCount == MAX_REFRESHES) {
        throw createUnavailableFailure(
            location.path(), "it has vanished, or its directory is not mounted or readable");
      }
      refreshFile(scanner, winner, location.path());
    }
  }

  private static <T extends @Nullable Object> T runOnDisk(
      ScannedVolume scanner, VolumePath path, DiskQueue.Task<T> task) {
    try {
      return scanner.getDiskQueue().runTask(task);
    } catch (IOException e) {
      throw createUnavailableFailure(path, ScanStoppedException.describeFailure(e));
    }
  }

  private @Nullable Reader tryOpen(
      ScannedVolume scanner, Revision winner, VolumePath path, @Nullable Baseline unverified) {
    Id id = winner.key().subject();
    Baseline baseline = scanner.getBaselines().find(id);
    if (baseline == null
        || (unverified == null
            ? baseline.hasFlag(Baseline.UNVERIFIED)
            : !baseline.equals(unverified))) {
      return null;
    }
    OpenFile file = null;
    try {
      if (scanner.isFileExcluded(path)) {
        throw new HometreeException(
            ErrorCode.NOT_FOUND, "\"" + path + "\" is ignored on its volume");
      }
      file = scanner.getFileSystem().openFile(path);
      FileStatus status = file.readStatus();
      if (!baseline.matches(winner.id(), status) || status.size() != winner.body().size()) {
        return null;
      }
      VerifiedReader reader =
          new VerifiedReader(
              replica,
              scanner,
              id,
              winner.contentVersion(),
              path,
              file,
              status,
              file.readPermissions());
      if (!status.hasChangeTime()) {
        awaitNextMtimeStep(status);
        if (!reader.isUnchanged()) {
          return null;
        }
      }
      file = null;
      return reader;
    } catch (NoSuchFileException e) {
      return null;
    } catch (IOException e) {
      throw createOpenFailure(scanner, winner, path, e);
    } finally {
      if (file != null) {
        file.close();
      }
    }
  }

  /** Waits until a further write cannot get the mtime that the file has now. */
  private void awaitNextMtimeStep(FileStatus status) throws InterruptedIOException {
    long delayMillis =
        status.modifiedMillis()
            + FileStatus.FAT_MTIME_STEP_MILLIS
            + KERNEL_TICK_MILLIS
            - environment.getWallClockMillis();
    try {
      // A driver may round up by one step. An mtime further ahead is not that of a recent write.
      if (delayMillis > 0
          && delayMillis <= 2 * FileStatus.FAT_MTIME_STEP_MILLIS + KERNEL_TICK_MILLIS) {
        environment.sleep(Duration.ofMillis(delayMillis));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the read was interrupted");
    }
  }

  private void refreshFile(ScannedVolume scanner, Revision winner, VolumePath path) {
    String failure = awaitCommand(scanner, scanner.refreshFile(winner.key().subject()));
    if (failure == null) {
      return;
    }
    // After OWNER_UNREACHABLE the caller would serve the replaced version from a cache or a copy.
    throw scanner.isAvailable() && hasChangedOnDisk(scanner, winner, path)
        ? new HometreeException(
            ErrorCode.REVISION_CHANGED,
            "\"%s\" has changed on its disk, and its device cannot record that: %s"
                .formatted(path, failure))
        : createUnavailableFailure(path, failure);
  }

  private HometreeException createOpenFailure(
      ScannedVolume scanner, Revision winner, VolumePath path, IOException failure) {
    String cause = ScanStoppedException.describeFailure(failure);
    // Unlike an absent or failing disk, another user's private directory is still being written.
    boolean isPrivate =
        failure instanceof AccessDeniedException
            && scanner.getFileSystem().tryReadStatus(path) == null
            && !AbsentDisks.isOnAbsentDisk(
                replica.getSnapshot(),
                scanner.getBaselines(),
                scanner.getFileSystem(),
                winner.key().subject(),
                path);
    return isPrivate || hasChangedOnDisk(scanner, winner, path)
        ? new HometreeException(
            ErrorCode.REVISION_CHANGED,
            "\"%s\" may have changed, and its device cannot read it: %s".formatted(path, cause))
        : createUnavailableFailure(path, cause);
  }

  private boolean hasChangedOnDisk(ScannedVolume scanner, Revision winner, VolumePath path) {
    try {
      FileStatus status = scanner.getFileSystem().readStatus(path);
      if (status == null) {
        // A scanner that waits for recovery has not checked that its disk is present.
        return scanner.getState() == VolumeStatus.State.FAILED
            || (scanner.getState() == VolumeStatus.State.WAITING
                && AbsentDisks.isOnPresentDisk(
                    replica.getSnapshot(),
                    scanner.getBaselines(),
                    scanner.getFileSystem(),
                    winner.key().subject(),
                    path));
      }
      Baseline baseline = scanner.getBaselines().find(winner.key().subject());
      if (status.size() != winner.body().size()
          || (baseline != null && baseline.hasFlag(Baseline.WRITTEN))) {
        return true;
      }
      boolean hasSameStamp = baseline != null && baseline.changeStamp() == status.changeStamp();
      boolean hasSameInode =
          baseline != null && baseline.identity() == status.identity() && status.hasChangeTime();
      return !hasSameStamp
          && (hasSameInode || status.modifiedMillis() != winner.body().modifiedMillis());
    } catch (IOException e) {
      return false;
    }
  }

  /** Returns null once {@code command} has succeeded, or else the cause of its failure. */
  private @Nullable String awaitCommand(ScannedVolume scanner, CompletableFuture<Boolean> command) {
    long deadlineNanos = environment.getMonotonicNanos() + DiskQueue.CLIENT_TIMEOUT.toNanos();
    try {
      // The scanner would give the same answer, but its commits wait behind the recovery.
      scanner.requireRecovered();
      while (!environment.awaitCompletion(command, RECOVERY_POLL_INTERVAL)) {
        scanner.requireRecovered();
        if (scanner.getDiskQueue().getMonitor().isBlocked()
            || environment.getMonotonicNanos() - deadlineNanos > 0) {
          return "its scanner is waiting for a disk";
        }
      }
    } catch (ScanStoppedException e) {
      return String.valueOf(e.getMessage());
    }
    return environment.awaitResult(command) ? null : String.valueOf(scanner.getMessage());
  }

  private static HometreeException createChangeFailure(VolumePath path) {
    return new HometreeException(
        ErrorCode.REVISION_CHANGED, "\"" + path + "\" has changed on its disk; read it again");
  }

  private static HometreeException createUnavailableFailure(VolumePath path, String cause) {
    return new HometreeException(
        ErrorCode.OWNER_UNREACHABLE, "\"" + path + "\" is unavailable on its device: " + cause);
  }

  private record VerifiedReader(
      Replica replica,
      ScannedVolume scanner,
      Id id,
      Id contentVersion,
      VolumePath path,
      OpenFile file,
      FileStatus status,
      int permissions)
      implements Reader {
    @Override
    public int getPermissions() {
      return permissions;
    }

    @Override
    public boolean mayHideWrites() {
      return !status.hasChangeTime() || file.mayHideWrites();
    }

    @Override
    public long getSize() {
      return status.size();
    }

    @Override
    public int read(ByteBuffer target, long position) {
      int length = Math.clamp(status.size() - position, 0, target.remaining());
      // A read that has timed out must not write to target, which the caller may have reused.
      ByteBuffer chunk = ByteBuffer.allocate(length);
      if (!runOnDisk(scanner, path, () -> tryRead(chunk, position))) {
        // The scanner may be busy for seconds, and the result does not depend on it.
        var _ = scanner.refreshFile(id);
        throw createChangeFailure(path);
      }
      target.put(chunk.flip());
      return length;
    }

    @Override
    public void releaseCachedPages(long endPosition) {
      try {
        file.releaseCachedPages(endPosition);
      } catch (IOException e) {
        throw createUnavailableFailure(path, ScanStoppedException.describeFailure(e));
      }
    }

    @Override
    public void close() {
      file.close();
    }

    boolean isUnchanged() throws IOException {
      return status.isUnchangedIn(file.readStatus())
          && (status.hasChangeTime() || !hasNotifiedWrite());
    }

    /** A write passes from the notifications to the baseline to the record, so this follows it. */
    private boolean hasNotifiedWrite() {
      if (scanner.hasUnstampedWrite(path)) {
        return true;
      }
      Baseline baseline = scanner.getBaselines().find(id);
      Revision winner = Records.findLiveWinner(replica.getSnapshot(), id);
      return baseline == null
          || winner == null
          || !baseline.matches(winner.id(), status)
          || !winner.contentVersion().equals(contentVersion);
    }

    private boolean tryRead(ByteBuffer chunk, long position) {
      try {
        return isUnchanged()
            && file.readFully(chunk, position) == chunk.capacity()
            && isUnchanged();
      } catch (NoSuchFileException e) {
        return false;
      } catch (IOException e) {
        throw createUnavailableFailure(path, ScanStoppedException.describeFailure(e));
      }
    }
  }
}
