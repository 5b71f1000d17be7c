package hometree.tree.copies;

import static hometree.index.RecordTable.NONE;

import hometree.codec.ByteWriter;
import hometree.index.ReplicaSnapshot;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.model.Revision;
import hometree.model.Sha256;
import hometree.tree.column.Names;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Encodes groups of one snapshot into the maps of {@link CopyGroups}. Not thread-safe. */
final class GroupWriter {
  private static final int NETWORK_PASS = 3;

  // Keys of exported files in place of a name, which has no slash.
  private static final String ANY_FILE = "/any";
  private static final String RENAMED_FILE = "/renamed";

  /** The indexes of a group's members by the origin of their volume. */
  private record OriginIndexes(
      Map<String, Integer> first, Map<String, Integer> firstWithoutInode) {}

  private final ReplicaSnapshot snapshot;
  private final RowMap.Editor.Buffer links;
  private final RowMap.Editor.Buffer storageRows;

  GroupWriter(ReplicaSnapshot snapshot, RowMap.Editor links, RowMap.Editor storageRows) {
    this.snapshot = snapshot;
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
   * Writes {@code members}, which have equal samples and no two different digests, in the order of
   * preference. Those with a digest form a group, and so do the names of one unchanged inode.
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
    BitSet groupedIndexes = new BitSet();
    GroupMember first = members.getFirst();
    boolean isOneFile = !isDisputed;
    for (int index = 0; index < members.size(); index++) {
      GroupMember member = members.get(index);
      nameCounts[storageIndexes[index]]++;
      rows[index] = member.row();
      isOneFile &= storageIndexes[index] == storageIndexes[0] && member.isHardLinkOf(first);
      groupedIndexes.set(index, member.fingerprint().hasDigest());
    }
    if (isOneFile) {
      groupedIndexes.set(0, members.size());
    }
    for (int index = 0; index < members.size(); index++) {
      int storageIndex = storageIndexes[index];
      storageRows.setValue(rows[index], nameCounts[storageIndex] > 1 ? rows[storageIndex] + 1L : 0);
      if (!groupedIndexes.get(index)) {
        links.setValue(
            rows[index],
            GroupLinks.encodeLink(rows[index], 1, 1)
                | GroupLinks.IS_FIRST
                | GroupLinks.NEEDS_DIGEST);
      }
    }
    writeRing(members, rows, storageIndexes, groupedIndexes.stream().toArray());
  }

  /** Links the members at {@code indexes}, and counts each storage and device among them once. */
  private void writeRing(
      List<GroupMember> members, int[] rows, int[] storageIndexes, int[] indexes) {
    BitSet countedStorages = new BitSet();
    Set<Object> devices = new HashSet<>();
    for (int index : indexes) {
      int storageIndex = storageIndexes[index];
      if (!countedStorages.get(storageIndex) && members.get(index).holder().isActive()) {
        countedStorages.set(storageIndex);
        boolean isStoredElsewhere =
            members.get(index).fingerprint().isOnNetworkMount()
                || Arrays.binarySearch(indexes, storageIndex) >= 0;
        devices.add(members.get(isStoredElsewhere ? storageIndex : index).holder().device());
      }
    }
    int copyCount = countedStorages.cardinality();
    for (int rank = 0; rank < indexes.length; rank++) {
      int previousRow = rows[indexes[Math.floorMod(rank - 1, indexes.length)]];
      links.setValue(
          rows[indexes[rank]],
          indexes.length == 1
              ? 0
              : GroupLinks.encodeLink(previousRow, copyCount, devices.size())
                  | (rank == 0 ? GroupLinks.IS_FIRST : 0));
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
    boolean hasRetiredMember = false;
    for (int index = 0; index < indexes.length; index++) {
      indexes[index] = index;
      lastPass = Math.max(lastPass, selectPass(members.get(index)));
      hasRetiredMember |= !members.get(index).holder().isActive();
    }
    registerStorages(members, /* isActive= */ true, lastPass, indexes);
    // A retired device's file must not stand for the storage of an active device.
    if (hasRetiredMember) {
      registerStorages(members, /* isActive= */ false, lastPass, indexes);
    }
    return indexes;
  }

  private void registerStorages(
      List<GroupMember> members, boolean isActive, int lastPass, int[] indexes) {
    Long2IntMap indexesByKey = new Long2IntOpenHashMap(indexes.length);
    indexesByKey.defaultReturnValue(NONE);
    OriginIndexes origins = new OriginIndexes(new HashMap<>(), new HashMap<>());
    for (int pass = 0; pass <= lastPass; pass++) {
      for (int index = 0; index < indexes.length; index++) {
        GroupMember member = members.get(index);
        if (member.holder().isActive() == isActive && selectPass(member) == pass) {
          int sameDiskIndex = indexes[registerLineage(members, index, origins)];
          indexes[index] =
              registerStorage(
                  members, index, sameDiskIndex, lastPass == NETWORK_PASS, indexesByKey);
        }
      }
    }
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
      storageIndex = registerExport(member, index, storageIndex, indexesByKey);
    }
    if (fingerprint.inodeHash() != Fingerprint.UNKNOWN_INODE) {
      indexesByKey.putIfAbsent(inodeKey, storageIndex);
    }
    return storageIndex;
  }

  /**
   * Returns the storage of an earlier member that the one at {@code index} may show through a
   * network mount, or {@code storageIndex}. Either record may lag behind the disk, so each retained
   * mtime counts, and the names need not agree once either file has been renamed.
   */
  private int registerExport(GroupMember member, int index, int storageIndex, Long2IntMap exports) {
    RecordState state = Objects.requireNonNull(snapshot.findState(RecordKey.ofEntity(member.id())));
    List<Revision> revisions =
        Stream.concat(Stream.of(state.winner()), state.history().stream()).toList();
    byte[] nameBytes = state.winner().body().data();
    boolean mayBeRenamed =
        revisions.stream().noneMatch(revision -> revision.id().equals(member.id()))
            || revisions.stream()
                .anyMatch(revision -> !Arrays.equals(revision.body().data(), nameBytes));
    String name = Names.foldText(Names.decodeName(nameBytes));
    long[] times =
        revisions.stream()
            .filter(revision -> revision.body().size() == member.size())
            .mapToLong(revision -> revision.body().modifiedMillis())
            .distinct()
            .toArray();
    int result =
        storageIndex == index && member.fingerprint().isOnNetworkMount()
            ? hashExportedFiles(times, name, mayBeRenamed ? ANY_FILE : RENAMED_FILE)
                .mapToInt(exports::get)
                .filter(exporter -> exporter != NONE)
                .findFirst()
                .orElse(index)
            : storageIndex;
    hashExportedFiles(times, name, ANY_FILE, mayBeRenamed ? RENAMED_FILE : name)
        .forEach(key -> exports.putIfAbsent(key, result));
    return result;
  }

  private static LongStream hashExportedFiles(long[] times, String... names) {
    return Stream.of(names)
        .flatMapToLong(name -> LongStream.of(times).map(time -> hashExportedFile(name, time)));
  }

  /**
   * Hashes what a network file system passes on of a file, whatever it does to inode numbers. The
   * result is negative, unlike the hash of an inode.
   */
  private static long hashExportedFile(String name, long modifiedMillis) {
    ByteWriter file =
        new ByteWriter()
            .writeString(name)
            .writeLong(CopyCandidates.roundModifiedTime(modifiedMillis));
    return ByteBuffer.wrap(Sha256.computeDigest(file.toByteArray())).getLong() | Long.MIN_VALUE;
  }
}
