package hometree.content.cache;

import hometree.model.HometreeException;
import hometree.model.Id;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The bookkeeping of one cached content version, guarded by its {@link ContentCache}. Its
 * persistent form is the file name, {@code FILE_VERSION_SIZE.STATE}, so a rename changes it
 * atomically.
 */
final class CacheEntry {
  enum State {
    /** Incomplete, or not yet synced. */
    PARTIAL,
    /** Complete and synced. */
    COMPLETE,
    /** Exempt from eviction, but not yet known to be complete and durable. */
    PINNING,
    /** Exempt from eviction, verified and synced. */
    PINNED;

    boolean isEvictable() {
      return this == PARTIAL || this == COMPLETE;
    }

    boolean impliesComplete() {
      return this == COMPLETE || this == PINNED;
    }

    State withCompleteness(boolean complete) {
      if (complete) {
        return this;
      }
      return isEvictable() ? PARTIAL : PINNING;
    }
  }

  /** Approximates the last block and the inode, so that tiny files count toward the capacity. */
  static final int OVERHEAD_BYTES = 4096;

  final ContentKey key;
  volatile State state;
  volatile boolean complete;
  volatile long storedBytes;

  /** While {@code PINNING}: the position up to which the chunks were verified in this process. */
  volatile long verifiedPosition;

  /** Whether it has chunks of an earlier process that were neither synced nor verified. */
  volatile boolean mayBeTorn;

  /** The SHA-256 of all chunks, if it was computed in this process since the last write. */
  volatile byte @Nullable [] digest;

  int leaseCount;
  @Nullable ChunkFile openFile;

  CacheEntry(ContentKey key, State state) {
    this.key = key;
    this.state = state;
  }

  /** Returns the entry that {@code fileName} describes, or null if it is malformed. */
  static @Nullable CacheEntry parseFileName(String fileName) {
    String[] parts = fileName.split("[_.]", -1);
    if (parts.length != 4 || !parts[2].matches("[0-9]{1,13}")) {
      return null;
    }
    try {
      return new CacheEntry(
          new ContentKey(Id.parse(parts[0]), Id.parse(parts[1]), Long.parseLong(parts[2])),
          State.valueOf(parts[3].toUpperCase(Locale.ROOT)));
    } catch (HometreeException | IllegalArgumentException e) {
      return null;
    }
  }

  String formatFileName(State newState) {
    String suffix = newState.name().toLowerCase(Locale.ROOT);
    return key.file() + "_" + key.version() + "_" + key.size() + "." + suffix;
  }

  /** Returns the bytes that this entry counts toward the capacity. */
  long getEvictableBytes() {
    return state.isEvictable() ? storedBytes + OVERHEAD_BYTES : 0;
  }
}
