package hometree.tree.rule;

import static java.nio.charset.StandardCharsets.UTF_8;

import hometree.tree.column.NameBuffer;
import hometree.tree.column.NameSignatures;
import hometree.tree.column.NameTrigrams;
import hometree.tree.column.Names;
import hometree.tree.column.RowColumns;
import hometree.tree.column.SearchFolding;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A pattern in which {@code *} matches any text, {@code ?} one code point, and a backslash makes
 * the next character literal. Immutable.
 *
 * <p>It runs as a bit-parallel automaton (Shift-And) over UTF-8 that is folded apart from ASCII
 * case: time is linear in the text for every pattern, and the state after a directory's path can be
 * reused for each file in it. Bit {@code i} of a state says that the first {@code i} elements of
 * the pattern have matched.
 */
public final class Glob {
  /** Which differences between a pattern and a text are ignored besides case and Unicode form. */
  enum Matching {
    EXACT,
    /** Those that {@link SearchFolding} removes. */
    FOLDED,
    /**
     * Also those between word separators: any run of them matches any other, and between a word and
     * a number also none. Between whole words they are optional anywhere.
     */
    WORDS
  }

  /** A dot in a pattern is literal, because it mostly starts an extension. */
  private static final String PATTERN_SEPARATORS = " \t\r\n-_,;:()[]{}\"!|";

  private static final String TEXT_SEPARATORS = PATTERN_SEPARATORS + ".+";
  private static final Pattern SEPARATOR_RUN =
      Pattern.compile("[" + Pattern.quote(PATTERN_SEPARATORS) + "]+");

  /** Fewer letters form a code such as "w2", which must not match "new 2019". */
  private static final Pattern WORD_NUMBER_BOUNDARY =
      Pattern.compile("(?<=\\p{L}{3}) ?(?=\\d)|(?<=\\d) ?(?=\\p{L}{3})");

  /** Stands for zero or more separators, once a pattern's own have become spaces. */
  private static final String OPTIONAL_SEPARATOR = "\t";

  /** A pattern that has only words and separators between two {@code *}; group 1 is the words. */
  private static final Pattern PHRASE =
      Pattern.compile("\\* ?([\\p{L}\\d][\\p{L}\\d \\t]*[\\p{L}\\d]) ?\\*");

  private static final Pattern NUMBER = Pattern.compile("[0-9]+");

  private static final int BYTE_VALUES = 256;

  private final Matching matching;
  private final long[] initialState;
  private final int wordCount;

  /** Per state word and byte value: the bits that the byte sets when the bit below is set. */
  private final long[] advanceMasks;

  /** Per state word and byte value: the bits that the byte leaves set. */
  private final long[] stayMasks;

  /** Per state word: the bits that accept the text. */
  private final long[] finalMasks;

  /** The bits of the first state word that accept the text whatever follows. */
  private final long absorbingMask;

  /** Whether the automaton has the alternative of {@link #addCompoundAlternative}. */
  private final boolean matchesCompounds;

  /** The literal texts between the wildcards, empty ones included. */
  private final List<String> literals = new ArrayList<>();

  /** Compiles {@code pattern}, a result of {@link Names#foldText}, for exact matching. */
  public Glob(String pattern) {
    this(pattern, Matching.EXACT);
  }

