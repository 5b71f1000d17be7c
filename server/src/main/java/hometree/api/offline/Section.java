package hometree.api.offline;

import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.zip.Deflater;

/**
 * Consecutive bytes of a frame, which get their own Huffman codes if they are long enough.
 *
 * @param isRandom whether a search for repetitions would find none
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record Section(byte[] bytes, boolean isRandom) {
  /** A flush starts new Huffman codes, which pays only for a column of about this length. */
  private static final int MIN_FLUSHED_BYTES = 256;

  private static final int BUFFER_BYTES = 16 << 10;

  Section(byte[] bytes) {
    this(bytes, false);
  }

  /** Returns DEFLATE blocks that end at a byte, and of which none is final. */
  static byte[] compressAsBlocks(List<Section> sections) {
    return compressSections(sections, false);
  }

  /** Returns a whole zlib stream (RFC 1950). */
  static byte[] compressAsStream(List<Section> sections) {
    return compressSections(sections, true);
  }

  private static byte[] compressSections(List<Section> sections, boolean isStream) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    byte[] buffer = new byte[BUFFER_BYTES];
    try (Deflater deflater = new Deflater(Deflater.DEFAULT_COMPRESSION, /* nowrap= */ !isStream)) {
      for (Section section : sections) {
        boolean isLong = section.bytes.length >= MIN_FLUSHED_BYTES;
        deflater.setStrategy(
            section.isRandom && isLong ? Deflater.HUFFMAN_ONLY : Deflater.DEFAULT_STRATEGY);
        drainDeflater(deflater, Deflater.NO_FLUSH, buffer, output); // Applies the strategy.
        deflater.setInput(section.bytes);
        drainDeflater(deflater, isLong ? Deflater.SYNC_FLUSH : Deflater.NO_FLUSH, buffer, output);
      }
      if (isStream) {
        deflater.finish();
        while (!deflater.finished()) {
          output.write(buffer, 0, deflater.deflate(buffer));
        }
      } else {
        drainDeflater(deflater, Deflater.SYNC_FLUSH, buffer, output);
      }
    }
    return output.toByteArray();
  }

  private static void drainDeflater(
      Deflater deflater, int flushMode, byte[] buffer, ByteArrayOutputStream output) {
    int count;
    do {
      count = deflater.deflate(buffer, 0, buffer.length, flushMode);
      output.write(buffer, 0, count);
    } while (count == buffer.length || !deflater.needsInput());
  }
}
