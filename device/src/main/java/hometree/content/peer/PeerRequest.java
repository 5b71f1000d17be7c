package hometree.content.peer;

import hometree.codec.ByteWriter;
import hometree.content.Deadline;
import hometree.content.cache.ChunkRun;
import hometree.content.cache.ContentKey;
import hometree.content.peer.Protocol.FrameType;
import hometree.media.thumbnail.ThumbnailSize;
import hometree.model.Id;
import hometree.model.Revision;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;

/**
 * A request that has a result.
 *
 * @param readPosition with {@code readEnd}, the range to read without waiting for the result
 * @param deadline until when the server may work on it, on all streams that it is sent on
 */
public record PeerRequest(
    FrameType type, ByteWriter payload, long readPosition, long readEnd, Deadline deadline) {
  private static final long SLOWEST_DISK_BYTES_PER_SECOND = 1 << 20;

  static PeerRequest ofOpenNewest(
      Revision listed, long readPosition, long readEnd, Deadline deadline) {
    ByteWriter payload = new ByteWriter().writeId(listed.key().subject()).writeId(listed.id());
    return new PeerRequest(FrameType.OPEN_NEWEST, payload, readPosition, readEnd, deadline);
  }

  static PeerRequest ofOpenExact(ContentKey key, Deadline deadline) {
    return new PeerRequest(FrameType.OPEN_EXACT, Protocol.encodeKey(key), 0, 0, deadline);
  }

  public static PeerRequest ofDigest(ContentKey key) {
    return ofHashing(FrameType.DIGEST, key);
  }

  public static PeerRequest ofVerifyDigest(ContentKey key) {
    return ofHashing(FrameType.VERIFY_DIGEST, key);
  }

  public static PeerRequest ofHashCopy(ContentKey key) {
    return ofHashing(FrameType.HASH_COPY, key);
  }

  public static PeerRequest ofConfirmCopy(ContentKey key) {
    return of(FrameType.CONFIRM_COPY, Protocol.encodeKey(key), Protocol.BUSY_TIMEOUT);
  }

  public static PeerRequest ofCheckBackup(Id managedVolume, ContentKey key, boolean readsAll) {
    return of(
        FrameType.CHECK_BACKUP,
        Protocol.encodeKey(key).writeId(managedVolume).writeBoolean(readsAll),
        getHashingTimeout(readsAll ? key.size() : 0));
  }

  public static PeerRequest ofRecordDigests(List<ContentKey> keys) {
    ByteWriter payload = new ByteWriter().writeVarint(keys.size());
    keys.forEach(key -> Protocol.writeKey(payload, key));
    long byteCount = keys.stream().mapToLong(ContentKey::size).sum();
    return of(FrameType.RECORD_DIGESTS, payload, getHashingTimeout(byteCount));
  }

  static PeerRequest ofVerifyChunks(ContentKey key, ChunkRun run) {
    ByteWriter payload =
        Protocol.encodeKey(key).writeVarint(run.position()).writeVarint(run.checksums().length);
    Arrays.stream(run.checksums()).forEach(payload::writeSignedVarint);
    return of(FrameType.VERIFY_CHUNKS, payload, Protocol.BUSY_TIMEOUT);
  }

  private static PeerRequest ofHashing(FrameType type, ContentKey key) {
    return of(type, Protocol.encodeKey(key), getHashingTimeout(key.size()));
  }

  private static Duration getHashingTimeout(long byteCount) {
    return Protocol.BUSY_TIMEOUT.plusSeconds(byteCount / SLOWEST_DISK_BYTES_PER_SECOND);
  }

  public static PeerRequest ofThumbnail(ContentKey key, ThumbnailSize size) {
    return of(
        FrameType.THUMBNAIL,
        Protocol.encodeKey(key).writeByte(size == ThumbnailSize.THUMBNAIL ? 0 : 1),
        Protocol.BUSY_TIMEOUT);
  }

  public static PeerRequest ofBackupQuery(byte[] query) {
    return of(FrameType.BACKUP_QUERY, new ByteWriter().writeBytes(query), Protocol.BUSY_TIMEOUT);
  }

  PeerRequest withType(FrameType newType) {
    return new PeerRequest(newType, payload, readPosition, readEnd, deadline);
  }

  PeerRequest withoutRead() {
    return new PeerRequest(type, payload, 0, 0, deadline);
  }

  private static PeerRequest of(FrameType type, ByteWriter payload, Duration busyTimeout) {
    return new PeerRequest(type, payload, 0, 0, Deadline.after(busyTimeout));
  }
}
