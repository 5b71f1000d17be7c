package hometree.sync;

import hometree.index.ReplicaSnapshot;
import hometree.model.Id;
import hometree.runtime.LoadSignal;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The last changes of the backlogs that are being downloaded. Unlike a {@link SyncStatus}, it is
 * never outdated. Thread-safe.
 */
final class BacklogEnds {
  private record End(Id change, long expiryMillis) {}

  private final Map<Long, End> endsByStream = new ConcurrentHashMap<>();

  /** Records that the changes up to {@code last} are requested. */
  void recordRequest(Id last, long nowMillis) {
    endsByStream.values().removeIf(end -> nowMillis >= end.expiryMillis());
    endsByStream.put(last.stream(), new End(last, nowMillis + LoadSignal.QUIET_PERIOD.toMillis()));
  }

  boolean isAnyMissing(ReplicaSnapshot snapshot, long nowMillis) {
    return endsByStream.values().stream()
        .anyMatch(end -> nowMillis < end.expiryMillis() && !snapshot.covers(end.change()));
  }
}
