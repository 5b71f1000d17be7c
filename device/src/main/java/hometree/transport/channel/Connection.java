package hometree.transport.channel;

import hometree.content.ContentStream;
import hometree.model.DeviceId;
import hometree.transport.address.Address;
import hometree.transport.route.Route;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ProtocolException;
import java.time.Duration;
import java.util.function.LongConsumer;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;

/**
 * A TLS session that carries frames: a 4-byte big-endian length and that many bytes. After the
 * hello, a content connection carries plain bytes. One thread may read while another writes.
 */
public final class Connection implements ContentStream {
  /** The limit for frames before the hello has authorized the other side, and for joining. */
  static final int MAX_HANDSHAKE_FRAME_BYTES = 64 * 1024;

  /** The plaintext of one TLS record. */
  private static final int WRITE_BUFFER_BYTES = 16 * 1024;

  private final MeteredSocket socket;
  private final @Nullable Address dialedAddress;
  private final byte[] publicKey;
  private final DeviceId device;
  private final DataInputStream input;
  private final OutputStream output;
  private final DataOutputStream frameOutput;

  public Connection(MeteredSocket socket, SSLSocket secured, @Nullable Address dialedAddress)
      throws IOException {
    this.socket = socket;
    this.dialedAddress = dialedAddress;
    publicKey = secured.getSession().getPeerCertificates()[0].getPublicKey().getEncoded();
    device = DeviceId.fromPublicKey(publicKey);
    input = new DataInputStream(secured.getInputStream());
    output = secured.getOutputStream();
    frameOutput = new DataOutputStream(new BufferedOutputStream(output, WRITE_BUFFER_BYTES));
  }

  /** Returns the device whose private key the other side has proved to hold. */
  public DeviceId getDevice() {
    return device;
  }

  public byte[] getPublicKey() {
    return publicKey;
  }

  /** Returns null if the other side dialed, or if the route is not direct. */
  public @Nullable Address getDialedAddress() {
    return dialedAddress;
  }

  public MeteredSocket getSocket() {
    return socket;
  }

  public Route getRoute() {
    return socket.getRoute();
  }

  public InetAddress getRemoteHost() {
    return socket.getInetAddress();
  }

  public InetAddress getLocalHost() {
    return socket.getLocalAddress();
  }

  public void attributeTo(Traffic traffic) {
    socket.attributeTo(traffic);
  }

  void setArrivalListener(LongConsumer listener) {
    socket.setArrivalListener(listener);
  }

  public void awaitClose() throws InterruptedException {
    socket.awaitClose();
  }

  public boolean isClosed() {
    return socket.isClosed();
  }

  public byte[] readFrame(int maxBytes) throws IOException {
    int length = input.readInt();
    if (length < 0 || length > maxBytes) {
      throw new ProtocolException(
          "a frame of %s bytes exceeds the limit of %d"
              .formatted(Integer.toUnsignedString(length), maxBytes));
    }
    byte[] frame = new byte[length];
    input.readFully(frame);
    return frame;
  }

  public byte[] readHandshakeFrame() throws IOException {
    return readFrame(MAX_HANDSHAKE_FRAME_BYTES);
  }

  void bufferFrame(byte[] frame) throws IOException {
    frameOutput.writeInt(frame.length);
    frameOutput.write(frame);
  }

  void flush() throws IOException {
    frameOutput.flush();
  }

  public void sendFrame(byte[] frame) throws IOException {
    bufferFrame(frame);
    flush();
  }

  @Override
  public InputStream getInput() {
    return input;
  }

  @Override
  public OutputStream getOutput() {
    return output;
  }

  /** {@link Duration#ZERO} disables the timeout. */
  @Override
  public void setReadTimeout(Duration timeout) throws IOException {
    socket.setSoTimeout(
        timeout.isZero() ? 0 : Math.clamp(timeout.toMillis(), 1, Integer.MAX_VALUE));
  }

  /** Omits TLS's closure alert, which could block; frames and content carry their own lengths. */
  @Override
  public void close() {
    socket.close();
  }
}
