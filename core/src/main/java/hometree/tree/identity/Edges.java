package hometree.tree.identity;

import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.replica.Transaction;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes edges. An edge has two halves, one property on each endpoint, so that either endpoint
 * finds the other without an index. It holds while both have a value and neither has a rejection as
 * a leaf. A scanner may withdraw a provisional edge, which unlike a rejection forbids no later one.
 */
public final class Edges {
  /** The value of an alias whose annotations were not copied; that of version 0.1.0 is empty. */
  private static final byte[] DUPLICATE_ALIAS_DATA = {1};

  /** The value of the target's half of a provisional edge, and of both halves of a withdrawal. */
  private static final byte[] PROVISIONAL_DATA = {1};

  /** The size of a rejection that follows {@link EditOrigins#markAssigned}; 0 before 0.5.0. */
  static final long MARKING_REJECTION_SIZE = 1;

  /** An entry, with the size and mtime that it had when it was matched. */
  public record Endpoint(Id id, long size, long modifiedMillis) {
    private Body createHalf(byte[] data, Id revision) {
      return new Body(
          RecordType.PROPERTY, false, id, data, size, modifiedMillis, Body.NO_DATE, revision);
    }
  }

  private Edges() {}

  /**
   * Returns whether a scanner may connect two disk entries. It may not if they are connected
   * already, a person has detached their components, either is an alias of version 0.1.0, or the
   * result would exceed {@link Component#MAX_MEMBERS}.
   */
  public static boolean canConnect(ReplicaSnapshot snapshot, Id first, Id second) {
    Component firstComponent = Component.of(snapshot, first);
    Component secondComponent = Component.of(snapshot, second);
    // An entry that the current transaction creates is not in the snapshot yet.
    int memberCount =
        Math.max(1, firstComponent.getMemberCount())
            + Math.max(1, secondComponent.getMemberCount());
    return !first.equals(second)
        && !firstComponent.containsMember(second)
        && !firstComponent.isDetachedFrom(secondComponent)
        && memberCount <= Component.MAX_MEMBERS
        && !isLegacyAlias(snapshot, first)
        && !isLegacyAlias(snapshot, second);
  }

  /** Writes an edge for a scanner, if {@link #canConnect}, and returns whether it did. */
  public static boolean connectEntries(Transaction transaction, Id first, Id second) {
    return connectEntries(transaction, first, second, createBody(second), createBody(first));
  }

  /**
   * As {@link #connectEntries}, for a match that later evidence can refute. Each half records the
   * size and mtime of the other endpoint, and the target's half {@code sourceRevision} too.
   */
  public static boolean connectProvisionally(
      Transaction transaction, Endpoint source, Id sourceRevision, Endpoint target) {
    return connectEntries(
        transaction,
        source.id(),
        target.id(),
        target.createHalf(new byte[0], Id.NONE),
        source.createHalf(PROVISIONAL_DATA, sourceRevision));
  }

  /**
   * Replaces the provisional edge from {@code formerSource} to {@code target} with one from {@code
   * source}, if they are still in one component. That component keeps its members.
   */
  public static void replaceSource(
      Transaction transaction,
      Id formerSource,
      Endpoint source,
      Id sourceRevision,
      Endpoint target) {
    Component component = Component.of(transaction.getSnapshot(), target.id());
    if (component.containsMember(source.id())
        && component.listNeighbors(target.id()).equals(List.of(formerSource))
        && transaction.findState(createKey(target.id(), source.id())) == null) {
      transaction.putResolved(
          createKey(source.id(), target.id()), target.createHalf(new byte[0], Id.NONE));
      transaction.putResolved(
          createKey(target.id(), source.id()), source.createHalf(PROVISIONAL_DATA, sourceRevision));
      withdrawEdge(transaction, formerSource, target.id());
    }
  }

  /** Returns {@code entry} as it was when it got its provisional edge to {@code neighbor}. */
  public static Endpoint readEndpoint(ReplicaSnapshot snapshot, Id entry, Id neighbor) {
    Body half = Objects.requireNonNull(snapshot.findWinner(createKey(neighbor, entry))).body();
    return new Endpoint(entry, half.size(), half.modifiedMillis());
  }

