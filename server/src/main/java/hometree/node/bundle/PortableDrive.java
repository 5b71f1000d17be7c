package hometree.node.bundle;

import hometree.index.ReplicaSnapshot;
import hometree.model.DeviceId;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.VersionVector;
import hometree.node.bundle.BundleDirectory.Stamp;
import hometree.replica.Replica;
import hometree.scan.volume.DriveBundles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Imports the bundles at one volume root, and keeps this device's bundle there current. It never
 * deletes or replaces an intact bundle that may hold changes which this device lacks.
 */
final class PortableDrive {
  private static final Logger LOG = LoggerFactory.getLogger(PortableDrive.class);

  private static final Duration RETRY_INTERVAL = Duration.ofMinutes(1);

  /**
   * The latest attempt to import a file.
   *
   * @param failure null after a success
   * @param requestsAll whether its exporter asks for a complete bundle
   */
  private record Attempt(
      Stamp stamp, @Nullable ErrorCode failure, boolean requestsAll, long endNanos) {

    /** A damaged file stays damaged; the other causes can pass. */
    boolean isRetryable() {
      return failure != null && failure != ErrorCode.INVALID_BUNDLE;
    }
  }

  /** This device's latest bundle. */
  private record Export(
      Stamp stamp, VersionVector vector, boolean includesAll, boolean requestsAll) {}

  private final Replica replica;
  private final BundleService service;
  private final BundleDirectory directory;
  private final Map<Path, Attempt> attempts = new HashMap<>();
  private final Map<Path, String> problems = new ConcurrentSkipListMap<>();
  private @Nullable Export export;

  /** The replica's vector before a recovery first lacked a base, which any change may supply. */
  private @Nullable VersionVector insufficientVector;

  private long nextExportNanos = System.nanoTime();

  PortableDrive(Replica replica, BundleService service, Path root) {
    this.replica = replica;
    this.service = service;
    directory = new BundleDirectory(root);
  }

  /** Returns one line for each file that could not be imported or written. Never waits. */
  List<String> listProblems() {
    return problems.entrySet().stream()
        .map(problem -> problem.getKey() + ": " + problem.getValue())
        .toList();
  }

  synchronized void importBundles() {
    try {
      importFiles(directory.listFiles(), false);
    } catch (IOException e) {
      reportProblem(directory.getPath(), "cannot list the bundles (" + e + "): check the drive");
    }
    // A recovering device does not scan, so nothing else writes its request.
    if (lacksBase() && (export == null || !export.requestsAll())) {
      updateBundle(false);
    }
  }

  /** Returns the changes that this device's bundle leads to, if that is still on the drive. */
  synchronized VersionVector readExportedVector() throws IOException {
    Stamp stamp = directory.listFiles().get(directory.getFile(replica.getDeviceId()));
    return export != null && export.stamp().equals(stamp) ? export.vector() : VersionVector.EMPTY;
  }

  private boolean lacksBase() {
    return attempts.values().stream()
        .anyMatch(attempt -> attempt.failure() == ErrorCode.REPLICA_BEHIND);
  }

  synchronized void updateBundle(boolean isUrgent) {
    if (!directory.isMarked() || (!isUrgent && System.nanoTime() - nextExportNanos < 0)) {
      return;
    }
    try {
      importFiles(directory.listFiles(), isUrgent);
      exportIfOutdated();
      deleteRedundantBundles();
      problems.remove(directory.getPath());
    } catch (IOException | HometreeException e) {
      nextExportNanos = System.nanoTime() + RETRY_INTERVAL.toNanos();
      reportProblem(
          directory.getPath(),
          "cannot write this device's bundle (%s): make the drive writable and free some space"
              .formatted(e.getMessage()));
    }
  }

  /** Afterwards {@link #attempts} describes exactly the files in {@code stamps}. */
  private void importFiles(Map<Path, Stamp> stamps, boolean isUrgent) {
    for (Path file : List.copyOf(attempts.keySet())) {
      if (!stamps.containsKey(file)) {
        attempts.remove(file);
        problems.remove(file);
      }
    }
    // One bundle can supply the base of another, or introduce its exporter.
    boolean retriesFailures = isUrgent;
    if (insufficientVector != null
        && !insufficientVector.equals(replica.getSnapshot().getVector())) {
      insufficientVector = null;
      retriesFailures = true;
    }
    do {
      long newChangeCount = 0;
      for (Map.Entry<Path, Stamp> file : stamps.entrySet()) {
        if (isImportDue(file.getKey(), file.getValue(), retriesFailures)) {
          newChangeCount += importFile(file.getKey(), file.getValue());
        }
      }
      retriesFailures = newChangeCount > 0;
    } while (retriesFailures);
  }

