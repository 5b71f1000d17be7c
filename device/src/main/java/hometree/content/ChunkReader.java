package hometree.content;

import hometree.content.cache.ChunkRun;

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

  @Override
  void close();
}
