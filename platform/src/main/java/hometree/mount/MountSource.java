package hometree.mount;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The tree that a mount shows. Thread-safe. A method that throws makes the system call fail with
 * {@code EIO}, or {@code ESTALE} for a {@linkplain #isFileChange change}, and the exception's
 * message is logged.
 */
public interface MountSource {
  /** A file or directory; {@code id} determines its inode number. */
  record Entry(String id, String name, boolean directory, long size, Instant modified) {}

  /** Part of a listing; {@code nextCursor} continues it on the same snapshot. */
  record Page(List<Entry> entries, @Nullable String nextCursor) {}

  /** One content version of a file. Thread-safe. */
  interface OpenFile extends AutoCloseable {
    long getSize();

    /** Returns a value that is equal exactly for equal content versions. */
    String getVersion();

    /** Returns the modification time, exact to the second. */
    Instant getModified();

    /** Fills {@code target} from {@code position}; the range must lie within the file. */
    void readFully(long position, byte[] target, int length);

    @Override
    void close();
  }

  /** Returns the entry at {@code path}, or null if there is none. */
  @Nullable Entry findEntry(String path);

  /** Returns the current path of the entry {@code id}, or null if it no longer exists. */
  @Nullable String findPath(String id);

  /** Returns the first page of the directory if {@code cursor} is null. */
  Page listEntries(String path, @Nullable String cursor, int maxEntryCount);

  /** Returns a page of the newest listing; empty if the directory no longer exists. */
  List<Entry> listEntriesFrom(String path, long offset, int maxEntryCount);

  /** Opens the newest content version of {@code entry}, which was found at {@code path}. */
  OpenFile openFile(String path, Entry entry);

  /** Identifies the state of the whole tree at the last lookup or listing, if that is known. */
  @Nullable String getSessionToken();

  /** Returns a recent total of the files' sizes, or 0 if none is known. Never fails. */
  long getTotalBytes();

  /**
   * Returns whether {@code failure} means that the file changed or was deleted while it was opened
   * or read.
   */
  boolean isFileChange(RuntimeException failure);
}