  private boolean isImportDue(Path file, Stamp stamp, boolean retriesFailures) {
    Attempt attempt = attempts.get(file);
    if (attempt == null || !attempt.stamp().equals(stamp)) {
      return true;
    }
    return attempt.isRetryable()
        && (retriesFailures || System.nanoTime() - attempt.endNanos() > RETRY_INTERVAL.toNanos());
  }

  /** Returns the number of changes that were new. A retired device's file is only compared. */
  private long importFile(Path file, Stamp stamp) {
    DeviceId exporter = BundleDirectory.parseExporter(file);
    boolean isOwn = exporter.equals(replica.getDeviceId());
    VersionVector vector = replica.getSnapshot().getVector();
    ErrorCode failure;
    try (InputStream input = directory.openFile(file)) {
      if (isRetired(exporter)) {
        requireCovered(exporter, input);
        attempts.put(file, new Attempt(stamp, null, false, System.nanoTime()));
        problems.remove(file);
        return 0;
      }
      BundleService.ImportResult result = service.importBundle(input);
      boolean requestsAll =
          result.requestsAll() && !isOwn && file.equals(directory.getFile(exporter));
      attempts.put(file, new Attempt(stamp, null, requestsAll, System.nanoTime()));
      problems.remove(file);
      if (result.newChangeCount() > 0) {
        LOG.info("imported {} changes from {}", result.newChangeCount(), file);
      }
      // The drive has just arrived, and may leave again soon.
      nextExportNanos = System.nanoTime();
      return result.newChangeCount();
    } catch (HometreeException e) {
      failure = e.getCode();
      if (failure == ErrorCode.REPLICA_BEHIND
          && insufficientVector == null
          && service.isRecovering()) {
        insufficientVector = vector;
      }
      reportProblem(
          file,
          failure == ErrorCode.REPLICA_BEHIND
              ? "it continues changes that this device lacks: take the drive to %s and back"
                  .formatted(isOwn ? "another device" : "its exporter")
              : e.getMessage());
    } catch (IOException e) {
      failure = ErrorCode.STORAGE_FAILURE;
      reportProblem(file, "cannot read the bundle (" + e + "): check the drive");
    }
    attempts.put(file, new Attempt(stamp, failure, false, System.nanoTime()));
    return 0;
  }

  private void requireCovered(DeviceId retiredExporter, InputStream input) throws IOException {
    if (!service.isBundleCovered(input)) {
      throw new HometreeException(
          ErrorCode.FORBIDDEN,
          ("it may hold the last edits of the retired device \"%s\": if you trust them, import it"
                  + " with \"hometree bundle import --from-retired\"; otherwise delete it")
              .formatted(replica.getSnapshot().getHousehold().getDeviceName(retiredExporter)));
    }
  }

  private boolean isRetired(DeviceId device) {
    return replica.getSnapshot().getHousehold().retiredDevices().contains(device);
  }

  /** Deletes the own archives and retired devices' files whose changes this device has exported. */
  private void deleteRedundantBundles() throws IOException {
    for (Map.Entry<Path, Attempt> attempt : attempts.entrySet()) {
      DeviceId exporter = BundleDirectory.parseExporter(attempt.getKey());
      boolean isObsolete =
          exporter.equals(replica.getDeviceId())
              ? !attempt.getKey().equals(directory.getFile(exporter))
              : isRetired(exporter);
      if (isObsolete && attempt.getValue().failure() == null) {
        directory.deleteFile(attempt.getKey());
      }
    }
  }

  private void exportIfOutdated() throws IOException {
    ReplicaSnapshot snapshot = replica.getSnapshot();
    boolean includesAll = attempts.values().stream().anyMatch(Attempt::requestsAll);
    boolean requestsAll = lacksBase();
    DeviceId self = replica.getDeviceId();
    Path file = directory.getFile(self);
    Attempt previous = attempts.get(file);
    if (previous != null
        && new Export(previous.stamp(), snapshot.getFullVector(), includesAll, requestsAll)
            .equals(export)) {
      return;
    }
    if (previous != null && previous.isRetryable()) {
      // After a restore, the file may be the only copy of this device's last edits.
      importFile(directory.archiveFile(self), previous.stamp());
    }
    directory.replaceFile(self, output -> service.exportBundle(includesAll, requestsAll, output));
    Stamp written = directory.readStamp(file);
    export = new Export(written, snapshot.getFullVector(), includesAll, requestsAll);
    attempts.put(file, new Attempt(written, null, false, System.nanoTime()));
    problems.remove(file);
    Duration interval =
        Duration.ofSeconds(written.size()).dividedBy(DriveBundles.AVERAGE_WRITE_BYTES_PER_SECOND);
    nextExportNanos = System.nanoTime() + interval.toNanos();
  }

  private void reportProblem(Path path, String message) {
    if (!message.equals(problems.put(path, message))) {
      LOG.warn("{}: {}", path, message);
    }
  }
}
