package hometree.tree.records;

import static hometree.index.RecordTable.NONE;

import hometree.index.ChangeFeed;
import hometree.index.RecordTable;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordType;
import hometree.tree.Entry;
import hometree.tree.EntryDetails;
import hometree.tree.column.Names;
import hometree.tree.copies.CopyGroups;
import hometree.tree.identity.AnnotationIndex;
import hometree.tree.identity.Component;
import hometree.tree.listing.CanonicalPaths;
import hometree.tree.listing.Location;
import hometree.tree.listing.TreeState;
import hometree.tree.order.Bitmaps;
import hometree.tree.structure.DiskLayout;
import hometree.tree.view.EntryFactory;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.RoaringBitmapWriter;

/**
 * The rows of one client's tree, the values that are derived for them, and the rows for which those
 * may differ from an earlier view. Immutable; callers must not modify a returned bitmap.
 */
public final class RecordView {
  private static final String SEARCHABLE_RULE = "name:* show:copies";

  /**
   * The rows, of either view, that may differ.
   *
   * @param derivedRows in their visibility, their row sets or their {@link DerivedValues}
   * @param annotationRows in {@link #findDetails} or {@link #listAnnotatedCopies}
   */
  public record Difference(RoaringBitmap derivedRows, RoaringBitmap annotationRows) {}

  final RecordSource source;
  private final TreeState state;
  private final FolderOutline outline;
  private final RoaringBitmap visibleRows;
  private final RoaringBitmap annotatedRows;
  private final SortedMap<String, RoaringBitmap> rowSets = new TreeMap<>();
  private final @Nullable Difference difference;

  /** {@code previous} is any view of the same client's folders, or null. */
  public RecordView(RecordSource source, @Nullable RecordView previous) {
    this.source = source;
    state = source.state();
    outline = new FolderOutline(source);
    RoaringBitmap changedRows = previous == null ? null : findChangedRows(previous.state);
    RoaringBitmap scopeRows = source.scopeRows();
    if (scopeRows != null) {
      visibleRows = scopeRows;
    } else if (previous == null || changedRows == null) {
      visibleRows = selectShownRows(RoaringBitmap.bitmapOfRange(0, state.getRowCount()));
    } else {
      // A deleted directory is shown, and a cycle is cut, without a change of its own row.
      previous.state.layout.getAdoptedRowsByContainer().values().forEach(changedRows::or);
      state.layout.getAdoptedRowsByContainer().values().forEach(changedRows::or);
      visibleRows = RoaringBitmap.andNot(previous.visibleRows, changedRows);
      visibleRows.or(selectShownRows(changedRows));
    }
    annotatedRows = RoaringBitmap.and(findAnnotatedRows(), visibleRows);
    RoaringBitmap hiddenRows = findRows(state, state.annotations.getHiddenRecords());
    rowSets.putAll(outline.rowSets);
    rowSets.put("annotated", annotatedRows);
    rowSets.put("hidden", RoaringBitmap.and(hiddenRows, visibleRows));
    rowSets.put(
        "lost", RoaringBitmap.and(state.layout.getAdoptedRows(DiskLayout.LOST), visibleRows));
    rowSets.put("searchable", source.findMatches().apply(SEARCHABLE_RULE));
    rowSets.put(
        "directories", Bitmaps.intersectWords(visibleRows, state.getColumns()::getDirectoryWord));
    if (scopeRows != null) {
      rowSets.put("suffixed", selectSuffixedRows(scopeRows));
    }
    difference =
        previous == null || changedRows == null ? null : compareWith(previous, changedRows);
  }

  public TreeState getState() {
    return state;
  }

  public FolderOutline getOutline() {
    return outline;
  }

  public RoaringBitmap getVisibleRows() {
    return visibleRows;
  }

  /** Returns subsets of {@link #getVisibleRows} by name. */
  public SortedMap<String, RoaringBitmap> getRowSets() {
    return rowSets;
  }

  /** Returns null if anything may differ from the previous view. */
  public @Nullable Difference getDifference() {
    return difference;
  }

  /** Returns whether {@code row} has a conflict, or it or a copy was ever annotated. */
  public boolean isAnnotated(int row) {
    return annotatedRows.contains(row);
  }

  /** Returns the details of {@code row} by its ID, without its path and its copies. */
  public @Nullable EntryDetails findDetails(int row) {
    Entry entry = new EntryFactory(state).createEntry(new Location.OfRow("", row, false));
    return source.reader().findDetails(entry);
  }

  /** Returns the IDs of {@link EntryDetails#annotatedCopies}. */
  public List<Id> listAnnotatedCopies(int row) {
    CopyGroups groups = state.getCopyGroups();
    return IntStream.of(groups.getMembers(row))
        .filter(copy -> copy != row && groups.isAnnotated(copy))
        .limit(EntryDetails.MAX_ANNOTATED_COPIES)
        .filter(visibleRows::contains)
        .mapToObj(this::getId)
        .toList();
  }

