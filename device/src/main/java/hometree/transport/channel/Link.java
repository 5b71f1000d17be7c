package hometree.transport.channel;

import hometree.model.DeviceId;
import hometree.runtime.SilenceClock;
import hometree.runtime.SystemTaskRunner;
import hometree.sync.peer.Message.Ping;
import hometree.sync.peer.MessageCodec;
import hometree.sync.peer.PeerChannel;
import hometree.sync.peer.PeerLink;
import hometree.transport.route.Route;
import java.io.EOFException;
import java.io.IOException;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A connection that carries replication frames, with one reader thread. It has a writer only while
 * frames are queued.
 */
public final class Link implements PeerLink {
  /** Replication's credit keeps the queue far below this, unless the peer has stopped reading. */
  private static final long MAX_QUEUED_BYTES = 4L * MAX_FRAME_BYTES;

  private static final long PING_INTERVAL_NANOS = Duration.ofMillis(90).toNanos();

  /**
   * Frames of this size are read and written on platform threads. A virtual thread waits for a
   * poller too whenever the socket blocks, which slows a backlog on busy cores.
   */
  private static final int MIN_BULK_BYTES = 8 * 1024;

  private static final long MAX_BULK_PAUSE_NANOS = Duration.ofSeconds(1).toNanos();

  private final Connection connection;
  private final long id;
  private final long runId;
  private final AtomicLong frameBytes;
  private final Queue<byte[]> queue = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isWriting = new AtomicBoolean();
  private volatile @Nullable Executor writeExecutor;
  private volatile boolean isBypass;
  private final AtomicLong queuedBytes = new AtomicLong();
  private final AtomicReference<@Nullable String> closeReason = new AtomicReference<>();
  private final long startNanos = System.nanoTime();
  private final PeerChannel channel = new PeerChannel(startNanos, SilenceClock.SYSTEM);

  /** Adds the size of each sent and received frame to {@code frameBytes}. */
  public Link(Connection connection, long id, long runId, AtomicLong frameBytes) {
    this.frameBytes = frameBytes;
    this.connection = connection;
    this.id = id;
    this.runId = runId;
  }

  public DeviceId getDevice() {
    return connection.getDevice();
  }

  /** Queues {@code frame}, which must not be modified afterwards. Never blocks. */
  @Override
  public void send(byte[] frame) {
    frameBytes.addAndGet(frame.length);
    if (frame.length > MAX_FRAME_BYTES) {
      close("a frame of " + frame.length + " bytes exceeds the limit of " + MAX_FRAME_BYTES);
    } else if (queuedBytes.addAndGet(frame.length) > MAX_QUEUED_BYTES) {
      close("more than " + MAX_QUEUED_BYTES + " bytes are waiting for the peer to read them");
    } else if (closeReason.get() == null) {
      queue.add(frame);
      requestWrite();
    }
  }

  @Override
  public long getQueuedBytes() {
    return queuedBytes.get();
  }

  @Override
  public PeerChannel openChannel(long nowNanos) {
    return channel;
  }

  public PeerChannel getChannel() {
    return channel;
  }

  /** Sends a ping, at most once per {@link #PING_INTERVAL_NANOS}. Never blocks. */
  public void sendPing() {
    long nowNanos = System.nanoTime();
    if (channel.claimPing(nowNanos, PING_INTERVAL_NANOS)) {
      send(MessageCodec.encode(new Ping(nowNanos)));
    }
  }

  /** Notes evidence, other than a frame, that the peer still has this link. */
  public void restartTimeout() {
    channel.getFailureDetector().recordFrame(System.nanoTime());
  }

  /** Ends the link and discards queued frames. Idempotent, and never blocks. */
  @Override
  public void close(String reason) {
    if (closeReason.compareAndSet(null, reason)) {
      connection.close();
      queue.clear();
    }
  }

  public Connection getConnection() {
    return connection;
  }

  public boolean isDirect() {
    return connection.getRoute() instanceof Route.Direct;
  }

  /** Returns whether the link only carries changes: no chain uses it, and any other replaces it. */
  public boolean isBypass() {
    return isBypass;
  }

  /** Call it before the link is used. */
  public void setBypass(boolean isBypass) {
    this.isBypass = isBypass;
  }

  public long getId() {
    return id;
  }

  public long getRunId() {
    return runId;
  }

  public long getStartNanos() {
    return startNanos;
  }

  public long getLastReceiveNanos() {
    return channel.getFailureDetector().getReceivedAtMillis() * 1_000_000;
  }

  public boolean isClosed() {
    return connection.isClosed();
  }

  /** Returns why the link ended; meaningful once it has. */
  public String getCloseReason() {
    return String.valueOf(closeReason.get());
  }

  /** Passes frames to {@code receiver} until the link closes. */
  public void runReader(Consumer<byte[]> receiver) {
    try {
      connection.setReadTimeout(Duration.ZERO);
      // On a slow link, one frame can take longer than any timeout.
      connection.setArrivalListener(channel.getFailureDetector()::recordFrame);
      while (!isClosed()) {
        if (receiveFrame(receiver) >= MIN_BULK_BYTES) {
          SystemTaskRunner.runBlocking(() -> receiveBulk(receiver));
        }
      }
      close("closed by this device");
    } catch (EOFException e) {
      close("closed by the peer");
    } catch (IOException e) {
      close(String.valueOf(e.getMessage()));
    }
  }

  /** Returns with the first frame that follows a pause in the large ones. */
  private void receiveBulk(Consumer<byte[]> receiver) throws IOException {
    long lastBulkNanos = System.nanoTime();
    while (!isClosed() && System.nanoTime() - lastBulkNanos < MAX_BULK_PAUSE_NANOS) {
      if (receiveFrame(receiver) >= MIN_BULK_BYTES) {
        lastBulkNanos = System.nanoTime();
      }
    }
  }

  /** Returns the length of the frame. */
  private int receiveFrame(Consumer<byte[]> receiver) throws IOException {
    byte[] frame = connection.readFrame(MAX_FRAME_BYTES);
    if (!isClosed()) {
      frameBytes.addAndGet(frame.length);
      channel.getFailureDetector().recordFrame(System.nanoTime());
      receiver.accept(frame);
    }
    return frame.length;
  }

  /** Lets {@code executor} write the queued frames, and all later ones. */
  public void startWriting(Executor executor) {
    writeExecutor = executor;
    requestWrite();
  }

  private void requestWrite() {
    Executor executor = writeExecutor;
    if (executor != null && isWriting.compareAndSet(false, true)) {
      (queuedBytes.get() >= MIN_BULK_BYTES ? SystemTaskRunner.BLOCKING_EXECUTOR : executor)
          .execute(this::writeFrames);
    }
  }

  /** Frames queued together share a TLS record. */
  private void writeFrames() {
    try {
      do {
        for (byte[] frame = queue.poll(); frame != null; frame = queue.poll()) {
          connection.bufferFrame(frame);
          queuedBytes.addAndGet(-frame.length);
        }
        connection.flush();
        isWriting.set(false);
      } while (!queue.isEmpty() && isWriting.compareAndSet(false, true));
    } catch (IOException e) {
      close(String.valueOf(e.getMessage()));
    }
  }
}
