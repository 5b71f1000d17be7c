package hometree.scan.ignore;

import hometree.scan.disk.FileName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Patterns of which the last match decides, indexed by their last names. Immutable. */
public final class PatternList {
  private static final int ASCII_SIZE = 128;

  private final List<IgnorePattern> patterns;
  private final Map<String, List<IgnorePattern>> literalPatterns = new HashMap<>();
  private final List<IgnorePattern> wildcardPatterns = new ArrayList<>();

  /** By ASCII character: those of {@link #wildcardPatterns} whose matches can end with it. */
  private final List<List<IgnorePattern>> wildcardsByLastCharacter =
      Stream.<List<IgnorePattern>>generate(ArrayList::new).limit(ASCII_SIZE).toList();

  /**
   * By a file name's first two characters, a bit for each last character that may match. Characters
   * count modulo 32, which also ignores their case.
   */
  private final int[] lastCharacterMasks = new int[Integer.SIZE * Integer.SIZE];

  /** Takes {@code patterns} in the order of their line numbers. */
  PatternList(List<IgnorePattern> patterns) {
    this.patterns = patterns;
    for (IgnorePattern pattern : patterns) {
      String name = pattern.glob().findLiteralName();
      if (name == null) {
        wildcardPatterns.add(pattern);
        for (int character = 0; character < ASCII_SIZE; character++) {
          if (pattern.glob().acceptsLast(character)) {
            wildcardsByLastCharacter.get(character).add(pattern);
          }
        }
      } else {
        literalPatterns.computeIfAbsent(name, _ -> new ArrayList<>()).add(pattern);
      }
      if (!pattern.isDirectoryOnly()) {
        addToMasks(pattern.glob());
      }
    }
  }

  /** Parses one well-formed pattern from each line of {@code text}. */
  static PatternList parse(String text) {
    List<IgnorePattern> patterns = new ArrayList<>();
    text.lines().forEach(line -> patterns.add(IgnorePattern.parse(patterns.size() + 1, line)));
    return new PatternList(patterns);
  }

  public List<String> listLines() {
    return patterns.stream().map(IgnorePattern::text).toList();
  }

  /** Rules out most ASCII file names without decoding them. */
  public boolean mayMatchFile(FileName name) {
    byte[] bytes = name.bytes();
    int highBits = 0;
    for (byte value : bytes) {
      highBits |= value;
    }
    if (highBits < 0 || bytes.length < 2) {
      return !patterns.isEmpty();
    }
    int mask = lastCharacterMasks[bytes[0] % Integer.SIZE * Integer.SIZE + bytes[1] % Integer.SIZE];
    return (mask & (1 << bytes[bytes.length - 1])) != 0;
  }

  /** Returns whether the last pattern that matches {@code foldedNames} is not negated. */
  public boolean ignoresPath(List<String> foldedNames, boolean isDirectory) {
    IgnorePattern match = findLastMatch(foldedNames, isDirectory);
    return match != null && !match.isNegated();
  }

  @Nullable IgnorePattern findLastMatch(List<String> foldedNames, boolean isDirectory) {
    String name = foldedNames.getLast();
    int last = name.isEmpty() ? ASCII_SIZE : name.charAt(name.length() - 1);
    IgnorePattern literal =
        findLastMatch(literalPatterns.getOrDefault(name, List.of()), foldedNames, isDirectory);
    IgnorePattern wildcard =
        findLastMatch(
            last < ASCII_SIZE ? wildcardsByLastCharacter.get(last) : wildcardPatterns,
            foldedNames,
            isDirectory);
    return literal == null || (wildcard != null && wildcard.lineNumber() > literal.lineNumber())
        ? wildcard
        : literal;
  }

  private static @Nullable IgnorePattern findLastMatch(
      List<IgnorePattern> candidates, List<String> foldedNames, boolean isDirectory) {
    for (int i = candidates.size() - 1; i >= 0; i--) {
      if (candidates.get(i).matches(foldedNames, isDirectory)) {
        return candidates.get(i);
      }
    }
    return null;
  }

  private void addToMasks(Glob glob) {
    int firstMask = computeMask(glob::acceptsFirst);
    int secondMask = computeMask(glob::acceptsSecond);
    int lastMask = computeMask(glob::acceptsLast);
    for (int index = 0; index < lastCharacterMasks.length; index++) {
      if (((firstMask >> (index / Integer.SIZE)) & (secondMask >> (index % Integer.SIZE)) & 1)
          != 0) {
        lastCharacterMasks[index] |= lastMask;
      }
    }
  }

  private static int computeMask(IntPredicate isAccepted) {
    int mask = 0;
    for (int character = 0; character < ASCII_SIZE; character++) {
      mask |= isAccepted.test(character) ? 1 << character : 0;
    }
    return mask;
  }
}
