package hometree.upload;

import hometree.content.ContentStream;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.time.Duration;

/**
 * The frames of an upload stream: a type (1 byte), a length (4 bytes, big endian) and a payload.
 * The stream carries one operation at a time. One thread may read while others write.
 */
final class UploadChannel implements AutoCloseable {
  /** Ordinals are part of the protocol. */
  enum FrameType {
    REQUEST,
    /** From the host, which has admitted a write and waits for its body. */
    CONTINUE,
    /** A part of the body. An empty one ends it. */
    DATA,
    /** From the host: at once for each request, and then while it works. */
    HEARTBEAT,
    REPLY,
    /** An error code's name and a message. The stream carries no further operation. */
    ERROR,
    /** From the host before a change, and back from the member if its client still waits. */
    CONFIRM,
    /** From the host, as its only frame: it serves its limit of streams, and reads no request. */
    BUSY
  }

  static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(500);
  static final int HEADER_BYTES = 5;
  static final int MAX_DATA_BYTES = (128 << 10) - HEADER_BYTES;

  /** Holds 10,000 outcomes with long paths. */
  private static final int MAX_PAYLOAD_BYTES = 32 << 20;

  private static final FrameType[] TYPES = FrameType.values();

  private final ContentStream stream;
  private final DataInputStream input;
  private int remainingBytes;

  UploadChannel(ContentStream stream) {
    this.stream = stream;
    input = new DataInputStream(new BufferedInputStream(stream.getInput()));
  }

  ContentStream getStream() {
    return stream;
  }

  /** Reads a header. The previous payload must have been read. */
  FrameType readHeader() throws IOException {
    int type = input.readUnsignedByte();
    remainingBytes = input.readInt();
    if (type >= TYPES.length || remainingBytes < 0 || remainingBytes > MAX_PAYLOAD_BYTES) {
      throw new ProtocolException(
          "invalid frame of type " + type + " and length " + remainingBytes);
    }
    return TYPES[type];
  }

  int getRemainingBytes() {
    return remainingBytes;
  }

  byte[] readPayload() throws IOException {
    byte[] payload = new byte[remainingBytes];
    readPayloadPart(payload, 0, remainingBytes);
    return payload;
  }

  /** Reads {@code length} bytes of the payload, or all that remain, and returns their count. */
  int readPayloadPart(byte[] target, int offset, int length) throws IOException {
    int count = Math.min(length, remainingBytes);
    input.readFully(target, offset, count);
    remainingBytes -= count;
    return count;
  }

  void sendFrame(FrameType type, byte[] payload) throws IOException {
    byte[] frame = new byte[HEADER_BYTES + payload.length];
    System.arraycopy(payload, 0, frame, HEADER_BYTES, payload.length);
    sendBuffer(type, frame, payload.length);
  }

  /**
   * Sends the {@code length} bytes that follow the first {@link #HEADER_BYTES} of {@code frame}.
   */
  @SuppressWarnings("EnumOrdinal") // The ordinals of FrameType are the protocol.
  synchronized void sendBuffer(FrameType type, byte[] frame, int length) throws IOException {
    ByteBuffer.wrap(frame).put((byte) type.ordinal()).putInt(length);
    stream.getOutput().write(frame, 0, HEADER_BYTES + length);
    stream.getOutput().flush();
  }

  @Override
  public void close() {
    stream.close();
  }
}
