package hometree.backup;

import hometree.content.Deadline;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.Revision;
import hometree.tree.column.Digests;
import hometree.tree.copies.Fingerprint;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Records the fingerprints that retired devices no longer can, from their backups. Files that are
 * restored elsewhere then are their copies. Confined to the job of its {@link BackupWorker}.
 */
final class RetiredFingerprints {
  private static final Duration STEP_TIME = Duration.ofMillis(500);

  private final BackupContext context;
  private final CopyStore store;
  private Set<Id> volumes = Set.of();

  /** The last file of the running pass, or null if none is running. */
  private @Nullable Id position;

  RetiredFingerprints(BackupContext context, CopyStore store) {
    this.context = context;
    this.store = store;
  }

  /**
   * Continues the pass over the files of {@code retiredVolumes}; returns whether it is unfinished.
   */
  boolean advancePass(Set<Id> retiredVolumes) {
    if (!volumes.containsAll(retiredVolumes)) {
      position = Id.NONE;
    }
    volumes = retiredVolumes;
    if (position == null) {
      return false;
    }
    List<FileHistory> page = store.catalog.index.listAfter(position);
    position = null;
    Deadline deadline = Deadline.after(STEP_TIME);
    Map<RecordKey, Body> fingerprints = new LinkedHashMap<>();
    for (FileHistory history : page) {
      if (volumes.contains(history.volume())) {
        addFingerprint(history, fingerprints);
      }
      position = history.file();
      if (deadline.hasPassed()) {
        break;
      }
    }
    if (!fingerprints.isEmpty()) {
      context
          .replica()
          .write(transaction -> {
            fingerprints.forEach((key, body) -> Digests.putIfCurrent(transaction, key, body));
            return true;
          });
    }
    return position != null;
  }

  private void addFingerprint(FileHistory history, Map<RecordKey, Body> fingerprints) {
    ReplicaSnapshot snapshot = context.replica().getSnapshot();
    RecordKey key = new RecordKey(history.file(), Fields.FINGERPRINT);
    Revision listed = snapshot.findWinner(RecordKey.ofEntity(history.file()));
    Revision recorded = snapshot.findWinner(key);
    Copy copy =
        listed == null || listed.body().deleted()
            ? null
            : history.findCopy(listed.contentVersion());
    // The owner's record stays, also one with which it has withdrawn the fingerprint.
    if (copy == null
        || copy.size() == 0
        || copy.isDamaged()
        || (recorded != null && recorded.body().contentVersion().equals(copy.version()))) {
      return;
    }
    try (CopyReader reader = store.openCopy(copy, copy.permissions(), () -> {})) {
      Fingerprint fingerprint = reader == null ? null : reader.computeFingerprint();
      if (fingerprint != null) {
        fingerprints.put(key, fingerprint.encodeBody(copy.version()));
      }
    }
  }
}
