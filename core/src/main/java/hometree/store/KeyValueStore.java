package hometree.store;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An ordered map of byte strings with atomic writes. Keys compare as unsigned bytes. Thread-safe.
 *
 * <p>A crash retains a prefix of the writes that includes every synced one. Methods throw {@link
 * hometree.model.HometreeException} with {@code STORAGE_FAILURE} when the disk refuses a write,
 * which may or may not be present after a restart, and with {@code DAMAGED_DATA} when a checksum
 * fails. The store accepts writes again once the disk does.
 */
public interface KeyValueStore extends AutoCloseable {
  /** Sets {@code key} to {@code value}, or deletes it when {@code value} is null. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Mutation(byte[] key, byte @Nullable [] value) {}

  /** Receives entries in key order. */
  interface Visitor {
    /** Returns whether the scan continues. */
    boolean visit(byte[] key, byte[] value);
  }

  byte @Nullable [] get(byte[] key);

  /** Visits the entries whose key starts with {@code prefix} and is at least {@code startKey}. */
  void scan(byte[] prefix, byte[] startKey, Visitor visitor);

  /** Applies {@code mutations} atomically. With {@code sync}, returns once they are durable. */
  void write(List<Mutation> mutations, boolean sync);

  /** Returns the disk space of deleted entries to the file system. May take seconds. */
  void reclaimSpace();

  /** Reads all of the store's files, and throws for damage that it cannot repair. */
  default void verifyChecksums() {
    verifyChecksums(() -> {});
  }

  /**
   * As {@link #verifyChecksums()}, and calls {@code yieldIfDue}, which may sleep, between reads.
   */
  default void verifyChecksums(Runnable yieldIfDue) {}

  /** Returns whether opening the store has left {@link #verifyChecksums} to the caller. */
  default boolean hasUnverifiedFiles() {
    return false;
  }

  @Override
  void close();

  default void scan(byte[] prefix, Visitor visitor) {
    scan(prefix, prefix, visitor);
  }

  /** Sets or deletes one key and returns once that is durable. */
  default void putDurably(byte[] key, byte @Nullable [] value) {
    write(List.of(new Mutation(key, value)), true);
  }

  static boolean hasPrefix(byte[] key, byte[] prefix) {
    return key.length >= prefix.length
        && Arrays.equals(key, 0, prefix.length, prefix, 0, prefix.length);
  }
}
