package hometree.scan;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.ErrorCode;
import hometree.platform.Platform;
import hometree.runtime.Scheduler;
import hometree.scan.volume.DriveBundles;
import hometree.testing.Waiting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The scans of a start wait for the first view of the tree, but no caller does. */
class StartUpDelayTest extends ScanTestBase {
  @Test
  @Timeout(value = 10, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void readOfAChangedFileEndsTheDelayOfItsVolumeAlone() throws IOException {
    attachFiles("photo");
    Path otherDisk = Files.createDirectory(disk.resolveSibling("other"));
    laptop.addVolume(otherDisk, "other", false);
    laptop.close();
    Files.move(writeFile("saved", "edited"), disk.resolve("photo"), REPLACE_EXISTING);
    Files.createFile(otherDisk.resolve("new"));
    CompletableFuture<Boolean> firstView = new CompletableFuture<>();
    laptop.volumes =
        new AttachedVolumes(
            laptop.replica,
            new SystemEnvironment(Scheduler.ofSystem(), firstView),
            disk.resolve("state-laptop"),
            () -> false,
            DriveBundles.NONE,
            Platform.detectPlatform()::openVolume);

    assertFailure(ErrorCode.REVISION_CHANGED, () -> laptop.readText(laptop.findEntry("photo")));

    assertThat(laptop.readText(laptop.findEntry("photo"))).isEqualTo("edited");
    assertThat(laptop.findEntry("new")).isNull();
    assertThat(firstView).isNotDone();
    firstView.complete(true);
    Waiting.waitUntil("the other volume is scanned", () -> laptop.findEntry("new") != null);
  }
}
