package hometree.harness.demo;

import hometree.harness.Concurrency;
import hometree.harness.Directories;
import hometree.harness.process.DeviceProcess;
import hometree.harness.process.DeviceSpec;
import hometree.harness.process.LocalHousehold;
import hometree.harness.verify.Listing;
import hometree.harness.verify.ListingComparison;
import hometree.harness.verify.Listings;
import hometree.harness.workload.DevicePlan;
import hometree.harness.workload.RealVolume;
import hometree.harness.workload.StandardFolders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A running household with real files. Its first device is the NAS and its second a laptop. */
final class DemoHousehold {
  static final String RECIPE_PATH = "/Devices/nas/media/Family/Pancakes.txt";
  static final String ITINERARY_PATH = "/Devices/nas/media/Family/Itinerary.txt";
  private static final Duration SETUP_TIMEOUT = Duration.ofMinutes(30);

  private final List<DevicePlan> plans;
  private final List<RealVolume> volumes;
  private final LocalHousehold processes;

  /**
   * Writes the files, starts the devices and returns once all have the same tree. With {@code
   * relays}, the devices connect only through those.
   */
  DemoHousehold(Path directory, List<DevicePlan> plans, @Nullable DemoRelays relays) {
    this.plans = plans;
    CompletableFuture<List<RealVolume>> pendingVolumes =
        CompletableFuture.supplyAsync(() ->
            Concurrency.mapInParallel(
                plans,
                plan ->
                    RealVolume.create(
                        directory.resolve(plan.name()).resolve("files"), plan.volume())));
    List<DeviceSpec> specs = plans.stream().map(plan -> DeviceSpec.ofName(plan.name())).toList();
    processes =
        relays == null
            ? LocalHousehold.start(directory, specs)
            : relays.startHousehold(directory, specs);
    volumes = Concurrency.getResult(pendingVolumes);
    writeFamilyFile("Pancakes.txt", "Pancakes: 250 g flour, 2 eggs, 500 ml milk.\n");
    writeFamilyFile("Itinerary.txt", "Train to Lisbon on Friday at 09:40.\n");
    for (int index = 0; index < plans.size(); index++) {
      getDevices()
          .get(index)
          .getClient()
          .addVolume(volumes.get(index).getDirectory(), plans.get(index).volumeName());
    }
    StandardFolders.createFolders(getNas().getClient());
    LocalHousehold.waitUntilReplicated(getDevices(), SETUP_TIMEOUT);
    if (relays == null) {
      processes.waitUntilConnected();
    }
  }

  List<DeviceProcess> getDevices() {
    return processes.getDevices();
  }

  DeviceProcess getNas() {
    return getDevices().getFirst();
  }

  DeviceProcess getLaptop() {
    return getDevices().get(1);
  }

  RealVolume getLaptopVolume() {
    return volumes.get(1);
  }

  /** Changes files on the disks of the laptop and the NAS, and waits until each lists its own. */
  void changeFiles(int laptopChangeCount, int nasChangeCount) {
    getLaptopVolume().applyChurn(laptopChangeCount);
    volumes.getFirst().applyChurn(nasChangeCount);
    for (DeviceProcess device : List.of(getLaptop(), getNas())) {
      device.getClient().rescanVolumes();
      device.waitUntilScanned(SETUP_TIMEOUT);
    }
  }

  /** Compares every device's full listing with the disks and returns the number of files. */
  long verifyListings() {
    Listing disks =
        action -> {
          for (int index = 0; index < plans.size(); index++) {
            volumes
                .get(index)
                .getExpectedListing(plans.get(index).getTreePath())
                .forEachFile(action);
          }
        };
    return ListingComparison.requireEqualListings(disks, Listings.ofAllFiles(getDevices()));
  }

  private void writeFamilyFile(String name, String text) {
    Path family =
        Directories.createRecursively(volumes.getFirst().getDirectory().resolve("Family"));
    try {
      Files.writeString(family.resolve(name), text);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
