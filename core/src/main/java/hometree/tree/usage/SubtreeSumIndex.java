package hometree.tree.usage;

import static hometree.index.RecordTable.NONE;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.index.RecordTable;
import hometree.index.RowMapping;
import hometree.model.RecordType;
import hometree.tree.column.ParallelBlocks;
import hometree.tree.derived.DerivedIndex;
import hometree.tree.derived.IndexSource;
import hometree.tree.usage.SubtreeSums.Sum;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Defines the {@link SubtreeSums} of each snapshot. A changed file adds its difference to the
 * stored ancestors. A directory that has moved removes the ancestors on both sides, which are
 * walked again.
 */
public final class SubtreeSumIndex implements DerivedIndex.Definition<SubtreeSums> {
  /** Following one change to its ancestors costs about as much as walking this many rows. */
  private static final int WALKED_ROWS_PER_CHANGE = 8;

  private static final int MIN_CHANGE_LIMIT = 1024;

  @Override
  public String getName() {
    return "subtree-sums-1";
  }

  @Override
  public SubtreeSums computeValue(IndexSource source) {
    return addMissingSums(new SubtreeSums(new Int2ObjectOpenHashMap<>()), source);
  }

  @Override
  public @Nullable SubtreeSums updateValue(
      SubtreeSums known, int knownRowCount, IndexSource source) {
    RecordTable table = source.snapshot().getTable();
    int rowCount = source.snapshot().getRowCount();
    int changeCount = Math.abs(rowCount - knownRowCount);
    if (changeCount == 0) {
      return known;
    } else if (changeCount > MIN_CHANGE_LIMIT + rowCount / WALKED_ROWS_PER_CHANGE) {
      return null;
    }
    int sign = Integer.signum(rowCount - knownRowCount);
    int firstRow = Math.min(rowCount, knownRowCount);
    Int2ObjectOpenHashMap<Sum> differences = new Int2ObjectOpenHashMap<>();
    IntSet outdated = new IntOpenHashSet();
    for (int row = firstRow; row < firstRow + changeCount; row++) {
      RecordType type = table.getType(row);
      int previous = table.getPreviousRow(row);
      if (previous != NONE && table.getType(previous) != type) {
        return null;
      } else if (type == RecordType.FILE) {
        addDifference(differences, table, row, sign);
        addDifference(differences, table, previous, -sign);
      } else if (type == RecordType.DIRECTORY && movesEntries(source, row, previous, firstRow)) {
        outdated.add(table.getRecord(row));
        outdated.add(table.getParentRecord(row));
        outdated.add(table.getParentRecord(previous == NONE ? row : previous));
      } else if (type == RecordType.VOLUME) {
        outdated.add(table.getRecord(row));
      }
    }
    Int2ObjectOpenHashMap<Sum> sums = known.sumsByContainer.clone();
    sums.putAll(known.walkedSums);
    outdated.forEach(
        container -> forEachAncestor(source, container, ancestor -> sums.remove(ancestor)));
    differences.forEach((container, difference) ->
        forEachAncestor(
            source,
            container,
            ancestor -> sums.computeIfPresent(ancestor, (_, sum) -> sum.add(difference))));
    return addMissingSums(new SubtreeSums(sums), source);
  }

  @Override
  public SubtreeSums mapRows(SubtreeSums value, RowMapping mapping) {
    return value;
  }

  @Override
  public void writeValue(SubtreeSums value, ByteWriter writer) {
    writer.writeVarint(value.sumsByContainer.size());
    value.sumsByContainer.forEach((container, sum) ->
        writer
            .writeVarint(container)
            .writeSignedVarint(sum.byteCount())
            .writeVarint(sum.fileCount()));
  }

  @Override
  public SubtreeSums readValue(ByteReader reader) {
    int count = reader.readCount(Integer.MAX_VALUE);
    Int2ObjectOpenHashMap<Sum> sums = new Int2ObjectOpenHashMap<>(count);
    for (int index = 0; index < count; index++) {
      sums.put(
          reader.readCount(Integer.MAX_VALUE),
          new Sum(reader.readSignedVarint(), reader.readVarint()));
    }
    return new SubtreeSums(sums);
  }

  /**
   * A new directory does so only if entries had arrived before it, in rows below {@code firstRow}.
   */
  private static boolean movesEntries(IndexSource source, int row, int previous, int firstRow) {
    RecordTable table = source.snapshot().getTable();
    if (previous != NONE) {
      return table.getParentRecord(row) != table.getParentRecord(previous);
    }
    return row >= source.snapshot().getRowCount()
        || table.hasChildRowBefore(table.getRecord(row), firstRow);
  }

  private static void addDifference(
      Int2ObjectOpenHashMap<Sum> differences, RecordTable table, int row, int sign) {
    if (row != NONE && !table.isDeleted(row)) {
      differences.merge(
          table.getParentRecord(row), new Sum(sign * table.getSize(row), sign), Sum::add);
    }
  }

  private static void forEachAncestor(IndexSource source, int container, IntConsumer action) {
    for (int record = container;
        record != NONE;
        record = source.layout().getParentContainer(record)) {
      action.accept(record);
    }
  }

  /**
   * Walks the volumes in parallel. Each subtree that has been removed is below one that has too.
   */
  private static SubtreeSums addMissingSums(SubtreeSums known, IndexSource source) {
    RecordTable table = source.snapshot().getTable();
    int[] volumes =
        source.snapshot().getHousehold().volumes().keySet().stream()
            .mapToInt(table::findRecord)
            .filter(volume -> !known.sumsByContainer.containsKey(volume))
            .toArray();
    Map<Integer, Sum> added = new ConcurrentHashMap<>();
    ParallelBlocks.processRange(
        source.columns().getExecutor(),
        0,
        volumes.length,
        1,
        () ->
            (index, _) ->
                added.put(volumes[index], known.walkSubtree(source, volumes[index], added::put)));
    known.sumsByContainer.putAll(added);
    return known;
  }
}
