package hometree.scan.volume;

import hometree.model.Id;
import hometree.model.Volume;
import hometree.replica.Replica;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.status.ScanStoppedException;
import hometree.scan.status.VolumeStatus.State;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Remembers why a portable drive cannot hold a commit, so that its scan is repeated only after a
 * delay or once it has more free space. For the scanner's thread.
 */
final class DriveWriteFailures {
  /** A write that the drive refused while it had {@code usableBytes} free. */
  private record Failure(String cause, long usableBytes, long timeNanos) {}

  private static final Duration RETRY_INTERVAL = Duration.ofMinutes(1);

  private final Replica replica;
  private final Id volume;
  private final VolumeFileSystem fileSystem;
  private @Nullable Failure failure;

  DriveWriteFailures(Replica replica, Id volume, VolumeFileSystem fileSystem) {
    this.replica = replica;
    this.volume = volume;
    this.fileSystem = fileSystem;
  }

  /** Returns why a commit on the drive with {@code marker} would fail, or null. */
  @Nullable String findObstacle(@Nullable Marker marker) {
    if (marker == null || !fileSystem.canReplaceMarker()) {
      return "it is read-only for this user";
    }
    Failure latest = failure;
    return latest != null
            && getMonotonicNanos() - latest.timeNanos() < RETRY_INTERVAL.toNanos()
            && readUsableBytes() <= latest.usableBytes()
        ? latest.cause()
        : null;
  }

  /** Returns the exception that stops the scan after a write has failed with {@code cause}. */
  ScanStoppedException recordFailure(String cause) {
    if (!AttachmentRecords.hasMarker(fileSystem, volume)) {
      return ScanStoppedException.ofUnavailable("the drive was removed during a write; plug it in");
    }
    failure = new Failure(cause, readUsableBytes(), getMonotonicNanos());
    return createWait(cause);
  }

  void clearFailure() {
    failure = null;
  }

  ScanStoppedException createWait(String cause) {
    Volume record =
        Objects.requireNonNull(replica.getSnapshot().getHousehold().volumes().get(volume));
    return new ScanStoppedException(
        State.WAITING,
        (VolumeGuard.UNWRITABLE_MESSAGE_PREFIX
                + " (%s), so its changes are not recorded; make it writable and free some space, or run"
                + " `hometree volume accept \"%s\"` and sync this device with the drive's next host first")
            .formatted(cause, record.name()));
  }

  private long getMonotonicNanos() {
    return replica.environment.monotonicNanos().getAsLong();
  }

  private long readUsableBytes() {
    try {
      return fileSystem.getMetadataFiles().readUsableBytes();
    } catch (IOException e) {
      return 0;
    }
  }
}
