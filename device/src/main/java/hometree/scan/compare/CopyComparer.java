package hometree.scan.compare;

import static hometree.index.RecordTable.NONE;

import hometree.index.ReplicaSnapshot;
import hometree.model.Fields;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.Revision;
import hometree.replica.Replica;
import hometree.scan.read.LocalFiles;
import hometree.scan.read.LocalFiles.Storage;
import hometree.scan.read.LocalFiles.UnverifiedFile;
import hometree.scan.volume.UnmarkedDiskSearch;
import hometree.tree.TreeView;
import hometree.tree.column.Digests;
import hometree.tree.copies.Fingerprint;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records a fingerprint for each local file that may have a copy, and a digest for each whose
 * fingerprint equals another's. An unverified file that has a digest is hashed again, and keeps its
 * content version if that is equal. It has no thread: one caller at a time drives {@link #runStep}.
 * The other methods are thread-safe.
 */
public final class CopyComparer {
  private static final Logger LOG = LoggerFactory.getLogger(CopyComparer.class);

  /** A step ends in one commit, which every device receives and syncs to its disk. */
  private static final long STEP_MILLIS = 1000;

  private static final int MAX_RESULTS_PER_STEP = 4096;
  private static final int BUFFER_BYTES = 256 << 10;

  /** The kinds of work, most urgent first. */
  private enum Purpose {
    WITHDRAWAL,
    REQUESTED_DIGEST,
    FINGERPRINT,
    STORAGE_CHECK,
    VERIFICATION,
    CONFIRMATION
  }

  /**
   * Hashes {@code file}, and passes the digest to {@code onDigest} in the step that finishes it.
   */
  private record Job(
      Revision file, FileHasher hasher, BiConsumer<ComparisonResults, byte[]> onDigest) {}

  private final Replica replica;
  private final LocalFiles localFiles;
  private final BooleanSupplier isPaused;
  private final LongSupplier monotonicMillis;
  private final ComparisonQueue queue;
  private final UnmarkedDiskSearch unmarkedDisks;
  private final NavigableSet<Id> requestedFiles = new ConcurrentSkipListSet<>();

  /** The jobs that a step left unfinished, so that a huge file delays only its own kind. */
  private final Map<Purpose, Job> suspendedJobs = new EnumMap<>(Purpose.class);

  private volatile boolean isWorking;

  /**
   * Creates a comparer.
   *
   * @param isPaused while it is true, nothing is read or written
   */
  public CopyComparer(
      Replica replica,
      Supplier<TreeView> getView,
      LocalFiles localFiles,
      BooleanSupplier isPaused,
      LongSupplier monotonicMillis) {
    this.replica = replica;
    this.localFiles = localFiles;
    this.isPaused = isPaused;
    this.monotonicMillis = monotonicMillis;
    this.queue = new ComparisonQueue(getView, localFiles, monotonicMillis);
    this.unmarkedDisks = new UnmarkedDiskSearch(replica, getView);
  }

  /**
   * Queues one attempt to record {@link Fields#SHA256} of the local {@code file}, unless its
   * current content has one. A restart forgets the request.
   */
  public void requestDigest(Id file) {
    requestedFiles.add(file);
  }

  /** Returns whether every local file that needs it has been compared, or could not be read. */
  public boolean isIdle() {
    // A step sets the flag before it takes work, and clears it after it has committed the results.
    return !isWorking
        && requestedFiles.isEmpty()
        && !queue.isBehind(replica.getSnapshot())
        && !unmarkedDisks.isBehind(replica.getSnapshot())
        && !isWorking;
  }

  /** Works for up to about a second, and returns whether more work is ready. */
  public boolean runStep() {
    ReplicaSnapshot snapshot = replica.getSnapshot();
    if (isPaused.getAsBoolean()
        || snapshot.getHousehold().retiredDevices().contains(replica.getDeviceId())) {
      queue.releaseReplacedTable(snapshot);
      return false;
    }
    unmarkedDisks.connectVolumes();
    isWorking = findNextPurpose() != null || queue.isBehind(snapshot);
    try {
      queue.updateRows(snapshot);
      ReplicaSnapshot current = renewVersions(snapshot);
      if (!current.getTable().equals(snapshot.getTable())) {
        return true;
      }
      return findNextPurpose() != null && new Step(current).runJobs();
    } catch (RuntimeException | Error e) {
      queue.clearRows();
      queue.storageCheckVolumes.clear();
      throw e;
    } finally {
      isWorking = findNextPurpose() != null;
    }
  }

  /**
   * Gives queued files the new content versions that reading them would, and queues them for a
   * fingerprint. After a wipe there are thousands, and a read takes a commit for each.
   *
   * @return a snapshot that has the new revisions
   */
  private ReplicaSnapshot renewVersions(ReplicaSnapshot snapshot) {
    RoaringBitmap rows = queue.renewableRows.limit(MAX_RESULTS_PER_STEP);
    queue.renewableRows.andNot(rows);
    LocalFiles.StorageProbe probe = localFiles.createStorageProbe();
    List<UnverifiedFile> files = new ArrayList<>();
    for (int row : rows) {
      Id id = snapshot.getTable().getRecordId(snapshot.getTable().getRecord(row));
      UnverifiedFile file = snapshot.isLive(row) ? localFiles.findUnverified(id) : null;
      if (file != null && isReadable(probe, id)) {
        files.add(file);
      }
    }
    if (files.isEmpty()) {
      return snapshot;
    }
    localFiles.renewVersions(files);
    ReplicaSnapshot current = replica.getSnapshot();
    files.stream()
        .mapToInt(file -> current.findRow(RecordKey.ofEntity(file.id())))
        .filter(row -> row >= snapshot.getRowCount())
        .forEach(queue.candidateRows::add);
    return current;
  }

  private static boolean isReadable(LocalFiles.StorageProbe probe, Id file) {
    try {
      Storage storage = probe.readStorage(file);
      return storage != null && !storage.isPlaceholder();
    } catch (HometreeException e) {
      // The file's job reports the failure and defers it.
      return false;
    }
  }

  private @Nullable Purpose findNextPurpose() {
    for (Purpose purpose : Purpose.values()) {
      boolean isEmpty =
          switch (purpose) {
            case WITHDRAWAL -> queue.unprovenRows.isEmpty();
            case REQUESTED_DIGEST -> requestedFiles.isEmpty();
            case FINGERPRINT -> queue.candidateRows.isEmpty();
            case STORAGE_CHECK -> queue.uncheckedStorageRows.isEmpty();
            case VERIFICATION -> queue.unverifiedRows.isEmpty();
            case CONFIRMATION -> queue.unconfirmedRows.isEmpty();
          };
      if (!isEmpty || suspendedJobs.containsKey(purpose)) {
        return purpose;
      }
    }
    return null;
  }

  /** The jobs between two commits. */
  private final class Step {
    private final ReplicaSnapshot snapshot;
    private final long deadlineMillis = monotonicMillis.getAsLong() + STEP_MILLIS;
    private final LocalFiles.StorageProbe probe = localFiles.createStorageProbe();
    private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
    private final ComparisonResults results;

    /** The requested files that are newer than {@link #snapshot}. */
    private final List<Id> laterRequests = new ArrayList<>();

    Step(ReplicaSnapshot snapshot) {
      this.snapshot = snapshot;
      this.results = new ComparisonResults(snapshot);
    }

    /** Returns whether work remains or its results may lead to more. */
    boolean runJobs() {
      Purpose purpose;
      while ((purpose = findNextPurpose()) != null
          && results.getCount() < MAX_RESULTS_PER_STEP
          && !isExpired()) {
        Job job = suspendedJobs.remove(purpose);
        Revision file = job != null ? job.file() : takeFile(purpose);
        if (file != null && purpose == Purpose.WITHDRAWAL) {
          results.addWithdrawal(file);
        } else if (file != null) {
          runJob(purpose, file, job);
          if (purpose == Purpose.FINGERPRINT) {
            retryIfRevised(file);
          }
        }
      }
      requestedFiles.addAll(laterRequests);
      // If the commit fails, these are hashed again. Otherwise the next step finds their digests.
      requestedFiles.addAll(results.listDigestedFiles());
      results.commit(replica, localFiles, queue);
      return findNextPurpose() != null || results.getCount() > 0;
    }

    /**
     * After a restore or a wipe, the first read gives a file a new content version. With the same
     * size and mtime it is still a candidate, so it need not wait for the next search.
     */
    private void retryIfRevised(Revision file) {
      Revision current = replica.getSnapshot().findWinner(file.key());
      if (current != null
          && !current.body().deleted()
          && !current.contentVersion().equals(file.contentVersion())
          && current.body().size() == file.body().size()
          && current.body().modifiedMillis() == file.body().modifiedMillis()) {
        runJob(Purpose.FINGERPRINT, current, null);
      }
    }

    private boolean isExpired() {
      return monotonicMillis.getAsLong() >= deadlineMillis
          || isPaused.getAsBoolean()
          || replica.environment.scheduler().getLoad().hasNewBacklog();
    }

    /** Removes the next file from its queue, and returns it unless it has been replaced. */
    private @Nullable Revision takeFile(Purpose purpose) {
      int row =
          switch (purpose) {
            case WITHDRAWAL -> removeFirst(queue.unprovenRows);
            case REQUESTED_DIGEST -> takeRequestedRow();
            case FINGERPRINT -> removeFirst(queue.candidateRows);
            case STORAGE_CHECK -> removeFirst(queue.uncheckedStorageRows);
            case VERIFICATION -> removeFirst(queue.unverifiedRows);
            case CONFIRMATION -> removeFirst(queue.unconfirmedRows);
          };
      return row != NONE && snapshot.isLive(row) ? snapshot.getTable().readWinner(row) : null;
    }

    private int takeRequestedRow() {
      RecordKey file = RecordKey.ofEntity(requestedFiles.removeFirst());
      if (!Objects.equals(snapshot.findWinner(file), replica.getSnapshot().findWinner(file))) {
        laterRequests.add(file.subject());
        return NONE;
      }
      return snapshot.findRow(file);
    }

    private static int removeFirst(RoaringBitmap rows) {
      int row = rows.first();
      rows.remove(row);
      return row;
    }

    private void runJob(Purpose purpose, Revision file, @Nullable Job suspended) {
      int row = snapshot.findRow(file.key());
      try {
        Job job = suspended != null ? suspended : createJob(purpose, file, row);
        if (job == null) {
          return;
        }
        byte[] digest = job.hasher().continueHashing(localFiles, buffer, this::isExpired);
        if (digest == null) {
          suspendedJobs.put(purpose, job);
        } else {
          job.onDigest().accept(results, digest);
        }
      } catch (HometreeException e) {
        LOG.debug("cannot hash file {}: {}", file.key().subject(), e.getMessage());
        if (purpose != Purpose.REQUESTED_DIGEST && row != NONE) {
          queue.deferRow(row, purpose == Purpose.CONFIRMATION);
        }
      }
    }

    /** Returns null if the result is already recorded, or if reading would download the file. */
    private @Nullable Job createJob(Purpose purpose, Revision file, int row) {
      Id id = file.key().subject();
      Fingerprint recorded = Fingerprint.findCurrent(snapshot, row);
      Fingerprint withdrawn = Fingerprint.findWithdrawn(snapshot, row);
      Predicate<byte[]> isExpected =
          Fingerprint.findDigestTest(snapshot, id, file.contentVersion());
      UnverifiedFile unverified = isExpected == null ? null : localFiles.findUnverified(id);
      boolean isNeeded =
          switch (purpose) {
            case WITHDRAWAL -> false;
            case REQUESTED_DIGEST ->
                Digests.findDigest(snapshot, id, file.contentVersion()) == null;
            case FINGERPRINT -> recorded == null;
            case STORAGE_CHECK -> recorded != null && localFiles.findUnverified(id) == null;
            case VERIFICATION -> unverified != null || withdrawn != null;
            case CONFIRMATION -> recorded != null && !recorded.hasDigest();
          };
      Storage storage = isNeeded ? probe.readStorage(id) : null;
      if (storage == null || storage.isPlaceholder()) {
        return null;
      }
      // A fingerprint's timestamp says when the file was verified, so a correction hashes it too.
      if (purpose == Purpose.STORAGE_CHECK
          && hasStorage(Objects.requireNonNull(recorded), storage)) {
        results.addBirthTime(file, storage);
        return null;
      }
      if (isExpected != null && unverified != null) {
        return new Job(
            file,
            FileHasher.ofUnverifiedFile(file, unverified),
            (output, digest) -> {
              if (!isExpected.test(digest)) {
                localFiles.rejectVersion(id, file.contentVersion());
                return;
              }
              output.addVerifiedFile(unverified, purpose == Purpose.FINGERPRINT);
              if (withdrawn != null) {
                output.addFingerprint(file, withdrawn, storage);
              }
              if (purpose == Purpose.REQUESTED_DIGEST) {
                output.addDigest(file, digest);
              }
            });
      }
      FileHasher wholeFile = FileHasher.ofWholeFile(file);
      if (purpose == Purpose.REQUESTED_DIGEST) {
        return new Job(file, wholeFile, (output, digest) -> output.addDigest(file, digest));
      }
      if (recorded != null && (purpose != Purpose.STORAGE_CHECK || recorded.hasDigest())) {
        return createFingerprintJob(file, storage, wholeFile, recorded::withDigest);
      }
      return file.body().size() <= Fingerprint.MAX_UNSAMPLED_BYTES
          ? createFingerprintJob(
              file,
              storage,
              wholeFile,
              queue.improbableRows.contains(row)
                  ? Fingerprint::ofSamples
                  : Fingerprint::ofWholeFile)
          : createFingerprintJob(file, storage, FileHasher.ofSamples(file), Fingerprint::ofSamples);
    }

    private static boolean hasStorage(Fingerprint recorded, Storage storage) {
      Fingerprint current =
          recorded.withStorage(storage.inodeIdentity(), storage.isOnNetworkMount());
      return current.inodeHash() == recorded.inodeHash()
          && current.isOnNetworkMount() == recorded.isOnNetworkMount();
    }

    private static Job createFingerprintJob(
        Revision file, Storage storage, FileHasher hasher, Function<byte[], Fingerprint> factory) {
      return new Job(
          file,
          hasher,
          (output, digest) -> output.addFingerprint(file, factory.apply(digest), storage));
    }
  }
}