  Glob(String pattern, Matching matching) {
    this.matching = matching;
    String folded = matching == Matching.EXACT ? pattern : SearchFolding.foldText(pattern);
    byte[] bytes =
        (matching == Matching.WORDS ? normalizeSeparators(folded) : folded).getBytes(UTF_8);
    Matcher phrase = PHRASE.matcher(new String(bytes, UTF_8));
    // The first alternative matches every occurrence of one number, whose digits are never split.
    matchesCompounds =
        matching == Matching.WORDS
            && phrase.matches()
            && !NUMBER.matcher(phrase.group(1)).matches();
    wordCount = (matchesCompounds ? 2 * bytes.length : bytes.length) / Long.SIZE + 1;
    finalMasks = new long[wordCount];
    advanceMasks = new long[wordCount * BYTE_VALUES];
    stayMasks = new long[wordCount * BYTE_VALUES];
    int bit = 0;
    int literalStart = 0;
    for (int i = 0; i < bytes.length; i++) {
      if (matching == Matching.WORDS && bytes[i] == OPTIONAL_SEPARATOR.charAt(0)) {
        setSeparatorBits(stayMasks, bit);
        continue;
      }
      if (bytes[i] == '*' || bytes[i] == '?') {
        literals.add(unescapeText(new String(bytes, literalStart, i - literalStart, UTF_8)));
        literalStart = i + 1;
      }
      switch (bytes[i]) {
        case '*' -> setBit(stayMasks, bit, 0x00, 0xff);
        case '?' -> {
          bit++;
          setBit(advanceMasks, bit, 0x00, 0x7f);
          setBit(advanceMasks, bit, 0xc0, 0xff);
          setBit(stayMasks, bit, 0x80, 0xbf);
        }
        default -> addLiteral(++bit, bytes[bytes[i] == '\\' ? ++i : i] & 0xff);
      }
    }
    literals.add(unescapeText(new String(bytes, literalStart, bytes.length - literalStart, UTF_8)));
    setStateBit(finalMasks, bit);
    initialState = new long[wordCount];
    initialState[0] = 1;
    if (matchesCompounds) {
      addCompoundAlternative(phrase.group(1), bit + 1);
    }
    absorbingMask =
        Arrays.stream(stayMasks, 0, BYTE_VALUES)
            .reduce(finalMasks[0], (left, right) -> left & right);
  }

  /**
   * Adds states from {@code firstBit} that match {@code phrase} as whole words, however they are
   * separated: "todo" matches "to do", but not "to doctor". Two digits are never joined or split.
   */
  private void addCompoundAlternative(String phrase, int firstBit) {
    byte[] bytes = phrase.replaceAll("(?<!\\d)\\s|\\s(?!\\d)", "").getBytes(UTF_8);
    setStateBit(initialState, firstBit);
    setBit(stayMasks, firstBit, 0x00, 0xff);
    int bit = firstBit + 1;
    setStateBit(initialState, bit);
    addLiteral(bit, ' ');
    for (int i = 0; i < bytes.length; i++) {
      if (i > 0 && !(Character.isDigit(bytes[i - 1]) && Character.isDigit(bytes[i]))) {
        setSeparatorBits(stayMasks, bit);
      }
      addLiteral(++bit, bytes[i] & 0xff);
    }
    setStateBit(finalMasks, bit);
    addLiteral(++bit, ' ');
    setBit(stayMasks, bit, 0x00, 0xff);
    setStateBit(finalMasks, bit);
  }

  /** Makes the byte {@code literal}, in either ASCII case, advance to state {@code bit}. */
  private void addLiteral(int bit, int literal) {
    int upperCase = literal >= 'a' && literal <= 'z' ? literal - ('a' - 'A') : literal;
    setBit(advanceMasks, bit, literal, literal);
    setBit(advanceMasks, bit, upperCase, upperCase);
    if (literal == ' ' && matching == Matching.WORDS) {
      setSeparatorBits(advanceMasks, bit);
      setSeparatorBits(stayMasks, bit);
    }
  }

  /** Returns the pattern that matches exactly {@code text}. */
  static String escapeText(String text) {
    return text.replaceAll("[\\\\*?]", "\\\\$0");
  }

  /** Returns the text of a pattern, taking wildcards literally. */
  static String unescapeText(String pattern) {
    return pattern.replaceAll("\\\\(.)", "$1");
  }

  /** Folds a pattern and collapses its runs of {@code *}. */
  static String normalizePattern(String pattern) {
    return Names.foldText(pattern).replaceAll("(\\\\.)|(\\*)\\*+", "$1$2");
  }

  /** Returns bytes that every matching text contains. */
  byte[] getLongestLiteral() {
    if (matchesCompounds) {
      return new byte[] {literals.get(1).strip().getBytes(UTF_8)[0]};
    }
    return literals.stream()
        .flatMap(text ->
            matching == Matching.WORDS ? Stream.of(SEPARATOR_RUN.split(text, -1)) : Stream.of(text))
        .max(Comparator.comparingInt(String::length))
        .orElseThrow()
        .getBytes(UTF_8);
  }

  /** Returns bits of the {@link NameSignatures signature} of every matching text. */
  long computeSignature() {
    long signature = 0;
    for (String literal : matching == Matching.EXACT ? List.<String>of() : literals) {
      byte[] bytes = literal.getBytes(UTF_8);
      signature |= NameSignatures.computeSignature(bytes, bytes.length);
    }
    return signature;
  }

