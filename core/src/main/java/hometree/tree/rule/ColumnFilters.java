package hometree.tree.rule;

import hometree.index.RecordTable;
import hometree.tree.column.ExtensionCodes;
import hometree.tree.column.Kind;
import hometree.tree.column.KindBitmaps;
import hometree.tree.column.NameSignatures;
import hometree.tree.column.NameTrigrams;
import hometree.tree.column.Names;
import hometree.tree.column.RowColumns;
import hometree.tree.rule.Expression.Literal;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The filters that read names and extensions. */
final class ColumnFilters {
  private ColumnFilters() {}

  /** Matches any of {@code terms}, each a kind or an extension. */
  static RowFilter createExtensionFilter(
      RowColumns columns, KindBitmaps bitmaps, List<Literal> terms) {
    RowFilter rowFilter = createExtensionRowFilter(columns, terms);
    int kinds =
        KindBitmaps.encodeKinds(terms.stream().flatMap(ColumnFilters::streamKinds).toList());
    boolean hasOnlyKinds = terms.stream().allMatch(term -> term.key() == Key.KIND);
    return (firstRow, candidates) -> {
      if (!bitmaps.covers(firstRow)) {
        return rowFilter.filterWord(firstRow, candidates);
      }
      long passed = candidates & bitmaps.readWord(firstRow, kinds);
      return hasOnlyKinds || passed == 0 ? passed : rowFilter.filterWord(firstRow, passed);
    };
  }

  /** Returns the kinds that a match of {@code term} can have. */
  private static Stream<Kind> streamKinds(Literal term) {
    if (term.key() == Key.KIND) {
      return Stream.of(Kind.values()).filter(kind -> kind.getWireName().equals(term.value()));
    }
    int code = ExtensionCodes.encodeExtension(term.value());
    return Stream.of(code, ExtensionCodes.getAlternativeCode(code)).map(ExtensionCodes::getKind);
  }

  /** Matches any of {@code terms} with one table lookup per row. */
  private static RowFilter createExtensionRowFilter(RowColumns columns, List<Literal> terms) {
    Set<String> kinds = new HashSet<>();
    Set<String> extensions = new HashSet<>();
    terms.forEach(term -> (term.key() == Key.KIND ? kinds : extensions).add(term.value()));
    byte[] exactCodes = new byte[ExtensionCodes.CODE_COUNT];
    for (Kind kind : Kind.values()) {
      if (kinds.contains(kind.getWireName())) {
        for (int code = 0; code < exactCodes.length; code++) {
          exactCodes[code] |= (byte) (ExtensionCodes.getKind(code) == kind ? 1 : 0);
        }
      }
    }
    byte[] sharedCodes = new byte[ExtensionCodes.CODE_COUNT];
    boolean hasSharedCode = false;
    for (String extension : extensions) {
      int code = ExtensionCodes.encodeExtension(extension);
      byte[] codes = ExtensionCodes.isExact(code) ? exactCodes : sharedCodes;
      codes[code] = 1;
      codes[ExtensionCodes.getAlternativeCode(code)] = 1;
      hasSharedCode |= !ExtensionCodes.isExact(code);
    }
    RowFilter exactFilter = createCodeFilter(columns, exactCodes);
    if (!hasSharedCode) {
      return exactFilter;
    }
    RecordTable table = columns.getTable();
    RowFilter nameCheck =
        RowFilter.ofPredicate(
            row -> extensions.contains(Names.getExtension(Names.decodeName(table.readData(row)))));
    return RowFilter.ofAny(
        exactFilter, RowFilter.ofAll(createCodeFilter(columns, sharedCodes), nameCheck));
  }

  /**
   * Matches {@code pattern} with as many dot-separated parts of a name's end as it has, so that no
   * wildcard passes a dot. {@code nameGlob} accepts at least those names.
   */
  static RowFilter createExtensionPatternFilter(RowColumns columns, String pattern, Glob nameGlob) {
    Glob glob = new Glob(pattern);
    long partCount = 1 + pattern.chars().filter(character -> character == '.').count();
    RecordTable table = columns.getTable();
    return RowFilter.ofAll(
        createNameFilter(columns, nameGlob),
        RowFilter.ofPredicate(row -> {
          String name = Names.decodeName(table.readData(row));
          int dot = name.length();
          for (long part = 0; part < partCount; part++) {
            dot = name.lastIndexOf('.', dot - 1);
          }
          return dot > 0 && !name.endsWith(".") && glob.matchesText(name.substring(dot + 1));
        }));
  }

  static RowFilter createNameFilter(RowColumns columns, Glob glob) {
    long[] initialState = glob.getInitialState();
    NameSignatures signatures = columns.getSignatures();
    long signature = glob.computeSignature();
    NameTrigrams.Query query = glob.createGramQuery();
    return RowFilter.ofAll(
            (firstRow, candidates) -> signatures.filterWord(firstRow, candidates, signature),
            new NameFilter(columns, glob, glob.getLongestLiteral(), _ -> initialState))
        .skippingWords(firstRow -> columns.getTrigrams().selectWords(firstRow, query));
  }

  private static RowFilter createCodeFilter(RowColumns columns, byte[] isMatchByCode) {
    int[] codePairs = new int[Long.SIZE / 2];
    return (firstRow, candidates) -> {
      columns.readExtensionCodes(firstRow / Long.SIZE, codePairs);
      long matches = 0;
      for (long rest = candidates; rest != 0; rest &= rest - 1) {
        int bit = Long.numberOfTrailingZeros(rest);
        char code = (char) (codePairs[bit >>> 1] >>> ((bit & 1) * Character.SIZE));
        matches |= (long) isMatchByCode[code] << bit;
      }
      return matches;
    };
  }
}
