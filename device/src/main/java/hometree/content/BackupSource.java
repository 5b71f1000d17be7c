package hometree.content;

import hometree.content.cache.ContentKey;
import hometree.model.DeviceId;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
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

  /** Answers what {@code reader} has passed to {@link BackupTransfers#sendQuery}. */
  byte[] answerQuery(byte[] query, DeviceId reader);
}
