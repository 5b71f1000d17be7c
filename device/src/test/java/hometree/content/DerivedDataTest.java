package hometree.content;

import static hometree.content.ContentHousehold.createBytes;
import static hometree.testing.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.content.cache.CacheLease;
import hometree.content.cache.ChunkRun;
import hometree.content.cache.ContentKey;
import hometree.media.thumbnail.ThumbnailSize;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.Sha256;
import java.awt.image.BufferedImage;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Objects;
import javax.imageio.ImageIO;
import org.junit.jupiter.api.Test;

class DerivedDataTest extends ContentTestBase {
  /** An APP1 segment whose only tag is orientation 6: rotate by 90 degrees clockwise. */
  private static final byte[] EXIF_ROTATED =
      HexFormat.of()
          .parseHex(
              "ffe100224578696600004d4d002a000000080001011200030000000100060000" + "00000000");

  private static final int JFIF_HEADER_BYTES = 20;

  @Test
  void ownerHashesOnceAndTheDigestReplicates() {
    byte[] bytes = createBytes(1, 700_000);
    byte[] expected = Sha256.createDigest().digest(bytes);
    Id file = publishFile("a", bytes);
    assertThat(laptop.content.getDigest(file, "/a").bytes()).isEqualTo(expected);
    assertThat(phone.content.getDigest(file, "/a").bytes()).isEqualTo(expected);
    assertThat(nas.volume.readByteCount).hasValue(bytes.length);

    household.replicateAll();
    nas.setConnected(false);
    assertThat(laptop.content.getDigest(file, "/a").bytes()).isEqualTo(expected);

    nas.volume.saveFile(file, createBytes(2, 700_000));
    household.replicateAll();
    assertFailure(() -> laptop.content.getDigest(file, "/a"), ErrorCode.OWNER_UNREACHABLE, "nas");
  }

  @Test
  void verificationReadsTheBytesAndReplacesAContradictedVersion() {
    byte[] bytes = createBytes(1, 1000);
    Id file = publishFile("a", bytes);
    laptop.content.getDigest(file, "/a");
    household.replicateAll();
    nas.restart();
    assertThat(laptop.content.verifyDigest(file, "/a").contentVersion()).isEqualTo(file);
    nas.restart();

    bytes[0]++; // The volume shares the array, so no timestamp shows this write.
    assertFailure(() -> laptop.content.verifyDigest(file, "/a"), ErrorCode.REVISION_CHANGED, "/a");
    household.replicateAll();
    assertThat(laptop.content.getDigest(file, "/a").bytes()).isEqualTo(Sha256.computeDigest(bytes));
  }

  @Test
  void thumbnailIsUprightAndStaysAvailableOffline() throws IOException {
    byte[] jpeg = encodeImage("jpg", BufferedImage.TYPE_INT_RGB, 2000, 1000);
    ByteBuffer rotated = ByteBuffer.allocate(jpeg.length + EXIF_ROTATED.length);
    rotated.put(jpeg, 0, JFIF_HEADER_BYTES).put(EXIF_ROTATED);
    rotated.put(jpeg, JFIF_HEADER_BYTES, jpeg.length - JFIF_HEADER_BYTES);
    Id file = publishFile("a.jpg", rotated.array());
    laptop.content.getThumbnail(file, "/a.jpg", ThumbnailSize.THUMBNAIL);
    nas.setConnected(false);
    laptop.restart();

    BufferedImage thumbnail = loadThumbnail(file);
    assertThat(new int[] {thumbnail.getWidth(), thumbnail.getHeight()}).containsExactly(160, 320);
    assertThat(laptop.getAvailability(file)).isEqualTo(Availability.OFFLINE);
  }

