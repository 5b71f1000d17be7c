package hometree.api.offline;

import hometree.model.Sha256;
import hometree.model.VersionVector;
import java.lang.ref.SoftReference;
import java.util.Arrays;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Bytes that a phone stores, and fetches again when their digest differs. Its recent frames are
 * kept while the heap has room, so that phones at the same position share them. Thread-safe.
 */
final class Part {
  private static final int DIGEST_BYTES = 9;
  private static final int MAX_CACHED_FRAMES = 4;

  final byte[] bytes;
  final String digest;
  private final SequencedMap<VersionVector, SoftReference<CompressedFrame>> framesByPosition =
      new LinkedHashMap<>(0);

  Part(byte[] bytes) {
    this.bytes = bytes;
    digest =
        Base64.getEncoder()
            .encodeToString(Arrays.copyOf(Sha256.computeDigest(bytes), DIGEST_BYTES));
  }

  /** An equal part keeps its frames. */
  static Part reuseOrCreate(@Nullable Part old, byte[] bytes) {
    return old != null && Arrays.equals(old.bytes, bytes) ? old : new Part(bytes);
  }

  /** Returns the frame for a phone at {@code position}; a second caller waits for the first. */
  synchronized CompressedFrame loadFrame(
      VersionVector position, Supplier<CompressedFrame> encodeFrame) {
    SoftReference<CompressedFrame> reference = framesByPosition.get(position);
    CompressedFrame frame = reference == null ? null : reference.get();
    if (frame == null) {
      frame = encodeFrame.get();
      framesByPosition.putLast(position, new SoftReference<>(frame));
      if (framesByPosition.size() > MAX_CACHED_FRAMES) {
        framesByPosition.pollFirstEntry();
      }
    }
    return frame;
  }
}
