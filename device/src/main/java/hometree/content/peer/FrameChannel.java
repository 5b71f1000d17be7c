package hometree.content.peer;

import hometree.content.ContentStream;
import hometree.content.cache.ChunkRun;
import hometree.content.peer.Protocol.FrameType;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.ProtocolException;
import java.net.SocketTimeoutException;
import java.time.Duration;

/**
 * Frames on a content stream: protocol version (1 byte), type (1 byte), payload length (4 bytes,
 * big endian), payload. One thread may read while another writes; writes are buffered until
 * flushed.
 */
final class FrameChannel implements AutoCloseable {
  record Header(FrameType type, int length) {}

  private static final FrameType[] TYPES = FrameType.values();
  private static final int BUFFER_BYTES = 4096;

  private final ContentStream stream;
  private final DataInputStream input;
  private final DataOutputStream output;

  FrameChannel(ContentStream stream) {
    this(stream, stream.getInput());
  }

  /** Reads from {@code streamInput}, a wrapper of the input of {@code stream}. */
  FrameChannel(ContentStream stream, InputStream streamInput) {
    this.stream = stream;
    this.input = new DataInputStream(new BufferedInputStream(streamInput, BUFFER_BYTES));
    this.output = new DataOutputStream(new BufferedOutputStream(stream.getOutput(), BUFFER_BYTES));
  }

  void setReadTimeout(Duration timeout) throws IOException {
    stream.setReadTimeout(timeout);
  }

  /**
   * Returns whether a frame begins, or the stream ends, within {@code timeout}. Consumes nothing.
   */
  boolean awaitFrame(Duration timeout) throws IOException {
    setReadTimeout(timeout);
    input.mark(1);
    try {
      var _ = input.read();
    } catch (SocketTimeoutException _) {
      return false;
    }
    input.reset();
    return true;
  }

  /** Reads until the stream ends, and fails once it has been silent for {@code timeout}. */
  void discardInput(Duration timeout) throws IOException {
    setReadTimeout(timeout);
    input.transferTo(OutputStream.nullOutputStream());
  }

  Header readHeader(int maxLength) throws IOException {
    int version = input.readUnsignedByte();
    if (version != Protocol.VERSION) {
      throw new HometreeException(
          ErrorCode.UNSUPPORTED_VERSION,
          "content protocol version %d is not the supported %d; install one release on both devices"
              .formatted(version, Protocol.VERSION));
    }
    int type = input.readUnsignedByte();
    int length = input.readInt();
    if (type >= TYPES.length || length < 0 || length > maxLength) {
      throw new ProtocolException("invalid frame of type " + type + " and length " + length);
    }
    return new Header(TYPES[type], length);
  }

  byte[] readPayload(int length) throws IOException {
    byte[] payload = new byte[length];
    input.readFully(payload);
    return payload;
  }

  /** Reads the payload of a data frame, which must hold exactly {@code byteCount} content bytes. */
  ChunkRun readRun(Header header, long position, int byteCount) throws IOException {
    int[] checksums = new int[ChunkRun.countChunks(byteCount)];
    if (header.type() != FrameType.DATA
        || header.length() != checksums.length * Integer.BYTES + byteCount) {
      throw new ProtocolException("expected " + byteCount + " content bytes but got " + header);
    }
    for (int index = 0; index < checksums.length; index++) {
      checksums[index] = input.readInt();
    }
    return new ChunkRun(position, readPayload(byteCount), checksums);
  }

  void writeFrame(FrameType type, byte[] payload) throws IOException {
    writeHeader(type, payload.length);
    output.write(payload);
  }

  void writeFrame(FrameType type) throws IOException {
    writeHeader(type, 0);
  }

  void writeRun(ChunkRun run) throws IOException {
    writeHeader(FrameType.DATA, run.checksums().length * Integer.BYTES + run.data().length);
    for (int checksum : run.checksums()) {
      output.writeInt(checksum);
    }
    output.write(run.data());
  }

  void flush() throws IOException {
    output.flush();
  }

  @Override
  public void close() {
    stream.close();
  }

  @SuppressWarnings("EnumOrdinal") // The ordinals of FrameType are the protocol.
  private void writeHeader(FrameType type, int length) throws IOException {
    output.writeByte(Protocol.VERSION);
    output.writeByte(type.ordinal());
    output.writeInt(length);
  }
}
