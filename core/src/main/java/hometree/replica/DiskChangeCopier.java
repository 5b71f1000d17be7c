package hometree.replica;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.model.RecordType;
import hometree.model.Revision;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Copies a scanner's orphaned changes of disk entries within one transaction of a {@link Salvager}.
 * A change that contradicts the tree has depended on a destroyed one, and is left to the next scan.
 */
final class DiskChangeCopier {
  private final Transaction transaction;
  private final UnaryOperator<Id> translate;
  private final Predicate<Id> isMissing;

  /** By directory: its live entries by name, with the changes of the transaction. */
  private final Map<Id, Map<ByteBuffer, Id>> entriesByDirectory = new HashMap<>();

  /** {@code translate} returns the copy of a revision, or the revision itself if it has none. */
  DiskChangeCopier(Transaction transaction, UnaryOperator<Id> translate, Predicate<Id> isMissing) {
    this.transaction = transaction;
    this.translate = translate;
    this.isMissing = isMissing;
  }

  /**
   * Returns the ID of the copy of {@code revision}, or null. A missing entry is created.
   *
   * @param changedLater the entries that later changes of the batch may move out of the way
   */
  @Nullable Id copyRevision(Revision revision, Set<Id> changedLater) {
    Id entry = translate.apply(revision.key().subject());
    Body body = translateBody(revision.body());
    Revision current = findWinner(entry);
    if (isMissing.test(body.parent())
        || (current == null ? body.deleted() : current.timestamp() > revision.timestamp())
        || !(body.deleted()
            ? body.type() != RecordType.DIRECTORY
                || changedLater.containsAll(getEntries(entry).values())
            : canHoldEntry(entry, body, changedLater))) {
      return null;
    }
    Id copy;
    if (current == null) {
      entry = transaction.getNextId();
      copy =
          transaction.putSalvaged(RecordKey.ofEntity(entry), body, revision.timestamp(), List.of());
    } else {
      RecordState state = transaction.findState(current.key());
      List<Id> leaves =
          state == null ? List.of() : state.leaves().stream().map(Revision::id).toList();
      copy = transaction.putWithTimestamp(current.key(), body, leaves, revision.timestamp());
      if (!current.body().deleted()) {
        getEntries(current.body().parent()).remove(ByteBuffer.wrap(current.body().data()), entry);
      }
    }
    if (!body.deleted()) {
      getEntries(body.parent()).put(ByteBuffer.wrap(body.data()), entry);
    }
    return copy;
  }

  private Body translateBody(Body body) {
    Id version = translate.apply(body.contentVersion());
    return new Body(
        body.type(),
        body.deleted(),
        translate.apply(body.parent()),
        body.data(),
        body.size(),
        body.modifiedMillis(),
        body.takenSeconds(),
        isMissing.test(version) ? Id.NONE : version);
  }

  /** Returns whether the name is free, and the parent is live and not within {@code entry}. */
  private boolean canHoldEntry(Id entry, Body body, Set<Id> changedLater) {
    Id occupant = getEntries(body.parent()).get(ByteBuffer.wrap(body.data()));
    if (occupant != null && !occupant.equals(entry) && !changedLater.contains(occupant)) {
      return false;
    }
    Revision ancestor = findWinner(body.parent());
    if (ancestor != null && ancestor.body().deleted()) {
      return false;
    }
    Set<Id> visited = new HashSet<>(Set.of(entry));
    while (body.type() == RecordType.DIRECTORY && ancestor != null) {
      if (!visited.add(ancestor.key().subject())) {
        return false;
      }
      ancestor = findWinner(ancestor.body().parent());
    }
    return true;
  }

  private @Nullable Revision findWinner(Id entry) {
    RecordState state =
        entry.isNone() || isMissing.test(entry)
            ? null
            : transaction.findState(RecordKey.ofEntity(entry));
    return state == null ? null : state.winner();
  }

  private Map<ByteBuffer, Id> getEntries(Id directory) {
    return entriesByDirectory.computeIfAbsent(directory, this::readEntries);
  }

  private Map<ByteBuffer, Id> readEntries(Id directory) {
    ReplicaSnapshot snapshot = transaction.getSnapshot();
    RecordTable table = snapshot.getTable();
    Map<ByteBuffer, Id> entries = new HashMap<>();
    if (!directory.isNone() && snapshot.covers(directory)) {
      snapshot.forEachChild(
          table.findRecord(directory),
          row -> {
            if (table.getType(row).isDiskEntry() && !table.isDeleted(row)) {
              Revision child = table.readWinner(row);
              entries.put(ByteBuffer.wrap(child.body().data()), child.key().subject());
            }
          });
    }
    return entries;
  }
}