  /** Returns the n-grams that every matching text has. */
  NameTrigrams.Query createGramQuery() {
    return NameTrigrams.Query.ofTexts(matching == Matching.EXACT ? List.of() : literals);
  }

  /** Returns the literal before the {@code *} that ends the pattern, from its last slash on. */
  byte[] getFinalSegment() {
    String literal = literals.get(literals.size() - 2);
    return literal.substring(literal.lastIndexOf('/') + 1).getBytes(UTF_8);
  }

  /** Returns the state before any text; it must not be modified. */
  long[] getInitialState() {
    return initialState;
  }

  /** Returns {@code text} in the form that this pattern reads. */
  byte[] foldToBytes(String text) {
    return matching == Matching.EXACT
        ? Names.foldToBytes(text)
        : SearchFolding.foldText(text).getBytes(UTF_8);
  }

  /** Loads the data of {@code row} in the form that this pattern reads, and returns its length. */
  int loadText(NameBuffer buffer, int row) {
    return matching == Matching.EXACT ? buffer.loadFolded(row) : buffer.loadSearchText(row);
  }

  /** As the other method, given the data of {@code row} as a range of {@code source}. */
  int loadText(NameBuffer buffer, int row, byte[] source, int from, int to) {
    return matching == Matching.EXACT
        ? buffer.loadFolded(row)
        : buffer.loadSearchText(row, source, from, to);
  }

  /** Returns which of 64 rows have a name that needs {@link #loadText} to be matched. */
  long getFoldingWord(RowColumns columns, int wordIndex) {
    return matching == Matching.EXACT
        ? columns.getUnicodeFoldingWord(wordIndex)
        : columns.getSearchFoldingWord(wordIndex);
  }

  /** Returns the state after a range of {@code text}; {@code state} is kept. */
  long[] advanceState(long[] state, byte[] text, int from, int to) {
    long[] next = state.clone();
    for (int i = from; i < to; i++) {
      long carry = 0;
      for (int word = 0; word < wordCount; word++) {
        int index = word * BYTE_VALUES + (text[i] & 0xff);
        long bits = next[word];
        next[word] = ((bits << 1 | carry) & advanceMasks[index]) | (bits & stayMasks[index]);
        carry = bits >>> (Long.SIZE - 1);
      }
    }
    return next;
  }

  /** Returns whether the text that led to {@code state}, followed by a range, matches. */
  boolean matchesSuffix(long[] state, byte[] text, int from, int to) {
    if (wordCount > 1) {
      return isMatch(advanceState(state, text, from, to));
    }
    long bits = state[0];
    for (int i = from; i < to && (bits & absorbingMask) == 0; i++) {
      int index = text[i] & 0xff;
      bits = (bits << 1 & advanceMasks[index]) | (bits & stayMasks[index]);
    }
    return (bits & finalMasks[0]) != 0;
  }

  boolean isMatch(long[] state) {
    for (int word = 0; word < wordCount; word++) {
      if ((state[word] & finalMasks[word]) != 0) {
        return true;
      }
    }
    return false;
  }

  public boolean matchesText(String text) {
    byte[] folded = foldToBytes(text);
    return matchesBytes(folded, folded.length);
  }

  /** Returns whether the first {@code length} bytes of the folded {@code text} match. */
  public boolean matchesBytes(byte[] text, int length) {
    return matchesSuffix(initialState, text, 0, length);
  }

  private static String normalizeSeparators(String pattern) {
    return WORD_NUMBER_BOUNDARY
        .matcher(SEPARATOR_RUN.matcher(pattern).replaceAll(" "))
        .replaceAll(OPTIONAL_SEPARATOR);
  }

  private static void setStateBit(long[] state, int bit) {
    state[bit / Long.SIZE] |= 1L << bit;
  }

  private static void setSeparatorBits(long[] masks, int bit) {
    TEXT_SEPARATORS.chars().forEach(separator -> setBit(masks, bit, separator, separator));
  }

  private static void setBit(long[] masks, int bit, int firstByte, int lastByte) {
    for (int value = firstByte; value <= lastByte; value++) {
      masks[bit / Long.SIZE * BYTE_VALUES + value] |= 1L << bit;
    }
  }
}
