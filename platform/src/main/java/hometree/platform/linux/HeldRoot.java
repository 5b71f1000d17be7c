package hometree.platform.linux;

import hometree.platform.disk.Syscall;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The reference-counted descriptor of a volume's root. It stays on its directory whatever is
 * mounted at the path. Thread-safe.
 */
final class HeldRoot {
  final int descriptor;

  /** Starts with the reference of the holder. */
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  HeldRoot(int descriptor) {
    this.descriptor = descriptor;
  }

  /** Returns false if the descriptor is closed. Otherwise {@link #releaseReference} must follow. */
  boolean tryAddReference() {
    return referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
  }

  void releaseReference() {
    if (referenceCount.decrementAndGet() == 0) {
      Syscall.closeDescriptor(descriptor);
    }
  }
}
