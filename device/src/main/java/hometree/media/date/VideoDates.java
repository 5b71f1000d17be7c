package hometree.media.date;

import static hometree.media.date.Evidence.CONTAINER_TIME;
import static hometree.media.date.Evidence.ORIGINAL_TIME;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import hometree.media.MediaSource;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the dates of AVI, AVCHD, Matroska and ASF videos, which metadata-extractor does not. */
final class VideoDates {
  private static final int HEADER_BYTES = 64 << 10;

  /** The start of an AVI, Matroska or ASF file, or of a transport stream's first packet. */
  private static final Pattern SIGNATURE =
      Pattern.compile("RIFF|\\x1a\\x45|\\x30\\x26|(?:.{4})?\\x47", Pattern.DOTALL);

  private static final Pattern TEXT_DATE =
      Pattern.compile(
          "(?:19|20)\\d\\d[-:/][ \\d]\\d[-:/][ \\d]\\d[T /]{1,2}\\d\\d:\\d\\d(?::[\\d.]{2,12})?Z?"
              + "|[A-Za-z]{3} [A-Za-z]{3} [ \\d]?\\d \\d\\d:\\d\\d:\\d\\d \\d{4}");

  /** The tags 0x18 and 0x19 of a camcorder's H.264 user data: a zone, then 7 BCD bytes. */
  private static final Pattern AVCHD_DATE =
      Pattern.compile("MDPM.(?:.{5}){0,8}?\\x18.(.{3})\\x19(.{4})", Pattern.DOTALL);

  /** The element DateUTC, in nanoseconds since 2001. */
  private static final Pattern MATROSKA_DATE =
      Pattern.compile("\\x1a\\x45\\xdf\\xa3.{0,8192}?\\x44\\x61\\x88(.{8})", Pattern.DOTALL);

  /** The creation date of the File Properties object, in 100 ns since 1601, little-endian. */
  private static final Pattern ASF_DATE =
      Pattern.compile("\\x30\\x26\\xb2\\x75.*?\\xa1\\xdc\\xab\\x8c.{44}(.{8})", Pattern.DOTALL);

  private static final long MATROSKA_EPOCH_SECONDS =
      Instant.parse("2001-01-01T00:00:00Z").getEpochSecond();
  private static final long ASF_EPOCH_SECONDS =
      Instant.parse("1601-01-01T00:00:00Z").getEpochSecond();

  private static final int PACKET_BYTES = 188;
  private static final int PACKET_HEADER_BYTES = 4;
  private static final char PACKET_SYNC_BYTE = 0x47;
  private static final int ADAPTATION_FIELD_FLAG = 0x20;

  private VideoDates() {}

  static void collectDates(MediaSource source, DateCollector dates) throws IOException {
    if (!SIGNATURE.matcher(source.readLatin1(0, Long.BYTES)).lookingAt()) {
      return;
    }
    String header = source.readLatin1(0, HEADER_BYTES);
    if (header.startsWith("RIFF")) {
      collectTextDates(FreeTextTags.eraseRiffTags(header), dates);
    }
    long nanos = readLong(MATROSKA_DATE, header);
    if (nanos != 0) {
      dates.addUtcTime(CONTAINER_TIME, MATROSKA_EPOCH_SECONDS + nanos / 1_000_000_000);
    }
    long ticks = Long.reverseBytes(readLong(ASF_DATE, header));
    dates.addUtcTime(CONTAINER_TIME, ASF_EPOCH_SECONDS + ticks / 10_000_000);
    // H.264 inserts the byte 3 after two zero bytes.
    Matcher avchd = AVCHD_DATE.matcher(joinPacketPayloads(header).replace("\0\0\3", "\0\0"));
    if (avchd.find()) {
      byte[] digits = (avchd.group(1) + avchd.group(2)).getBytes(ISO_8859_1);
      dates.addText(
          ORIGINAL_TIME, HexFormat.ofDelimiter(":").formatHex(digits).replaceFirst(":", ""));
    }
  }

  /** Adds the dates that a camera wrote as text anywhere in {@code header}. */
  static void collectTextDates(String header, DateCollector dates) {
    Matcher match = TEXT_DATE.matcher(header);
    while (dates.accepts(ORIGINAL_TIME) && match.find()) {
      dates.addText(match.group().endsWith("Z") ? CONTAINER_TIME : ORIGINAL_TIME, match.group());
    }
  }

  /** Returns the 8 bytes that {@code pattern} captures at the start of {@code header}, or 0. */
  private static long readLong(Pattern pattern, String header) {
    Matcher match = pattern.matcher(header);
    return match.lookingAt() ? ByteBuffer.wrap(match.group(1).getBytes(ISO_8859_1)).getLong() : 0;
  }

  /** Returns the payloads of an MPEG transport stream; empty for any other format. */
  private static String joinPacketPayloads(String header) {
    // AVCHD puts a timestamp before each packet.
    int prefixBytes = header.indexOf(PACKET_SYNC_BYTE, Integer.BYTES) == Integer.BYTES ? 4 : 0;
    StringBuilder payloads = new StringBuilder();
    for (int start = prefixBytes;
        start + PACKET_BYTES <= header.length() && header.charAt(start) == PACKET_SYNC_BYTE;
        start += prefixBytes + PACKET_BYTES) {
      int offset = PACKET_HEADER_BYTES;
      if ((header.charAt(start + offset - 1) & ADAPTATION_FIELD_FLAG) != 0) {
        offset += 1 + header.charAt(start + offset);
      }
      payloads.append(header, start + Math.min(offset, PACKET_BYTES), start + PACKET_BYTES);
    }
    return payloads.toString();
  }
}
