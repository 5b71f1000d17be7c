package hometree.mount;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.LongSupplier;

/** The paths at which an open has recently found a new content version. Thread-safe. */
public final class ChangingFiles {
  /** The kernel makes concurrent lookups of one name start over, so one call can take seconds. */
  public static final Duration RETENTION = Duration.ofSeconds(10);

  private record Change(String version, long foundNanos) {}

  private final LongSupplier nanoClock;

  /** Oldest first. */
  private final SequencedMap<String, Change> changesByPath = new LinkedHashMap<>();

  public ChangingFiles(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /** Restarts the retention of {@code path}, unless {@code version} was its last recorded one. */
  public synchronized void recordVersion(String path, String version) {
    removeExpiredChanges();
    Change last = changesByPath.get(path);
    if (last == null || !last.version().equals(version)) {
      changesByPath.putLast(path, new Change(version, nanoClock.getAsLong()));
    }
  }

  public synchronized boolean containsPath(String path) {
    removeExpiredChanges();
    return changesByPath.containsKey(path);
  }

  private void removeExpiredChanges() {
    long nowNanos = nanoClock.getAsLong();
    while (!changesByPath.isEmpty()
        && nowNanos - changesByPath.firstEntry().getValue().foundNanos() > RETENTION.toNanos()) {
      changesByPath.pollFirstEntry();
    }
  }
}
