package hometree.upload;

import hometree.model.Id;
import hometree.scan.disk.VolumePath;
import org.jspecify.annotations.Nullable;

/**
 * The result of an operation for one entry.
 *
 * @param path where the entry is now, which may have a suffix
 * @param id its record, or {@link Id#NONE} if it has none
 * @param byteCount the size of a stored file, or what the host has of an {@link Status#INCOMPLETE}
 *     one
 */
public record Outcome(
    Status status, VolumePath path, Id id, long byteCount, @Nullable String sha256) {
  /** The first four are acknowledgements. */
  public enum Status {
    CREATED,
    REPLACED,
    /** The content was already there. */
    UNCHANGED,
    DELETED,
    /** The client must send the bytes from {@link #byteCount}. */
    INCOMPLETE,
    /** The host may have the content: the client must offer the file again, with its SHA-256. */
    DIGEST_NEEDED
  }

  static Outcome ofPending(Status status, VolumePath path, long byteCount) {
    return new Outcome(status, path, Id.NONE, byteCount, null);
  }
}
