package hometree.api.offline;

import hometree.codec.ByteWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.Adler32;

/**
 * One frame of a delta as DEFLATE blocks that refer to no earlier bytes, so that it can be
 * compressed once and be part of any response. A frame is its length in 4 bytes, its key, its
 * digest, its sections, and a payload that is already compressed. Immutable.
 */
final class CompressedFrame {
  private static final int MAX_STORED_BYTES = 0xffff;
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

  CompressedFrame(String key, String digest, List<Section> sections, byte[] payload) {
    List<Section> pieces = new ArrayList<>(sections);
    pieces.addFirst(
        new Section(new ByteWriter().writeString(key).writeString(digest).toByteArray()));
    int length = pieces.stream().mapToInt(piece -> piece.bytes().length).sum() + payload.length;
    pieces.addFirst(new Section(new ByteWriter().writeInt(length).toByteArray()));
    plainLength = (long) length + Integer.BYTES;
    Adler32 adler = new Adler32();
    pieces.forEach(piece -> adler.update(piece.bytes()));
    adler.update(payload);
    checksum = adler.getValue();
    bytes = appendStoredBlocks(Section.compressAsBlocks(pieces), payload);
  }

  private static byte[] appendStoredBlocks(byte[] blocks, byte[] payload) {
    int headerBytes = Math.ceilDiv(payload.length, MAX_STORED_BYTES) * (1 + 2 * Short.BYTES);
    ByteBuffer output =
        ByteBuffer.allocate(blocks.length + headerBytes + payload.length)
            .order(ByteOrder.LITTLE_ENDIAN)
            .put(blocks);
    for (int start = 0; start < payload.length; start += MAX_STORED_BYTES) {
      int length = Math.min(MAX_STORED_BYTES, payload.length - start);
      output.put((byte) 0).putShort((short) length).putShort((short) ~length);
      output.put(payload, start, length);
    }
    return output.array();
  }
}
