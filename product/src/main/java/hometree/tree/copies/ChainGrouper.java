package hometree.tree.copies;

import static hometree.store.index.RecordTable.NONE;

import hometree.model.RecordType;
import hometree.store.index.RecordTable;
import hometree.store.index.ReplicaSnapshot;
import hometree.tree.copies.GroupingContext.Holder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Splits chains of fingerprints into the groups of one snapshot. Not thread-safe. */
final class ChainGrouper {
  private static final int CACHED_CONTAINERS = 256;

  private final FingerprintChains chains;
  private final GroupWriter writer;
  private final ReplicaSnapshot snapshot;
  private final RecordTable table;
  private final List<GroupMember> members = new ArrayList<>();

  // A direct-mapped cache: consecutive chains mostly have their files in the same directories.
  private final int[] cachedContainers = new int[CACHED_CONTAINERS];
  private final @Nullable Holder[] cachedHolders = new Holder[CACHED_CONTAINERS];

  ChainGrouper(FingerprintChains chains, GroupWriter writer) {
    this.chains = chains;
    this.writer = writer;
    this.snapshot = writer.context.snapshot;
    this.table = snapshot.getTable();
    Arrays.fill(cachedContainers, NONE);
  }

  /** Writes the groups of the chain from {@code head}, single files included. */
  void regroupChain(int head) {
    members.clear();
    for (int node = head; node != NONE; node = chains.getPreviousNode(node)) {
      int propertyRow = chains.getRow(node);
      if (snapshot.isLive(propertyRow)) {
        addMember(snapshot.findRow(table.getParentRecord(propertyRow)));
      }
    }
    members.sort(this::comparePreference);
    splitMembers(members, ChainGrouper::compareSamples, this::splitByDigest);
  }

  private void addMember(int row) {
    if (row == NONE || !snapshot.isLive(row) || table.getType(row) != RecordType.FILE) {
      return;
    }
    Fingerprint fingerprint = Fingerprint.findCurrent(snapshot, row);
    Holder holder = findHolder(table.getParentRecord(row));
    if (fingerprint != null && holder != null) {
      members.add(
          new GroupMember(
              row, table.getSize(row), fingerprint, holder, writer.context.rankAnnotations(row)));
    }
  }

  private @Nullable Holder findHolder(int container) {
    int slot = container % CACHED_CONTAINERS;
    if (cachedContainers[slot] != container) {
      cachedContainers[slot] = container;
      cachedHolders[slot] = writer.context.findHolder(container);
    }
    return cachedHolders[slot];
  }

  /** Once two digests disagree, the samples prove nothing, so files without a digest are single. */
  private void splitByDigest(List<GroupMember> equal) {
    if (!hasDistinctDigests(equal)) {
      writer.writeGroup(equal, false);
      return;
    }
    splitMembers(
        new ArrayList<>(equal),
        (left, right) ->
            left.fingerprint().hasDigest() || right.fingerprint().hasDigest()
                ? Arrays.compare(left.fingerprint().digest(), right.fingerprint().digest())
                : Integer.compare(left.row(), right.row()),
        group -> writer.writeGroup(group, !group.getFirst().fingerprint().hasDigest()));
  }

  private static boolean hasDistinctDigests(List<GroupMember> equal) {
    Fingerprint previous = null;
    for (GroupMember member : equal) {
      if (member.fingerprint().hasDigest()) {
        if (previous != null && !previous.isConfirmedBy(member.fingerprint())) {
          return true;
        }
        previous = member.fingerprint();
      }
    }
    return false;
  }

  /** Sorts {@code list} stably, and visits each run of members that {@code order} finds equal. */
  private static void splitMembers(
      List<GroupMember> list, Comparator<GroupMember> order, Consumer<List<GroupMember>> action) {
    list.sort(order);
    for (int start = 0, end = 1; start < list.size(); end++) {
      if (end == list.size() || order.compare(list.get(start), list.get(end)) != 0) {
        action.accept(end - start == list.size() ? list : list.subList(start, end));
        start = end;
      }
    }
  }

  private static int compareSamples(GroupMember left, GroupMember right) {
    int order = Long.compare(left.size(), right.size());
    return order != 0
        ? order
        : Long.compare(left.fingerprint().sampleHash(), right.fingerprint().sampleHash());
  }

  /**
   * Prefers the file that people have worked with, and then the probable original: copying can only
   * add to an mtime, and mostly to a name.
   */
  private int comparePreference(GroupMember left, GroupMember right) {
    int order = Boolean.compare(right.holder().isActive(), left.holder().isActive());
    if (order == 0) {
      order = Integer.compare(right.annotationRank(), left.annotationRank());
    }
    if (order == 0) {
      order = Long.compare(getModifiedStep(left.row()), getModifiedStep(right.row()));
    }
    if (order == 0) {
      order = Integer.compare(table.getDataLength(left.row()), table.getDataLength(right.row()));
    }
    return order != 0
        ? order
        : table
            .getRecordId(table.getRecord(left.row()))
            .compareTo(table.getRecordId(table.getRecord(right.row())));
  }

  private long getModifiedStep(int row) {
    return CopyCandidates.roundModifiedTime(table.getModifiedMillis(row));
  }
}
