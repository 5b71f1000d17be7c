package hometree.harness.workload;

import java.awt.Color;
import java.awt.GradientPaint;
import java.awt.Graphics2D;
import java.awt.Polygon;
import java.awt.RenderingHints;
import java.awt.image.BufferedImage;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import javax.imageio.ImageIO;

/** Small landscape pictures, drawn once, that make generated photos viewable. */
public final class SamplePictures {
  private static final int PICTURE_COUNT = 48;
  private static final int WIDTH = 224;
  private static final int HEIGHT = 168;
  private static final int RIDGE_COUNT = 3;
  private static final int START_MARKER_LENGTH = 2;
  private static final List<byte[]> PICTURES =
      IntStream.range(0, PICTURE_COUNT).mapToObj(SamplePictures::encodePicture).toList();

  private SamplePictures() {}

  /** Returns a JPEG with the capture date of {@code photo}; its bytes differ between versions. */
  public static byte[] createJpeg(GeneratedFile photo) {
    byte[] header = FileContent.createExifHeader(photo.takenSeconds());
    byte[] picture = PICTURES.get(Math.floorMod(photo.contentKey(), PICTURE_COUNT));
    int trailerLength = Long.BYTES + (int) (photo.size() % 500);
    return ByteBuffer.allocate(header.length + picture.length + trailerLength)
        .put(header)
        .put(picture, START_MARKER_LENGTH, picture.length - START_MARKER_LENGTH)
        .putLong(photo.contentKey())
        .array();
  }

  private static byte[] encodePicture(int seed) {
    BufferedImage image = new BufferedImage(WIDTH, HEIGHT, BufferedImage.TYPE_INT_RGB);
    Graphics2D graphics = image.createGraphics();
    drawLandscape(graphics, new SplittableRandom(seed));
    graphics.dispose();
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try {
      ImageIO.write(image, "jpeg", output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toByteArray();
  }

  private static void drawLandscape(Graphics2D graphics, SplittableRandom random) {
    graphics.setRenderingHint(RenderingHints.KEY_ANTIALIASING, RenderingHints.VALUE_ANTIALIAS_ON);
    Color zenith = Color.getHSBColor(random.nextFloat(0.52f, 0.78f), 0.6f, 0.85f);
    Color horizon = Color.getHSBColor(random.nextFloat(-0.05f, 0.15f), 0.4f, 1f);
    graphics.setPaint(new GradientPaint(0, 0, zenith, 0, HEIGHT * 0.7f, horizon));
    graphics.fillRect(0, 0, WIDTH, HEIGHT);
    graphics.setColor(new Color(255, 248, 220));
    graphics.fillOval(random.nextInt(WIDTH - 30), random.nextInt(15, HEIGHT / 2), 28, 28);
    float groundHue = random.nextFloat(0.2f, 0.7f);
    for (int ridge = 0; ridge < RIDGE_COUNT; ridge++) {
      Polygon outline = new Polygon();
      outline.addPoint(0, HEIGHT);
      for (int x = 0; x <= WIDTH; x += WIDTH / 7) {
        outline.addPoint(x, HEIGHT / 2 + ridge * 22 + random.nextInt(30));
      }
      outline.addPoint(WIDTH, HEIGHT);
      graphics.setColor(Color.getHSBColor(groundHue, 0.35f + ridge * 0.12f, 0.62f - ridge * 0.17f));
      graphics.fill(outline);
    }
  }
}
