package hometree.index;

import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Bounds the anonymous memory of full pages by sealing the oldest. Thread-safe. */
final class SealQueue {
  private record Entry(WeakReference<Page> page, int byteCount) {}

  private final long maxQueuedBytes;
  private final Consumer<Page> sealer;
  private final Executor executor;
  private final Set<Page> fullPages = Collections.newSetFromMap(new WeakHashMap<>());
  private final Queue<Entry> entries = new ArrayDeque<>();
  private long queuedBytes;

  /** Up to twice {@code maxQueuedBytes} wait while {@code executor} is behind. */
  SealQueue(long maxQueuedBytes, Consumer<Page> sealer, Executor executor) {
    this.maxQueuedBytes = maxQueuedBytes;
    this.sealer = sealer;
    this.executor = executor;
  }

  /** Queues the full {@code page}. The caller seals pages itself if the executor falls behind. */
  void addPage(Page page) {
    if (enqueuePage(page) > maxQueuedBytes) {
      executor.execute(() -> sealPagesBeyond(maxQueuedBytes));
      sealPagesBeyond(2 * maxQueuedBytes);
    }
  }

  synchronized List<Page> listSealedPages() {
    return fullPages.stream().filter(page -> page.isSealed).toList();
  }

  private synchronized long enqueuePage(Page page) {
    if (fullPages.add(page) && !page.isSealed) {
      entries.add(new Entry(new WeakReference<>(page), page.getBuffer().capacity()));
      queuedBytes += page.getBuffer().capacity();
    }
    return queuedBytes;
  }

  private void sealPagesBeyond(long maxBytes) {
    for (Entry entry = pollEntry(maxBytes); entry != null; entry = pollEntry(maxBytes)) {
      Page page = entry.page.get();
      if (page != null && !page.isSealed) {
        sealer.accept(page);
      }
    }
  }

  private synchronized @Nullable Entry pollEntry(long maxBytes) {
    if (queuedBytes <= maxBytes) {
      return null;
    }
    queuedBytes -= entries.element().byteCount;
    return entries.remove();
  }
}
