package hometree.content;

import hometree.content.cache.ContentCache;
import hometree.content.cache.ContentKey;
import hometree.content.peer.RemoteFiles;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.replica.Replica;
import hometree.runtime.DiskQueue;
import hometree.scan.read.LocalFiles;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides which revision a request reads, and from where. Thread-safe. */
final class FileOpener {
  private final Replica replica;
  private final LocalFiles localFiles;
  private final ContentCache cache;
  private final ContentProvider provider;
  private final RemoteFiles remoteFiles;
  private final CopyFallback copies;

  FileOpener(
      Replica replica,
      LocalFiles localFiles,
      ContentCache cache,
      ContentProvider provider,
      RemoteFiles remoteFiles,
      CopyFallback copies) {
    this.replica = replica;
    this.localFiles = localFiles;
    this.cache = cache;
    this.provider = provider;
    this.remoteFiles = remoteFiles;
    this.copies = copies;
  }

  /** Opens a handle whose first chunk is loaded, restarting if the file changes before that. */
  ContentHandle openHandle(ReadRequest request) {
    ReadDeadline deadline = new ReadDeadline(request.arrivalNanos());
    return Restarts.runWithRestarts(
        deadline,
        () -> {
          BufferedHandle handle =
              new BufferedHandle(openRequested(request, deadline), request.path());
          try {
            handle.prefetch(request.firstPosition().applyAsLong(handle.getRevision()));
            return handle;
          } catch (RuntimeException e) {
            handle.close();
            throw e;
          }
        });
  }

  /** Opens the newest reachable revision of {@code file}. Errors do not name a path. */
  OpenedFile openNewest(ListedFile file, long firstPosition, ReadDeadline deadline) {
    ListedFile newest = remoteFiles.resolveNewest(file);
    return copies.openFile(
        newest,
        deadline,
        (source, prefetches) ->
            openSource(
                source.equals(newest) ? file : source,
                prefetches ? firstPosition : RemoteFiles.NO_PREFETCH,
                deadline));
  }

  /** Applies {@code reader} to {@code file}, or to a copy whose bytes are still equal. */
  <T> T readFileOrCopy(ListedFile file, ReadDeadline deadline, Function<ListedFile, T> reader) {
    return copies.readFile(
        file, deadline, (copy, _) -> openSource(copy, RemoteFiles.NO_PREFETCH, deadline), reader);
  }

  private OpenedFile openSource(ListedFile file, long firstPosition, ReadDeadline deadline) {
    try {
      return openOwnerOrCache(file, firstPosition, deadline);
    } catch (HometreeException e) {
      ListedFile newest = remoteFiles.resolveNewest(file);
      ChunkReader backup =
          e.getCode() == ErrorCode.OWNER_UNREACHABLE
              ? provider.getBackups().openCopy(newest.getKey(), replica.getDeviceId())
              : null;
      if (backup == null) {
        throw e;
      }
      return new OpenedFile(newest.revision(), backup);
    }
  }

  private OpenedFile openOwnerOrCache(ListedFile file, long firstPosition, ReadDeadline deadline) {
    OpenedFile local = localFiles.isAvailableOrBlocked(file.volumeId()) ? openLocal(file) : null;
    if (local != null) {
      return local;
    }
    return remoteFiles.openNewest(file, firstPosition, deadline);
  }

  /** Returns null if the disk does not answer and another device has become its host. */
  private @Nullable OpenedFile openLocal(ListedFile file) {
    Supplier<OpenedFile> opening =
        () -> provider.openNewest(file.getKey().file(), file.revision().id());
    try {
      return cache.isComplete(file.getKey())
          ? DiskQueue.callWithoutBlockedDisks(opening)
          : opening.get();
    } catch (HometreeException e) {
      if (e.getCode() != ErrorCode.OWNER_UNREACHABLE) {
        throw e;
      }
      // The drive may block, or have been unplugged a moment ago.
      if (!file.volume().host().equals(replica.getDeviceId())) {
        return null;
      }
      OpenedFile cached = remoteFiles.openCached(file);
      if (cached == null) {
        throw e;
      }
      return cached;
    }
  }

  private OpenedFile openRequested(ReadRequest request, ReadDeadline deadline) {
    try {
      ReplicaSnapshot snapshot = replica.getSnapshot();
      ListedFile file = ListedFile.resolve(snapshot, request.file());
      Id revision = request.revision();
      long firstPosition = request.firstPosition().applyAsLong(file.revision());
      return revision == null
          ? openNewest(file, firstPosition, deadline)
          : openRevision(snapshot, file, revision, firstPosition, deadline);
    } catch (HometreeException e) {
      throw BufferedHandle.addPath(request.path(), addPinnedVersion(request.file(), e));
    }
  }

  /** Names the pinned bytes of an unreachable {@code file}, which outlive its bounded history. */
  private HometreeException addPinnedVersion(Id file, HometreeException failure) {
    ContentKey pinned =
        failure.getCode() == ErrorCode.OWNER_UNREACHABLE ? cache.findPinned(file) : null;
    return pinned == null
        ? failure
        : new HometreeException(
            failure.getCode(),
            failure.getMessage()
                + "; its pinned bytes are readable as revision "
                + pinned.version(),
            failure);
  }

  private OpenedFile openRevision(
      ReplicaSnapshot snapshot,
      ListedFile file,
      Id revision,
      long firstPosition,
      ReadDeadline deadline) {
    Revision known = findRevision(snapshot, file, revision);
    Id version = known == null ? revision : known.contentVersion();
    Revision current = file.revision();
    // A revision that this replica has not yet received may be one that the owner has named.
    if ((version.equals(current.contentVersion()) || !snapshot.covers(revision))
        && !remoteFiles.wasJustReplaced(version)) {
      OpenedFile opened = openNewest(file, firstPosition, deadline);
      current = opened.revision();
      if (current.id().equals(revision) || current.contentVersion().equals(version)) {
        return opened;
      }
      opened.reader().close();
    }
    if (known != null && cache.isPinned(ContentKey.of(known))) {
      OpenedFile pinned =
          remoteFiles.openCached(new ListedFile(known, file.volumeId(), file.volume()));
      if (pinned != null) {
        return pinned;
      }
    }
    throw new HometreeException(
        ErrorCode.REVISION_CHANGED,
        "revision %s is not the current revision%s; read it again without a revision"
            .formatted(
                revision, version.equals(current.contentVersion()) ? "" : " " + current.id()));
  }

  private @Nullable Revision findRevision(ReplicaSnapshot snapshot, ListedFile file, Id revision) {
    RecordKey recordKey = file.revision().key();
    RecordState state = snapshot.findState(recordKey);
    Revision retained =
        state == null
            ? null
            : Stream.concat(state.leaves().stream(), state.history().stream())
                .filter(
                    known -> known.id().equals(revision) || known.contentVersion().equals(revision))
                .findFirst()
                .orElse(null);
    ContentKey cached = cache.findComplete(revision);
    if (retained != null || cached == null || !cached.file().equals(recordKey.subject())) {
      return retained;
    }
    // Pinned bytes can outlive the bounded history, which leaves only their size known.
    Body listed = file.revision().body();
    Body body =
        new Body(
            RecordType.FILE,
            false,
            listed.parent(),
            listed.data(),
            cached.size(),
            0,
            Body.NO_DATE,
            Id.NONE);
    return new Revision(recordKey, revision, 0, body);
  }
}
