package hometree.tree.records;

import static hometree.index.RecordTable.NONE;

import hometree.index.ChangeFeed;
import hometree.index.RecordTable;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordType;
import hometree.tree.Annotations;
import hometree.tree.Entry;
import hometree.tree.EntryDetails;
import hometree.tree.EntryFactory;
import hometree.tree.RecordSource;
import hometree.tree.copies.CopyGroups;
import hometree.tree.identity.AnnotationIndex;
import hometree.tree.identity.Component;
import hometree.tree.listing.Location;
import hometree.tree.listing.ShownRows;
import hometree.tree.listing.TreeState;
import hometree.tree.order.Bitmaps;
import hometree.tree.order.SharedBitmaps;
import hometree.tree.structure.DiskLayout;
import hometree.tree.view.Inspector;
import java.util.HashSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.RoaringBitmapWriter;

/**
 * The rows of one client's tree, the values that are derived for them, and the rows for which those
 * may differ from an earlier view. Immutable; callers must not modify a returned bitmap.
 */
public final class RecordView {
  /** The search whose matches are the set {@code searchable}. */
  public static final String SEARCHABLE_RULE = "name:* show:copies";

  /**
   * The rows, of either view, that may differ.
   *
   * @param derivedRows in their visibility, their row sets or their {@link DerivedValues}
   * @param annotationRows in {@link #findAnnotations} or {@link #listAnnotatedCopies}
   */
  public record Difference(RoaringBitmap derivedRows, RoaringBitmap annotationRows) {}

  final RecordSource source;
  private final TreeState state;
  private final FolderOutline outline;
  private final RoaringBitmap visibleRows;

  /** The visible rows that have or had an annotation, and their copies. */
  private final RoaringBitmap annotatedRows;

  private final RoaringBitmap conflictedRows = new RoaringBitmap();
  private final RoaringBitmap namedRows;
  private final SortedMap<String, RoaringBitmap> rowSets = new TreeMap<>();

  /** Null for the whole tree. */
  final @Nullable ScopeFacts scopeFacts;

  private final @Nullable Difference difference;

  /** {@code previous} is any view of the same client's folders, or null. */
  public RecordView(RecordSource source, @Nullable RecordView previous) {
    this.source = source;
    state = source.state();
    outline = new FolderOutline(source);
    RoaringBitmap changedRows = previous == null ? null : findChangedRows(previous);
    RecordView base = changedRows == null ? null : previous;
    RoaringBitmap scopeRows = source.scopeRows();
    if (scopeRows != null) {
      visibleRows = scopeRows;
    } else if (base == null || changedRows == null) {
      visibleRows = ShownRows.listRows(state);
    } else {
      visibleRows =
          SharedBitmaps.unite(
              SharedBitmaps.subtract(base.visibleRows, changedRows), selectShownRows(changedRows));
    }
    scopeFacts =
        scopeRows == null
            ? null
            : new ScopeFacts(state, scopeRows, base == null ? null : base.scopeFacts, changedRows);
    for (int row = state.snapshot.nextConflictedRow(0);
        row != NONE;
        row = state.snapshot.nextConflictedRow(row + 1)) {
      conflictedRows.add(row);
    }
    namedRows = state.findRows(state.annotations.getCandidates(Fields.DISPLAY_NAME));
    addRowSets();
    if (base == null || changedRows == null) {
      annotatedRows = state.findRows(state.annotations.computeAllCandidates());
      annotatedRows.and(visibleRows); // A copy outside the scope must not show as an annotation.
      state.addCopies(annotatedRows);
      annotatedRows.and(visibleRows);
      difference = null;
    } else {
      RoaringBitmap regroupedRows = findRegroupedRows(base, changedRows);
      RoaringBitmap editedRows = RoaringBitmap.or(findEditedRows(changedRows), regroupedRows);
      state.addCopies(editedRows);
      annotatedRows = updateAnnotatedRows(base, editedRows);
      difference = compareWith(base, regroupedRows, editedRows);
    }
  }

  public TreeState getState() {
    return state;
  }

  public boolean isScoped() {
    return scopeFacts != null;
  }

  public FolderOutline getOutline() {
    return outline;
  }

  public RoaringBitmap getVisibleRows() {
    return visibleRows;
  }

  /** Returns sets by name, of which only the visible rows count. */
  public SortedMap<String, RoaringBitmap> getRowSets() {
    return rowSets;
  }

  /** Returns null if anything may differ from the previous view. */
  public @Nullable Difference getDifference() {
    return difference;
  }

  /** Returns those of {@code rows} that have a conflict, or whose copies were ever annotated. */
  public RoaringBitmap selectAnnotatedRows(RoaringBitmap rows) {
    return selectMembers(rows, annotatedRows, conflictedRows);
  }

  /** Returns at least the rows whose component has a display name. */
  public RoaringBitmap getNamedRows() {
    return namedRows;
  }

  /** Visits the winner of each property of the entry {@code row}. */
  public void forEachPropertyRevision(int row, Consumer<Id> action) {
    state.snapshot.forEachProperty(
        state.table.getRecord(row),
        propertyRow -> action.accept(state.table.getRevisionId(propertyRow)));
  }

  /** The history may lack the revisions of the entry {@code row} itself. */
  public @Nullable Annotations findAnnotations(int row) {
    if (!isScoped()) {
      return new Inspector(state).describeAnnotations(row);
    }
    Entry entry = new EntryFactory(state).createEntry(new Location.OfRow("", row, false));
    EntryDetails details = source.reader().findDetails(entry);
    return details == null ? null : Annotations.ofDetails(details);
  }

