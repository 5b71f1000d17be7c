package hometree.tree.copies;

import hometree.codec.ByteWriter;
import hometree.index.Household;
import hometree.index.ReplicaSnapshot;
import hometree.model.DeviceId;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.Revision;
import hometree.model.Sha256;
import hometree.model.Volume;
import hometree.tree.identity.AnnotationIndex;
import hometree.tree.identity.Component;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** What the groups of one snapshot depend on besides the files and fingerprints. Immutable. */
public final class GroupingContext {
  /**
   * What a volume is stored on.
   *
   * @param device the ID of the host, or of the volume if it is portable
   * @param isActive whether the host is not retired
   * @param lineage null if its inodes are exact and no other volume may be on the same disk
   */
  record Holder(Object device, boolean isActive, @Nullable Lineage lineage) {}

  /** One of the volumes that share {@code origin}, a value of {@link Fields#ORIGIN}. */
  record Lineage(
      String origin,
      Id volume,
      InodeEvidence evidence,
      @Nullable DeviceId observer,
      Id disk,
      long diskSerial) {
    /** Returns whether the serials, or a device that had both mounted at once, show two disks. */
    boolean isSeparateFrom(@Nullable Lineage other) {
      return other != null
          && ((diskSerial != 0 && other.diskSerial != 0 && diskSerial != other.diskSerial)
              || (observer != null && observer.equals(other.observer) && !disk.equals(other.disk)));
    }
  }

  final ReplicaSnapshot snapshot;
  private final UnaryOperator<int[]> findVolumes;
  private final int epoch;
  private final AnnotationIndex annotations;
  final RoaringBitmap renamedRows;
  private final Map<Integer, Holder> holdersByVolume = new HashMap<>();

  /**
   * Creates the context.
   *
   * @param findVolumes replaces the records of containers with those of their volumes
   * @param epoch differs between two snapshots if a directory has changed its volume
   * @param renamedRows the rows that are listed under a display name
   */
  public GroupingContext(
      ReplicaSnapshot snapshot,
      UnaryOperator<int[]> findVolumes,
      int epoch,
      AnnotationIndex annotations,
      RoaringBitmap renamedRows) {
    this.snapshot = snapshot;
    this.findVolumes = findVolumes;
    this.epoch = epoch;
    this.annotations = annotations;
    this.renamedRows = renamedRows;
    Household household = snapshot.getHousehold();
    Map<String, String> origins = readOrigins(snapshot);
    for (Map.Entry<Id, Volume> entry : household.volumes().entrySet()) {
      Volume volume = entry.getValue();
      if (!household.retiredVolumes().contains(entry.getKey())) {
        String origin = origins.isEmpty() ? null : origins.get(entry.getKey().toString());
        InodeEvidence evidence = InodeEvidence.findRecorded(snapshot, entry.getKey());
        if (origin == null && evidence != InodeEvidence.EXACT) {
          origin = entry.getKey().toString();
        }
        DeviceId observer = InodeEvidence.findObserver(snapshot, entry.getKey());
        holdersByVolume.put(
            snapshot.getTable().findRecord(entry.getKey()),
            new Holder(
                volume.portable() ? entry.getKey() : volume.host(),
                !household.retiredDevices().contains(volume.host()),
                origin == null
                    ? null
                    : new Lineage(
                        origin,
                        entry.getKey(),
                        evidence,
                        observer,
                        InodeEvidence.findDisk(snapshot, entry.getKey()),
                        InodeEvidence.findDiskSerial(snapshot, entry.getKey()))));
      }
    }
  }

  /** Returns, by volume ID, the least ID among the volumes that origins connect it with. */
  private static Map<String, String> readOrigins(ReplicaSnapshot snapshot) {
    Map<String, String> parents = new HashMap<>();
    for (Id volume : snapshot.getHousehold().volumes().keySet()) {
      Revision property = snapshot.findWinner(new RecordKey(volume, Fields.ORIGIN));
      if (property != null) {
        for (String origin : property.body().decodeText().split(" ", -1)) {
          List<String> roots =
              List.of(findRoot(parents, volume.toString()), findRoot(parents, origin));
          roots.forEach(root -> parents.put(root, Collections.min(roots)));
        }
      }
    }
    parents.replaceAll((volume, _) -> findRoot(parents, volume));
    return parents;
  }

  private static String findRoot(Map<String, String> parents, String volume) {
    String root = volume;
    while (!parents.getOrDefault(root, root).equals(root)) {
      root = parents.getOrDefault(root, root);
    }
    return root;
  }

  /** Returns the holder of each of {@code fileRows}, or null if no shown volume has it. */
  @Nullable Holder[] findHolders(int... fileRows) {
    int[] parents = new int[fileRows.length];
    Arrays.setAll(parents, index -> snapshot.getTable().getParentRecord(fileRows[index]));
    int[] distinct = new IntOpenHashSet(parents).toIntArray();
    Int2IntMap volumes = new Int2IntOpenHashMap(distinct, findVolumes.apply(distinct.clone()));
    @Nullable Holder[] holders = new Holder[fileRows.length];
    for (int index = 0; index < holders.length; index++) {
      holders[index] = holdersByVolume.get(volumes.get(parents[index]));
    }
    return holders;
  }

  /** Returns the holder of the volume {@code volumeRecord}, which is not retired. */
  Holder getHolder(int volumeRecord) {
    return Objects.requireNonNull(holdersByVolume.get(volumeRecord));
  }

  /**
   * Returns a digest, equal in another process, of the holders of the volumes below {@code
   * recordCount}.
   */
  byte[] hashHolders(int recordCount) {
    ByteWriter writer = new ByteWriter();
    new TreeMap<>(holdersByVolume)
        .headMap(recordCount)
        .forEach((volume, holder) -> writer.writeInt(volume).writeString(holder.toString()));
    return Sha256.computeDigest(writer.toByteArray());
  }

  /** Returns at least those of {@code records} whose component has other members. */
  RoaringBitmap selectRecordsWithEdges(RoaringBitmap records) {
    return RoaringBitmap.and(records, annotations.getCandidates(Fields.EDGE_PREFIX));
  }

  boolean isAnnotated(int row) {
    int record = snapshot.getTable().getRecord(row);
    return annotations.isCandidate(record) && Component.ofRecord(snapshot, record).isAnnotated();
  }

  /** Returns 2 for a file with a display name, 1 for one with other annotations, and else 0. */
  int rankAnnotations(int row) {
    return !isAnnotated(row) ? 0 : renamedRows.contains(row) ? 2 : 1;
  }

  /** Returns whether each directory that both snapshots have has the same holder in both. */
  boolean agreesWith(GroupingContext other) {
    int commonRecordCount = Math.min(snapshot.getRecordCount(), other.snapshot.getRecordCount());
    return epoch == other.epoch
        && Stream.concat(holdersByVolume.keySet().stream(), other.holdersByVolume.keySet().stream())
            .filter(volume -> volume < commonRecordCount)
            .allMatch(volume ->
                Objects.equals(holdersByVolume.get(volume), other.holdersByVolume.get(volume)));
  }
}
