package hometree.node;

import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.slf4j.LoggerFactory;

/** Closes what a start has opened, the most recently opened first. Thread-safe. */
final class Resources implements AutoCloseable {
  private final Deque<AutoCloseable> stack = new ConcurrentLinkedDeque<>();

  <T extends AutoCloseable> T add(T resource) {
    stack.push(resource);
    return resource;
  }

  /** Logs a failure and continues. Idempotent. */
  @Override
  public synchronized void close() {
    while (!stack.isEmpty()) {
      AutoCloseable resource = stack.pop();
      try {
        resource.close();
      } catch (Exception e) {
        LoggerFactory.getLogger(Resources.class).warn("cannot close {}", resource, e);
      }
    }
  }
}
