package hometree.media;

import com.drew.lang.BufferBoundsException;
import com.drew.lang.RandomAccessReader;
import java.io.IOException;

/** Reads a TIFF structure. The library's stream reader would buffer it up to its last directory. */
final class SeekingReader extends RandomAccessReader {
  private final MediaSource source;
  private final long length;
  private final MediaInputStream input;

  SeekingReader(MediaSource source) {
    this.source = source;
    length = Math.min(source.getSize(), Integer.MAX_VALUE);
    input = new MediaInputStream(source);
  }

  MediaSource getSource() {
    return source;
  }

  @Override
  public int toUnshiftedOffset(int localOffset) {
    return localOffset;
  }

  @Override
  public byte getByte(int index) throws IOException {
    input.setPosition(index);
    return (byte) input.read();
  }

  @Override
  public byte[] getBytes(int index, int count) throws IOException {
    validateIndex(index, count);
    input.setPosition(index);
    // A longer value, such as the layers of a Photoshop TIFF, holds no date or orientation.
    return input.readNBytes(Math.min(count, MediaInputStream.MAX_READ_BYTES / 16));
  }

  @Override
  protected void validateIndex(int index, int count) throws IOException {
    if (!isValidIndex(index, count)) {
      throw new BufferBoundsException(index, count, length);
    }
  }

  @Override
  protected boolean isValidIndex(int index, int count) {
    return index >= 0 && count >= 0 && (long) index + count <= length;
  }

  @Override
  public long getLength() {
    return length;
  }
}
