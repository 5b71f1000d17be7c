package hometree.tree.rule;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Fields;
import hometree.model.Volume;
import hometree.tree.column.RowColumns;
import hometree.tree.copies.CopyGroups;
import hometree.tree.identity.AnnotationIndex;
import hometree.tree.order.Bitmaps;
import hometree.tree.rule.Expression.And;
import hometree.tree.rule.Expression.Calendar;
import hometree.tree.rule.Expression.Literal;
import hometree.tree.rule.Expression.Not;
import hometree.tree.rule.Expression.Or;
import hometree.tree.rule.Expression.Past;
import hometree.tree.rule.Expression.Pattern;
import hometree.tree.rule.Expression.Range;
import hometree.tree.rule.Expression.Term;
import hometree.tree.rule.Glob.Matching;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.roaringbitmap.RoaringBitmap;

/**
 * Turns a rule into a filter over one snapshot, cheapest terms first. Thread-safe.
 *
 * <p>A parameter {@code isExcluding} says that a match counts against a file. An annotation then
 * applies to all copies, or a copy would be listed in place of the file that it excludes.
 */
final class FilterCompiler {
  /** Each prepared word takes two bits per row, so further words climb from each file instead. */
  private static final int MAX_PREPARED_WORDS = 6;

  /** Such a scan takes longer than testing the name of every tag. */
  private static final int MIN_LARGE_SCAN_ROWS = 16_384;

  private final Rule rule;
  private final Expression expression;
  private final ReplicaSnapshot snapshot;
  private final RecordTable table;
  private final RowColumns columns;
  private final DirectoryResolver resolver;
  private final LocationFilters locations;
  private final RangeFilters ranges;
  private final UntrustedFields untrusted;
  private final boolean isFullScan;
  private final boolean isLargeScan;
  private final boolean isExact;
  private final boolean excludesByCopies;
  private final IdentityHashMap<RoaringBitmap, RowFilter> recordFilters = new IdentityHashMap<>();
  private final IdentityHashMap<RoaringBitmap, RowFilter> groupFilters = new IdentityHashMap<>();
  private final Map<Pattern, RowFilter> ancestorFilters = new HashMap<>();
  private final Map<Pattern, RoaringBitmap> tagCandidates = new ConcurrentHashMap<>();
  private final Map<String, Integer> containersByPath = new ConcurrentHashMap<>();

  /** {@code scannedRowCount} sizes caches; if it is all rows, it enables further preparations. */
  FilterCompiler(
      Rule rule,
      ReplicaSnapshot snapshot,
      RowColumns columns,
      DirectoryResolver resolver,
      int scannedRowCount,
      UntrustedFields untrusted) {
    this.untrusted = untrusted;
    this.rule = rule;
    this.expression = rule.getExpression();
    this.snapshot = snapshot;
    this.table = snapshot.getTable();
    this.columns = columns;
    this.resolver = resolver;
    this.locations = new LocationFilters(snapshot, resolver, scannedRowCount);
    this.isFullScan = scannedRowCount == snapshot.getRowCount();
    this.isLargeScan = scannedRowCount >= MIN_LARGE_SCAN_ROWS;
    this.isExact = rule.matchesExactly();
    this.excludesByCopies = rule.excludesByCopies();
    this.ranges = new RangeFilters(snapshot, isFullScan ? resolver.getSegments() : null);
  }

  /** Returns a new filter for one thread. Its candidates must be live files. */
  RowFilter createFilter() {
    RowFilter filter = compileExpression(expression, false);
    if (!resolver.showsAllVolumes()) {
      filter = RowFilter.ofAll(filter, locations.createShownFilter());
    }
    return rule.containsTerm(term -> term.key() == Key.HIDDEN)
        ? filter
        : RowFilter.ofAll(filter, compileExpression(new Literal(Key.HIDDEN, "false"), false));
  }

  private RowFilter compileExpression(Expression expression, boolean isExcluding) {
    RowFilter filter = compileNode(expression, isExcluding);
    return rule.listsDirectories()
            && expression instanceof Term term
            && Rule.FILE_KEYS.contains(term.key())
        ? RowFilter.ofAll(createFileFilter(), filter)
        : filter;
  }

  private RowFilter createFileFilter() {
    return (firstRow, candidates) -> candidates & columns.getFileWord(firstRow / Long.SIZE);
  }

  private RowFilter compileNode(Expression expression, boolean isExcluding) {
    return switch (expression) {
      case And and -> RowFilter.ofAll(compileOperands(and.operands(), isExcluding));
      case Or or -> compileAlternatives(or.operands(), isExcluding);
      case Not not -> compileExpression(not.operand(), !isExcluding).negate();
      case Literal literal -> compileLiteral(literal, isExcluding);
      case Pattern pattern -> compilePattern(pattern, isExcluding);
      case Range range -> compileRange(range, isExcluding);
      case Calendar period -> compileRelativeDate(period, resolvePeriod(period));
      case Past past -> {
        long firstDay = snapshot.getHousehold().referenceDate().minus(past.period()).toEpochDay();
        yield compileRelativeDate(past, new Range(past.key(), firstDay, Scale.EPOCH_DAYS.max));
      }
    };
  }

