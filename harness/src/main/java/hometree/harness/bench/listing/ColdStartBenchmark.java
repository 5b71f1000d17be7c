package hometree.harness.bench.listing;

import hometree.harness.bench.load.LatencyRecorder;
import hometree.index.FileImageStore;
import hometree.index.OffHeapPageAllocator;
import hometree.model.Body;
import hometree.model.DeviceId;
import hometree.model.Fields;
import hometree.model.RecordKey;
import hometree.platform.rocksdb.RocksKeyValueStore;
import hometree.replica.Environment;
import hometree.replica.Replica;
import hometree.runtime.Scheduler;
import hometree.tree.PageRequest;
import hometree.tree.SortKey;
import hometree.tree.report.DiskUsage;
import hometree.tree.service.Tree;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;

/**
 * Times a new process on a stored household with 200 rule folders: their first and later pages,
 * unseen searches, disk usage, and pages during a backlog. The arguments are a state directory and
 * a number of files, of which a third are copies. If the directory is missing, the run only fills
 * it. The backlog changes it, so time a copy.
 */
public final class ColdStartBenchmark {
  private static final int FOLDER_COUNT = 200;
  private static final int BACKLOG_CHANGES = 300_000;
  private static final long PAGE_INTERVAL_NANOS = 10_000_000;
  private static final List<String> KINDS = List.of("photo", "video", "photo", "document", "audio");
  private static final List<String> WORDS =
      List.of("4711", "report", "img", "invoice", "todo", "scan", "holiday");

  /** No name has the first ones, and a few have the others. */
  private static final List<String> RARE_WORDS =
      List.of("zebra", "kubernetes", "todo", "20194711", "dsc_0471");

  /** The arguments are a kind, a year, a number and a word. */
  private static final List<String> RULE_FORMATS =
      List.of(
          "kind:%1$s size:>%3$d",
          "kind:%1$s taken:%2$d size:>%3$dKB",
          "ext:jpg,pdf,mp3 modified:>%2$d size:>%3$d",
          "%4$s size:>%3$d",
          "name:*%3$d*",
          "path:%2$d kind:%1$s size:>%3$d",
          "device:backup0 kind:%1$s size:>%3$d",
          "copies:1 kind:%1$s size:>%3$d",
          "tag:tag%3$d OR rating:5",
          "kind:%1$s -tag:tag%3$d");

  private final SplittableRandom random = new SplittableRandom(3);
  private final LatencyRecorder latencies = new LatencyRecorder();
  private final Tree tree;

  private ColdStartBenchmark(Tree tree) {
    this.tree = tree;
  }

  public static void main(String[] arguments) throws IOException {
    boolean isNew = !Files.exists(Path.of(arguments[0]));
    Path directory = Files.createDirectories(Path.of(arguments[0]));
    try (RocksKeyValueStore store = RocksKeyValueStore.open(directory.resolve("store"));
        ExecutorService apply = Executors.newSingleThreadExecutor()) {
      FileImageStore images =
          new FileImageStore(directory.resolve("index"), new OffHeapPageAllocator(directory));
      Replica replica =
          Replica.open(
              store, new DeviceId(1, 1), Environment.ofSystem(apply, Scheduler.ofSystem(), images));
      if (isNew) {
        populateReplica(replica, Integer.parseInt(arguments[1]));
      }
      System.out.println("CPU ms until the replica is open: " + getCpuMillis());
      try (Tree tree = Tree.start(replica)) {
        if (isNew) {
          createFolders(tree);
          tree.runMaintenance();
        } else {
          new ColdStartBenchmark(tree).runPhases(new ReplicaPopulator(replica));
        }
      }
      replica.closeIndexImage();
    }
  }

  private static void populateReplica(Replica replica, int fileCount) {
    new ReplicaPopulator(replica).createHousehold(fileCount - fileCount / 3);
    BackupPopulator backups = new BackupPopulator(replica);
    int[] records = backups.createCopies(fileCount / 3);
    backups.writeFingerprints(records);
    backups.writeEach(
        Arrays.stream(records).filter(record -> record % 101 == 0).toArray(),
        (transaction, file) -> {
          String field = Fields.TAG_PREFIX + "tag" + file.id().sequence() % FOLDER_COUNT;
          transaction.put(new RecordKey(file.key().subject(), field), Body.ofText(""));
        });
  }

