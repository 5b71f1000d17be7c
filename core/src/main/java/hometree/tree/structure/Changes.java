package hometree.tree.structure;

import static hometree.index.RecordTable.NONE;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.index.RowCursor;
import hometree.model.Fields;
import hometree.model.RecordType;
import hometree.tree.column.RowColumns;
import hometree.tree.identity.AnnotationIndex;
import hometree.tree.identity.Component;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** The records whose new rows can change the structure of the tree, collected in one pass. */
public final class Changes {
  /** What was derived from the earlier snapshot. */
  public record Previous(
      ReplicaSnapshot snapshot,
      DiskLayout layout,
      FolderTree folders,
      AnnotationIndex annotations) {}

  /** Records that may have become, or ceased to be, invalid parents of live entries. */
  final IntSet parentCandidates = new IntOpenHashSet();

  /** Every new cycle of directories contains one of these records. */
  final IntArrayList cycleCandidates = new IntArrayList();

  /** Directories with a new parent, and records with a new type. */
  final IntArrayList reparentedRecords = new IntArrayList();

  final RoaringBitmap folderRecords = new RoaringBitmap();

  /** Entities that may have gained or lost a display name, and changed ones that may have one. */
  public final RoaringBitmap renamedRecords = new RoaringBitmap();

  /** The rows for {@link AnnotationIndex#advance}. */
  public final IntArrayList annotationRows = new IntArrayList();

  final IntArrayList linkRows = new IntArrayList();
  public boolean hasDeletedVolume;
  boolean hasTypeChange;

  private final ReplicaSnapshot snapshot;
  private final RecordTable table;
  private final @Nullable Previous old;

  /** The records that may have had a display name in {@link #old}. */
  private final RoaringBitmap namedRecords;

  private int lastParent = NONE;

  /** Classifies the rows that {@code snapshot} has beyond {@code old}, or all of them for null. */
  public Changes(@Nullable Previous old, ReplicaSnapshot snapshot, RowColumns columns) {
    this.old = old;
    this.snapshot = snapshot;
    this.table = snapshot.getTable();
    namedRecords =
        (old == null ? AnnotationIndex.EMPTY : old.annotations())
            .getCandidates(Fields.DISPLAY_NAME);
    int firstRow = old == null ? classifyDerivedRows(columns) : old.snapshot().getRowCount();
    RowCursor rows = new RowCursor(table, firstRow, snapshot.getRowCount());
    while (rows.moveToNextRow()) {
      if (!isNeutralFile(rows)) {
        classifyRow(rows.getRow());
      }
    }
  }

  /** Classifies the rows that the index image has columns for, and returns their number. */
  private int classifyDerivedRows(RowColumns columns) {
    StoredLayout stored = StoredLayout.takeRestored(table);
    int rowCount = stored == null ? snapshot.getRowCount() : stored.rowCount();
    int wordCount = Math.min(columns.getRowCount(), rowCount) / Long.SIZE;
    for (int index = 0; index < wordCount; index++) {
      long directories = stored == null ? 0 : columns.getDirectoryWord(index);
      for (long rest = columns.getStructureWord(index) & ~directories;
          rest != 0;
          rest &= rest - 1) {
        classifyRow(index * Long.SIZE + Long.numberOfTrailingZeros(rest));
      }
    }
    if (stored != null) {
      stored.invalidParents().forEach((int record) -> parentCandidates.add(record));
      stored.cutRecords().forEach((int record) -> cycleCandidates.add(record));
      return wordCount * Long.SIZE;
    }
    // This stands in for the skipped files.
    for (int record = 0; wordCount > 0 && record < snapshot.getRecordCount(); record++) {
      if (table.hasChildRows(record) && !DiskLayout.isValidParent(snapshot, record)) {
        parentCandidates.add(record);
      }
    }
    return wordCount * Long.SIZE;
  }

  /** Returns whether {@link #classifyRow} would find nothing, as for most rows of a backlog. */
  private boolean isNeutralFile(RowCursor rows) {
    if (rows.getType() != RecordType.FILE
        || (rows.getParentRecord() != lastParent && snapshot.isLive(rows.getRow()))) {
      return false;
    }
    return rows.getPreviousRow() == NONE
        || (rows.getPreviousType() == RecordType.FILE
            && (old == null
                || !(old.layout().hasInvalidParents() || namedRecords.contains(rows.getRecord()))));
  }

