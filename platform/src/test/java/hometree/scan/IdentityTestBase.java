package hometree.scan;

import static java.util.Objects.requireNonNull;

import hometree.index.PageAllocator;
import hometree.index.ReplicaSnapshot;
import hometree.model.Id;
import hometree.model.Volume;
import hometree.replica.Environment;
import hometree.replica.Limits;
import hometree.replica.Replica;
import hometree.runtime.ManualTaskRunner;
import hometree.runtime.Scheduler;
import hometree.scan.compare.CopyComparer;
import hometree.scan.record.Records;
import hometree.scan.volume.VolumeRegistrar;
import hometree.store.KeyValueStore;
import hometree.tree.MissingQuery;
import hometree.tree.service.Tree;
import java.io.IOException;
import java.nio.file.Files;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterEach;

/**
 * Devices with several volumes, each a directory named like the volume. Paths start with the name
 * of a volume, and scripts run in the directory that holds all volumes.
 */
abstract class IdentityTestBase extends ScanTestBase {
  private final List<ExecutorService> applyThreads = new ArrayList<>();
  PageAllocator pageAllocator = PageAllocator.HEAP;
  private volatile Duration recordAge = Duration.ZERO;

  @AfterEach
  @Override
  void closeDevices() {
    super.closeDevices();
    applyThreads.forEach(ExecutorService::close);
  }

  @Override
  TestDevice createDevice(String name, KeyValueStore store) {
    TestDevice device = super.createDevice(name, store);
    device.close();
    device.replicas = (deviceStore, id) -> Replica.open(deviceStore, id, createEnvironment());
    device.start();
    return device;
  }

  /** Dates the revisions that any device writes from now on {@code age} into the past. */
  void setRecordAge(Duration age) {
    recordAge = age;
  }

  void runScript(String script) throws IOException, InterruptedException {
    runCommand("sh", "-ec", "cd \"$0\"; " + script, disk.getParent().toString());
  }

  void addVolumes(TestDevice device, String... names) throws IOException {
    for (String name : names) {
      device.addVolume(Files.createDirectories(disk.resolveSibling(name)), name, false);
    }
  }

  /** Rescans, and computes the requested digests, until nothing is left to do. */
  void scanAndHash(TestDevice device) {
    try (Tree tree = new Tree(device.replica)) {
      CopyComparer comparer =
          new CopyComparer(
              device.replica, tree::getView, device.volumes.getLocalFiles(), () -> false, () -> 0);
      device.volumes.setDigestRequester(comparer::requestDigest);
      long changeCount;
      do {
        changeCount = device.replica.getSnapshot().getChangeCount();
        device.volumes.rescanAll();
        comparer.runStep();
      } while (device.replica.getSnapshot().getChangeCount() != changeCount);
    }
  }

  void runAndScan(String... scripts) throws Exception {
    for (String script : scripts) {
      runScript(script);
      scanAndHash(laptop);
    }
  }

  Id getId(TestDevice device, String path) {
    return requireNonNull(listPaths(device).get(path), path);
  }

  void addTag(TestDevice device, String path, String tag) {
    device.addTag(getId(device, path), tag);
  }

  List<String> listTaggedPaths(TestDevice device, String tag) {
    return listPaths(device).entrySet().stream()
        .filter(entry -> device.listTags(entry.getValue()).contains(tag))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns the best suggestion for each missing entry that has one. */
  List<String> listSuggestedPaths(TestDevice device) {
    try (Tree tree = new Tree(device.replica)) {
      return tree
          .getView()
          .searchMissing(new MissingQuery(null, null, null, true), 100, null)
          .entries()
          .stream()
          .flatMap(entry -> entry.suggestions().stream().limit(1))
          .map(suggestion -> suggestion.path().replaceFirst("^/Devices/((laptop|nas)/)?", ""))
          .toList();
    }
  }

  /** Returns the live entries of the volumes that are not retired. */
  Map<String, Id> listPaths(TestDevice device) {
    ReplicaSnapshot snapshot = device.replica.getSnapshot();
    Map<Id, Volume> volumes = VolumeRegistrar.listActiveVolumes(snapshot.getHousehold());
    Map<String, Id> paths = new TreeMap<>();
    for (int row = 0; row < snapshot.getRowCount(); row++) {
      if (snapshot.isLive(row) && snapshot.getTable().getType(row).isDiskEntry()) {
        Id id = Records.getId(snapshot.getTable(), row);
        Records.Location location = requireNonNull(Records.findLocation(snapshot, id));
        if (volumes.containsKey(location.volume())) {
          paths.put(volumes.get(location.volume()).name() + "/" + location.path(), id);
        }
      }
    }
    return paths;
  }

  private Environment createEnvironment() {
    applyThreads.add(Executors.newSingleThreadExecutor());
    return new Environment(
        () -> System.currentTimeMillis() - recordAge.toMillis(),
        new SecureRandom(),
        applyThreads.getLast(),
        new Scheduler(new ManualTaskRunner(System::nanoTime, Runnable::run), Integer.MAX_VALUE),
        pageAllocator,
        Limits.DEFAULT);
  }
}