  private RowFilter compileRelativeDate(Term term, Range days) {
    RowFilter filter = ranges.createDateFilter(days);
    if (!rule.testsOldestCopy(term)) {
      return filter;
    }
    CopyGroups groups = resolver.getCopyGroups();
    RowFilter hasOlderCopy =
        RowFilter.ofAll(
            RowFilter.ofPredicate(groups::isGrouped), new CopyFilter(groups, filter.negate()));
    return RowFilter.ofAll(filter, hasOlderCopy.negate());
  }

  private Range resolvePeriod(Calendar period) {
    LocalDate start = period.unit().getFirstDay(snapshot.getHousehold().referenceDate());
    LocalDate previousStart = period.unit().getFirstDay(start.minusDays(1));
    return period.isPrevious()
        ? new Range(period.key(), previousStart.toEpochDay(), start.toEpochDay() - 1)
        : new Range(period.key(), start.toEpochDay(), Scale.EPOCH_DAYS.max);
  }

  private RowFilter compileAlternatives(List<Expression> operands, boolean isExcluding) {
    List<Literal> extensionTerms = new ArrayList<>();
    List<Expression> others = new ArrayList<>();
    for (Expression operand : operands) {
      if (operand instanceof Literal term && (term.key() == Key.KIND || term.key() == Key.EXT)) {
        extensionTerms.add(term);
      } else {
        others.add(operand);
      }
    }
    RowFilter filter = RowFilter.ofAny(compileOperands(others, isExcluding));
    return extensionTerms.isEmpty()
        ? filter
        : RowFilter.ofAny(
            RowFilter.ofAll(
                createFileFilter(),
                ColumnFilters.createExtensionFilter(
                    columns, resolver.getSegments().getKinds(), extensionTerms)),
            filter);
  }

  private RowFilter[] compileOperands(List<Expression> operands, boolean isExcluding) {
    return operands.stream()
        .sorted(Comparator.comparingInt(FilterCompiler::estimateCost))
        .map(operand -> compileExpression(operand, isExcluding))
        .toArray(RowFilter[]::new);
  }

  private RowFilter compileLiteral(Literal term, boolean isExcluding) {
    return switch (term.key()) {
      case SHOW, MATCH, CLUTTER -> (_, candidates) -> candidates;
      case HIDDEN ->
          Boolean.parseBoolean(term.value())
              ? createHiddenFilter(isExcluding)
              : createHiddenFilter(!isExcluding).negate();
      case UNDER ->
          locations.createUnderFilter(
              term, containersByPath.computeIfAbsent(term.value(), resolver::findContainer));
      default ->
          ColumnFilters.createExtensionFilter(
              columns, resolver.getSegments().getKinds(), List.of(term));
    };
  }

  static Glob createGlob(Pattern term, boolean isExact) {
    if (term.key() == Key.EXT) {
      return new Glob(Glob.normalizePattern("*." + term.glob()));
    }
    Matching inexact = term.key() == Key.TEXT ? Matching.WORDS : Matching.FOLDED;
    return new Glob(term.glob(), isExact ? Matching.EXACT : inexact);
  }

  private RowFilter compilePattern(Pattern term, boolean isExcluding) {
    Glob glob = rule.getGlob(term);
    return switch (term.key()) {
      case EXT -> ColumnFilters.createExtensionPatternFilter(columns, term.glob(), glob);
      case PATH -> locations.createPathFilter(term, columns, glob);
      case DEVICE -> locations.createDeviceFilter(term, glob);
      case VOLUME -> locations.createVolumeFilter(term, glob, Volume::name);
      case TAG -> createTagFilter(term, glob, isExcluding);
      case NOTE -> createTextFilter(Fields.NOTE, glob, isExcluding);
      case TEXT ->
          isExact
              ? createNameFilter(glob)
              : RowFilter.ofAny(
                  createNameFilter(glob),
                  createAncestorFilter(term),
                  createTagFilter(term, glob, isExcluding),
                  createTextFilter(Fields.NOTE, glob, isExcluding));
      default -> createNameFilter(glob);
    };
  }

  private synchronized RowFilter createAncestorFilter(Pattern term) {
    boolean isPrepared =
        isFullScan
            && (ancestorFilters.size() < MAX_PREPARED_WORDS || ancestorFilters.containsKey(term));
    return isPrepared
        ? ancestorFilters.computeIfAbsent(
            term, _ -> AncestorFilter.prepareFullScan(term, snapshot, columns, resolver))
        : locations.createAncestorFilter(term, AncestorFilter.createNameTest(term, table));
  }

