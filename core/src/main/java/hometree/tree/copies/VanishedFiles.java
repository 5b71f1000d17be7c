package hometree.tree.copies;

import hometree.index.ReplicaSnapshot;
import hometree.model.Fields;
import org.jspecify.annotations.Nullable;

/** Reads {@link Fields#VANISHED}: a listed file that its disk lacks holds no copy. */
public final class VanishedFiles {
  private VanishedFiles() {}

  public static boolean hasVanished(ReplicaSnapshot snapshot, int fileRow) {
    return BackupCopies.isCurrent(snapshot, fileRow, Fields.VANISHED);
  }

  /**
   * Returns the current fingerprint of {@code fileRow}, or the one that it had when it vanished.
   */
  public static @Nullable Fingerprint findLastFingerprint(ReplicaSnapshot snapshot, int fileRow) {
    Fingerprint current = Fingerprint.findCurrent(snapshot, fileRow);
    return current == null && hasVanished(snapshot, fileRow)
        ? Fingerprint.findWithdrawn(snapshot, fileRow)
        : current;
  }
}
