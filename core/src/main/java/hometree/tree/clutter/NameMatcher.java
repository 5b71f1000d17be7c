package hometree.tree.clutter;

import hometree.tree.column.ExtensionCodes;
import hometree.tree.column.NameBuffer;
import hometree.tree.column.Names;
import hometree.tree.column.RowColumns;
import hometree.tree.rule.Glob;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.regex.Pattern;

/**
 * Finds which of many globs match the name of a row. Each glob is indexed by a derived column (the
 * name's hash, its first two characters or its extension), so most names are never read. Immutable.
 */
final class NameMatcher {
  private static final int HASH_MASK = (1 << 12) - 1;
  private static final int PREFIX_COUNT = 1 << 12;

  /** Two characters that are the same in a name and in its sort prefix. */
  private static final Pattern PLAIN_PREFIX = Pattern.compile("[ -~&&[^0-9']]{2}");

  private static final int[] NO_INDEXES = {};

  private final Glob[] globs;
  private final int[][] indexesByHash = createTable(HASH_MASK + 1);
  private final int[][] indexesByPrefix = createTable(PREFIX_COUNT);
  private final int[][] indexesByExtension = createTable(ExtensionCodes.CODE_COUNT);

  /** Each of {@code patterns} is folded and has no backslash. */
  NameMatcher(List<String> patterns) {
    globs = patterns.stream().map(Glob::new).toArray(Glob[]::new);
    for (int index = 0; index < globs.length; index++) {
      indexPattern(patterns.get(index), index);
    }
  }

  /** Returns the three keys of the name of {@code row}, which are equal for all matchers. */
  static long readKeys(RowColumns columns, int row) {
    return (long) (columns.getNameHash(row) & HASH_MASK) << Integer.SIZE
        | (long) getPrefixKey(columns.getSortPrefix(row)) << Character.SIZE
        | columns.getExtensionCode(row);
  }

  /** Returns false only if no glob matches {@code row}, without reading its name. */
  boolean mayMatch(RowColumns columns, int row) {
    return mayMatch(readKeys(columns, row));
  }

  /** As the other overload, for the result of {@link #readKeys}. */
  boolean mayMatch(long keys) {
    return (getHashIndexes(keys).length
            | getPrefixIndexes(keys).length
            | getExtensionIndexes(keys).length)
        != 0;
  }

  /** Visits the index of each glob that matches {@code row}. */
  void forEachMatch(RowColumns columns, int row, NameBuffer buffer, IntConsumer action) {
    long keys = readKeys(columns, row);
    if (!mayMatch(keys)) {
      return;
    }
    int length = buffer.loadFolded(row);
    byte[] name = buffer.getBytes();
    testGlobs(getHashIndexes(keys), name, length, action);
    testGlobs(getPrefixIndexes(keys), name, length, action);
    testGlobs(getExtensionIndexes(keys), name, length, action);
  }

  private int[] getHashIndexes(long keys) {
    return indexesByHash[(int) (keys >>> Integer.SIZE)];
  }

  private int[] getPrefixIndexes(long keys) {
    return indexesByPrefix[(char) (keys >>> Character.SIZE)];
  }

  private int[] getExtensionIndexes(long keys) {
    return indexesByExtension[(char) keys];
  }

  private void testGlobs(int[] indexes, byte[] name, int length, IntConsumer action) {
    for (int index : indexes) {
      if (globs[index].matchesBytes(name, length)) {
        action.accept(index);
      }
    }
  }

  private void indexPattern(String pattern, int index) {
    String[] literals = pattern.split("[*?]", -1);
    String suffix = literals[literals.length - 1];
    if (literals.length == 1) {
      addIndex(indexesByHash, Names.computeHash(pattern) & HASH_MASK, index);
    } else if (PLAIN_PREFIX.matcher(literals[0]).lookingAt()) {
      addIndex(indexesByPrefix, getPrefixKey(pattern.charAt(0), pattern.charAt(1)), index);
    } else if (pattern.startsWith(".")) {
      addDotNames(index);
    } else if (suffix.contains(".")) {
      int code = ExtensionCodes.encodeExtension(Names.getExtension("a" + suffix));
      addIndex(indexesByExtension, code, index);
      if (ExtensionCodes.getAlternativeCode(code) != code) {
        addIndex(indexesByExtension, ExtensionCodes.getAlternativeCode(code), index);
      }
      // A leading dot starts no extension.
      addDotNames(index);
    } else {
      for (int value = 0; value < PREFIX_COUNT; value++) {
        addIndex(indexesByPrefix, value, index);
      }
    }
  }

  private void addDotNames(int index) {
    for (int second = 0; second < 1 << Byte.SIZE; second++) {
      addIndex(indexesByPrefix, getPrefixKey('.', second), index);
    }
  }

  private static int getPrefixKey(long sortPrefix) {
    return getPrefixKey((int) (sortPrefix >>> 56), (int) (sortPrefix >>> 48) & 0xff);
  }

  private static int getPrefixKey(int first, int second) {
    return (first << 5 ^ second) & (PREFIX_COUNT - 1);
  }

  private static void addIndex(int[][] table, int key, int index) {
    table[key] = Arrays.copyOf(table[key], table[key].length + 1);
    table[key][table[key].length - 1] = index;
  }

  private static int[][] createTable(int size) {
    int[][] table = new int[size][];
    Arrays.fill(table, NO_INDEXES);
    return table;
  }
}