  /** Returns the first rows of {@link EntryDetails#annotatedCopies}. */
  public int[] listAnnotatedCopies(int row) {
    CopyGroups groups = state.getCopyGroups();
    return !groups.isGrouped(row)
        ? new int[0]
        : IntStream.of(groups.getMembers(row))
            .filter(copy -> copy != row && groups.isAnnotated(copy))
            .limit(EntryDetails.MAX_ANNOTATED_COPIES)
            .filter(visibleRows::contains)
            .toArray();
  }

  /** Returns the ID of the entity of {@code row}, or of the subject of a property. */
  public Id getId(int row) {
    return state.table.getRecordId(state.table.getRecord(row));
  }

  private void addRowSets() {
    rowSets.putAll(outline.rowSets);
    rowSets.put("searchable", source.findMatches().apply(SEARCHABLE_RULE));
    rowSets.put(
        "directories", Bitmaps.intersectWords(visibleRows, state.getColumns()::getDirectoryWord));
    // A block has only visible rows, so these sets may have others too.
    rowSets.put("hidden", state.findRows(state.annotations.getHiddenRecords()));
    rowSets.put("lost", state.layout.getAdoptedRows(DiskLayout.LOST));
    rowSets.put("clutter", state.getClutter().getRows());
    if (scopeFacts != null) {
      rowSets.put("suffixed", scopeFacts.suffixedRows);
    }
  }

  /**
   * Returns the rows that are new, replaced, or may have changed their visibility since {@code
   * previous}; null after a change that can affect any row.
   */
  private @Nullable RoaringBitmap findChangedRows(RecordView previous) {
    TreeState old = previous.state;
    RoaringBitmap rows =
        old.placementEpoch == state.placementEpoch
                && old.namespace.equals(state.namespace)
                && old.getZone().equals(state.getZone())
                && old.household.members().equals(state.household.members())
            ? ChangeFeed.findChangedRows(old.snapshot, state.snapshot)
            : null;
    if (rows == null) {
      return null;
    }
    // A deleted directory is shown, and a cycle is cut, without a change of its own row.
    old.layout.getAdoptedRowsByContainer().values().forEach(rows::or);
    state.layout.getAdoptedRowsByContainer().values().forEach(rows::or);
    RoaringBitmap scopeRows = source.scopeRows();
    if (scopeRows == null) {
      return rows;
    }
    rows.or(RoaringBitmap.xor(previous.visibleRows, scopeRows));
    // A directory decides which ancestors of other rows are in the scope.
    boolean hasMovedDirectory =
        rows.stream()
            .anyMatch(
                row -> row < old.getRowCount() && state.table.getType(row) == RecordType.DIRECTORY);
    return hasMovedDirectory ? null : rows;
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

  /** Returns {@code changedRows} and the rows whose group of copies has changed. */
  private RoaringBitmap findRegroupedRows(RecordView old, RoaringBitmap changedRows) {
    return RoaringBitmap.or(
        state.addCopies(changedRows.clone()),
        state.loadRegroupedRows(old.state.getCopyGroups().getVersion()));
  }

  /** {@code editedRows} has whole groups of copies. */
  private RoaringBitmap updateAnnotatedRows(RecordView old, RoaringBitmap editedRows) {
    RoaringBitmap rows =
        RoaringBitmap.bitmapOf(
            RoaringBitmap.and(editedRows, visibleRows).stream()
                .filter(row -> state.annotations.isCandidate(state.table.getRecord(row)))
                .toArray());
    state.addCopies(rows);
    rows.and(visibleRows);
    return SharedBitmaps.unite(SharedBitmaps.subtract(old.annotatedRows, editedRows), rows);
  }

  private Difference compareWith(
      RecordView old, RoaringBitmap regroupedRows, RoaringBitmap editedRows) {
    RoaringBitmap annotationRows = editedRows.clone();
    if (!old.outline.folderStates.equals(outline.folderStates)) {
      annotationRows.or(outline.linkedRows);
    }
    RoaringBitmap derivedRows =
        RoaringBitmap.or(regroupedRows, RoaringBitmap.and(editedRows, namedRows));
    addDifferences(
        old.state.displayNames.getRenamedRows(), state.displayNames.getRenamedRows(), derivedRows);
    if (scopeFacts != null && old.scopeFacts != null && !scopeFacts.hasSameStems(old.scopeFacts)) {
      derivedRows.or(visibleRows);
    }
    Set<String> names = new HashSet<>(rowSets.keySet());
    names.addAll(old.rowSets.keySet());
    for (String name : names) {
      addDifferences(
          old.rowSets.getOrDefault(name, Bitmaps.EMPTY),
          rowSets.getOrDefault(name, Bitmaps.EMPTY),
          derivedRows);
    }
    return new Difference(
        selectMembers(derivedRows, old.visibleRows, visibleRows),
        selectMembers(
            annotationRows, old.annotatedRows, annotatedRows, old.conflictedRows, conflictedRows));
  }

  private static void addDifferences(RoaringBitmap old, RoaringBitmap rows, RoaringBitmap target) {
    target.or(SharedBitmaps.subtract(old, rows));
    target.or(SharedBitmaps.subtract(rows, old));
  }

  /** Returns those of {@code rows} that are in any of {@code sets}. */
  private static RoaringBitmap selectMembers(RoaringBitmap rows, RoaringBitmap... sets) {
    return RoaringBitmap.or(Stream.of(sets).map(set -> RoaringBitmap.and(rows, set)).iterator());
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
    RoaringBitmap rows = state.findRows(records);
    Component.forEachComponent(
        state.snapshot,
        RoaringBitmap.and(records, state.annotations.getCandidates(Fields.EDGE_PREFIX)),
        component -> component.streamMemberRows().forEach(rows::add));
    return rows;
  }
}
