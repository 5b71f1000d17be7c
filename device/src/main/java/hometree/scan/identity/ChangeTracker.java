package hometree.scan.identity;

import static hometree.index.RecordTable.NONE;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.scan.disk.FileName;
import hometree.scan.disk.VolumePath;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.lang.ref.WeakReference;
import java.util.EnumMap;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Reads each row of one table once, and reports the members that the new rows concern. */
final class ChangeTracker {
  /** On a live entry, these change no match. */
  private static final Set<String> FIELDS_WITHOUT_EFFECT =
      Set.of(Fields.ANCHOR, Fields.INODE, Fields.FINGERPRINT);

  private final WeakReference<RecordTable> trackedTable;
  private final VolumeRoles roles;

  /** The entries that have an annotation or an edge. */
  private final RoaringBitmap memberRecords = new RoaringBitmap();

  /** The sources that {@link #sources} holds with their current keys. */
  private final RoaringBitmap indexedSources = new RoaringBitmap();

  /** The members for which a digest was requested since a directory last changed. */
  private final RoaringBitmap membersAwaitingDigest = new RoaringBitmap();

  private boolean hasDirectoryMember;
  private int examinedRowCount;
  private volatile @Nullable SourceIndex sources;

  /** Built when the first source needs it, so a household without one pays nothing. */
  private @Nullable HashMultimap candidatesByKey;

  private int indexedRowCount;
  private @Nullable RenameIndex renames;

  /** What a step of a round indexes in a map that later rounds reuse. */
  enum ScratchIndex {
    SOURCES_OF_SIZE,
    CANDIDATES_BY_MTIME,
    MEMBERS_BY_SIZE,
    MEMBERS_BY_CONTENT
  }

  private final Map<ScratchIndex, HashMultimap> scratchMaps = new EnumMap<>(ScratchIndex.class);

  ChangeTracker(RecordTable table, VolumeRoles roles) {
    this.trackedTable = new WeakReference<>(table);
    this.roles = roles;
  }

  boolean appliesTo(MatchContext context) {
    return context.snapshot().getTable().equals(trackedTable.get())
        && roles.equals(context.roles());
  }

  /**
   * Returns the members that have changed since the previous call, that contain a changed entry, or
   * that a changed candidate may match; with {@code includesUnchanged}, all members.
   */
  RoaringBitmap takeAffectedMembers(MatchContext context, boolean includesUnchanged) {
    ReplicaSnapshot snapshot = context.snapshot();
    RecordTable table = snapshot.getTable();
    RoaringBitmap affected = new RoaringBitmap();
    boolean examinesCandidates =
        examinedRowCount > 0 && !includesUnchanged && (sources != null || hasDirectoryMember);
    IntPredicate isHosted = createHostedFilter(snapshot, affected::add);
    RoaringBitmap movedDirectories = new RoaringBitmap();
    LongSet foundKeys = new LongOpenHashSet();
    for (int row = examinedRowCount; row < snapshot.getRowCount(); row++) {
      int entryRow = table.getType(row) == RecordType.PROPERTY ? addProperty(snapshot, row) : row;
      if (entryRow == NONE || memberRecords.isEmpty() || examinedRowCount == 0) {
        continue;
      }
      affected.add(table.getRecord(entryRow));
      indexedSources.remove(table.getRecord(entryRow));
      if (table.getType(row) == RecordType.DIRECTORY && table.getPreviousRow(row) != NONE) {
        // A request fails if an ancestor of its file was renamed, which gives the file no new row.
        affected.or(membersAwaitingDigest);
        membersAwaitingDigest.clear();
        if (RenameIndex.isMove(table, row)) {
          movedDirectories.add(table.getRecord(row));
        }
      }
      if (examinesCandidates && hasDirectoryMember && table.getPreviousRow(entryRow) != NONE) {
        // The directories that the entry has left.
        VolumeRoles.findVolume(
            snapshot, table.getParentRecord(table.getPreviousRow(entryRow)), affected::add);
      }
      if (examinesCandidates && isHosted.test(entryRow)) {
        collectSources(context, entryRow, foundKeys, affected);
      }
    }
    if (!movedDirectories.isEmpty()) {
      indexMovedSources(context, movedDirectories);
    }
    boolean includesAll = includesUnchanged || examinedRowCount == 0;
    examinedRowCount = snapshot.getRowCount();
    return includesAll ? memberRecords.clone() : RoaringBitmap.and(affected, memberRecords);
  }

  /** Empties and returns the map of {@code index}, which ends its previous use. */
  HashMultimap takeScratchMap(ReplicaSnapshot snapshot, ScratchIndex index) {
    HashMultimap map =
        scratchMaps.computeIfAbsent(index, _ -> new HashMultimap(snapshot.getTable()));
    map.clear();
    return map;
  }

  /** Makes the next rename of a directory affect the member {@code record}. */
  void markAwaitingDigest(int record) {
    membersAwaitingDigest.add(record);
  }

  IntStream streamMemberRecords() {
    return memberRecords.stream();
  }

  IntStream streamDeletedMemberRows(ReplicaSnapshot snapshot) {
    return memberRecords.stream()
        .map(snapshot::findRow)
        .filter(row -> row != NONE && !snapshot.isLive(row));
  }

  void addSource(ReplicaSnapshot snapshot, Source source) {
    if (indexedSources.checkedAdd(snapshot.getTable().getRecord(source.row()))) {
      getSourceIndex(snapshot).addSource(snapshot, source);
    }
  }

  /** Makes each changed candidate with {@code size} affect the member {@code record}. */
  void addSourceSize(ReplicaSnapshot snapshot, int record, long size) {
    getSourceIndex(snapshot).addKey(size, record);
  }

