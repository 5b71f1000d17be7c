package hometree.api.offline;

import hometree.http.Grant;
import hometree.model.Id;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The entries that a limited client's own edit has moved out of its folders. Its other queued edits
 * of them were made while it could see them, and stay allowed for {@link #DURATION}. Thread-safe.
 */
final class EditLeases {
  private static final Duration DURATION = Duration.ofHours(1);
  private static final int MAX_LEASES = 20_000;

  private record Key(Grant grant, Id entry) {}

  private final SequencedMap<Key, Long> startNanosByKey = new LinkedHashMap<>();

  synchronized void startLease(Grant grant, Id entry) {
    startNanosByKey.putLast(new Key(grant, entry), System.nanoTime());
    if (startNanosByKey.size() > MAX_LEASES) {
      startNanosByKey.pollFirstEntry();
    }
  }

  synchronized boolean hasLease(Grant grant, Id entry) {
    Long startNanos = startNanosByKey.get(new Key(grant, entry));
    return startNanos != null && System.nanoTime() - startNanos < DURATION.toNanos();
  }

  synchronized void endLease(Grant grant, Id entry) {
    startNanosByKey.remove(new Key(grant, entry));
  }
}
