package hometree.scan.ignore;

import hometree.tree.column.Names;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Derives the patterns that a line of an ignore file may have been meant as.
 *
 * @param directoryNames the folded absolute path of the file's directory
 * @param knownPaths the same for each other mount point that its volume has had
 * @param isHome whether that is a home directory or a copy of one
 * @param hasEntry whether it has an entry at a given relative path
 */
public record LineCorrector(
    List<String> directoryNames,
    List<List<String>> knownPaths,
    boolean isHome,
    Predicate<String> hasEntry) {
  private static final int MAX_CORRECTIONS = 64;
  private static final String HOME_VARIABLE = "~[a-z0-9]*|\\$HOME|\\$\\{HOME}|%USERPROFILE%";
  private static final Pattern OUTSIDE_PREFIX =
      Pattern.compile("(?i)!?(" + HOME_VARIABLE + "|\\.\\.|[a-z]:|\\$\\{?\\w+}?|%\\w+%)[/\\\\].");
  private static final Pattern HOME_PREFIX =
      Pattern.compile("(?i)(" + HOME_VARIABLE + "|([a-z]:)?/(home|Users)/[^/*]+)/");
  private static final Pattern MOUNT_PREFIX =
      Pattern.compile(
          "(?i)([a-z]:|/(mnt|srv|Volumes|volume\\d+|(Devices|(run/)?media)/[^/*]+)/[^/*]+)/");

  /** Unix roots such as "/share" are lowercase; "/Old laptop/" starts an anchored pattern. */
  private static final Pattern ROOT_PREFIX = Pattern.compile("/[a-z][a-z0-9_-]*/");

  private static final Pattern WINDOWS_SEPARATOR =
      Pattern.compile("(?U)\\\\(?=[\\w.]|$)|(?<=\\w{3})\\\\(?=\\*)");
  private static final Pattern BRACES = Pattern.compile("([^{]*)\\{([^{},]*,[^{}]*)}(.*)");

  /** A list marker, or the flags of Syncthing's ignore files. "* 2" names numbered copies. */
  private static final Pattern LIST_PREFIX =
      Pattern.compile("(?U)^(([^\\p{Alnum}\\\\]+|\\d+[.)]) (?![\\d(])|[-•] |(\\(\\?[id]\\))+)");

  private static final Pattern QUOTED_NAME =
      Pattern.compile("(?<![^/])[\"'“‘]([^/]+)[\"'”’](?![^/])");

  /** Removes what people do not see or mean as part of a name: invisible characters and quotes. */
  static String normalizeLine(String line) {
    String visible = line.replaceAll("\\p{Cf}", "").replaceAll("\\h", " ");
    return IgnoreFile.removeTrailingSpaces(visible)
        .replaceFirst("^ *(!?) *", "$1")
        .replaceFirst("^(!?)[\"'`“„‘](.+)[\"'`”“’]$", "$1$2")
        .replaceFirst("^(!?)(\\.|file://)/", "$1/")
        .replaceAll("//+", "/");
  }

  /** Returns whether {@code line} starts with a variable, a drive letter or "..". */
  static boolean startsOutside(String line) {
    return OUTSIDE_PREFIX.matcher(line).lookingAt();
  }

  /** Returns the other readings of a normalized {@code line}, combined ones included. */
  List<String> listCorrections(String line) {
    if (line.startsWith("#")) {
      return line.matches("#\\p{L}\\S*") ? List.of("\\" + line) : List.of();
    }
    String sign = line.startsWith("!") ? "!" : "";
    Set<String> readings = new LinkedHashSet<>(List.of(line.substring(sign.length())));
    List<Function<String, List<String>>> steps =
        List.of(
            text -> List.of(text.replaceFirst(" (#|/ ).*", "")),
            text -> List.of(LIST_PREFIX.matcher(text).replaceFirst("")),
            text -> List.of(QUOTED_NAME.matcher(text).replaceAll("$1")),
            text -> List.of(text.replaceAll(" [>›▸] ", "/").replaceFirst("/\\*\\.\\*$", "/*")),
            LineCorrector::decodePercentEscapes,
            text -> List.of(text.replaceFirst("^\\^?\\.\\*\\\\(\\.\\w+)\\$?$", "*$1")),
            LineCorrector::expandBraces,
            this::splitItems,
            text -> List.of(WINDOWS_SEPARATOR.matcher(text).replaceAll("/")),
            text -> knownPaths.stream().map(path -> removeDirectory(text, path)).toList(),
            this::listRelativePaths,
            text -> List.of(text.replaceAll("(?<!\\\\)[\\[\\]]", "\\\\$0")));
    for (Function<String, List<String>> step : steps) {
      for (String reading : List.copyOf(readings)) {
        step.apply(reading).stream()
            .limit(MAX_CORRECTIONS - readings.size())
            .map(LineCorrector::normalizeLine)
            .filter(
                text -> !text.startsWith("!") && text.chars().anyMatch(Character::isLetterOrDigit))
            .forEach(readings::add);
      }
    }
    return readings.stream().skip(1).map(text -> sign + text).toList();
  }

  /** Anchors an absolute path that is inside the file's directory; returns other lines as is. */
  String removeDirectory(String line) {
    return removeDirectory(line, directoryNames);
  }

  private static String removeDirectory(String line, List<String> directoryNames) {
    String sign = line.startsWith("!") ? "!" : "";
    List<String> names = List.of(line.substring(sign.length()).split("/", -1));
    int end = directoryNames.size() + 1;
    boolean isInside =
        names.size() > end
            && names.getFirst().isEmpty()
            && names.subList(1, end).stream().map(Names::foldText).toList().equals(directoryNames);
    return isInside ? sign + joinSuffix(names, end) : line;
  }

  private static List<String> decodePercentEscapes(String text) {
    try {
      return List.of(URLDecoder.decode(text.replace("+", "%2B"), StandardCharsets.UTF_8));
    } catch (IllegalArgumentException e) {
      return List.of();
    }
  }

  /** A space separates items only before "*." or if each is an entry, since names have spaces. */
  private List<String> splitItems(String text) {
    List<String> words = List.of(text.split(" ", -1));
    return words.size() > 1 && words.stream().allMatch(hasEntry) && !hasEntry.test(text)
        ? words
        : List.of(text.split("(?<!^\\*)[,;|]| (?=\\*\\.)", -1));
  }

  private static List<String> expandBraces(String text) {
    Matcher braces = BRACES.matcher(text);
    return !braces.matches()
        ? List.of()
        : Arrays.stream(braces.group(2).split(",", -1))
            .map(choice -> braces.group(1) + choice.strip() + braces.group(3))
            .toList();
  }

  /**
   * Returns what a path from outside the file's directory can name in it. The directory may be a
   * backup under another name, so any suffix of an absolute path is a candidate.
   */
  private List<String> listRelativePaths(String text) {
    List<String> names = List.of(text.replaceFirst("^/", "").split("/", -1));
    if (names.size() < 2 || directoryNames.isEmpty()) {
      return List.of();
    }
    Matcher home = HOME_PREFIX.matcher(text);
    List<String> foldedNames = names.stream().map(Names::foldText).toList();
    boolean isAbsolute =
        home.lookingAt()
            || MOUNT_PREFIX.matcher(text).lookingAt()
            || (directoryNames.size() > 1
                && foldedNames.subList(0, 2).equals(directoryNames.subList(0, 2)));
    // A drive that is mounted below /media can have a directory "media" too.
    if (hasEntry.test(String.join("/", names.subList(0, isAbsolute ? 2 : 1)))) {
      return List.of();
    }
    if (home.lookingAt() && isHome) {
      return List.of("/" + text.substring(home.end()));
    }
    int ownIndex = foldedNames.subList(0, names.size() - 1).indexOf(directoryNames.getLast());
    if ((isAbsolute || ROOT_PREFIX.matcher(text).lookingAt()) ? ownIndex >= 0 : ownIndex == 0) {
      return List.of(joinSuffix(names, ownIndex + 1));
    }
    List<String> suffixes = new ArrayList<>();
    for (int start = 1; isAbsolute && start < Math.min(names.size(), MAX_CORRECTIONS); start++) {
      suffixes.add(joinSuffix(names, start));
    }
    return suffixes;
  }

  private static String joinSuffix(List<String> names, int start) {
    return "/" + String.join("/", names.subList(start, names.size()));
  }
}
