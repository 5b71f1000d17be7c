package hometree.media;

import static hometree.media.TestPrograms.runScript;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import hometree.media.thumbnail.MediaProgram;
import hometree.media.thumbnail.ThumbnailRenderer;
import hometree.media.thumbnail.ThumbnailSize;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.platform.Platform;
import hometree.testing.RequiresPrograms;
import java.awt.Color;
import java.awt.image.BufferedImage;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import javax.imageio.ImageIO;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every sample shows, in a viewer, a portrait of 2:3 with one of {@link #COLORS} per quadrant. */
@RequiresPrograms({"exiftool", "ffmpeg", "vips"})
class ThumbnailRendererTest {
  private static final List<Color> COLORS =
      List.of(new Color(0xc83c3c), new Color(0x3ca050), new Color(0x3c5aa0), new Color(0xe6d25a));

  @TempDir static Path directory;
  private static ThumbnailRenderer withPrograms;
  private static ThumbnailRenderer withoutPrograms;

  @BeforeAll
  static void generateSamples() throws IOException {
    withPrograms =
        new ThumbnailRenderer(
            Platform.detectPlatform().getProgramRunner(), directory.resolve("tmp"));
    withoutPrograms = new ThumbnailRenderer(TestPrograms.NONE, directory.resolve("unused"));
    BufferedImage image = new BufferedImage(1200, 1800, BufferedImage.TYPE_INT_RGB);
    for (int y = 0; y < 1800; y++) {
      for (int x = 0; x < 1200; x++) {
        image.setRGB(x, y, COLORS.get(y / 900 * 2 + x / 600).getRGB());
      }
    }
    ImageIO.write(image, "png", directory.resolve("a.png").toFile());
    ImageIO.write(image, "bmp", directory.resolve("a.bmp").toFile());
    runScript(
        directory,
        """
        vips copy a.png 1.jpg[strip]; vips flip a.png 2.jpg horizontal; vips rot a.png 3.jpg d180
        vips flip a.png 4.jpg vertical; vips rot 4.jpg 5.jpg d90; vips rot a.png 6.jpg d270
        vips rot 2.jpg 7.jpg d90; vips rot a.png 8.jpg d90; vips rot a.png 6.tif d270
        vips copy a.png a.webp; vips thumbnail a.png a.avif[effort=0] 480; vips thumbnail a.png a.heic 480
        vips icc_transform a.png p3.jpg p3 --input-profile srgb
        vips icc_transform a.png cmyk.jpg cmyk --input-profile srgb
        vips black grey.tif 160 120; vips rot 1.jpg turned.jpg d180; vips thumbnail turned.jpg small.jpg[strip] 480
        vips black bars.jpg 480 480; cp 1.jpg embedded.jpg; cp 1.jpg stale.jpg
        exiftool -Orientation#=2 2.jpg -execute -Orientation#=3 3.jpg -execute -Orientation#=4 4.jpg \\
          -execute -Orientation#=5 5.jpg -execute -Orientation#=6 6.jpg 6.tif -execute -Orientation#=7 7.jpg \\
          -execute -Orientation#=8 8.jpg -execute -Orientation#=8 -Make=Camera grey.tif \\
          -execute '-ThumbnailImage<=small.jpg' embedded.jpg -execute '-ThumbnailImage<=bars.jpg' stale.jpg \\
          -common_args -q -overwrite_original
        vips copy a.png maker.tif[compression=jpeg]; exiftool -q -Make=Scanner maker.tif
        vips copy a.png edited.tif; exiftool -q -Make=Camera edited.tif
        vips thumbnail a.png tiny.jpg[strip] 160; cat tiny.jpg >>edited.tif
        vips copy 8.jpg preview.jpg[strip]; cat grey.tif preview.jpg a.bmp >a.nef
        for format in png tif; do vips colourspace a.png scan.$format b-w; done
        ffmpeg -v error -i a.png -pix_fmt gray16be scan16.png -pix_fmt ya8 scan-alpha.png
        head -c -2 1.jpg >unterminated.jpg
        video='-vf scale=480:720 -pix_fmt yuv420p -t 0.2'
        ffmpeg -v error -loop 1 -i a.png $video a.mp4 $video a.avi $video a.mkv $video a.mts \\
          -vf transpose=2,scale=720:480 -pix_fmt yuv420p -t 0.2 sideways.mov \\
          -c:v rawvideo -pix_fmt rgb24 -t 0.2 large.mov
        exiftool -q -Rotation=90 -o rotated.mov sideways.mov
        printf 'ffconcat version 1.0\\nfile ../../a.mp4\\n' >playlist.mp4
        """);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1.jpg",
        "2.jpg",
        "3.jpg",
        "4.jpg",
        "5.jpg",
        "6.jpg",
        "7.jpg",
        "8.jpg",
        "p3.jpg",
        "cmyk.jpg",
        "embedded.jpg",
        "stale.jpg",
        "unterminated.jpg",
        "6.tif",
        "maker.tif",
        "edited.tif",
        "a.nef",
        "a.png",
        "a.bmp",
        "a.webp"
      })
  void imageLooksAsInViewerWithAndWithoutPrograms(String name) throws IOException {
    assertUpright(renderSample(withPrograms, name, ThumbnailSize.THUMBNAIL), 320);
    assertUpright(renderSample(withoutPrograms, name, ThumbnailSize.THUMBNAIL), 320);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a.heic",
        "a.avif",
        "a.mp4",
        "a.avi",
        "a.mkv",
        "a.mts",
        "rotated.mov",
        "large.mov"
      })
  void otherFormatNeedsProgram(String name) throws IOException {
    assertUpright(renderSample(withPrograms, name, ThumbnailSize.THUMBNAIL), 320);
    assertThatThrownBy(() -> renderSample(withoutPrograms, name, ThumbnailSize.THUMBNAIL))
        .hasMessageMatching(".*install (libvips-tools|ffmpeg) on.*");
    assertThat(withoutPrograms.listMissingPrograms()).containsExactly(MediaProgram.values());
  }

  @ParameterizedTest
  @ValueSource(strings = {"6.jpg", "6.tif", "a.nef"})
  void previewIsLarger(String name) throws IOException {
    assertUpright(renderSample(withPrograms, name, ThumbnailSize.PREVIEW), 1600);
  }

  @ParameterizedTest
  @ValueSource(strings = {"scan.png", "scan.tif", "scan16.png", "scan-alpha.png"})
  void greyscaleImageKeepsItsLevels(String name) throws IOException {
    BufferedImage image = renderSample(withPrograms, name, ThumbnailSize.THUMBNAIL);
    assertThat(new Color(image.getRGB(50, 240)).getGreen()).isCloseTo(90, within(12));
    assertThat(new Color(image.getRGB(160, 240)).getGreen()).isCloseTo(205, within(12));
  }

  @Test
  void playlistDoesNotOpenOtherFiles() throws IOException {
    assertThatThrownBy(() -> renderSample(withPrograms, "playlist.mp4", ThumbnailSize.THUMBNAIL))
        .hasMessageContaining("ffmpeg exited");
    try (Stream<Path> files = Files.walk(directory.resolve("tmp"))) {
      assertThat(files.filter(Files::isRegularFile)).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"small.jpg", "a.heic", "grey.tif", "a.webp"})
  void damagedFileIsRenderedOrRefused(String name) throws IOException {
    Random random = new Random(1);
    for (int round = 0; round < 24; round++) {
      byte[] bytes = Files.readAllBytes(directory.resolve(name));
      for (int i = 0; i < 8; i++) {
        bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      }
      ThumbnailRenderer renderer = round % 8 == 0 ? withPrograms : withoutPrograms;
      try {
        assertThat(renderer.renderThumbnail(MediaSource.of(bytes), ThumbnailSize.THUMBNAIL))
            .startsWith(0xff, 0xd8);
      } catch (HometreeException e) {
        boolean needsProgram =
            renderer.equals(withoutPrograms) && e.getMessage().contains("install");
        assertThat(e.getCode())
            .isEqualTo(needsProgram ? ErrorCode.MISSING_DECODER : ErrorCode.UNSUPPORTED_MEDIA);
      }
    }
  }

  @Test
  void damagedProfileLengthIsRefusedBeforeItIsAllocated() throws IOException {
    byte[] bytes = Files.readAllBytes(directory.resolve("p3.jpg"));
    bytes[new String(bytes, StandardCharsets.ISO_8859_1).indexOf("acsp") - 36] = 4;
    assertThatThrownBy(
            () -> withoutPrograms.renderThumbnail(MediaSource.of(bytes), ThumbnailSize.THUMBNAIL))
        .hasMessageContaining("its ICC profile declares");
  }

  @Test
  void failedReadIsNotTakenForTruncation() throws IOException {
    MediaSource whole = MediaSource.of(Files.readAllBytes(directory.resolve("1.jpg")));
    HometreeException failure = new HometreeException(ErrorCode.REVISION_CHANGED, "it changed");
    for (ThumbnailRenderer renderer : List.of(withPrograms, withoutPrograms)) {
      MediaSource changing =
          new MediaSource(
              whole.getSize(),
              (position, target, offset, length) -> {
                if (position + length > whole.getSize() / 2) {
                  throw failure;
                }
                return whole.read(position, target, offset, length);
              });
      assertThatThrownBy(() -> renderer.renderThumbnail(changing, ThumbnailSize.THUMBNAIL))
          .isSameAs(failure);
    }
  }

  private static BufferedImage renderSample(
      ThumbnailRenderer renderer, String name, ThumbnailSize size) throws IOException {
    MediaSource source = MediaSource.of(Files.readAllBytes(directory.resolve(name)));
    return ImageIO.read(new ByteArrayInputStream(renderer.renderThumbnail(source, size)));
  }

  private static void assertUpright(BufferedImage image, int edgePixels) {
    assertThat(image.getHeight()).isBetween(edgePixels - 1, edgePixels);
    assertThat(image.getWidth()).isCloseTo(edgePixels * 2 / 3, within(1));
    for (int quadrant = 0; quadrant < 4; quadrant++) {
      int x = image.getWidth() * (1 + quadrant % 2 * 2) / 4;
      int y = image.getHeight() * (1 + quadrant / 2 * 2) / 4;
      assertThat(new Color(image.getRGB(x, y)).getRGBColorComponents(null))
          .containsExactly(COLORS.get(quadrant).getRGBColorComponents(null), within(0.05f));
    }
  }
}
