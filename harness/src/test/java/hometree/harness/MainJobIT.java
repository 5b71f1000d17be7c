package hometree.harness;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import hometree.harness.client.ApiClient;
import hometree.harness.client.ApiResponse;
import hometree.harness.client.Edit;
import hometree.harness.client.Entry;
import hometree.harness.client.PageQuery;
import hometree.harness.process.DeviceProcess;
import hometree.harness.process.LocalHousehold;
import hometree.harness.verify.AcknowledgedEdits;
import hometree.harness.verify.Listing;
import hometree.harness.verify.ListingComparison;
import hometree.harness.verify.Listings;
import hometree.harness.workload.DevicePlan;
import hometree.harness.workload.FileKind;
import hometree.harness.workload.GeneratedFile;
import hometree.harness.workload.RealVolume;
import hometree.harness.workload.StandardFolders;
import hometree.harness.workload.VolumeModel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Four processes and 100,000 real files through a partition, edits, SIGKILL and reconnection. */
@Tag("deadline")
class MainJobIT {
  private static final int FILE_COUNT = 100_000;
  private static final int CONFLICT_COUNT = 25;
  private static final Duration SCAN_TIMEOUT = Duration.ofMinutes(5);

  @TempDir Path directory;
  private final List<DevicePlan> plans = DevicePlan.planHousehold(4, FILE_COUNT, 2019);
  private final Map<String, RealVolume> volumes = new HashMap<>();
  private final AcknowledgedEdits edits = new AcknowledgedEdits();
  private LocalHousehold household;
  private DeviceProcess nas;
  private DeviceProcess laptop;

  @AfterEach
  void stopDevices() {
    if (household != null) {
      household.close();
    }
    Directories.listChildren(directory).forEach(Directories::deleteRecursively);
  }

  @Test
  void everyReplicaListsTheDisksAndTheAcknowledgedEdits() throws IOException {
    startHousehold();
    List<Entry> sharedFiles = listFiles(household.getDevice("phone-1"));
    List<String> sharedIds = sharedFiles.stream().map(Entry::id).toList();
    VolumeModel initialModel = volumes.get("laptop-1").getModel();
    Map<String, String> initialIds = new HashMap<>();
    listFiles(laptop).forEach(file -> initialIds.put(file.path(), file.id()));

    checkReadsAcrossPartition();
    editBothSides(sharedIds);
    killDuringEdits(laptop, sharedIds);
    killDuringEdits(nas, sharedIds);
    volumes.get("nas").applyChurn(1_000);
    Concurrency.runInParallel(List.of(laptop, nas), DeviceProcess::start);
    reconnectAndKillReceiver();

    checkFullListings();
    for (DeviceProcess device : household.getDevices()) {
      edits.requireVisible(device.getName(), device.getTimingClient());
      assertThat(device.getClient().getPage(PageQuery.ofPath("/Trip")).totalCount()).isEqualTo(500);
      assertThat(
              device
                  .getClient()
                  .sendRequest("POST", "/v1/verify", null)
                  .parseJson()
                  .get("problems"))
          .isEmpty();
    }
    checkConflicts(sharedIds.subList(0, CONFLICT_COUNT));
    checkIdsSurvived(initialModel, initialIds);
  }

  private void startHousehold() {
    for (DevicePlan plan : plans) {
      volumes.put(
          plan.name(), RealVolume.create(directory.resolve("disk-" + plan.name()), plan.volume()));
    }
    household =
        LocalHousehold.start(
            directory, plans.stream().map(DevicePlan::name).toArray(String[]::new));
    nas = household.getDevice("nas");
    laptop = household.getDevice("laptop-1");
    for (DevicePlan plan : plans) {
      Path disk = volumes.get(plan.name()).getDirectory();
      household.getDevice(plan.name()).getClient().addVolume(disk, plan.volumeName());
    }
    StandardFolders.createFolders(nas.getClient());
    LocalHousehold.waitUntilConverged(household.getDevices(), SCAN_TIMEOUT);
    household.waitUntilConnected();
    assertThat(laptop.getClient().getStatus().fileCount()).isEqualTo(FILE_COUNT);
  }

  private void checkReadsAcrossPartition() throws IOException {
    RealVolume volume = volumes.get("nas");
    GeneratedFile cached = volume.getModel().getFile(0);
    String cachedPath = "/Devices/nas/media" + volume.getModel().getFilePath(cached);
    String uncachedPath =
        "/Devices/nas/media" + volume.getModel().getFilePath(volume.getModel().getFile(1));
    byte[] expected = Files.readAllBytes(volume.resolveFile(cached));
    ApiClient client = laptop.getClient();
    assertThat(client.requestContent(cachedPath).requireSuccess().getBody()).isEqualTo(expected);

    client.pauseSync();

    assertThat(client.requestContent(cachedPath).requireSuccess().getBody()).isEqualTo(expected);
    ApiResponse refusal = client.requestContent(uncachedPath);
    assertThat(refusal.getErrorCode()).isEqualTo("owner_unreachable");
    assertThat(refusal.parseJson().get("detail").asText()).contains("\"nas\"");
    ListingComparison.requireEqualListings(listDisks(), Listings.ofAllFiles(List.of(laptop)));
  }

