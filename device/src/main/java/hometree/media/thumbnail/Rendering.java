package hometree.media.thumbnail;

import com.drew.imaging.FileType;
import com.drew.imaging.jpeg.JpegProcessingException;
import com.drew.imaging.jpeg.JpegSegmentType;
import com.drew.metadata.Metadata;
import com.drew.metadata.exif.ExifIFD0Directory;
import com.drew.metadata.exif.PanasonicRawIFD0Directory;
import hometree.media.MediaMetadata;
import hometree.media.MediaSource;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import java.awt.image.BufferedImage;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Renders one file with the cheapest decoder that is available for its format. */
final class Rendering {
  private static final long MAX_IMAGE_BYTES = 256L << 20;
  private static final byte[] ICC_PREAMBLE = "ICC_PROFILE\0".getBytes(StandardCharsets.US_ASCII);
  private static final int ICC_HEADER_BYTES = ICC_PREAMBLE.length + 2;

  /** The PhotometricInterpretation of a colour filter array; that of linear raw data is higher. */
  private static final int MIN_RAW_PHOTOMETRIC = 32803;

  private final ProgramRunner runner;
  private final ProgramDecoder decoder;
  private final MediaSource file;
  private final int edgePixels;

  Rendering(ProgramRunner runner, ProgramDecoder decoder, MediaSource file, int edgePixels) {
    this.runner = runner;
    this.decoder = decoder;
    this.file = file;
    this.edgePixels = edgePixels;
  }

  byte[] renderFile() throws IOException {
    FileType type = MediaMetadata.detectType(file);
    return switch (type) {
      case Mp4, QuickTime, Avi, Asf, Flv, Mxf, Vob, Unknown -> {
        requireProgram(MediaProgram.FFMPEG);
        yield decoder.scaleVideoFrame(file, edgePixels);
      }
      default -> renderImage(type);
    };
  }

  private byte[] renderImage(FileType type) throws IOException {
    if (file.getSize() > MAX_IMAGE_BYTES) {
      throw new IOException("its " + file.getSize() + " bytes exceed " + MAX_IMAGE_BYTES);
    }
    return switch (type) {
      case Jpeg -> {
        // Not its EXIF preview, which editors such as jpegtran leave unchanged.
        JpegImage image = JpegImage.parseHeader(file, 0);
        yield image == null
            ? renderPixels(type)
            : renderJpeg(image, file, readOrientation(file, type));
      }
      // Many raw formats have the signature of a plain TIFF.
      case Tiff, Dng, Arw, Crw, Cr2, Crx, Nef, Orf, Raf, Rw2, GoPro, Kdc, ThreeFR, Pef, Srw ->
          renderRaw(type);
      case Png, Gif, Bmp, WebP, Heif, Avif -> renderPixels(type);
      default -> throw new IOException("its format is " + type.getName());
    };
  }

  private byte[] renderRaw(FileType type) throws IOException {
    Metadata metadata = MediaMetadata.readMetadata(file, type);
    // The strips of a plain TIFF can be JPEG images, but only a camera names its maker.
    ExifIFD0Directory tags = metadata.getFirstDirectoryOfType(ExifIFD0Directory.class);
    boolean isPlainTiff =
        type == FileType.Tiff && (tags == null || !tags.containsTag(ExifIFD0Directory.TAG_MAKE));
    JpegImage preview =
        isPlainTiff ? null : JpegImage.findPreview(file, file.getSize(), edgePixels);
    if (preview == null
        || (type == FileType.Tiff
            && tags != null
            && preview.getEdgePixels() < Math.min(edgePixels, getDecodableEdgePixels(tags)))) {
      return renderPixels(type);
    }
    int orientation = getOrientation(metadata);
    try {
      return renderJpeg(
          preview,
          preview.source(),
          orientation == 0 ? readOrientation(preview.source(), FileType.Jpeg) : orientation);
    } catch (IOException | IllegalArgumentException e) {
      if (type != FileType.Tiff) {
        throw e;
      }
      return renderPixels(
          type); // A scanner names its maker too, and its strips lack the JPEG tables.
    }
  }

