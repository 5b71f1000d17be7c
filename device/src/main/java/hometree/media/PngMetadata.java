package hometree.media;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.drew.imaging.png.PngChunkType;
import com.drew.lang.KeyValuePair;
import com.drew.metadata.StringValue;
import com.drew.metadata.png.PngDirectory;
import java.io.IOException;
import java.io.InputStream;
import java.util.HexFormat;
import java.util.List;
import java.util.zip.InflaterInputStream;

/** Finds the metadata blocks among the chunks of a PNG file. */
final class PngMetadata {
  private static final int SIGNATURE_BYTES = 8;
  private static final int CHUNK_HEADER_BYTES = 8;
  private static final int MAX_CHUNK_COUNT = 1 << 16;
  private static final int MAX_TEXT_HEADER_BYTES = 512;
  private static final int MAX_DATE_BYTES = 256;

  /** Pixel chunks beyond this prefix are skipped over only while no metadata has been found. */
  private static final int PREFIX_BYTES = 256 << 10;

  private PngMetadata() {}

  static void addBlocks(MediaSource png, MetadataBlocks blocks) throws IOException {
    long start = SIGNATURE_BYTES + CHUNK_HEADER_BYTES;
    for (int count = 0;
        count < MAX_CHUNK_COUNT && start < png.getSize() && !blocks.isFull();
        count++) {
      long end = start + png.readUnsignedInt(start - CHUNK_HEADER_BYTES);
      String type = png.readLatin1(start - Integer.BYTES, Integer.BYTES);
      if (type.equals("IEND")
          || (type.equals("IDAT")
              && end > PREFIX_BYTES
              && blocks.getMetadata().getDirectoryCount() > 0)) {
        return;
      }
      try {
        switch (type) {
          case "eXIf" -> blocks.addExif(png.slice(start, end));
          case "tEXt", "zTXt", "iTXt" -> addText(type, png.slice(start, end), blocks);
          default -> {}
        }
      } catch (IOException | IllegalArgumentException e) {
        png.rethrowReadFailure(); // After mere damage, the other chunks still count.
      }
      start = end + Integer.BYTES + CHUNK_HEADER_BYTES;
    }
  }

  private static void addText(String type, MediaSource chunk, MetadataBlocks blocks)
      throws IOException {
    String header = chunk.readLatin1(0, MAX_TEXT_HEADER_BYTES);
    switch (header.substring(0, Math.max(0, header.indexOf(0)))) {
      case "XML:com.adobe.xmp" -> blocks.addXmp(readText(type, header, chunk));
      case "Raw profile type xmp" -> blocks.addXmp(decodeProfile(readText(type, header, chunk)));
      case "Raw profile type exif", "Raw profile type APP1" ->
          blocks.addExif(decodeProfile(readText(type, header, chunk)));
      case "Raw profile type iptc" -> {
        MediaSource profile = decodeProfile(readText(type, header, chunk));
        if (profile.startsWith("8BIM")) {
          blocks.addPhotoshopResources(profile);
        } else {
          blocks.addIptc(profile);
        }
      }
      case "Creation Time" -> {
        byte[] date = readText(type, header, chunk).readBytes(0, MAX_DATE_BYTES);
        PngDirectory directory = new PngDirectory(PngChunkType.tEXt);
        directory.setObject(
            PngDirectory.TAG_TEXTUAL_DATA,
            List.of(new KeyValuePair("Creation Time", new StringValue(date, ISO_8859_1))));
        blocks.getMetadata().addDirectory(directory);
      }
      default -> {}
    }
  }

  /** Returns up to {@link MediaMetadata#MAX_BLOCK_BYTES} of the value of a text chunk. */
  private static MediaSource readText(String type, String header, MediaSource chunk)
      throws IOException {
    int start = header.indexOf(0) + 1;
    boolean isCompressed = type.equals("zTXt");
    if (isCompressed) {
      start++;
    } else if (type.equals("iTXt")) {
      // A flag and a method precede the terminated language and translated keyword.
      isCompressed = chunk.readByte(start) == 1;
      start = header.indexOf(0, header.indexOf(0, start + 2) + 1) + 1;
    }
    InputStream stored = new MediaInputStream(chunk.slice(start));
    try (InputStream input = isCompressed ? new InflaterInputStream(stored) : stored) {
      return MediaSource.of(input.readNBytes(MediaMetadata.MAX_BLOCK_BYTES));
    }
  }

  /** Decodes ImageMagick's form: an empty line, a name, a length, and lines of hex digits. */
  private static MediaSource decodeProfile(MediaSource text) throws IOException {
    String[] lines = text.readLatin1(0, MediaMetadata.MAX_BLOCK_BYTES).split("\n", 4);
    String digits = lines[lines.length - 1].replaceAll("\\s", "");
    return MediaSource.of(HexFormat.of().parseHex(digits, 0, digits.length() & ~1));
  }
}
