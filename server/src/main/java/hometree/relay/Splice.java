package hometree.relay;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.WriteBufferWaterMark;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Copies bytes between two data connections. It stops reading from one while the other is not
 * writable or the household is over its rate, so it holds at most three buffers in each direction.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes its channel.
final class Splice {
  static final int BUFFER_BYTES = 64 << 10;

  /** One unsent buffer does not stop the reading, so a fast stream rarely changes its interests. */
  private static final WriteBufferWaterMark WATER_MARK =
      new WriteBufferWaterMark(BUFFER_BYTES, BUFFER_BYTES * 3 / 2);

  private final RateLimiter rate;
  private final RelayMetrics metrics;
  private final Consumer<Splice> endListener;
  private final List<End> ends = new CopyOnWriteArrayList<>();
  private final AtomicBoolean isJoined = new AtomicBoolean();
  private volatile boolean isClosed;
  private volatile long activeNanos = System.nanoTime();

  /** {@code endListener} runs at least once, when no connection of the splice is open any more. */
  Splice(RateLimiter rate, RelayMetrics metrics, Consumer<Splice> endListener) {
    this.rate = rate;
    this.metrics = metrics;
    this.endListener = endListener;
  }

  /** Adds the handler of the first or the second connection. Call it on that one's event loop. */
  void attach(Channel channel) {
    End end = new End(channel);
    channel.config().setRecvByteBufAllocator(new FixedRecvByteBufAllocator(BUFFER_BYTES));
    channel.config().setWriteBufferWaterMark(WATER_MARK);
    channel.pipeline().addLast(end);
    ends.add(end);
    if (isClosed) {
      close();
    } else if (ends.size() == 2) {
      // Callers and callees tend to alternate between the loops, so either may be the one to stay.
      int index = ThreadLocalRandom.current().nextInt(2);
      if (isJoined.compareAndSet(false, true)) {
        joinEnds(ends.get(index), ends.get(1 - index));
      }
    } else {
      channel
          .eventLoop()
          .schedule(
              this::closeUnlessAnswered,
              RelayServer.HANDSHAKE_TIMEOUT.toNanos(),
              TimeUnit.NANOSECONDS);
    }
  }

  /** Returns for how long it has forwarded nothing, or -1 once it is closed. */
  long getIdleNanos(long nowNanos) {
    return isClosed ? -1 : nowNanos - activeNanos;
  }

  void close() {
    isClosed = true;
    ends.forEach(end -> end.channel.close());
  }

  /** On one event loop, a buffer is written as it is read, with no wake-up of another thread. */
  private void joinEnds(End moved, End staying) {
    ChannelFutureListener startListener =
        registration -> {
          if (registration.isSuccess()) {
            moved.startForwarding(staying);
            staying.startForwarding(moved);
          } else {
            close();
          }
        };
    moved
        .channel
        .deregister()
        .addListener(
            _ -> staying.channel.eventLoop().register(moved.channel).addListener(startListener));
  }

  private void closeUnlessAnswered() {
    if (ends.size() < 2 && !isClosed) {
      metrics.recordRefusal(Refusal.TIMEOUT);
      close();
    }
  }

  /** Its fields belong to the event loop of its channel. */
  private final class End extends ChannelInboundHandlerAdapter {
    private final Channel channel;

    /** What the caller has sent before the callee has answered: its TLS hello. */
    private final Queue<ByteBuf> earlyBuffers = new ArrayDeque<>();

    private @Nullable End other;
    private boolean isThrottled;
    private boolean hasEnded;

    End(Channel channel) {
      this.channel = channel;
    }

    void startForwarding(End target) {
      channel
          .eventLoop()
          .execute(() -> {
            if (other == null) {
              other = target;
              for (ByteBuf buffer = earlyBuffers.poll();
                  buffer != null;
                  buffer = earlyBuffers.poll()) {
                forwardBuffer(buffer, target);
              }
              updateReading();
              closeOtherIfEnded();
            }
          });
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      if (other == null) {
        earlyBuffers.add((ByteBuf) message);
      } else {
        forwardBuffer((ByteBuf) message, other);
      }
      updateReading();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
      ends.stream()
          .filter(end -> !end.equals(this))
          .forEach(end -> end.channel.eventLoop().execute(end::updateReading));
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      hasEnded = true;
      if (ends.size() < 2) {
        close();
      }
      if (isClosed) {
        earlyBuffers.forEach(ByteBuf::release);
        earlyBuffers.clear();
      }
      closeOtherIfEnded();
      if (ends.stream().noneMatch(end -> end.channel.isOpen())) {
        endListener.accept(Splice.this);
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }

    private void closeOtherIfEnded() {
      if (hasEnded && other != null) {
        other.channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
      }
    }

    private void forwardBuffer(ByteBuf buffer, End target) {
      int byteCount = buffer.readableBytes();
      target.channel.writeAndFlush(buffer, target.channel.voidPromise());
      activeNanos = System.nanoTime();
      long delayNanos = rate.consume(byteCount, activeNanos);
      metrics.recordForwarding(byteCount, delayNanos);
      if (delayNanos > 0 && !isThrottled) {
        isThrottled = true;
        channel.eventLoop().schedule(this::endThrottling, delayNanos, TimeUnit.NANOSECONDS);
      }
    }

    private void endThrottling() {
      isThrottled = false;
      updateReading();
    }

    /** Before the answer it reads on after the first buffer, to notice a caller that gives up. */
    private void updateReading() {
      channel
          .config()
          .setAutoRead(
              other == null ? earlyBuffers.size() < 2 : !isThrottled && other.channel.isWritable());
    }
  }
}
