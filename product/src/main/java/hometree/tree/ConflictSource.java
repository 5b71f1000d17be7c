package hometree.tree;

import static hometree.store.index.RecordTable.NONE;

import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.model.RecordType;
import hometree.store.index.RecordTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The records of one state that have open conflicts, ordered by ID and field. */
final class ConflictSource implements PageSource<Conflict> {
  private final TreeState state;
  private final RecordTable table;
  private final int[] rows;

  ConflictSource(TreeState state) {
    this.state = state;
    this.table = state.table;
    IntArrayList conflicted = new IntArrayList();
    for (int row = state.snapshot.nextConflictedRow(0);
        row != NONE;
        row = state.snapshot.nextConflictedRow(row + 1)) {
      if (Inspector.isVisibleField(getField(row)) && !isPassedOn(row)) {
        conflicted.add(row);
      }
    }
    conflicted.sort((int a, int b) -> {
      int order = getSubject(a).compareTo(getSubject(b));
      return order != 0 ? order : getField(a).compareTo(getField(b));
    });
    this.rows = conflicted.toIntArray();
  }

  @Override
  public int getSize() {
    return rows.length;
  }

  @Override
  public long getSizeInBytes() {
    return (long) rows.length * Integer.BYTES;
  }

  @Override
  public boolean isValidLastRow(int row) {
    return false;
  }

  @Override
  public Slice<Conflict> readSlice(int offset, int previousRow, int limit) {
    int[] page = Arrays.stream(rows).skip(offset).limit(limit).toArray();
    int[] entryRows =
        Arrays.stream(page)
            .map(row -> Identities.findDiskEntry(state, getSubject(row)))
            .filter(row -> row != NONE)
            .toArray();
    CanonicalPaths paths = new CanonicalPaths(state, entryRows);
    Inspector inspector = new Inspector(state);
    List<Conflict> conflicts = new ArrayList<>();
    for (int row : page) {
      RecordState record = new RecordState(table.readLeaves(row), List.of());
      conflicts.add(
          new Conflict(
              getSubject(row),
              findPath(getSubject(row), paths),
              inspector.describeRevision(record.winner()),
              inspector.describeRevisions(record.conflicts())));
    }
    return new Slice<>(conflicts, NONE);
  }

  /**
   * Returns whether {@code row} is an attribute of an alias whose target has that attribute too.
   * The target's host copies every value to it, so the conflict would be listed twice under one
   * path.
   */
  private boolean isPassedOn(int row) {
    if (table.getType(row) != RecordType.PROPERTY) {
      return false;
    }
    int entryRow = Identities.findDiskEntry(state, getSubject(row));
    return entryRow != NONE
        && !getSubject(entryRow).equals(getSubject(row))
        && state.snapshot.findWinner(new RecordKey(getSubject(entryRow), getField(row))) != null;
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