  private RowFilter createNameFilter(Glob glob) {
    return RowFilter.ofAny(
        ColumnFilters.createNameFilter(columns, glob),
        createTextFilter(Fields.DISPLAY_NAME, glob, false));
  }

  private RowFilter createTagFilter(Pattern term, Glob glob, boolean isExcluding) {
    AnnotationIndex annotations = resolver.getAnnotationIndex();
    // There are far fewer tags than tagged files.
    RoaringBitmap records =
        isFullScan || isLargeScan
            ? tagCandidates.computeIfAbsent(
                term,
                _ ->
                    annotations.findTagCandidates(
                        table
                            .streamFields()
                            .filter(field -> PropertyFilter.matchesTag(glob, field))))
            : annotations.getCandidates(Fields.TAG_PREFIX);
    return restrictToRecords(
        records,
        isExcluding,
        PropertyFilter.createTagFilter(snapshot, annotations, glob)
            .withUntrustedFields(untrusted, isExcluding));
  }

  private RowFilter compileRange(Range range, boolean isExcluding) {
    return switch (range.key()) {
      case SIZE -> ranges.createSizeFilter(range.min(), range.max());
      case COPIES -> RangeFilters.createCopiesFilter(resolver.getCopyGroups(), range);
      case RATING -> createRatingFilter(range.min(), range.max(), isExcluding);
      default -> ranges.createDateFilter(range);
    };
  }

  /** A hidden file hides its copies, so that the two values of the key are complements. */
  private RowFilter createHiddenFilter(boolean isExcluding) {
    AnnotationIndex annotations = resolver.getAnnotationIndex();
    if (isExcluding && untrusted.replacedFields().contains(Fields.HIDDEN)) {
      return (_, candidates) -> candidates;
    }
    RoaringBitmap hidden =
        !isExcluding && untrusted.fields().contains(Fields.HIDDEN)
            ? Bitmaps.EMPTY
            : annotations.getHiddenRecords();
    RowFilter files = restrictToRecords(hidden, true, (_, candidates) -> candidates);
    return annotations.getHiddenDirectories().isEmpty()
        ? files
        : RowFilter.ofAny(files, locations.createHiddenFilter(annotations.getHiddenDirectories()));
  }

  /** Returns {@code filter}, applied only to the files that may have the field {@code prefix}. */
  private RowFilter restrictToAnnotated(String prefix, boolean isExcluding, PropertyFilter filter) {
    return restrictToRecords(
        resolver.getAnnotationIndex().getCandidates(prefix),
        isExcluding,
        filter.withUntrustedFields(untrusted, isExcluding));
  }

  private synchronized RowFilter restrictToRecords(
      RoaringBitmap records, boolean isExcluding, RowFilter filter) {
    RowFilter own = RowFilter.ofAll(getRecordFilter(records), filter);
    if (!isExcluding || !excludesByCopies || records.isEmpty()) {
      return own;
    }
    CopyGroups groups = resolver.getCopyGroups();
    RowFilter copies = new CopyFilter(groups, own);
    return isFullScan
        ? RowFilter.ofAll(
            groupFilters.computeIfAbsent(
                records, _ -> CopyFilter.createGroupFilter(groups, records)),
            copies)
        : copies;
  }

  private synchronized RowFilter getRecordFilter(RoaringBitmap records) {
    if (records.isEmpty()) {
      return RowFilter.ofNone();
    }
    return isFullScan
        ? recordFilters.computeIfAbsent(
            records, _ -> PropertyFilter.createRecordFilter(snapshot, records))
        : RowFilter.ofPredicate(row -> records.contains(table.getRecord(row)));
  }

  private RowFilter createTextFilter(String field, Glob glob, boolean isExcluding) {
    return restrictToAnnotated(
        field,
        isExcluding,
        PropertyFilter.createTextFilter(snapshot, resolver.getAnnotationIndex(), field, glob));
  }

  /** A file without a rating has the rating 0. */
  private RowFilter createRatingFilter(long min, long max, boolean isExcluding) {
    return min == 0
        ? createRatingFilter(max + 1, Scale.STARS.max, !isExcluding).negate()
        : restrictToAnnotated(
            Fields.RATING,
            isExcluding,
            PropertyFilter.createRatingFilter(snapshot, resolver.getAnnotationIndex(), min, max));
  }

  @SuppressWarnings("EnumOrdinal") // Key is declared in the order of cost.
  private static int estimateCost(Expression expression) {
    return switch (expression) {
      case And and -> estimateCost(and.operands());
      case Or or -> estimateCost(or.operands());
      case Not not -> estimateCost(not.operand());
      case Term term -> term.key().ordinal();
    };
  }

  private static int estimateCost(List<Expression> operands) {
    return operands.stream().mapToInt(FilterCompiler::estimateCost).max().orElseThrow();
  }
}
