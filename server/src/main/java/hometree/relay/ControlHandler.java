package hometree.relay;

import hometree.transport.relay.RelayMessage;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.timeout.ReadTimeoutException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Serves the decrypted frames of one control connection. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes its channel.
final class ControlHandler extends SimpleChannelInboundHandler<ByteBuf>
    implements Registry.Control {
  /** A device sends five probes a second to each device that it waits for. */
  private static final int MAX_MESSAGES_PER_SECOND = 500;

  private final Channel channel;
  private final TlsCodec tls;
  private final Registry registry;
  private final RelayHome home;
  private final RelayMetrics metrics;
  private final RateLimiter messageRate =
      new RateLimiter(MAX_MESSAGES_PER_SECOND, Duration.ofSeconds(4), System.nanoTime());
  private @Nullable Runnable registrationListener;
  private Registry.@Nullable Device device;
  private volatile boolean isRefused;

  ControlHandler(
      Channel channel,
      TlsCodec tls,
      Registry registry,
      RelayHome home,
      RelayMetrics metrics,
      Runnable registrationListener) {
    this.channel = channel;
    this.tls = tls;
    this.registry = registry;
    this.home = home;
    this.metrics = metrics;
    this.registrationListener = registrationListener;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
    if (isRefused) {
      return;
    }
    if (messageRate.consume(1, System.nanoTime()) > 0) {
      refuse(Refusal.MESSAGE_LIMIT);
      return;
    }
    switch (RelayMessage.decode(ByteBufUtil.getBytes(frame))) {
      case RelayMessage.Register request when device == null -> register(request);
      case RelayMessage.Ping ping when device != null -> sendMessage(ping);
      case RelayMessage.Probe probe when device != null -> registry.forwardProbe(device, probe);
      default -> refuse(Refusal.MALFORMED);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (device != null) {
      registry.removeDevice(device);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof IOException) {
      context.close();
    } else {
      refuse(cause instanceof ReadTimeoutException ? Refusal.TIMEOUT : Refusal.MALFORMED);
    }
  }

  /** Always queues the write, so that messages leave in the order of the registry's lock. */
  @Override
  public void sendMessages(List<RelayMessage> messages) {
    channel
        .eventLoop()
        .execute(() -> {
          if (channel.isWritable()) {
            writeFrames(messages);
          } else if (channel.isActive()) {
            refuse(Refusal.MESSAGE_LIMIT);
          }
        });
  }

  @Override
  public void refuse(Refusal refusal) {
    if (!isRefused) {
      isRefused = true;
      metrics.recordRefusal(refusal);
      channel
          .eventLoop()
          .execute(() -> {
            writeFrames(List.of(new RelayMessage.Refused(refusal.getExplanation())));
            channel.close();
          });
    }
  }

  private void writeFrames(List<RelayMessage> messages) {
    ByteBuf frames = Unpooled.buffer();
    for (RelayMessage message : messages) {
      byte[] bytes = message.encode();
      frames.writeInt(bytes.length).writeBytes(bytes);
    }
    channel.writeAndFlush(frames, channel.voidPromise());
  }

  private void register(RelayMessage.Register request) {
    String fingerprint = request.token().computeFingerprint();
    if (request.version() != RelayMessage.PROTOCOL_VERSION) {
      refuse(Refusal.VERSION);
    } else if (!home.hasToken(fingerprint)) {
      refuse(Refusal.TOKEN);
    } else {
      device = registry.addDevice(tls.getDevice(), fingerprint, this);
      if (device != null && registrationListener != null) {
        registrationListener.run();
        registrationListener = null;
      }
    }
  }
}
