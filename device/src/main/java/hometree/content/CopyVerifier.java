package hometree.content;

import hometree.content.cache.ContentKey;
import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.DeviceId;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.replica.Replica;
import hometree.scan.read.LocalFiles;
import hometree.tree.copies.Fingerprint;
import hometree.tree.copies.VanishedFiles;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;

/** Proves that this device's disks still hold what counts as a copy. Thread-safe. */
public final class CopyVerifier {
  /** A player opens a file for each seek, and the checksums of a large one are not all kept. */
  private static final Duration DIGEST_LIFETIME = Duration.ofHours(1);

  private static final int MAX_REMEMBERED_COUNT = 1024;

  private final Replica replica;
  private final LocalFiles localFiles;
  private final ContentProvider provider;
  private final ServedChecksums checksums;

  /** By content version, oldest first. Guarded by this. */
  private final SequencedMap<Id, Deadline> digestExpiries = new LinkedHashMap<>();

  CopyVerifier(
      Replica replica, LocalFiles localFiles, ContentProvider provider, ServedChecksums checksums) {
    this.replica = replica;
    this.localFiles = localFiles;
    this.provider = provider;
    this.checksums = checksums;
  }

  /**
   * Returns the SHA-256 of the bytes that a read of {@code key} returns. If they contradict what is
   * recorded, the file gets a new content version and this fails with {@code REVISION_CHANGED}.
   */
  public byte[] hashCopy(ContentKey key, BooleanSupplier isCancelled) {
    byte[] recorded = Fingerprint.findSha256(replica.getSnapshot(), key.file(), key.version());
    if (recorded == null) {
      return provider.computeDigest(key);
    }
    if (checksums.isHashed(key) || (wasHashedRecently(key) && !provider.mayHideWrites(key))) {
      return recorded;
    }
    byte[] digest = provider.hashFile(key, isCancelled);
    rememberHash(key);
    return digest;
  }

  /** Estimates how many bytes {@link #hashCopy} would read. Does no I/O. */
  long countUnhashedBytes(ContentKey key) {
    return checksums.isHashed(key) || wasHashedRecently(key)
        ? 0
        : provider.hashing.countRemainingBytes(key);
  }

  /**
   * Compares the status of {@code key} with its record, and reads no byte. Fails with {@code
   * OWNER_UNREACHABLE} if its disk is absent or failing, and with another code if it is no copy.
   */
  public void confirmCopy(ContentKey key) {
    boolean wasCompared = hasProperty(key, Fingerprint::isRecorded);
    if (!provider.resolveAttached(key.file(), key.version()).getKey().equals(key)) {
      throw ContentProvider.createChangeFailure(key);
    }
    try {
      if (!isPlaceholder(key.file())) {
        localFiles.open(key.file(), key.version()).close();
      }
    } catch (HometreeException e) {
      boolean isWithdrawn = wasCompared && !hasProperty(key, Fingerprint::isRecorded);
      throw isWithdrawn || hasProperty(key, VanishedFiles::hasVanished)
          ? ContentProvider.createChangeFailure(key)
          : e;
    }
  }

  /**
   * Checks the backup of {@code key} on {@code managedVolume}, and fails as {@link #confirmCopy}.
   *
   * @param readsAll whether to return its SHA-256, instead of checking its size and first block
   */
  public byte[] checkBackup(Id managedVolume, ContentKey key, boolean readsAll, DeviceId reader) {
    try (ChunkReader copy = provider.getBackups().openCopyOn(managedVolume, key, reader)) {
      if (copy == null) {
        throw new HometreeException(ErrorCode.REVISION_CHANGED, "its backup is damaged or absent");
      }
      return readsAll ? copy.computeDigest(key.size()) : new byte[0];
    }
  }

  private boolean isPlaceholder(Id file) {
    try {
      return localFiles.createStorageProbe().readStorage(file).isPlaceholder();
    } catch (HometreeException e) {
      return false; // Opening the file records why it has no status.
    }
  }

  private boolean hasProperty(ContentKey key, BiPredicate<ReplicaSnapshot, Integer> rowTest) {
    ReplicaSnapshot snapshot = replica.getSnapshot();
    int row = snapshot.findRow(RecordKey.ofEntity(key.file()));
    return row != RecordTable.NONE && rowTest.test(snapshot, row);
  }

  private synchronized boolean wasHashedRecently(ContentKey key) {
    Deadline expiry = digestExpiries.get(key.version());
    return expiry != null && !expiry.hasPassed();
  }

  private synchronized void rememberHash(ContentKey key) {
    digestExpiries.putLast(key.version(), Deadline.after(DIGEST_LIFETIME));
    if (digestExpiries.size() > MAX_REMEMBERED_COUNT) {
      digestExpiries.pollFirstEntry();
    }
  }
}
