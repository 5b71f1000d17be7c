package hometree.index;

import static hometree.index.RecordTable.NONE;

import hometree.codec.ByteReader;
import hometree.model.Change;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordState;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.model.StreamHeader;
import hometree.model.VersionVector;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Applies changes to a {@link RecordTable}. Nothing is visible to readers until {@link
 * #createSnapshot}. Not thread-safe, and unusable after any method has thrown.
 */
public final class IndexWriter {
  /** Replaced data of this size counts like one replaced row. */
  private static final int BYTES_PER_GARBAGE_ROW = 128;

  /** Derived state that was built in one step has less than this. */
  private static final long MAX_DERIVED_BYTES_PER_ROW = 32;

  private RecordTable table;
  private final RecordCatalog catalog;
  private RowSet liveRows = new RowSet();
  private RowSet conflictedRows = new RowSet();
  private final StreamPositions positions = new StreamPositions();
  private int rowCount;
  private long fileCount;

  /** The losers and histories that were written again with a new row of their record. */
  private long repeatedBytes;

  /** The compact tombstones at the start of the table, and those that were appended since. */
  private int packedTombstoneCount;

  private int looseTombstoneCount;

  private long leafHashSum;
  private FingerprintCorrection fingerprints = new FingerprintCorrection(0);

  /** Shared by consecutive snapshots until a record of the household changes. */
  private AtomicReference<@Nullable Household> householdCache = new AtomicReference<>();

  boolean hasUnverifiedPages;

  public IndexWriter(PageAllocator allocator) {
    catalog = new RecordCatalog(allocator);
    table = new RecordTable(allocator, catalog);
  }

  /** Returns whether this index was read from an image without verifying all of it. */
  public boolean hasUnverifiedPages() {
    return hasUnverifiedPages;
  }

  /**
   * Returns the number of rows that newer rows have replaced, plus the equivalent of the other data
   * that a compaction drops or packs.
   */
  public int getGarbageRowCount() {
    long derivedBytes =
        Math.max(
            0,
            table.getDerivedStates().countPublishedBytes() - MAX_DERIVED_BYTES_PER_ROW * rowCount);
    return Math.clamp(
        rowCount
            - catalog.getRecordCount()
            + 1
            + looseTombstoneCount
            + (repeatedBytes + derivedBytes) / BYTES_PER_GARBAGE_ROW,
        Integer.MIN_VALUE,
        Integer.MAX_VALUE);
  }

  public int getLooseTombstoneCount() {
    return looseTombstoneCount;
  }

  /**
   * Returns the number of records without the tombstones, which take a tenth of a row if packed.
   */
  public int getCompactedRowCount() {
    return catalog.getRecordCount() - looseTombstoneCount - packedTombstoneCount / 10 * 9;
  }

  /** Returns the highest applied sequence number of {@code stream}, or 0. */
  public long getSequence(long stream) {
    return positions.getSequence(catalog.findStream(stream));
  }

  public boolean covers(Id id) {
    return getSequence(id.stream()) >= id.sequence();
  }

  public boolean covers(VersionVector vector) {
    for (Id entry : vector.getEntries()) {
      if (!covers(entry)) {
        return false;
      }
    }
    return true;
  }

  /** Declares a stream. This must precede any change that refers to it. */
  public void addStream(StreamHeader header) {
    positions.addStream(catalog.streams.internStream(header));
  }

  /** Records that every change of a declared stream up to {@code last} has been applied. */
  public void advanceStream(Id last) {
    int index = (int) (catalog.pack(last) >>> 32);
    positions.advanceStream(index, catalog.streams.get(index).header(), last);
  }

  /**
   * Returns empty rows, to which exactly {@code changeCount} changes must be added. Thread-safe.
   */
  public ChangeRows createChangeRows(int changeCount) {
    return new ChangeRows(catalog, changeCount);
  }

  /** Encodes {@code changes}, whose streams must be declared. Thread-safe. */
  public ChangeRows prepareChanges(List<Change> changes) {
    ChangeRows rows = createChangeRows(changes.size());
    changes.forEach(rows::addChange);
    return rows;
  }

  /** Encodes the records of a checkpoint, whose streams must be declared. Thread-safe. */
  public RowBlock<RecordState> prepareStates(List<RecordState> states) {
    RowBlock<RecordState> block = new RowBlock<>(catalog, states);
    for (RecordState state : states) {
      block.addState(state, false);
    }
    return block;
  }

  /** Applies changes whose parents and referenced records have been applied. */
  public void applyChanges(ChangeRows rows) {
    RowAppender appender = new RowAppender(table, rows.block);
    for (int index = 0; index < rows.getChangeCount(); index++) {
      applyChange(appender, rows, index);
    }
    appender.flushRows();
  }

  /** Applies one change; see {@link #applyChanges}. */
  public void applyChange(Change change) {
    applyChanges(prepareChanges(List.of(change)));
  }

  /**
   * Joins the records of another replica's checkpoint with the local ones.
   *
   * @see RecordState#merge
   */
  public void mergeRecords(
      RowBlock<RecordState> block, Predicate<Id> seenLocally, Predicate<Id> seenRemotely) {
    RowAppender appender = new RowAppender(table, block);
    for (int index = 0; index < block.flags.length; index++) {
      int current = appender.findNewestRow(index);
      if (current == NONE) {
        appendRow(appender, block, index, NONE);
      } else if (!block.sources.get(index).areLeavesSeen(seenLocally)) {
        mergeRecord(appender, block, index, current, seenLocally, seenRemotely);
      }
    }
    appender.flushRows();
  }

  /** Reads the rows that {@link #createSnapshot} would read, and so fails if they are damaged. */
  public void updateDigest() {
    var _ = fingerprints.computeSum(table);
  }

  public ReplicaSnapshot createSnapshot() {
    return new ReplicaSnapshot(
        table,
        new ReplicaSnapshot.Totals(
            rowCount,
            catalog.getRecordCount(),
            fileCount,
            leafHashSum,
            fingerprints.computeSum(table),
            packedTombstoneCount,
            looseTombstoneCount),
        liveRows.freeze(),
        conflictedRows.freeze(),
        positions.freeze(),
        householdCache);
  }

  /**
   * Completes {@code compaction} and continues in its copy of the table.
   *
   * @return false, having changed nothing, if {@code compaction} copies another table
   */
  public boolean replaceTable(IndexCompaction compaction) {
    RowMapping mapping = compaction.getMapping();
    if (!mapping.appliesTo(table)) {
      return false;
    }
    compaction.copyLastRows(rowCount);
    fingerprints = new FingerprintCorrection(fingerprints.computeSum(table));
    table = compaction.target;
    repeatedBytes = 0;
    rowCount = mapping.countRetainedBefore(rowCount);
    packedTombstoneCount = mapping.getTombstoneCount();
    looseTombstoneCount = 0;
    liveRows = liveRows.mapRows(mapping);
    conflictedRows = conflictedRows.mapRows(mapping);
    return true;
  }

  /** Fills this empty index with the snapshot that {@link ReplicaSnapshot#writeTo} wrote. */
  void readFrom(ImageReader image) {
    ByteReader fields = image.fields;
    int streamCount = fields.readCount(Integer.MAX_VALUE);
    for (int remaining = streamCount; remaining > 0; remaining--) {
      StreamHeader header = fields.readStreamHeader();
      long sequence = fields.readVarint();
      addStream(header);
      if (sequence > 0) {
        advanceStream(new Id(header.stream(), sequence));
      }
    }
    rowCount = fields.readCount(Integer.MAX_VALUE);
    int recordCount = fields.readCount(Integer.MAX_VALUE);
    fileCount = fields.readVarint();
    leafHashSum = fields.readLong();
    fingerprints = new FingerprintCorrection(fields.readLong());
    packedTombstoneCount = fields.readCount(Integer.MAX_VALUE);
    looseTombstoneCount = fields.readCount(Integer.MAX_VALUE);
    liveRows.readFrom(fields);
    conflictedRows.readFrom(fields);
    table.readFrom(image, streamCount, rowCount, recordCount);
  }

  private void applyChange(RowAppender appender, ChangeRows rows, int index) {
    RowBlock<Change> block = rows.block;
    int current = appender.findNewestRow(index);
    if (current == NONE
        || (appender.getRevision(current) == block.supersededRevisions[index]
            && (appender.getFlags(current) & RecordTable.HAS_LOSERS) == 0)) {
      appendRow(appender, block, index, current);
    } else {
      appender.flushRows();
      applyConcurrentChange(current, rows.readChange(index));
    }
  }

  private void applyConcurrentChange(int current, Change change) {
    if (table.hasLosers(current) && !table.needsHistory(current)) {
      List<Revision> leaves =
          new RecordState(table.readLeaves(current), List.of()).apply(change).leaves();
      if (leaves.size() > 1) {
        RowBlock<RecordState> block = new RowBlock<>(catalog, List.of(), 1);
        block.addLeaves(leaves);
        appendOnlyRow(block);
        return;
      }
    }
    appendState(table.readState(current).apply(change));
  }

  private void mergeRecord(
      RowAppender appender,
      RowBlock<RecordState> block,
      int index,
      int current,
      Predicate<Id> seenLocally,
      Predicate<Id> seenRemotely) {
    if ((appender.getFlags(current) & RecordTable.HAS_LOSERS) == 0
        && seenRemotely.test(catalog.unpack(appender.getRevision(current)))) {
      // The other replica has applied every local change of the record, so its state is the result.
      // It is the same state if an earlier stage of the transfer has already brought that leaf.
      if (appender.getRevision(current) != block.revisions[index]
          || (block.flags[index] & RecordTable.HAS_LOSERS) != 0) {
        appendRow(appender, block, index, current);
      }
    } else {
      appender.flushRows();
      appendState(
          table.readState(current).merge(block.sources.get(index), seenLocally, seenRemotely));
    }
  }

  private void appendState(RecordState state) {
    RowBlock<RecordState> block = new RowBlock<>(catalog, List.of(state));
    block.addState(state, true);
    appendOnlyRow(block);
  }

  private void appendOnlyRow(RowBlock<RecordState> block) {
    repeatedBytes += block.details.writer.getLength();
    RowAppender appender = new RowAppender(table, block);
    appendRow(appender, block, 0, appender.findNewestRow(0));
    appender.flushRows();
  }

  private void appendRow(RowAppender appender, RowBlock<?> block, int index, int previous) {
    int row = rowCount++;
    appender.appendRow(row, index, previous);
    String field = block.fields[index];
    boolean isOfHousehold = block.subjects[index] == 0;
    if (isOfHousehold
        || hasType((int) block.flags[index], RecordType.VOLUME)
        || Fields.RETIRED.equals(field)) {
      householdCache = new AtomicReference<>();
    }
    if (Fields.FINGERPRINT.equals(field)) {
      fingerprints.addRow(row);
    }
    // Addresses change without changing the tree, so presence stays out of digest and conflicts.
    boolean isPresence = isOfHousehold && field != null && field.startsWith(Fields.PRESENCE_PREFIX);
    if (previous != NONE) {
      accountForRow(appender, previous, -1, isPresence);
    }
    accountForRow(appender, row, 1, isPresence);
  }

  /** Adds {@code row} to the sets and totals ({@code sign} 1) or removes it ({@code sign} -1). */
  private void accountForRow(RowAppender appender, int row, int sign, boolean isPresence) {
    int flags = appender.getFlags(row);
    if (sign > 0 && RecordTable.isCompactTombstoneFlags(flags)) {
      looseTombstoneCount++;
    }
    if ((flags & RecordTable.DELETED) == 0) {
      liveRows.toggle(row);
      if (hasType(flags, RecordType.FILE)) {
        fileCount += sign;
      }
    }
    if (isPresence) {
      return;
    }
    if ((flags & RecordTable.HAS_LOSERS) == 0) {
      leafHashSum +=
          sign
              * RevisionHashes.hashLeaf(
                  catalog.unpack(appender.getRevision(row)), appender.getRevisionHash(row));
    } else {
      appender.flushRows();
      accountForLeaves(row, sign);
    }
  }

  private void accountForLeaves(int row, int sign) {
    List<Revision> leaves = table.readLeaves(row);
    leafHashSum += sign * RevisionHashes.sumLeafHashes(leaves);
    if (!new RecordState(leaves, List.of()).conflicts().isEmpty()) {
      conflictedRows.toggle(row);
    }
  }

  private static boolean hasType(int flags, RecordType type) {
    return (flags & RecordTable.TYPE_MASK) == type.getCode();
  }
}
