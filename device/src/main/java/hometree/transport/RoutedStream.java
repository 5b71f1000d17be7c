package hometree.transport;

import hometree.content.ContentStream;
import hometree.content.cache.ChunkRun;
import hometree.transport.channel.Connection;
import hometree.transport.route.Route;
import hometree.transport.route.Router;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;

/** A content stream that knows when a new one would take a better route. Not thread-safe. */
final class RoutedStream implements ContentStream {
  private static final long CHECK_INTERVAL_NANOS = Duration.ofMillis(200).toNanos();

  /** A cheaper route that lost the race for this stream is tried again after this time. */
  private static final long RETRY_INTERVAL_NANOS = Duration.ofMinutes(1).toNanos();

  private final Connection connection;
  private final Peer peer;
  private final Router router;
  private final InterfaceSelector interfaces;
  private final Route firstChoice;
  private final long startNanos = System.nanoTime();
  private long nextCheckNanos = startNanos;
  private boolean isSuperseded;

  /** {@code firstChoice} is the route that was tried first. */
  RoutedStream(
      Connection connection,
      Peer peer,
      Route firstChoice,
      Router router,
      InterfaceSelector interfaces) {
    this.connection = connection;
    this.peer = peer;
    this.firstChoice = firstChoice;
    this.router = router;
    this.interfaces = interfaces;
  }

  @Override
  public boolean isSuperseded() {
    long nowNanos = System.nanoTime();
    if (!isSuperseded && nowNanos - nextCheckNanos >= 0) {
      nextCheckNanos = nowNanos + CHECK_INTERVAL_NANOS;
      isSuperseded =
          connection.getRoute() instanceof Route.Direct
              ? interfaces.hasFasterAddress(peer, connection, startNanos)
              : hasCheaperRoute(nowNanos);
    }
    return isSuperseded;
  }

  @Override
  public void reportStall() {
    // A stream that has carried a chunk is more likely in TCP's backoff than in a black hole.
    if (connection.getSocket().getReceivedBytes() < ChunkRun.CHUNK_BYTES) {
      router.recordStall(peer.getId(), connection.getRoute());
    }
  }

  @Override
  public long probeRoundTripNanos() {
    return router.probeRoundTripNanos(peer.getId(), connection.getRoute());
  }

  private boolean hasCheaperRoute(long nowNanos) {
    router.probeRoutes(peer.getId());
    List<Route> routes = router.rankRoutes(peer.getId());
    return !routes.isEmpty()
        && routes.getFirst().cost() < connection.getRoute().cost()
        && (!routes.getFirst().equals(firstChoice) || nowNanos - startNanos > RETRY_INTERVAL_NANOS);
  }

  @Override
  public InputStream getInput() {
    return connection.getInput();
  }

  @Override
  public OutputStream getOutput() {
    return connection.getOutput();
  }

  @Override
  public void setReadTimeout(Duration timeout) throws IOException {
    connection.setReadTimeout(timeout);
  }

  @Override
  public void close() {
    connection.close();
  }
}
