package hometree.content;

import hometree.content.cache.ChunkRun;
import hometree.model.Sha256;
import java.security.MessageDigest;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Reads verified chunks of one content version. Not thread-safe. */
public interface ChunkReader extends AutoCloseable {
  /**
   * Returns a run that contains {@code position}.
   *
   * @param position an aligned position below the file's size
   * @param end the aligned position up to which the caller expects to continue, which bounds both
   *     the run and any read-ahead
   * @throws hometree.model.HometreeException if the bytes have changed or are out of reach
   */
  ChunkRun read(long position, long end);

  /** Returns the POSIX permission bits that the owner last reported. */
  int getPermissions();

  /**
   * Returns whether the owner's file can change under its content version, so that only a {@link
   * #read} confirms bytes that were obtained earlier.
   */
  default boolean mayHideWrites() {
    return false;
  }

  /**
   * Returns the SHA-256 of the bytes if they come from a cache whose owner did not answer the open,
   * or else null. It may read all of them.
   */
  default byte @Nullable [] hashUnconfirmedBytes() {
    return null;
  }

  /** Reads the whole file, which has {@code size} bytes, and returns its SHA-256. */
  default byte[] computeDigest(long size) {
    return computeDigest(size, () -> false);
  }

  /** As {@link #computeDigest(long)}, but fails once {@code isCancelled} is true. */
  default byte[] computeDigest(long size, BooleanSupplier isCancelled) {
    MessageDigest digest = Sha256.createDigest();
    long position = 0;
    while (position < size) {
      if (isCancelled.getAsBoolean()) {
        throw SharedHashing.createCancellation();
      }
      position = updateDigest(digest, position);
    }
    return digest.digest();
  }

  /** Adds one run from {@code position} to {@code digest}, and returns its end. */
  default long updateDigest(MessageDigest digest, long position) {
    ChunkRun run = read(position, position + ChunkRun.MAX_BYTES);
    digest.update(run.data(), (int) (position - run.position()), (int) (run.getEnd() - position));
    return run.getEnd();
  }

  @Override
  void close();

  /** Returns false if a cache or a holder answered the open in place of an unreachable owner. */
  default boolean isConfirmedByOwner() {
    return true;
  }
}
