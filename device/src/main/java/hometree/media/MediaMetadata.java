package hometree.media;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.drew.imaging.FileType;
import com.drew.imaging.FileTypeDetector;
import com.drew.imaging.jpeg.JpegProcessingException;
import com.drew.imaging.jpeg.JpegSegmentData;
import com.drew.imaging.jpeg.JpegSegmentReader;
import com.drew.imaging.jpeg.JpegSegmentType;
import com.drew.lang.StreamReader;
import com.drew.metadata.Metadata;
import java.io.IOException;
import java.util.List;

/** Reads the metadata of an image in bounded memory, without reading its pixels. */
public final class MediaMetadata {
  /** Bounds what one parser gets at a time. Parsed XMP takes tens of times its length. */
  static final int MAX_BLOCK_BYTES = 512 << 10;

  private static final int MAX_SEGMENT_COUNT = 4096;
  private static final int RAF_HEADER_BYTES = 512;
  private static final int RIFF_HEADER_BYTES = 12;
  private static final int PSD_HEADER_BYTES = 26;
  private static final String JPEG_SIGNATURE = "\377\330\377";
  private static final String XMP_START = "<x:xmpmeta";
  private static final String XMP_END = "</x:xmpmeta>";

  private MediaMetadata() {}

  /** Returns the format that the first bytes of {@code source} indicate. */
  public static FileType detectType(MediaSource source) throws IOException {
    try {
      return FileTypeDetector.detectFileType(new MediaInputStream(source));
    } catch (IOException | RuntimeException e) {
      source.rethrowReadFailure();
      return FileType.Unknown;
    }
  }

  public static boolean hasKnownType(MediaSource source) throws IOException {
    return detectType(source) != FileType.Unknown;
  }

  /**
   * Returns the dates, orientation and maker in {@code source}, as far as it is undamaged.
   *
   * @throws IOException only if reading {@code source} fails
   */
  public static Metadata readMetadata(MediaSource source, FileType type) throws IOException {
    MetadataBlocks blocks = new MetadataBlocks(new Metadata());
    try {
      switch (type) {
        case Jpeg -> blocks.addJpeg(source);
        case Raf ->
            blocks.addJpeg(
                source.slice(source.readLatin1(0, RAF_HEADER_BYTES).indexOf(JPEG_SIGNATURE)));
        case Tiff, Dng, Arw, Cr2, Nef, Orf, Rw2, GoPro, Kdc, ThreeFR, Pef, Srw ->
            blocks.addExif(source);
        case Png -> PngMetadata.addBlocks(source, blocks);
        case Heif, Avif -> BoxMetadata.addHeifBlocks(source, blocks);
        case Crx -> BoxMetadata.addCr3Blocks(source, blocks);
        case WebP -> addWebpBlocks(source, blocks);
        case Psd -> addPsdBlocks(source, blocks);
        case Gif, Eps ->
            blocks.addXmp(
                MediaSource.of(
                    findXmpPacket(source.readLatin1(0, MAX_BLOCK_BYTES)).getBytes(ISO_8859_1)));
        default -> {}
      }
    } catch (IOException | RuntimeException | StackOverflowError _) {
      // The parsers recurse once per nested element or block, which a file can nest without limit.
    }
    source.rethrowReadFailure();
    return blocks.getMetadata();
  }

  /** Returns the first XMP packet in {@code text}; empty if it exceeds {@link #MAX_BLOCK_BYTES}. */
  public static String findXmpPacket(String text) {
    int start = text.indexOf(XMP_START);
    int end = text.indexOf(XMP_END, start);
    return start < 0 || end < 0 || end - start > MAX_BLOCK_BYTES
        ? ""
        : text.substring(start, end + XMP_END.length());
  }

  /** Returns {@code text} without its first XMP packet, which may lack its end. */
  public static String removeXmpPacket(String text) {
    int start = text.indexOf(XMP_START);
    int end = text.indexOf(XMP_END, start);
    return start < 0 ? text : text.substring(0, start) + (end < 0 ? "" : text.substring(end));
  }

  /** Returns the segments of {@code jpeg} that have one of {@code types}. */
  public static JpegSegmentData readJpegSegments(MediaSource jpeg, JpegSegmentType... types)
      throws IOException, JpegProcessingException {
    StreamReader reader =
        new StreamReader(new MediaInputStream(jpeg)) {
          private int segmentCount;

          @Override
          public byte[] getBytes(int byteCount) throws IOException {
            if (++segmentCount > MAX_SEGMENT_COUNT) {
              throw new IOException("the metadata exceeds " + MAX_SEGMENT_COUNT + " segments");
            }
            return super.getBytes(byteCount);
          }
        };
    return JpegSegmentReader.readSegments(reader, List.of(types));
  }

  private static void addWebpBlocks(MediaSource source, MetadataBlocks blocks) throws IOException {
    long position = RIFF_HEADER_BYTES;
    for (int count = 0; count < MAX_SEGMENT_COUNT && position < source.getSize(); count++) {
      String type = source.readLatin1(position, Integer.BYTES);
      long length =
          Long.reverseBytes(source.readUnsignedInt(position + Integer.BYTES)) >>> Integer.SIZE;
      long start = position + Long.BYTES;
      switch (type) {
        case "EXIF" -> blocks.addExif(source.slice(start, start + length));
        case "XMP " -> blocks.addXmp(source.slice(start, start + length));
        default -> {}
      }
      position = start + length + length % 2;
    }
  }

  /** The colour data and then the resources follow the header, each after its length. */
  private static void addPsdBlocks(MediaSource source, MetadataBlocks blocks) throws IOException {
    long start = PSD_HEADER_BYTES + source.readUnsignedInt(PSD_HEADER_BYTES) + 2 * Integer.BYTES;
    blocks.addPhotoshopResources(
        source.slice(start, start + source.readUnsignedInt(start - Integer.BYTES)));
  }
}
