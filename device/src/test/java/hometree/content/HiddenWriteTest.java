package hometree.content;

import static hometree.content.ContentHousehold.createBytes;
import static hometree.content.ContentHousehold.readAll;
import static hometree.testing.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hometree.content.cache.CacheLease;
import hometree.content.cache.ChunkRun;
import hometree.content.cache.ContentKey;
import hometree.index.ReplicaSnapshot;
import hometree.media.thumbnail.ThumbnailSize;
import hometree.model.ErrorCode;
import hometree.model.Id;
import hometree.tree.column.Digests;
import java.awt.image.BufferedImage;
import java.io.ByteArrayOutputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import javax.imageio.ImageIO;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Cached reads of a file whose bytes change without any change of its status. */
class HiddenWriteTest extends ContentTestBase {
  /** The volume shares this array. */
  private final byte[] bytes = createBytes(1, 2 * ChunkRun.MAX_BYTES + 1);

  private Id file;

  @BeforeEach
  void cacheFile() {
    nas.volume.mayHideWrites = true;
    file = publishFile("database", bytes);
    laptop.readFile(file);
    nas.restart(); // The owner forgets the checksums that it has served.
  }

  @Test
  void unchangedFileKeepsItsVersion() {
    assertThat(laptop.readRevision(file, file)).isEqualTo(bytes);
  }

  @Test
  void changeOfTheFirstChunkRestartsTheRead() {
    bytes[0]++;

    ContentHandle handle = laptop.openFile(file);
    assertThat(handle.getRevision().contentVersion()).isNotEqualTo(file);
    assertThat(readAll(handle)).isEqualTo(bytes);
  }

  @Test
  void changeOfTheLastChunkFailsOneRead() {
    bytes[bytes.length - 1]++;

    assertFailure(() -> laptop.readFile(file), ErrorCode.REVISION_CHANGED, "read it again");
    assertThat(laptop.readFile(file)).isEqualTo(bytes);
  }

  @Test
  void outdatedCacheEntryIsNotPinned() {
    bytes[bytes.length - 1]++;

    ContentKey key = new ContentKey(file, file, bytes.length);
    assertFailure(
        () -> laptop.content.copyPinned(key, () -> false),
        ErrorCode.REVISION_CHANGED,
        "read it again");
  }

