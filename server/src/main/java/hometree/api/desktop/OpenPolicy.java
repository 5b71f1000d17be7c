package hometree.api.desktop;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.tree.column.Kind;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Decides which files may be given to the desktop, which runs a program, script, installer or
 * shortcut instead of showing it. Only listed extensions pass, because no list of the others ends.
 */
final class OpenPolicy {
  /** These can hold scripts, or announce macros. */
  private static final Set<String> ACTIVE_EXTENSIONS = Set.of("svg", "docm", "xlsm");

  private static final Set<String> PASSIVE_EXTENSIONS =
      Stream.concat(
              Stream.of(Kind.PHOTO, Kind.VIDEO, Kind.AUDIO, Kind.DOCUMENT).map(Kind::getExtensions),
              Stream.of(
                  List.of("zip", "7z", "rar", "tar", "tgz", "log", "ics", "vcf", "srt", "gpx")))
          .flatMap(List::stream)
          .filter(extension -> !ACTIVE_EXTENSIONS.contains(extension))
          .collect(Collectors.toUnmodifiableSet());

  private static final int PREFIX_BYTES = 4096;

  /** A script, ELF, Mach-O or a Java class, a DOS or Windows program, and a desktop entry. */
  private static final Pattern EXECUTABLE_CONTENT =
      Pattern.compile(
          "\\A(?:#!|\\x7fELF|[\\xce\\xcf]\\xfa\\xed\\xfe|\\xca\\xfe\\xba\\xbe|MZ(?s:.{0,62})\\x00)"
              + "|(?m:^(?:\\xef\\xbb\\xbf)?[ \\t]*\\[(?:KDE )?Desktop Entry\\])");

  private OpenPolicy() {}

  /** Throws unless the extension of the on-disk {@code name} is that of a passive format. */
  static void requirePassiveName(String name) {
    int dotIndex = name.lastIndexOf('.');
    if (dotIndex <= 0
        || !PASSIVE_EXTENSIONS.contains(name.substring(dotIndex + 1).toLowerCase(Locale.ROOT))) {
      throw createRefusal(name, "opening a file of this type could run it");
    }
  }

  /** Throws if {@code file} starts like a program, because some desktops go by the content. */
  static void requirePassiveContent(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      if (EXECUTABLE_CONTENT
          .matcher(new String(input.readNBytes(PREFIX_BYTES), ISO_8859_1))
          .find()) {
        throw createRefusal(file.getFileName().toString(), "its content is that of a program");
      }
    }
  }

  private static HometreeException createRefusal(String name, String reason) {
    return new HometreeException(
        ErrorCode.FORBIDDEN,
        "hometree does not open \"%s\", because %s: show it in its folder or download it instead"
            .formatted(name, reason));
  }
}
