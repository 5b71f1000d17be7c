package hometree.index;

import static hometree.index.RecordTable.NONE;

import hometree.model.DeviceId;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.model.Revision;
import hometree.model.StreamHeader;
import hometree.model.VersionVector;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntConsumer;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One immutable state of a replica: a prefix of the rows of a table. Thread-safe.
 *
 * <p>The changes between two snapshots of one table are exactly the rows from the older row count
 * to the newer one.
 */
public final class ReplicaSnapshot {
  record Totals(
      int rowCount,
      int recordCount,
      long fileCount,
      long leafHashSum,
      long fingerprintCorrection,
      int packedTombstoneCount,
      int looseTombstoneCount) {}

  private final RecordTable table;
  private final RecordCatalog catalog;
  private final Totals totals;
  private final int rowCount;
  private final RowSet liveRows;
  private final RowSet conflictedRows;
  private final StreamPositions.Frozen positions;
  private final AtomicReference<@Nullable Household> householdCache;

  ReplicaSnapshot(
      RecordTable table,
      Totals totals,
      RowSet liveRows,
      RowSet conflictedRows,
      StreamPositions.Frozen positions,
      AtomicReference<@Nullable Household> householdCache) {
    this.table = table;
    this.catalog = table.catalog;
    this.totals = totals;
    this.rowCount = totals.rowCount();
    this.liveRows = liveRows;
    this.conflictedRows = conflictedRows;
    this.positions = positions;
    this.householdCache = householdCache;
  }

  /** Returns the table. Compaction replaces it, which renumbers the rows. */
  public RecordTable getTable() {
    return table;
  }

  public int getRowCount() {
    return rowCount;
  }

  /** Returns a bound on the record numbers in this snapshot. */
  public int getRecordCount() {
    return totals.recordCount();
  }

  /** Returns the number of regular files that are not deleted, on retired volumes too. */
  public long getFileCount() {
    return totals.fileCount();
  }

  /** Returns a hash that is equal on replicas that show the same tree; see {@link TreeDigest}. */
  public String getDigest() {
    return TreeDigest.computeDigest(this, totals.fingerprintCorrection());
  }

  /**
   * Returns {@link RevisionHashes#sumLeafHashes} of all records, which is equal on replicas with
   * equal vectors.
   */
  public long getLeafHashSum() {
    return totals.leafHashSum();
  }

  /** Returns the term of {@link #getDigest} that adds up over disjoint sets of subjects. */
  public long getRecordHashSum() {
    return totals.leafHashSum() + totals.fingerprintCorrection();
  }

  /**
   * Throws {@link DamagedIndexException} unless {@code sum}, computed from every record as read, is
   * {@link #getLeafHashSum}.
   */
  public void verifyLeafHashSum(long sum) {
    if (sum != totals.leafHashSum()) {
      throw table.reportDamage("its records do not match its digest");
    }
  }

  public Household getHousehold() {
    Household household = householdCache.get();
    if (household == null) {
      householdCache.compareAndSet(null, Household.readFrom(this));
      return getHousehold();
    }
    return household;
  }

  /** Returns whether {@code row} is the current version of its record and not a deletion. */
  public boolean isLive(int row) {
    return liveRows.contains(row);
  }

  /** Returns {@link #isLive} of the 64 rows from {@code 64 * wordIndex}, lowest bit first. */
  public long getLiveWord(int wordIndex) {
    return liveRows.getWord(wordIndex);
  }

  /** Returns the first current row from {@code fromRow} that has open conflicts, or NONE. */
  public int nextConflictedRow(int fromRow) {
    return conflictedRows.findNext(fromRow);
  }

  /** Returns the current row of {@code record}, deleted or not, or NONE, also for NONE. */
  public int findRow(int record) {
    int row = record == NONE ? NONE : table.newestRows.get(record);
    while (row >= rowCount) {
      row = table.getPreviousRow(row);
    }
    return row;
  }

  /** Returns the current row of the record with {@code key}, deleted or not, or NONE. */
  public int findRow(RecordKey key) {
    return findRow(catalog.findRecord(key));
  }

  /** Returns the current row of the property {@code field} of {@code record}, or NONE. */
  public int findPropertyRow(int record, String field) {
    return findRow(catalog.findProperty(record, field));
  }

  public @Nullable RecordState findState(RecordKey key) {
    int row = findRow(key);
    return row == NONE ? null : table.readState(row);
  }

  /** Returns the winner, which may be a deletion, or null if the record does not exist. */
  public @Nullable Revision findWinner(RecordKey key) {
    int row = findRow(key);
    return row == NONE ? null : table.readWinner(row);
  }

  /** Visits the live entity rows whose parent is {@code parentRecord}, in descending row order. */
  public void forEachChild(int parentRecord, IntConsumer action) {
    forEachChildFrom(parentRecord, 0, action);
  }

  /** As {@link #forEachChild}, for the rows from {@code fromRow}, which is not negative, on. */
  public void forEachChildFrom(int parentRecord, int fromRow, IntConsumer action) {
    for (int row = table.newestChildRows.get(parentRecord);
        row >= fromRow;
        row = table.getSiblingRow(row)) {
      if (isLive(row)) {
        action.accept(row);
      }
    }
  }

  /** As {@link #forEachChildFrom}, but also visits the rows that this snapshot has replaced. */
  public void forEachChildVersionFrom(int parentRecord, int fromRow, IntConsumer action) {
    for (int row = table.newestChildRows.get(parentRecord);
        row >= fromRow;
        row = table.getSiblingRow(row)) {
      if (row < rowCount) {
        action.accept(row);
      }
    }
  }

