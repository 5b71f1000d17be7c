package hometree.api.offline;

import hometree.codec.ByteWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.Adler32;
import java.util.zip.Deflater;

/**
 * One frame of a delta as DEFLATE blocks that refer to no earlier bytes, so that it can be
 * compressed once and be part of any response. A frame is its length in 4 bytes, its key, its
 * digest and its sections. Immutable.
 */
final class CompressedFrame {
  /** A flush starts new Huffman codes, which pays only for a column of about this length. */
  private static final int MIN_FLUSHED_BYTES = 256;

  private static final int BUFFER_BYTES = 16 << 10;
  private static final int ADLER_MODULUS = 65_521;

  private final byte[] bytes;
  private final long plainLength;
  private final long checksum;

  /** Writes frames as one zlib stream (RFC 1950), which is HTTP's content coding "deflate". */
  static final class ZlibWriter {
    private static final byte[] HEADER = {0x78, (byte) 0x9c};
    private static final byte[] FINAL_BLOCK = {0x03, 0x00};

    private final OutputStream output;
    private long lowSum = 1;
    private long highSum;

    ZlibWriter(OutputStream output) throws IOException {
      this.output = output;
      output.write(HEADER);
    }

    void writeFrame(CompressedFrame frame) throws IOException {
      output.write(frame.bytes);
      // A frame's own Adler-32 starts from a low sum of 1 instead of this stream's.
      long carried = lowSum + ADLER_MODULUS - 1;
      highSum = (highSum + (frame.checksum >>> 16) + frame.plainLength * carried) % ADLER_MODULUS;
      lowSum = (carried + (frame.checksum & 0xffff)) % ADLER_MODULUS;
    }

    void writeTrailer() throws IOException {
      output.write(FINAL_BLOCK);
      output.write(
          ByteBuffer.allocate(Integer.BYTES).putInt((int) (highSum << 16 | lowSum)).array());
    }
  }

  CompressedFrame(String key, String digest, List<byte[]> sections) {
    List<byte[]> pieces = new ArrayList<>(sections);
    pieces.addFirst(new ByteWriter().writeString(key).writeString(digest).toByteArray());
    int length = pieces.stream().mapToInt(piece -> piece.length).sum();
    pieces.addFirst(new ByteWriter().writeInt(length).toByteArray());
    plainLength = (long) length + Integer.BYTES;
    Adler32 adler = new Adler32();
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    byte[] buffer = new byte[BUFFER_BYTES];
    try (Deflater deflater = new Deflater(Deflater.DEFAULT_COMPRESSION, /* nowrap= */ true)) {
      for (int index = 0; index < pieces.size(); index++) {
        byte[] piece = pieces.get(index);
        boolean isFlushed = piece.length >= MIN_FLUSHED_BYTES || index == pieces.size() - 1;
        adler.update(piece);
        deflater.setInput(piece);
        int count;
        do {
          int mode = isFlushed ? Deflater.SYNC_FLUSH : Deflater.NO_FLUSH;
          count = deflater.deflate(buffer, 0, buffer.length, mode);
          output.write(buffer, 0, count);
        } while (count == buffer.length || !deflater.needsInput());
      }
    }
    bytes = output.toByteArray();
    checksum = adler.getValue();
  }
}
