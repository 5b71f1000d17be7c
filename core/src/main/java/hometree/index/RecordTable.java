package hometree.index;

import hometree.codec.ByteReader;
import hometree.model.Body;
import hometree.model.Id;
import hometree.model.RecordState;
import hometree.model.RecordType;
import hometree.model.Revision;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The append-only rows of a replica. Any thread may read the rows of a snapshot that it holds.
 *
 * <p>A row's <i>details</i> are what listings rarely need: a property's reference, and optionally
 * the losers, and then optionally the history. The history of a row without that last part is in
 * the chain of its previous rows.
 */
public final class RecordTable {
  /** No row or record. */
  public static final int NONE = -1;

  /** The record of {@link Id#NONE}. It has no rows, only children and properties. */
  public static final int HOUSEHOLD_RECORD = 0;

  static final int TYPE_MASK = 7;
  static final int DELETED = 8;
  static final int HAS_LOSERS = 16;
  static final int HAS_RETAINED_REVISIONS = 32;
  static final int DATA_LENGTH_SHIFT = 6;

  /**
   * The bits of its hash that a compacted tombstone keeps. The whole hash is in the snapshot's sum.
   */
  static final int SHORT_HASH_MASK = 0xff;

  final RecordCatalog catalog;

  /** Per record: its newest row, which may be beyond any snapshot. */
  final LinkArray newestRows;

  /** Per container: the newest row that is not a deletion and names it as the parent. */
  final LinkArray newestChildRows;

  /** Per row: the packed ID of the winner. */
  final PackedColumn revisions;

  private final PageAllocator allocator;
  private final BlockVerifier verifier;
  private final RetainedRevisionCodec codec;
  final PackedColumn records;
  final PackedColumn previousRows;

  /** Per row: how far back the previous child of the same parent is, or 0 if there is none. */
  private final PackedColumn siblingDistances;

  final PackedColumn parentRecords;
  final PackedColumn flags;

  /** Per row: the result of {@link #encodeContentVersion}. */
  private final PackedColumn contentVersions;

  private final PackedColumn timestamps;
  private final PackedColumn sizes;
  private final PackedColumn modifiedTimes;

  /** Per row: the result of {@link #encodeTaken}. */
  private final PackedColumn takenTimes;

  /** Per row: the hash of the winner, computed before it entered the table. */
  private final PackedColumn revisionHashes;

  private final BlobColumn data;
  final BlobColumn details;
  private final DerivedColumnSets derivedColumns;
  private final DerivedStateStore derivedStates;
  private final LinkLog linkLog;
  volatile @Nullable SnapshotValues values;

  /** Counts the rows that were read to compute values from scratch, which an image would save. */
  public final AtomicLong evaluatedRowCount = new AtomicLong();

  RecordTable(PageAllocator allocator, RecordCatalog catalog) {
    this.allocator = allocator;
    verifier = catalog.verifier;
    this.catalog = catalog;
    newestRows = new LinkArray(allocator, verifier);
    newestChildRows = new LinkArray(allocator, verifier);
    codec = new RetainedRevisionCodec(catalog);
    revisions = new PackedColumn(allocator, verifier);
    records = new PackedColumn(allocator, verifier);
    previousRows = new PackedColumn(allocator, verifier);
    siblingDistances = new PackedColumn(allocator, verifier);
    parentRecords = new PackedColumn(allocator, verifier);
    flags = new PackedColumn(allocator, verifier);
    contentVersions = new PackedColumn(allocator, verifier);
    timestamps = new PackedColumn(allocator, verifier);
    sizes = new PackedColumn(allocator, verifier);
    modifiedTimes = new PackedColumn(allocator, verifier);
    takenTimes = new PackedColumn(allocator, verifier);
    revisionHashes = new PackedColumn(allocator, verifier);
    data = new BlobColumn(allocator, verifier);
    details = new BlobColumn(allocator, verifier);
    derivedColumns = new DerivedColumnSets(allocator, verifier);
    linkLog = new LinkLog(allocator, verifier);
    derivedStates = new DerivedStateStore(allocator, verifier);
  }

