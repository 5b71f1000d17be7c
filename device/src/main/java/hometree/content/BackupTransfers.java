package hometree.content;

import hometree.content.cache.ContentKey;
import hometree.content.peer.PeerRequest;
import hometree.content.peer.RemoteFiles;
import hometree.model.Body;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.model.Volume;
import hometree.replica.Replica;
import hometree.scan.read.LocalFiles;

/** The transfers into and out of backups. They bypass the cache. Thread-safe. */
public final class BackupTransfers {
  private final Replica replica;
  private final LocalFiles localFiles;
  private final ContentProvider provider;
  private final RemoteFiles remoteFiles;
  private final PinCopier anySource;

  BackupTransfers(
      Replica replica,
      LocalFiles localFiles,
      ContentProvider provider,
      RemoteFiles remoteFiles,
      PinCopier anySource) {
    this.replica = replica;
    this.localFiles = localFiles;
    this.provider = provider;
    this.remoteFiles = remoteFiles;
    this.anySource = anySource;
  }

  /** Makes the copies of {@code source} readable, here and by other devices. */
  public void serveBackups(BackupSource source) {
    provider.backups = source;
  }

  /** Opens the newest revision of {@code file}; without its owner, from a cache or a copy. */
  public OpenedFile openOriginal(Id file, boolean isOwnerReachable) {
    ListedFile listed = ListedFile.resolve(replica.getSnapshot(), file);
    return isOwnerReachable && !localFiles.isAvailableOrBlocked(listed.volumeId())
        ? remoteFiles.openUncached(listed, ReadDeadline.startNow())
        : anySource.openSource(file, 0);
  }

  /** Opens {@code key}, which may be listed no longer, in a backup on {@code managedVolume}. */
  public ContentHandle openCopy(Id managedVolume, ContentKey key, String path) {
    ListedFile file = describeCopy(managedVolume, key);
    try {
      ChunkReader reader =
          localFiles.isAvailable(managedVolume)
              ? provider.openExact(key, replica.getDeviceId())
              : remoteFiles.openExact(file, ReadDeadline.startNow());
      return new BufferedHandle(new OpenedFile(file.revision(), reader), path);
    } catch (HometreeException e) {
      throw BufferedHandle.addPath(path, e);
    }
  }

  /** Returns the {@link BackupSource#answerQuery} of the host of {@code managedVolume}. */
  public byte[] sendQuery(Id managedVolume, byte[] query) {
    return localFiles.isAvailable(managedVolume)
        ? provider.backups.answerQuery(query, replica.getDeviceId())
        : remoteFiles
            .startSearch(
                describeCopy(managedVolume, new ContentKey(Id.NONE, Id.NONE, 0)),
                ReadDeadline.startNow())
            .fetchResult(PeerRequest.ofBackupQuery(query));
  }

  /** Returns {@code key} as if it were listed on {@code managedVolume}, whose host is its owner. */
  ListedFile describeCopy(Id managedVolume, ContentKey key) {
    Volume volume = replica.getSnapshot().getHousehold().volumes().get(managedVolume);
    if (volume == null) {
      throw new HometreeException(ErrorCode.NOT_FOUND, "no volume has the ID " + managedVolume);
    }
    Body body =
        new Body(
            RecordType.FILE, false, Id.NONE, new byte[0], key.size(), 0, Body.NO_DATE, Id.NONE);
    return new ListedFile(
        new Revision(RecordKey.ofEntity(key.file()), key.version(), 0, body),
        managedVolume,
        volume);
  }
}
