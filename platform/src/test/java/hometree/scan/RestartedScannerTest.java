package hometree.scan;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.scan.status.VolumeStatus.State;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** A volume's scanner is replaced while a rescan waits for it. */
class RestartedScannerTest extends ScanTestBase {
  @Test
  void rescanContinuesWithTheNewScanner() throws IOException {
    attachFiles("one");
    writeFile("two", "two");
    CompletableFuture<Boolean> listingStart = new CompletableFuture<>();
    CompletableFuture<Boolean> restart =
        listingStart.thenApplyAsync(_ -> {
          laptop.volumes.updateOptions("disk", options -> options);
          return true;
        });
    laptop.faults.beforeListing =
        _ -> {
          if (listingStart.complete(true)) {
            // The timeout ends the wait if closing the scanner waits for this listing.
            restart.copy().completeOnTimeout(false, 1, TimeUnit.SECONDS).join();
          }
        };

    laptop.volumes.rescanAll();
    restart.join();

    assertThat(laptop.listEntries()).containsOnlyKeys("one", "two");
    assertThat(laptop.rescan().state()).isEqualTo(State.IDLE);
  }
}
