package hometree.content;

import static hometree.content.ContentHousehold.createBytes;
import static hometree.testing.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.content.cache.ChunkRun;
import hometree.content.cache.ContentKey;
import hometree.content.pin.PinReport;
import hometree.model.Body;
import hometree.model.ErrorCode;
import hometree.model.Fields;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Pins that were interrupted by a newer plan or an outage; torn cache files. */
class PinResumptionTest extends CopyTestBase {
  private static final byte[] BYTES = createBytes(1, 2_000_000);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void downloadThatIsCancelledAfterEachRunCompletes(boolean mayHideWrites) {
    nas.volume.mayHideWrites = mayHideWrites;
    Id file = publishFile("a", BYTES);
    ContentKey key = new ContentKey(file, file, BYTES.length);
    laptop.pins.close();
    int chunkCount = ChunkRun.countChunks(key.size());

    for (int attempt = 0;
        attempt < chunkCount && !laptop.content.getCache().isPinned(key);
        attempt++) {
      AtomicInteger runCount = new AtomicInteger();
      laptop.content.copyPinned(key, () -> runCount.getAndIncrement() > 0);
    }

    assertThat(laptop.content.getCache().isPinned(key)).isTrue();
    laptop.setConnected(false);
    assertThat(laptop.readFile(file)).isEqualTo(BYTES);
  }

  @Test
  void meteredLinkHoldsPinsAndNoRead() {
    Id held = publishFile("held", BYTES);
    Id read = publishFile("read", createBytes(2, 50_000));
    laptop.meteredLink.setMode(MeteredLink.Mode.ON);

    laptop.pins.addPin("/Devices/nas", false);

    waitUntil("no file is queued", () -> laptop.pins.createReport().queuedFileCount() == 0);
    assertThat(laptop.pins.createReport().toString()).contains(MeteredLink.HOLD_REASON);
    assertThat(laptop.content.getCache().getStoredBytes(new ContentKey(held, held, BYTES.length)))
        .isZero();
    assertThat(laptop.readFile(read)).isEqualTo(createBytes(2, 50_000));

    laptop.meteredLink.setMode(MeteredLink.Mode.AUTO);
    waitUntil("the pin is ready", () -> laptop.pins.createReport().ready());
  }

  @Test
  void repeatedPinRequestRetriesAtOnce() {
    failFirstDownload();

    laptop.pins.addPin("/Devices/nas", false);

    PinReport report = laptop.pins.createReport();
    assertThat(report.ready() || report.queuedFileCount() > 0).as("%s", report).isTrue();
    waitUntil("the pin is ready", () -> laptop.pins.createReport().ready());
  }

  @Test
  void retryDelayDoesNotGrowWithoutFailures() throws InterruptedException {
    failFirstDownload();
    waitUntil("the pin is ready", () -> laptop.pins.createReport().ready());
    Thread.sleep(Duration.ofSeconds(15)); // Passes follow after 2, 6, 14 and 30 seconds.
    refuseOpens();
    publishFile("b", BYTES);
    waitForFailure();

    long startNanos = System.nanoTime();
    waitUntil("the pin is ready", () -> laptop.pins.createReport().ready());

    assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(Duration.ofSeconds(10));
  }

  @Test
  void tornCacheFileIsNotReportedAsCached() throws IOException {
    Id file = publishFile("a", BYTES);
    laptop.readFile(file);
    laptop.setConnected(false);
    damageCacheFile(laptop);
    laptop.restart();

    assertThat(laptop.getAvailability(file)).isEqualTo(Availability.OFFLINE);
  }

  @Test
  void fileThatArrivedAfterARefusalIsReadableOffline() throws IOException {
    Id file = publishFile("a", BYTES);
    laptop.readFile(file);
    laptop.setConnected(false);
    damageCacheFile(laptop);
    assertFailure(() -> laptop.readFile(file), ErrorCode.OWNER_UNREACHABLE, "nas");
    laptop.setConnected(true);
    laptop.readFile(file);
    laptop.setConnected(false);

    assertThat(laptop.readFile(file)).isEqualTo(BYTES);
  }

  @Test
  void renamedFileIsFetchedBeforeTheNextOneLosesItsVersion() {
    List<Id> files = Stream.of("a", "b", "c").map(name -> publishFile(name, BYTES)).toList();
    laptop.pins.addPin("/Devices/nas", false);
    waitUntil("the pin is ready", () -> laptop.pins.createReport().ready());
    laptop.setConnected(false);
    for (Id file : files) {
      nas.volume.renameFile(file, "renamed " + file);
      nas.volume.overwriteFile(file, BYTES); // As for an unverified file, an open makes a version.
    }
    household.replicateAll();
    AtomicInteger maxMissingCount = new AtomicInteger();
    nas.volume.beforeRead =
        () -> maxMissingCount.accumulateAndGet(countMissingVersions(files), Math::max);

    laptop.setConnected(true);
    laptop.pins.addPin("/Devices/nas", false);

    waitUntil(
        "the new versions have arrived",
        () ->
            files.stream().noneMatch(file -> getOwnerVersion(file).equals(file))
                && countMissingVersions(files) == 0);
    assertThat(maxMissingCount).hasValue(1);
  }

  @Test
  void renameThatArrivesWithoutTheOwnerIsConfirmedOnItsReturn() {
    Id file = publishFile("a", BYTES);
    List<Id> deletedFiles = List.of(publishFile("b", BYTES), publishFile("c", BYTES));
    laptop.pins.addPin("/Devices/nas", false);
    waitUntil("the pin is ready", () -> laptop.pins.createReport().ready());
    // As in a pin of an earlier release, which recorded no digest.
    nas.replica.write(transaction ->
        transaction.putResolved(
            new RecordKey(file, Fields.SHA256), Body.ofTombstone(RecordType.PROPERTY)));
    nas.setConnected(false);
    byte[] editedBytes = createBytes(2, BYTES.length);
    nas.volume.renameFile(file, "renamed");
    nas.volume.overwriteFile(file, editedBytes);
    // The second release shows that the pass of the first one has ended.
    for (Id deleted : deletedFiles) {
      nas.volume.deleteFile(deleted);
      household.replicateAll();
      ContentKey key = new ContentKey(deleted, deleted, BYTES.length);
      waitUntil("the file is released", () -> !laptop.content.getCache().isPinned(key));
    }

    nas.setConnected(true);

    waitUntil(
        "the new version has arrived",
        () -> !getOwnerVersion(file).equals(file) && countMissingVersions(List.of(file)) == 0);
    household.replicateAll();
    nas.setConnected(false);
    assertThat(laptop.readFile(file)).isEqualTo(editedBytes);
  }

  private int countMissingVersions(List<Id> files) {
    return (int)
        files.stream()
            .filter(file -> laptop.content.getCache().findComplete(getOwnerVersion(file)) == null)
            .count();
  }

  private Id getOwnerVersion(Id file) {
    return nas.replica.getSnapshot().findWinner(RecordKey.ofEntity(file)).contentVersion();
  }

  private void failFirstDownload() {
    publishFile("a", BYTES);
    refuseOpens();
    laptop.pins.addPin("/Devices/nas", false);
    waitForFailure();
  }

  private void refuseOpens() {
    nas.volume.beforeOpen =
        () -> {
          throw new HometreeException(ErrorCode.OWNER_UNREACHABLE, "its disk does not answer");
        };
  }

  /** Waits until a download has failed, and then lets opens succeed. */
  private void waitForFailure() {
    waitUntil("the download fails", () -> laptop.pins.createReport().queuedFileCount() == 0);
    nas.volume.beforeOpen = () -> {};
  }
}
