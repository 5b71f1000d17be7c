package hometree.index;

import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.Revision;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.zip.CRC32C;

/** Hashes of revisions. Peers compare their sums, so they are part of the protocol. */
public final class RevisionHashes {
  private RevisionHashes() {}

  /** Returns what {@code leaves} add to {@link ReplicaSnapshot#getLeafHashSum}. */
  public static long sumLeafHashes(List<Revision> leaves) {
    long sum = 0;
    for (Revision leaf : leaves) {
      RecordKey key = leaf.key();
      boolean isPresence = key.subject().isNone() && key.field().startsWith(Fields.PRESENCE_PREFIX);
      sum += isPresence ? 0 : hashLeaf(leaf.id(), hashRevision(leaf));
    }
    return sum;
  }

  /** Returns a hash of every component of {@code revision}. */
  static int hashRevision(Revision revision) {
    Body body = revision.body();
    long hash = addId(addId(0, revision.id()), revision.key().subject());
    hash = addId(addId(hash, body.parent()), body.contentVersion());
    hash = addValue(hash, revision.timestamp());
    hash = addValue(hash, body.size());
    hash = addValue(hash, body.modifiedMillis());
    hash = addValue(hash, body.takenSeconds());
    hash = addValue(hash, revision.key().field().hashCode());
    hash =
        addValue(
            hash,
            (long) hashBytes(body.data()) << 8
                | body.type().getCode() << 1
                | (body.deleted() ? 1 : 0));
    return (int) hash;
  }

  static long hashLeaf(Id id, int revisionHash) {
    return HashCommon.murmurHash3(hashId(id) + revisionHash);
  }

  static long hashId(Id id) {
    return addId(0, id);
  }

  static int hashBytes(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, bytes.length);
    return (int) checksum.getValue();
  }

  private static long addId(long hash, Id id) {
    return addValue(addValue(hash, id.stream()), id.sequence());
  }

  private static long addValue(long hash, long value) {
    return HashCommon.mix(hash + value);
  }
}
