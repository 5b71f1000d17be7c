package hometree.scan;

import static hometree.testing.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.ErrorCode;
import hometree.model.Id;
import hometree.model.Revision;
import hometree.platform.Platform;
import hometree.runtime.DiskQueue;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.status.VolumeStatus;
import hometree.scan.status.VolumeStatus.State;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One of a device's two volumes stops answering, as a network share or a failing disk does. */
class BlockedDiskTest extends ScanTestBase {
  private volatile CompletableFuture<Boolean> answer = CompletableFuture.completedFuture(true);
  private Path blockingRoot;
  private Id blockingVolume;

  @BeforeEach
  void attachVolumes() throws IOException {
    blockingRoot = Files.createDirectory(disk.resolveSibling("blocking"));
    Files.writeString(blockingRoot.resolve("ticket.txt"), "ticket");
    laptop.fileSystems = this::openFileSystem;
    attachFiles("letter.txt");
    blockingVolume = laptop.addVolume(blockingRoot, "blocking", true).id();
  }

  @AfterEach
  void unblockDisk() {
    answer.complete(true);
  }

  @Test
  void volumeIsUnavailableUntilItsDiskAnswers() throws IOException {
    Revision ticket = laptop.findEntry("ticket.txt");
    blockDisk();

    assertThat(laptop.volumes.listWarnings())
        .singleElement()
        .asString()
        .contains(blockingRoot + " does not answer");
    assertThat(laptop.volumes.getLocalFiles().isAvailable(blockingVolume)).isFalse();
    assertFailure(ErrorCode.OWNER_UNREACHABLE, () -> laptop.readText(ticket));
    assertThat(laptop.readText("letter.txt")).isEqualTo("letter.txt");

    Files.writeString(blockingRoot.resolve("later.txt"), "later");
    unblockDisk();
    waitUntil("the warning ends", () -> laptop.volumes.listWarnings().isEmpty());
    laptop.volumes.rescanAll();
    assertThat(laptop.listEntries()).containsKey("later.txt");
    assertThat(laptop.readText(ticket)).isEqualTo("ticket");
  }

  @Test
  void startAndRescanServeTheOtherVolume() throws IOException {
    laptop.close();
    answer = new CompletableFuture<>();
    writeFile("new.txt", "new");
    laptop.start();
    waitUntilUnavailable();

    assertThat(laptop.volumes.rescanAll().getFirst().state()).isEqualTo(State.UNAVAILABLE);
    assertThat(laptop.listEntries()).containsOnlyKeys("letter.txt", "new.txt", "ticket.txt");
    // Hashing and matching by path are paused while any volume is scanning.
    waitUntil("no volume is scanning", () -> !laptop.volumes.isScanning());
  }

  @Test
  void matchingContinues() {
    blockDisk();
    laptop.addTag(laptop.getId("ticket.txt"), "trip");
    laptop.addTag(laptop.getId("letter.txt"), "trip");

    waitUntil("both tags are examined", () -> !laptop.volumes.isMatching());
  }

  @Test
  void hashingSkipsTheBlockedDisk() {
    Revision ticket = laptop.findEntry("ticket.txt");
    blockDisk();
    int waiterCount = answer.getNumberOfDependents();

    for (int index = 0; index < 100; index++) {
      assertFailure(
          ErrorCode.OWNER_UNREACHABLE,
          () -> DiskQueue.callWithoutBlockedDisks(() -> laptop.readText(ticket)));
    }
    assertThat(answer.getNumberOfDependents())
        .isLessThan(waiterCount + DiskQueue.MAX_WAITING_TASKS);
  }

  @Test
  void volumeCommandsReturn() throws IOException {
    blockDisk();

    laptop.addVolume(Files.createDirectory(disk.resolveSibling("third")), "third", false);
    laptop.volumes.removeVolume("blocking");

    assertThat(laptop.volumes.listVolumes())
        .extracting(VolumeStatus::name)
        .containsExactly("disk", "third");
    assertThat(laptop.volumes.listRestorableVolumes()).containsOnlyKeys(blockingVolume);
  }

  private void blockDisk() {
    answer = new CompletableFuture<>();
    waitUntilUnavailable();
  }

  private void waitUntilUnavailable() {
    waitUntil(
        "the volume is unavailable",
        () -> {
          if (answer.getNumberOfDependents() > 0) {
            Duration offset = laptop.diskClockOffset;
            laptop.diskClockOffset = offset.plus(DiskQueue.BLOCKED_THRESHOLD);
          }
          return laptop.volumes.listVolumes().getFirst().state() == State.UNAVAILABLE;
        });
  }

  private VolumeFileSystem openFileSystem(Path root) {
    VolumeFileSystem target = Platform.detectPlatform().openVolume(root);
    return !root.equals(blockingRoot)
        ? target
        : (VolumeFileSystem)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {VolumeFileSystem.class},
                (_, method, arguments) -> {
                  answer.join();
                  try {
                    return method.invoke(target, arguments);
                  } catch (InvocationTargetException e) {
                    throw e.getCause();
                  }
                });
  }
}
