package hometree.content;

import hometree.content.cache.CacheLease;
import hometree.content.cache.ChunkRun;
import hometree.content.cache.ContentCache;
import hometree.content.cache.ContentKey;
import hometree.index.ReplicaSnapshot;
import hometree.media.thumbnail.ThumbnailSize;
import hometree.model.Body;
import hometree.model.DeviceId;
import hometree.model.ErrorCode;
import hometree.model.Fields;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.replica.Replica;
import hometree.runtime.ResourceBudget;
import hometree.scan.compare.VerificationRecorder;
import hometree.scan.read.LocalFiles;
import hometree.tree.column.Digests;
import hometree.tree.copies.Fingerprint;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.LoggerFactory;

/** What this device can supply without the network, to its own clients and to other devices. */
public final class ContentProvider {
  /** Covers 8 GB of large files, or 16,000 small ones, with a heap of 256 MB. */
  private static final long CHECKSUM_CAPACITY_BYTES = ResourceBudget.PROCESS.getHeapBytes() / 128;

  private final Replica replica;
  private final LocalFiles localFiles;
  private final ContentCache cache;
  private final ThumbnailCache thumbnails;
  private final ServedChecksums checksums = new ServedChecksums(CHECKSUM_CAPACITY_BYTES);
  private final CopyVerifier copyVerifier;
  final SharedHashing hashing = new SharedHashing();
  volatile BackupSource backups = BackupSource.NONE;

  ContentProvider(
      Replica replica, LocalFiles localFiles, ContentCache cache, ThumbnailCache thumbnails) {
    this.replica = replica;
    this.localFiles = localFiles;
    this.cache = cache;
    this.thumbnails = thumbnails;
    copyVerifier = new CopyVerifier(replica, localFiles, this, checksums);
  }

  /** Opens what the disk holds now, on a revision no older than {@code listedRevision}. */
  public OpenedFile openNewest(Id file, Id listedRevision) {
    try {
      return openRecorded(file, listedRevision);
    } catch (HometreeException e) {
      if (e.getCode() != ErrorCode.REVISION_CHANGED) {
        throw e;
      }
      try {
        return openRecorded(file, listedRevision); // The failed open has recorded the change.
      } catch (HometreeException failure) {
        // After OWNER_UNREACHABLE the caller would serve the replaced version from a cache.
        throw failure.getCode() == ErrorCode.OWNER_UNREACHABLE ? e : failure;
      }
    }
  }

  /** Opens {@code key} for {@code reader}: from the cache, its volume, or else a backup. */
  public ChunkReader openExact(ContentKey key, DeviceId reader) {
    CacheLease lease = cache.acquireCompleteLease(key);
    try {
      return lease != null ? new HeldCopyReader(lease) : openAttached(key).reader();
    } catch (HometreeException e) {
      ChunkReader copy = backups.openCopy(key, reader);
      if (copy == null) {
        throw e;
      }
      return copy;
    }
  }

  public CopyVerifier getCopyVerifier() {
    return copyVerifier;
  }

  public BackupSource getBackups() {
    return backups;
  }

  /**
   * Compares the chunks of {@code key} from {@code position} with the {@code expectedChecksums} of
   * a cache. If they differ, the file gets a new content version and this fails with {@code
   * REVISION_CHANGED}.
   */
  public void verifyChunks(ContentKey key, long position, int[] expectedChecksums) {
    try (ChunkReader reader = openAttached(key).reader()) {
      long end = position + (long) expectedChecksums.length * ChunkRun.CHUNK_BYTES;
      if (!Arrays.equals(reader.read(position, end).checksums(), expectedChecksums)) {
        localFiles.rejectVersion(key.file(), key.version());
        throw createChangeFailure(key);
      }
    }
  }

  /**
   * Returns the SHA-256 digest of {@code key}, after recording it for the household. A file that
   * may hide writes is read, unless its reads are still checked against hashed bytes.
   */
  public byte[] computeDigest(ContentKey key) {
    byte[] recorded = Digests.findDigest(replica.getSnapshot(), key.file(), key.version());
    return recorded != null && (checksums.isHashed(key) || !mayHideWrites(key))
        ? recorded
        : recordDigest(key, hashFile(key));
  }

  /** Records the digests of those {@code keys} that can be read, in one commit. */
  public void recordDigests(List<ContentKey> keys) {
    Map<RecordKey, Body> digests = new LinkedHashMap<>();
    for (ContentKey key : keys) {
      try {
        if (Digests.findDigest(replica.getSnapshot(), key.file(), key.version()) == null) {
          digests.put(
              new RecordKey(key.file(), Fields.SHA256),
              Digests.encodeBody(key.version(), hashFile(key)));
        }
      } catch (HometreeException e) {
        // A read of the file reports this failure.
        LoggerFactory.getLogger(ContentProvider.class).debug("cannot hash {}", key, e);
      }
    }
    if (!digests.isEmpty()) {
      replica.write(transaction -> {
        digests.forEach((key, body) -> Digests.putIfCurrent(transaction, key, body));
        return digests.size();
      });
    }
  }

  private byte[] recordDigest(ContentKey key, byte[] value) {
    if (Digests.findDigest(replica.getSnapshot(), key.file(), key.version()) == null) {
      Body body = Digests.encodeBody(key.version(), value);
      replica.write(transaction ->
          Digests.putIfCurrent(transaction, new RecordKey(key.file(), Fields.SHA256), body));
    }
    return value;
  }