  /** Returns a new off-heap column that no image stores. */
  public IntColumn createIntColumn() {
    return new IntColumn(new ScratchAllocator(allocator), verifier);
  }

  /** Returns a new off-heap column that no image stores. */
  public LongColumn createLongColumn() {
    return new LongColumn(new ScratchAllocator(allocator), verifier);
  }

  /** Returns a new off-heap array that no image stores. */
  public LinkArray createLinkArray() {
    return new LinkArray(allocator, verifier);
  }

  public DerivedColumnSets getDerivedColumns() {
    return derivedColumns;
  }

  /** Returns the base-2 logarithm of the number of rows in a segment. */
  public int getSegmentShift() {
    return allocator.getSegmentShift();
  }

  ByteColumn createByteColumn() {
    return new ByteColumn(allocator, verifier);
  }

  /** Returns the values that were last published, or that the image had. */
  public @Nullable SnapshotValues findValues() {
    return values;
  }

  public DerivedStateStore getDerivedStates() {
    return derivedStates;
  }

  /** Returns how many rows the stored sets of derived columns hold on average. */
  public int getDerivedRowCount() {
    return derivedColumns.getMeanRowCount();
  }

  /** Returns whether a check has failed, so that the index must be rebuilt from the store. */
  public boolean isDamaged() {
    return verifier.isDamaged();
  }

  public BlockVerifier getVerifier() {
    return verifier;
  }

  /** Makes {@link #isDamaged} true, and returns the exception to throw. */
  public DamagedIndexException reportDamage(String detail) {
    return verifier.reportDamage(detail);
  }

  DamagedIndexException reportDamage(Page page) {
    return reportDamage(page.describeDamage());
  }

  /**
   * Returns a {@link DamagedIndexException} if a page is damaged, and otherwise {@code failure}. A
   * damaged offset or row number can cause any exception before a hash is compared.
   */
  public RuntimeException diagnoseFailure(RuntimeException failure) {
    try {
      verifyPages(() -> {});
      return failure;
    } catch (DamagedIndexException e) {
      e.addSuppressed(failure);
      return e;
    }
  }

  /**
   * Reads every page of every column, and compares it with the checksum of what was appended.
   *
   * @param checkCancelled runs between pages, and may throw to abandon the work
   * @throws DamagedIndexException if one differs
   */
  public void verifyPages(Runnable checkCancelled) {
    verifyPartialBytes();
    verifier.requireIntact();
    Stream.of(
            catalog.streamPages(),
            listPackedColumns().stream().flatMap(column -> column.streamPages()),
            data.streamPages(),
            details.streamPages(),
            derivedStates.streamPages(),
            Stream.ofNullable(values).flatMap(SnapshotValues::streamPages),
            streamLinkArrays()
                .map(LinkArray::findStoredColumn)
                .filter(Objects::nonNull)
                .distinct()
                .flatMap(column -> column.streamPages()),
            derivedColumns.listReadableSets().stream().flatMap(DerivedColumns::streamPages))
        .flatMap(pages -> pages)
        .forEach(page -> {
          checkCancelled.run();
          if (!page.isIntact()) {
            throw reportDamage(page);
          }
        });
    if (!streamLinkArrays().allMatch(LinkArray::isIntact)) {
      throw reportDamage(LinkArray.DAMAGE_DETAIL);
    }
  }

  private Stream<LinkArray> streamLinkArrays() {
    return Stream.concat(Stream.of(newestRows, newestChildRows), catalog.streamLinkArrays());
  }

  private List<LinkLog.Source> listLinkSources(int rowCount, Stream<LinkLog.Source> catalogLinks) {
    return Stream.concat(
            Stream.of(
                new LinkLog.Source(newestRows, rowCount, this::getPreviousRow),
                new LinkLog.Source(newestChildRows, rowCount, this::getSiblingRow)),
            catalogLinks)
        .toList();
  }

  /** Starts an {@link ReadEpochs epoch}, as every task must that reads this table. */
  public void startEpoch() {
    ReadEpochs.startEpoch();
    verifyPartialBytes();
  }