  /** Returns the longer edge of the TIFF image that {@code tags} describe, or 0 for sensor data. */
  private static int getDecodableEdgePixels(ExifIFD0Directory tags) {
    Integer colorSpace = tags.getInteger(ExifIFD0Directory.TAG_PHOTOMETRIC_INTERPRETATION);
    Integer width = tags.getInteger(ExifIFD0Directory.TAG_IMAGE_WIDTH);
    Integer height = tags.getInteger(ExifIFD0Directory.TAG_IMAGE_HEIGHT);
    return colorSpace == null
            || colorSpace >= MIN_RAW_PHOTOMETRIC
            || width == null
            || height == null
        ? 0
        : Math.max(width, height);
  }

  /** Renders {@code image}, whose colours follow the ICC profile of {@code profileSource}. */
  private byte[] renderJpeg(JpegImage image, MediaSource profileSource, int orientation)
      throws IOException {
    int eighths = Math.ceilDiv(8 * edgePixels, image.getEdgePixels());
    if (image.componentCount() == 3 && runner.isInstalled(MediaProgram.DJPEG)) {
      try {
        byte[] bitmap = decoder.scaleJpeg(image.source(), Math.min(8, eighths));
        BufferedImage pixels = JvmImages.decodeImage(MediaSource.of(bitmap), edgePixels);
        byte[] profile = readIccProfile(profileSource);
        if (profile.length > 0) {
          JvmImages.convertToSrgb(pixels, profile);
        }
        return JvmImages.encodeScaled(pixels, edgePixels, orientation);
      } catch (IOException | JpegProcessingException | RuntimeException e) {
        // djpeg also fails for a mere warning, and the JVM's decoder repairs common ICC errors.
        file.rethrowReadFailure();
      }
    }
    return JvmImages.encodeScaled(
        JvmImages.decodeImage(image.source(), edgePixels), edgePixels, orientation);
  }

  private byte[] renderPixels(FileType type) throws IOException {
    if (!JvmImages.canDecode(file)
        || (type != FileType.Bmp && runner.isInstalled(MediaProgram.VIPS))) {
      requireProgram(MediaProgram.VIPS);
      return decoder.scaleImage(file, edgePixels);
    }
    return JvmImages.encodeScaled(
        JvmImages.decodeImage(file, edgePixels), edgePixels, readOrientation(file, type));
  }

  private void requireProgram(MediaProgram program) {
    if (!runner.isInstalled(program)) {
      throw new HometreeException(
          ErrorCode.MISSING_DECODER,
          "it has no thumbnail because its format is unsupported: for %s, install %s on the device that holds the file"
              .formatted(program.getPurpose(), program.getPackageName()));
    }
  }

  /** Returns the EXIF orientation of the main image of {@code source}, or 0 if it has none. */
  private static int readOrientation(MediaSource source, FileType type) throws IOException {
    return getOrientation(MediaMetadata.readMetadata(source, type));
  }

  private static int getOrientation(Metadata metadata) {
    for (var directory : metadata.getDirectories()) {
      Integer value =
          directory instanceof ExifIFD0Directory || directory instanceof PanasonicRawIFD0Directory
              ? directory.getInteger(ExifIFD0Directory.TAG_ORIENTATION)
              : null;
      if (value != null) {
        return value;
      }
    }
    return 0;
  }

  /** Returns the concatenated ICC segments of {@code jpeg}; empty if it has none. */
  private static byte[] readIccProfile(MediaSource jpeg)
      throws IOException, JpegProcessingException {
    ByteArrayOutputStream profile = new ByteArrayOutputStream();
    for (byte[] segment :
        MediaMetadata.readJpegSegments(jpeg, JpegSegmentType.APP2)
            .getSegments(JpegSegmentType.APP2)) {
      if (segment.length > ICC_HEADER_BYTES
          && Arrays.equals(segment, 0, ICC_PREAMBLE.length, ICC_PREAMBLE, 0, ICC_PREAMBLE.length)) {
        profile.write(segment, ICC_HEADER_BYTES, segment.length - ICC_HEADER_BYTES);
      }
    }
    return profile.toByteArray();
  }
}
