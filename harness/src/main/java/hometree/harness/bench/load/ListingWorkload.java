package hometree.harness.bench.load;

import hometree.harness.HarnessException;
import hometree.harness.bench.household.BenchDevice;
import hometree.harness.bench.household.BenchHousehold;
import hometree.harness.client.ApiClient;
import hometree.harness.client.ApiResponse;
import hometree.harness.client.Entry;
import hometree.harness.client.Page;
import hometree.harness.client.PageQuery;
import hometree.harness.workload.DevicePlan;
import hometree.harness.workload.StandardFolders;
import hometree.harness.workload.VolumeModel;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * People browsing: pages of 200 in a random sort order, from hot folders (the root, the rule
 * folders and the largest directory) and from random cold directories in equal parts. Half of the
 * requests continue the device's last listing if it has another page.
 */
public final class ListingWorkload {
  private static final List<String> SORT_KEYS = List.of("name", "modified", "taken", "size");
  private static final int MAX_COLD_FOLDERS_PER_VOLUME = 20_000;
  private static final int UNKNOWN_COUNT = -1;

  private record Folder(String path, int expectedCount) {}

  private record Position(Folder folder, PageQuery query) {}

  private final List<Folder> hotFolders = new ArrayList<>();
  private final List<Folder> coldFolders = new ArrayList<>();

  public ListingWorkload(BenchHousehold household) {
    this(
        household.listStableOwners().stream()
            .map(owner -> Map.entry(owner.plan().getTreePath(), owner.volume().getModel()))
            .toList(),
        StandardFolders.PATHS.size());
  }

  /** {@code volumes} holds the tree path and the model of each volume that never changes. */
  public ListingWorkload(List<Map.Entry<String, VolumeModel>> volumes, int rootFolderCount) {
    volumes.forEach(volume -> addColdFolders(volume.getKey(), volume.getValue()));
    hotFolders.add(new Folder("/", rootFolderCount + 1));
    StandardFolders.PATHS.forEach(path -> hotFolders.add(new Folder(path, UNKNOWN_COUNT)));
    hotFolders.add(
        coldFolders.stream().max(Comparator.comparingInt(Folder::expectedCount)).orElseThrow());
  }

  private void addColdFolders(String treePath, VolumeModel model) {
    int[] childCounts = model.countChildren();
    for (int index = 0;
        index < Math.min(childCounts.length, MAX_COLD_FOLDERS_PER_VOLUME);
        index++) {
      String path = treePath + model.getDirectoryPath(index);
      coldFolders.add(new Folder(path, childCounts[index]));
    }
  }

  /** Adds a client for each of {@code devices} to {@code load}; returns their latencies. */
  public LatencyRecorder addClients(
      OpenLoopLoad load, List<BenchDevice> devices, int requestsPerSecond) {
    LatencyRecorder latencies = new LatencyRecorder();
    for (BenchDevice device : devices) {
      addClient(load, device.plan(), device.getClient(), requestsPerSecond, latencies);
    }
    return latencies;
  }

  /** Adds a client of one device to {@code load}. */
  public void addClient(
      OpenLoopLoad load,
      DevicePlan device,
      ApiClient client,
      int requestsPerSecond,
      LatencyRecorder latencies) {
    AtomicReference<@Nullable Position> nextPage = new AtomicReference<>();
    load.addStream(
        requestsPerSecond,
        (scheduledNanos, random) -> {
          Position continued = random.nextBoolean() ? nextPage.getAndSet(null) : null;
          Position position = continued != null ? continued : drawFirstPage(random);
          ApiResponse response = client.sendGet(position.query().toRequestTarget());
          latencies.recordSince(device.deviceClass().getLabel(), scheduledNanos);
          Page page = response.requireSuccess().parseAs(Page.class);
          checkPage(device, position, page);
          if (page.nextCursor() != null) {
            nextPage.set(
                new Position(position.folder(), position.query().withCursor(page.nextCursor())));
          }
        });
  }

  private Position drawFirstPage(SplittableRandom random) {
    List<Folder> folders = random.nextBoolean() ? hotFolders : coldFolders;
    Folder folder = folders.get(random.nextInt(folders.size()));
    String sort = SORT_KEYS.get(random.nextInt(SORT_KEYS.size()));
    return new Position(
        folder, PageQuery.ofPath(folder.path()).withSort(sort, random.nextBoolean()));
  }

  private static void checkPage(DevicePlan device, Position position, Page page) {
    PageQuery query = position.query();
    int expectedCount = position.folder().expectedCount();
    boolean countMatches = expectedCount == UNKNOWN_COUNT || page.totalCount() == expectedCount;
    long expectedLength =
        page.nextCursor() != null
            ? query.limit()
            : page.totalCount() == 0 ? 0 : (page.totalCount() - 1) % query.limit() + 1;
    if (!countMatches || page.entries().size() != expectedLength || !isSorted(query, page)) {
      throw new HarnessException(
          "%s answered %s with %d entries of %d (expected total %d, sorted %s)"
              .formatted(
                  device.name(),
                  query.toRequestTarget(),
                  page.entries().size(),
                  page.totalCount(),
                  expectedCount,
                  isSorted(query, page)));
    }
  }

  /** Checks the order of files by size or capture date, whose collation is unambiguous. */
  private static boolean isSorted(PageQuery query, Page page) {
    Comparator<Entry> ascending =
        switch (query.sort()) {
          case "size" -> Comparator.comparingLong(Entry::size);
          case "taken" -> Comparator.comparing(entry -> String.valueOf(entry.taken()));
          default -> (_, _) -> 0;
        };
    List<Entry> files = page.entries().stream().filter(entry -> !entry.isDirectory()).toList();
    return files.equals(
        files.stream().sorted(query.descending() ? ascending.reversed() : ascending).toList());
  }
}