  /** Verifies the bits of derived columns that are final, but in no block's checksum yet. */
  private void verifyPartialBytes() {
    if (derivedColumns.listReadableSets().stream()
        .anyMatch(DerivedColumns::hasDamagedPartialByte)) {
      verifier.recordDamage("the last byte of a derived column has changed");
    }
  }

  public int getRecord(int row) {
    return (int) records.get(row);
  }

  /** Returns the row that {@code row} replaced, or {@link #NONE}. */
  public int getPreviousRow(int row) {
    return verifier.requireEarlier((int) previousRows.get(row), row);
  }

  /** Returns the record of the winner's parent; for a property, the record of its subject. */
  public int getParentRecord(int row) {
    return (int) parentRecords.get(row);
  }

  /** Returns whether any row, live or not, is a child of {@code record}. */
  public boolean hasChildRows(int record) {
    return newestChildRows.get(record) != NONE;
  }

  public RecordType getType(int row) {
    return RecordType.fromCode((int) flags.get(row) & TYPE_MASK);
  }

  public boolean isDeleted(int row) {
    return (flags.get(row) & DELETED) != 0;
  }

  /** Returns whether the record has more than one leaf, whatever their bodies. */
  public boolean hasLosers(int row) {
    return (flags.get(row) & HAS_LOSERS) != 0;
  }

  /** Returns the indexes of those of {@code rows} for which {@link #hasLosers} is true. */
  BitSet findRowsWithLosers(int[] rows) {
    long[] rowFlags = flags.getAll(rows);
    BitSet indexes = new BitSet();
    for (int index = 0; index < rows.length; index++) {
      if ((rowFlags[index] & HAS_LOSERS) != 0) {
        indexes.set(index);
      }
    }
    return indexes;
  }

  /** Returns whether the only leaf is a {@link Body#isCompactTombstone compact tombstone}. */
  public boolean isCompactTombstone(int row) {
    return isCompactTombstoneFlags(getFlags(row));
  }

  static boolean isCompactTombstoneFlags(int rowFlags) {
    return (rowFlags & ~(TYPE_MASK | HAS_RETAINED_REVISIONS)) == DELETED
        && RecordType.fromCode(rowFlags & TYPE_MASK).isDiskEntry();
  }

  public long getSize(int row) {
    return sizes.get(row);
  }

  public long getModifiedMillis(int row) {
    return modifiedTimes.get(row);
  }

  /** Returns {@link Body#takenSeconds}, which may be {@link Body#NO_DATE}. */
  public long getTakenSeconds(int row) {
    return encodeTaken(takenTimes.get(row));
  }

  /** Reads {@link #getSize} of the first {@code count} of {@code rows} into {@code target}. */
  public void readSizes(int[] rows, int count, long[] target) {
    sizes.getAll(rows, count, target);
  }

  /** As {@link #readSizes}, for {@link #getParentRecord}. */
  public void readParentRecords(int[] rows, int count, long[] target) {
    parentRecords.getAll(rows, count, target);
  }

  /** As {@link #readSizes}, for {@link #getModifiedMillis}. */
  public void readModifiedMillis(int[] rows, int count, long[] target) {
    modifiedTimes.getAll(rows, count, target);
  }

  /** As {@link #readSizes}, for {@link #getTakenSeconds}. */
  public void readTakenSeconds(int[] rows, int count, long[] target) {
    takenTimes.getAll(rows, count, target);
    for (int index = 0; index < count; index++) {
      target[index] = encodeTaken(target[index]);
    }
  }

  /** Returns {@link Revision#contentVersion} of the winners of {@code rows}, given their IDs. */
  public Id[] readContentVersions(int[] rows, Id[] revisionIds) {
    long[] encoded = contentVersions.getAll(rows);
    Id[] versions = new Id[rows.length];
    Arrays.setAll(
        versions,
        index ->
            encoded[index] == 0
                ? revisionIds[index]
                : decodeContentVersion(rows[index], encoded[index]));
    return versions;
  }

