package hometree.content;

import hometree.content.cache.ChunkRun;
import hometree.content.cache.ContentCache;
import hometree.content.cache.ContentKey;
import hometree.content.cache.ExcludedContentEvictor;
import hometree.content.peer.ConnectionPool;
import hometree.content.peer.ContentServer;
import hometree.content.peer.ContentThrottle;
import hometree.content.peer.NegativeCache;
import hometree.content.peer.Reachability;
import hometree.content.peer.RemoteFiles;
import hometree.content.peer.UnlistedRevisions;
import hometree.media.thumbnail.MediaProgram;
import hometree.media.thumbnail.ProgramRunner;
import hometree.media.thumbnail.ThumbnailRenderer;
import hometree.media.thumbnail.ThumbnailSize;
import hometree.model.DeviceId;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.Revision;
import hometree.replica.Replica;
import hometree.runtime.DiskQueue;
import hometree.runtime.Job;
import hometree.runtime.Scheduler;
import hometree.runtime.WorkClass;
import hometree.scan.read.LocalFiles;
import hometree.scan.status.ScanProgress;
import hometree.tree.Entry;
import hometree.tree.service.Tree;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The read path of one device. Thread-safe.
 *
 * <p>Methods that read a file throw {@link hometree.model.HometreeException} with {@code
 * NOT_FOUND}, {@code NOT_A_FILE}, {@code REVISION_CHANGED} or, within 3 seconds, {@code
 * OWNER_UNREACHABLE}.
 */
public final class ContentService implements AutoCloseable {
  private static final Duration CACHE_SYNC_DELAY = Duration.ofSeconds(1);

  private final Replica replica;
  private final LocalFiles localFiles;
  private final ContentCache cache;
  private final ConnectionPool pool;
  private final Reachability reachability;
  private final UnlistedRevisions unlistedRevisions;
  private final CopyFallback copies;
  private final FileOpener opener;
  private final ContentProvider provider;
  private final Derivations derivations;
  private final ThumbnailRenderer renderer;
  private final ThumbnailCache thumbnails;
  private final ContentServer server;
  private final PinCopier pinCopier;
  private final PinConfirmer pinConfirmer;
  private final BackupTransfers backupTransfers;
  private final CopyChecks copyChecks;
  private final AbortedTransfers abortedTransfers;
  private volatile ContentSettings settings;
  private Runnable settingsListener = () -> {};

  ContentService(
      Replica replica,
      Tree tree,
      LocalFiles localFiles,
      ContentPeers peers,
      Path cacheDirectory,
      Path servedRevisionsPath,
      ProgramRunner programRunner,
      NegativeCache unreachableFiles) {
    this.replica = replica;
    this.localFiles = localFiles;
    settings = ContentSettings.loadFrom(replica.getStore());
    // The directory names carry the version of the cache format.
    cache = new ContentCache(cacheDirectory.resolve("files-1"), settings.cacheBytes());
    abortedTransfers =
        new AbortedTransfers(cacheDirectory.resolve("transfers-1"), System::currentTimeMillis);
    renderer = new ThumbnailRenderer(programRunner, cacheDirectory.resolve("rendering"));
    thumbnails = new ThumbnailCache(cacheDirectory, renderer, replica);
    ContentThrottle throttle = new ContentThrottle(peers, System::nanoTime);
    pool = new ConnectionPool(peers, throttle);
    reachability = new Reachability(replica, localFiles, peers, pool);
    provider = new ContentProvider(replica, localFiles, cache, thumbnails);
    unlistedRevisions = new UnlistedRevisions(replica, servedRevisionsPath);
    RemoteFiles remoteFiles =
        new RemoteFiles(pool, cache, reachability, unreachableFiles, unlistedRevisions);
    copies = new CopyFallback(tree, cache, reachability, pool, provider.getCopyVerifier());
    opener = new FileOpener(replica, localFiles, cache, provider, remoteFiles, copies);
    derivations =
        new Derivations(
            replica, localFiles, provider, remoteFiles, thumbnails, opener, reachability);
    server = new ContentServer(provider, throttle, replica.environment.scheduler().getLoad());
    pinCopier = new PinCopier(replica, cache, opener);
    pinConfirmer = new PinConfirmer(cache, pinCopier, provider);
    backupTransfers = new BackupTransfers(replica, localFiles, provider, remoteFiles, pinCopier);
    copyChecks =
        new CopyChecks(
            replica, reachability, remoteFiles, backupTransfers, provider.getCopyVerifier());
  }

  /** Loads the cache in {@code cacheDirectory}, which is created if needed. Starts no thread. */
  public static ContentService create(
      Replica replica,
      Tree tree,
      LocalFiles localFiles,
      ContentPeers peers,
      Path cacheDirectory,
      Path servedRevisionsPath,
      ProgramRunner programRunner) {
    return new ContentService(
        replica,
        tree,
        localFiles,
        peers,
        cacheDirectory,
        servedRevisionsPath,
        programRunner,
        new NegativeCache(System::nanoTime));
  }