  boolean mayHideWrites(ContentKey key) {
    try (ChunkReader reader = openAttached(key).reader()) {
      return reader.mayHideWrites();
    }
  }

  /**
   * As {@link #computeDigest}, but always reads the file. If its bytes contradict what is recorded,
   * it gets a new content version and this fails with {@code REVISION_CHANGED}.
   */
  public byte[] verifyDigest(ContentKey key) {
    ListedFile file = resolveAttached(key.file(), key.version());
    return VerificationRecorder.verifyFile(
        replica,
        localFiles,
        file.revision(),
        () -> hashWith(key, reader -> reader.computeDigest(key.size())));
  }

  private byte[] hashFile(ContentKey key) {
    return hashFile(key, () -> false);
  }

  byte[] hashFile(ContentKey key, BooleanSupplier isCancelled) {
    return hashWith(key, reader -> hashing.computeDigest(key, reader, isCancelled));
  }

  private byte[] hashWith(ContentKey key, Function<ChunkReader, byte[]> hasher) {
    try (ChunkReader reader = openAttached(key).reader()) {
      byte[] value = hasher.apply(reader);
      ReplicaSnapshot snapshot = replica.getSnapshot();
      Predicate<byte[]> isExpected =
          Fingerprint.findDigestTest(snapshot, key.file(), key.version());
      if (isExpected != null && !isExpected.test(value)) {
        localFiles.rejectVersion(key.file(), key.version());
        throw createChangeFailure(key);
      }
      checksums.markHashed(key);
      return value;
    }
  }

  /** Returns the thumbnail of {@code key}, a file on an attached volume. */
  byte[] getLocalThumbnail(ContentKey key, ThumbnailSize size) {
    return loadThumbnail(key, size, /* mayHideWrites= */ false);
  }

  /** With {@code mayHideWrites}, a stable thumbnail is from another host of the volume. */
  private byte[] loadThumbnail(ContentKey key, ThumbnailSize size, boolean mayHideWrites) {
    Supplier<byte[]> renderer = () -> thumbnails.renderThumbnail(openAttached(key), size);
    return thumbnails.getThumbnail(
        key,
        size,
        renderer,
        cached -> {
          ThumbnailSource source = ThumbnailSource.parseTrailer(cached);
          if (ThumbnailSource.isStable(cached) && !mayHideWrites) {
            return cached;
          }
          if (source == null) {
            return ThumbnailSource.hasTrailer(cached) || mayHideWrites(key)
                ? renderer.get()
                : ThumbnailSource.markStable(cached);
          }
          try (ChunkReader reader = new LocalReader(localFiles, checksums, key)) {
            if (!source.isUnchangedIn(reader)) {
              localFiles.rejectVersion(key.file(), key.version());
              throw createChangeFailure(key);
            }
          }
          return cached;
        });
  }

  /**
   * As {@link #getLocalThumbnail}, for another device: even a cached one is refused whenever the
   * file would be.
   */
  public byte[] getThumbnail(ContentKey key, ThumbnailSize size) {
    return loadThumbnail(key, size, mayHideWrites(key));
  }

  boolean isAttached(Id file) {
    return localFiles.isAvailable(ListedFile.resolve(replica.getSnapshot(), file).volumeId());
  }

  public VolumeReport reportVolumes() {
    return new VolumeReport(listAbsentVolumes(), localFiles.listRunningScans());
  }

  private List<Id> listAbsentVolumes() {
    return replica.getSnapshot().getHousehold().volumes().entrySet().stream()
        .filter(entry -> entry.getValue().host().equals(replica.getDeviceId()))
        .map(Map.Entry::getKey)
        .filter(volume -> !localFiles.isAvailable(volume))
        .toList();
  }

  private OpenedFile openRecorded(Id file, Id listedRevision) {
    ListedFile current = resolveAttached(file, listedRevision);
    return new OpenedFile(current.revision(), openReader(current.getKey()));
  }

  private OpenedFile openAttached(ContentKey key) {
    ListedFile file = resolveAttached(key.file(), key.version());
    if (!file.getKey().equals(key)) {
      throw createChangeFailure(key);
    }
    return new OpenedFile(file.revision(), openReader(key));
  }

  private ChunkReader openReader(ContentKey key) {
    ChunkReader reader = new LocalReader(localFiles, checksums, key);
    return reader.mayHideWrites() && !checksums.isHashed(key)
        ? new RereadingReader(reader, 0, key.size(), position -> checksums.wasRead(key, position))
        : reader;
  }

  static HometreeException createChangeFailure(ContentKey key) {
    return new HometreeException(
        ErrorCode.REVISION_CHANGED,
        "it has changed since content version " + key.version() + "; read it again");
  }

  ListedFile resolveAttached(Id file, Id knownRevision) {
    ReplicaSnapshot snapshot = replica.getSnapshot();
    if (!snapshot.covers(knownRevision)) {
      // A rolled-back owner would answer with a revision older than the one that the reader lists.
      throw new OwnerBehindException("it has not yet caught up with revision " + knownRevision);
    }
    ListedFile listed = ListedFile.resolve(snapshot, file);
    if (!localFiles.isAvailableOrBlocked(listed.volumeId())) {
      throw new HometreeException(ErrorCode.OWNER_UNREACHABLE, listed.describeDetachedVolume());
    }
    return listed;
  }
}