  /** Returns whether the winners of two rows have the same {@link Revision#contentVersion}. */
  public boolean hasSameContentVersion(int row, int otherRow) {
    return decodePackedVersion(row, contentVersions.get(row))
        == decodePackedVersion(otherRow, contentVersions.get(otherRow));
  }

  /** Returns {@link #getRevisionId} of each of {@code rows}. */
  public Id[] readRevisionIds(int[] rows) {
    return catalog.unpackAll(revisions.getAll(rows));
  }

  /** Returns the {@link #getRecordId} of the record of each of {@code rows}. */
  public Id[] readRecordIds(int[] rows) {
    int[] subjects = new int[rows.length];
    for (int index = 0; index < rows.length; index++) {
      subjects[index] = getRecord(rows[index]);
    }
    for (int index = 0; index < rows.length; index++) {
      subjects[index] = catalog.getSubject(subjects[index]);
    }
    return catalog.unpackAll(catalog.keys.getAll(subjects));
  }

  public Id getRevisionId(int row) {
    return catalog.unpack(revisions.get(row));
  }

  public int getDataLength(int row) {
    return (int) flags.get(row) >>> DATA_LENGTH_SHIFT;
  }

  /** Copies {@link Body#data} to {@code target}, which must be long enough; returns its length. */
  public int copyData(int row, byte[] target) {
    int length = getDataLength(row);
    data.bytes.copy(data.getStart(row), target, length);
    return length;
  }

  /**
   * Returns where the data of {@code row}, which may equal the row count, starts in the byte string
   * of all rows.
   */
  public long getDataPosition(int row) {
    return data.getStart(row);
  }

  /** As {@link #readSizes}, for {@link #getDataPosition}. */
  public void readDataPositions(int[] rows, int count, long[] target) {
    data.readStarts(rows, count, target);
  }

  /** Copies {@code length} bytes from a {@link #getDataPosition}, for searches over many rows. */
  public void copyDataRange(long position, byte[] target, int length) {
    data.bytes.copy(position, target, length);
  }

  /** Returns {@link #readData(int)} of each of {@code rows}, faster if they are scattered. */
  public byte[][] readData(int[] rows) {
    return data.readAll(rows);
  }

  public byte[] readData(int row) {
    byte[] target = new byte[getDataLength(row)];
    copyData(row, target);
    return target;
  }

  /** Returns the ID of an entity, or of the subject of a property. */
  public Id getRecordId(int record) {
    return catalog.getSubjectId(record);
  }

  /** Returns the field of a property, or the empty string for an entity. */
  public String getField(int record) {
    return catalog.getField(record);
  }

  /** Returns whether the table has ever held a property with the name {@code field}. */
  public boolean hasField(String field) {
    return catalog.fields.findIndex(field) != NONE;
  }

  /** Returns every distinct field name that the table has ever held, in the order of arrival. */
  public Stream<String> streamFields() {
    return IntStream.range(0, catalog.fields.getSize()).mapToObj(catalog.fields::get);
  }

  /** Returns the record of an entity, or {@link #NONE}. It may have no row in a given snapshot. */
  public int findRecord(Id id) {
    return catalog.findEntity(id);
  }

  public Revision readWinner(int row) {
    return decodeWinner(row, () -> new ByteReader(details.read(row)));
  }

  /**
   * Returns the body of the entity {@code row} without its content version. It reads half of the
   * columns of {@link #readWinner}, and does not detect damage.
   */
  public Body readUnverifiedBody(int row) {
    // The loads that depend on no other come first, so that their cache misses overlap.
    int rowFlags = (int) flags.getUnverified(row);
    int parent = (int) parentRecords.getUnverified(row);
    long size = sizes.getUnverified(row);
    long modifiedMillis = modifiedTimes.getUnverified(row);
    long takenSeconds = encodeTaken(takenTimes.getUnverified(row));
    return new Body(
        RecordType.fromCode(rowFlags & TYPE_MASK),
        (rowFlags & DELETED) != 0,
        catalog.readUnverifiedKey(parent).subject(),
        data.readUnverified(row, rowFlags >>> DATA_LENGTH_SHIFT),
        size,
        modifiedMillis,
        takenSeconds,
        Id.NONE);
  }