  private void classifyRow(int row) {
    RecordType type = table.getType(row);
    if (type == RecordType.PROPERTY) {
      classifyProperty(row);
    } else {
      classifyEntity(row, type);
    }
  }

  private void classifyProperty(int row) {
    String field = table.getField(table.getRecord(row));
    if (AnnotationIndex.isIndexedField(field)) {
      classifyAnnotation(row);
    }
    if (field.startsWith(Fields.LINK_PREFIX)) {
      linkRows.add(row);
    } else if (field.equals(Fields.RULE)
        || field.equals(Fields.GROUP_BY)
        || field.equals(Fields.EDITED)
        || field.equals(Fields.INERT_EDITS)
        || field.equals(FolderRecord.COPIED_LINKS)
        || field.equals(Fields.MOVED)
        || field.equals(PlaceholderMoves.FIELD)
        || field.equals(Fields.DELETED_EDITS)) {
      folderRecords.add(table.getParentRecord(row));
    } else if (old != null
        && (field.startsWith(Fields.SALVAGED_PREFIX)
            || (field.startsWith(Fields.DELIVERY_PREFIX) && table.hasLosers(row))
            || field.startsWith(Fields.SUPERSEDED_PREFIX))) {
      // Provenance can put an earlier link, into any folder, under that folder's deletion.
      folderRecords.or(old.folders().records);
      // It can also put a value under a salvaged marker.
      snapshot.forEachProperty(table.getParentRecord(row), this::classifyIfConcurrent);
    }
  }

  private void classifyIfConcurrent(int row) {
    if (table.hasLosers(row) && Fields.isAnnotation(table.getField(table.getRecord(row)))) {
      classifyAnnotation(row);
    }
  }

  private void classifyAnnotation(int row) {
    annotationRows.add(row);
    AnnotationIndex.addSubjects(table, row, table.getField(table.getRecord(row)), renamedRecords);
  }

  private void classifyEntity(int row, RecordType type) {
    int parent = table.getParentRecord(row);
    if (parent != lastParent && type.isDiskEntry() && snapshot.isLive(row)) {
      lastParent = parent;
      if (!DiskLayout.isValidParent(snapshot, parent)) {
        parentCandidates.add(parent);
      }
    }
    int previous = table.getPreviousRow(row);
    if (previous != NONE) {
      classifyReplacement(row, type, previous);
    }
    int record = table.getRecord(row);
    if (type == RecordType.DIRECTORY) {
      // Record numbers cannot decrease all the way around a cycle of new directories.
      if (previous == NONE && parent >= record) {
        cycleCandidates.add(record);
      }
      if (table.isDeleted(row) || (old != null && old.layout().isInvalidParent(record))) {
        parentCandidates.add(record);
      }
    } else if (type == RecordType.FOLDER) {
      folderRecords.add(record);
      if (old != null && snapshot.findPropertyRow(record, Fields.CREATING_QUEUE) != NONE) {
        // The status of its duplicates depends on it.
        folderRecords.or(old.folders().records);
      }
    } else if (type == RecordType.VOLUME) {
      hasDeletedVolume |= table.isDeleted(row);
    }
  }

  private void classifyReplacement(int row, RecordType type, int previous) {
    int record = table.getRecord(row);
    RecordType previousType = table.getType(previous);
    if (type != previousType) {
      hasTypeChange = true;
      // The annotation index tells hidden directories from hidden files.
      Component.ofRecord(snapshot, record)
          .forEachValueRow(Fields.HIDDEN::equals, annotationRows::add);
      parentCandidates.add(record);
    }
    if (type != previousType
        || (type == RecordType.DIRECTORY
            && table.getParentRecord(row) != table.getParentRecord(previous))) {
      cycleCandidates.add(record);
      reparentedRecords.add(record);
    }
    if (previousType == RecordType.FOLDER) {
      folderRecords.add(record);
    }
    if (old == null) {
      return;
    }
    if (old.layout().hasInvalidParents()
        && old.layout().isInvalidParent(table.getParentRecord(previous))) {
      parentCandidates.add(table.getParentRecord(previous));
    }
    if (namedRecords.contains(record)) {
      renamedRecords.add(record);
    }
  }
}
