package hometree.content.peer;

import hometree.codec.ByteReader;
import hometree.content.ChunkReader;
import hometree.content.ListedFile;
import hometree.content.OpenedFile;
import hometree.content.ReadDeadline;
import hometree.content.cache.CacheLease;
import hometree.content.cache.ChunkRun;
import hometree.content.cache.ContentCache;
import hometree.content.cache.ContentKey;
import hometree.content.peer.ConnectionPool.Response;
import hometree.model.DeviceId;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.Revision;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Opens files that are not on an attached volume: from the owner, the cache or a holder. */
public final class RemoteFiles {
  /** The {@code firstPosition} with which the owner only confirms the revision. */
  public static final long NO_PREFETCH = Long.MAX_VALUE;

  /** Requested together with the open, so that a small file takes one round trip. */
  private static final int FIRST_READ_BYTES = 2 * ChunkRun.CHUNK_BYTES;

  private final ConnectionPool pool;
  private final ContentCache cache;
  private final Reachability reachability;
  private final NegativeCache unreachableFiles;
  private final UnlistedRevisions unlistedRevisions;

  /** By content version. */
  private final NegativeCache replacedVersions;

  public RemoteFiles(
      ConnectionPool pool,
      ContentCache cache,
      Reachability reachability,
      NegativeCache unreachableFiles,
      UnlistedRevisions unlistedRevisions) {
    this.pool = pool;
    this.cache = cache;
    this.reachability = reachability;
    this.unreachableFiles = unreachableFiles;
    this.unlistedRevisions = unlistedRevisions;
    this.replacedVersions = unreachableFiles.createEmptyCopy();
  }

  /** Returns {@code listed} with the newest revision that this device has listed or served. */
  public ListedFile resolveNewest(ListedFile listed) {
    return unlistedRevisions.resolveNewest(listed);
  }

  /** Opens the owner's current revision or, without the owner, that of {@link #resolveNewest}. */
  public OpenedFile openNewest(ListedFile listed, long firstPosition, ReadDeadline deadline) {
    ListedFile file = resolveNewest(listed);
    ContentKey key = file.getKey();
    long readStart = ChunkRun.alignDown(Math.min(firstPosition, key.size()));
    long readEnd =
        firstPosition == NO_PREFETCH || cache.getStoredBytes(key) > 0
            ? readStart
            : ChunkRun.alignUp(Math.min(readStart + FIRST_READ_BYTES, key.size()));
    DeviceId owner = file.volume().host();
    HometreeException refusal = unreachableFiles.findRefusal(key.file());
    if (refusal != null && !pool.isResponsive(owner) && !cache.isComplete(key)) {
      throw refusal;
    }
    PeerRequest request =
        PeerRequest.ofOpenNewest(listed.revision(), readStart, readEnd, deadline.getBusyDeadline());
    AtomicReference<@Nullable OpenedFile> cached = new AtomicReference<>();
    BooleanSupplier isCached =
        () -> {
          cached.set(openCached(file));
          return cached.get() != null;
        };
    Response response =
        findNewest(
            file,
            request,
            firstPosition < key.size() ? readStart : NO_PREFETCH,
            deadline,
            isCached);
    return response == null
        ? Objects.requireNonNull(cached.get())
        : openResponse(file, response, deadline, cache::acquireLease);
  }

  /**
   * As {@link #openNewest} from the first byte, for a backup. The cache is neither read nor filled.
   */
  public OpenedFile openUncached(ListedFile file, ReadDeadline deadline) {
    long readEnd = ChunkRun.alignUp(Math.min(FIRST_READ_BYTES, file.getKey().size()));
    PeerRequest request =
        PeerRequest.ofOpenNewest(file.revision(), 0, readEnd, deadline.getBusyDeadline())
            .withType(Protocol.FrameType.OPEN_FOR_BACKUP);
    Response response = findNewest(file, request, 0, deadline, () -> false);
    return openResponse(file, Objects.requireNonNull(response), deadline, _ -> null);
  }

