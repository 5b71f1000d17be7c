package hometree.tree.clutter;

import static hometree.index.RecordTable.NONE;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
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
    for (int row = from; row < to; row++) {
      if (table.getType(row) != RecordType.PROPERTY) {
        int previous = table.getPreviousRow(row);
        if (previous != NONE && table.getType(previous) != table.getType(row)) {
          return null;
        }
        addChangedEntity(row, previous);
      } else if (table.getField(table.getRecord(row)).startsWith(Fields.CLUTTER_PREFIX)) {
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

  private void addChangedEntity(int row, int previous) {
    if (isPlainEdit(row, previous)) {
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
    boolean isDirectory = table.getType(row) == RecordType.DIRECTORY;
    if (table.getType(row) == RecordType.VOLUME && previous == NONE) {
      changedContainers.add(table.getRecord(row));
    }
    if ((isDirectory || mayBeMarker(row) || mayBeMarker(previous)) && !hasSamePath(row, previous)) {
      addMarkerParent(row);
      addMarkerParent(previous);
      if (isDirectory) {
        changedContainers.add(table.getRecord(row));
      }
    }
  }

  /** Returns whether a file keeps its class unless an ancestor changes, which saves climbing. */
  private boolean isPlainEdit(int row, int previous) {
    return previous != NONE
        && table.getParentRecord(row) == table.getParentRecord(previous)
        && snapshot.isLive(row)
        && previous < knownRowCount
        && !table.isDeleted(previous)
        && isPlainFile(row)
        && isPlainFile(previous);
  }

  private boolean isPlainFile(int row) {
    return context.isFile(row)
        && !mayBeMarker(row)
        && !patterns.filePatterns.matcher().mayMatch(context.columns(), row);
  }

  private boolean hasSamePath(int row, int previous) {
    return previous != NONE
        && table.isDeleted(row) == table.isDeleted(previous)
        && table.getParentRecord(row) == table.getParentRecord(previous)
        && Arrays.equals(table.readData(row), table.readData(previous));
  }

  private boolean mayBeMarker(int row) {
    return row != NONE && patterns.markers.mayMatch(context.columns(), row);
  }

  private void addMarkerParent(int row) {
    if (row != NONE) {
      patterns.markers.forEachMatch(
          context.columns(), row, buffer, _ -> markerParents.add(table.getParentRecord(row)));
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