  /** Returns the ID of the entity of {@code row}, or of the subject of a property. */
  public Id getId(int row) {
    return state.table.getRecordId(state.table.getRecord(row));
  }

  static RoaringBitmap findRows(TreeState state, RoaringBitmap records) {
    return RoaringBitmap.bitmapOfUnordered(
        records.stream().map(state.snapshot::findRow).filter(row -> row != NONE).toArray());
  }

  /** Returns null for a scope, which is derived anew, and after a change that affects all rows. */
  private @Nullable RoaringBitmap findChangedRows(TreeState old) {
    return source.scopeRows() == null
            && old.placementEpoch == state.placementEpoch
            && old.namespace.equals(state.namespace)
            && old.getZone().equals(state.getZone())
            && old.household.members().equals(state.household.members())
        ? ChangeFeed.findChangedRows(old.snapshot, state.snapshot)
        : null;
  }

  private RoaringBitmap selectShownRows(RoaringBitmap rows) {
    RoaringBitmapWriter<RoaringBitmap> shownRows = RoaringBitmapWriter.writer().get();
    rows.forEach((int row) -> {
      if (state.isShown(row)) {
        shownRows.add(row);
      }
    });
    return shownRows.get();
  }

  /** A limited client cannot derive these, because it may lack the other entry of a clash. */
  private RoaringBitmap selectSuffixedRows(RoaringBitmap rows) {
    CanonicalPaths paths = new CanonicalPaths(state, rows.toArray());
    return RoaringBitmap.bitmapOf(
        rows.stream()
            .filter(row -> !paths.getName(row).equals(Names.decodeName(state.table.readData(row))))
            .toArray());
  }

  private RoaringBitmap findAnnotatedRows() {
    RoaringBitmap rows = findRows(state, state.annotations.computeAllCandidates());
    rows.and(visibleRows); // A copy outside the scope must not show as an annotation.
    addCopies(rows);
    for (int row = state.snapshot.nextConflictedRow(0);
        row != NONE;
        row = state.snapshot.nextConflictedRow(row + 1)) {
      rows.add(row);
    }
    return rows;
  }

  private void addCopies(RoaringBitmap rows) {
    CopyGroups groups = state.getCopyGroups();
    groups.forEachGroupOf(
        RoaringBitmap.bitmapOf(rows.stream().filter(groups::isGrouped).toArray()), rows::add);
  }

  private Difference compareWith(RecordView old, RoaringBitmap changedRows) {
    RoaringBitmap knownRows = RoaringBitmap.or(old.visibleRows, visibleRows);
    RoaringBitmap derivedRows =
        RoaringBitmap.or(
            changedRows,
            state.getCopyGroups().findChangedRows(old.state.getCopyGroups().getVersion()));
    derivedRows.and(knownRows);
    addCopies(derivedRows);

    RoaringBitmap annotationRows = findEditedRows(changedRows);
    addCopies(annotationRows);
    annotationRows.or(derivedRows);
    if (!old.outline.folderStates.equals(outline.folderStates)) {
      annotationRows.or(outline.linkedRows);
    }
    annotationRows.and(annotatedRows);
    annotationRows.or(RoaringBitmap.xor(old.annotatedRows, annotatedRows));

    RoaringBitmap renamedRows = state.displayNames.getRenamedRows();
    RoaringBitmap namedRows = findRows(state, state.annotations.getCandidates(Fields.DISPLAY_NAME));
    derivedRows.or(RoaringBitmap.and(annotationRows, namedRows));
    derivedRows.or(RoaringBitmap.xor(old.state.displayNames.getRenamedRows(), renamedRows));
    Set<String> names = new HashSet<>(rowSets.keySet());
    names.addAll(old.rowSets.keySet());
    for (String name : names) {
      derivedRows.or(
          RoaringBitmap.xor(
              old.rowSets.getOrDefault(name, Bitmaps.EMPTY),
              rowSets.getOrDefault(name, Bitmaps.EMPTY)));
    }
    derivedRows.and(knownRows);
    return new Difference(derivedRows, annotationRows);
  }

  /** Returns the subjects of {@code changedRows}, and the entries that share their annotations. */
  private RoaringBitmap findEditedRows(RoaringBitmap changedRows) {
    RecordTable table = state.table;
    RoaringBitmap records = new RoaringBitmap();
    for (int row : changedRows) {
      if (table.getType(row) == RecordType.PROPERTY) {
        AnnotationIndex.addSubjects(table, row, table.getField(table.getRecord(row)), records);
      } else {
        records.add(table.getRecord(row));
      }
    }
    RoaringBitmap rows = findRows(state, records);
    Component.forEachComponent(
        state.snapshot,
        RoaringBitmap.and(records, state.annotations.getCandidates(Fields.EDGE_PREFIX)),
        component -> component.streamMemberRows().forEach(rows::add));
    return rows;
  }
}
