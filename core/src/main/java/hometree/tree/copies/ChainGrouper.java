package hometree.tree.copies;

import static hometree.index.RecordTable.NONE;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Id;
import hometree.model.RecordType;
import hometree.tree.copies.GroupingContext.Holder;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Splits chains of fingerprints into the groups of one snapshot. Not thread-safe. Each column is
 * read once for many chains, so that the cache misses of scattered rows overlap.
 */
final class ChainGrouper {
  private final FingerprintChains chains;
  private final GroupingContext context;
  private final GroupWriter writer;
  private final ReplicaSnapshot snapshot;
  private final RecordTable table;

  ChainGrouper(FingerprintChains chains, GroupingContext context, GroupWriter writer) {
    this.chains = chains;
    this.context = context;
    this.writer = writer;
    this.snapshot = context.snapshot;
    this.table = snapshot.getTable();
  }

  /** Writes the groups of the chains from {@code heads}, single files included. */
  void regroupChains(int[] heads) {
    IntArrayList propertyRows = new IntArrayList();
    IntArrayList ends = new IntArrayList();
    for (int head : heads) {
      int start = propertyRows.size();
      for (int node = head; node != NONE; node = chains.getPreviousNode(node)) {
        int row = chains.getRow(node);
        if (snapshot.isLive(row) && snapshot.findRow(table.getParentRecord(row)) != NONE) {
          propertyRows.add(row);
        }
      }
      if (propertyRows.size() - start > MemberList.MAX_DECODED_COUNT) {
        regroupLongChain(propertyRows.subList(start, propertyRows.size()));
        propertyRows.size(start);
      } else {
        ends.add(propertyRows.size());
      }
      if (propertyRows.size() >= MemberList.MAX_DECODED_COUNT) {
        regroupShortChains(propertyRows, ends);
        propertyRows.clear();
        ends.clear();
      }
    }
    regroupShortChains(propertyRows, ends);
  }

  private void regroupLongChain(IntList propertyRows) {
    int shownCount = 0;
    for (int start = 0; start < propertyRows.size(); start += MemberList.MAX_DECODED_COUNT) {
      int[] rows =
          propertyRows
              .subList(start, Math.min(propertyRows.size(), start + MemberList.MAX_DECODED_COUNT))
              .toIntArray();
      @Nullable GroupMember[] files = readMembers(rows);
      for (int index = 0; index < rows.length; index++) {
        if (files[index] != null) {
          propertyRows.set(shownCount++, rows[index]);
        }
      }
    }
    writeGroups(
        new MemberList(
            propertyRows.subList(0, shownCount),
            rows -> Arrays.stream(readMembers(rows)).map(Objects::requireNonNull).toList()));
  }

  private void writeGroups(List<GroupMember> chain) {
    splitMembers(chain, ChainGrouper::compareSamples, this::splitByDigest);
  }

  /** {@code ends} has the end of each chain in {@code propertyRows}. */
  private void regroupShortChains(IntList propertyRows, IntList ends) {
    @Nullable GroupMember[] files = readMembers(propertyRows.toIntArray());
    List<GroupMember> members = new ArrayList<>();
    int index = 0;
    for (int end : ends) {
      members.clear();
      for (; index < end; index++) {
        GroupMember member = files[index];
        if (member != null) {
          members.add(member);
        }
      }
      writeGroups(members);
    }
  }

  /** Returns the file that each of {@code propertyRows} describes, or null if none is shown. */
  private @Nullable GroupMember[] readMembers(int[] propertyRows) {
    int count = propertyRows.length;
    int[] rows = new int[count];
    Arrays.setAll(rows, i -> snapshot.findRow(table.getParentRecord(propertyRows[i])));
    Id[] versions = table.readContentVersions(rows, table.readRevisionIds(rows));
    Id[] describedVersions =
        table.readContentVersions(propertyRows, table.readRevisionIds(propertyRows));
    byte[][] values = table.readData(propertyRows);
    Id[] ids = table.readRecordIds(rows);
    @Nullable Holder[] holders = context.findHolders(rows);
    long[] sizes = new long[count];
    table.readSizes(rows, count, sizes);
    long[] modifiedMillis = new long[count];
    table.readModifiedMillis(rows, count, modifiedMillis);
    int[] nameLengths = new int[count];
    Arrays.setAll(nameLengths, i -> table.getDataLength(rows[i]));
    @Nullable GroupMember[] members = new GroupMember[count];
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      Holder holder = holders[i];
      Fingerprint fingerprint =
          versions[i].equals(describedVersions[i])
                  && snapshot.isLive(row)
                  && table.getType(row) == RecordType.FILE
              ? Fingerprint.decodeCurrent(snapshot, row, values[i])
              : null;
      if (fingerprint != null && holder != null) {
        members[i] =
            new GroupMember(
                row,
                sizes[i],
                modifiedMillis[i],
                nameLengths[i],
                ids[i],
                fingerprint,
                holder,
                context.rankAnnotations(row),
                holder.lineage() == null ? 0 : Fingerprint.findBirthTime(snapshot, row));
      } else {
        writer.removeRow(row);
      }
    }
    return members;
  }

  /** Once two digests disagree, the samples prove nothing, so files without a digest are single. */
  private void splitByDigest(List<GroupMember> equal) {
    if (!hasDistinctDigests(equal)) {
      writer.writeGroup(equal, false);
      return;
    }
    splitMembers(
        equal instanceof MemberList ? equal : new ArrayList<>(equal),
        ChainGrouper::compareDigests,
        group -> writer.writeGroup(group, !group.getFirst().fingerprint().hasDigest()));
  }

  /** A member without a whole digest equals only itself. */
  private static int compareDigests(GroupMember left, GroupMember right) {
    boolean hasDigest = left.fingerprint().hasDigest();
    if (hasDigest != right.fingerprint().hasDigest()) {
      return hasDigest ? 1 : -1;
    }
    return hasDigest
        ? Arrays.compare(left.fingerprint().digest(), right.fingerprint().digest())
        : Integer.compare(left.row(), right.row());
  }

  private static boolean hasDistinctDigests(List<GroupMember> equal) {
    Fingerprint longest = equal.getFirst().fingerprint();
    for (GroupMember member : equal) {
      if (longest.contradictsDigest(member.fingerprint())) {
        return true;
      }
      if (member.fingerprint().digest().length > longest.digest().length) {
        longest = member.fingerprint();
      }
    }
    return false;
  }

  /**
   * Sorts {@code list}, and visits each run of members that {@code order} finds equal, in the order
   * of preference.
   */
  private static void splitMembers(
      List<GroupMember> list, Comparator<GroupMember> order, Consumer<List<GroupMember>> action) {
    list.sort(order.thenComparing(ChainGrouper::comparePreference));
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
  private static int comparePreference(GroupMember left, GroupMember right) {
    int order = Boolean.compare(right.holder().isActive(), left.holder().isActive());
    if (order == 0) {
      order = Integer.compare(right.annotationRank(), left.annotationRank());
    }
    if (order == 0) {
      order =
          Long.compare(
              CopyCandidates.roundModifiedTime(left.modifiedMillis()),
              CopyCandidates.roundModifiedTime(right.modifiedMillis()));
    }
    if (order == 0) {
      order = Integer.compare(left.nameLength(), right.nameLength());
    }
    return order != 0 ? order : left.id().compareTo(right.id());
  }
}
