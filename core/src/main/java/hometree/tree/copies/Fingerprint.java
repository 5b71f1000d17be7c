package hometree.tree.copies;

import static hometree.index.RecordTable.NONE;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.tree.column.Digests;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The value of {@link Fields#FINGERPRINT}: what an owner found in one content version. Each byte is
 * incompressible and reaches every phone; see {@code journal/compared-copies.md}.
 *
 * <p>The encoding is 40 bits of {@code sampleHash}, 23 of {@code inodeHash}, one of {@code
 * isOnNetworkMount}, and then {@code digest}.
 *
 * @param sampleHash the start of the SHA-256 of the file's samples, or of a whole small file
 * @param inodeHash equal for hard links and snapshots; 0 if the file system has no stable inodes
 * @param digest the file's SHA-256, without its first 40 bits if they equal {@code sampleHash};
 *     empty until the whole file has been read. An earlier build's ends after bit 128: it can tell
 *     files apart, but confirms nothing
 */
@SuppressWarnings("ArrayRecordComponent") // Never modified, and compared by isConfirmedBy.
public record Fingerprint(long sampleHash, int inodeHash, boolean isOnNetworkMount, byte[] digest) {
  /** A hard disk reads this much in the time that it takes to seek to the samples. */
  public static final long MAX_UNSAMPLED_BYTES = 4 << 20;

  /** The start, middle and end: where formats keep headers, payload and indexes. */
  public static final int SAMPLE_COUNT = 3;

  public static final int SAMPLE_BYTES = 64 << 10;

  public static final int UNKNOWN_INODE = 0;

  private static final int SAMPLE_HASH_BYTES = 5;
  private static final int STORAGE_BITS = Long.SIZE - SAMPLE_HASH_BYTES * Byte.SIZE;
  private static final int INODE_MASK = (1 << (STORAGE_BITS - 1)) - 1;
  private static final int DIGEST_BYTES = 32;

  /** Returns the fingerprint of a file of at most {@link #MAX_UNSAMPLED_BYTES}. */
  public static Fingerprint ofWholeFile(byte[] sha256) {
    return ofSamples(sha256).withDigest(sha256);
  }

  /** Returns the position of the sample {@code index} in a file of {@code size} bytes. */
  public static long getSampleStart(long size, long index) {
    return index * (size - SAMPLE_BYTES) / (SAMPLE_COUNT - 1);
  }

  /** Returns a fingerprint without a digest, of a file whose samples have {@code sha256}. */
  public static Fingerprint ofSamples(byte[] sha256) {
    return new Fingerprint(decodeSampleHash(sha256), UNKNOWN_INODE, false, new byte[0]);
  }

  /** Returns the fingerprint of the content version that {@code fileRow} lists, or null. */
  public static @Nullable Fingerprint findCurrent(ReplicaSnapshot snapshot, int fileRow) {
    return decodeCurrent(snapshot, fileRow, readProperty(snapshot, fileRow, Fields.FINGERPRINT));
  }

  /** Returns whether {@link #findCurrent} has a result, without decoding it. */
  public static boolean isRecorded(ReplicaSnapshot snapshot, int fileRow) {
    return findPropertyRow(snapshot, fileRow, Fields.FINGERPRINT) != NONE;
  }

  /**
   * Returns when the owner last recorded the whole digest of the content version that {@code
   * fileRow} lists, in milliseconds by its clock.
   */
  public static OptionalLong findVerificationTime(ReplicaSnapshot snapshot, int fileRow) {
    return Stream.of(Fields.FINGERPRINT, Fields.SHA256)
        .mapToInt(field -> findPropertyRow(snapshot, fileRow, field))
        .filter(row -> row != NONE && snapshot.getTable().getDataLength(row) >= DIGEST_BYTES)
        .mapToLong(row -> snapshot.getTable().readWinner(row).timestamp())
        .max();
  }

  /**
   * Returns the {@link Fields#BIRTH_TIME} of the content version that {@code fileRow} lists, or 0.
   */
  public static long findBirthTime(ReplicaSnapshot snapshot, int fileRow) {
    byte[] data = readProperty(snapshot, fileRow, Fields.BIRTH_TIME);
    return data.length == Long.BYTES ? ByteBuffer.wrap(data).getLong() : 0;
  }

  public static Body encodeBirthTime(Id contentVersion, long birthTime) {
    return Digests.encodeBody(
        contentVersion, ByteBuffer.allocate(Long.BYTES).putLong(birthTime).array());
  }

  /** Returns the SHA-256 of {@code contentVersion} of {@code file}, deleted or not, or null. */
  public static byte @Nullable [] findSha256(ReplicaSnapshot snapshot, Id file, Id contentVersion) {
    Function<String, byte[]> readValue =
        field -> {
          Revision value = snapshot.findWinner(new RecordKey(file, field));
          return value != null
                  && !value.body().deleted()
                  && value.body().contentVersion().equals(contentVersion)
              ? value.body().data()
              : new byte[0];
        };
    byte[] sha256 = readValue.apply(Fields.SHA256);
    if (sha256.length == DIGEST_BYTES) {
      return sha256;
    }
    byte[] data = readValue.apply(Fields.FINGERPRINT);
    Fingerprint fingerprint = decodeData(data, () -> sha256);
    return fingerprint == null || !fingerprint.hasDigest()
        ? null
        : ByteBuffer.allocate(DIGEST_BYTES)
            .put(data, 0, DIGEST_BYTES - fingerprint.digest.length)
            .put(fingerprint.digest)
            .array();
  }

  /**
   * Returns the fingerprint of the listed content version if its owner has withdrawn it, or null.
   * That is a deletion which retains the value, to be compared with the bytes on the disk.
   */
  public static @Nullable Fingerprint findWithdrawn(ReplicaSnapshot snapshot, int fileRow) {
    RecordTable table = snapshot.getTable();
    int row = snapshot.findPropertyRow(table.getRecord(fileRow), Fields.FINGERPRINT);
    return row != NONE && table.isDeleted(row) && table.hasSameContentVersion(row, fileRow)
        ? decodeCurrent(snapshot, fileRow, table.readData(row))
        : null;
  }

  /**
   * Returns a test of whether a SHA-256 is that of {@code contentVersion} of {@code file}. Returns
   * null if another version is listed, or if no property has its whole digest.
   */
  public static @Nullable Predicate<byte[]> findDigestTest(
      ReplicaSnapshot snapshot, Id file, Id contentVersion) {
    int row = snapshot.findRow(RecordKey.ofEntity(file));
    if (row == NONE
        || !snapshot.getTable().readWinner(row).contentVersion().equals(contentVersion)) {
      return null;
    }
    Fingerprint current = findCurrent(snapshot, row);
    Fingerprint fingerprint = current != null ? current : findWithdrawn(snapshot, row);
    if (fingerprint != null && fingerprint.hasDigest()) {
      return fingerprint::matchesDigest;
    }
    byte[] recorded = readProperty(snapshot, row, Fields.SHA256);
    return recorded.length < DIGEST_BYTES ? null : sha256 -> Arrays.equals(recorded, sha256);
  }

  /**
   * Returns whether a fingerprint of {@code contentVersion}, superseded or not, has {@code sha256}.
   */
  public static boolean hasRetainedDigest(
      ReplicaSnapshot snapshot, Id file, Id contentVersion, byte[] sha256) {
    return Stream.ofNullable(snapshot.findState(new RecordKey(file, Fields.FINGERPRINT)))
        .flatMap(state -> Stream.concat(state.leaves().stream(), state.history().stream()))
        .filter(revision -> revision.body().contentVersion().equals(contentVersion))
        .map(revision -> decodeData(revision.body().data(), () -> new byte[0]))
        .anyMatch(fingerprint -> fingerprint != null && fingerprint.matchesDigest(sha256));
  }

  /** As {@link #findCurrent}, given the {@code data} that describes the listed content version. */
  static @Nullable Fingerprint decodeCurrent(ReplicaSnapshot snapshot, int fileRow, byte[] data) {
    return decodeData(data, () -> readProperty(snapshot, fileRow, Fields.SHA256));
  }

  private static @Nullable Fingerprint decodeData(byte[] data, Supplier<byte[]> readSha256) {
    if (data.length < Long.BYTES) {
      return null;
    }
    int storage = (int) ByteBuffer.wrap(data).getLong();
    Fingerprint recorded =
        new Fingerprint(
            decodeSampleHash(data),
            storage >>> 1 & INODE_MASK,
            (storage & 1) != 0,
            Arrays.copyOfRange(data, Long.BYTES, data.length));
    if (recorded.hasDigest()) {
      return recorded;
    }
    byte[] sha256 = readSha256.get();
    return sha256.length < DIGEST_BYTES ? recorded : recorded.withDigest(sha256);
  }

  /** Adds the digest of the whole file to a result of {@link #ofSamples}. */
  public Fingerprint withDigest(byte[] sha256) {
    int startIndex = decodeSampleHash(sha256) == sampleHash ? SAMPLE_HASH_BYTES : 0;
    return new Fingerprint(
        sampleHash,
        inodeHash,
        isOnNetworkMount,
        Arrays.copyOfRange(sha256, startIndex, DIGEST_BYTES));
  }

  /** Adds where the bytes are stored; {@code inodeIdentity} is 0 if it is unknown. */
  public Fingerprint withStorage(long inodeIdentity, boolean isNetworkMount) {
    int hash = 1 + Math.floorMod(HashCommon.murmurHash3(inodeIdentity), INODE_MASK);
    return new Fingerprint(
        sampleHash, inodeIdentity == 0 ? UNKNOWN_INODE : hash, isNetworkMount, digest);
  }

  /** Returns whether all 256 bits of the file's SHA-256 are recorded. */
  public boolean hasDigest() {
    return digest.length >= DIGEST_BYTES - SAMPLE_HASH_BYTES;
  }

  /** Returns whether two files with equal samples differ in a bit that both digests record. */
  boolean contradictsDigest(Fingerprint other) {
    int length = Math.min(digest.length, other.digest.length);
    return !Arrays.equals(digest, 0, length, other.digest, 0, length);
  }

  /** Returns whether both files, which must be of equal size, have the same recorded digest. */
  public boolean isConfirmedBy(@Nullable Fingerprint other) {
    return other != null
        && hasDigest()
        && sampleHash == other.sampleHash
        && Arrays.equals(digest, other.digest);
  }

  /** Returns whether the recorded digest is that of a file whose SHA-256 is {@code sha256}. */
  public boolean matchesDigest(byte[] sha256) {
    return isConfirmedBy(withDigest(sha256));
  }

  public Body encodeBody(Id contentVersion) {
    byte[] data =
        ByteBuffer.allocate(Long.BYTES + digest.length)
            .putLong(
                sampleHash << STORAGE_BITS | (long) inodeHash << 1 | (isOnNetworkMount ? 1 : 0))
            .put(digest)
            .array();
    return new Body(RecordType.PROPERTY, false, Id.NONE, data, 0, 0, Body.NO_DATE, contentVersion);
  }

  /** Returns the sample hash of an encoded fingerprint or a SHA-256. */
  static long decodeSampleHash(byte[] data) {
    return ByteBuffer.wrap(data).getLong() >>> STORAGE_BITS;
  }

  /** Returns the value of {@code field}; empty unless it describes the listed content version. */
  private static byte[] readProperty(ReplicaSnapshot snapshot, int fileRow, String field) {
    int row = findPropertyRow(snapshot, fileRow, field);
    return row == NONE ? new byte[0] : snapshot.getTable().readData(row);
  }

  private static int findPropertyRow(ReplicaSnapshot snapshot, int fileRow, String field) {
    RecordTable table = snapshot.getTable();
    int row = snapshot.findPropertyRow(table.getRecord(fileRow), field);
    return row != NONE && snapshot.isLive(row) && table.hasSameContentVersion(row, fileRow)
        ? row
        : NONE;
  }
}
