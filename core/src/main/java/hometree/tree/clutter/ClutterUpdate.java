package hometree.tree.clutter;

import static hometree.index.RecordTable.NONE;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.index.RowCursor;
import hometree.model.Fields;
import hometree.model.RecordType;
import hometree.tree.column.NameBuffer;
import hometree.tree.derived.IndexSource;
import hometree.tree.order.SharedBitmaps;
import hometree.tree.rule.InheritedValues;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Brings a {@link Classification} to an earlier or later snapshot. It classifies the rows that
 * differ, and the subtrees of the directories that have moved, or gained or lost a marker.
 */
final class ClutterUpdate {
  /** Classifying one scattered row costs about as much as scanning this many. */
  private static final int SCANNED_ROWS_PER_TEST = 16;

  private static final int MIN_TEST_LIMIT = 1024;

  private final Classification known;
  private final PatternSet patterns;
  private final IndexSource context;
  private final ReplicaSnapshot snapshot;
  private final int knownRowCount;
  private final Map<Integer, String> volumePaths;
  private final RecordTable table;
  private final NameBuffer buffer;
  private final int testLimit;
  private final List<RoaringBitmap> containersByMarker;
  private final IntArrayList changedRows = new IntArrayList();

  /** The rows of clutter that were edited in place, and their replacements. */
  private final RoaringBitmap editedRows = new RoaringBitmap();

  private final RoaringBitmap replacementRows = new RoaringBitmap();
  private final RoaringBitmap markerParents = new RoaringBitmap();
  private final IntArrayList changedContainers = new IntArrayList();

  ClutterUpdate(Classification known, PatternSet patterns, int knownRowCount, IndexSource context) {
    this.patterns = patterns;
    this.known = known;
    this.context = context;
    this.snapshot = context.snapshot();
    this.knownRowCount = knownRowCount;
    this.volumePaths = Classification.listVolumePaths(context);
    this.table = snapshot.getTable();
    this.buffer = new NameBuffer(table);
    this.testLimit = Math.max(MIN_TEST_LIMIT, snapshot.getRowCount() / SCANNED_ROWS_PER_TEST);
    this.containersByMarker = new ArrayList<>(known.containersByMarker());
  }

  /** Returns the result, or null if every row must be classified or that is faster. */
  @Nullable Classification computeClassification() {
    int from = Math.min(snapshot.getRowCount(), knownRowCount);
    int to = Math.max(snapshot.getRowCount(), knownRowCount);
    if (to - from > testLimit || hasRelevantVolumeChange()) {
      return null;
    }
    RowCursor rows = new RowCursor(table, from, to);
    while (rows.moveToNextRow()) {
      if (rows.getType() != RecordType.PROPERTY) {
        if (rows.getPreviousRow() != NONE && rows.getPreviousType() != rows.getType()) {
          return null;
        }
        addChangedEntity(rows, from);
      } else if (rows.getField().startsWith(Fields.CLUTTER_PREFIX)) {
        return null;
      }
    }
    markerParents.forEach((int container) -> updateMarkers(container));
    return addDescendants() ? classifyChangedRows() : null;
  }

  /** Returns whether a pattern tells the paths of a volume in the two snapshots apart. */
  private boolean hasRelevantVolumeChange() {
    return Stream.of(volumePaths, known.volumePaths())
        .flatMap(paths -> paths.keySet().stream())
        .filter(this::isInBothSnapshots)
        .anyMatch(volume ->
            Classifier.distinguishesVolumePaths(
                patterns, findPath(volumePaths, volume), findPath(known.volumePaths(), volume)));
  }

  /** The entries of any other volume are classified like those of a new directory. */
  private boolean isInBothSnapshots(int volume) {
    int row = snapshot.findRow(volume);
    while (row >= knownRowCount) {
      row = table.getPreviousRow(row);
    }
    return row != NONE;
  }

  private static @Nullable String findPath(Map<Integer, String> paths, int volume) {
    String path = paths.getOrDefault(volume, "");
    return path.isEmpty() ? null : path;
  }

  /** {@code fromRow} is the first row that only one of the two snapshots has. */
  private void addChangedEntity(RowCursor rows, int fromRow) {
    int row = rows.getRow();
    int previous = rows.getPreviousRow();
    long keys = NameMatcher.readKeys(context.columns(), row);
    long previousKeys = previous == NONE ? keys : NameMatcher.readKeys(context.columns(), previous);
    boolean mayBeMarker = mayMatch(patterns.markers, keys, previousKeys);
    if (!mayBeMarker
        && isEditInPlace(rows)
        && !mayMatch(patterns.filePatterns.matcher(), keys, previousKeys)) {
      // The file keeps its class unless an ancestor changes, which saves climbing.
      if (known.rows().contains(previous)) {
        editedRows.add(previous);
        replacementRows.add(row);
      }
      return;
    }
    changedRows.add(row);
    if (previous != NONE) {
      changedRows.add(previous);
    }
    boolean isDirectory = rows.getType() == RecordType.DIRECTORY;
    if (rows.getType() == RecordType.VOLUME && previous == NONE) {
      changedContainers.add(rows.getRecord());
    }
    if (isDirectory || mayBeMarker) {
      boolean hasSamePath = hasSamePath(rows);
      addMarkerParent(row, hasSamePath);
      addMarkerParent(previous, hasSamePath);
      if (isDirectory && !hasSamePath && mayChangeDescendants(rows, fromRow)) {
        changedContainers.add(rows.getRecord());
      }
    }
  }

