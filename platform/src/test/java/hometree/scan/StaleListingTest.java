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
  void fileRenamedAfterItsFirstListingLeavesNoEntry(String blockedDirectory) throws IOException {
    laptop.faults.reportsWatched = true;
    attachFiles("source/other");
    writeFile("source/file", "content");
    writeFile("source/new/other", "");
    laptop.faults.afterListing =
        path -> {
          if (path.toString().equals("source") && Files.exists(disk.resolve("source/file"))) {
            moveEntry("source/file", "source/renamed");
            laptop.faults.listener.onEntryMovedAway(VolumePath.parse("source/file"));
            laptop.faults.listener.onEntryChanged(VolumePath.parse("source/renamed"));
          }
          if (path.toString().equals(blockedDirectory)) {
            waitUntil("the new name is recorded", () -> laptop.findEntry("source/renamed") != null);
          }
        };

    laptop.rescan();
    waitUntil("the scan ends", () -> !laptop.volumes.isScanning());

    assertMatchesDisk(laptop);
  }
}
