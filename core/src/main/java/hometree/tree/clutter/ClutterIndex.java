package hometree.tree.clutter;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.index.RowMapping;
import hometree.tree.column.NameBuffer;
import hometree.tree.column.RowColumns;
import hometree.tree.derived.DerivedIndex;
import hometree.tree.derived.IndexSource;
import hometree.tree.order.Bitmaps;
import hometree.tree.order.RowSelection;
import hometree.tree.rule.InheritedValues;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Defines the {@link Classification} of each snapshot. */
public final class ClutterIndex implements DerivedIndex.Definition<Classification> {
  @Override
  public String getName() {
    return "clutter-1";
  }

  @Override
  public Classification computeValue(IndexSource context) {
    List<ClutterPattern> listed = ClutterSettings.listPatterns(context.snapshot());
    PatternSet patterns = new PatternSet(listed);
    List<RoaringBitmap> containersByMarker = findMarkers(context, patterns);
    InheritedValues.Cache<Classifier.Verdict> cache =
        new InheritedValues.Cache<>(context.snapshot().getRecordCount());
    RoaringBitmap rows =
        filterEntries(
            context,
            () -> {
              Classifier classifier = new Classifier(context, patterns, containersByMarker, cache);
              return row -> classifier.isClutter(row, context.isFile(row));
            });
    return new Classification(
        Classification.formatPatterns(listed),
        patterns,
        containersByMarker,
        Classification.listVolumePaths(context),
        rows);
  }

  @Override
  public @Nullable Classification updateValue(
      Classification known, int knownRowCount, IndexSource context) {
    PatternSet patterns = known.patterns();
    if (patterns == null) {
      // The default patterns belong to the build, which need not be the one that wrote the image.
      List<ClutterPattern> listed = ClutterSettings.listPatterns(context.snapshot());
      if (!Classification.formatPatterns(listed).equals(known.patternText())) {
        return null;
      }
      patterns = new PatternSet(listed);
    }
    return new ClutterUpdate(known, patterns, knownRowCount, context).computeClassification();
  }

  @Override
  public Classification mapRows(Classification value, RowMapping mapping) {
    return new Classification(
        value.patternText(),
        value.patterns(),
        value.containersByMarker(),
        value.volumePaths(),
        mapping.mapRows(value.rows()));
  }

  @Override
  public void writeValue(Classification value, ByteWriter writer) {
    writer.writeString(value.patternText());
    writer.writeList(
        value.containersByMarker(),
        (fields, each) -> fields.writeBytes(Bitmaps.encodeBitmap(each)));
    writer.writeList(
        List.copyOf(value.volumePaths().entrySet()),
        (fields, entry) -> fields.writeInt(entry.getKey()).writeString(entry.getValue()));
    writer.writeBytes(Bitmaps.encodeBitmap(value.rows()));
  }

  @Override
  public Classification readValue(ByteReader reader) {
    return new Classification(
        reader.readString(),
        null,
        reader.readList(fields -> Bitmaps.decodeBitmap(fields.readBytes())),
        reader.readList(fields -> Map.entry(fields.readInt(), fields.readString())).stream()
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)),
        Bitmaps.decodeBitmap(reader.readBytes()));
  }

  private static List<RoaringBitmap> findMarkers(IndexSource context, PatternSet patterns) {
    RowColumns columns = context.columns();
    List<RoaringBitmap> containersByMarker =
        Stream.generate(RoaringBitmap::new).limit(patterns.markerCount).toList();
    NameBuffer buffer = new NameBuffer(columns.getTable());
    filterEntries(context, () -> row -> patterns.markers.mayMatch(columns, row))
        .forEach((int row) ->
            patterns.markers.forEachMatch(
                columns,
                row,
                buffer,
                marker ->
                    containersByMarker.get(marker).add(columns.getTable().getParentRecord(row))));
    return containersByMarker;
  }

  /** Tests every live file and directory in parallel, with one test per thread. */
  private static RoaringBitmap filterEntries(
      IndexSource context, Supplier<IntPredicate> testFactory) {
    return RowSelection.collectWords(
        0,
        context.snapshot().getRowCount(),
        context.columns().getExecutor(),
        () -> {
          IntPredicate test = testFactory.get();
          return wordIndex ->
              filterWord(test, wordIndex * Long.SIZE, context.getEntryWord(wordIndex));
        });
  }

  private static long filterWord(IntPredicate test, int firstRow, long candidates) {
    long matches = 0;
    for (long rest = candidates; rest != 0; rest &= rest - 1) {
      matches |= test.test(firstRow + Long.numberOfTrailingZeros(rest)) ? rest & -rest : 0;
    }
    return matches;
  }
}
