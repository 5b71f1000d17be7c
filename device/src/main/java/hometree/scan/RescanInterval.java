package hometree.scan;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.model.Id;
import hometree.scan.diff.ScanContext;
import hometree.store.KeyValueStore;
import hometree.store.LocalKey;
import java.time.Duration;

/** This device's setting for the time between two full scans of a volume. */
public final class RescanInterval {
  /** Notifications report the changes, so the disk can sleep all day. */
  private static final Duration WATCHED_DEFAULT = Duration.ofHours(24);

  /** A network mount or a pool accepts watches, but misses the changes that bypass it. */
  private static final Duration INDIRECT_DEFAULT = Duration.ofHours(1);

  private static final Duration UNWATCHED_DEFAULT = Duration.ofMinutes(10);

  private RescanInterval() {}

  /** Saves the interval of {@code volume}; 0 {@code minutes} restores the default. */
  public static void saveMinutes(KeyValueStore store, Id volume, int minutes) {
    store.putDurably(getKey(volume), new ByteWriter().writeInt(minutes).toByteArray());
  }

  static Duration getInterval(ScanContext context) {
    byte[] value = context.replica().getStore().get(getKey(context.volume()));
    int minutes = value == null ? 0 : new ByteReader(value).readInt();
    if (minutes > 0) {
      return Duration.ofMinutes(minutes);
    }
    if (!context.report().isFullyWatched()) {
      return UNWATCHED_DEFAULT;
    }
    return context.guard().getMounts().hasIndirectStorage() ? INDIRECT_DEFAULT : WATCHED_DEFAULT;
  }

  private static byte[] getKey(Id volume) {
    return LocalKey.RESCAN_TIME.startKey().writeId(volume).toByteArray();
  }
}
