package hometree.tree;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.index.DerivedStateStore;
import hometree.index.FileImageStore;
import hometree.index.IndexImage;
import hometree.index.OffHeapPageAllocator;
import hometree.index.ReplicaSnapshot;
import hometree.model.Id;
import hometree.tree.column.Names;
import hometree.tree.name.EntryNames;
import hometree.tree.service.TreeIndex;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares the tree with {@link ReferenceTree}. Set {@code -Dtree.seeds} for a longer run. */
class TreePropertyTest {
  private static final InstantSource CLOCK = InstantSource.fixed(Instant.EPOCH);
  private static final long LARGE_HEAP_BYTES = 1L << 30;

  private record Checkpoint(TreeView view, ReferenceTree expected) {}

  static IntStream getSeeds() {
    return IntStream.range(0, Integer.getInteger("tree.seeds", 32));
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void everyViewEqualsTheReferenceWhateverWasCachedOrArrivedFirst(int seed) {
    Random random = new Random(seed * 7919L);
    RandomHousehold household =
        new RandomHousehold(random, List.of(900, 12, 150, 12).get(seed % 4));
    AtomicReference<ReplicaSnapshot> snapshot =
        new AtomicReference<>(household.log.createSnapshot());

    TreeIndex index =
        new TreeIndex(
            () -> Objects.requireNonNull(snapshot.get()),
            Runnable::run,
            CLOCK,
            seed % 3 == 2 ? 100_000 : LARGE_HEAP_BYTES);
    List<Checkpoint> checkpoints = new ArrayList<>();
    for (int step = 0; step < 16; step++) {
      for (int count = 1 + random.nextInt(random.nextBoolean() ? 3 : 40); count > 0; count--) {
        household.applyRandomChange();
      }
      // Compaction replaces the table and renumbers every row.
      snapshot.set(
          random.nextInt(16) == 0
              ? household.log.replayShuffled(random)
              : household.log.createSnapshot());
      if (random.nextInt(4) > 0) {
        index.runMaintenance(random::nextBoolean);
      }
      TreeView view = index.getView();
      checkpoints.add(
          new Checkpoint(
              view, new ReferenceTree(household.log.winners, view.getSnapshot().getHousehold())));
      assertViewMatches(checkpoints.getLast(), random);
      if (random.nextInt(3) == 0) {
        assertViewMatches(checkpoints.get(random.nextInt(checkpoints.size())), random);
      }
    }
    ReplicaSnapshot shuffled = household.log.replayShuffled(random);
    TreeView fresh =
        new TreeIndex(() -> shuffled, Runnable::run, CLOCK, LARGE_HEAP_BYTES).getView();
    assertViewMatches(new Checkpoint(fresh, checkpoints.getLast().expected()), random);
    for (String path : checkpoints.getLast().expected().directories.keySet()) {
      assertThat(iterateAll(fresh, path, 0)).isEqualTo(iterateAll(index.getView(), path, 0));
    }
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void groupsAndSegmentsFromAnyOlderImageEqualTheReference(int seed, @TempDir Path directory) {
    Random random = new Random(seed * 104_729L);
    RandomHousehold household = new RandomHousehold(random, 12);
    FileImageStore store =
        new FileImageStore(directory, new OffHeapPageAllocator(directory, Long.MAX_VALUE));
    household.log.moveIndex(store);
    int storedRowCount = 0;
    for (int start = 0; start < 8; start++) {
      applyRandomChanges(household, start == 0 ? 150 : random.nextInt(20));
      ReplicaSnapshot snapshot = household.log.createSnapshot();
      DerivedStateStore states = snapshot.getTable().getDerivedStates();
      assertThat(states.getPublishedRowCount()).isEqualTo(storedRowCount);
      TreeIndex index = new TreeIndex(() -> snapshot, Runnable::run, CLOCK, LARGE_HEAP_BYTES);
      TreeView view = index.getView();
      assertViewMatches(
          new Checkpoint(view, new ReferenceTree(household.log.winners, snapshot.getHousehold())),
          random);

      index.runMaintenance(() -> false);
      storedRowCount = states.getPublishedRowCount();
      applyRandomChanges(household, random.nextInt(3));
      IndexImage.writeImage(store, household.log.createSnapshot(), () -> false);
      household.log.restoreIndex(store);
    }
    assertThat(storedRowCount).isPositive();
  }

  private static void applyRandomChanges(RandomHousehold household, int changeCount) {
    IntStream.range(0, changeCount).forEach(_ -> household.applyRandomChange());
  }

  private static void assertViewMatches(Checkpoint checkpoint, Random random) {
    TreeView view = checkpoint.view();
    ReferenceTree expected = checkpoint.expected();
    assertThat(view.getFileCount()).isEqualTo(expected.countFiles());
    expected.directories.forEach(
        (path, directory) -> assertDirectoryMatches(view, expected, path, directory, random));
    String rule = ReferenceTree.RULES.get(random.nextInt(2, ReferenceTree.RULES.size()));
    List<Entry> results =
        readAllPages(
            request -> view.search(rule, request), PageRequest.ofFirst(SortKey.NAME, false, 300));
    assertThat(results.stream().map(Entry::recordId).sorted().toList())
        .as(rule)
        .isEqualTo(expected.findSearchResults(rule).stream().sorted().toList());
    assertThat(results)
        .allMatch(
            entry -> Objects.equals(entry.path(), expected.canonicalPaths.get(entry.recordId())))
        .allMatch(entry ->
            entry.isDirectory()
                ? entry.copyCount() == 0
                : entry.copyCount()
                    == Math.max(1, expected.copies.listCountedCopies(entry.recordId()).size()));
  }

  private static void assertDirectoryMatches(
      TreeView view,
      ReferenceTree expected,
      String path,
      ReferenceTree.Directory directory,
      Random random) {
    SortKey sort = List.of(SortKey.values()).get(random.nextInt(SortKey.values().length));
    boolean descending = random.nextBoolean();
    List<String> names = expected.listNames(directory, sort, descending);
    int limit = 1 + random.nextInt(1 + names.size() / 3) + names.size() / 20;
    List<Entry> entries =
        readAllPages(
            request -> view.list(path, request), PageRequest.ofFirst(sort, descending, limit));
    assertThat(getNames(entries)).as("%s by %s", path, sort).isEqualTo(names);
    assertThat(new HashSet<>(names.stream().map(Names::foldText).toList())).hasSameSizeAs(names);
    assertThat(names).allMatch(EntryNames::isValid);

    assertAnchoredPageMatches(
        view,
        path,
        entries,
        PageRequest.ofFirst(sort, descending, limit),
        new Random(names.hashCode() + limit));

    int offset = random.nextInt(names.size() + 2);
    Page<Entry> page = view.list(path, new PageRequest(sort, descending, offset, 5, null));
    assertThat(page.totalCount()).isEqualTo(names.size());
    assertThat(page.entries()).isEqualTo(entries.stream().skip(offset).limit(5).toList());
    if (random.nextInt(4) == 0) {
      assertThat(getNames(iterateAll(view, path, offset)))
          .isEqualTo(
              expected.listNames(directory, SortKey.NAME, false).stream().skip(offset).toList());
    }
    for (Entry entry : page.entries()) {
      assertThat(view.resolve(path + "/" + entry.name())).isEqualTo(entry);
      assertThat(view.resolveId(entry.id()).id()).isEqualTo(entry.id());
      Id id = entry.recordId();
      if (expected.canonicalPaths.containsKey(id)) {
        assertThat(view.statById(entry.id()).path()).isEqualTo(expected.canonicalPaths.get(id));
      }
    }
  }

  private static void assertAnchoredPageMatches(
      TreeView view, String path, List<Entry> entries, PageRequest order, Random random) {
    if (entries.isEmpty()) {
      return;
    }
    boolean directoriesFirst = random.nextBoolean();
    List<Entry> expected =
        entries.stream()
            .sorted(Comparator.comparing(entry -> directoriesFirst && !entry.isDirectory()))
            .toList();
    int index = random.nextInt(expected.size());
    List<PageRequest.Anchor> anchors =
        List.of(new PageRequest.Anchor(expected.get(index).id(), 12));
    Page<Entry> page =
        view.list(
            path,
            new PageRequest(
                order.sort(),
                order.descending(),
                directoriesFirst,
                10,
                anchors,
                order.limit(),
                null));
    assertThat(page.offset()).isEqualTo(Math.max(0, index - 2));
    assertThat(page.entries())
        .isEqualTo(expected.stream().skip(page.offset()).limit(order.limit()).toList());
  }

  private static List<Entry> readAllPages(
      Function<PageRequest, Page<Entry>> readPage, PageRequest first) {
    Page<Entry> page = readPage.apply(first);
    List<Entry> entries = new ArrayList<>(page.entries());
    while (page.nextCursor() != null) {
      page = readPage.apply(first.withCursor(page.nextCursor()));
      entries.addAll(page.entries());
    }
    return entries;
  }

  private static List<Entry> iterateAll(TreeView view, String path, int offset) {
    List<Entry> entries = new ArrayList<>();
    view.iterate(path, offset).forEachRemaining(entries::add);
    return entries;
  }

  private static List<String> getNames(List<Entry> entries) {
    return entries.stream().map(Entry::name).toList();
  }
}
