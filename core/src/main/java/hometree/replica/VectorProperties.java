package hometree.replica;

import hometree.codec.BodyCodec;
import hometree.model.Body;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.model.Sha256;
import hometree.model.VersionVector;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes properties whose values are version vectors. A long vector is split into
 * concurrent leaves, whose {@link Body#size} is the same nonzero hash of the whole.
 */
public final class VectorProperties {
  /** Leaves room within {@link Body#MAX_DATA_BYTES} for the entries that a salvage adds. */
  private static final int MAX_ENTRIES_PER_LEAF = 2048;

  private VectorProperties() {}

  /** Makes {@code vector} the only value of {@code key}. */
  public static void writeVector(Transaction transaction, RecordKey key, VersionVector vector) {
    writeVector(transaction, key, vector, Id.NONE);
  }

  /**
   * As {@link #writeVector(Transaction, RecordKey, VersionVector)}; each leaf has {@code
   * contentVersion}.
   */
  public static void writeVector(
      Transaction transaction, RecordKey key, VersionVector vector, Id contentVersion) {
    RecordState state = transaction.findState(key);
    List<Id> oldLeaves =
        state == null ? List.of() : state.leaves().stream().map(Revision::id).toList();
    List<VersionVector> parts =
        vector.getEntries().stream()
            .gather(Gatherers.windowFixed(MAX_ENTRIES_PER_LEAF))
            .map(VersionVector::of)
            .toList();
    if (parts.size() <= 1) {
      transaction.putResolved(key, encodePart(vector, 0, contentVersion));
      return;
    }
    long hash = computeHash(vector);
    // The old value is superseded last, because a replica can hold any prefix of these changes.
    for (int index = 0; index < parts.size(); index++) {
      transaction.putConcurrent(
          key,
          encodePart(parts.get(index), hash, contentVersion),
          index == parts.size() - 1 ? oldLeaves : List.of());
    }
  }

  /** Returns one vector for each concurrent write of {@code state}. */
  public static List<VersionVector> listVectors(@Nullable RecordState state) {
    List<VersionVector> vectors = new ArrayList<>();
    Map<Long, VersionVector> splitVectors = new TreeMap<>();
    for (Revision leaf : state == null ? List.<Revision>of() : state.leaves()) {
      VersionVector part = BodyCodec.decodeVector(leaf.body());
      if (leaf.body().size() == 0) {
        vectors.add(part);
      } else {
        splitVectors.merge(leaf.body().size(), part, VersionVector::join);
      }
    }
    vectors.addAll(splitVectors.values());
    return vectors;
  }

  /** {@code hash} is 0 if {@code part} is the whole vector. */
  static Body encodePart(VersionVector part, long hash, Id contentVersion) {
    byte[] data = BodyCodec.encodeVector(part).data();
    return new Body(
        RecordType.PROPERTY, false, Id.NONE, data, hash, 0, Body.NO_DATE, contentVersion);
  }

  private static long computeHash(VersionVector vector) {
    byte[] digest = Sha256.computeDigest(BodyCodec.encodeVector(vector).data());
    return (ByteBuffer.wrap(digest).getLong() >>> Byte.SIZE) + 1;
  }
}
