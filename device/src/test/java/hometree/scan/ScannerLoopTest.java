package hometree.scan;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.Id;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ScannerLoopTest {
  private static final Id FILE = new Id(1, 1);

  private final ScannerLoop loop = new ScannerLoop(new SystemEnvironment(), "test", new Handler());
  private final AtomicInteger checkCount = new AtomicInteger();

  @Test
  void checksOfOneFileShareACommandOnlyUntilItHasStarted() {
    CompletableFuture<Boolean> hasStarted = new CompletableFuture<>();
    CompletableFuture<Boolean> mayFinish = new CompletableFuture<>();
    List<CompletableFuture<Boolean>> results = new ArrayList<>();
    results.add(
        loop.submitUnlessQueued(
            FILE,
            () -> {
              hasStarted.complete(true);
              return CompletableFuture.completedFuture(mayFinish.join());
            }));
    hasStarted.join();

    for (int index = 0; index < 10; index++) {
      results.add(loop.submitUnlessQueued(FILE, this::checkFile));
    }
    results.add(loop.submitUnlessQueued(FILE.next(), this::checkFile));
    mayFinish.complete(true);

    assertThat(results).allMatch(CompletableFuture::join);
    assertThat(checkCount).hasValue(2);
    loop.close();
  }

  private CompletableFuture<Boolean> checkFile() {
    checkCount.incrementAndGet();
    return CompletableFuture.completedFuture(true);
  }

  private static final class Handler implements ScannerLoop.Handler {
    @Override
    public boolean runTask(Runnable task) {
      task.run();
      return true;
    }

    @Override
    public long runNextStep() {
      return TimeUnit.MINUTES.toNanos(1);
    }

    @Override
    public void terminate() {}
  }
}