  private void editBothSides(List<String> ids) {
    volumes.get("laptop-1").applyChurn(10_000);
    volumes.get("desktop-1").applyChurn(3_000);
    Concurrency.runInParallel(household.getDevices(), device -> device.getClient().rescanVolumes());
    edits.applyEdits(
        laptop.getClient(),
        ids.subList(0, 500).stream().map(id -> Edit.addTag(id, "trip")).toList());
    edits.applyEdits(
        nas.getClient(),
        ids.subList(250, 750).stream().map(id -> Edit.addTag(id, "print")).toList());
    edits.applyEdits(
        household.getDevice("phone-1").getClient(),
        ids.subList(0, 100).stream().map(id -> Edit.setField(id, "rating", "4")).toList());
    laptop.getClient().putFolder("/Trip", "tag:trip");
    for (String id : ids.subList(0, CONFLICT_COUNT)) {
      for (DeviceProcess device : List.of(laptop, nas)) {
        device.getClient().applyEdit(Edit.setField(id, "note", "from " + device.getName()));
      }
    }
  }

  /** Each edit has its own tag, because the one in flight at the kill may or may not survive. */
  private void killDuringEdits(DeviceProcess device, List<String> ids) {
    AtomicInteger acknowledgedCount = new AtomicInteger();
    CompletableFuture<Void> writer =
        CompletableFuture.runAsync(() -> {
          for (int index = 0; index < ids.size(); index++) {
            Edit edit = Edit.addTag(ids.get(index), device.getName() + "-" + index);
            edits.applyEdits(device.getClient(), List.of(edit));
            acknowledgedCount.incrementAndGet();
          }
        });
    Concurrency.waitUntil(
        () -> "50 edits on " + device,
        SCAN_TIMEOUT,
        Duration.ofMillis(1),
        () -> acknowledgedCount.get() >= 50 || writer.isDone());
    device.kill();
    assertThat(writer)
        .failsWithin(SCAN_TIMEOUT)
        .withThrowableThat()
        .withCauseInstanceOf(UncheckedIOException.class);
    assertThat(acknowledgedCount.get()).isGreaterThanOrEqualTo(50);
  }

  private void reconnectAndKillReceiver() {
    DeviceProcess phone = household.getDevice("phone-1");
    nas.waitUntilReady();
    nas.getClient().rescanVolumes();
    LocalHousehold.waitUntilConverged(List.of(nas, phone), SCAN_TIMEOUT);
    assertThat(laptop.getClient().getStatus().countConnectedPeers()).isZero();
    long fileCount = phone.getClient().getStatus().fileCount();

    laptop.getClient().resumeSync();
    Concurrency.waitUntil(
        () -> "the backlog to reach the phone",
        LocalHousehold.CONVERGENCE_TIMEOUT,
        Duration.ofMillis(1),
        () -> phone.getClient().getStatus().fileCount() != fileCount);
    phone.kill();
    phone.start();
    household.waitUntilConverged();
  }

  private void checkFullListings() {
    Map<String, Listing> trees = new LinkedHashMap<>();
    for (DeviceProcess device : household.getDevices()) {
      trees.put(device.getName(), Listings.ofTreeWalk(device.getTimingClient(), "/Devices"));
    }
    assertThat(ListingComparison.requireEqualListings(listDisks(), trees))
        .isGreaterThan(FILE_COUNT);

    List<GeneratedFile> files = new ArrayList<>();
    volumes.values().forEach(volume -> volume.getModel().forEachFile(files::add));
    long expectedPhotoCount =
        files.stream()
            .filter(file -> file.kind() == FileKind.PHOTO)
            .filter(file -> LocalDate.ofEpochDay(file.takenSeconds() / 86_400).getYear() == 2019)
            .count();
    PageQuery photos = PageQuery.ofPath(StandardFolders.PHOTOS_2019);
    List<String> expectedNames =
        nas.getClient().listEntries(photos).stream().map(Entry::name).toList();
    assertThat(expectedNames).hasSize((int) expectedPhotoCount).doesNotHaveDuplicates();
    for (DeviceProcess device : household.getDevices()) {
      assertThat(device.getClient().listEntries(photos).stream().map(Entry::name).toList())
          .isEqualTo(expectedNames);
    }
  }

  private void checkConflicts(List<String> ids) {
    for (String id : ids) {
      JsonNode expected = nas.getClient().statId(id);
      assertThat(expected.get("conflicts")).hasSize(1);
      assertThat(
              List.of(
                  expected.at("/attributes/note").asText(),
                  expected.at("/conflicts/0/value").asText()))
          .containsExactlyInAnyOrder("from nas", "from laptop-1");
      for (DeviceProcess device : household.getDevices()) {
        JsonNode actual = device.getClient().statId(id);
        assertThat(actual.get("attributes")).isEqualTo(expected.get("attributes"));
        assertThat(actual.get("conflicts")).isEqualTo(expected.get("conflicts"));
      }
    }
  }

  private void checkIdsSurvived(VolumeModel initialModel, Map<String, String> initialIds) {
    VolumeModel model = volumes.get("laptop-1").getModel();
    String root = "/Devices/laptop-1/home";
    Map<String, String> currentIds = new HashMap<>();
    listFiles(laptop).forEach(file -> currentIds.put(file.path(), file.id()));
    initialModel.forEachFile(file -> {
      if (model.containsFile(file.index())) {
        String path = root + model.getFilePath(model.getFile(file.index()));
        assertThat(currentIds.get(path))
            .as("the ID of %s, formerly %s", path, initialModel.getFilePath(file))
            .isEqualTo(initialIds.get(root + initialModel.getFilePath(file)));
      }
    });
  }

  private Listing listDisks() {
    return Listing.concatenate(
        plans.stream()
            .map(plan -> volumes.get(plan.name()).getExpectedListing(plan.getTreePath()))
            .toList());
  }

  private static List<Entry> listFiles(DeviceProcess owner) {
    return owner.getClient().listEntries(PageQuery.ofRule("device:" + owner.getName()));
  }
}
