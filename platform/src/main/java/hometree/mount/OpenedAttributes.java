package hometree.mount;

import hometree.mount.MountSource.Entry;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/**
 * The attributes of opened content versions that the listing does not show. An owner serves what is
 * on its disk now, and that version's record can be seconds behind on a busy link. Thread-safe.
 */
public final class OpenedAttributes {
  /** A program calls {@code fstat} within this time of its {@code open}. */
  static final Duration MIN_RETENTION = Duration.ofSeconds(1);

  static final int MAX_FILE_COUNT = 1024;

  private record Replacement(Entry listed, Entry opened, long openedNanos) {}

  private final LongSupplier nanoClock;
  private final Map<String, Replacement> replacementsById = new ConcurrentHashMap<>();

  public OpenedAttributes(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /**
   * Records that a version with {@code size} and {@code modified} was opened while the listing
   * showed {@code listed}, and returns the entry that describes it.
   *
   * @param modified exact to the second
   */
  public Entry recordOpen(Entry listed, long size, Instant modified) {
    if (isSameVersion(listed, size, modified)) {
      replacementsById.remove(listed.id());
      return listed;
    }
    if (replacementsById.size() >= MAX_FILE_COUNT) {
      replacementsById.values().stream()
          .min(Comparator.comparingLong(Replacement::openedNanos))
          .ifPresent(oldest -> replacementsById.remove(oldest.listed().id()));
    }
    Entry opened = new Entry(listed.id(), listed.name(), false, size, modified);
    replacementsById.put(listed.id(), new Replacement(listed, opened, nanoClock.getAsLong()));
    return opened;
  }

  /** Returns {@code listed}, with the opened version's attributes until the listing has changed. */
  public Entry resolveEntry(Entry listed) {
    Replacement replacement = replacementsById.isEmpty() ? null : replacementsById.get(listed.id());
    if (replacement == null) {
      return listed;
    }
    Entry opened = replacement.opened();
    if (!isSameVersion(listed, replacement.listed().size(), replacement.listed().modified())
        && nanoClock.getAsLong() - replacement.openedNanos() > MIN_RETENTION.toNanos()) {
      replacementsById.remove(listed.id(), replacement);
      return listed;
    }
    return isSameVersion(listed, opened.size(), opened.modified())
        ? listed
        : new Entry(listed.id(), listed.name(), false, opened.size(), opened.modified());
  }

  static boolean isSameVersion(Entry entry, long size, Instant modified) {
    return entry.size() == size && entry.modified().getEpochSecond() == modified.getEpochSecond();
  }
}
