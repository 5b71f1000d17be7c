package hometree.tree.view;

import static hometree.index.RecordTable.NONE;

import hometree.codec.BodyCodec;
import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.model.Revision;
import hometree.runtime.ResourceBudget;
import hometree.tree.Conflict;
import hometree.tree.column.Names;
import hometree.tree.identity.Anchor;
import hometree.tree.identity.Component;
import hometree.tree.listing.CanonicalPaths;
import hometree.tree.listing.Location;
import hometree.tree.listing.TreeState;
import hometree.tree.page.PageSource;
import hometree.tree.page.RowListSource;
import hometree.tree.structure.FolderRecord;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** The records of one state that have open conflicts, ordered by ID and field. */
public final class Conflicts {
  /** Covers the arrays of the sort, and the filter of duplicates. */
  private static final long BYTES_PER_CONFLICT = 48;

  private final TreeState state;
  private final RecordTable table;
  private final boolean isForGuest;

  Conflicts(TreeState state, boolean isForGuest) {
    this.isForGuest = isForGuest;
    this.state = state;
    this.table = state.table;
  }

  PageSource<Conflict> openSource() {
    long conflictCount =
        state.annotations.getConflictedMembers().getLongCardinality()
            + IntStream.iterate(
                    state.snapshot.nextConflictedRow(0),
                    row -> row != NONE,
                    row -> state.snapshot.nextConflictedRow(row + 1))
                .count();
    return new RowListSource<>(
        ResourceBudget.PROCESS
            .getReportPool()
            .computeResult(BYTES_PER_CONFLICT * conflictCount, this::sortConflictedRows),
        this::describeConflicts);
  }

  private int[] sortConflictedRows() {
    IntArrayList conflicted = findConflictedRows(state, isForGuest, _ -> true);
    conflicted.sort((int a, int b) -> {
      int order = getSubject(a).compareTo(getSubject(b));
      return order != 0 ? order : getField(a).compareTo(getField(b));
    });
    return conflicted.toIntArray();
  }

  /** Returns the record with the winner of the conflict that has {@code revision} as a leaf. */
  public static @Nullable RecordKey findRecord(TreeState state, Id revision) {
    int[] rows = findRowsWithLeaf(state, /* isForGuest= */ false, revision);
    return rows.length == 0 ? null : readConflict(state, rows[0]).key();
  }

  /** Returns the conflict that has {@code revision} as a leaf, if there is one. */
  PageSource<Conflict> openSource(Id revision) {
    return new RowListSource<>(
        findRowsWithLeaf(state, isForGuest, revision), this::describeConflicts);
  }

  private static int[] findRowsWithLeaf(TreeState state, boolean isForGuest, Id revision) {
    Predicate<List<Revision>> hasLeaf =
        leaves -> leaves.stream().anyMatch(leaf -> leaf.id().equals(revision));
    return findConflictedRows(state, isForGuest, row -> hasLeaf.test(state.table.readLeaves(row)))
        .intStream()
        .filter(row -> hasLeaf.test(readConflict(state, row).leaves()))
        .limit(1)
        .toArray();
  }

  private List<Conflict> describeConflicts(int[] page) {
    int[] entryRows =
        Arrays.stream(page)
            .map(row -> Identities.findDiskEntry(state, getSubject(row)))
            .filter(row -> row != NONE)
            .toArray();
    CanonicalPaths paths = new CanonicalPaths(state, entryRows);
    Inspector inspector = new Inspector(state);
    List<Conflict> conflicts = new ArrayList<>();
    for (int row : page) {
      RecordState record = readConflict(state, row);
      int entryRow = Identities.findDiskEntry(state, getSubject(row));
      String path = findPath(getSubject(row), paths);
      conflicts.add(
          new Conflict(
              getSubject(entryRow == NONE || record.key().isEntity() ? row : entryRow),
              path,
              path != null
                  ? path.substring(path.lastIndexOf('/') + 1)
                  : findLastName(getSubject(row)),
              inspector.describeRevision(record.winner()),
              inspector.describeRevisions(record.conflicts())));
    }
    return conflicts;
  }

