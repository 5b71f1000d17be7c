package hometree.scan.ignore;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A wildcard pattern over a path, as in git. A match takes at most the product of both lengths,
 * whereas a regular expression with many stars can backtrack for hours. Immutable.
 */
final class Glob {
  private static final Map<String, String> POSIX_CLASSES =
      Map.ofEntries(
          Map.entry("alnum", "Alnum"),
          Map.entry("alpha", "Alpha"),
          Map.entry("blank", "Blank"),
          Map.entry("cntrl", "Cntrl"),
          Map.entry("digit", "Digit"),
          Map.entry("graph", "Graph"),
          Map.entry("lower", "Alpha"),
          Map.entry("print", "Print"),
          Map.entry("punct", "Punct"),
          Map.entry("space", "Space"),
          Map.entry("upper", "Alpha"),
          Map.entry("xdigit", "XDigit"));

  private sealed interface Element {}

  private record Star() implements Element {}

  private record Literal(int codePoint) implements Element {}

  private record CharacterClass(IntPredicate members) implements Element {}

  /** The pattern of one name or, if {@code isRecursive}, of any number of names. */
  private record Segment(List<Element> elements, boolean isRecursive) {
    boolean matches(String name) {
      return matchesSequence(
          elements.size(),
          name.codePointCount(0, name.length()),
          index -> elements.get(index) instanceof Star,
          (index, position) ->
              matchesElement(elements.get(index), name.codePointAt(findOffset(name, position))));
    }
  }

  private interface PairPredicate {
    boolean test(int patternIndex, int subjectIndex);
  }

  private final List<Segment> segments = new ArrayList<>();

  /** A text that the last name of every match contains. */
  private final String requiredText;

  /**
   * Parses {@code text}, whose names are separated by "/".
   *
   * @throws IllegalArgumentException with the cause if {@code text} can match nothing
   */
  Glob(String text) {
    int[] codePoints = text.codePoints().toArray();
    List<Element> elements = new ArrayList<>();
    int index = 0;
    while (index < codePoints.length) {
      int codePoint = codePoints[index++];
      switch (codePoint) {
        case '/' -> addSegment(elements);
        case '*' -> elements.add(new Star());
        case '?' -> elements.add(new CharacterClass(_ -> true));
        case '[' -> index = parseClass(codePoints, index, elements);
        case '\\' -> {
          if (index == codePoints.length) {
            throw new IllegalArgumentException("it ends with \"\\\"");
          }
          if (codePoints[index] != '/') {
            elements.add(new Literal(codePoints[index++]));
          }
        }
        default -> elements.add(new Literal(codePoint));
      }
    }
    addSegment(elements);
    if (segments.getLast().isRecursive()) {
      // A final "**" matches what is inside a directory, and not the directory itself.
      segments.add(new Segment(List.of(new Star()), false));
    }
    requiredText = findLongestLiteral(segments.getLast().elements());
  }

  private static String findLongestLiteral(List<Element> elements) {
    String longest = "";
    StringBuilder run = new StringBuilder();
    for (Element element : elements) {
      if (element instanceof Literal literal) {
        longest =
            run.appendCodePoint(literal.codePoint()).length() > longest.length()
                ? run.toString()
                : longest;
      } else {
        run.setLength(0);
      }
    }
    return longest;
  }

  boolean matches(List<String> names) {
    String name = names.getLast();
    return name.contains(requiredText)
        && (name.isEmpty() || acceptsFirst(name.codePointAt(0)))
        && segments.getLast().matches(name)
        && matchesSequence(
            segments.size() - 1,
            names.size() - 1,
            index -> segments.get(index).isRecursive(),
            (index, position) -> segments.get(index).matches(names.get(position)));
  }

  /** Returns the last name of the pattern, or null if that has a wildcard. */
  @Nullable String findLiteralName() {
    StringBuilder name = new StringBuilder();
    for (Element element : segments.getLast().elements()) {
      if (!(element instanceof Literal literal)) {
        return null;
      }
      name.appendCodePoint(literal.codePoint());
    }
    return name.toString();
  }

  /** Returns whether the last name of a matching path can start with {@code codePoint}. */
  boolean acceptsFirst(int codePoint) {
    return matchesElement(segments.getLast().elements().getFirst(), codePoint);
  }

  /**
   * Returns whether {@code codePoint} can be the second one in the last name of a matching path.
   */
  boolean acceptsSecond(int codePoint) {
    List<Element> elements = segments.getLast().elements();
    return elements.getFirst() instanceof Star
        || (elements.size() > 1 && matchesElement(elements.get(1), codePoint));
  }

