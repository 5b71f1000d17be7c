package hometree.tree.listing;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hometree.codec.BodyCodec;
import hometree.index.IndexCompaction;
import hometree.index.PageAllocator;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Folder;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Volume;
import hometree.tree.ChangeLog;
import hometree.tree.Entry;
import hometree.tree.Page;
import hometree.tree.PageRequest;
import hometree.tree.SortKey;
import hometree.tree.TreeFixture;
import hometree.tree.TreeView;
import hometree.tree.order.Bitmaps;
import hometree.tree.page.CursorStore;
import hometree.tree.rule.Rule;
import hometree.tree.service.TreeIndex;
import hometree.tree.structure.FolderRecord;
import hometree.tree.structure.FolderTree;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Tests the cache, the background work and cursors on a folder of {@link #FILE_COUNT} files. */
class TreeIndexTest {
  private static final int FILE_COUNT = 10_000;
  private static final int SEGMENT_ROWS = 1 << PageAllocator.HEAP.getSegmentShift();
  private static final long LARGE_HEAP_BYTES = 1L << 30;
  private static final ListingKey PHOTOS = new ListingKey.Matches(Rule.parse("kind:photo"));
  private static final PageRequest FIRST_PAGE = PageRequest.ofFirst(SortKey.NAME, false, 500);

  private final Random random = new Random(1);
  private final ChangeLog log = new ChangeLog();
  private final Id drive =
      log.create(0, BodyCodec.encodeVolume(new Volume("card", ChangeLog.DEVICES.getFirst(), true)));
  private final Deque<Id> files = new ArrayDeque<>();
  private volatile ReplicaSnapshot snapshot;
  private Instant now = Instant.EPOCH;

  TreeIndexTest() {
    log.create(0, BodyCodec.encodeFolder(Id.NONE, new Folder("Photos", "kind:photo", List.of())));
    IntStream.range(0, FILE_COUNT).forEach(_ -> addFile());
    snapshot = log.createSnapshot();
  }

  @Test
  void noRuleIsEvaluatedBeforeARequest() {
    TreeIndex index = createIndex(LARGE_HEAP_BYTES);
    index.runMaintenance(() -> false);
    assertThat(index.getState().cache.copySlots()).isEmpty();
  }

  @Test
  void anEditOfALiveFolderDecodesNoSubfolderAgain() {
    Id parent = log.create(0, BodyCodec.encodeFolder(Id.NONE, new Folder("Albums", "", List.of())));
    Id child = log.create(0, BodyCodec.encodeFolder(parent, new Folder("Italy", "", List.of())));
    snapshot = log.createSnapshot();
    TreeIndex index = createIndex(LARGE_HEAP_BYTES);
    FolderRecord decoded = index.getState().folders.findNode(child).getDefinition();

    log.put(
        0,
        RecordKey.ofEntity(parent),
        BodyCodec.encodeFolder(Id.NONE, new Folder("Trips", "", List.of())));
    snapshot = log.createSnapshot();

    FolderTree.Node node = index.getState().folders.findNode(child);
    assertThat(node.getPath()).isEqualTo("/Trips/Italy");
    assertThat(node.getDefinition()).isSameAs(decoded);
  }

  @Test
  void maintenanceSealsEveryCompleteSegment() {
    TreeIndex index = createIndex(LARGE_HEAP_BYTES);
    for (int round = 0; round < 2; round++) {
      assertThat(countUnsealedRows(index)).isGreaterThan(2000);
      index.runMaintenance(() -> false);
      assertThat(countUnsealedRows(index)).isLessThan(SEGMENT_ROWS);
      replaceFiles(2000);
    }
  }

  @Test
  void cacheStaysWithinItsBudget() {
    TreeIndex index = createIndex(60_000);
    readEveryOrder(index, "/Photos");
    for (int size = 0; size < 60; size++) {
      PageRequest request = PageRequest.ofFirst(SortKey.SIZE, false, 1);
      assertThat(index.getView().search("size:<=" + size / 2, request).totalCount())
          .isEqualTo(FILE_COUNT);
      ListingCache cache = index.getState().cache;
      assertThat(cache.copySlots().stream().mapToLong(CacheSlot::getSizeInBytes).sum())
          .isBetween(1L, cache.getBudgetBytes());
    }
  }

  @Test
  void searchesThatWereReadOnceDoNotEvictFolders() {
    TreeIndex index = createIndex(200_000);
    readEveryOrder(index, "/Photos");
    ListingCache cache = index.getState().cache;
    for (int size = 0; size < 100; size++) {
      index.getView().search("size:<=" + size, PageRequest.ofFirst(SortKey.SIZE, false, 1));
    }
    assertThat(cache.findSlot(new ListingKey.Matches(Rule.parse("size:<=0")))).isNull();
    assertThat(cache.findSlot(PHOTOS)).isNotNull();
  }

  @Test
  void maintenanceUpdatesOnlyTheListingsInUse() {
    TreeIndex index = createIndex(LARGE_HEAP_BYTES);
    readEveryOrder(index, "/Photos");
    CacheSlot slot = requireNonNull(index.getState().cache.findSlot(PHOTOS));
    for (int idleSeconds : new int[] {1, 60}) {
      now = now.plusSeconds(idleSeconds);
      replaceFiles(2000);
      index.runMaintenance(() -> false);
      assertThat(requireNonNull(slot.membership).rowCount() == snapshot.getRowCount())
          .isEqualTo(idleSeconds == 1);
    }
  }

  @Test
  void compactedTableIsSealedBeforeItIsPublished() {
    TreeIndex index = createIndex(LARGE_HEAP_BYTES);
    replaceFiles(3000);
    readEveryOrder(index, "/Photos");
    replaceFiles(10);
    IndexCompaction compaction = new IndexCompaction(snapshot);
    index.prepareIndex(compaction.copySnapshot(() -> {}), compaction.getMapping(), () -> {}).run();
    replaceFiles(20);
    List<List<Entry>> expected = readFirstPages(index);
    snapshot = log.replaceTable(compaction);
    assertThat(countUnsealedRows(index)).isLessThan(SEGMENT_ROWS + 40);
    assertThat(index.getState().cache.findSlot(PHOTOS)).isNotNull();
    assertThat(readFirstPages(index)).isEqualTo(expected);
  }

  @Test
  void cursorSurvivesCompactionWhileItIsUsed() {
    TreeIndex index = createIndex(LARGE_HEAP_BYTES);
    PageRequest next =
        FIRST_PAGE.withCursor(index.getView().list("/Photos", FIRST_PAGE).nextCursor());
    List<Entry> expected =
        index
            .getView()
            .list("/Photos", new PageRequest(SortKey.NAME, false, 500, 500, null))
            .entries();
    replaceFiles(1000);
    snapshot = log.replayShuffled(random);
    assertThat(index.getView().list("/Photos", next).entries()).isEqualTo(expected);

    now = now.plus(CursorStore.COMPACTED_IDLE_TIMEOUT).plusMillis(1);
    index.expireCursors();
    assertThatThrownBy(() -> index.getView().list("/Photos", next)).hasMessageContaining("expired");
  }

  @Test
  void cursorContinuesAfterItsTableIsReplaced() {
    TreeIndex index = createIndex(4_000_000);
    readEveryOrder(index, "/Photos");

    PageRequest request = PageRequest.ofFirst(SortKey.SIZE, true, 10);
    int entryCount = request.limit() * 18;
    List<Entry> expected =
        index
            .getView()
            .list("/Photos", PageRequest.ofFirst(SortKey.SIZE, true, entryCount))
            .entries();
    Page<Entry> page = index.getView().list("/Photos", request);
    snapshot = log.replayShuffled(random);
    TreeView view = index.getView();

    List<Entry> entries = new ArrayList<>(page.entries());
    while (entries.size() < entryCount) {
      page = view.list("/Photos", request.withCursor(page.nextCursor()));
      entries.addAll(page.entries());
    }
    assertThat(entries).isEqualTo(expected);
  }

  @Test
  void concurrentReadersEachSeeOneWholeSnapshot() {
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      TreeIndex index = createIndex(LARGE_HEAP_BYTES);
      List<CompletableFuture<Void>> readers =
          List.of(SortKey.values()).stream()
              .map(sort -> CompletableFuture.runAsync(() -> readListings(index, sort), threads))
              .toList();
      for (int round = 0;
          round < 400 && !readers.stream().allMatch(CompletableFuture::isDone);
          round++) {
        replaceFiles(random.nextInt(400));
        index.runMaintenance(() -> false);
        index.getView().list("/Photos", FIRST_PAGE);
      }
      readers.forEach(CompletableFuture::join);
    }
  }

  private int countUnsealedRows(TreeIndex index) {
    return snapshot.getRowCount()
        - SEGMENT_ROWS * index.getState().getSegmentsFor(Bitmaps.EMPTY).getSealedCount();
  }

  private static void readEveryOrder(TreeIndex index, String path) {
    for (SortKey sort : SortKey.values()) {
      index.getView().list(path, PageRequest.ofFirst(sort, false, 1));
    }
  }

  private static void readListings(TreeIndex index, SortKey sort) {
    for (String path : List.of("/Photos", "/Devices/card", "/Photos", "/Devices/card")) {
      TreeView view = index.getView();
      PageRequest request = PageRequest.ofFirst(sort, false, 500);
      Page<Entry> page = view.list(path, request);
      List<Entry> entries = new ArrayList<>(page.entries());
      while (page.nextCursor() != null) {
        page = index.getView().list(path, request.withCursor(page.nextCursor()));
        entries.addAll(page.entries());
      }
      ReplicaSnapshot first = view.getSnapshot();
      assertThat(entries)
          .hasSize(FILE_COUNT)
          .allMatch(entry -> first.isLive(first.findRow(RecordKey.ofEntity(entry.recordId()))));
      assertThat(entries.stream().map(Entry::name).distinct().count()).isEqualTo(FILE_COUNT);
    }
  }

  private static List<List<Entry>> readFirstPages(TreeIndex index) {
    return Stream.of(SortKey.values())
        .map(sort -> index.getView().list("/Photos", PageRequest.ofFirst(sort, false, 500)))
        .map(Page::entries)
        .toList();
  }

  private TreeIndex createIndex(long heapBytes) {
    return new TreeIndex(() -> snapshot, Runnable::run, () -> now, heapBytes);
  }

  private void addFile() {
    files.add(
        log.create(
            0,
            TreeFixture.createBody(RecordType.FILE, drive, random.nextInt(FILE_COUNT) + ".jpg")));
  }

  private void replaceFiles(int count) {
    for (int i = 0; i < count; i++) {
      log.put(0, RecordKey.ofEntity(files.remove()), Body.ofTombstone(RecordType.FILE));
      addFile();
    }
    snapshot = log.createSnapshot();
  }
}
