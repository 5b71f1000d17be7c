package hometree.media.date;

import static hometree.media.date.Evidence.OTHER_SIDECAR;
import static hometree.media.date.Evidence.XMP_SIDECAR;

import com.drew.imaging.FileType;
import com.drew.metadata.exif.ExifSubIFDDirectory;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.filter.FilteringParserDelegate;
import com.fasterxml.jackson.core.filter.JsonPointerBasedFilter;
import com.fasterxml.jackson.core.filter.TokenFilter;
import hometree.media.MediaMetadata;
import hometree.media.MediaSource;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Names and reads the files that hold the metadata of a photo or video in the same directory. */
public final class Sidecars {
  /** A reader needs no more than this prefix of a sidecar. */
  public static final int MAX_BYTES = 1 << 20;

  /** Google Takeout truncates a name to this length before it appends ".json". */
  private static final int TAKEOUT_NAME_LENGTH = 46;

  /** Takeout describes {@code a-edited(1).jpg} in {@code a.jpg(1).json}. */
  private static final Pattern TAKEOUT_MEDIA_NAME =
      Pattern.compile("(.*?)(?:-edited)?(\\(\\d+\\))?(\\.[^.]*)", Pattern.DOTALL);

  private static final Pattern TAKEOUT_SIDECAR_NAME =
      Pattern.compile(
          "(?:.*\\.\\w{3,4}(?:\\.supplemental-metadata)?|.{%d})(?:\\(\\d+\\))?\\.json"
              .formatted(TAKEOUT_NAME_LENGTH));

  private static final JsonFactory JSON = new JsonFactory();

  private Sidecars() {}

  /** Returns whether {@link #listNames} can contain {@code name}. */
  public static boolean isSidecarName(String name) {
    return hasExtension(name, ".xmp")
        || hasExtension(name, ".thm")
        || (name.endsWith(".json") && TAKEOUT_SIDECAR_NAME.matcher(name).matches());
  }

  /** Returns the names that a sidecar of {@code mediaName} can have, the most specific first. */
  public static Set<String> listNames(String mediaName) {
    Set<String> names = new LinkedHashSet<>();
    Matcher takeout = TAKEOUT_MEDIA_NAME.matcher(mediaName);
    if (takeout.matches()) {
      String stem = mediaName.substring(0, takeout.start(3));
      names.addAll(List.of(mediaName + ".xmp", stem + ".xmp", stem + ".XMP"));
      for (String suffix : List.of("", ".supplemental-metadata")) {
        // Without its counter, a truncated name is that of the first photo's sidecar.
        if (takeout.start(2) < TAKEOUT_NAME_LENGTH) {
          names.add(createTakeoutName(mediaName + suffix, ""));
        }
        names.add(
            createTakeoutName(
                takeout.group(1) + takeout.group(3) + suffix,
                Objects.toString(takeout.group(2), "")));
      }
      names.addAll(List.of(stem + ".THM", stem + ".thm"));
    }
    return names;
  }

  /** Returns the best evidence that the sidecar {@code name} can hold. */
  static Evidence getEvidence(String name) {
    return hasExtension(name, ".xmp") ? XMP_SIDECAR : OTHER_SIDECAR;
  }

  static void collectDates(String name, byte[] sidecar, DateCollector dates) throws IOException {
    if (hasExtension(name, ".xmp")) {
      ImageDates.collectXmpDates(sidecar, XMP_SIDECAR, OTHER_SIDECAR, dates);
    } else if (hasExtension(name, ".thm")) {
      for (ExifSubIFDDirectory exif :
          MediaMetadata.readMetadata(MediaSource.of(sidecar), FileType.Jpeg)
              .getDirectoriesOfType(ExifSubIFDDirectory.class)) {
        dates.addText(OTHER_SIDECAR, exif.getString(ExifSubIFDDirectory.TAG_DATETIME_ORIGINAL));
      }
    } else {
      try (JsonParser parser =
          new FilteringParserDelegate(
              JSON.createParser(sidecar),
              new JsonPointerBasedFilter("/photoTakenTime/timestamp"),
              TokenFilter.Inclusion.ONLY_INCLUDE_ALL,
              false)) {
        if (parser.nextToken() != null) {
          dates.addUtcTime(OTHER_SIDECAR, parser.getValueAsLong());
        }
      }
    }
  }

  private static String createTakeoutName(String base, String counter) {
    return base.substring(0, Math.min(base.length(), TAKEOUT_NAME_LENGTH)) + counter + ".json";
  }

  private static boolean hasExtension(String name, String extension) {
    return name.regionMatches(
        true, name.length() - extension.length(), extension, 0, extension.length());
  }
}
