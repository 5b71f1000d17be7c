package hometree.cli;

import hometree.node.Node;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.CancellationException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a bounded {@link ListingWarmUp} once per process, when the device has a large tree and
 * nothing else to do. A household sends so few requests that they would otherwise run in the
 * interpreter for days: see {@code journal/listing-latency.md}.
 */
final class WarmUpThread implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(WarmUpThread.class);

  private static final int ROUND_COUNT = 96;
  private static final int ROUNDS_PER_SEARCH = 8;

  private final WarmUpTrigger trigger;
  private final Thread thread;

  /** Starts the thread. The API of {@code node}, whose state directory is {@code home}, is up. */
  WarmUpThread(Node node, Path home) {
    trigger =
        new WarmUpTrigger(
            () -> node.getReplica().getSnapshot().getFileCount(),
            node.getTree()::isMaintenanceIdle,
            Thread::sleep);
    thread = Thread.ofPlatform().name("warm-up").daemon().unstarted(() -> runRounds(home));
    thread.start();
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void runRounds(Path home) {
    try {
      trigger.waitUntilDue();
      ListingWarmUp warmUp =
          new ListingWarmUp(ApiClient.create(home, null, true), trigger::waitUntilIdle);
      String folder = warmUp.findLargestFolder();
      for (int round = 0; round < ROUND_COUNT; round++) {
        warmUp.readPages(folder);
        warmUp.descendDirectories();
        if (round % ROUNDS_PER_SEARCH == 0) {
          warmUp.searchNextRule();
        }
      }
      LOG.debug("the warm-up is complete");
    } catch (CancellationException | CommandException | UncheckedIOException e) {
      LOG.debug("the warm-up ended early: {}", e.toString());
    }
  }
}
