package hometree.harness.bench.load;

import hometree.harness.Concurrency;
import hometree.harness.bench.household.BenchHousehold;
import hometree.harness.client.ApiClient;
import hometree.harness.client.ApiResponse;
import hometree.harness.client.Page;
import hometree.harness.client.PageQuery;
import hometree.harness.workload.DevicePlan;
import hometree.harness.workload.VolumeModel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * What a device shows once it has a whole backlog.
 *
 * @param marker the note that each device wrote last before the reconnection
 */
public record BacklogTarget(
    long fileCount, String marker, String newestDirectoryPath, int newestDirectorySize) {
  public static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  /**
   * {@code model} is the laptop's volume after its changes; {@code fileCount} is the household's.
   */
  public static BacklogTarget ofLaptop(
      DevicePlan laptop, VolumeModel model, long fileCount, String marker) {
    int newestDirectory = model.getDirectoryCount() - 1;
    return new BacklogTarget(
        fileCount,
        marker,
        laptop.getTreePath() + model.getDirectoryPath(newestDirectory),
        model.countChildren()[newestDirectory]);
  }

  /** Waits until the device shows all markers and files and lists the newest directory. */
  public void waitUntilListed(String deviceName, ApiClient client, List<String> markerFileIds) {
    List<String> pendingIds = new ArrayList<>(markerFileIds);
    Concurrency.waitUntil(
        () -> deviceName + " to list " + fileCount + " files: " + client.getStatus(),
        BenchHousehold.TIMEOUT,
        POLL_INTERVAL,
        () -> isListed(client, pendingIds));
  }

  /** Polls once, and removes the files that show the marker from {@code pendingIds}. */
  public boolean isListed(ApiClient client, List<String> pendingIds) {
    return showsMarkers(client, pendingIds)
        && client.getStatus().fileCount() == fileCount
        && listsNewestDirectory(client);
  }

  /** The first step of {@link #isListed}. */
  public boolean showsMarkers(ApiClient client, List<String> pendingIds) {
    while (!pendingIds.isEmpty() && showsMarker(client, pendingIds.getFirst())) {
      pendingIds.removeFirst();
    }
    return pendingIds.isEmpty();
  }

  private boolean showsMarker(ApiClient client, String id) {
    return client.statId(id).at("/attributes/note").asText().equals(marker);
  }

  private boolean listsNewestDirectory(ApiClient client) {
    ApiResponse response = client.sendGet(PageQuery.ofPath(newestDirectoryPath).toRequestTarget());
    return response.isSuccessful()
        && response.parseAs(Page.class).totalCount() == newestDirectorySize;
  }
}
