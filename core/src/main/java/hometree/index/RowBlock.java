package hometree.index;

import hometree.model.Body;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.model.RecordType;
import hometree.model.Revision;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Rows in the form that {@link RecordTable} stores, encoded ahead on any thread. The apply thread
 * then reads consecutive primitives, and needs objects only for a conflict or a merge.
 *
 * @param <T> what each row was made from
 */
public final class RowBlock<T> {
  /** In {@link #supersededRevisions}: the change does not have exactly one parent. */
  static final long NO_SINGLE_PARENT = -1;

  private static final int FIXED_BYTES_PER_ROW = 100;

  final List<T> sources;
  final long[] subjects;
  final @Nullable String[] fields;
  final long[] parents;
  final long[] revisions;
  final long[] supersededRevisions;
  final long[] sizes;
  final long[] modifiedTimes;
  final long[] takenTimes;
  final long[] flags;
  final long[] contentVersions;

  final long[] timestamps;
  final long[] revisionHashes;
  final BlobColumn.Buffer data;
  final BlobColumn.Buffer details;

  private final RecordCatalog catalog;
  private final RetainedRevisionCodec codec;
  private int rowCount;
  private long fieldBytes;

  RowBlock(RecordCatalog catalog, List<T> sources) {
    this(catalog, sources, sources.size());
  }

  RowBlock(RecordCatalog catalog, List<T> sources, int capacity) {
    this.catalog = catalog;
    this.codec = new RetainedRevisionCodec(catalog);
    this.sources = sources;
    subjects = new long[capacity];
    fields = new String[capacity];
    parents = new long[capacity];
    revisions = new long[capacity];
    supersededRevisions = new long[capacity];
    sizes = new long[capacity];
    modifiedTimes = new long[capacity];
    takenTimes = new long[capacity];
    flags = new long[capacity];
    contentVersions = new long[capacity];
    timestamps = new long[capacity];
    revisionHashes = new long[capacity];
    data = new BlobColumn.Buffer(capacity);
    details = new BlobColumn.Buffer(capacity);
  }

  /** Returns about how much of the heap this block takes, without its sources. */
  public long estimateBytes() {
    return (long) FIXED_BYTES_PER_ROW * flags.length
        + fieldBytes
        + data.writer.getBuffer().length
        + details.writer.getBuffer().length;
  }

  /** Adds a row that is valid if {@code revision} supersedes its record's only leaf, if any. */
  void addChange(Revision revision, List<Id> parentRevisions) {
    supersededRevisions[rowCount] =
        parentRevisions.size() == 1 ? catalog.pack(parentRevisions.getFirst()) : NO_SINGLE_PARENT;
    addWinner(revision);
    finishRow();
  }

  /**
   * Adds a row that holds the whole of {@code state}.
   *
   * @param mayHavePreviousRow whether the row must hide the history of a row that it replaces
   */
  void addState(RecordState state, boolean mayHavePreviousRow) {
    Revision winner = state.winner();
    List<Revision> leaves = state.leaves();
    boolean hasRetained = mayHavePreviousRow || leaves.size() > 1 || !state.history().isEmpty();
    addWinner(winner);
    if (hasRetained) {
      flags[rowCount] |=
          RecordTable.HAS_RETAINED_REVISIONS | (leaves.size() > 1 ? RecordTable.HAS_LOSERS : 0);
      codec.writeRevisions(
          details.writer, leaves.size() > 1 ? leaves.subList(1, leaves.size()) : List.of(), winner);
      codec.writeRevisions(details.writer, state.history(), winner);
    }
    finishRow();
  }

  /** Adds a row of several leaves, whose history is in the rows that it replaces. */
  void addLeaves(List<Revision> leaves) {
    addWinner(leaves.getFirst());
    flags[rowCount] |= RecordTable.HAS_LOSERS;
    codec.writeRevisions(details.writer, leaves.subList(1, leaves.size()), leaves.getFirst());
    finishRow();
  }

  int getRowCount() {
    return rowCount;
  }

  /** Returns the parent of change {@code index}, or nothing unless it has exactly one. */
  List<Id> readSingleParent(int index) {
    long parent = supersededRevisions[index];
    return parent == NO_SINGLE_PARENT ? List.of() : List.of(catalog.unpack(parent));
  }

  Revision readWinner(int index) {
    long version = contentVersions[index];
    Body body =
        new Body(
            RecordType.fromCode((int) flags[index] & RecordTable.TYPE_MASK),
            (flags[index] & RecordTable.DELETED) != 0,
            catalog.unpack(parents[index]),
            data.readValue(index),
            sizes[index],
            modifiedTimes[index],
            RecordTable.encodeTaken(takenTimes[index]),
            version == 0
                ? Id.NONE
                : catalog.unpack(RecordTable.subtractVersionDistance(revisions[index], version)));
    RecordKey key =
        new RecordKey(
            catalog.unpack(subjects[index]), Objects.requireNonNullElse(fields[index], ""));
    return new Revision(key, catalog.unpack(revisions[index]), timestamps[index], body);
  }

  private void finishRow() {
    data.finishValue();
    details.finishValue();
    rowCount++;
  }

  private void addWinner(Revision winner) {
    Body body = winner.body();
    subjects[rowCount] = catalog.pack(winner.key().subject());
    parents[rowCount] = catalog.pack(body.parent());
    revisions[rowCount] = catalog.pack(winner.id());
    sizes[rowCount] = body.size();
    modifiedTimes[rowCount] = body.modifiedMillis();
    takenTimes[rowCount] = RecordTable.encodeTaken(body.takenSeconds());
    flags[rowCount] =
        body.type().getCode()
            | (body.deleted() ? RecordTable.DELETED : 0)
            | body.data().length << RecordTable.DATA_LENGTH_SHIFT;
    timestamps[rowCount] = winner.timestamp();
    revisionHashes[rowCount] = RevisionHashes.hashRevision(winner);
    data.writer.writeRaw(body.data(), 0, body.data().length);
    contentVersions[rowCount] =
        RecordTable.encodeContentVersion(catalog.pack(body.contentVersion()), revisions[rowCount]);
    if (body.type() == RecordType.PROPERTY) {
      fields[rowCount] = catalog.fields.findCachedInstance(winner.key().field());
      fieldBytes += 2L * winner.key().field().length();
      codec.writeId(details.writer, body.parent());
    }
  }
}
