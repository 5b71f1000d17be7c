package hometree.scan.compare;

import static hometree.index.RecordTable.NONE;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.replica.Replica;
import hometree.scan.compare.HashingJobs.Outcome;
import hometree.scan.read.LocalFiles;
import hometree.scan.record.Records;
import hometree.scan.volume.UnmarkedDiskSearch;
import hometree.tree.TreeView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Records a fingerprint for each local file that may have a copy, and a digest for each whose
 * fingerprint equals another's. An unverified file that has a digest is hashed again, and keeps its
 * content version if that is equal. It has no thread: one caller at a time drives {@link
 * #runSlice}. The other methods are thread-safe.
 */
public final class CopyComparer {
  /** A step ends in one commit, which every device receives and syncs to its disk. */
  private static final long STEP_MILLIS = 1000;

  private static final int MAX_RESULTS_PER_STEP = 4096;
  private static final int MAX_FILES_PER_BATCH = 2048;

  /** A batch that ends early returns the rest of its requests to the queue. */
  private static final int MAX_REQUESTS_PER_BATCH = 256;

  private final Replica replica;
  private final LocalFiles localFiles;
  private final BooleanSupplier isPaused;
  private final LongSupplier monotonicMillis;
  private final ComparisonQueue queue;
  private final UnmarkedDiskSearch unmarkedDisks;
  private final NavigableSet<Id> requestedFiles = new ConcurrentSkipListSet<>();

  /** The jobs that a step left unfinished, so that a huge file delays only its own kind. */
  private final Map<Purpose, HashingJobs.Job> suspendedJobs = new EnumMap<>(Purpose.class);

  /** The step that a slice has left uncommitted. */
  private @Nullable Step step;

  private volatile boolean isWorking;
  private volatile boolean isRenewing;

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

  /** Returns whether the tree is still changing, which other devices wait for. */
  public boolean isRenewingVersions() {
    return isRenewing;
  }

  /** Works for up to about a second, and returns whether more work is ready. */
  public boolean runStep() {
    return runSlice(() -> false);
  }

  /** As {@link #runStep}, but returns early once the thread-safe {@code isSliceOver} is true. */
  public boolean runSlice(BooleanSupplier isSliceOver) {
    ReplicaSnapshot snapshot = replica.getSnapshot();
    isRenewing = false;
    if (isPaused.getAsBoolean()
        || snapshot.getHousehold().retiredDevices().contains(replica.getDeviceId())) {
      if (step != null && !step.snapshot.getTable().equals(snapshot.getTable())) {
        discardStep();
      }
      if (step == null) {
        queue.releaseReplacedTable(snapshot);
      }
      return false;
    }
    try {
      if (step == null) {
        unmarkedDisks.connectVolumes();
        isWorking = findNextPurpose() != null || queue.isBehind(snapshot);
        queue.updateRows(snapshot, replica.environment.scheduler().getLoad().isUrgent());
        ReplicaSnapshot current =
            VersionRenewal.renewNextBatch(replica, snapshot, localFiles, queue);
        isRenewing = !queue.renewableRows.isEmpty();
        if (!current.getTable().equals(snapshot.getTable())
            || (isRenewing && queue.unprovenRows.isEmpty())) {
          return true;
        }
        step = findNextPurpose() == null ? null : new Step(current);
      }
      return step != null && step.runJobs(isSliceOver);
    } catch (RuntimeException | Error e) {
      discardStep();
      queue.storageCheckVolumes.clear();
      throw e;
    } finally {
      isWorking = step != null || findNextPurpose() != null;
    }
  }

  /** Makes the next search find the files again whose results are not committed. */
  private void discardStep() {
    if (step != null) {
      step.repeatRequests();
    }
    step = null;
    queue.clearRows();
  }

  private @Nullable Purpose findNextPurpose() {
    for (Purpose purpose : Purpose.values()) {
      boolean isEmpty =
          purpose == Purpose.REQUESTED_DIGEST
              ? requestedFiles.isEmpty()
              : queue.getRows(purpose).isEmpty();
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
    private final ComparisonResults results;
    private final BatchReader reader;

    /** The requested files that are newer than {@link #snapshot}. */
    private final List<Id> laterRequests = new ArrayList<>();

    Step(ReplicaSnapshot snapshot) {
      this.snapshot = snapshot;
      this.results = new ComparisonResults(snapshot);
      this.reader = new BatchReader(replica, snapshot, localFiles);
    }

    /** Returns whether work remains or its results may lead to more. */
    boolean runJobs(BooleanSupplier isSliceOver) {
      BooleanSupplier isExpired = () -> isDue() || isSliceOver.getAsBoolean();
      Purpose purpose;
      while ((purpose = findNextPurpose()) != null && getFreeResultCount() > 0 && !isDue()) {
        HashingJobs.Job job = suspendedJobs.remove(purpose);
        if (job != null) {
          continueJob(purpose, job, isExpired);
        } else if (purpose == Purpose.WITHDRAWAL) {
          withdrawFirstFingerprint();
        } else {
          readNextBatch(purpose, isExpired);
        }
        if (findNextPurpose() != null && (isSliceOver.getAsBoolean() || isPaused.getAsBoolean())) {
          return true;
        }
      }
      repeatRequests();
      step = null;
      results.commit(replica, localFiles, queue);
      return findNextPurpose() != null || results.getCount() > 0;
    }

    /**
     * Without a commit, these files are hashed again. Otherwise the next step finds the digests.
     */
    void repeatRequests() {
      requestedFiles.addAll(laterRequests);
      requestedFiles.addAll(results.listDigestedFiles());
    }

    private boolean isDue() {
      return monotonicMillis.getAsLong() >= deadlineMillis;
    }

    private void withdrawFirstFingerprint() {
      int row = queue.unprovenRows.first();
      queue.unprovenRows.remove(row);
      if (snapshot.isLive(row)) {
        results.addWithdrawal(snapshot.getTable().readWinner(row));
      }
    }

    private void readNextBatch(Purpose purpose, BooleanSupplier isExpired) {
      if (purpose != Purpose.REQUESTED_DIGEST) {
        readBatch(purpose, queue.getRows(purpose), isExpired);
        return;
      }
      RoaringBitmap rows = takeRequestedRows();
      readBatch(purpose, rows, isExpired);
      rows.forEach((int row) -> requestedFiles.add(Records.getId(snapshot.getTable(), row)));
    }

    /** Reads the first of {@code queuedRows}, and removes those that it has read. */
    private void readBatch(Purpose purpose, RoaringBitmap queuedRows, BooleanSupplier isExpired) {
      int[] rows = listRowsOfFirstVolume(queuedRows);
      if (rows.length == 0) {
        return;
      }
      RoaringBitmap improbableRows =
          RoaringBitmap.and(RoaringBitmap.bitmapOf(rows), queue.improbableRows);
      List<Outcome> outcomes =
          reader.readFiles(
              Records.getId(snapshot.getTable(), rows[0]),
              rows,
              (jobs, row) -> jobs.readFile(purpose, row, improbableRows.contains(row), isExpired),
              isExpired);
      queuedRows.andNot(RoaringBitmap.bitmapOf(Arrays.copyOf(rows, outcomes.size())));
      for (int index = 0; index < outcomes.size(); index++) {
        recordOutcome(purpose, rows[index], outcomes.get(index));
      }
    }

    private void continueJob(Purpose purpose, HashingJobs.Job job, BooleanSupplier isExpired) {
      int[] rows = {snapshot.findRow(job.file().key())};
      List<Outcome> outcomes =
          reader.readFiles(
              job.file().key().subject(),
              rows,
              (jobs, _) -> jobs.continueJob(job, isExpired),
              isExpired);
      recordOutcome(purpose, rows[0], outcomes.getFirst());
    }

    private RoaringBitmap takeRequestedRows() {
      RoaringBitmap rows = new RoaringBitmap();
      for (int count = 0; count < MAX_REQUESTS_PER_BATCH && !requestedFiles.isEmpty(); count++) {
        RecordKey file = RecordKey.ofEntity(requestedFiles.removeFirst());
        int row = snapshot.findRow(file);
        if (!Objects.equals(snapshot.findWinner(file), replica.getSnapshot().findWinner(file))) {
          laterRequests.add(file.subject());
        } else if (row != NONE) {
          rows.add(row);
        }
      }
      return rows;
    }

    /** Returns the first of {@code rows}, up to one that is on another volume. */
    private int[] listRowsOfFirstVolume(RoaringBitmap rows) {
      RecordTable table = snapshot.getTable();
      int[] batch = rows.limit(Math.min(MAX_FILES_PER_BATCH, getFreeResultCount())).toArray();
      Id firstVolume = batch.length < 2 ? null : findVolume(batch[0]);
      for (int index = 1; index < batch.length; index++) {
        if (firstVolume == null
            || (table.getParentRecord(batch[index]) != table.getParentRecord(batch[index - 1])
                && !firstVolume.equals(findVolume(batch[index])))) {
          return Arrays.copyOf(batch, index);
        }
      }
      return batch;
    }

    private int getFreeResultCount() {
      return MAX_RESULTS_PER_STEP - results.getCount();
    }

    private @Nullable Id findVolume(int row) {
      Records.Location location =
          Records.findLocation(snapshot, Records.getId(snapshot.getTable(), row));
      return location == null ? null : location.volume();
    }

    private void recordOutcome(Purpose purpose, int row, Outcome outcome) {
      switch (outcome) {
        case HashingJobs.Completion completion -> completion.recorder().accept(results);
        case HashingJobs.Job job -> suspendedJobs.put(purpose, job);
        case HashingJobs.Failure _ -> {
          if (purpose != Purpose.REQUESTED_DIGEST && row != NONE) {
            queue.deferRow(row, purpose == Purpose.CONFIRMATION);
          }
        }
      }
    }
  }
}