  /**
   * Compares {@code row} with the hash of its revision, and returns that. The getters of single
   * columns do not.
   *
   * @throws DamagedIndexException if it differs
   */
  public Revision verifyRow(int row) {
    try {
      return readWinner(row);
    } catch (DamagedIndexException e) {
      throw e;
    } catch (RuntimeException e) {
      throw reportDamage("row " + row + " cannot be decoded: " + e);
    }
  }

  /** Returns the leaves, winner first. */
  public List<Revision> readLeaves(int row) {
    ByteReader reader = new ByteReader(details.read(row));
    Revision winner = decodeWinner(row, () -> reader);
    if (!reader.hasRemaining()) {
      return List.of(winner);
    }
    List<Revision> leaves = new ArrayList<>(List.of(winner));
    readRetainedRevisions(row, reader, winner, leaves);
    return leaves;
  }

  public RecordState readState(int row) {
    if (hasOnlyLeaves(row)) {
      return readChainedState(row);
    }
    int limit = RecordState.getHistoryLimit(getType(row));
    List<Revision> leaves = new ArrayList<>(1);
    List<Revision> history = new ArrayList<>();
    for (int next = row; next != NONE && history.size() < limit; next = getPreviousRow(next)) {
      ByteReader reader = new ByteReader(details.read(next));
      Revision winner = decodeWinner(next, () -> reader);
      (next == row ? leaves : history).add(winner);
      if (reader.hasRemaining()) {
        readRetainedRevisions(row, reader, winner, leaves);
        readRetainedRevisions(row, reader, winner, history);
        break;
      }
    }
    return history.isEmpty()
        ? new RecordState(leaves, history)
        : RecordState.normalize(leaves, history);
  }

  /** Returns whether the next row of {@code row} must hold the history, to bound the chain. */
  boolean needsHistory(int row) {
    int remainingCount = RecordState.getHistoryLimit(getType(row));
    for (int next = row; remainingCount > 0 && hasOnlyLeaves(next); next = getPreviousRow(next)) {
      remainingCount--;
    }
    return remainingCount == 0;
  }

  /** Returns whether {@code row} has losers and no history. Its previous row has losers too. */
  private boolean hasOnlyLeaves(int row) {
    return (getFlags(row) & (HAS_LOSERS | HAS_RETAINED_REVISIONS)) == HAS_LOSERS;
  }

  private RecordState readChainedState(int row) {
    List<Revision> leaves = readLeaves(row);
    Map<Id, Revision> superseded = new HashMap<>();
    int next = getPreviousRow(row);
    for (; hasOnlyLeaves(next); next = getPreviousRow(next)) {
      readLeaves(next).forEach(leaf -> superseded.put(leaf.id(), leaf));
    }
    readState(next).streamRevisions().forEach(revision -> superseded.put(revision.id(), revision));
    leaves.forEach(leaf -> superseded.remove(leaf.id()));
    return RecordState.normalize(leaves, List.copyOf(superseded.values()));
  }

  /** Returns the previous row that is not a deletion and has the parent of {@code row}, or NONE. */
  int getSiblingRow(int row) {
    int distance = (int) siblingDistances.get(row);
    return distance == 0 ? NONE : verifier.requireEarlier(row - distance, row);
  }

  /**
   * Makes {@code row} the newest of {@code record}. Its other columns follow in {@link
   * #appendWinners}: only the links of a row are read before a snapshot includes it.
   */
  void linkRow(int row, int record, int previous, int parent, int rowFlags) {
    boolean isChild = isChild(rowFlags);
    int sibling = isChild ? newestChildRows.get(parent) : NONE;
    records.append(record);
    previousRows.append(previous);
    parentRecords.append(parent);
    siblingDistances.append(sibling == NONE ? 0 : row - sibling);
    // Readers follow these two links to rows beyond their snapshot, so they are written last.
    newestRows.set(record, row);
    if (isChild) {
      newestChildRows.set(parent, row);
    }
  }

