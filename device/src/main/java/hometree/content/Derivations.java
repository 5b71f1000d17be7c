package hometree.content;

import hometree.content.cache.ContentKey;
import hometree.content.peer.PeerRequest;
import hometree.content.peer.Reachability;
import hometree.content.peer.RemoteFiles;
import hometree.media.thumbnail.ThumbnailSize;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.RecordState;
import hometree.model.Revision;
import hometree.replica.Replica;
import hometree.scan.read.LocalFiles;
import hometree.tree.column.Digests;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Obtains digests and thumbnails. The owner computes them, so the file itself does not travel. */
final class Derivations {
  private static final Logger LOG = LoggerFactory.getLogger(Derivations.class);

  private final Replica replica;
  private final LocalFiles localFiles;
  private final ContentProvider provider;
  private final RemoteFiles remoteFiles;
  private final ThumbnailCache thumbnails;
  private final FileOpener opener;
  private final Reachability reachability;

  Derivations(
      Replica replica,
      LocalFiles localFiles,
      ContentProvider provider,
      RemoteFiles remoteFiles,
      ThumbnailCache thumbnails,
      FileOpener opener,
      Reachability reachability) {
    this.replica = replica;
    this.localFiles = localFiles;
    this.provider = provider;
    this.remoteFiles = remoteFiles;
    this.thumbnails = thumbnails;
    this.opener = opener;
    this.reachability = reachability;
  }

  DerivedData getDigest(Id file, String path) {
    return derive(file, path, this::loadDigest);
  }

  DerivedData verifyDigest(Id file, String path) {
    return derive(
        file,
        path,
        (listed, deadline) ->
            localFiles.isAvailable(listed.volumeId())
                ? provider.verifyDigest(listed.getKey())
                : remoteFiles
                    .startSearch(listed, deadline)
                    .fetchResult(PeerRequest.ofVerifyDigest(listed.getKey())));
  }

  boolean tryRecordDigests(List<ContentKey> keys) {
    ListedFile listed = ListedFile.resolve(replica.getSnapshot(), keys.getFirst().file());
    if (localFiles.isAvailable(listed.volumeId())) {
      provider.recordDigests(keys);
    } else if (isOwnerOffline(listed)) {
      return false;
    } else {
      remoteFiles
          .startSearch(listed, ReadDeadline.startNow())
          .fetchResult(PeerRequest.ofRecordDigests(keys));
    }
    return true;
  }

  /** The result may have the trailer of a {@link ThumbnailSource}. */
  DerivedData getThumbnail(Id file, String path, ThumbnailSize size) {
    AtomicBoolean isRestart = new AtomicBoolean();
    return derive(
        file,
        path,
        // A rename explains a new ctime, so it can hide an edit until the file is opened.
        (listed, deadline) ->
            isRestart.getAndSet(true) || wasRenamed(listed.revision())
                ? Objects.requireNonNullElse(confirmWithOwner(listed, deadline), listed)
                : listed,
        (listed, deadline) ->
            localFiles.isAvailable(listed.volumeId())
                ? provider.getLocalThumbnail(listed.getKey(), size)
                : thumbnails.getThumbnail(
                    listed.getKey(),
                    size,
                    () -> loadFromFileOrCopy(listed, size, deadline),
                    cached -> confirmThumbnail(listed, size, deadline, cached)));
  }

  @Nullable ContentKey confirmRenamedFile(Id file) {
    ListedFile confirmed =
        confirmWithOwner(ListedFile.resolve(replica.getSnapshot(), file), ReadDeadline.startNow());
    return confirmed == null ? null : confirmed.getKey();
  }

  private DerivedData derive(
      Id file, String path, BiFunction<ListedFile, ReadDeadline, byte[]> loader) {
    return derive(file, path, (listed, _) -> listed, loader);
  }

  private DerivedData derive(
      Id file,
      String path,
      BiFunction<ListedFile, ReadDeadline, ListedFile> resolver,
      BiFunction<ListedFile, ReadDeadline, byte[]> loader) {
    ReadDeadline deadline = ReadDeadline.startNow();
    try {
      return Restarts.runWithRestarts(
          deadline,
          () -> {
            ListedFile listed =
                resolver.apply(ListedFile.resolve(replica.getSnapshot(), file), deadline);
            return new DerivedData(
                listed.revision().contentVersion(), loader.apply(listed, deadline));
          });
    } catch (HometreeException e) {
      throw BufferedHandle.addPath(path, e);
    }
  }