  @Test
  void pinnedThumbnailsOpenOfflineWithoutOriginals() throws IOException {
    Id photo = publishFile("a.png", encodeImage("png", BufferedImage.TYPE_INT_RGB, 640, 480));
    publishFile("damaged.jpg", createBytes(1, 100));
    publishFile("notes.txt", createBytes(2, 100));
    laptop.pins.addPin("/Devices", true);
    waitUntil("the thumbnails have arrived", () -> laptop.pins.createReport().ready());
    nas.setConnected(false);
    laptop.restart();
    laptop.content.getThumbnailCache().setCapacityBytes(0);

    assertThat(laptop.pins.createReport().ready()).isTrue();
    assertThat(laptop.pins.createReport().pins().getFirst().fileCount()).isEqualTo(2);
    assertThat(loadThumbnail(photo).getWidth()).isEqualTo(320);
    assertThat(laptop.getAvailability(photo)).isEqualTo(Availability.OFFLINE);

    laptop.pins.removePin("/Devices");
    waitUntil(
        "the thumbnails are released",
        () -> laptop.content.getThumbnailCache().listUnevictable().isEmpty());
  }

  @Test
  void smallCachedThumbnailOfATiffIsReplacedOnceItsOwnerIsReachable() throws IOException {
    Id file = publishFile("a.TIF", encodeImage("tiff", BufferedImage.TYPE_INT_RGB, 640, 480));
    byte[] small = encodeImage("jpg", BufferedImage.TYPE_INT_RGB, 160, 120);
    ContentKey key = new ContentKey(file, file, small.length);
    try (CacheLease lease =
        Objects.requireNonNull(laptop.content.getThumbnailCache().acquireLease(key))) {
      lease.write(ChunkRun.of(file, 0, small));
    }
    nas.volume.beforeOpen =
        () -> {
          throw new HometreeException(ErrorCode.OWNER_UNREACHABLE, "its disk does not answer");
        };
    assertThat(loadThumbnail(file).getWidth()).isEqualTo(160);

    nas.volume.beforeOpen = () -> {};
    laptop.restart(); // Forgets the refusal.
    assertThat(loadThumbnail(file).getWidth()).isEqualTo(320);
    nas.setConnected(false);
    assertThat(loadThumbnail(file).getWidth()).isEqualTo(320);
  }

  @Test
  void cachedImageIsRenderedOfflineOnWhiteWithoutUpscaling() throws IOException {
    Id file = publishFile("a.png", encodeImage("png", BufferedImage.TYPE_INT_ARGB, 40, 30));
    laptop.readFile(file);
    nas.setConnected(false);
    BufferedImage thumbnail = loadThumbnail(file);
    assertThat(thumbnail.getWidth()).isEqualTo(40);
    assertThat(thumbnail.getRGB(20, 15)).isEqualTo(0xffffffff);
  }

  @Test
  void otherDamagedAndOversizedFilesHaveNoThumbnail() throws IOException {
    byte[] png = encodeImage("png", BufferedImage.TYPE_INT_RGB, 400, 400);
    byte[] huge = png.clone();
    ByteBuffer.wrap(huge).putInt(16, 60_000).putInt(20, 60_000);
    assertUnsupported(publishFile("text", createBytes(1, 100)), "unsupported");
    assertUnsupported(publishFile("empty", new byte[0]), "unsupported");
    assertUnsupported(publishFile("cut.png", Arrays.copyOf(png, 60)), "damaged");
    assertUnsupported(publishFile("huge.png", huge), "60000 x 60000");
  }

  private void assertUnsupported(Id file, String reason) {
    assertFailure(
        () -> laptop.content.getThumbnail(file, "/a", ThumbnailSize.THUMBNAIL),
        ErrorCode.UNSUPPORTED_MEDIA,
        reason);
  }

  private BufferedImage loadThumbnail(Id file) throws IOException {
    return ImageIO.read(
        new ByteArrayInputStream(
            laptop.content.getThumbnail(file, "/a", ThumbnailSize.THUMBNAIL).bytes()));
  }

  private static byte[] encodeImage(String format, int type, int width, int height)
      throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    ImageIO.write(new BufferedImage(width, height, type), format, output);
    return output.toByteArray();
  }
}
