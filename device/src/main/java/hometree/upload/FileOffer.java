package hometree.upload;

import hometree.scan.disk.VolumePath;
import org.jspecify.annotations.Nullable;

/**
 * What a client says of a file before it sends the bytes.
 *
 * @param size {@link #UNKNOWN_SIZE} for a stream
 * @param sha256 in lowercase hexadecimal, or null if the client has not computed it
 */
public record FileOffer(VolumePath path, long size, long modifiedMillis, @Nullable String sha256) {
  public static final long UNKNOWN_SIZE = -1;

  /** 16 TiB, the most that devices can read from each other. */
  public static final long MAX_SIZE = 1L << 44;
}
