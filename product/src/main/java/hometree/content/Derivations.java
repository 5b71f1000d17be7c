package hometree.content;

import hometree.content.cache.ContentKey;
import hometree.media.thumbnail.ThumbnailSize;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.replication.Replica;
import hometree.scan.LocalFiles;
import hometree.tree.column.Digests;
import java.io.IOException;
import java.util.function.Function;

/** Obtains digests and thumbnails. The owner computes them, so the file itself does not travel. */
final class Derivations {
  private final Replica replica;
  private final LocalFiles localFiles;
  private final ContentProvider provider;
  private final ConnectionPool pool;
  private final RemoteFiles remoteFiles;
  private final Reachability reachability;
  private final ThumbnailCache thumbnails;
  private final CopyFallback copies;

  Derivations(
      Replica replica,
      LocalFiles localFiles,
      ContentProvider provider,
      ConnectionPool pool,
      RemoteFiles remoteFiles,
      Reachability reachability,
      ThumbnailCache thumbnails,
      CopyFallback copies) {
    this.replica = replica;
    this.localFiles = localFiles;
    this.provider = provider;
    this.pool = pool;
    this.remoteFiles = remoteFiles;
    this.reachability = reachability;
    this.thumbnails = thumbnails;
    this.copies = copies;
  }

  DerivedData getDigest(Id file, String path) {
    return derive(file, path, this::loadDigest);
  }

  DerivedData getThumbnail(Id file, String path, ThumbnailSize size) {
    return derive(
        file,
        path,
        listed ->
            localFiles.isAvailable(listed.volumeId())
                ? provider.getThumbnail(listed.getKey(), size)
                : thumbnails.getThumbnail(
                    listed.getKey(),
                    size,
                    () -> copies.readFile(listed, source -> loadThumbnail(source, size))));
  }

  private DerivedData derive(Id file, String path, Function<ListedFile, byte[]> loader) {
    try {
      return Restarts.runWithRestarts(_ -> {
        ListedFile listed = ListedFile.resolve(replica.getSnapshot(), file);
        return new DerivedData(listed.revision().contentVersion(), loader.apply(listed));
      });
    } catch (HometreeException e) {
      throw BufferedHandle.addPath(path, e);
    }
  }

  private byte[] loadDigest(ListedFile file) {
    ContentKey key = file.getKey();
    byte[] recorded = Digests.findDigest(replica.getSnapshot(), key.file(), key.version());
    if (recorded != null) {
      return recorded;
    }
    return localFiles.isAvailable(file.volumeId())
        ? provider.computeDigest(key)
        : askOwner(file, PeerRequest.ofDigest(key));
  }

  private byte[] loadThumbnail(ListedFile file, ThumbnailSize size) {
    if (localFiles.isAvailable(file.volumeId())) {
      return provider.getThumbnail(file.getKey(), size);
    }
    OpenedFile cached = remoteFiles.openCached(file);
    return cached != null
        ? thumbnails.renderThumbnail(cached, size)
        : askOwner(file, PeerRequest.ofThumbnail(file.getKey(), size));
  }

  private byte[] askOwner(ListedFile file, PeerRequest request) {
    try {
      return pool.fetchResult(file.volume().host(), request);
    } catch (IOException e) {
      throw reachability.createRefusal(file, null);
    } catch (HometreeException e) {
      throw e.getCode() == ErrorCode.OWNER_UNREACHABLE
          ? reachability.createRefusal(file, e.getMessage())
          : e;
    }
  }
}
