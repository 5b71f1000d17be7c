package hometree.content.peer;

import hometree.content.ContentProvider;
import hometree.content.ContentStream;
import hometree.model.DeviceId;
import hometree.runtime.LoadSignal;
import hometree.runtime.ResourceBudget;
import hometree.runtime.SystemTaskRunner;
import java.util.Comparator;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Runs a {@link ServerSession} for each inbound stream. Thread-safe. */
public final class ContentServer implements AutoCloseable {
  /** Each stream takes a thread and up to one run of heap. */
  public static final int MAX_STREAM_COUNT =
      Math.clamp(ResourceBudget.PROCESS.getHeapBytes() >> 21, 128, 1024);

  private final ContentProvider provider;
  private final ContentThrottle throttle;
  private final LoadSignal load;
  private final Set<ServerSession> sessions = ConcurrentHashMap.newKeySet();
  private volatile boolean closed;

  public ContentServer(ContentProvider provider, ContentThrottle throttle, LoadSignal load) {
    this.load = load;
    this.throttle = throttle;
    this.provider = provider;
  }

  public void serveStream(DeviceId device, ContentStream stream) {
    ServerSession session =
        new ServerSession(device, new FrameChannel(stream), provider, throttle, load);
    try (stream) {
      if (!tryAddSession(session)) {
        session.refuse();
      } else if (!closed) {
        session.run();
      }
    } finally {
      sessions.remove(session);
    }
  }

  /** At the limit, closes another stream, whose client reconnects to go on. */
  private boolean tryAddSession(ServerSession session) {
    ServerSession evicted = null;
    synchronized (this) {
      if (sessions.size() >= MAX_STREAM_COUNT) {
        evicted = findEvictable(session.getDevice());
        if (evicted == null) {
          return false;
        }
        sessions.remove(evicted);
      }
      sessions.add(session);
    }
    if (evicted != null) {
      SystemTaskRunner.BLOCKING_EXECUTOR.execute(evicted::close);
    }
    return true;
  }

  /**
   * Returns the stream that has been idle longest. One that is only between two requests must be of
   * a device with more streams than {@code requester} will have, or each would evict the next.
   */
  private @Nullable ServerSession findEvictable(DeviceId requester) {
    long nowNanos = System.nanoTime();
    Map<DeviceId, Long> counts =
        sessions.stream()
            .collect(Collectors.groupingBy(ServerSession::getDevice, Collectors.counting()));
    long requesterCount = counts.getOrDefault(requester, 0L) + 1;
    return sessions.stream()
        .filter(other ->
            counts.getOrDefault(other.getDevice(), 0L) > requesterCount
                ? other.getIdleNanos(nowNanos) >= 0
                : other.isUnused(nowNanos))
        .max(Comparator.comparingLong(other -> other.getIdleNanos(nowNanos)))
        .orElse(null);
  }

  @Override
  public void close() {
    closed = true;
    sessions.forEach(ServerSession::close);
  }
}
