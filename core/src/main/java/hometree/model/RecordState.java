package hometree.model;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Everything a replica retains of one record. It depends only on the set of changes applied, not on
 * their order.
 *
 * @param leaves the revisions that nothing supersedes, greatest first; never empty
 * @param history the retained superseded revisions, greatest first
 */
public record RecordState(List<Revision> leaves, List<Revision> history) {
  public static final int MAX_DISK_ENTRY_HISTORY = 4;
  public static final int MAX_EDITED_HISTORY = 32;

  /** Returns the state of a record that has only {@code revision}. */
  public static RecordState of(Revision revision) {
    return new RecordState(List.of(revision), List.of());
  }

  /** Sorts both lists, removes duplicates and applies the history bound. */
  public static RecordState normalize(List<Revision> leaves, List<Revision> superseded) {
    List<Revision> sortedLeaves = sortDescending(leaves);
    int limit = getHistoryLimit(sortedLeaves.getFirst().body().type());
    List<Revision> history = new ArrayList<>();
    for (Revision revision : sortDescending(superseded)) {
      if (history.size() == limit || precedesCompactTombstone(revision, sortedLeaves)) {
        break;
      }
      history.add(revision);
      if (revision.body().isCompactTombstone()) {
        break;
      }
    }
    return new RecordState(sortedLeaves, history);
  }

  public static int getHistoryLimit(RecordType type) {
    return type.isDiskEntry() ? MAX_DISK_ENTRY_HISTORY : MAX_EDITED_HISTORY;
  }

  public Revision winner() {
    return leaves.getFirst();
  }

  public RecordKey key() {
    return winner().key();
  }

  /** Returns the leaves, and then the history. */
  public Stream<Revision> streamRevisions() {
    return Stream.concat(leaves.stream(), history.stream());
  }

  /** Returns the losing leaves whose body differs from the winner's, except markers. */
  public List<Revision> conflicts() {
    return leaves.stream()
        .filter(leaf -> !leaf.body().equals(winner().body()) && !leaf.body().isMarker())
        .toList();
  }

  /** Returns whether {@code isSeen} accepts every leaf, so that a merge would add nothing. */
  public boolean areLeavesSeen(Predicate<Id> isSeen) {
    for (int index = 0; index < leaves.size(); index++) {
      if (!isSeen.test(leaves.get(index).id())) {
        return false;
      }
    }
    return true;
  }

  /** Returns the state after {@code change}, whose parents must already have been applied. */
  public RecordState apply(Change change) {
    List<Revision> newLeaves = new ArrayList<>(List.of(change.revision()));
    List<Revision> superseded = new ArrayList<>(history);
    for (Revision leaf : leaves) {
      (change.parents().contains(leaf.id()) ? superseded : newLeaves).add(leaf);
    }
    return normalize(newLeaves, superseded);
  }

  /**
   * Joins this state with another replica's. A leaf survives if both sides have it as a leaf or the
   * opposite side has never seen it.
   *
   * @param seenLocally whether this replica has applied a revision
   * @param seenRemotely whether the replica that produced {@code remote} had applied a revision
   */
  public RecordState merge(
      RecordState remote, Predicate<Id> seenLocally, Predicate<Id> seenRemotely) {
    List<Revision> newLeaves = new ArrayList<>();
    List<Revision> superseded = new ArrayList<>(history);
    superseded.addAll(remote.history);
    for (Revision leaf : leaves) {
      boolean survives =
          remote.leaves.stream().anyMatch(other -> other.id().equals(leaf.id()))
              || !seenRemotely.test(leaf.id());
      (survives ? newLeaves : superseded).add(leaf);
    }
    for (Revision leaf : remote.leaves) {
      if (!seenLocally.test(leaf.id())) {
        newLeaves.add(leaf);
      }
    }
    return normalize(newLeaves, superseded);
  }

  private static boolean precedesCompactTombstone(Revision revision, List<Revision> leaves) {
    for (Revision leaf : leaves) {
      if (leaf.body().isCompactTombstone() && revision.compareTo(leaf) < 0) {
        return true;
      }
    }
    return false;
  }

  private static List<Revision> sortDescending(List<Revision> revisions) {
    if (revisions.size() < 2) {
      return revisions;
    }
    List<Revision> sorted = new ArrayList<>(revisions);
    sorted.sort(Comparator.reverseOrder());
    for (int i = sorted.size() - 1; i > 0; i--) {
      if (sorted.get(i).id().equals(sorted.get(i - 1).id())) {
        sorted.remove(i);
      }
    }
    return sorted;
  }
}
