package hometree.tree.rule;

import hometree.model.Fields;
import hometree.model.Volume;
import hometree.store.index.RecordTable;
import hometree.store.index.ReplicaSnapshot;
import hometree.tree.column.LocalTimes;
import hometree.tree.column.RowColumns;
import hometree.tree.identity.AnnotationIndex;
import hometree.tree.rule.Expression.And;
import hometree.tree.rule.Expression.Literal;
import hometree.tree.rule.Expression.Not;
import hometree.tree.rule.Expression.Or;
import hometree.tree.rule.Expression.Past;
import hometree.tree.rule.Expression.Pattern;
import hometree.tree.rule.Expression.Range;
import hometree.tree.rule.Expression.Term;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.roaringbitmap.RoaringBitmap;

/** Turns a rule into a filter over one snapshot, cheapest terms first. Thread-safe. */
final class FilterCompiler {
  private final Expression expression;
  private final ReplicaSnapshot snapshot;
  private final RecordTable table;
  private final RowColumns columns;
  private final DirectoryResolver resolver;
  private final LocationFilters locations;
  private final LocalTimes times;
  private final boolean isFullScan;
  private final IdentityHashMap<RoaringBitmap, RowFilter> recordFilters = new IdentityHashMap<>();
  private final Map<String, Integer> containersByPath = new ConcurrentHashMap<>();

  /** {@code isFullScan} enables preparations that pay off only over many rows. */
  FilterCompiler(
      Rule rule,
      ReplicaSnapshot snapshot,
      RowColumns columns,
      DirectoryResolver resolver,
      boolean isFullScan) {
    this.expression = rule.getExpression();
    this.snapshot = snapshot;
    this.table = snapshot.getTable();
    this.columns = columns;
    this.resolver = resolver;
    this.locations =
        new LocationFilters(snapshot, resolver, isFullScan ? snapshot.getRecordCount() : 0);
    this.isFullScan = isFullScan;
    this.times = new LocalTimes(snapshot.getHousehold().timeZone());
  }

  /** Returns a new filter for one thread. Its candidates must be live files. */
  RowFilter createFilter() {
    RowFilter filter = compileExpression(expression);
    if (!resolver.showsAllFiles()) {
      filter = RowFilter.ofAll(filter, locations.createShownFilter());
    }
    return expression.containsTerm(term -> term.key() == Key.HIDDEN)
        ? filter
        : RowFilter.ofAll(filter, compileExpression(new Literal(Key.HIDDEN, "false")));
  }

  private RowFilter compileExpression(Expression expression) {
    return switch (expression) {
      case And and -> RowFilter.ofAll(compileOperands(and.operands()));
      case Or or -> compileAlternatives(or.operands());
      case Not not -> compileExpression(not.operand()).negate();
      case Literal literal -> compileLiteral(literal);
      case Pattern pattern -> compilePattern(pattern);
      case Range range -> compileRange(range);
      case Past past -> {
        long firstDay = snapshot.getHousehold().referenceDate().minus(past.period()).toEpochDay();
        yield compileRange(new Range(past.key(), firstDay, Scale.EPOCH_DAYS.max));
      }
    };
  }

  private RowFilter compileAlternatives(List<Expression> operands) {
    List<Literal> extensionTerms = new ArrayList<>();
    List<Expression> others = new ArrayList<>();
    for (Expression operand : operands) {
      if (operand instanceof Literal term && (term.key() == Key.KIND || term.key() == Key.EXT)) {
        extensionTerms.add(term);
      } else {
        others.add(operand);
      }
    }
    RowFilter filter = RowFilter.ofAny(compileOperands(others));
    return extensionTerms.isEmpty()
        ? filter
        : RowFilter.ofAny(ColumnFilters.createExtensionFilter(columns, extensionTerms), filter);
  }

  private RowFilter[] compileOperands(List<Expression> operands) {
    return operands.stream()
        .sorted(Comparator.comparingInt(FilterCompiler::estimateCost))
        .map(this::compileExpression)
        .toArray(RowFilter[]::new);
  }

  private RowFilter compileLiteral(Literal term) {
    return switch (term.key()) {
      case HIDDEN -> {
        RowFilter hidden = createHiddenFilter();
        yield Boolean.parseBoolean(term.value()) ? hidden : hidden.negate();
      }
      case UNDER ->
          locations.createUnderFilter(
              term, containersByPath.computeIfAbsent(term.value(), resolver::findContainer));
      default -> ColumnFilters.createExtensionFilter(columns, List.of(term));
    };
  }

  private RowFilter compilePattern(Pattern term) {
    Glob glob = new Glob(term.glob());
    return switch (term.key()) {
      case PATH -> locations.createPathFilter(term, columns, glob);
      case DEVICE -> locations.createDeviceFilter(term, glob);
      case VOLUME -> locations.createVolumeFilter(term, glob, Volume::name);
      case TAG ->
          RowFilter.ofAll(
              getAnnotatedFiles(Fields.TAG_PREFIX),
              PropertyFilter.createTagFilter(snapshot, resolver.getAnnotationIndex(), glob));
      case NOTE -> createTextFilter(Fields.NOTE, glob);
      default ->
          RowFilter.ofAny(
              ColumnFilters.createNameFilter(columns, glob),
              createTextFilter(Fields.DISPLAY_NAME, glob));
    };
  }

  private RowFilter compileRange(Range range) {
    return switch (range.key()) {
      case SIZE -> ColumnFilters.createSizeFilter(table, range.min(), range.max());
      case COPIES -> ColumnFilters.createCopiesFilter(resolver.getCopyGroups(), range);
      case RATING -> createRatingFilter(range.min(), range.max());
      default -> ColumnFilters.createDateFilter(table, times, range);
    };
  }

  private RowFilter createHiddenFilter() {
    AnnotationIndex annotations = resolver.getAnnotationIndex();
    RowFilter files = getRecordFilter(annotations.getHiddenRecords());
    return annotations.getHiddenDirectories().isEmpty()
        ? files
        : RowFilter.ofAny(files, locations.createHiddenFilter(annotations.getHiddenDirectories()));
  }

  /**
   * Returns a filter that passes at least the files with a field that starts with {@code prefix}.
   */
  private RowFilter getAnnotatedFiles(String prefix) {
    return getRecordFilter(resolver.getAnnotationIndex().getCandidates(prefix));
  }

  private synchronized RowFilter getRecordFilter(RoaringBitmap records) {
    if (records.isEmpty()) {
      return (_, _) -> 0;
    }
    return isFullScan
        ? recordFilters.computeIfAbsent(
            records, _ -> PropertyFilter.createRecordFilter(snapshot, records))
        : RowFilter.ofPredicate(row -> records.contains(table.getRecord(row)));
  }

  private RowFilter createTextFilter(String field, Glob glob) {
    return RowFilter.ofAll(
        getAnnotatedFiles(field),
        PropertyFilter.createTextFilter(snapshot, resolver.getAnnotationIndex(), field, glob));
  }

  /** A file without a rating has the rating 0. */
  private RowFilter createRatingFilter(long min, long max) {
    return min == 0
        ? createRatingFilter(max + 1, Scale.STARS.max).negate()
        : RowFilter.ofAll(
            getAnnotatedFiles(Fields.RATING),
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
