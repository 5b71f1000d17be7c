package hometree.content;

import hometree.content.cache.ContentKey;
import hometree.content.peer.PeerRequest;
import hometree.content.peer.Reachability;
import hometree.content.peer.RemoteFiles;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.replica.Replica;
import java.util.function.Supplier;

/** Asks the device that has a copy or a backup whether its disk still holds it. Thread-safe. */
public final class CopyChecks {
  private final Replica replica;
  private final Reachability reachability;
  private final RemoteFiles remoteFiles;
  private final BackupTransfers backups;
  private final CopyVerifier verifier;

  CopyChecks(
      Replica replica,
      Reachability reachability,
      RemoteFiles remoteFiles,
      BackupTransfers backups,
      CopyVerifier verifier) {
    this.replica = replica;
    this.reachability = reachability;
    this.remoteFiles = remoteFiles;
    this.backups = backups;
    this.verifier = verifier;
  }

  /** Returns whether a reachable owner has found that the file no longer holds {@code key}. */
  public boolean isCopyRefuted(ContentKey key) {
    return isRefuted(
        () -> ListedFile.resolve(replica.getSnapshot(), key.file()),
        () -> verifier.confirmCopy(key),
        PeerRequest.ofConfirmCopy(key));
  }

  /** As {@link #isCopyRefuted}, for the backup of {@code key} on {@code managedVolume}. */
  public boolean isBackupRefuted(Id managedVolume, ContentKey key) {
    return isRefuted(
        () -> backups.describeCopy(managedVolume, key),
        () -> verifier.checkBackup(managedVolume, key, false, replica.getDeviceId()),
        PeerRequest.ofCheckBackup(managedVolume, key, false));
  }

  /** Has the host of {@code managedVolume} read its backup of {@code key}; returns the SHA-256. */
  public byte[] hashBackup(Id managedVolume, ContentKey key) {
    return reachability.isAttached(managedVolume)
        ? verifier.checkBackup(managedVolume, key, true, replica.getDeviceId())
        : remoteFiles
            .startSearch(backups.describeCopy(managedVolume, key), ReadDeadline.startNow())
            .fetchResult(PeerRequest.ofCheckBackup(managedVolume, key, true));
  }

  private boolean isRefuted(
      Supplier<ListedFile> resolver, Runnable localCheck, PeerRequest request) {
    try {
      ListedFile file = resolver.get();
      switch (reachability.getVolumeAvailability(file.volumeId(), file.volume().host())) {
        case LOCAL -> localCheck.run();
        case ONLINE -> remoteFiles.startSearch(file, ReadDeadline.startNow()).fetchResult(request);
        default -> {}
      }
      return false;
    } catch (HometreeException e) {
      return e.getCode() == ErrorCode.REVISION_CHANGED || e.getCode() == ErrorCode.NOT_FOUND;
    }
  }
}
