package hometree.content;

import static hometree.content.ContentHousehold.createBytes;
import static hometree.content.ContentHousehold.readAll;
import static hometree.model.ErrorCode.NOT_FOUND;
import static hometree.model.ErrorCode.OWNER_UNREACHABLE;
import static hometree.model.ErrorCode.REVISION_CHANGED;
import static hometree.testing.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import hometree.content.cache.ChunkRun;
import hometree.content.peer.Protocol;
import hometree.model.DeviceId;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.scan.status.ScanProgress;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ContentReadTest extends ContentTestBase {
  private static final byte[] OLD_BYTES = createBytes(1, 3_000_001);
  private static final byte[] NEW_BYTES = createBytes(2, 3_000_001);

  @Test
  void readWithoutOwnerDoesNotGoBackToTheListedVersion() {
    Id file = publishFile("a", createBytes(1, 1000));
    laptop.readFile(file);
    nas.volume.saveFile(file, createBytes(2, 1000));
    assertThat(laptop.readFile(file)).isEqualTo(createBytes(2, 1000));

    nas.setConnected(false);
    assertThat(laptop.readFile(file)).isEqualTo(createBytes(2, 1000));
    laptop.restart();
    assertThat(laptop.readFile(file)).isEqualTo(createBytes(2, 1000));
  }

  @Test
  void cachedVersionIsNotAvailableOnceANewerOneWasServed() {
    Id file = publishFile("a", createBytes(1, 1000));
    laptop.readFile(file);
    nas.volume.saveFile(file, createBytes(2, 4 << 20));
    laptop.openFile(file).close();

    nas.setConnected(false);
    assertThat(laptop.getAvailability(file)).isEqualTo(Availability.OFFLINE);
  }

  @Test
  void writeThatChangesNoTimestampGetsANewVersion() {
    byte[] bytes = createBytes(1, 1000);
    Id file = publishFile("a", bytes);
    laptop.readFile(file);

    bytes[0]++; // The volume shares the array.
    assertFailure(
        () -> phone.readRevision(file, file), ErrorCode.REVISION_CHANGED, "read it again");
    assertThat(laptop.readFile(file)).isEqualTo(bytes);
  }

  @Test
  void refusalOfOneFileDoesNotCallItsVolumeUnavailable() {
    Id file = nas.volume.createFile("cloud.jpg", createBytes(1, 1000));
    household.replicateAll();
    nas.volume.beforeOpen =
        () -> {
          throw new HometreeException(
              ErrorCode.OWNER_UNREACHABLE, "it is stored only in the cloud");
        };
    assertThatThrownBy(() -> phone.openFile(file))
        .hasMessageEndingWith("device \"nas\" cannot read it: it is stored only in the cloud")
        .hasMessageNotContaining("volume");
  }

  @Test
  void readsEverySizeLocallyRemotelyAndFromTheCache() {
    int chunk = ChunkRun.CHUNK_BYTES;
    for (int size : new int[] {0, 1, chunk - 1, chunk, chunk + 1, ChunkRun.MAX_BYTES, 1_000_003}) {
      byte[] bytes = createBytes(size, size);
      nas.setConnected(true);
      Id file = publishFile("file" + size, bytes);
      assertThat(nas.readFile(file)).isEqualTo(bytes);
      assertThat(laptop.readFile(file)).isEqualTo(bytes);
      nas.setConnected(false);
      laptop.restart();
      assertThat(laptop.readFile(file)).isEqualTo(bytes);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 500_000, 100_000_000})
  void concurrentRandomRangesAreExactWithinAnyCapacity(long cacheBytes) {
    laptop.content.setSettings(new ContentSettings(cacheBytes, 0));
    Id file = publishFile("a", OLD_BYTES);
    IntStream.range(0, 6).parallel().forEach(seed -> checkRandomRanges(file, seed));
    assertThat(laptop.content.getCache().getUsedBytes()).isLessThanOrEqualTo(cacheBytes);
  }

  @Test
  void cachedFileIsRevalidatedWithoutBeingTransferredAgain() {
    Id file = publishFile("a", OLD_BYTES);
    laptop.readFile(file);
    assertThat(laptop.readFile(file)).isEqualTo(OLD_BYTES);
    assertThat(nas.volume.readByteCount).hasValue(OLD_BYTES.length);
    assertThat(nas.acceptedStreamCount).hasValue(1);

    nas.volume.overwriteFile(file, NEW_BYTES);
    ContentHandle handle = laptop.openFile(file);
    Id newRevision = handle.getRevision().id();
    assertThat(laptop.replica.getSnapshot().covers(newRevision)).isFalse();
    assertThat(readAll(handle)).isEqualTo(NEW_BYTES);
    assertThat(laptop.readRevision(file, newRevision)).isEqualTo(NEW_BYTES);
    assertFailure(() -> laptop.readRevision(file, file), REVISION_CHANGED, newRevision.toString());
  }

  @Test
  void staleCacheEntryIsRefusedOnceANewerRevisionIsListed() {
    Id file = publishFile("a", OLD_BYTES);
    laptop.readFile(file);
    phone.readFile(file);
    nas.volume.saveFile(file, NEW_BYTES);
    household.replicateAll();
    nas.setConnected(false);
    assertFailure(() -> laptop.readFile(file), OWNER_UNREACHABLE, "/file", "\"nas\"", "3 days ago");
    assertFailure(() -> laptop.readRevision(file, file), REVISION_CHANGED, "/file");
  }

  @Test
  void cachedCopyOfADeletedFileIsRefusedWhileTheOwnerIsReachable() {
    Id file = publishFile("a", OLD_BYTES);
    laptop.readFile(file);
    nas.volume.deleteFile(file);
    assertFailure(() -> laptop.readFile(file), NOT_FOUND, "no longer exists");
  }

  @Test
  void changeBeforeTheFirstByteRestartsOnTheNewRevision() {
    Id file = publishFile("a", OLD_BYTES);
    nas.volume.beforeRead =
        () -> {
          nas.volume.beforeRead = () -> {};
          nas.volume.overwriteFile(file, NEW_BYTES);
        };
    assertThat(laptop.readFile(file)).isEqualTo(NEW_BYTES);
  }

  @Test
  void changeDuringAReadFailsItLocallyAndRemotely() {
    Id file = publishFile("a", OLD_BYTES);
    ContentHandle remote = laptop.openFile(file);
    ContentHandle local = nas.openFile(file);
    nas.volume.overwriteFile(file, NEW_BYTES);
    assertFailure(() -> readAll(remote), REVISION_CHANGED, "/file");
    assertFailure(() -> readAll(local), REVISION_CHANGED, "/file");
  }

  @Test
  void frozenOwnerIsRefusedUnlessTheFileIsCached() {
    Id cached = publishFile("a", OLD_BYTES);
    Id uncached = publishFile("b", NEW_BYTES);
    laptop.readFile(cached);
    nas.frozen = true;
    nas.closeStreams();
    assertFailure(() -> laptop.readFile(uncached), OWNER_UNREACHABLE, "\"nas\"");
    assertThat(laptop.readFile(cached)).isEqualTo(OLD_BYTES);
  }

  @Test
  void ownerThatIsHeardButAnswersNothingIsRefused() {
    Id file = publishFile("a", OLD_BYTES);
    nas.receivesNothing = true;
    assertFailure(() -> laptop.readFile(file), OWNER_UNREACHABLE, "\"nas\"");
    assertThat(nas.acceptedStreamCount).hasValueBetween(1, 3);
  }

  @Test
  void ownerIsAskedOnANewStreamAfterOneStalls() {
    Id file = publishFile("a", OLD_BYTES);
    nas.stalledStreamCount.set(1);
    assertThat(laptop.readFile(file)).isEqualTo(OLD_BYTES);
    assertThat(nas.acceptedStreamCount).as("with up to 2 hedges").hasValueBetween(2, 4);
  }

  @Test
  void ownerThatIsHeardIsAskedUntilAStreamWorksAndServesItsNewestRevision() {
    Id file = publishFile("a", OLD_BYTES);
    nas.volume.overwriteFile(file, NEW_BYTES);
    nas.stalledStreamCount.set(4);
    assertThat(laptop.readFile(file)).isEqualTo(NEW_BYTES);
    assertThat(nas.acceptedStreamCount).as("with up to 2 hedges").hasValueBetween(5, 7);
    assertThat(nas.receivedPingCount).hasPositiveValue();
  }

  /** The read used to wait for the first stream, without asking the owner again. */
  @Test
  void ownerIsAskedAgainAfterSeveralResetsWhileAStreamHangs() {
    Id file = publishFile("a", OLD_BYTES);
    phone.setConnected(false);
    ContentHandle handle = laptop.openFile(file);
    nas.droppedStreamCount.set(1);
    nas.resetStreamCount.set(2);
    nas.closeStreams();
    assertThat(readAll(handle)).isEqualTo(OLD_BYTES);
  }

  /** The holder's 8 KB take 4 s, after which the read used to be refused. */
  @Test
  void tricklingHolderDoesNotDelayTheRefusal() {
    Id file = publishFile("a", OLD_BYTES);
    phone.readFile(file);
    nas.setConnected(false);
    phone.isTrickling = true;
    Deadline deadline = Deadline.after(Duration.ofSeconds(3));
    assertFailure(() -> laptop.openFile(file), OWNER_UNREACHABLE, "\"nas\"");
    assertThat(deadline.hasPassed()).isFalse();
  }

  @Test
  void changeDuringAStallIsReportedAsAChange() {
    Id file = publishFile("a", OLD_BYTES);
    ContentHandle handle = laptop.openFile(file);
    nas.closeStreams();
    nas.volume.overwriteFile(file, NEW_BYTES);
    nas.stalledStreamCount.set(2);
    assertFailure(() -> readAll(handle), REVISION_CHANGED, "/file");
  }

  @Test
  void changeDuringATransferIsRepeatedWithoutTheOwner() {
    Id file = publishFile("a", OLD_BYTES);
    ContentHandle handle = laptop.openFile(file);
    Id version = handle.getRevision().contentVersion();
    nas.closeStreams();
    nas.volume.overwriteFile(file, NEW_BYTES);
    assertFailure(() -> readAll(handle), REVISION_CHANGED, "/file");

    nas.frozen = true;
    assertFailure(
        () -> laptop.content.open(new ReadRequest(file, "/file", version, 0)),
        REVISION_CHANGED,
        "/file");
  }

  @Test
  void changeThatAnOpenStreamReportsIsRepeatedWithoutTheOwner() {
    Id file = publishFile("a", OLD_BYTES);
    ContentHandle handle = laptop.openFile(file);
    Id version = handle.getRevision().contentVersion();
    nas.volume.overwriteFile(file, NEW_BYTES);
    assertFailure(() -> readAll(handle), REVISION_CHANGED, "/file");

    nas.frozen = true;
    assertFailure(() -> laptop.readRevision(file, version), REVISION_CHANGED, "/file");
  }

  /** Without a hedge, the first stream's timeout would end in the cached revision. */
  @Test
  void requestWithoutAReceiptIsHedgedBeforeItsStreamTimesOut() {
    Id file = publishFile("a", OLD_BYTES);
    laptop.readFile(file);
    nas.closeStreams();
    nas.volume.overwriteFile(file, NEW_BYTES);
    nas.droppedStreamCount.set(1);
    assertThat(laptop.readFile(file)).isEqualTo(NEW_BYTES);
    assertThat(nas.droppedStreamCount).hasValue(0);
  }

  @Test
  void ownerThatReconnectsWhileHoldersAreAskedServesTheFile() {
    Id file = publishFile("a", OLD_BYTES);
    nas.setConnected(false);
    phone.frozen = true;
    CompletableFuture<byte[]> read =
        CompletableFuture.supplyAsync(() -> laptop.readFile(file), Thread::startVirtualThread);
    waitUntil("a holder is asked", () -> phone.acceptedStreamCount.get() > 0);
    nas.setConnected(true);
    assertThat(read.join()).isEqualTo(OLD_BYTES);
  }

  @Test
  void refusalOfATransferIsRepeatedWithoutWaitingUntilTheOwnerIsHeard() {
    Id file = publishFile("a", OLD_BYTES);
    ContentHandle handle = laptop.openFile(file);
    nas.frozen = true;
    nas.closeStreams();
    Throwable refusal = catchThrowable(() -> readAll(handle));
    assertThat(refusal).hasMessageContaining("device \"nas\" is unreachable");
    assertThat(catchThrowable(() -> laptop.readFile(file))).cause().isSameAs(refusal.getCause());
    nas.setConnected(false);
    assertThat(catchThrowable(() -> laptop.readFile(file))).cause().isSameAs(refusal.getCause());
    nas.setConnected(true);
    nas.frozen = false;
    assertThat(laptop.readFile(file)).isEqualTo(OLD_BYTES);
  }

  @Test
  void readSucceedsWhileBothDevicesYieldToABacklog() {
    byte[] bytes = createBytes(3, 3 * ChunkRun.CHUNK_BYTES);
    Id file = publishFile("a", bytes);
    nas.hasBacklogOnSlowLink = true;
    laptop.hasBacklogOnSlowLink = true;
    assertThat(laptop.readFile(file)).isEqualTo(bytes);
  }

  @Test
  void heartbeatsKeepAReadAliveWhileADiskSpinsUp() {
    Id file = publishFile("a", OLD_BYTES);
    nas.volume.beforeRead =
        () -> {
          nas.volume.beforeRead = () -> {};
          Deadline end = Deadline.after(Protocol.REFUSAL_TIMEOUT.plusMillis(500));
          while (!end.hasPassed()) {
            LockSupport.parkNanos(end.getRemaining().toNanos());
          }
        };
    assertThat(laptop.readFile(file)).isEqualTo(OLD_BYTES);
    assertThat(nas.acceptedStreamCount).hasValue(1);
  }

  @Test
  void readSurvivesAClosedStreamAndContinuesFromAHolder() {
    Id file = publishFile("a", OLD_BYTES);
    ContentHandle first = phone.openFile(file);
    nas.closeStreams();
    assertThat(readAll(first)).isEqualTo(OLD_BYTES);

    ContentHandle second = laptop.openFile(file);
    nas.setConnected(false);
    assertThat(readAll(second)).isEqualTo(OLD_BYTES);
  }

  @Test
  void stalledReadsKeepNoFileOpenAndContinueOnTheirVersionOnly() {
    Id unchanged = publishFile("a", OLD_BYTES);
    Id changed = publishFile("b", NEW_BYTES);
    ContentHandle remote = laptop.openFile(unchanged);
    ContentHandle local = nas.openFile(changed);

    waitUntil(
        "both files are closed",
        () -> nas.volume.closeCount.get() == nas.volume.successfulOpenCount.get());
    nas.volume.overwriteFile(changed, OLD_BYTES);

    assertThat(readAll(remote)).isEqualTo(OLD_BYTES);
    assertFailure(() -> readAll(local), REVISION_CHANGED, "/file");
  }

  @Test
  void permissionsTravelThroughCachesAndHolders() {
    Id file = publishFile("a", OLD_BYTES);
    laptop.readFile(file);
    nas.volume.permissions = 0750;
    laptop.readFile(file);
    nas.setConnected(false);
    laptop.restart();

    for (ContentHousehold.Device device : List.of(nas, laptop, phone)) {
      ContentHandle handle = device.openFile(file);
      assertThat(handle.getPermissions()).isEqualTo(0750);
      assertThat(readAll(handle)).isEqualTo(OLD_BYTES);
    }
  }

  @Test
  void holderServesAnIntactCopyOnly() throws IOException {
    laptop.content.setSettings(new ContentSettings(0, 0));
    Id file = publishFile("a", OLD_BYTES);
    phone.readFile(file);
    nas.setConnected(false);
    assertThat(laptop.readFile(file)).isEqualTo(OLD_BYTES);
    damageCacheFile(phone);
    assertFailure(() -> laptop.readFile(file), OWNER_UNREACHABLE, "\"nas\"");
    assertThat(phone.getAvailability(file)).isEqualTo(Availability.OFFLINE);
  }

  @Test
  void damagedChunksAreFetchedAgain() throws IOException {
    Id file = publishFile("a", OLD_BYTES);
    laptop.readFile(file);
    damageCacheFile(laptop);
    assertThat(laptop.readFile(file)).isEqualTo(OLD_BYTES);
    assertThat(nas.volume.readByteCount.get() - OLD_BYTES.length)
        .isBetween(1L, (long) ChunkRun.MAX_BYTES);
  }

  @Test
  void unusableCacheDirectoryDoesNotAffectReads() throws IOException {
    Files.delete(laptop.cacheDirectory.resolve("files-1"));
    Files.createFile(laptop.cacheDirectory.resolve("files-1"));
    laptop.restart();
    Id file = publishFile("a", OLD_BYTES);
    assertThat(laptop.readFile(file)).isEqualTo(OLD_BYTES);
    assertThat(laptop.getAvailability(file)).isEqualTo(Availability.ONLINE);
  }

  @Test
  void availabilityAndRefusalsFollowAPortableDrive() {
    Id file = phone.volume.createFile("a", OLD_BYTES);
    household.replicateAll();
    assertThat(phone.getAvailability(file)).isEqualTo(Availability.LOCAL);
    assertThat(laptop.getAvailability(file)).isEqualTo(Availability.ONLINE);

    phone.volume.attached = false;
    assertFailure(() -> laptop.readFile(file), OWNER_UNREACHABLE, "drive \"travel\"", "\"phone\"");
    assertFailure(() -> phone.readFile(file), OWNER_UNREACHABLE, "drive \"travel\"");
    waitUntil("it is offline", () -> nas.getAvailability(file) == Availability.OFFLINE);

    phone.volume.attached = true;
    laptop.readFile(file);
    assertThat(laptop.getAvailability(file)).isEqualTo(Availability.CACHED);
  }

  @Test
  void formerHostThatStillCountsADriveAsAttachedReadsFromItsNextHost() {
    Id file = phone.volume.createFile("a", OLD_BYTES);
    household.replicateAll();
    laptop.volume.formerVolumeId = phone.volume.volumeId;
    laptop.volume.isMountPointEmpty = true;

    assertThat(laptop.readFile(file)).isEqualTo(OLD_BYTES);
  }

  @Test
  void scanProgressOfAConnectedHostIsReported() {
    ScanProgress scan = new ScanProgress(nas.volume.volumeId, 300, 1000);
    DeviceId host = nas.replica.getDeviceId();
    nas.volume.runningScans = List.of(scan);
    waitUntil(
        "the scan is reported",
        () -> scan.equals(laptop.content.findRemoteScan(scan.volume(), host)));

    nas.setConnected(false);
    assertThat(laptop.content.findRemoteScan(scan.volume(), host)).isNull();
  }

  @Test
  void listingOpensNoStream() {
    ScanProgress scan = new ScanProgress(nas.volume.volumeId, 300, 1000);
    nas.volume.runningScans = List.of(scan);
    Id file = nas.volume.createFile("a", OLD_BYTES);
    household.replicateAll();

    assertThat(laptop.getAvailability(file)).isEqualTo(Availability.ONLINE);
    waitUntil(
        "the owner has reported",
        () -> laptop.content.findRemoteScan(scan.volume(), nas.replica.getDeviceId()) != null);
    assertThat(nas.acceptedStreamCount).hasValue(0);
  }

  private void checkRandomRanges(Id file, int seed) {
    Random random = new Random(seed);
    try (ContentHandle handle = laptop.openFile(file)) {
      int position = 0;
      for (int index = 0; index < 60; index++) {
        position = random.nextInt(3) == 0 ? random.nextInt(OLD_BYTES.length) : position;
        byte[] target = new byte[random.nextInt(200_000)];
        int end = Math.min(OLD_BYTES.length, position + target.length);
        assertThat(handle.read(position, target, 0, target.length)).isEqualTo(end - position);
        assertThat(Arrays.mismatch(target, 0, end - position, OLD_BYTES, position, end))
            .isEqualTo(-1);
        position = end;
      }
    }
  }
}
