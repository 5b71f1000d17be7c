package hometree.scan;

import static hometree.testing.Waiting.waitUntil;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The read of a replaced file sweeps the changed directories for the previous inode. */
class ConcurrentReadSweepTest extends ScanTestBase {
  private static final String READER_THREAD_NAME = "reader";

  @Test
  void readsThatArriveDuringASweepShareTheNextOne() throws IOException, InterruptedException {
    List<String> paths = IntStream.range(0, 8).mapToObj(index -> "saved/" + index).toList();
    writeFile("changed/old", "old");
    attachFiles(paths.toArray(String[]::new));
    // A ctime has the resolution of the kernel's tick.
    Thread.sleep(20);
    writeFile("changed/new", "new");
    for (String path : paths) {
      Files.move(writeFile("temporary", "new " + path), disk.resolve(path), ATOMIC_MOVE);
    }
    Set<String> checkedPaths = ConcurrentHashMap.newKeySet();
    laptop.faults.beforeReadingStatus =
        path -> {
          if (!isReaderThread()) {
            checkedPaths.add(path.toString());
          }
        };
    AtomicInteger sweepCount = new AtomicInteger();
    laptop.faults.beforeListing =
        path -> {
          waitUntil("every read has a pass", () -> checkedPaths.containsAll(paths));
          if (path.toString().equals("changed")) {
            sweepCount.incrementAndGet();
          }
        };

    List<CompletableFuture<String>> reads = paths.stream().map(this::startRead).toList();

    assertThat(reads.stream().map(CompletableFuture::join))
        .isEqualTo(paths.stream().map(path -> "new " + path).toList());
    assertThat(sweepCount).hasValueBetween(1, 2);
  }

  private CompletableFuture<String> startRead(String path) {
    return CompletableFuture.supplyAsync(
        () -> laptop.readText(path), Thread.ofPlatform().name(READER_THREAD_NAME)::start);
  }
}
