package hometree.scan;

import static hometree.testing.Waiting.waitUntil;

import hometree.scan.disk.VolumePath;
import java.io.IOException;
import java.nio.file.Files;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A notification that is examined before an older listing has been committed. */
class StaleListingTest extends ScanTestBase {
  /** The listing of {@code blockedDirectory} ends only after the notified pass. */
  @ParameterizedTest
  @ValueSource(strings = {"source", "source/new"})
  void fileDeletedAfterItsFirstListingLeavesNoEntry(String blockedDirectory) throws IOException {
    laptop.faults.reportsWatched = true;
    attachFiles("source/other");
    writeFile("source/file", "content");
    writeFile("source/new/other", "");
    laptop.faults.afterListing =
        path -> {
          if (path.toString().equals("source") && !Files.exists(disk.resolve("earlier"))) {
            // Commits the baseline of the directory, so that only creations will be pending.
            writeFile("earlier", "");
            laptop.faults.listener.onEntryChanged(VolumePath.parse("earlier"));
            waitUntil("the earlier file is recorded", () -> laptop.findEntry("earlier") != null);
          }
          if (path.toString().equals(blockedDirectory)
              && Files.deleteIfExists(disk.resolve("source/file"))) {
            writeFile("source/later", "later content");
            laptop.faults.listener.onEntryChanged(VolumePath.parse("source/file"));
            laptop.faults.listener.onEntryChanged(VolumePath.parse("source/later"));
            waitUntil("the new name is recorded", () -> laptop.findEntry("source/later") != null);
          }
        };

    laptop.rescan();
    waitUntil("the scan ends", () -> !laptop.volumes.isScanning());

    assertMatchesDisk(laptop);
  }
}
