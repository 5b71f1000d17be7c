package hometree.transport.channel;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * A set of open sockets, handshakes included, so that one call stops their traffic: those of the
 * device, of a relay, or of one attempt to connect. Thread-safe.
 */
public final class SocketRegistry {
  private final @Nullable SocketRegistry parent;
  private final Set<MeteredSocket> sockets = ConcurrentHashMap.newKeySet();
  private final List<Runnable> disableListeners = new CopyOnWriteArrayList<>();
  private volatile boolean enabled = true;

  public SocketRegistry() {
    this(null);
  }

  private SocketRegistry(@Nullable SocketRegistry parent) {
    this.parent = parent;
  }

  /** Returns a registry whose sockets also belong to this one. */
  public SocketRegistry createChild() {
    return new SocketRegistry(this);
  }

  /** Tracks {@code socket} until it closes; closes it and throws while traffic is disabled. */
  public void register(MeteredSocket socket) throws IOException {
    socket.addCloseListener(sockets::remove);
    sockets.add(socket);
    if (!enabled || socket.isClosed()) {
      socket.close();
      throw new IOException(
          parent == null && !enabled ? "sync is paused on this device" : "the socket was closed");
    }
    if (parent == null) {
      socket.setTcpNoDelay(true);
    } else {
      parent.register(socket);
    }
  }

  /** Runs {@code listener}, which must be idempotent, once this registry is disabled. */
  public void addDisableListener(Runnable listener) {
    disableListeners.add(listener);
    if (!enabled) {
      listener.run();
    }
  }

  public boolean isEnabled() {
    return enabled;
  }

  public void setEnabled(boolean enabled) {
    this.enabled = enabled;
    if (!enabled) {
      sockets.forEach(MeteredSocket::close);
      disableListeners.forEach(Runnable::run);
    }
  }

  /** Returns whether an open socket has received bytes since {@code startNanos}. */
  public boolean hasReceivedSince(long startNanos) {
    return sockets.stream().anyMatch(socket -> socket.hasReceivedSince(startNanos));
  }
}
