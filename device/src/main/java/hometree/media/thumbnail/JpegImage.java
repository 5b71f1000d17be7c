package hometree.media.thumbnail;

import hometree.media.MediaInputStream;
import hometree.media.MediaSource;
import java.io.DataInputStream;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * A lossy JPEG image that is a file, or a preview inside one.
 *
 * @param source the bytes from the start of the image to its end or beyond
 * @param pixelOffset the position in {@code source} after the metadata segments
 */
record JpegImage(MediaSource source, int width, int height, int componentCount, long pixelOffset) {
  private static final int START_MARKER = 0xffd8;
  private static final String SIGNATURE = "\377\330\377";
  private static final String END_MARKER = "\377\331";
  private static final int BASELINE_MARKER = 0xffc0;
  private static final int PROGRESSIVE_MARKER = 0xffc2;
  private static final int SCAN_MARKER = 0xffda;
  private static final int SEARCH_BLOCK_BYTES = 256 << 10;

  /** Compressed data contains the signature about once in 16 MiB; this bounds a crafted file. */
  private static final int MAX_CANDIDATE_COUNT = 64;

  /** Returns the image that starts at {@code start} of {@code file}, or null. */
  static @Nullable JpegImage parseHeader(MediaSource file, long start) throws IOException {
    MediaSource source = file.slice(start, file.getSize());
    try (DataInputStream input = new DataInputStream(new MediaInputStream(source))) {
      long position = Short.BYTES;
      int marker = input.readUnsignedShort() == START_MARKER ? input.readUnsignedShort() : 0;
      while (marker >= BASELINE_MARKER && marker != SCAN_MARKER) {
        int length = input.readUnsignedShort();
        if (marker <= PROGRESSIVE_MARKER) {
          int bitsPerSample = input.readUnsignedByte();
          int height = input.readUnsignedShort();
          int width = input.readUnsignedShort();
          return bitsPerSample == Byte.SIZE && width > 0 && height > 0
              ? new JpegImage(source, width, height, input.readUnsignedByte(), position)
              : null;
        }
        input.skipNBytes(length - Short.BYTES);
        position += Short.BYTES + length;
        marker = input.readUnsignedShort();
      }
    } catch (IOException e) {
      file.rethrowReadFailure();
    }
    return null;
  }

  /**
   * Returns the first image inside {@code file}, before {@code end}, that has {@code edgePixels};
   * else the largest one, or null. Every raw format embeds a preview, and each indexes it
   * differently, so this searches for the signature.
   */
  static @Nullable JpegImage findPreview(MediaSource file, long end, int edgePixels)
      throws IOException {
    JpegImage largest = null;
    int candidateCount = 0;
    for (long start = 1; start < end; start += SEARCH_BLOCK_BYTES) {
      int length = (int) Math.min(SEARCH_BLOCK_BYTES + SIGNATURE.length() - 1, end - start);
      String block = file.readLatin1(start, length);
      for (int index = block.indexOf(SIGNATURE);
          index >= 0 && candidateCount++ < MAX_CANDIDATE_COUNT;
          index = block.indexOf(SIGNATURE, index + 1)) {
        JpegImage image = parseHeader(file, start + index);
        if (image != null && image.getEdgePixels() >= edgePixels) {
          return image.trimSource();
        }
        if (image != null && (largest == null || image.getEdgePixels() > largest.getEdgePixels())) {
          largest = image;
        }
      }
    }
    return largest == null ? null : largest.trimSource();
  }

  int getEdgePixels() {
    return Math.max(width, height);
  }

  /**
   * Returns this image without the bytes after its end marker, such as a raw file's sensor data.
   */
  private JpegImage trimSource() throws IOException {
    for (long start = pixelOffset; start < source.getSize(); start += SEARCH_BLOCK_BYTES) {
      int index = source.readLatin1(start, SEARCH_BLOCK_BYTES + 1).indexOf(END_MARKER);
      if (index >= 0) {
        MediaSource trimmed = source.slice(0, start + index + END_MARKER.length());
        return new JpegImage(trimmed, width, height, componentCount, pixelOffset);
      }
    }
    return this;
  }
}