  /** Visits the current row, deleted or not, of each property of {@code record}, in no order. */
  public void forEachProperty(int record, IntConsumer action) {
    for (int property = catalog.firstProperty.get(record);
        property != NONE;
        property = catalog.getNextProperty(property)) {
      int row = findRow(property);
      if (row != NONE) {
        action.accept(row);
      }
    }
  }

  /** Visits the current row of every record in ascending order of subject, entity first. */
  public void forEachRowInSubjectOrder(IntConsumer action) {
    forEachProperty(RecordTable.HOUSEHOLD_RECORD, action);
    List<StreamCatalog.Stream> streams = catalog.streams.copyFirst(positions.streamCount());
    streams.sort(Comparator.comparing(stream -> new Id(stream.id(), 0)));
    for (StreamCatalog.Stream stream : streams) {
      for (long sequence = 1; sequence <= positions.getSequence(stream.index()); sequence++) {
        int record = stream.records().get((int) sequence);
        int row = findRow(record);
        if (row != NONE) {
          action.accept(row);
          forEachProperty(record, action);
        }
      }
    }
  }

  /** Returns the highest applied sequence number of {@code stream}, or 0. */
  public long getSequence(long stream) {
    return positions.getSequence(catalog.findStream(stream));
  }

  public boolean covers(Id id) {
    return getSequence(id.stream()) >= id.sequence();
  }

  /** Returns whether this state includes every change of {@code vector}, compressed or not. */
  public boolean covers(VersionVector vector) {
    return vector.getEntries().stream().allMatch(this::covers);
  }

  /** Returns the vector without the entries that a stream's predecessor implies. */
  public VersionVector getVector() {
    return positions.vector();
  }

  /** Returns the number of applied changes, superseded ones included. */
  public long getChangeCount() {
    return positions.changeCount();
  }

  /** Returns the number of entries of {@link #getFullVector}. */
  public int getStreamCount() {
    return positions.appliedStreamCount();
  }

  /** Returns the streams that {@code filter} accepts, in no order. */
  public long[] findStreams(LongPredicate filter) {
    return IntStream.range(0, positions.streamCount())
        .mapToLong(index -> catalog.streams.get(index).id())
        .filter(filter)
        .toArray();
  }

  /** Returns the vector with one entry for every stream. It sorts them: not for hot paths. */
  public VersionVector getFullVector() {
    List<Id> entries = new ArrayList<>();
    for (int index = 0; index < positions.streamCount(); index++) {
      long sequence = positions.getSequence(index);
      if (sequence > 0) {
        entries.add(new Id(catalog.streams.get(index).id(), sequence));
      }
    }
    return VersionVector.of(entries);
  }

  /** Returns the header of each stream in {@link #getFullVector}, in the same order. */
  public List<StreamHeader> getStreamHeaders() {
    return getFullVector().getEntries().stream()
        .map(entry -> catalog.streams.get(catalog.findStream(entry.stream())).header())
        .toList();
  }

  public @Nullable StreamHeader findStreamHeader(long stream) {
    return getSequence(stream) == 0
        ? null
        : catalog.streams.get(catalog.findStream(stream)).header();
  }

  /** Returns the device that wrote {@code revision}, which this snapshot must cover. */
  public DeviceId getAuthor(Id revision) {
    return catalog.streams.get((int) (catalog.pack(revision) >>> 32)).header().device();
  }

  /** Returns this state in {@code copy}, which holds the rows that {@code mapping} retains. */
  ReplicaSnapshot moveTo(RecordTable copy, RowMapping mapping) {
    return new ReplicaSnapshot(
        copy,
        new Totals(
            mapping.countRetainedBefore(rowCount),
            totals.recordCount(),
            totals.fileCount(),
            totals.leafHashSum(),
            totals.fingerprintCorrection(),
            mapping.getTombstoneCount(),
            0),
        liveRows.mapRows(mapping),
        conflictedRows.mapRows(mapping),
        positions,
        householdCache);
  }

  /** Writes what {@link IndexWriter#readFrom} reads. */
  void writeTo(ImageWriter image) {
    image.fields.writeList(
        catalog.streams.copyFirst(positions.streamCount()),
        (fields, stream) ->
            fields
                .writeStreamHeader(stream.header())
                .writeVarint(positions.getSequence(stream.index())));
    image.fields.writeVarint(rowCount).writeVarint(totals.recordCount());
    image.fields.writeVarint(totals.fileCount()).writeLong(totals.leafHashSum());
    image.fields.writeLong(totals.fingerprintCorrection());
    image
        .fields
        .writeVarint(totals.packedTombstoneCount())
        .writeVarint(totals.looseTombstoneCount());
    liveRows.writeTo(image.fields);
    conflictedRows.writeTo(image.fields);
    table.writeTo(image, positions.streamCount(), rowCount, totals.recordCount());
  }

  /**
   * Returns the leaves of {@code state} that repeat a superseded edit: see {@link SalvagedEdits}.
   */
  public List<Revision> findSupersededDuplicates(RecordState state) {
    return SalvagedEdits.findSupersededDuplicates(this, state);
  }

  /** Returns {@link #findSupersededDuplicates} and the leaves that a salvaged edit superseded. */
  public List<Revision> findSupersededLeaves(RecordState state) {
    return SalvagedEdits.findSupersededLeaves(this, state);
  }

  /** Returns {@code state} without the losers among {@link #findSupersededLeaves}. */
  public RecordState omitSupersededLeaves(RecordState state) {
    if (state.leaves().size() == 1) {
      return state;
    }
    List<Revision> leaves = new ArrayList<>(state.leaves());
    leaves.subList(1, leaves.size()).removeAll(findSupersededLeaves(state));
    return new RecordState(leaves, state.history());
  }
}