  /**
   * Returns the row of the winner of each conflict. It may omit those of an entry's annotations if
   * {@code isRelevant} accepts none of their rows.
   */
  private static IntArrayList findConflictedRows(
      TreeState state, boolean isForGuest, IntPredicate isRelevant) {
    ReplicaSnapshot snapshot = state.snapshot;
    IntArrayList conflicted = new IntArrayList();
    RoaringBitmap entries = state.annotations.getConflictedMembers().clone();
    for (int row = snapshot.nextConflictedRow(0);
        row != NONE;
        row = snapshot.nextConflictedRow(row + 1)) {
      String field = state.table.getField(state.table.getRecord(row));
      if (Fields.isAnnotation(field)) {
        // What an alias has not passed on is listed as missing instead.
        if (isRelevant.test(row) && !Identities.isAlias(state, state.table.getParentRecord(row))) {
          entries.add(state.table.getParentRecord(row));
        }
      } else if (Fields.isVisible(field) && !state.isWithheld(row, isForGuest)) {
        conflicted.add(row);
      }
    }
    Predicate<RecordState> mayHaveDuplicate =
        MergedConflicts.createDuplicateFilter(
            state, conflicted.intStream().mapToObj(state.table::readState));
    conflicted.removeIf((int row) -> !isListed(state, readConflict(state, row), mayHaveDuplicate));
    Component.forEachComponent(
        snapshot,
        entries,
        component ->
            component.readAnnotations().values().stream()
                .filter(annotation ->
                    !annotation.conflicts().isEmpty() && !state.isWithheld(component, isForGuest))
                .forEach(annotation -> conflicted.add(snapshot.findRow(annotation.key()))));
    return conflicted;
  }

  private static boolean isListed(
      TreeState state, RecordState record, Predicate<RecordState> mayHaveDuplicate) {
    return !record.conflicts().isEmpty()
        && (!mayHaveDuplicate.test(record)
            || MergedConflicts.listDuplicates(state, record).stream()
                .allMatch(other -> record.key().subject().compareTo(other.key().subject()) < 0));
  }

  private static RecordState readConflict(TreeState state, int row) {
    RecordTable table = state.table;
    String field = table.getField(table.getRecord(row));
    return Fields.isAnnotation(field)
        ? Objects.requireNonNull(
            Component.ofRecord(state.snapshot, table.getParentRecord(row))
                .readAnnotations()
                .get(field))
        : state.snapshot.omitSupersededLeaves(table.readState(row));
  }

  /** Returns the name of an entity that the tree does not show, or null if no record retains it. */
  private @Nullable String findLastName(Id id) {
    RecordState entity = id.isNone() ? null : state.snapshot.findState(RecordKey.ofEntity(id));
    for (Revision leaf : entity == null ? List.<Revision>of() : entity.leaves()) {
      Body body = leaf.body();
      if (!body.deleted()) {
        return switch (body.type()) {
          case FOLDER -> BodyCodec.decodeFolder(body).name();
          case VOLUME -> BodyCodec.decodeVolume(body).name();
          default -> Names.decodeName(body.data());
        };
      }
    }
    if (state.folders.records.contains(table.findRecord(id))) {
      return FolderRecord.decodeUnparsed(state.snapshot, id).folder().name();
    }
    Anchor anchor = Anchor.findLatest(state.snapshot, id);
    return anchor == null ? null : Names.decodeName(anchor.getName());
  }

  private @Nullable String findPath(Id id, CanonicalPaths paths) {
    return switch (Identities.findLocation(state, id)) {
      case null -> null;
      case Location.OfRow entry -> paths.getPath(entry.row());
      case Location other -> CanonicalPaths.getPath(state, other);
    };
  }

  private Id getSubject(int row) {
    return table.getRecordId(table.getRecord(row));
  }

  private String getField(int row) {
    return table.getField(table.getRecord(row));
  }
}