  /**
   * Opens a file on a revision that is no older than the one this replica lists, or on the content
   * of {@link ReadRequest#revision}. A reachable owner confirms the revision first; if the file has
   * changed, the handle is on the new revision.
   */
  public ContentHandle open(ReadRequest request) {
    return opener.openHandle(request);
  }

  /** Starts the job that syncs the cache files once they are complete, so that no read waits. */
  public Job startCacheSync(Scheduler scheduler) {
    List<ContentCache> caches = listCaches();
    Job job =
        scheduler.createSlicedJob(
            "syncing the cache",
            WorkClass.BLOCKING,
            _ -> caches.stream().anyMatch(ContentCache::syncNextEntry));
    caches.forEach(each -> each.setSyncListener(() -> job.signalAfter(CACHE_SYNC_DELAY)));
    return job;
  }

  /** Starts deleting the content and thumbnails of excluded files. */
  public ExcludedContentEvictor startEvictor(Scheduler scheduler) {
    return new ExcludedContentEvictor(replica, listCaches(), scheduler);
  }

  private List<ContentCache> listCaches() {
    return List.of(cache, getThumbnailCache(), thumbnails.getCache(ThumbnailSize.PREVIEW));
  }

  /** Returns the age of the oldest call of a read that the state directory has not answered. */
  public Duration getDiskDelay() {
    return listCaches().stream()
        .map(ContentCache::getDiskDelay)
        .reduce(abortedTransfers.disk.getLongestDelay(), BinaryOperator.maxBy(Duration::compareTo));
  }

  /** Returns the availability of {@code entry}; virtual folders are local. Never blocks. */
  public Availability getAvailability(Entry entry) {
    DeviceId host = entry.host();
    if (host == null) {
      return Availability.LOCAL;
    }
    Availability availability = reachability.getVolumeAvailability(entry.volume(), host);
    if (availability == Availability.LOCAL) {
      return availability;
    }
    ContentKey key = getReadableKey(entry);
    if (cache.findComplete(key.version()) != null) {
      return Availability.CACHED;
    }
    if (availability == Availability.OFFLINE) {
      availability = reachability.getBackupAvailability(key);
    }
    return key.version().equals(entry.contentVersion())
        ? Collections.min(List.of(availability, copies.getAvailability(entry)))
        : availability;
  }

  /** Returns the listed content of {@code entry}, or a newer one that this device has served. */
  public ContentKey getReadableKey(Entry entry) {
    Revision served = unlistedRevisions.findRevision(entry.recordId());
    return served != null
        ? ContentKey.of(served)
        : new ContentKey(entry.recordId(), entry.contentVersion(), entry.size());
  }

  /** Returns the scan of {@code volume} that {@code host} has recently reported. Never blocks. */
  public @Nullable ScanProgress findRemoteScan(Id volume, DeviceId host) {
    return reachability.findRemoteScan(volume, host);
  }

  /**
   * Returns the SHA-256 digest of the listed content version of {@code file}. If it is not recorded
   * yet, the owner reads the whole file and records it.
   *
   * @param path the name of the file in error messages
   */
  public DerivedData getDigest(Id file, String path) {
    return derivations.getDigest(file, path);
  }

  /**
   * Has the owner of {@code keys}, which are on one volume, durably record the digests of those
   * that it can read. Returns false if the owner is known to be unreachable.
   */
  public boolean tryRecordDigests(List<ContentKey> keys) {
    return derivations.tryRecordDigests(keys);
  }

  /** Returns whether the content version of {@code revision} has had another name or parent. */
  public boolean wasRenamed(Revision revision) {
    return derivations.wasRenamed(revision);
  }

  /**
   * Has a reachable owner replace the renamed {@code file}'s content version if it is unverified.
   * Returns the key of the current version, or null if the owner is unreachable.
   */
  public @Nullable ContentKey confirmRenamedFile(Id file) {
    return derivations.confirmRenamedFile(file);
  }

  /** As {@link #getDigest}, but the owner reads the file even if its digest is recorded. */
  public DerivedData verifyDigest(Id file, String path) {
    return derivations.verifyDigest(file, path);
  }

  /**
   * Returns a JPEG thumbnail of the listed content version of {@code file}, and keeps it for
   * offline use. Fails with {@code UNSUPPORTED_MEDIA} if the file is not a decodable photo or
   * video.
   */
  public DerivedData getThumbnail(Id file, String path, ThumbnailSize size) {
    try {
      DerivedData stored = derivations.getThumbnail(file, path, size);
      return new DerivedData(
          stored.contentVersion(), ThumbnailSource.removeTrailer(stored.bytes()));
    } catch (HometreeException e) {
      throw e.getCode() == ErrorCode.MISSING_DECODER
          ? new HometreeException(ErrorCode.UNSUPPORTED_MEDIA, e.getMessage(), e)
          : e;
    }
  }

  public List<MediaProgram> listMissingPrograms() {
    return renderer.listMissingPrograms();
  }

  /** Never blocks. */
  public VolumeReport reportVolumes() {
    return provider.reportVolumes();
  }