  /** Writes the first {@code rowCount} rows and {@code recordCount} records. */
  void writeTo(ImageWriter image, int streamCount, int rowCount, int recordCount) {
    Stream<LinkLog.Source> catalogLinks = catalog.writeTo(image, streamCount, recordCount);
    listPackedColumns().forEach(column -> column.writeTo(image, rowCount));
    data.writeTo(image, rowCount);
    details.writeTo(image, rowCount);
    derivedColumns.writeTo(image, rowCount);
    derivedStates.writeTo(image, rowCount);
    linkLog.writeTo(image, listLinkSources(rowCount, catalogLinks));
  }

  /** Fills this table, which has its streams but no rows. */
  void readFrom(ImageReader image, int streamCount, int rowCount, int recordCount) {
    Stream<LinkLog.Source> catalogLinks = catalog.readFrom(image, streamCount, recordCount);
    listPackedColumns().forEach(column -> column.readFrom(image, rowCount));
    data.readFrom(image, rowCount);
    details.readFrom(image, rowCount);
    derivedColumns.readFrom(image);
    derivedStates.readFrom(image);
    linkLog.readFrom(image, listLinkSources(rowCount, catalogLinks));
  }

  static boolean isChild(int rowFlags) {
    return (rowFlags & DELETED) == 0 && (rowFlags & TYPE_MASK) != RecordType.PROPERTY.getCode();
  }

  private List<PackedColumn> listPackedColumns() {
    return List.of(
        revisions,
        records,
        previousRows,
        siblingDistances,
        parentRecords,
        flags,
        contentVersions,
        timestamps,
        sizes,
        modifiedTimes,
        takenTimes,
        revisionHashes);
  }

  /** Completes the next linked rows with rows {@code start} to {@code end} of {@code block}. */
  void appendWinners(RowBlock<?> block, int start, int end) {
    data.appendAll(block.data, start, end);
    details.appendAll(block.details, start, end);
    flags.appendAll(block.flags, start, end);
    contentVersions.appendAll(block.contentVersions, start, end);
    revisions.appendAll(block.revisions, start, end);
    timestamps.appendAll(block.timestamps, start, end);
    sizes.appendAll(block.sizes, start, end);
    modifiedTimes.appendAll(block.modifiedTimes, start, end);
    takenTimes.appendAll(block.takenTimes, start, end);
    revisionHashes.appendAll(block.revisionHashes, start, end);
  }

  /** Returns an empty table that shares the catalog, and so the record numbers, of this one. */
  RecordTable createSuccessor() {
    return new RecordTable(allocator, catalog);
  }

  /**
   * Reads what {@link #appendWinners} appends, except the details, of the first {@code count} of
   * {@code rows} into the empty {@code block}.
   */
  void readWinners(int[] rows, int count, RowBlock<?> block) {
    for (int index = 0; index < count; index++) {
      data.copyValue(rows[index], block.data);
    }
    flags.getAll(rows, count, block.flags);
    contentVersions.getAll(rows, count, block.contentVersions);
    revisions.getAll(rows, count, block.revisions);
    timestamps.getAll(rows, count, block.timestamps);
    sizes.getAll(rows, count, block.sizes);
    modifiedTimes.getAll(rows, count, block.modifiedTimes);
    takenTimes.getAll(rows, count, block.takenTimes);
    revisionHashes.getAll(rows, count, block.revisionHashes);
  }

  /** Returns the bytes that {@code row} has in the columns of variable length. */
  int countBlobBytes(int row) {
    return data.getLength(row) + details.getLength(row);
  }

  int getRevisionHash(int row) {
    int stored = (int) revisionHashes.get(row);
    return (stored & ~SHORT_HASH_MASK) == 0 && isCompactTombstone(row)
        ? RevisionHashes.hashRevision(readWinner(row))
        : stored;
  }

  int getFlags(int row) {
    return (int) flags.get(row);
  }

  /** Swaps {@link Body#NO_DATE} with 0, which is near the dates. It is its own inverse. */
  static long encodeTaken(long seconds) {
    return seconds == Body.NO_DATE ? 0 : seconds == 0 ? Body.NO_DATE : seconds;
  }

