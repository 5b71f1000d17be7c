package hometree.relay;

import hometree.model.DeviceId;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import java.io.IOException;
import java.util.Objects;
import org.bouncycastle.tls.RecordFormat;
import org.bouncycastle.tls.TlsServerProtocol;
import org.jspecify.annotations.Nullable;

/** Runs the TLS session of one control connection. It holds no buffer while that is idle. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes its channel.
final class TlsCodec extends ChannelDuplexHandler {
  private final TlsServerProtocol session;
  private @Nullable DeviceId device;

  TlsCodec(RelayTls tls) throws IOException {
    session = tls.startSession(proven -> device = proven);
  }

  /**
   * Returns the handler that must precede this one. Given whole records, a session buffers none.
   */
  static ChannelHandler createRecordDecoder() {
    return new LengthFieldBasedFrameDecoder(
        RelayTls.MAX_HANDSHAKE_MESSAGE_BYTES, RecordFormat.LENGTH_OFFSET, Short.BYTES);
  }

  /** Returns the device whose key the client has proved. Call it once data has arrived. */
  DeviceId getDevice() {
    return Objects.requireNonNull(device);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    try {
      session.offerInput(takeBytes((ByteBuf) message));
    } catch (IOException e) {
      throw new DecoderException(e);
    } finally {
      flush(context);
    }
    if (session.getAvailableInputBytes() > 0) {
      byte[] plaintext = new byte[session.getAvailableInputBytes()];
      session.readInput(plaintext, 0, plaintext.length);
      context.fireChannelRead(Unpooled.wrappedBuffer(plaintext));
    }
    if (session.isClosed()) {
      context.close();
    }
  }

  /** Discards {@code message} if the session is not established. */
  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise)
      throws IOException {
    byte[] plaintext = takeBytes((ByteBuf) message);
    if (session.isConnected()) {
      session.writeApplicationData(plaintext, 0, plaintext.length);
    }
    promise.trySuccess();
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    if (session.getAvailableOutputBytes() > 0) {
      byte[] records = new byte[session.getAvailableOutputBytes()];
      session.readOutput(records, 0, records.length);
      context.writeAndFlush(Unpooled.wrappedBuffer(records), context.voidPromise());
    }
  }

  private static byte[] takeBytes(ByteBuf buffer) {
    try {
      return ByteBufUtil.getBytes(buffer);
    } finally {
      buffer.release();
    }
  }
}