  private static void createFolders(Tree tree) {
    for (int index = 0; index < FOLDER_COUNT; index++) {
      String rule =
          getRuleFormat(index)
              .formatted(
                  KINDS.get(index / RULE_FORMATS.size() % KINDS.size()),
                  2015 + index % 9,
                  index,
                  WORDS.get(index % WORDS.size()));
      tree.getEditor()
          .putFolder("/Folder " + index, rule, isGrouped(index) ? List.of("month") : List.of());
    }
  }

  private static String getRuleFormat(int folderIndex) {
    return RULE_FORMATS.get(folderIndex % RULE_FORMATS.size());
  }

  private static boolean isGrouped(int folderIndex) {
    return folderIndex % 30 == 20;
  }

  private void runPhases(ReplicaPopulator populator) {
    for (int index = 0; index < FOLDER_COUNT; index++) {
      String shape =
          isGrouped(index) ? "grouped" : getRuleFormat(index).replaceAll("%\\d\\$.", "X");
      listFolder(index, 0, index == 0 ? "first request" : "uncached", "uncached " + shape);
    }
    waitUntilIdle();
    System.out.println("CPU ms until idle: " + getCpuMillis());
    for (int count = 0; count < FOLDER_COUNT; count++) {
      browseFolder("idle");
    }
    measureSearches(WORDS, "search ");
    measureSearches(RARE_WORDS, "rare search ");
    for (int count = 0; count < 8; count++) {
      measureUsage(count == 0 ? "first du" : "du");
    }
    CompletableFuture<Void> backlog =
        CompletableFuture.runAsync(
            () -> writeBacklog(populator), task -> Thread.ofPlatform().start(task));
    while (!backlog.isDone()) {
      browseFolder("backlog");
    }
    backlog.join();
    measureUsage("du after the backlog");
    for (int count = 0; count < 8; count++) {
      populator.changeFiles(8);
      measureUsage("du after 8 changes");
    }
    System.gc();
    System.out.println(
        "heap MiB: " + (ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20));
    latencies
        .summarizeLatencies()
        .properties()
        .forEach(entry -> System.out.printf("%s %s%n", entry.getKey(), entry.getValue()));
  }

  private void measureSearches(List<String> words, String label) {
    for (int count = 0; count < 16 * words.size(); count++) {
      String word = words.get(count % words.size());
      long start = System.nanoTime();
      // The extra term makes each rule new to the cache.
      tree.getView().search(word + " -tag:unused" + count, createRequest(0));
      latencies.recordSince(label + word, start);
    }
  }

  private void measureUsage(String label) {
    long start = System.nanoTime();
    DiskUsage.measurePath(tree.getView(), "/Devices", 50);
    latencies.recordSince(label, start);
  }

  private void writeBacklog(ReplicaPopulator populator) {
    long start = System.nanoTime();
    for (int count = 0; count < BACKLOG_CHANGES; count += ReplicaPopulator.BATCH_SIZE) {
      populator.changeFiles();
    }
    latencies.recordSince("writing the backlog", start);
  }

  private void browseFolder(String phase) {
    int index = random.nextInt(FOLDER_COUNT);
    int totalCount = listFolder(index, 0, phase + " first page");
    listFolder(index, random.nextInt(totalCount + 1), phase + " offset");
  }

  /** Records the time of one page under each of {@code labels}, and returns the total count. */
  private int listFolder(int folderIndex, int offset, String... labels) {
    LockSupport.parkNanos(PAGE_INTERVAL_NANOS);
    long start = System.nanoTime();
    int totalCount =
        tree.getView().list("/Folder " + folderIndex, createRequest(offset)).totalCount();
    for (String label : labels) {
      latencies.recordSince(label, start);
    }
    return totalCount;
  }

  private PageRequest createRequest(int offset) {
    SortKey sort = List.of(SortKey.values()).get(random.nextInt(SortKey.values().length));
    return new PageRequest(sort, random.nextBoolean(), offset, 200, null);
  }

  private static void waitUntilIdle() {
    for (long before = 0; getCpuMillis() - before > 50; LockSupport.parkNanos(500_000_000)) {
      before = getCpuMillis();
    }
  }

  private static long getCpuMillis() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis();
  }
}
