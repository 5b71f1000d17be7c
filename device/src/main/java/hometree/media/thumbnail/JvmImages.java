package hometree.media.thumbnail;

import hometree.media.MediaSource;
import hometree.runtime.BytePool;
import hometree.runtime.HeapShare;
import hometree.runtime.ResourceBudget;
import java.awt.Color;
import java.awt.Graphics2D;
import java.awt.RenderingHints;
import java.awt.color.ColorSpace;
import java.awt.color.ICC_ColorSpace;
import java.awt.color.ICC_Profile;
import java.awt.image.BufferedImage;
import java.awt.image.ColorConvertOp;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Iterator;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.imageio.ImageIO;
import javax.imageio.ImageReadParam;
import javax.imageio.ImageReader;
import javax.imageio.stream.ImageInputStream;
import net.coobird.thumbnailator.builders.ThumbnailParameterBuilder;
import net.coobird.thumbnailator.tasks.io.OutputStreamImageSink;
import net.coobird.thumbnailator.util.exif.ExifFilterUtils;
import net.coobird.thumbnailator.util.exif.Orientation;

/** Decodes, scales and encodes images inside the JVM, in bounded memory. */
final class JvmImages {
  /** Progressive JPEG, TIFF and WebP decoders allocate several bytes per source pixel. */
  private static final long MAX_SOURCE_PIXELS =
      Math.min(128L << 20, ResourceBudget.PROCESS.getShareBytes(HeapShare.JOBS) / 2);

  private static final Duration RESERVATION_TIMEOUT = Duration.ofMinutes(1);
  private static final float JPEG_QUALITY = 0.8f;
  private static final int SEARCH_BLOCK_BYTES = 256 << 10;
  private static final int ICC_HEADER_BYTES = 128;

  /** The signature of an ICC profile, which follows its connection space and its creation time. */
  private static final Pattern ICC_HEADER =
      Pattern.compile("acsp(?<=(?:XYZ|Lab) .{16})", Pattern.DOTALL);

  static {
    ImageIO.setUseCache(false); // Otherwise images pass through the shared temporary directory.
  }

  private JvmImages() {}

  static boolean canDecode(MediaSource source) throws IOException {
    try (ImageInputStream input = new SourceImageInput(source)) {
      return ImageIO.getImageReaders(input).hasNext();
    }
  }

  /** Returns the first image of {@code source}, subsampled to no less than {@code edgePixels}. */
  static BufferedImage decodeImage(MediaSource source, int edgePixels) throws IOException {
    try (ImageInputStream input = new SourceImageInput(source)) {
      Iterator<ImageReader> readers = ImageIO.getImageReaders(input);
      ImageReader reader = readers.next();
      try {
        if (Set.of("jpeg", "webp").contains(reader.getFormatName().toLowerCase(Locale.ROOT))) {
          checkIccProfileLengths(source);
        }
        reader.setInput(input, false, true); // Compressed PNG metadata can expand without bound.
        int width = reader.getWidth(0);
        int height = reader.getHeight(0);
        if ((long) width * height > MAX_SOURCE_PIXELS || Math.max(width, height) > 0xffff) {
          throw new IOException(
              "its %d x %d pixels exceed %d in all or 65535 per edge"
                  .formatted(width, height, MAX_SOURCE_PIXELS));
        }
        // Twice the pixels avoid aliasing in a tile; in a preview they would cost over 100 MB.
        int decodedPixels = Math.max(edgePixels, 2 * ThumbnailSize.THUMBNAIL.getEdgePixels());
        int step = Math.max(1, Math.max(width, height) / decodedPixels);
        ImageReadParam parameters = reader.getDefaultReadParam();
        parameters.setSourceSubsampling(step, step, 0, 0);
        BytePool pool = ResourceBudget.PROCESS.getPool(HeapShare.JOBS);
        // An image that exceeds the pool is decoded alone.
        long byteCount = Math.min((long) width * height * Integer.BYTES, pool.getCapacityBytes());
        try (var _ = pool.reserveBytes(byteCount, RESERVATION_TIMEOUT)) {
          return reader.read(0, parameters);
        }
      } finally {
        reader.dispose();
      }
    }
  }

  /** Converts the RGB pixels of {@code image} in place from {@code iccProfile} to sRGB. */
  static void convertToSrgb(BufferedImage image, byte[] iccProfile) {
    ColorSpace stored = new ICC_ColorSpace(ICC_Profile.getInstance(iccProfile));
    new ColorConvertOp(stored, ColorSpace.getInstance(ColorSpace.CS_sRGB), null)
        .filter(image.getRaster(), image.getRaster());
  }

  /**
   * Returns a JPEG of {@code image} on white, at most {@code edgePixels} wide and high.
   *
   * @param exifOrientation 2 to 8 for an image that is stored mirrored or rotated
   */
  static byte[] encodeScaled(BufferedImage image, int edgePixels, int exifOrientation)
      throws IOException {
    double scale = Math.min(1, (double) edgePixels / Math.max(image.getWidth(), image.getHeight()));
    int width = Math.max(1, (int) Math.round(image.getWidth() * scale));
    int height = Math.max(1, (int) Math.round(image.getHeight() * scale));
    BufferedImage scaled = image;
    do {
      // Bilinear interpolation skips pixels when it reduces by more than half.
      scaled =
          drawOnWhite(
              scaled,
              Math.max(width, scaled.getWidth() / 2),
              Math.max(height, scaled.getHeight() / 2));
    } while (scaled.getWidth() > width || scaled.getHeight() > height);
    Orientation orientation = Orientation.typeOf(exifOrientation);
    if (orientation != null && orientation != Orientation.TOP_LEFT) {
      scaled = ExifFilterUtils.getFilterForOrientation(orientation).apply(scaled);
    }
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    OutputStreamImageSink sink = new OutputStreamImageSink(output);
    sink.setOutputFormatName("jpg");
    sink.setThumbnailParameter(
        new ThumbnailParameterBuilder().scale(1).quality(JPEG_QUALITY).build());
    sink.write(scaled);
    return output.toByteArray();
  }

  /** The JPEG and WebP decoders allocate whatever length the header of a profile declares. */
  private static void checkIccProfileLengths(MediaSource source) throws IOException {
    for (long start = 0; start < source.getSize(); start += SEARCH_BLOCK_BYTES) {
      Matcher header =
          ICC_HEADER.matcher(source.readLatin1(start, SEARCH_BLOCK_BYTES + ICC_HEADER_BYTES));
      while (header.find()) {
        long position = start + header.start() - ICC_Profile.icHdrMagic;
        int length = ByteBuffer.wrap(source.readBytes(position, Integer.BYTES)).getInt();
        if (length > source.getSize()) {
          throw new IOException("its ICC profile declares " + length + " bytes");
        }
      }
    }
  }

  private static BufferedImage drawOnWhite(BufferedImage image, int width, int height) {
    BufferedImage target = new BufferedImage(width, height, BufferedImage.TYPE_3BYTE_BGR);
    Graphics2D graphics = target.createGraphics();
    graphics.setRenderingHint(
        RenderingHints.KEY_INTERPOLATION, RenderingHints.VALUE_INTERPOLATION_BILINEAR);
    graphics.drawImage(image, 0, 0, width, height, Color.WHITE, null);
    graphics.dispose();
    return target;
  }
}
