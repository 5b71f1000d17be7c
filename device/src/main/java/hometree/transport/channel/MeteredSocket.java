package hometree.transport.channel;

import hometree.transport.address.Address;
import hometree.transport.route.Route;
import java.io.BufferedInputStream;
import java.io.FilterInputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Proxy;
import java.net.Socket;
import java.net.SocketImpl;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** The socket under a TLS session. It counts its bytes, and closing it never blocks. */
public sealed class MeteredSocket extends Socket permits TunnelSocket {
  /** TLS reads each record's header and body separately; a buffer saves most system calls. */
  private static final int READ_BUFFER_BYTES = 64 * 1024;

  /** A read that returns sooner found its bytes in the socket's buffer, so their age is unknown. */
  private static final long MIN_BLOCKED_NANOS = 1_000_000;

  private final CountDownLatch closure = new CountDownLatch(1);
  private volatile Traffic traffic = new Traffic();
  private final List<Consumer<MeteredSocket>> closeListeners = new CopyOnWriteArrayList<>();
  private final AtomicBoolean isClosing = new AtomicBoolean();
  private final AtomicLong receivedBytes = new AtomicLong();
  private volatile @Nullable Address punchedAddress;
  private volatile long lastReadNanos;
  private volatile Route route = Route.DIRECT;
  private volatile LongConsumer arrivalListener = _ -> {};

  /** Creates a socket to connect. */
  public MeteredSocket() {
    super(Proxy.NO_PROXY);
  }

  /** Creates a socket for {@code ServerSocket.implAccept} to complete. */
  private MeteredSocket(@Nullable SocketImpl implementation) throws IOException {
    super(implementation);
  }

  public static MeteredSocket createForAccept() throws IOException {
    return new MeteredSocket(null);
  }

  /** {@code listener} must be idempotent. It runs at once if the socket is closed. */
  public void addCloseListener(Consumer<MeteredSocket> listener) {
    closeListeners.add(listener);
    if (isClosing.get()) {
      listener.accept(this);
    }
  }

  public Route getRoute() {
    return route;
  }

  public void setRoute(Route route) {
    this.route = route;
  }

  /** Returns whether both ends dialed, so that neither accepts further connections this way. */
  public boolean isPunched() {
    return punchedAddress != null;
  }

  /** Returns the public address of this end of a socket that {@link #isPunched}. */
  public Address getPunchedAddress() {
    return Objects.requireNonNull(punchedAddress);
  }

  public void markPunched(Address publicAddress) {
    punchedAddress = publicAddress;
  }

  public long getReceivedBytes() {
    return receivedBytes.get();
  }

  public boolean hasReceivedSince(long startNanos) {
    return receivedBytes.get() > 0 && lastReadNanos - startNanos >= 0;
  }

  InputStream openRawInput() throws IOException {
    return super.getInputStream();
  }

  OutputStream openRawOutput() throws IOException {
    return super.getOutputStream();
  }

  /** Passes the {@link System#nanoTime} of each read that returns bytes to {@code listener}. */
  public void setArrivalListener(LongConsumer listener) {
    arrivalListener = listener;
  }

  /** Adds the bytes so far, and all later ones, to {@code target}. */
  void attributeTo(Traffic target) {
    target.sentBytes().addAndGet(traffic.sentBytes().get());
    target.receivedBytes().addAndGet(traffic.receivedBytes().get());
    traffic = target;
  }

  /** Returns a new buffer at each call, so only the TLS session may call it, and only once. */
  @Override
  public InputStream getInputStream() throws IOException {
    InputStream counted =
        new FilterInputStream(openRawInput()) {
          @Override
          public int read(byte[] target, int offset, int length) throws IOException {
            long startNanos = System.nanoTime();
            int count = in.read(target, offset, length);
            long endNanos = System.nanoTime();
            if (count > 0 && endNanos - startNanos >= MIN_BLOCKED_NANOS) {
              traffic.arrivalNanos().set(endNanos);
            }
            if (count >= Traffic.FULL_SEGMENT_BYTES) {
              traffic.largeReadNanos().set(endNanos);
            }
            if (count > 0) {
              traffic.receivedBytes().addAndGet(count);
              lastReadNanos = endNanos;
              receivedBytes.addAndGet(count);
              arrivalListener.accept(endNanos);
            }
            return count;
          }

          // Keeps the buffer from asking the kernel, with one more system call per read.
          @Override
          public int available() {
            return 0;
          }
        };
    return new BufferedInputStream(counted, READ_BUFFER_BYTES);
  }

  @Override
  public OutputStream getOutputStream() throws IOException {
    return new FilterOutputStream(openRawOutput()) {
      @Override
      public void write(byte[] source, int offset, int length) throws IOException {
        out.write(source, offset, length);
        traffic.sentBytes().addAndGet(length);
      }
    };
  }

  @Override
  public void close() {
    try {
      super.close();
    } catch (IOException e) {
      LoggerFactory.getLogger(MeteredSocket.class).debug("cannot close {}", this, e);
    }
    closure.countDown();
    if (!isClosing.getAndSet(true)) {
      closeListeners.forEach(listener -> listener.accept(this));
    }
  }

  void awaitClose() throws InterruptedException {
    closure.await();
  }
}
