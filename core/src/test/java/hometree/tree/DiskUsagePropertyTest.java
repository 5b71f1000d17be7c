package hometree.tree;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.index.FileImageStore;
import hometree.index.IndexCompaction;
import hometree.index.IndexImage;
import hometree.index.OffHeapPageAllocator;
import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.RecordKey;
import hometree.tree.copies.Fingerprint;
import hometree.tree.report.DiskUsage;
import hometree.tree.report.DiskUsage.Total;
import hometree.tree.service.TreeIndex;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Disk usage equals a walk of the listings, whatever was measured or stored before. */
class DiskUsagePropertyTest {
  private static final InstantSource CLOCK = InstantSource.fixed(Instant.EPOCH);

  static IntStream getSeeds() {
    return IntStream.range(0, Integer.getInteger("hometree.fuzz.count", 12));
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void usageEqualsAWalkInAnyOrderOfSnapshots(int seed) {
    Random random = new Random(seed * 6007L);
    RandomHousehold household = new RandomHousehold(random, List.of(900, 12, 150).get(seed % 3));
    AtomicReference<ReplicaSnapshot> snapshot =
        new AtomicReference<>(household.log.createSnapshot());
    TreeIndex index = createIndex(() -> Objects.requireNonNull(snapshot.get()));
    List<TreeView> views = new ArrayList<>();
    for (int step = 0; step < 24; step++) {
      applyChanges(household, random.nextInt(random.nextBoolean() ? 3 : 30));
      snapshot.set(household.log.createSnapshot());
      views.add(index.getView());
      assertUsage(views.get(random.nextInt(4) == 0 ? random.nextInt(views.size()) : step), random);
    }
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void usageEqualsAWalkAfterStartsAndCompactions(int seed, @TempDir Path directory) {
    Random random = new Random(seed * 7001L);
    RandomHousehold household = new RandomHousehold(random, 150);
    FileImageStore store =
        new FileImageStore(directory, new OffHeapPageAllocator(directory, Long.MAX_VALUE));
    household.log.moveIndex(store);
    for (int start = 0; start < 6; start++) {
      applyChanges(household, random.nextInt(40));
      AtomicReference<ReplicaSnapshot> snapshot =
          new AtomicReference<>(household.log.createSnapshot());
      TreeIndex index = createIndex(() -> Objects.requireNonNull(snapshot.get()));
      assertUsage(index.getView(), random);
      if (random.nextBoolean()) {
        applyChanges(household, random.nextInt(20));
        IndexCompaction compaction = new IndexCompaction(household.log.createSnapshot());
        ReplicaSnapshot compacted = compaction.copySnapshot(() -> {});
        applyChanges(household, random.nextInt(10));
        snapshot.set(household.log.createSnapshot());
        index.runMaintenance(() -> false);
        index.prepareIndex(compacted, compaction.getMapping(), () -> {}).run();
        snapshot.set(household.log.replaceTable(compaction));
        assertUsage(index.getView(), random);
        TreeView fresh = createIndex(() -> household.log.replayShuffled(random)).getView();
        assertThat(listSearch(index.getView(), "size:>=0 show:copies"))
            .isEqualTo(listSearch(fresh, "size:>=0 show:copies"));
      }
      applyChanges(household, random.nextInt(10));
      IndexImage.writeImage(store, household.log.createSnapshot(), () -> false);
      household.log.restoreIndex(store);
    }
  }

  private static List<Entry> listSearch(TreeView view, String rule) {
    return view.search(rule, PageRequest.ofFirst(SortKey.NAME, false, 10_000)).entries();
  }

  private static TreeIndex createIndex(Supplier<ReplicaSnapshot> getSnapshot) {
    return new TreeIndex(getSnapshot, Runnable::run, CLOCK, 1L << 30);
  }

  private static void applyChanges(RandomHousehold household, int changeCount) {
    IntStream.range(0, changeCount).forEach(_ -> household.applyRandomChange());
  }

  private static void assertUsage(TreeView view, Random random) {
    Map<String, Set<Integer>> rowsByPath = new TreeMap<>();
    collectStorageRows(view, "", rowsByPath);
    RecordTable table = view.getSnapshot().getTable();
    rowsByPath.forEach((path, rows) -> {
      if (path.lastIndexOf('/') > 0 && random.nextInt(4) > 0) {
        return;
      }
      DiskUsage usage = DiskUsage.measurePath(view, path.isEmpty() ? "/" : path, 10_000);
      assertThat(usage.total()).as(path).isEqualTo(sumRows(table, rows));
      Map<List<Long>, List<Integer>> twins =
          rows.stream()
              .collect(
                  Collectors.groupingBy(
                      row -> List.of(table.getSize(row), table.getModifiedMillis(row))));
      List<Integer> uncompared =
          twins.values().stream()
              .filter(group -> group.size() > 1)
              .flatMap(List::stream)
              .filter(
                  row -> table.getSize(row) > 0 && !Fingerprint.isRecorded(view.getSnapshot(), row))
              .toList();
      assertThat(usage.uncompared()).as(path).isEqualTo(sumRows(table, uncompared));
      List<Total> expected = new ArrayList<>();
      view.iterate(path.isEmpty() ? "/" : path, 0)
          .forEachRemaining(entry ->
              expected.add(
                  sumRows(
                      table,
                      entry.isDirectory()
                          ? rowsByPath.get(path + "/" + entry.name())
                          : findStorageRows(view, entry))));
      assertThat(usage.children().stream().map(DiskUsage.Child::total))
          .as(path)
          .containsExactlyInAnyOrderElementsOf(expected);
    });
  }

  private static Set<Integer> collectStorageRows(
      TreeView view, String path, Map<String, Set<Integer>> rowsByPath) {
    Set<Integer> rows = new HashSet<>();
    view.iterate(path.isEmpty() ? "/" : path, 0)
        .forEachRemaining(entry ->
            rows.addAll(
                entry.isDirectory()
                    ? collectStorageRows(view, path + "/" + entry.name(), rowsByPath)
                    : findStorageRows(view, entry)));
    rowsByPath.put(path, rows);
    return rows;
  }

  private static Set<Integer> findStorageRows(TreeView view, Entry entry) {
    if (entry.type() != EntryType.FILE) {
      return Set.of();
    }
    int row = view.getSnapshot().findRow(RecordKey.ofEntity(entry.recordId()));
    int storageRow = view.getCopyGroups().findStorageRow(row);
    return Set.of(storageRow == RecordTable.NONE ? row : storageRow);
  }

  private static Total sumRows(RecordTable table, Collection<Integer> rows) {
    return new Total(rows.stream().mapToLong(table::getSize).sum(), rows.size());
  }
}
