package hometree.content;

import hometree.model.Revision;
import java.io.IOException;
import java.io.OutputStream;

/**
 * An open file that stays on one content version. Thread-safe.
 *
 * <p>Reads throw {@link hometree.model.HometreeException}: {@code REVISION_CHANGED} if the bytes no
 * longer exist, {@code OWNER_UNREACHABLE} if no reachable device has them.
 */
public interface ContentHandle extends AutoCloseable {
  /**
   * Returns the revision whose bytes this handle reads, which may be newer than the listed one. Its
   * {@link Revision#contentVersion} is a strong entity tag.
   */
  Revision getRevision();

  /** Returns the POSIX permission bits that the owner last reported, or 0600 if none is known. */
  int getPermissions();

  /** See {@link ChunkReader#mayHideWrites}. */
  boolean mayHideWrites();

  default long getSize() {
    return getRevision().body().size();
  }

  /**
   * Reads from {@code position}. Sequential reads are detected and read ahead.
   *
   * @return the byte count, which is less than {@code length} only at the end of the file
   */
  int read(long position, byte[] target, int offset, int length);

  /**
   * Writes {@code length} bytes from {@code position}, or up to the end of the file, to {@code
   * output} as they arrive.
   *
   * @throws IOException only if {@code output} throws it
   */
  void transferTo(long position, long length, OutputStream output) throws IOException;

  @Override
  void close();
}
