package hometree.harness.bench.listing;

import hometree.harness.Directories;
import hometree.harness.HarnessException;
import hometree.harness.bench.load.LatencyRecorder;
import hometree.index.OffHeapPageAllocator;
import hometree.model.DeviceId;
import hometree.platform.rocksdb.RocksKeyValueStore;
import hometree.replica.Environment;
import hometree.replica.Replica;
import hometree.runtime.Scheduler;
import hometree.tree.Entry;
import hometree.tree.Page;
import hometree.tree.PageRequest;
import hometree.tree.SortKey;
import hometree.tree.TreeView;
import hometree.tree.service.Tree;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Times pages, searches and iteration on a {@link Tree}. The arguments are the number of files and,
 * optionally, how many of them are copies.
 */
public final class ListingBenchmark {
  private static final int PAGE_SIZE = 200;
  private static final int BURST_CHANGES = 300_000;
  private static final int ROUNDS = 3;
  private static final long REQUEST_INTERVAL_NANOS = 2_000_000;
  private static final long SETTLE_NANOS = 6_000_000_000L;
  private static final List<String> HOT_PATHS =
      List.of(
          ReplicaPopulator.HUGE_DIRECTORY,
          "/Photos",
          "/Photos 2019",
          "/Documents",
          "/By month/2019/06",
          "/");

  private final ReplicaPopulator populator;
  private final Replica replica;
  private final Tree tree;
  private final SplittableRandom random = new SplittableRandom(2);
  private LatencyRecorder latencies = new LatencyRecorder();

  private ListingBenchmark(Replica replica, int fileCount, int copyCount) {
    this.replica = replica;
    populator = new ReplicaPopulator(replica);
    populator.createHousehold(fileCount - copyCount);
    BackupPopulator backups = new BackupPopulator(replica);
    backups.writeFingerprints(backups.createCopies(copyCount));
    long start = System.nanoTime();
    tree = Tree.start(replica);
    tree.getView();
    latencies.recordSince("first view", start);
    start = System.nanoTime();
    tree.getView().getCopyGroups();
    latencies.recordSince("first grouping of copies", start);
  }

  public static void main(String[] arguments) {
    Path directory = Directories.createTemporary("hometree-listing-");
    try (RocksKeyValueStore store = RocksKeyValueStore.open(directory.resolve("store"));
        ExecutorService apply = Executors.newSingleThreadExecutor()) {
      Environment environment =
          Environment.ofSystem(apply, Scheduler.ofSystem(), new OffHeapPageAllocator(directory));
      new ListingBenchmark(
              Replica.open(store, new DeviceId(1, 1), environment),
              Integer.parseInt(arguments[0]),
              arguments.length > 1 ? Integer.parseInt(arguments[1]) : 0)
          .runPhases();
    } finally {
      Directories.deleteRecursively(directory);
    }
  }

  private void runPhases() {
    tree.getEditor().putFolder("/Photos", "kind:photo", List.of());
    tree.getEditor().putFolder("/Photos 2019", "kind:photo taken:2019", List.of());
    tree.getEditor().putFolder("/Documents", "kind:document", List.of());
    tree.getEditor().putFolder("/By month", "kind:photo", List.of("year", "month"));
    browseFor(SETTLE_NANOS);
    printPhase("warm-up");
    browseFor(SETTLE_NANOS);
    printPhase("idle");
    for (int round = 0; round < ROUNDS; round++) {
      browseDuringBurst();
      LockSupport.parkNanos(SETTLE_NANOS / 2);
      printPhase("burst " + (round + 1));
    }
    for (int round = 0; round < 2; round++) {
      measureNewRules(round);
      printPhase("new rules " + (round + 1));
    }
    measureIteration();
    printPhase("iteration");
    System.gc();
    System.out.println(
        "heap in use: "
            + (ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20)
            + " MiB");
    tree.close();
  }

  private void browseFor(long nanos) {
    long end = System.nanoTime() + nanos;
    browseUntil(() -> System.nanoTime() > end);
  }

  private void browseDuringBurst() {
    CompletableFuture<Void> burst =
        CompletableFuture.runAsync(
            () -> {
              long start = System.nanoTime();
              for (int count = 0; count < BURST_CHANGES; count += ReplicaPopulator.BATCH_SIZE) {
                populator.changeFiles();
              }
              latencies.recordSince("writing the burst", start);
            },
            task -> Thread.ofPlatform().start(task));
    browseUntil(burst::isDone);
    burst.join();
  }

  /** One client with a pause between requests, so each latency is a service time. */
  private void browseUntil(BooleanSupplier isFinished) {
    while (!isFinished.getAsBoolean()) {
      boolean isHot = random.nextBoolean();
      String path = pickElement(isHot ? HOT_PATHS : populator.coldDirectories);
      PageRequest request = createRequest(0);
      Page<Entry> page = listPage(isHot ? "hot first page" : "cold first page", path, request);
      if (page.nextCursor() != null) {
        listPage("next page", path, request.withCursor(page.nextCursor()));
        page =
            listPage(
                "page at a random offset",
                path,
                createRequest(random.nextInt(page.totalCount() * 9 / 10)));
      }
      if (!page.entries().isEmpty()) {
        long start = System.nanoTime();
        tree.getView().find(path + "/" + pickElement(page.entries()).name());
        latencies.recordSince("resolve a path", start);
      }
    }
  }

  private Page<Entry> listPage(String label, String path, PageRequest request) {
    LockSupport.parkNanos(REQUEST_INTERVAL_NANOS);
    long start = System.nanoTime();
    Page<Entry> page = tree.getView().list(path, request);
    latencies.recordSince(label, start);
    latencies.recordSince("any page", start);
    return page;
  }

  private void measureNewRules(int round) {
    List<String> rules =
        List.of(
            "kind:photo", "taken:2019", "kind:document -path:node_modules", "report", "size:>1KB");
    for (int repeat = 0; repeat < 8; repeat++) {
      for (String rule : rules) {
        // The extra term makes each rule new to the cache.
        String newRule = rule + " size:>" + (round * 100 + repeat);
        PageRequest request =
            PageRequest.ofFirst(
                List.of(SortKey.values()).get(repeat % SortKey.values().length),
                repeat >= 4,
                PAGE_SIZE);
        long start = System.nanoTime();
        int count = tree.getView().search(newRule, request).totalCount();
        latencies.recordSince("search " + rule + " (about " + count / 100_000 * 100 + "k)", start);
      }
    }
  }

  private void measureIteration() {
    TreeView view = tree.getView();
    long start = System.nanoTime();
    int count = 0;
    for (Iterator<Entry> entries = view.iterate(ReplicaPopulator.HUGE_DIRECTORY, 0);
        entries.hasNext();
        entries.next()) {
      count++;
    }
    latencies.recordSince("iterate " + count + " entries", start);
    if (count != view.list(ReplicaPopulator.HUGE_DIRECTORY, createRequest(0)).totalCount()) {
      throw new HarnessException(
          "iteration returned " + count + " entries, which is not total_count");
    }
  }

  private PageRequest createRequest(int offset) {
    return new PageRequest(
        pickElement(List.of(SortKey.values())), random.nextBoolean(), offset, PAGE_SIZE, null);
  }

  private <T> T pickElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private void printPhase(String name) {
    System.out.println(name + " (" + replica.getSnapshot().getRowCount() + " rows)");
    latencies
        .summarizeLatencies()
        .properties()
        .forEach(entry -> System.out.printf("  %-56s %s%n", entry.getKey(), entry.getValue()));
    latencies = new LatencyRecorder();
  }
}
