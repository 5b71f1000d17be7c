package hometree.relay;

import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.transport.address.Address;
import hometree.transport.relay.RelayMessage;
import hometree.transport.relay.Ticket;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.netty.util.NettyRuntime;
import io.netty.util.ResourceLeakDetector;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Accepts a relay's connections on one port, and tells their two kinds apart by the first byte. */
@SuppressWarnings("FutureReturnValueIgnored") // Closing a channel cannot fail in a useful way.
public final class RelayServer implements AutoCloseable {
  /** The limit for a registration, a ticket, and a callee's answer. */
  static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(10);

  /** Two pings may be late. */
  private static final Duration IDLE_TIMEOUT =
      RelayMessage.PING_INTERVAL.multipliedBy(2).plusSeconds(10);

  private static final int TLS_HANDSHAKE_TYPE = 0x16;
  private static final int BACKLOG = 4096;

  /** Before its first bytes a connection takes about 1 KB. */
  private static final int MAX_UNIDENTIFIED_COUNT = 16_384;

  private final RelayHome home;
  private final RelayTls tls;
  private final RelayMetrics metrics = new RelayMetrics();
  private final Registry registry;
  private final HandshakeQuota unidentifiedQuota = new HandshakeQuota(MAX_UNIDENTIFIED_COUNT);

  /** A separate limit, so that many registrations at once do not delay the tickets of others. */
  private final HandshakeQuota tlsQuota;

  private final Map<EventExecutor, HandshakeQueue> handshakeQueues = new ConcurrentHashMap<>();
  private final EventLoopGroup loops;
  private final Channel listener;

  /** Starts listening at {@code address}; port 0 picks a free one. */
  public RelayServer(RelayHome home, Address address, RelayLimits limits) {
    // Sampling buffers for leaks costs more than half of the throughput.
    ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
    this.home = home;
    tls = new RelayTls(home.getKey());
    tlsQuota = new HandshakeQuota(limits.getHandshakeCount());
    registry = new Registry(limits, metrics, System::nanoTime);
    loops =
        new MultiThreadIoEventLoopGroup(
            NettyRuntime.availableProcessors(), NioIoHandler.newFactory());
    ChannelFuture binding =
        new ServerBootstrap()
            .group(loops)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_BACKLOG, BACKLOG)
            .childOption(ChannelOption.ALLOCATOR, PooledByteBufAllocator.DEFAULT)
            .childHandler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel channel) {
                    channel.pipeline().addLast(new ProtocolDetector(channel));
                  }
                })
            .bind(address.resolve())
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      close();
      throw new HometreeException(
          ErrorCode.INVALID_REQUEST,
          "cannot listen on %s (%s): choose another --listen address"
              .formatted(address, binding.cause()),
          binding.cause());
    }
    listener = binding.channel();
  }

  public int getPort() {
    return ((InetSocketAddress) listener.localAddress()).getPort();
  }

  /** Disconnects the households whose tokens are revoked. Call it every second or two. */
  public void enforceRevocations() {
    registry.listTokenFingerprints().stream()
        .filter(fingerprint -> !home.hasToken(fingerprint))
        .forEach(registry::expelHousehold);
  }

  /** Returns the Prometheus text. */
  public String formatMetrics() {
    return metrics.formatText(registry.getTotals());
  }

  @Override
  public void close() {
    loops.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  /** Limits a connection until it has authenticated, and then removes itself. */
  private final class ProtocolDetector extends ByteToMessageDecoder
      implements HandshakeQueue.Handshake {
    private final SocketChannel channel;
    private final InetAddress host;
    private final Future<?> timeout;
    private final ChannelFutureListener closeListener = _ -> endHandshake();
    private final HandshakeQueue handshakes;
    private @Nullable HandshakeQuota heldQuota;

    ProtocolDetector(SocketChannel channel) {
      this.channel = channel;
      handshakes = handshakeQueues.computeIfAbsent(channel.eventLoop(), HandshakeQueue::new);
      host = channel.remoteAddress().getAddress();
      timeout =
          channel
              .eventLoop()
              .schedule(
                  () -> refuse(Refusal.TIMEOUT), HANDSHAKE_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
      channel.closeFuture().addListener(closeListener);
      switchQuota(unidentifiedQuota);
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
      int type = input.getUnsignedByte(input.readerIndex());
      int ticketLength = Ticket.getLength(type);
      if (!channel.isOpen()) {
        input.skipBytes(input.readableBytes());
      } else if (type == TLS_HANDSHAKE_TYPE) {
        enqueueHandshake(input);
      } else if (ticketLength == 0) {
        refuse(Refusal.MALFORMED);
      } else if (input.readableBytes() >= ticketLength) {
        byte[] ticket = new byte[ticketLength];
        input.readBytes(ticket);
        startDataConnection(Ticket.decode(ticket));
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }

    /** The connection goes on reading, to notice a device that gives up. */
    private void enqueueHandshake(ByteBuf input) {
      if (input.readableBytes() > RelayTls.MAX_HANDSHAKE_MESSAGE_BYTES) {
        refuse(Refusal.MALFORMED);
      } else if (!tlsQuota.equals(heldQuota) && switchQuota(tlsQuota)) {
        handshakes.addHandshake(this);
      }
    }

    @Override
    public void abortHandshake() {
      refuse(Refusal.TIMEOUT);
    }

    @Override
    public void startHandshake() {
      try {
        TlsCodec codec = new TlsCodec(tls);
        channel
            .pipeline()
            .addLast(
                TlsCodec.createRecordDecoder(),
                codec,
                new LengthFieldBasedFrameDecoder(
                    Integer.BYTES + RelayMessage.MAX_FRAME_BYTES,
                    0,
                    Integer.BYTES,
                    0,
                    Integer.BYTES),
                new ReadTimeoutHandler(IDLE_TIMEOUT.toSeconds(), TimeUnit.SECONDS),
                new ControlHandler(channel, codec, registry, home, metrics, this::endHandshake))
            .remove(this);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    private void startDataConnection(Ticket ticket) {
      if (ticket instanceof Ticket.Caller caller
          && caller.calleeHandle() == Ticket.OBSERVER_HANDLE) {
        if (registry.redeemSignature(caller) != null) {
          channel.writeAndFlush(
              Unpooled.wrappedBuffer(Ticket.encodeObservation(channel.remoteAddress())));
        }
        channel.close();
        return;
      }
      Splice splice = registry.redeemTicket(ticket);
      if (splice == null) {
        channel.close();
      } else {
        endHandshake();
        splice.attach(channel);
        channel.pipeline().remove(this);
      }
    }

    private boolean switchQuota(HandshakeQuota quota) {
      releaseQuota();
      if (!quota.tryAcquire(host)) {
        refuse(Refusal.HANDSHAKE_LIMIT);
        return false;
      }
      heldQuota = quota;
      return true;
    }

    private void releaseQuota() {
      if (heldQuota != null) {
        heldQuota.release(host);
        heldQuota = null;
      }
    }

    private void endHandshake() {
      timeout.cancel(false);
      handshakes.removeHandshake(this);
      channel.closeFuture().removeListener(closeListener);
      releaseQuota();
    }

    private void refuse(Refusal refusal) {
      metrics.recordRefusal(refusal);
      channel.close();
    }
  }
}
