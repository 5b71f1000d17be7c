package hometree.tree.copies;

import static hometree.index.RecordTable.NONE;

import hometree.codec.ByteWriter;
import hometree.index.RecordTable;
import hometree.model.Sha256;
import hometree.tree.column.Names;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Encodes groups of one snapshot into the maps of {@link CopyGroups}. Not thread-safe. */
final class GroupWriter {
  private static final int NETWORK_PASS = 3;

  /** The indexes of a group's members by the origin of their volume. */
  private record OriginIndexes(
      Map<String, Integer> first, Map<String, Integer> firstWithoutInode) {}

  private final RecordTable table;
  private final RowMap.Editor.Buffer links;
  private final RowMap.Editor.Buffer storageRows;

  GroupWriter(RecordTable table, RowMap.Editor links, RowMap.Editor storageRows) {
    this.table = table;
    this.links = links.createBuffer();
    this.storageRows = storageRows.createBuffer();
  }

  /** Takes {@code row}, which may be NONE, out of its group. That group must be written again. */
  void removeRow(int row) {
    if (row != NONE) {
      links.setValue(row, 0);
      storageRows.setValue(row, 0);
    }
  }

  /**
   * Writes {@code members}, which are in the order of preference, as one group.
   *
   * @param isDisputed whether files with these samples have been found to differ
   */
  void writeGroup(List<GroupMember> members, boolean isDisputed) {
    if (members.size() == 1 && !isDisputed) {
      removeRow(members.getFirst().row());
      return;
    }
    int[] storageIndexes = findStorageIndexes(members);
    int[] nameCounts = new int[members.size()];
    int[] rows = new int[members.size()];
    List<Object> devices = new ArrayList<>();
    int copyCount = 0;
    boolean isWorthHashing = isDisputed;
    for (int index = 0; index < members.size(); index++) {
      nameCounts[storageIndexes[index]]++;
      rows[index] = members.get(index).row();
      GroupingContext.Holder holder = members.get(index).holder();
      // A snapshot has the inode of a file that may since have changed outside the samples.
      isWorthHashing |=
          storageIndexes[index] != storageIndexes[0]
              || !holder.equals(members.getFirst().holder())
              || members.get(index).modifiedMillis() != members.getFirst().modifiedMillis();
      if (storageIndexes[index] == index && holder.isActive()) {
        copyCount++;
        if (!devices.contains(holder.device())) {
          devices.add(holder.device());
        }
      }
    }
    GroupMember previous = members.getLast();
    for (int index = 0; index < members.size(); index++) {
      GroupMember member = members.get(index);
      boolean needsDigest = isWorthHashing && !member.fingerprint().hasDigest();
      links.setValue(
          member.row(),
          GroupLinks.encodeLink(previous.row(), copyCount, devices.size())
              | (index == 0 ? GroupLinks.IS_FIRST : 0)
              | (needsDigest ? GroupLinks.NEEDS_DIGEST : 0));
      int storageIndex = storageIndexes[index];
      storageRows.setValue(
          member.row(), nameCounts[storageIndex] > 1 ? rows[storageIndex] + 1L : 0);
      previous = member;
    }
  }

  void flushGroups() {
    links.flushValues();
    storageRows.flushValues();
  }

  /**
   * Returns, for each member, the index of the one that stands for its storage. Better evidence
   * goes first, so that a pool or a network mount never takes the place of the disk behind it.
   */
  private int[] findStorageIndexes(List<GroupMember> members) {
    int[] indexes = new int[members.size()];
    int lastPass = 0;
    for (int index = 0; index < indexes.length; index++) {
      indexes[index] = index;
      lastPass = Math.max(lastPass, selectPass(members.get(index)));
    }
    Long2IntMap indexesByKey = new Long2IntOpenHashMap(indexes.length);
    indexesByKey.defaultReturnValue(NONE);
    OriginIndexes origins = new OriginIndexes(new HashMap<>(), new HashMap<>());
    for (int pass = 0; pass <= lastPass; pass++) {
      for (int index = 0; index < indexes.length; index++) {
        GroupMember member = members.get(index);
        if (member.holder().isActive() && selectPass(member) == pass) {
          int sameDiskIndex = indexes[registerLineage(members, index, origins)];
          indexes[index] =
              registerStorage(
                  members, index, sameDiskIndex, lastPass == NETWORK_PASS, indexesByKey);
        }
      }
    }
    return indexes;
  }

  private static int selectPass(GroupMember member) {
    GroupingContext.Lineage lineage = member.holder().lineage();
    if (member.fingerprint().isOnNetworkMount()) {
      return NETWORK_PASS;
    }
    return switch (lineage == null ? InodeEvidence.EXACT : lineage.evidence()) {
      case EXACT -> 0;
      case INEXACT -> 1;
      case INEXACT_WHOLE_DISK -> 2;
    };
  }

  /**
   * Returns the index of an earlier member that may be the one at {@code index} in another volume
   * of the same disk, or {@code index}. Only exact inodes can tell that disk from its copy.
   */
  private static int registerLineage(List<GroupMember> members, int index, OriginIndexes origins) {
    GroupingContext.Lineage lineage = members.get(index).holder().lineage();
    if (lineage == null) {
      return index;
    }
    Integer firstOfAll = origins.first().putIfAbsent(lineage.origin(), index);
    Integer firstWithoutInode =
        members.get(index).fingerprint().inodeHash() == Fingerprint.UNKNOWN_INODE
            ? origins.firstWithoutInode().putIfAbsent(lineage.origin(), index)
            : null;
    Integer first = lineage.evidence() == InodeEvidence.EXACT ? firstWithoutInode : firstOfAll;
    return first == null || lineage.equals(members.get(first).holder().lineage()) ? index : first;
  }

  /**
   * Returns the index of an earlier member with the storage of that at {@code index}, or {@code
   * index}.
   *
   * @param sameDiskIndex the result unless it is {@code index}
   */
  private int registerStorage(
      List<GroupMember> members,
      int index,
      int sameDiskIndex,
      boolean hasNetworkMount,
      Long2IntMap indexesByKey) {
    GroupMember member = members.get(index);
    Fingerprint fingerprint = member.fingerprint();
    long inodeKey = fingerprint.inodeHash();
    // The upper half of the key numbers the separate disks that have this inode hash.
    while (indexesByKey.containsKey(inodeKey)
        && member.isSeparateFrom(members.get(indexesByKey.get(inodeKey)))) {
      inodeKey += 1L << Integer.SIZE;
    }
    int storageIndex =
        sameDiskIndex != index ? sameDiskIndex : indexesByKey.getOrDefault(inodeKey, index);
    if (hasNetworkMount) {
      int exporter = indexesByKey.putIfAbsent(hashExportedFile(member), storageIndex);
      if (exporter != NONE && storageIndex == index && fingerprint.isOnNetworkMount()) {
        storageIndex = exporter;
      }
    }
    if (fingerprint.inodeHash() != Fingerprint.UNKNOWN_INODE) {
      indexesByKey.putIfAbsent(inodeKey, storageIndex);
    }
    return storageIndex;
  }

  /**
   * Hashes what a network file system passes on of a file, whatever it does to inode numbers. The
   * result is negative, unlike the hash of an inode.
   */
  private long hashExportedFile(GroupMember member) {
    ByteWriter file =
        new ByteWriter()
            .writeString(Names.foldText(Names.decodeName(table.readData(member.row()))))
            .writeLong(CopyCandidates.roundModifiedTime(member.modifiedMillis()));
    return ByteBuffer.wrap(Sha256.computeDigest(file.toByteArray())).getLong() | Long.MIN_VALUE;
  }
}
