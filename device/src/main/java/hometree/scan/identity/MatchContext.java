package hometree.scan.identity;

import hometree.index.ReplicaSnapshot;
import hometree.model.DeviceId;
import hometree.model.Id;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.replica.ClockSkews;
import hometree.tree.column.Digests;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** The inputs of one round of matching. */
record MatchContext(
    ReplicaSnapshot snapshot,
    DeviceId device,
    VolumeRoles roles,
    AttachedDisks disks,
    DeletionArrivals arrivals,
    ClockSkews clockSkews,
    long nowMillis) {
  /**
   * Returns the timestamp of {@code revision} less the last measured skew of its author's clock.
   */
  long computeLocalMillis(Revision revision) {
    return revision.timestamp() - getSkewMillis(revision);
  }

  long getSkewMillis(Revision revision) {
    return clockSkews.getSkewMillis(snapshot.getAuthor(revision.id()));
  }

  boolean isOwnRevision(Revision revision) {
    return snapshot.getAuthor(revision.id()).equals(device);
  }

  /** Returns whether the clock of the author of {@code revision} was measured to be ahead. */
  boolean isClockAhead(Revision revision) {
    return revision.timestamp() - computeLocalMillis(revision) > EntryHistory.SAVE_WINDOW_MILLIS;
  }

  boolean hasClockSkew(Revision revision) {
    return Math.abs(revision.timestamp() - computeLocalMillis(revision))
        > EntryHistory.SAVE_WINDOW_MILLIS;
  }

  /** Returns the SHA-256 of one content version in hexadecimal, or null if none is recorded. */
  @Nullable String findDigest(Id file, Id contentVersion) {
    byte[] digest = Digests.findDigest(snapshot, file, contentVersion);
    return digest == null ? null : HexFormat.of().formatHex(digest);
  }

  /**
   * Returns the current digest of {@code file}. Without one, requests it unless that is a download.
   */
  @Nullable String findOrRequestDigest(Candidate file) {
    String digest = findDigest(file.getId(), file.getWinner().contentVersion());
    if (digest == null && !disks.isPlaceholder(file.getId())) {
      disks.requestDigest(file.getId());
    }
    return digest;
  }

  /** Returns the history of {@code row} with the timestamps of {@link WriteTimes}. */
  EntryHistory readCorrectedHistory(int row) {
    return WriteTimes.correctTimestamps(snapshot, EntryHistory.readFrom(snapshot.getTable(), row));
  }

  /** Returns the entry in {@code row} if it is a candidate of {@code type}, else null. */
  @Nullable Candidate findCandidate(int row, RecordType type) {
    return roles.isCandidate(snapshot, row) && snapshot.getTable().getType(row) == type
        ? Candidate.readFrom(this, row)
        : null;
  }
}