  /** Opens exactly the content version of {@code file}, on any device but not in the cache. */
  public ChunkReader openExact(ListedFile file, ReadDeadline deadline) {
    PeerRequest request = PeerRequest.ofOpenExact(file.getKey(), deadline.getBusyDeadline());
    Response response =
        Objects.requireNonNull(
            startSearch(file, deadline).findSource(request, NO_PREFETCH, () -> false));
    return createOpenedFile(
            file,
            Protocol.decodePermissions(new ByteReader(response.result())),
            /* isConfirmedByOwner= */ false,
            /* mayHideWrites= */ false,
            null,
            new RemoteReader.Source(response, deadline))
        .reader();
  }

  /** Opens the revision of {@code file} if all of its bytes are cached, or else returns null. */
  public @Nullable OpenedFile openCached(ListedFile file) {
    CacheLease lease = cache.acquireCompleteLease(file.getKey());
    return lease == null
        ? null
        : createOpenedFile(
            file,
            lease.getPermissions(),
            /* isConfirmedByOwner= */ false,
            /* mayHideWrites= */ false,
            lease,
            null);
  }

  public SourceSearch startSearch(ListedFile file, ReadDeadline deadline) {
    return new SourceSearch(pool, reachability, file, deadline);
  }

  /** Notes that a transfer of {@code file} has ended with {@code error}. */
  void recordFailure(ListedFile file, HometreeException error) {
    if (error.getCode() == ErrorCode.OWNER_UNREACHABLE) {
      unreachableFiles.addRefusal(file.getKey().file(), error);
    } else if (error.getCode() == ErrorCode.REVISION_CHANGED) {
      replacedVersions.addRefusal(file.revision().contentVersion(), error);
    }
  }

  /** Returns whether an owner has just ended a transfer because {@code version} was replaced. */
  public boolean wasJustReplaced(Id version) {
    return replacedVersions.findRefusal(version) != null;
  }

  /**
   * An owner whose disk is absent is asked again as a holder, of a backup or of its drive's pin.
   */
  private @Nullable Response findNewest(
      ListedFile file,
      PeerRequest request,
      long position,
      ReadDeadline deadline,
      BooleanSupplier isCached) {
    try {
      return startSearch(file, deadline).findSource(request, position, isCached);
    } catch (HometreeException e) {
      if (e.getCode() != ErrorCode.OWNER_UNREACHABLE
          || !pool.isResponsive(file.volume().host())
          || !(file.volume().portable() || reachability.isBackedUpByOwner(file))) {
        throw e;
      }
      PeerRequest exact = PeerRequest.ofOpenExact(file.getKey(), deadline.getBusyDeadline());
      return startSearch(file, deadline).findSource(exact, position, isCached);
    }
  }

  /** Opens the revision that the owner has named, or from a holder the listed one. */
  private OpenedFile openResponse(
      ListedFile listed,
      Response response,
      ReadDeadline deadline,
      Function<ContentKey, @Nullable CacheLease> leases) {
    PeerConnection connection = response.connection();
    try {
      ByteReader result = new ByteReader(response.result());
      int permissions = Protocol.decodePermissions(result);
      // From its backup the owner answers as a holder does, without a revision.
      boolean isOwner =
          connection.getDevice().equals(listed.volume().host()) && result.hasRemaining();
      Revision revision =
          isOwner ? Protocol.decodeRevision(listed.getKey().file(), result) : listed.revision();
      boolean mayHideWrites = isOwner && result.readByte() != 0;
      unlistedRevisions.addRevision(revision, listed.revision());
      ListedFile current = new ListedFile(revision, listed.volumeId(), listed.volume());
      CacheLease lease = leases.apply(current.getKey());
      if (lease != null) {
        lease.setPermissions(permissions);
        if (lease.isComplete()) {
          pool.releaseConnection(connection);
          return createOpenedFile(current, permissions, isOwner, mayHideWrites, lease, null);
        }
      }
      RemoteReader.Source source = new RemoteReader.Source(response, deadline);
      return createOpenedFile(current, permissions, isOwner, mayHideWrites, lease, source);
    } catch (RuntimeException e) {
      connection.close();
      throw e;
    }
  }

  private OpenedFile createOpenedFile(
      ListedFile file,
      int permissions,
      boolean isConfirmedByOwner,
      boolean mayHideWrites,
      @Nullable CacheLease lease,
      RemoteReader.@Nullable Source source) {
    return new OpenedFile(
        file.revision(),
        new RemoteReader(
            this, pool, file, permissions, isConfirmedByOwner, mayHideWrites, lease, source));
  }
}
