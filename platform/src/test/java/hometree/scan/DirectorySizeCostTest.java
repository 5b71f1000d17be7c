package hometree.scan;

import static hometree.testing.Waiting.waitUntil;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.Revision;
import hometree.scan.commit.EditBatch;
import hometree.scan.disk.FileName;
import hometree.scan.disk.VolumePath;
import hometree.scan.record.Records;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Counts allocated bytes and listings, which unlike time do not depend on the machine's load. */
class DirectorySizeCostTest extends ScanTestBase {
  private static final int OPERATION_COUNT = 10;
  private static final int LARGE_COUNT = 5000;
  private static final long TAKEN_SECONDS = 1_560_000_000;

  private interface Operation {
    void run(String directory, int index) throws IOException;
  }

  @BeforeEach
  void reportWatched() {
    laptop.faults.reportsWatched = true;
  }

  @Test
  void readOfRenamedFileCostsTheSameInLargeDirectory() throws IOException {
    attachDirectories(".eml");
    for (int index = 0; index < OPERATION_COUNT; index++) {
      moveEntry("small/" + index + ".eml", "small/" + index + ".seen");
      moveEntry("large/" + index + ".eml", "large/" + index + ".seen");
    }
    laptop.rescan();
    Map<String, Id> ids = laptop.listIds();

    assertCostIsIndependentOfSize((directory, index) -> {
      Id file = requireNonNull(ids.get(directory + "/" + index + ".seen"));
      assertThat(laptop.volumes.getLocalFiles().findUnverified(file)).isNotNull();
      try {
        laptop.open(findWinner(file)).close();
      } catch (HometreeException renewedVersion) {
        laptop.open(findWinner(file)).close();
      }
    });
  }

  @Test
  void newSidecarCostsTheSameInLargeDirectory() throws IOException {
    Id volume = attachDirectories(".jpg");
    Map<String, Id> ids = laptop.listIds();

    assertCostIsIndependentOfSize((directory, index) -> {
      String name = index + ".jpg.json";
      writeFile(
          directory + "/" + name,
          "{\"photoTakenTime\": {\"timestamp\": \"" + TAKEN_SECONDS + "\"}}");
      laptop.volumes.recordPaths(volume, List.of(createPath(directory, name)));
      Id photo = requireNonNull(ids.get(directory + "/" + index + ".jpg"));
      waitUntil(
          "the photo is dated", () -> findWinner(photo).body().takenSeconds() == TAKEN_SECONDS);
    });
  }

  @Test
  void batchesOfDeletedSiblingsShareOneListing() throws IOException {
    int deletedCount = EditBatch.MAX_EDITS + 1;
    for (int index = 0; index <= deletedCount; index++) {
      Files.createDirectories(disk.resolve("store/" + index));
    }
    attachFiles();
    for (int index = 0; index < deletedCount; index++) {
      Files.delete(disk.resolve("store/" + index));
    }
    AtomicInteger listingCount = countListings("store");
    laptop.faults.mountListingCount.set(0);

    laptop.rescan();

    assertMatchesDisk(laptop);
    assertThat(listingCount).as("the crawl's listing and the search for renames").hasValue(2);
    assertThat(laptop.faults.mountListingCount).hasValueLessThan(deletedCount / 4);
  }

  @Test
  void notifiedDeletionOfDirectoryListsNoSibling() throws IOException {
    attachFiles("store/a/file", "store/b/file");
    AtomicInteger listingCount = countListings("store");
    deleteTree(disk.resolve("store/a"));

    requireNonNull(laptop.faults.listener).onEntryDeleted(createPath("store", "a"));

    waitUntil("the deletion is recorded", () -> laptop.findEntry("store/a") == null);
    assertMatchesDisk(laptop);
    assertThat(listingCount).hasValue(0);
  }

  /** The files have distinct sizes, so that none is compared in the background. */
  private Id attachDirectories(String extension) throws IOException {
    for (int index = 0; index < LARGE_COUNT; index++) {
      writeFile("large/" + index + extension, "x".repeat(1 + OPERATION_COUNT + index));
    }
    for (int index = 0; index < OPERATION_COUNT; index++) {
      writeFile("small/" + index + extension, "x".repeat(1 + index));
    }
    return attachFiles().id();
  }

  private AtomicInteger countListings(String directory) {
    waitUntil("the scan ends", () -> !laptop.volumes.isScanning());
    AtomicInteger listingCount = new AtomicInteger();
    laptop.faults.beforeListing =
        path -> listingCount.addAndGet(path.toString().equals(directory) ? 1 : 0);
    return listingCount;
  }

  private Revision findWinner(Id file) {
    return requireNonNull(Records.findWinner(laptop.replica.getSnapshot(), file));
  }

  private static VolumePath createPath(String directory, String name) {
    return VolumePath.ROOT.resolve(FileName.of(directory)).resolve(FileName.of(name));
  }

  /** Reading a row's name allocates at least 24 bytes. */
  private static void assertCostIsIndependentOfSize(Operation operation) throws IOException {
    long smallBytes = measureLeastBytes("small", operation);

    assertThat(measureLeastBytes("large", operation)).isLessThan(smallBytes + 24L * LARGE_COUNT);
  }

  /** Other threads only add to the count, so the least of several runs is the operation's own. */
  private static long measureLeastBytes(String directory, Operation operation) throws IOException {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long leastBytes = Long.MAX_VALUE;
    for (int index = 0; index < OPERATION_COUNT; index++) {
      long startBytes = threads.getTotalThreadAllocatedBytes();
      operation.run(directory, index);
      leastBytes = Math.min(leastBytes, threads.getTotalThreadAllocatedBytes() - startBytes);
    }
    return leastBytes;
  }
}
