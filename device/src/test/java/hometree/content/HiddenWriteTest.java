package hometree.content;

import static hometree.content.ContentHousehold.createBytes;
import static hometree.content.ContentHousehold.readAll;
import static hometree.testing.KnownIssues.expectFailure;
import static hometree.testing.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.content.cache.ChunkRun;
import hometree.content.cache.ContentKey;
import hometree.media.thumbnail.ThumbnailSize;
import hometree.model.ErrorCode;
import hometree.model.Id;
import java.awt.image.BufferedImage;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import javax.imageio.ImageIO;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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

  @Test
  void firstReadDuringAWriteReturnsOneContent() {
    byte[] oldBytes = createBytes(2, bytes.length);
    byte[] diskBytes = oldBytes.clone();
    ContentHandle handle = nas.openFile(publishFile("other", diskBytes));
    diskBytes[0]++;
    diskBytes[diskBytes.length - 1]++;

    byte[] result = readAll(handle);
    expectFailure(
        "a mix of two contents",
        () ->
            assertThat(result).withFailMessage("a mix of two contents").isIn(oldBytes, diskBytes));
  }

  @Test
  void repeatedPinHoldsTheBytesOfAHiddenWrite() {
    laptop.pins.addPin("/Devices", false);
    waitUntil("the pin is ready", () -> laptop.pins.createReport().ready());
    bytes[0]++;
    laptop.pins.addPin("/Devices", false);
    household.replicateAll();
    waitUntil("the pin is ready", () -> laptop.pins.createReport().ready());
    nas.setConnected(false);

    byte[] result = laptop.readFile(file);
    expectFailure(
        "the old bytes",
        () -> assertThat(result).withFailMessage("the old bytes").isEqualTo(bytes));
  }

  @Test
  void thumbnailShowsAHiddenWrite() throws IOException {
    byte[] diskBytes = createBitmap(0xff0000);
    Id photo = publishFile("photo.bmp", diskBytes);
    byte[] oldThumbnail = getThumbnail(photo);
    System.arraycopy(createBitmap(0x0000ff), 0, diskBytes, 0, diskBytes.length);

    byte[] result = getThumbnail(photo);
    expectFailure(
        "the old thumbnail",
        () -> assertThat(result).withFailMessage("the old thumbnail").isNotEqualTo(oldThumbnail));
  }

  @Test
  void cachedReadOutlivesTheOwner() {
    ContentHandle handle = laptop.openFile(file);
    nas.setConnected(false);

    assertThat(readAll(handle)).isEqualTo(bytes);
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