  /** The sizes give the tail of the range one chunk, or several runs. */
  @ParameterizedTest
  @CsvSource({"600000, 600000", "600000, 300000", "70000000, 70000000", "70000000, 69000000"})
  void firstReadDuringAWriteFailsBeforeItsLastByte(int size, int length) {
    byte[] diskBytes = new byte[size];
    Id other = publishFile("other", diskBytes);
    try (ContentHandle handle = nas.openFile(other)) {
      diskBytes[0]++;
      diskBytes[length - 1]++;

      assertTransferFails(handle, length);
    }
    try (ContentHandle handle = nas.openFile(other)) {
      assertThat(handle.getRevision().contentVersion()).isNotEqualTo(other);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {20_000_000, 19_000_000})
  void firstRemoteReadDuringAWriteFailsBeforeItsLastByte(int length) {
    byte[] diskBytes = new byte[20_000_000];
    Id other = publishFile("other", diskBytes);
    nas.volume.readByteCount.set(0);
    nas.volume.beforeRead =
        () -> {
          if (nas.volume.readByteCount.get() > length / 2) {
            diskBytes[1_000_000] = 1;
            diskBytes[length - 1] = 1;
          }
        };

    try (ContentHandle handle = laptop.openFile(other)) {
      assertTransferFails(handle, length);
    }
  }

  @Test
  void evictedChecksumsStillRevealAWrite() {
    ServedChecksums checksums = new ServedChecksums(5000);
    byte[] block = new byte[16 << 20];
    ContentKey key = new ContentKey(file, file, 2L * block.length);
    for (long position : new long[] {0, block.length, 0, block.length}) {
      assertThat(checksums.tryAddRun(key, ChunkRun.of(file, position, block))).isTrue();
    }
    block[0]++;

    assertThat(checksums.wasRead(key, 0)).isTrue();
    assertThat(checksums.tryAddRun(key, ChunkRun.of(file, 0, block))).isFalse();
  }

  @Test
  void pinHoldsTheListedVersionUntilAReadFindsAHiddenWrite() {
    laptop.pins.addPin("/Devices", false);
    waitUntil("the pin is ready", () -> laptop.pins.createReport().ready());
    byte[] listedBytes = bytes.clone();
    bytes[0]++;
    nas.setConnected(false);
    assertThat(laptop.readRevision(file, file)).isEqualTo(listedBytes);

    nas.setConnected(true);
    assertThat(laptop.readFile(file)).isEqualTo(bytes);
    household.replicateAll();
    waitUntil("the pin is ready", () -> laptop.pins.createReport().ready());
    nas.setConnected(false);
    assertThat(laptop.readFile(file)).isEqualTo(bytes);
  }

  @Test
  void thumbnailShowsTheListedVersionWhileTheOwnerIsUnreachable() throws IOException {
    byte[] diskBytes = createBitmap(0xff0000);
    Id photo = publishFile("photo.bmp", diskBytes);
    byte[] oldThumbnail = getThumbnail(photo);
    System.arraycopy(createBitmap(0x0000ff), 0, diskBytes, 0, diskBytes.length);
    nas.setConnected(false);
    assertThat(getThumbnail(photo)).isEqualTo(oldThumbnail);

    nas.setConnected(true);
    assertThat(getThumbnail(photo)).isNotEqualTo(oldThumbnail);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatedPinHoldsTheBytesOfAHiddenWrite(boolean isUnpinnedFirst) {
    pinAll(false);
    bytes[bytes.length - 1]++;
    if (isUnpinnedFirst) {
      laptop.pins.removePin("/Devices");
      waitUntil(
          "the file is released", () -> laptop.content.getCache().listUnevictable().isEmpty());
    }
    pinAll(false);
    nas.setConnected(false);

    assertThat(laptop.readFile(file)).isEqualTo(bytes);
  }

  @Test
  void repeatedPinHoldsTheThumbnailOfAHiddenWrite() throws IOException {
    byte[] diskBytes = createBitmap(0xff0000);
    Id photo = publishFile("photo.bmp", diskBytes);
    pinAll(true);
    byte[] oldThumbnail = getThumbnail(photo);
    System.arraycopy(createBitmap(0x0000ff), 0, diskBytes, 0, diskBytes.length);
    pinAll(true);
    nas.setConnected(false);

    assertThat(getThumbnail(photo)).isNotEqualTo(oldThumbnail);
  }

  @Test
  void repeatedPinOfAnUnchangedFileKeepsItsVersionWithOrWithoutTheOwner() {
    pinAll(false);
    pinAll(false);
    nas.setConnected(false);
    laptop.pins.addPin("/Devices", false);

    assertThat(laptop.pins.createReport().ready()).isTrue();
    assertThat(laptop.readRevision(file, file)).isEqualTo(bytes);
  }

  /** With {@code isFileCached}, the laptop renders the first thumbnail itself. */
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false"})
  void thumbnailShowsAHiddenWrite(boolean isOnOwner, boolean isFileCached) throws IOException {
    byte[] diskBytes = createBitmap(0xff0000);
    Id photo = publishFile("photo.bmp", diskBytes);
    if (isFileCached) {
      laptop.readFile(photo);
    }
    Supplier<byte[]> request =
        () ->
            (isOnOwner ? nas : laptop)
                .content
                .getThumbnail(photo, "/photo.bmp", ThumbnailSize.THUMBNAIL)
                .bytes();
    byte[] oldThumbnail = request.get();
    assertThat(oldThumbnail).endsWith(0xff, 0xd9);
    nas.restart();
    assertThat(request.get()).isEqualTo(oldThumbnail);
    nas.restart();
    System.arraycopy(createBitmap(0x0000ff), 0, diskBytes, 0, diskBytes.length);

    assertThat(request.get()).isNotEqualTo(oldThumbnail);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false"})
  void thumbnailOfAnEarlierReleaseShowsAHiddenWrite(boolean isOnOwner, boolean isPinned)
      throws IOException {
    byte[] diskBytes = createBitmap(0xff0000);
    Id photo = publishFile("photo.bmp", diskBytes);
    ContentService content = (isOnOwner ? nas : laptop).content;
    Supplier<byte[]> request =
        () -> content.getThumbnail(photo, "/photo.bmp", ThumbnailSize.THUMBNAIL).bytes();
    byte[] oldThumbnail = request.get();
    ContentKey key = new ContentKey(photo, photo, oldThumbnail.length);
    try (CacheLease lease = content.getThumbnailCache().acquireLease(key)) {
      lease.write(ChunkRun.of(photo, 0, oldThumbnail));
      if (isPinned) {
        lease.startPin();
        lease.commitPin();
      }
    }
    assertThat(content.getThumbnailCache().findComplete(photo)).isEqualTo(key);
    System.arraycopy(createBitmap(0x0000ff), 0, diskBytes, 0, diskBytes.length);

    assertThat(request.get()).isNotEqualTo(oldThumbnail).endsWith(0xff, 0xd9);
  }

  @Test
  void ownerHasRecordedTheDigestOfEachFileOfAReadyPin() {
    List<Id> files =
        IntStream.range(0, 300).mapToObj(i -> publishFile("file" + i, createBytes(i, 9))).toList();

    laptop.pins.addPin("/Devices", false);
    waitUntil("the pin is ready", () -> laptop.pins.createReport().ready());

    ReplicaSnapshot snapshot = nas.replica.getSnapshot();
    assertThat(files).allMatch(id -> Digests.findDigest(snapshot, id, id) != null);
  }

  @Test
  void cachedThumbnailOfAFileThatHidesNoWriteReadsNothing() throws IOException {
    nas.volume.mayHideWrites = false;
    Id photo = publishFile("photo.bmp", createBitmap(0xff0000));
    byte[] thumbnail = getThumbnail(photo);
    nas.volume.readByteCount.set(0);

    assertThat(getThumbnail(photo)).isEqualTo(thumbnail);
    assertThat(nas.volume.readByteCount).hasValue(0);
  }

  @Test
  void cachedReadOutlivesTheOwner() {
    ContentHandle handle = laptop.openFile(file);
    nas.setConnected(false);

    assertThat(readAll(handle)).isEqualTo(bytes);
  }

  private void assertTransferFails(ContentHandle handle, long length) {
    AtomicLong sentBytes = new AtomicLong();
    OutputStream output =
        new FilterOutputStream(OutputStream.nullOutputStream()) {
          @Override
          public void write(byte[] data, int offset, int count) {
            sentBytes.addAndGet(count);
          }
        };
    assertThatThrownBy(() -> handle.transferTo(0, length, output))
        .hasMessageContaining("read it again");
    assertThat(sentBytes).hasValueLessThan(length);
  }

  private void pinAll(boolean thumbnailsOnly) {
    laptop.pins.addPin("/Devices", thumbnailsOnly);
    waitUntil(
        "the pin is ready",
        () -> {
          household.replicateAll();
          return laptop.pins.createReport().ready();
        });
  }

  private byte[] getThumbnail(Id photo) {
    return laptop.content.getThumbnail(photo, "/photo.bmp", ThumbnailSize.THUMBNAIL).bytes();
  }

  static byte[] createBitmap(int color) throws IOException {
    BufferedImage image = new BufferedImage(1, 1, BufferedImage.TYPE_INT_RGB);
    image.setRGB(0, 0, color);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    ImageIO.write(image, "bmp", output);
    return output.toByteArray();
  }
}
