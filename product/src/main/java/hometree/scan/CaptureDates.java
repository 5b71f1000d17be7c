package hometree.scan;

import hometree.model.Body;
import hometree.scan.disk.FileName;
import hometree.scan.disk.VolumeFileSystem.OpenFile;
import hometree.tree.column.Names;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Set;

/**
 * Reads the date that a camera wrote into a photo or video, as written: neither this device's time
 * zone nor an offset in the file changes it.
 */
final class CaptureDates {
  private static final Set<String> MEDIA_EXTENSIONS =
      Set.of(
          "jpg", "jpeg", "jpe", "heic", "heif", "avif", "png", "tif", "tiff", "dng", "cr2", "cr3",
          "nef", "nrw", "arw", "orf", "rw2", "raf", "pef", "srw", "mp4", "m4v", "mov", "3gp");

  /** The layout of a date and time: "0" stands for a digit, and the others for separators. */
  private static final String DATE_TIME_LAYOUT = "0000-00-00T00:00:00";

  /** An unset field reads as the year 0, or in a video as the start of 1904 or 1970. */
  private static final int MIN_PHOTO_YEAR = 1826;

  private static final long MIN_VIDEO_SECONDS = 86_400;

  private static final long MAX_VIDEO_SECONDS =
      Instant.parse("9999-12-31T00:00:00Z").getEpochSecond();
  private static final long VIDEO_EPOCH_SECONDS =
      Instant.parse("1904-01-01T00:00:00Z").getEpochSecond();
  private static final String APPLE_DATE_KEY = "com.apple.quicktime.creationdate";

  private CaptureDates() {}

  static boolean isMediaName(FileName name) {
    return MEDIA_EXTENSIONS.contains(Names.getExtension(name.toString()));
  }

  /**
   * Returns the date in the form of {@link Body#takenSeconds}, or {@link Body#NO_DATE} if the file
   * has none or is damaged.
   *
   * @param block a buffer of {@link MediaFile#BLOCK_BYTES} for the reads
   * @throws IOException if the disk fails
   */
  static long readTakenSeconds(OpenFile file, long size, ByteBuffer block) throws IOException {
    try {
      MediaFile media = new MediaFile(file, size, block);
      long exif = media.findExif();
      return exif == MediaFile.NO_POSITION
          ? readVideoDate(media)
          : readExifDate(new ExifDates(media, exif));
    } catch (IndexOutOfBoundsException | BufferUnderflowException | IllegalArgumentException e) {
      // An offset or a length in the file leads outside what it holds.
      return Body.NO_DATE;
    }
  }

  private static long readExifDate(ExifDates dates) throws IOException {
    for (String text : dates.readTexts()) {
      long seconds = parseLocalTime(text);
      if (seconds != Body.NO_DATE) {
        return seconds;
      }
    }
    return Body.NO_DATE;
  }

  /** Apple's cameras add the local time as text; others have only the movie header's time. */
  private static long readVideoDate(MediaFile media) throws IOException {
    ByteBuffer tagBox = media.findMovieBox("meta");
    String tags = tagBox == null ? "" : MediaFile.decode(tagBox);
    long localSeconds = tags.contains(APPLE_DATE_KEY) ? parseLocalTime(tags) : Body.NO_DATE;
    ByteBuffer header = localSeconds == Body.NO_DATE ? media.findMovieBox("mvhd") : null;
    if (header == null) {
      return localSeconds;
    }
    long created =
        header.get(0) == 1 ? header.getLong(4) : Integer.toUnsignedLong(header.getInt(4));
    long seconds = created + VIDEO_EPOCH_SECONDS;
    return seconds < MIN_VIDEO_SECONDS || seconds > MAX_VIDEO_SECONDS ? Body.NO_DATE : seconds;
  }

  /** Returns the first date and time in {@code text}, or {@link Body#NO_DATE}. */
  private static long parseLocalTime(String text) {
    int start = 0;
    while (start + DATE_TIME_LAYOUT.length() <= text.length()) {
      if (hasDateTimeAt(text, start)) {
        return parseDateTimeAt(text, start);
      }
      start++;
    }
    return Body.NO_DATE;
  }

  private static boolean hasDateTimeAt(String text, int start) {
    for (int i = 0; i < DATE_TIME_LAYOUT.length(); i++) {
      char found = text.charAt(start + i);
      boolean isMatch =
          switch (DATE_TIME_LAYOUT.charAt(i)) {
            case '0' -> found >= '0' && found <= '9';
            case '-' -> found == '-' || found == ':' || found == '/';
            case 'T' -> found == 'T' || found == ' ';
            default -> found == ':';
          };
      if (!isMatch) {
        return false;
      }
    }
    return true;
  }

  private static int parseTwoDigits(String text, int start) {
    return (text.charAt(start) - '0') * 10 + text.charAt(start + 1) - '0';
  }

  private static long parseDateTimeAt(String text, int start) {
    try {
      LocalDateTime time =
          LocalDateTime.of(
              parseTwoDigits(text, start) * 100 + parseTwoDigits(text, start + 2),
              parseTwoDigits(text, start + 5),
              parseTwoDigits(text, start + 8),
              parseTwoDigits(text, start + 11),
              parseTwoDigits(text, start + 14),
              parseTwoDigits(text, start + 17));
      return time.getYear() < MIN_PHOTO_YEAR ? Body.NO_DATE : time.toEpochSecond(ZoneOffset.UTC);
    } catch (DateTimeException e) {
      return Body.NO_DATE;
    }
  }
}