  /** Indexes the member {@code record} by {@code path}, which it has left, and by its last name. */
  void addFormerPath(ReplicaSnapshot snapshot, int record, VolumePath path) {
    getSourceIndex(snapshot).addKey(SourceIndex.computeKey(path.getName()), record);
    getSourceIndex(snapshot).addKey(SourceIndex.computeKey(path), record);
  }

  /** Indexes the sources below {@code directories} by their new paths. */
  private void indexMovedSources(MatchContext context, RoaringBitmap directories) {
    for (int record : indexedSources) {
      RoaringBitmap ancestors = new RoaringBitmap();
      VolumeRoles.findVolume(context.snapshot(), record, ancestors::add);
      Source source =
          RoaringBitmap.intersects(ancestors, directories)
              ? Source.findSource(context, record)
              : null;
      if (source != null) {
        getSourceIndex(context.snapshot()).addKey(SourceIndex.computeKey(source.path()), record);
      }
    }
  }

  /** See {@link RenameIndex#streamRenamesFrom}. */
  Stream<Revision> streamRenamesFrom(ReplicaSnapshot snapshot, Id parent, byte[] name) {
    if (renames == null) {
      renames = new RenameIndex(snapshot.getTable());
    }
    return renames.streamRenamesFrom(snapshot, parent, name);
  }

  private SourceIndex getSourceIndex(ReplicaSnapshot snapshot) {
    SourceIndex index = sources;
    if (index == null) {
      index = new SourceIndex(snapshot.getTable());
      sources = index;
    }
    return index;
  }

  boolean hasSources() {
    return sources != null;
  }

  /** Returns a superset of the sources that have a {@link SourceIndex} key. Thread-safe. */
  RoaringBitmap findSourceRecords(long key) {
    SourceIndex index = sources;
    return index == null ? new RoaringBitmap() : index.findRecords(key);
  }

  /**
   * Returns a superset of the hosted files whose size is {@code key} and of the hosted directories
   * whose name has that {@link SourceIndex} key, in any retained revision.
   */
  RoaringBitmap findCandidateRecords(ReplicaSnapshot snapshot, long key) {
    RecordTable table = snapshot.getTable();
    if (candidatesByKey == null) {
      candidatesByKey = new HashMultimap(table);
    }
    IntPredicate isHosted = createHostedFilter(snapshot, _ -> {});
    for (; indexedRowCount < snapshot.getRowCount(); indexedRowCount++) {
      int row = indexedRowCount;
      if (table.getType(row) == RecordType.FILE && isHosted.test(row)) {
        for (long size : listNewSizes(table, row)) {
          if (size > 0) {
            candidatesByKey.addValue(size, table.getRecord(row));
          }
        }
      } else if (table.getType(row) == RecordType.DIRECTORY && isHosted.test(row)) {
        candidatesByKey.addValue(
            SourceIndex.computeKey(new FileName(table.readData(row))), table.getRecord(row));
      }
    }
    return candidatesByKey.findValues(key);
  }

  /** After a compaction, the first row of a file holds the revisions that have lost their rows. */
  private static long[] listNewSizes(RecordTable table, int row) {
    return table.getPreviousRow(row) != NONE
            || table.getRevisionId(row).equals(table.getRecordId(table.getRecord(row)))
        ? new long[] {table.getSize(row)}
        : EntryHistory.readFrom(table, row).revisions().stream()
            .mapToLong(revision -> revision.body().size())
            .distinct()
            .toArray();
  }

  /** Returns the current row of the property's subject if it is an affected entry, else NONE. */
  private int addProperty(ReplicaSnapshot snapshot, int row) {
    RecordTable table = snapshot.getTable();
    int subjectRow = snapshot.findRow(table.getParentRecord(row));
    if (subjectRow == NONE || !table.getType(subjectRow).isDiskEntry()) {
      return NONE;
    }
    String field = table.getField(table.getRecord(row));
    if (Members.isMembershipField(field)) {
      memberRecords.add(table.getRecord(subjectRow));
      hasDirectoryMember |= table.getType(subjectRow) == RecordType.DIRECTORY;
    }
    return snapshot.isLive(subjectRow) && FIELDS_WITHOUT_EFFECT.contains(field) ? NONE : subjectRow;
  }

  private void collectSources(
      MatchContext context, int row, LongSet foundKeys, RoaringBitmap affected) {
    RecordTable table = context.snapshot().getTable();
    long[] keys = {
      table.getSize(row),
      SourceIndex.computeKey(new FileName(table.readData(row))),
      context.disks().findIdentity(table.getRecordId(table.getRecord(row)))
    };
    for (long key : keys) {
      if (!foundKeys.contains(key)) {
        RoaringBitmap records = findSourceRecords(key);
        if (!records.isEmpty()) {
          foundKeys.add(key);
          affected.or(records);
        }
      }
    }
  }

  /** Returns a test of rows that walks up only when the parent differs from the previous row's. */
  private IntPredicate createHostedFilter(ReplicaSnapshot snapshot, IntConsumer ancestorVisitor) {
    return new IntPredicate() {
      private int parentRecord = NONE;
      private boolean isHosted;

      @Override
      public boolean test(int row) {
        int record = snapshot.getTable().getParentRecord(row);
        if (record != parentRecord) {
          parentRecord = record;
          isHosted =
              roles
                  .hostedVolumes()
                  .contains(VolumeRoles.findVolume(snapshot, record, ancestorVisitor));
        }
        return isHosted;
      }
    };
  }
}
