package hometree.scan.volume;

import static java.nio.charset.StandardCharsets.UTF_8;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.replica.Replica;
import hometree.scan.disk.VolumeMount.Branch;
import hometree.scan.disk.VolumePath;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The branches that held files of one pool in a volume. They are replicated, so that a reinstalled
 * or restored host knows them too.
 */
final class PoolBranches {
  private final Replica replica;
  private final RecordKey key;

  /** Where version 0.2.0 stored the branches. */
  private final byte[] localKey;

  PoolBranches(Replica replica, Id volume, VolumePath pool) {
    this.replica = replica;
    UUID pathHash = UUID.nameUUIDFromBytes(pool.toString().getBytes(UTF_8));
    key = new RecordKey(volume, Fields.POOL_BRANCHES_PREFIX + pathHash);
    localKey = VolumeMounts.startKey(volume).writeString(pool.toString()).toByteArray();
  }

  /** Returns the path of a recorded branch that none of {@code branches} is, or null. */
  @Nullable String findLostBranch(List<Branch> branches) {
    List<Branch> recorded = readBranches();
    // The roots of two disks can have one identity, so each branch accounts for only one.
    List<Branch> unclaimed = new ArrayList<>(branches);
    List<Branch> displaced = new ArrayList<>(recorded);
    unclaimed.removeAll(recorded);
    displaced.removeAll(branches);
    for (Branch branch : displaced) {
      Branch match =
          unclaimed.stream().filter(other -> isSameDisk(branch, other)).findFirst().orElse(null);
      if (match == null) {
        return branch.path();
      }
      unclaimed.remove(match);
    }
    return null;
  }

  void recordBranches(List<Branch> branches) {
    // An empty branch may be the mount point of a disk that is about to be mounted.
    byte[] value =
        new ByteWriter()
            .writeList(
                branches.stream().filter(branch -> !branch.isEmpty()).toList(),
                (writer, branch) -> writer.writeString(branch.path()).writeLong(branch.identity()))
            .toByteArray();
    RecordState state = replica.getSnapshot().findState(key);
    if (state == null
        || state.leaves().size() > 1
        || !Arrays.equals(state.winner().body().data(), value)) {
      replica.write(transaction ->
          transaction.putResolved(key, Body.of(RecordType.PROPERTY, Id.NONE, value)));
    }
  }

  private static boolean isSameDisk(Branch recorded, Branch current) {
    return (recorded.identity() == Branch.UNKNOWN_IDENTITY
            || current.identity() == Branch.UNKNOWN_IDENTITY)
        ? recorded.path().equals(current.path()) && !current.isEmpty()
        : recorded.identity() == current.identity();
  }

  private List<Branch> readBranches() {
    Revision winner = replica.getSnapshot().findWinner(key);
    byte[] value = winner == null ? replica.getStore().get(localKey) : winner.body().data();
    return value == null
        ? List.of()
        : new ByteReader(value)
            .readList(reader -> new Branch(reader.readString(), reader.readLong(), false));
  }
}