  private static boolean connectEntries(
      Transaction transaction, Id first, Id second, Body firstHalf, Body secondHalf) {
    // A single half remains if the batch with the other one was lost.
    List<RecordState> halves =
        Stream.of(createKey(first, second), createKey(second, first))
            .map(transaction::findState)
            .filter(Objects::nonNull)
            .toList();
    if (halves.stream().filter(half -> hasValue(half.leaves())).count() == 2
        || halves.stream().anyMatch(half -> hasRejection(half.leaves()))
        || !canConnect(transaction.getSnapshot(), first, second)) {
      return false;
    }
    transaction.putResolved(createKey(first, second), firstHalf);
    transaction.putResolved(createKey(second, first), secondHalf);
    return true;
  }

  public static boolean isProvisionalEdge(ReplicaSnapshot snapshot, Id source, Id target) {
    RecordState half = snapshot.findState(createKey(target, source));
    return half != null && isProvisional(half.leaves());
  }

  /** Removes the edge from {@code source} to {@code target} if it is still provisional. */
  public static void withdrawEdge(Transaction transaction, Id source, Id target) {
    RecordState half = transaction.findState(createKey(target, source));
    if (half != null && isProvisional(half.leaves())) {
      transaction.putResolved(createKey(source, target), createProvisionalBody(target).asDeleted());
      transaction.putResolved(createKey(target, source), createProvisionalBody(source).asDeleted());
    }
  }

  /**
   * Redirects {@code dropped} to {@code kept}, the other ID that a fork gave to one entry. A fork
   * can double a whole volume, so only an entry with annotations or edges gets an edge too.
   */
  public static void mergeDuplicate(Transaction transaction, Id dropped, Id kept) {
    Component component = Component.of(transaction.getSnapshot(), dropped);
    if (component.getMemberCount() > 1 || component.isAnnotated()) {
      connectEntries(transaction, dropped, kept);
    }
    transaction.putResolved(
        new RecordKey(dropped, Fields.ALIAS),
        Body.of(RecordType.PROPERTY, kept, DUPLICATE_ALIAS_DATA));
  }

  /** Writes an edge for a person. It supersedes an earlier rejection. */
  public static void writeEdge(Transaction transaction, Id first, Id second) {
    transaction.putResolved(createKey(first, second), createBody(second));
    transaction.putResolved(createKey(second, first), createBody(first));
  }

  /** Removes an edge, and keeps every scanner from connecting the two components again. */
  public static void rejectEdge(Transaction transaction, Id first, Id second) {
    transaction.putResolved(createKey(first, second), createRejection(second));
    transaction.putResolved(createKey(second, first), createRejection(first));
  }

  /** Returns the entry to which an alias redirects {@code id}, or null. */
  public static @Nullable Id findAliasTarget(ReplicaSnapshot snapshot, Id id) {
    Revision alias = snapshot.findWinner(new RecordKey(id, Fields.ALIAS));
    return alias == null || alias.body().deleted() ? null : alias.body().parent();
  }

  /** Returns whether a person has rejected the half that has {@code leaves}. */
  static boolean hasRejection(List<Revision> leaves) {
    return leaves.stream().anyMatch(leaf -> leaf.body().deleted() && !hasProvisionalData(leaf));
  }

  /** An edge prevails over a concurrent withdrawal. */
  static boolean hasValue(List<Revision> leaves) {
    return leaves.stream().anyMatch(leaf -> !leaf.body().deleted());
  }

  /** Returns whether {@code leaves} are those of the target's half of a provisional edge. */
  static boolean isProvisional(List<Revision> leaves) {
    return hasValue(leaves) && leaves.stream().allMatch(Edges::hasProvisionalData);
  }

  static RecordKey createKey(Id from, Id to) {
    return new RecordKey(from, Fields.EDGE_PREFIX + to);
  }

  private static boolean isLegacyAlias(ReplicaSnapshot snapshot, Id id) {
    Revision alias = snapshot.findWinner(new RecordKey(id, Fields.ALIAS));
    return alias != null && !alias.body().deleted() && alias.body().data().length == 0;
  }

  private static boolean hasProvisionalData(Revision leaf) {
    return leaf.body().data().length > 0;
  }

  private static Body createRejection(Id neighbor) {
    return new Endpoint(neighbor, MARKING_REJECTION_SIZE, 0)
        .createHalf(new byte[0], Id.NONE)
        .asDeleted();
  }

  private static Body createProvisionalBody(Id neighbor) {
    return Body.of(RecordType.PROPERTY, neighbor, PROVISIONAL_DATA);
  }

  private static Body createBody(Id neighbor) {
    return Body.of(RecordType.PROPERTY, neighbor, new byte[0]);
  }
}
