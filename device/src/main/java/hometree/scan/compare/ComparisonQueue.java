package hometree.scan.compare;

import static hometree.index.RecordTable.NONE;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordType;
import hometree.scan.read.LocalFiles;
import hometree.scan.record.Records;
import hometree.tree.TreeView;
import hometree.tree.copies.CopyCandidates;
import hometree.tree.copies.CopyGroups;
import hometree.tree.copies.Fingerprint;
import hometree.tree.copies.RowMap;
import hometree.tree.copies.VanishedFiles;
import hometree.tree.rule.DirectoryResolver;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The rows of the local files that lack a fingerprint or a digest. It is derived from the replica,
 * so nothing is stored and a restart resumes the work. Not thread-safe, except as stated.
 */
final class ComparisonQueue {
  /** A search reads every size once, so changes coalesce for this many times its duration. */
  private static final int PAUSE_FACTOR = 20;

  private static final long MAX_PAUSE_MILLIS = Duration.ofSeconds(30).toMillis();

  /**
   * A pause ends once no input has changed for this fraction of it. A copy takes a search on each
   * owner for its fingerprint and another for its digest, which must not each wait a whole pause.
   */
  private static final int DEBOUNCE_DIVISOR = 6;

  /**
   * A search of this many rows takes about a millisecond; a slower one was waiting, not working.
   */
  private static final int MIN_ROWS_PER_MILLISECOND = 1000;

  /**
   * With more candidates, a search does not wait for the groups of copies. Their digests are read
   * last, and each commit of fingerprints makes a large group be derived again.
   */
  private static final int MAX_CANDIDATES_BESIDE_GROUPS = 4096;

  /** A search of this many new rows takes a few slices. */
  private static final int MAX_URGENT_ROWS = 200_000;

  private static final long MIN_RETRY_MILLIS = Duration.ofSeconds(2).toMillis();
  private static final long MAX_RETRY_MILLIS = Duration.ofDays(1).toMillis();

  final RoaringBitmap candidateRows = new RoaringBitmap();
  final RoaringBitmap unconfirmedRows = new RoaringBitmap();

  /**
   * Those of {@link #candidateRows} that only their size and kind nominate. Few have a copy, so
   * their fingerprints omit the digest, which every device would store.
   */
  final RoaringBitmap improbableRows = new RoaringBitmap();

  /** The unverified files with a fingerprint that another host or an earlier release has left. */
  final RoaringBitmap unprovenRows = new RoaringBitmap();

  /**
   * The files that have vanished or have a withdrawn fingerprint, and the unverified ones with a
   * digest.
   */
  final RoaringBitmap unverifiedRows = new RoaringBitmap();

  /** The queued files that are unverified, and whose content version no digest can confirm. */
  final RoaringBitmap renewableRows = new RoaringBitmap();

  /**
   * The fingerprinted files of volumes with a pool or an overlay. Their recorded storage depends on
   * the mounts and the release that hashed them, so each run of the device checks it once. Also
   * those that lack their driver's birth time.
   */
  final RoaringBitmap uncheckedStorageRows = new RoaringBitmap();

  /** The volumes that have been searched for {@link #uncheckedStorageRows}. */
  final Set<Id> storageCheckVolumes = new HashSet<>();

  private final Supplier<TreeView> getView;
  private final LocalFiles localFiles;
  private final LongSupplier monotonicMillis;
  private final RoaringBitmap failedCandidateRows = new RoaringBitmap();
  private final RoaringBitmap failedUnconfirmedRows = new RoaringBitmap();

  /**
   * The files that would be {@link #renewableRows} if they resembled another. A new content version
   * would only make caches and pins fetch them again.
   */
  private final RoaringBitmap unmatchedRows = new RoaringBitmap();

  /** The local files that were revised or hashed since {@link #searchedGroups}. */
  private final RoaringBitmap rehashedRows = new RoaringBitmap();

  /** The version of the groups that {@link #unconfirmedRows} covers. */
  private @Nullable RowMap searchedGroups;

  private volatile @Nullable Search lastSearch;
  private long nextSearchMillis = Long.MIN_VALUE;
  private long debounceMillis;
  private long lastChangeMillis;
  private int observedRowCount;
  private long retryMillis = Long.MAX_VALUE;
  private long retryDelayMillis = MIN_RETRY_MILLIS;

