package hometree.sync;

import hometree.codec.MalformedDataException;
import hometree.model.Id;
import hometree.model.StreamHeader;
import hometree.replica.Replica;
import hometree.replica.StreamDirectory;
import hometree.store.log.Batch;
import java.util.HashMap;
import java.util.Map;

/**
 * Interprets changes that a peer holds, that this device wrote, and that this replica lacks. The
 * first such news of a stream means that the disk was rolled back. A stream that keeps growing
 * afterwards, with changes that are younger than this process, has a running clone as its writer.
 */
final class ForkDetector {
  private record Observation(long sequence, long firstSeenAtMillis) {}

  /** Lost changes that arrive in parts through a relay do so within moments of each other. */
  private static final long CLONE_EVIDENCE_MILLIS = 3000;

  private static final long CLONE_REPORT_MILLIS = 600_000;

  private final Replica replica;
  private final StreamDirectory directory;
  private final Map<Long, Observation> observations = new HashMap<>();
  private final long startWallClockMillis;
  private long cloneReportEndMillis = Long.MIN_VALUE;
  private boolean hasConcurrentWriter;

  ForkDetector(Replica replica, StreamDirectory directory) {
    this.replica = replica;
    this.directory = directory;
    startWallClockMillis = replica.environment.wallClockMillis().getAsLong();
  }

  /** Notes that a peer holds {@code entry}, and returns whether that is news of a rollback. */
  boolean revealsRollback(Id entry) {
    StreamHeader header = directory.find(entry.stream());
    if (replica.getSnapshot().covers(entry)
        || StreamHeader.isDriveStream(entry.stream())
        || header == null
        || !header.device().equals(replica.getDeviceId())) {
      return false;
    }
    long now = replica.environment.getMonotonicMillis();
    Observation previous =
        observations.putIfAbsent(entry.stream(), new Observation(entry.sequence(), now));
    if (previous != null && entry.sequence() > previous.sequence()) {
      observations.put(
          entry.stream(), new Observation(entry.sequence(), previous.firstSeenAtMillis()));
      if (now - previous.firstSeenAtMillis() > CLONE_EVIDENCE_MILLIS) {
        cloneReportEndMillis = now + CLONE_REPORT_MILLIS;
      }
    }
    return previous == null;
  }

  /** Peers that return one by one also make a lost stream grow, but only with old changes. */
  void observeBatch(Batch batch) {
    if (!hasConcurrentWriter
        && observations.containsKey(batch.getFirst().stream())
        && hasGrowingStream()) {
      try {
        batch.forEachChange(
            change -> hasConcurrentWriter |= change.revision().timestamp() > startWallClockMillis);
      } catch (MalformedDataException _) {
        // The commit of the batch reports this.
      }
    }
  }

  boolean isCloneSuspected() {
    return hasConcurrentWriter && hasGrowingStream();
  }

  private boolean hasGrowingStream() {
    return replica.environment.getMonotonicMillis() < cloneReportEndMillis;
  }
}