  /** Answers the requests of {@code device} until {@code stream} ends, and closes it. */
  public void serveStream(DeviceId device, ContentStream stream) {
    server.serveStream(device, stream);
  }

  public ContentSettings getSettings() {
    return settings;
  }

  /** Saves {@code newSettings} and evicts what no longer fits. Pinned content always stays. */
  public synchronized void setSettings(ContentSettings newSettings) {
    newSettings.saveTo(replica.getStore());
    settings = newSettings;
    cache.setCapacityBytes(newSettings.cacheBytes());
    settingsListener.run();
  }

  /** Runs {@code listener} after each later {@link #setSettings}. */
  public synchronized void setSettingsListener(Runnable listener) {
    settingsListener = listener;
  }

  /** Runs {@code listener} whenever {@link #getReadableKey} gets ahead of the tree. */
  public void setServedRevisionListener(Runnable listener) {
    unlistedRevisions.setListener(listener);
  }

  public CopyChecks getCopyChecks() {
    return copyChecks;
  }

  public BackupTransfers getBackupTransfers() {
    return backupTransfers;
  }

  public AbortedTransfers getAbortedTransfers() {
    return abortedTransfers;
  }

  public ContentCache getCache() {
    return cache;
  }

  /**
   * Fetches the chunks of {@code key} that the cache lacks, verifies the others, and makes the
   * entry durable and exempt from eviction. Progress is kept if it fails or {@code isCancelled}
   * ends it.
   */
  public void copyPinned(ContentKey key, BooleanSupplier isCancelled) {
    pinCopier.copyPinned(key, isCancelled);
  }

  /**
   * Has the owner confirm the pinned {@code key}, by its bytes if it may hide writes. Fails with
   * {@code REVISION_CHANGED} if the file has another content version then.
   */
  public void confirmPinned(ContentKey key, BooleanSupplier isCancelled) {
    pinConfirmer.confirmPinned(key, isCancelled);
  }

  /** As {@link #confirmPinned}, for the thumbnail of {@code key}. */
  public void confirmPinnedThumbnail(ContentKey key) {
    DerivedData thumbnail =
        derivations.getThumbnail(key.file(), "its thumbnail", ThumbnailSize.THUMBNAIL);
    if (!thumbnail.contentVersion().equals(key.version())) {
      throw ContentProvider.createChangeFailure(key);
    }
  }

  /** Returns whether {@code volume} is known to be out of reach. Never blocks. */
  public boolean isOffline(Id volume, DeviceId host) {
    return reachability.getVolumeAvailability(volume, host) == Availability.OFFLINE;
  }

  /**
   * Returns a test of whether a file is on the disk of the state directory, which this device
   * cannot leave behind. It remembers its results per mount, so use it briefly and on one thread.
   */
  public Predicate<Id> createSystemDiskTest() {
    Map<Path, Boolean> resultsByMount = new HashMap<>();
    Set<Path> presentMounts = new HashSet<>();
    LocalFiles.StorageProbe probe = localFiles.createStorageProbe();
    return file -> {
      Path mount = localFiles.findMountDirectory(file);
      if (mount == null
          || !resultsByMount.computeIfAbsent(
              mount, _ -> localFiles.testOnDisk(file, () -> cache.isOnSameDisk(mount)))) {
        return false;
      }
      if (!presentMounts.contains(mount)) {
        try {
          var _ = DiskQueue.callWithoutBlockedDisks(() -> probe.readStorage(file));
        } catch (HometreeException e) {
          return false; // The directory may be the empty mount point of an absent disk.
        }
        presentMounts.add(mount);
      }
      return true;
    };
  }

  public ContentCache getThumbnailCache() {
    return thumbnails.getCache(ThumbnailSize.THUMBNAIL);
  }

  /** As {@link #copyPinned}, for the thumbnail of {@code key} or the fact that it has none. */
  public void copyPinnedThumbnail(ContentKey key) {
    // A thumbnail is one run. If the file cache cannot free that, the thumbnail cache may.
    cache.tryFreeDiskBytes(ChunkRun.MAX_BYTES);
    try {
      DerivedData thumbnail =
          derivations.getThumbnail(key.file(), "its thumbnail", ThumbnailSize.THUMBNAIL);
      thumbnails.pinThumbnail(key.file(), thumbnail);
    } catch (HometreeException e) {
      if (e.getCode() == ErrorCode.REVISION_CHANGED) {
        // Fails with another code unless a new revision is about to be listed.
        pinCopier.openSource(key.file(), RemoteFiles.NO_PREFETCH).reader().close();
      }
      if (e.getCode() == ErrorCode.MISSING_DECODER) {
        getThumbnailCache().unpin(key); // An earlier release stored this as an absence.
      }
      if (e.getCode() != ErrorCode.UNSUPPORTED_MEDIA) {
        throw e;
      }
      thumbnails.pinAbsence(key);
    }
  }

  /** Returns the connected devices and online volumes, to detect when a retry may succeed. */
  public Sources getSources() {
    return reachability.getSources();
  }

  @Override
  public void close() {
    server.close();
    pool.close();
  }
}
