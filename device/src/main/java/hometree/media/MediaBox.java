package hometree.media;

import java.io.IOException;
import java.nio.ByteBuffer;

/** A box of an ISO base media file, such as MP4, QuickTime, HEIF or CR3. */
public record MediaBox(String type, MediaSource payload) {
  /** Receives the boxes of one container. */
  @FunctionalInterface
  public interface Visitor {
    void visitBox(MediaBox box) throws IOException;
  }

  private static final int HEADER_BYTES = 8;

  /** A fragmented video has more, but only after its metadata. */
  private static final int MAX_BOX_COUNT = 4096;

  /** Visits the boxes in {@code container}. A payload ends with it, whatever its length says. */
  public static void forEachBox(MediaSource container, Visitor visitor) throws IOException {
    long start = 0;
    for (int count = 0;
        count < MAX_BOX_COUNT && start + HEADER_BYTES <= container.getSize();
        count++) {
      long remainingBytes = container.getSize() - start;
      long length = container.readUnsignedInt(start);
      String type = container.readLatin1(start + Integer.BYTES, Integer.BYTES);
      int headerBytes = HEADER_BYTES;
      if (length == 1 && remainingBytes >= HEADER_BYTES + Long.BYTES) {
        length = ByteBuffer.wrap(container.readBytes(start + HEADER_BYTES, Long.BYTES)).getLong();
        headerBytes += Long.BYTES;
      }
      length = length == 0 ? remainingBytes : Math.min(length, remainingBytes);
      if (length < headerBytes) {
        return;
      }
      visitor.visitBox(new MediaBox(type, container.slice(start + headerBytes, start + length)));
      start += length;
    }
  }
}