  /** Returns whether a matching path can end with {@code codePoint}. */
  boolean acceptsLast(int codePoint) {
    return matchesElement(segments.getLast().elements().getLast(), codePoint);
  }

  private void addSegment(List<Element> elements) {
    if (elements.isEmpty()) {
      throw new IllegalArgumentException("it has an empty name");
    }
    boolean isRecursive = elements.size() > 1 && elements.stream().allMatch(Star.class::isInstance);
    segments.add(new Segment(List.copyOf(elements), isRecursive));
    elements.clear();
  }

  /** Adds the class whose "[" precedes {@code start}, and returns the index after its "]". */
  private static int parseClass(int[] text, int start, List<Element> elements) {
    boolean isNegated = start < text.length && (text[start] == '!' || text[start] == '^');
    int first = isNegated ? start + 1 : start;
    List<IntPredicate> members = new ArrayList<>();
    int rangeStart = -1;
    int index = first;
    while (readClassCharacter(text, index) != ']' || index == first) {
      int posixEnd = findPosixClassEnd(text, index);
      if (posixEnd >= 0) {
        members.add(parsePosixClass(new String(text, index + 2, posixEnd - index - 3)));
        rangeStart = -1;
        index = posixEnd + 1;
        continue;
      }
      boolean isRange =
          text[index] == '-' && rangeStart >= 0 && readClassCharacter(text, index + 1) != ']';
      index += isRange ? 1 : 0;
      index += text[index] == '\\' ? 1 : 0;
      int high = readClassCharacter(text, index++);
      int low = isRange ? rangeStart : high;
      members.add(codePoint -> low <= codePoint && codePoint <= high);
      rangeStart = isRange ? -1 : high;
    }
    elements.add(
        new CharacterClass(
            codePoint -> members.stream().anyMatch(member -> member.test(codePoint)) != isNegated));
    return index + 1;
  }

  private static int readClassCharacter(int[] text, int index) {
    if (index >= text.length) {
      throw new IllegalArgumentException("\"[\" has no \"]\"; write \"\\[\" for the character");
    }
    return text[index];
  }

  /** Returns the index of the "]" of a "[:name:]" at {@code start}, or -1. */
  private static int findPosixClassEnd(int[] text, int start) {
    if (text[start] != '[' || readClassCharacter(text, start + 1) != ':') {
      return -1;
    }
    int end = start + 2;
    while (readClassCharacter(text, end) != ']') {
      end++;
    }
    return end > start + 2 && text[end - 1] == ':' ? end : -1;
  }

  private static IntPredicate parsePosixClass(String name) {
    if (!POSIX_CLASSES.containsKey(name)) {
      throw new IllegalArgumentException("\"[:" + name + ":]\" is not a character class");
    }
    Pattern members = Pattern.compile("\\p{" + POSIX_CLASSES.get(name) + "}");
    return codePoint -> members.matcher(Character.toString(codePoint)).matches();
  }

  /** Counting takes constant time in a Latin-1 string, and finding an offset does not. */
  private static int findOffset(String name, int codePointIndex) {
    return name.codePointCount(0, name.length()) == name.length()
        ? codePointIndex
        : name.offsetByCodePoints(0, codePointIndex);
  }

  private static boolean matchesElement(Element element, int codePoint) {
    if (element instanceof Literal literal) {
      return literal.codePoint() == codePoint;
    }
    return !(element instanceof CharacterClass set) || set.members().test(codePoint);
  }

  /** Only the latest star is ever extended, because it can absorb what an earlier one could. */
  private static boolean matchesSequence(
      int patternLength, int subjectLength, IntPredicate isStar, PairPredicate isMatch) {
    int patternIndex = 0;
    int subjectIndex = 0;
    int starIndex = -1;
    int starEnd = 0;
    while (subjectIndex < subjectLength) {
      if (patternIndex < patternLength && isStar.test(patternIndex)) {
        starIndex = patternIndex++;
        starEnd = subjectIndex;
      } else if (patternIndex < patternLength && isMatch.test(patternIndex, subjectIndex)) {
        patternIndex++;
        subjectIndex++;
      } else if (starIndex >= 0) {
        patternIndex = starIndex + 1;
        subjectIndex = ++starEnd;
      } else {
        return false;
      }
    }
    while (patternIndex < patternLength && isStar.test(patternIndex)) {
      patternIndex++;
    }
    return patternIndex == patternLength;
  }
}
