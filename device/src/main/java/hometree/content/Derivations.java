package hometree.content;

import hometree.content.cache.ContentKey;
import hometree.content.peer.PeerRequest;
import hometree.content.peer.RemoteFiles;
import hometree.media.thumbnail.ThumbnailSize;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.replica.Replica;
import hometree.scan.LocalFiles;
import hometree.tree.column.Digests;
import java.util.function.BiFunction;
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
  private final CopyFallback copies;

  Derivations(
      Replica replica,
      LocalFiles localFiles,
      ContentProvider provider,
      RemoteFiles remoteFiles,
      ThumbnailCache thumbnails,
      CopyFallback copies) {
    this.replica = replica;
    this.localFiles = localFiles;
    this.provider = provider;
    this.remoteFiles = remoteFiles;
    this.thumbnails = thumbnails;
    this.copies = copies;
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

  DerivedData getThumbnail(Id file, String path, ThumbnailSize size) {
    return derive(
        file,
        path,
        (listed, deadline) ->
            localFiles.isAvailable(listed.volumeId())
                ? provider.getLocalThumbnail(listed.getKey(), size)
                : thumbnails.getThumbnail(
                    listed.getKey(),
                    size,
                    () ->
                        copies.readFile(
                            listed, deadline, source -> loadThumbnail(source, size, deadline))));
  }

  private DerivedData derive(
      Id file, String path, BiFunction<ListedFile, ReadDeadline, byte[]> loader) {
    ReadDeadline deadline = ReadDeadline.startNow();
    try {
      return Restarts.runWithRestarts(
          deadline,
          () -> {
            ListedFile listed = ListedFile.resolve(replica.getSnapshot(), file);
            return new DerivedData(
                listed.revision().contentVersion(), loader.apply(listed, deadline));
          });
    } catch (HometreeException e) {
      throw BufferedHandle.addPath(path, e);
    }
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

  private byte[] loadThumbnail(ListedFile file, ThumbnailSize size, ReadDeadline deadline) {
    if (localFiles.isAvailable(file.volumeId())) {
      return provider.getLocalThumbnail(file.getKey(), size);
    }
    OpenedFile cached = remoteFiles.openCached(file);
    if (cached != null) {
      try {
        return thumbnails.renderThumbnail(cached, size);
      } catch (HometreeException e) {
        // The owner may have the decoder or the disk space that this device lacks.
        LOG.debug("cannot render the cached {}: {}", file.getKey(), e.getMessage());
      }
    }
    return remoteFiles
        .startSearch(file, deadline)
        .fetchResult(PeerRequest.ofThumbnail(file.getKey(), size));
  }
}