  /** Returns 0 for no content version, and otherwise a distance between the two packed IDs. */
  static long encodeContentVersion(long contentVersion, long revision) {
    long distance = revision - contentVersion;
    return contentVersion == 0 ? 0 : distance >= 0 ? distance + 1 : distance;
  }

  private Id decodeContentVersion(int row, long encoded) {
    return encoded == 0 ? Id.NONE : catalog.unpack(decodePackedVersion(row, encoded));
  }

  /** Returns the packed content version, which is the revision itself if {@code encoded} is 0. */
  private long decodePackedVersion(int row, long encoded) {
    return subtractVersionDistance(revisions.get(row), encoded);
  }

  /** Inverts {@link #encodeContentVersion}, but returns {@code revision} for 0. */
  static long subtractVersionDistance(long revision, long encoded) {
    return revision - (encoded > 0 ? encoded - 1 : encoded);
  }

  private void readRetainedRevisions(
      int row, ByteReader reader, Revision winner, List<Revision> target) {
    if (!codec.readRevisions(reader, winner, target)) {
      throw reportDamage("the losers or history of row " + row + " do not match their checksum");
    }
  }

  /**
   * The row's hash covers every value, so this verifies no block. Only a property has details to
   * read.
   */
  private Revision decodeWinner(int row, Supplier<ByteReader> getDetails) {
    Revision winner;
    try {
      winner = decodeUnverifiedWinner(row, getDetails);
    } catch (RuntimeException e) {
      throw diagnoseFailure(e);
    }
    // Writers copy parts of a winner into new changes, which would replicate the damage.
    int hash = RevisionHashes.hashRevision(winner);
    int stored = (int) revisionHashes.getUnverified(row);
    if (stored != hash && !(stored == (hash & SHORT_HASH_MASK) && verifyCompactTombstone(row))) {
      throw reportDamage("row " + row + " does not match its hash");
    }
    return winner;
  }

  /**
   * Returns {@link #isCompactTombstone}, after verifying the blocks that its short hash cannot
   * replace.
   */
  private boolean verifyCompactTombstone(int row) {
    listPackedColumns().forEach(column -> column.get(row));
    var _ = getRecordId(getRecord(row));
    var _ = getRecordId(getParentRecord(row));
    return isCompactTombstone(row);
  }

  private Revision decodeUnverifiedWinner(int row, Supplier<ByteReader> getDetails) {
    // The loads that depend on no other come first, so that their cache misses overlap.
    int rowFlags = (int) flags.getUnverified(row);
    int record = (int) records.getUnverified(row);
    int parentRecord = (int) parentRecords.getUnverified(row);
    long revision = revisions.getUnverified(row);
    long version = contentVersions.getUnverified(row);
    long timestamp = timestamps.getUnverified(row);
    long size = sizes.getUnverified(row);
    long modifiedMillis = modifiedTimes.getUnverified(row);
    long takenSeconds = encodeTaken(takenTimes.getUnverified(row));
    RecordType type = RecordType.fromCode(rowFlags & TYPE_MASK);
    Body body =
        new Body(
            type,
            (rowFlags & DELETED) != 0,
            type == RecordType.PROPERTY
                ? codec.readId(getDetails.get())
                : catalog.readUnverifiedKey(parentRecord).subject(),
            data.readUnverified(row, rowFlags >>> DATA_LENGTH_SHIFT),
            size,
            modifiedMillis,
            takenSeconds,
            version == 0 ? Id.NONE : catalog.unpack(subtractVersionDistance(revision, version)));
    return new Revision(
        catalog.readUnverifiedKey(record), catalog.unpack(revision), timestamp, body);
  }

  /** Returns whether a row below {@code endRow}, current or not, has the parent {@code record}. */
  public boolean hasChildRowBefore(int record, int endRow) {
    int row = newestChildRows.get(record);
    while (row >= endRow) {
      row = getSiblingRow(row);
    }
    return row != NONE;
  }
}
