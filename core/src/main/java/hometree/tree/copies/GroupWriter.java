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
   * Returns, for each member, the index of the one that stands for its storage. Local files go
   * first, so that a network mount never takes the place of the disk that it exports.
   */
  private int[] findStorageIndexes(List<GroupMember> members) {
    int[] indexes = new int[members.size()];
    boolean hasNetworkMount = false;
    for (int index = 0; index < indexes.length; index++) {
      indexes[index] = index;
      hasNetworkMount |= members.get(index).fingerprint().isOnNetworkMount();
    }
    Long2IntMap indexesByKey = new Long2IntOpenHashMap(indexes.length);
    indexesByKey.defaultReturnValue(NONE);
    Map<String, Integer> indexesByOrigin = new HashMap<>();
    for (int pass = 0; pass < (hasNetworkMount ? 2 : 1); pass++) {
      for (int index = 0; index < indexes.length; index++) {
        GroupMember member = members.get(index);
        if (member.holder().isActive() && member.fingerprint().isOnNetworkMount() == (pass == 1)) {
          int sameDiskIndex = registerLineage(members, index, indexesByOrigin);
          indexes[index] =
              sameDiskIndex != index
                  ? indexes[sameDiskIndex]
                  : registerStorage(member, index, hasNetworkMount, indexesByKey);
        }
      }
    }
    return indexes;
  }

  /**
   * Returns the index of an earlier member that may be the one at {@code index} in another volume
   * of the same disk, or {@code index}. Only inodes can tell that disk from its copy.
   */
  private static int registerLineage(
      List<GroupMember> members, int index, Map<String, Integer> indexesByOrigin) {
    GroupingContext.Lineage lineage = members.get(index).holder().lineage();
    if (lineage == null
        || members.get(index).fingerprint().inodeHash() != Fingerprint.UNKNOWN_INODE) {
      return index;
    }
    Integer first = indexesByOrigin.putIfAbsent(lineage.origin(), index);
    return first == null || lineage.equals(members.get(first).holder().lineage()) ? index : first;
  }

  /** Returns the index of an earlier member with the storage of {@code member}, or its own. */
  private int registerStorage(
      GroupMember member, int index, boolean hasNetworkMount, Long2IntMap indexesByKey) {
    Fingerprint fingerprint = member.fingerprint();
    int storageIndex = indexesByKey.getOrDefault(fingerprint.inodeHash(), index);
    if (hasNetworkMount) {
      int exporter = indexesByKey.putIfAbsent(hashExportedFile(member), storageIndex);
      if (exporter != NONE && storageIndex == index && fingerprint.isOnNetworkMount()) {
        storageIndex = exporter;
      }
    }
    if (fingerprint.inodeHash() != Fingerprint.UNKNOWN_INODE) {
      indexesByKey.putIfAbsent(fingerprint.inodeHash(), storageIndex);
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
