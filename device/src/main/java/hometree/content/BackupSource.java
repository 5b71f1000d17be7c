package hometree.content;

import hometree.content.cache.ContentKey;
import hometree.model.DeviceId;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import org.jspecify.annotations.Nullable;

/** The backups on the managed volumes that are attached to this device. Thread-safe. */
public interface BackupSource {
  BackupSource NONE =
      new BackupSource() {
        @Override
        public @Nullable ChunkReader openCopy(ContentKey key, DeviceId reader) {
          return null;
        }

        @Override
        public byte[] answerQuery(byte[] query, DeviceId reader) {
          throw new HometreeException(ErrorCode.OWNER_UNREACHABLE, "it is still starting");
        }
      };

  /** Opens an intact copy of {@code key} that {@code reader} may read, or else returns null. */
  @Nullable ChunkReader openCopy(ContentKey key, DeviceId reader);

  /**
   * As {@link #openCopy}, on {@code managedVolume}. Fails with {@code OWNER_UNREACHABLE} if a
   * backup on it cannot be opened, so null means that the copy is damaged or absent.
   */
  default @Nullable ChunkReader openCopyOn(Id managedVolume, ContentKey key, DeviceId reader) {
    throw new HometreeException(ErrorCode.OWNER_UNREACHABLE, "it is still starting");
  }

  /** Returns whether this device holds the transfers of its files to other devices' backups. */
  default boolean isMetered() {
    return false;
  }

  /** Answers what {@code reader} has passed to {@link BackupTransfers#sendQuery}. */
  byte[] answerQuery(byte[] query, DeviceId reader);
}