  /** The state that a search for work has covered. */
  private record Search(ReplicaSnapshot snapshot, List<Id> volumes, boolean includesGroups) {
    boolean isContinuedBy(ReplicaSnapshot later, List<Id> laterVolumes) {
      return snapshot.getTable().equals(later.getTable()) && volumes.equals(laterVolumes);
    }
  }

  ComparisonQueue(Supplier<TreeView> getView, LocalFiles localFiles, LongSupplier monotonicMillis) {
    this.getView = getView;
    this.localFiles = localFiles;
    this.monotonicMillis = monotonicMillis;
  }

  /** Returns whether {@code snapshot} may hold work that is not queued. Thread-safe. */
  boolean isBehind(ReplicaSnapshot snapshot) {
    Search search = lastSearch;
    List<Id> volumes = listAvailableVolumes(snapshot);
    if (volumes.isEmpty() || search == null || !search.isContinuedBy(snapshot, volumes)) {
      return !volumes.isEmpty();
    }
    return !search.includesGroups() || hasInputRows(snapshot, search.snapshot().getRowCount());
  }

  /** Returns whether a row from {@code fromRow} on can change the result of a search. */
  private static boolean hasInputRows(ReplicaSnapshot snapshot, int fromRow) {
    RecordTable table = snapshot.getTable();
    for (int row = fromRow; row < snapshot.getRowCount(); row++) {
      if (table.getType(row) == RecordType.FILE || isHashRow(table, row)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Queues new work if a search is due. Afterwards all rows are of the table of {@code snapshot}.
   *
   * @param isDeviceUrgent postpones a search of many rows, which cannot be sliced
   */
  void updateRows(ReplicaSnapshot snapshot, boolean isDeviceUrgent) {
    List<Id> volumes = listAvailableVolumes(snapshot);
    Search search = lastSearch;
    if (search != null && !search.isContinuedBy(snapshot, volumes)) {
      clearRows();
    }
    long startMillis = monotonicMillis.getAsLong();
    if (startMillis >= retryMillis) {
      candidateRows.or(failedCandidateRows);
      unconfirmedRows.or(failedUnconfirmedRows);
      clearFailures();
      retryDelayMillis = Math.min(2 * retryDelayMillis, MAX_RETRY_MILLIS);
    } else if (retryMillis == Long.MAX_VALUE && isEmpty()) {
      retryDelayMillis = MIN_RETRY_MILLIS;
    }
    if (!volumes.isEmpty() && hasInputRows(snapshot, observedRowCount)) {
      lastChangeMillis = startMillis;
    }
    observedRowCount = snapshot.getRowCount();
    if (!isBehind(snapshot)) {
      lastSearch = volumes.isEmpty() ? null : new Search(snapshot, volumes, true);
    } else if (!(isDeviceUrgent && snapshot.getRowCount() - getSearchedRowCount() > MAX_URGENT_ROWS)
        && (startMillis >= nextSearchMillis || startMillis - lastChangeMillis >= debounceMillis)) {
      TreeView view = getView.get();
      if (view.getSnapshot().getTable().equals(snapshot.getTable())) {
        searchRows(view, volumes);
      }
      long endMillis = monotonicMillis.getAsLong();
      long workMillis =
          Math.min(endMillis - startMillis, snapshot.getRowCount() / MIN_ROWS_PER_MILLISECOND);
      long pauseMillis = Math.min(workMillis * PAUSE_FACTOR, MAX_PAUSE_MILLIS);
      nextSearchMillis = endMillis + pauseMillis;
      debounceMillis = Math.ceilDiv(pauseMillis, DEBOUNCE_DIVISOR);
    }
  }

  /** Returns the queue of {@code purpose}, which the caller may modify. */
  RoaringBitmap getRows(Purpose purpose) {
    return switch (purpose) {
      case WITHDRAWAL -> unprovenRows;
      case REQUESTED_DIGEST -> throw new IllegalArgumentException(purpose + " has no rows");
      case FINGERPRINT -> candidateRows;
      case STORAGE_CHECK -> uncheckedStorageRows;
      case VERIFICATION -> unverifiedRows;
      case CONFIRMATION -> unconfirmedRows;
    };
  }

  boolean isEmpty() {
    return candidateRows.isEmpty()
        && unconfirmedRows.isEmpty()
        && unprovenRows.isEmpty()
        && unverifiedRows.isEmpty();
  }

  /**
   * Sets aside the row of a file that could not be read, for a delay that doubles at each retry.
   */
  void deferRow(int row, boolean hasFingerprint) {
    (hasFingerprint ? failedUnconfirmedRows : failedCandidateRows).add(row);
    retryMillis = Math.min(retryMillis, monotonicMillis.getAsLong() + retryDelayMillis);
  }

  /** Lets the memory of a table that {@code snapshot} has replaced be freed. */
  void releaseReplacedTable(ReplicaSnapshot snapshot) {
    Search search = lastSearch;
    if (search != null && !search.isContinuedBy(snapshot, search.volumes())) {
      clearRows();
    }
  }

  /** Makes the next search start from the first row. */
  void clearRows() {
    lastSearch = null;
    observedRowCount = 0;
    searchedGroups = null;
    rehashedRows.clear();
    candidateRows.clear();
    improbableRows.clear();
    unmatchedRows.clear();
    unconfirmedRows.clear();
    unprovenRows.clear();
    unverifiedRows.clear();
    renewableRows.clear();
    if (!uncheckedStorageRows.isEmpty()) {
      uncheckedStorageRows.clear();
      storageCheckVolumes.clear();
    }
    clearFailures();
  }

  private void clearFailures() {
    failedCandidateRows.clear();
    failedUnconfirmedRows.clear();
    retryMillis = Long.MAX_VALUE;
  }

  private int getSearchedRowCount() {
    Search search = lastSearch;
    return search == null ? 0 : search.snapshot().getRowCount();
  }

  private void searchRows(TreeView view, List<Id> volumes) {
    ReplicaSnapshot snapshot = view.getSnapshot();
    IntPredicate isLocal = new VolumeFilter(view, volumes);
    int fromRow = getSearchedRowCount();
    RoaringBitmap changedRows = findChangedFiles(snapshot, fromRow);
    changedRows.stream()
        .filter(isLocal)
        .forEach(row -> {
          queueIfUnverified(snapshot, row);
          rehashedRows.add(row);
        });
    searchUncheckedStorageRows(view, volumes);
    CopyCandidates all = new CopyCandidates(snapshot, view.getColumns());
    RoaringBitmap newRows = all.selectFiles(fromRow, _ -> true);
    if (!unmatchedRows.isEmpty()) {
      queueMatchedRows(all.restrictToSizes(RoaringBitmap.or(newRows, changedRows)));
    }
    queueCandidates(snapshot, all.restrictToSizes(newRows), isLocal);
    boolean includesGroups = candidateRows.getCardinality() <= MAX_CANDIDATES_BESIDE_GROUPS;
    if (includesGroups) {
      queueUnconfirmedRows(view.getCopyGroups(), isLocal);
    }
    lastSearch = new Search(snapshot, volumes, includesGroups);
  }

  private void queueCandidates(
      ReplicaSnapshot snapshot, CopyCandidates candidates, IntPredicate isLocal) {
    RoaringBitmap nominatedRows =
        candidates.findCandidates(
            isLocal.and(row ->
                !Fingerprint.isRecorded(snapshot, row)
                    && Fingerprint.findWithdrawn(snapshot, row) == null));
    improbableRows.or(nominatedRows);
    improbableRows.andNot(candidates.selectProbableCopies(nominatedRows));
    nominatedRows.andNot(failedCandidateRows);
    nominatedRows.andNot(candidateRows);
    candidateRows.or(nominatedRows);
    nominatedRows.stream()
        .filter(row -> needsNewVersion(snapshot, row))
        .forEach(renewableRows::add);
  }

  private void queueUnconfirmedRows(CopyGroups groups, IntPredicate isLocal) {
    IntConsumer updateRow =
        row -> {
          if (!groups.needsDigest(row)) {
            unconfirmedRows.remove(row);
          } else if (isLocal.test(row) && !failedUnconfirmedRows.contains(row)) {
            unconfirmedRows.add(row);
          }
        };
    if (searchedGroups == null) {
      groups.forEachUnconfirmedRow(updateRow);
    } else {
      rehashedRows.or(groups.findChangedRows(searchedGroups));
      rehashedRows.stream().forEach(updateRow);
    }
    rehashedRows.clear();
    searchedGroups = groups.getVersion();
  }

  private void queueMatchedRows(CopyCandidates candidates) {
    RoaringBitmap affectedRows = candidates.selectFiles(0, unmatchedRows::contains);
    RoaringBitmap rows =
        RoaringBitmap.or(
            candidates.selectProbableCopies(affectedRows),
            candidates.selectSampleMatches(affectedRows));
    unmatchedRows.andNot(rows);
    unverifiedRows.or(rows);
    renewableRows.or(rows);
  }

  private void searchUncheckedStorageRows(TreeView view, List<Id> volumes) {
    List<Id> uncheckedVolumes =
        volumes.stream().filter(volume -> !storageCheckVolumes.contains(volume)).toList();
    LocalFiles.StorageProbe probe = localFiles.createStorageProbe();
    uncheckedVolumes.forEach(probe::recordDisk);
    ReplicaSnapshot snapshot = view.getSnapshot();
    queueStorageChecks(
        view, uncheckedVolumes.stream().filter(probe::hasUnionMount).toList(), _ -> true);
    queueStorageChecks(
        view,
        uncheckedVolumes.stream().filter(probe::hasDriverBirthTimes).toList(),
        row -> Fingerprint.findBirthTime(snapshot, row) == 0);
    storageCheckVolumes.addAll(volumes);
  }

  private void queueStorageChecks(TreeView view, List<Id> volumes, IntPredicate needsCheck) {
    if (volumes.isEmpty()) {
      return;
    }
    ReplicaSnapshot snapshot = view.getSnapshot();
    IntStream.range(0, snapshot.getRowCount())
        .filter(row -> snapshot.getTable().getType(row) == RecordType.FILE && snapshot.isLive(row))
        .filter(new VolumeFilter(view, volumes))
        .filter(row -> Fingerprint.findCurrent(snapshot, row) != null && needsCheck.test(row))
        .forEach(uncheckedStorageRows::add);
  }

  /** Returns the files that were revised or hashed from {@code fromRow} on. */
  private static RoaringBitmap findChangedFiles(ReplicaSnapshot snapshot, int fromRow) {
    RecordTable table = snapshot.getTable();
    RoaringBitmap fileRows = new RoaringBitmap();
    for (int row = fromRow; row < snapshot.getRowCount(); row++) {
      int fileRow = NONE;
      if (table.getType(row) == RecordType.FILE) {
        fileRow = table.getPreviousRow(row) == NONE ? NONE : row;
      } else if (isHashRow(table, row)) {
        fileRow = snapshot.findRow(table.getParentRecord(row));
      }
      if (fileRow != NONE
          && snapshot.isLive(fileRow)
          && table.getType(fileRow) == RecordType.FILE) {
        fileRows.add(fileRow);
      }
    }
    return fileRows;
  }

  private void queueIfUnverified(ReplicaSnapshot snapshot, int row) {
    if (Fingerprint.findWithdrawn(snapshot, row) != null) {
      (needsNewVersion(snapshot, row) ? unmatchedRows : unverifiedRows).add(row);
    } else if (localFiles.findUnverified(Records.getId(snapshot.getTable(), row)) != null) {
      (Fingerprint.findCurrent(snapshot, row) == null ? unverifiedRows : unprovenRows).add(row);
    } else if (VanishedFiles.hasVanished(snapshot, row)) {
      unverifiedRows.add(row);
    }
  }

  private boolean needsNewVersion(ReplicaSnapshot snapshot, int row) {
    Id id = Records.getId(snapshot.getTable(), row);
    return localFiles.findUnverified(id) != null
        && Fingerprint.findDigestTest(
                snapshot, id, snapshot.getTable().readWinner(row).contentVersion())
            == null;
  }

  private static boolean isHashRow(RecordTable table, int row) {
    String field = table.getField(table.getRecord(row));
    return field.equals(Fields.FINGERPRINT)
        || field.equals(Fields.SHA256)
        || field.equals(Fields.VANISHED);
  }

  private List<Id> listAvailableVolumes(ReplicaSnapshot snapshot) {
    return snapshot.getHousehold().volumes().keySet().stream()
        .filter(localFiles::isAvailable)
        .toList();
  }

  /** Accepts the files on some volumes. Consecutive rows mostly share their directory. */
  private static final class VolumeFilter implements IntPredicate {
    private final RecordTable table;
    private final DirectoryResolver resolver;
    private final List<Id> volumes;
    private int lastParent = NONE;
    private boolean isAccepted;

    VolumeFilter(TreeView view, List<Id> volumes) {
      this.table = view.getSnapshot().getTable();
      this.resolver = view.getDirectoryResolver();
      this.volumes = volumes;
    }

    @Override
    public boolean test(int row) {
      if (table.getParentRecord(row) != lastParent) {
        lastParent = table.getParentRecord(row);
        isAccepted = volumes.contains(table.getRecordId(resolver.findVolume(lastParent)));
      }
      return isAccepted;
    }
  }
}