  /** Returns {@code listed} with its owner's current revision, or null if that is unreachable. */
  private @Nullable ListedFile confirmWithOwner(ListedFile listed, ReadDeadline deadline) {
    if (isOwnerOffline(listed)) {
      return null;
    }
    try {
      OpenedFile opened = opener.openNewest(listed, RemoteFiles.NO_PREFETCH, deadline);
      opened.reader().close();
      return opened.reader().isConfirmedByOwner()
          ? new ListedFile(opened.revision(), listed.volumeId(), listed.volume())
          : null;
    } catch (HometreeException e) {
      if (e.getCode() != ErrorCode.OWNER_UNREACHABLE) {
        throw e;
      }
      return null;
    }
  }

  boolean wasRenamed(Revision current) {
    RecordState state = replica.getSnapshot().findState(current.key());
    return state != null
        && state.history().stream()
            .anyMatch(earlier ->
                earlier.contentVersion().equals(current.contentVersion())
                    && !(earlier.body().parent().equals(current.body().parent())
                        && Arrays.equals(earlier.body().data(), current.body().data())));
  }

  private byte[] loadDigest(ListedFile file, ReadDeadline deadline) {
    ContentKey key = file.getKey();
    byte[] recorded = Digests.findDigest(replica.getSnapshot(), key.file(), key.version());
    if (recorded != null) {
      return recorded;
    }
    return localFiles.isAvailable(file.volumeId())
        ? provider.computeDigest(key)
        : remoteFiles.startSearch(file, deadline).fetchResult(PeerRequest.ofDigest(key));
  }

  private boolean isOwnerOffline(ListedFile file) {
    return reachability.getVolumeAvailability(file.volumeId(), file.volume().host())
        == Availability.OFFLINE;
  }

  private byte[] confirmThumbnail(
      ListedFile file, ThumbnailSize size, ReadDeadline deadline, byte[] cached) {
    if (ThumbnailSource.isStable(cached) || isOwnerOffline(file)) {
      return cached;
    }
    try {
      return fetchThumbnail(file, size, deadline);
    } catch (HometreeException e) {
      if (e.getCode() != ErrorCode.MISSING_DECODER) {
        throw e;
      }
      return loadThumbnail(file, size, deadline);
    }
  }

  private byte[] loadFromFileOrCopy(ListedFile file, ThumbnailSize size, ReadDeadline deadline) {
    return opener.readFileOrCopy(
        file,
        deadline,
        source -> {
          byte[] thumbnail = loadThumbnail(source, size, deadline);
          return source.getKey().equals(file.getKey())
              ? thumbnail
              : ThumbnailSource.markUnconfirmed(thumbnail);
        });
  }

  private byte[] loadThumbnail(ListedFile file, ThumbnailSize size, ReadDeadline deadline) {
    if (localFiles.isAvailable(file.volumeId())) {
      return provider.getLocalThumbnail(file.getKey(), size);
    }
    OpenedFile cached = remoteFiles.openCached(file);
    if (cached != null && !isOwnerOffline(file)) {
      cached.reader().close();
      cached = remoteFiles.openNewest(file, RemoteFiles.NO_PREFETCH, deadline);
      if (!ContentKey.of(cached.revision()).equals(file.getKey())) {
        cached.reader().close();
        throw ContentProvider.createChangeFailure(file.getKey());
      }
    }
    if (cached == null
        && isOwnerOffline(file)
        && reachability.getBackupAvailability(file.getKey()) != Availability.OFFLINE) {
      OpenedFile backup = opener.openNewest(file, 0, deadline);
      if (ContentKey.of(backup.revision()).equals(file.getKey())) {
        return thumbnails.renderThumbnail(backup, size);
      }
      backup.reader().close();
    }
    if (cached != null) {
      try {
        return thumbnails.renderThumbnail(cached, size);
      } catch (HometreeException e) {
        if (e.getCode() == ErrorCode.REVISION_CHANGED) {
          throw e;
        }
        // The owner may have the decoder or the disk space that this device lacks.
        LOG.debug("cannot render the cached {}: {}", file.getKey(), e.getMessage());
      }
    }
    return fetchThumbnail(file, size, deadline);
  }

  private byte[] fetchThumbnail(ListedFile file, ThumbnailSize size, ReadDeadline deadline) {
    return remoteFiles
        .startSearch(file, deadline)
        .fetchResult(PeerRequest.ofThumbnail(file.getKey(), size));
  }
}