  /**
   * Returns false for a directory whose children are all among the changed rows, as those of a new
   * one are, and for a rename that no pattern can tell.
   */
  private boolean mayChangeDescendants(RowCursor rows, int fromRow) {
    if (context.layout().hasInvalidParents()) {
      return true;
    }
    return table.hasChildRowBefore(rows.getRecord(), fromRow)
        && !(hasSameParent(rows)
            && findMatchingNames(rows.getRow()).equals(findMatchingNames(rows.getPreviousRow())));
  }

  private BitSet findMatchingNames(int row) {
    BitSet indexes = new BitSet();
    patterns.allNames.forEachMatch(context.columns(), row, buffer, indexes::set);
    return indexes;
  }

  private static boolean mayMatch(NameMatcher matcher, long keys, long otherKeys) {
    return matcher.mayMatch(keys) || (otherKeys != keys && matcher.mayMatch(otherKeys));
  }

  private boolean isEditInPlace(RowCursor rows) {
    return rows.getType() == RecordType.FILE
        && rows.getPreviousRow() != NONE
        && rows.getPreviousRow() < knownRowCount
        && rows.getParentRecord() == rows.getPreviousParentRecord()
        && !rows.isPreviousDeleted()
        && snapshot.isLive(rows.getRow());
  }

  private static boolean hasSameParent(RowCursor rows) {
    return rows.getPreviousRow() != NONE
        && rows.isDeleted() == rows.isPreviousDeleted()
        && rows.getParentRecord() == rows.getPreviousParentRecord();
  }

  private boolean hasSamePath(RowCursor rows) {
    return hasSameParent(rows)
        && Arrays.equals(table.readData(rows.getRow()), table.readData(rows.getPreviousRow()));
  }

  /**
   * A live marker changes only a container that is known to have none. Any other changes only one
   * that is known to have one, unless {@code isPathKept} by the record's neighboring row.
   */
  private void addMarkerParent(int row, boolean isPathKept) {
    if (row != NONE && (!isPathKept || context.isLiveEntry(row))) {
      patterns.markers.forEachMatch(
          context.columns(),
          row,
          buffer,
          marker -> {
            int parent = table.getParentRecord(row);
            if (containersByMarker.get(marker).contains(parent) != context.isLiveEntry(row)) {
              markerParents.add(parent);
            }
          });
    }
  }

  private void updateMarkers(int container) {
    BitSet markers = new BitSet();
    snapshot.forEachChild(
        container,
        row -> {
          if (context.isLiveEntry(row)) {
            patterns.markers.forEachMatch(context.columns(), row, buffer, markers::set);
          }
        });
    for (int marker = 0; marker < containersByMarker.size(); marker++) {
      RoaringBitmap containers = containersByMarker.get(marker);
      if (containers.contains(container) != markers.get(marker)) {
        RoaringBitmap change = RoaringBitmap.bitmapOf(container);
        containersByMarker.set(
            marker,
            markers.get(marker)
                ? SharedBitmaps.unite(containers, change)
                : SharedBitmaps.subtract(containers, change));
        changedContainers.add(container);
      }
    }
  }

  /** Adds the rows below the changed containers; returns false if there are too many. */
  private boolean addDescendants() {
    IntArrayList rows = new IntArrayList();
    boolean isComplete = context.resolver().addDescendants(changedContainers, rows, testLimit);
    changedRows.addAll(rows);
    return isComplete;
  }

  private Classification classifyChangedRows() {
    Classifier classifier =
        new Classifier(
            context, patterns, containersByMarker, new InheritedValues.Cache<>(changedRows.size()));
    RoaringBitmap rows =
        SharedBitmaps.unite(SharedBitmaps.subtract(known.rows(), editedRows), replacementRows);
    RoaringBitmap removed = new RoaringBitmap();
    RoaringBitmap added = new RoaringBitmap();
    changedRows.forEach((int row) -> {
      boolean isClutter =
          context.isLiveEntry(row) && classifier.isClutter(row, context.isFile(row));
      if (isClutter != rows.contains(row)) {
        (isClutter ? added : removed).add(row);
      }
    });
    return new Classification(
        known.patternText(),
        patterns,
        containersByMarker,
        volumePaths,
        SharedBitmaps.unite(SharedBitmaps.subtract(rows, removed), added));
  }
}
