package hometree.scan;

import static hometree.testing.Waiting.waitUntil;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumePath;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A notified pass that runs while a full pass waits for a listing. */
class ConcurrentPassesTest extends IdentityTestBase {
  private volatile Map<Long, Long> reportedIdentities = Map.of();

  @Test
  void notifiedPassEndsIfACopyReusesTheInodeNumberOfItsSubdirectory() throws Exception {
    laptop.faults.reportsWatched = true;
    laptop.faults.statusFilter = this::removeBirthTime;
    runScript("mkdir -p a/trip/day a/slow/inner; echo beach > a/trip/day/photo");
    addVolumes(laptop, "a");
    runScript("cp -a a/trip copy; echo dunes > copy/day/new");
    reportedIdentities = Map.of(readIdentity("copy"), readIdentity("a/trip/day"));
    runScript("mv a/trip old; mv copy a/trip");
    CompletableFuture<Boolean> blocked = new CompletableFuture<>();
    CompletableFuture<Boolean> released = new CompletableFuture<>();
    laptop.faults.beforeListing =
        path -> {
          if (path.toString().equals("slow/inner") && blocked.complete(true)) {
            released.join();
          }
        };
    requireNonNull(laptop.faults.listener).onVolumeOverflow();
    blocked.join();

    try {
      requireNonNull(laptop.faults.listener).onEntryChanged(VolumePath.parse("trip"));
      waitUntil("the new file is recorded", () -> laptop.findEntry("trip/day/new") != null);
    } finally {
      released.complete(true);
    }
    scanAndHash(laptop);
    assertThat(listPaths(laptop)).containsKeys("a/trip/day/photo", "a/trip/day/new");
  }

  private long readIdentity(String path) throws IOException {
    return laptop.fileSystems.apply(disk.getParent()).readStatus(VolumePath.parse(path)).identity();
  }

  private FileStatus removeBirthTime(FileStatus status) {
    return new FileStatus(
        status.type(),
        status.size(),
        status.modifiedMillis(),
        reportedIdentities.getOrDefault(status.identity(), status.identity()),
        status.changeStamp(),
        status.mountId(),
        status.changedMillis(),
        /* hasUniqueIdentity= */ false,
        status.placeholder());
  }
}
