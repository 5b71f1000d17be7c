package hometree.scan;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.Id;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.disk.VolumePath;
import hometree.scan.ignore.ExcludedDirectory;
import hometree.testing.KnownIssues;
import hometree.testing.Waiting;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code mv} stalls while it takes an excluded directory to another disk of the volume. */
class StalledMoveTest extends ScanTestBase {
  /** Puts the excluded directory on a mount of its own. */
  @BeforeEach
  void excludeSource() throws IOException {
    Id volume = attachFiles("Private/deep/secret1", "Private/deep/secret2", "archive/old").id();
    VolumeFileSystem fileSystem = laptop.fileSystems.apply(disk);
    List<ExcludedDirectory> directories =
        ExcludedDirectory.readAll(
            fileSystem, List.of(VolumePath.parse("Private"), VolumePath.parse("Private/deep")));
    laptop.replica.write(transaction ->
        ExcludedDirectory.updateAll(transaction, volume, all -> all.add(directories.getFirst())));
    laptop.rescan();
    laptop.faults.statusFilter =
        status ->
            directories.stream().anyMatch(directory -> directory.identity() == status.identity())
                ? changeMount(status)
                : status;
  }

  @ParameterizedTest
  @CsvSource({"Private, false", "Private, true", "Renamed, false", "Renamed, true"})
  void stallBeforeTheFirstFileSharesNothing(String name, boolean isSourceDeleted)
      throws IOException {
    String target = "archive/" + name;
    Files.createDirectories(disk.resolve(target + "/deep"));
    laptop.rescan();
    assertThat(laptop.listEntries()).containsKey(target + "/deep");

    copyFile("secret1", target);
    if (!isSourceDeleted) {
      laptop.rescan();
      assertNoSecretIsListed();
    }
    copyFile("secret2", target);
    deleteTree(disk.resolve("Private"));
    laptop.rescan();
    assertNoSecretIsListed();
  }

  @Test
  void notifiedFilesOfAMoveThatStalledBeforeThemAreNotShared() throws IOException {
    Files.createDirectories(disk.resolve("archive/Renamed/deep"));
    laptop.rescan();
    copyFile("secret1", "archive/Renamed");
    copyFile("secret2", "archive/Renamed");
    deleteTree(disk.resolve("Private"));
    writeFile("archive/Renamed/deep/secret3", "secret");

    notifyChange("archive/Renamed/deep/secret1");
    notifyChange("archive/Renamed/deep/secret3");
    writeFile("archive/later", "public");
    notifyChange("archive/later");
    Waiting.waitUntil("the later file is listed", () -> laptop.findEntry("archive/later") != null);
    assertNoSecretIsListed();
  }

  @ParameterizedTest
  @ValueSource(strings = {"Private", "Other"})
  void emptyDirectoryThatReceivesOtherFilesIsShared(String name) throws IOException {
    Files.createDirectory(disk.resolve("archive/" + name));
    laptop.rescan();
    writeFile("archive/" + name + "/letter", "public");

    laptop.rescan();
    assertThat(laptop.listEntries()).containsKey("archive/" + name + "/letter");
  }

  @Test
  void longStallOfAMoveThatKeepsTheNameSharesNothing() throws IOException {
    stallForAnHour("archive/Private");
    assertNoSecretIsListed();

    copyFile("secret2", "archive/Private");
    deleteTree(disk.resolve("Private"));
    laptop.rescan();
    assertNoSecretIsListed();
  }

  @Test
  void longStallOfAMoveToAnotherNameSharesNothing() throws IOException {
    stallForAnHour("archive/Renamed");

    KnownIssues.expectFailure("secret1", this::assertNoSecretIsListed);
  }

  @Test
  void stallAfterTheLastFileSharesNothing() throws IOException {
    copyFile("secret1", "archive/Private");
    copyFile("secret2", "archive/Private");
    laptop.rescan();

    KnownIssues.expectFailure("secret1", this::assertNoSecretIsListed);
  }

  private void stallForAnHour(String target) throws IOException {
    copyFile("secret1", target);
    laptop.rescan();
    AtomicInteger countedListings = new AtomicInteger();
    laptop.faults.afterListing =
        path -> {
          if (path.toString().equals("Private/deep") && PendingRelaxationsTest.isCounting()) {
            countedListings.incrementAndGet();
          }
        };
    // The first of these counts may have read the clock before its change.
    for (int i = 0; i < 2; i++) {
      int previousCount = countedListings.get();
      laptop.monotonicClockOffset = laptop.monotonicClockOffset.plus(Duration.ofHours(1));
      laptop.rescan();
      Waiting.waitUntil(
          "the source is counted again, or the copy is listed",
          () -> countedListings.get() > previousCount || laptop.findEntry(target) != null);
    }
    laptop.rescan();
  }

  private void notifyChange(String path) {
    laptop.faults.listener.onEntryChanged(VolumePath.parse(path));
  }

  private void copyFile(String name, String target) throws IOException {
    Files.copy(
        disk.resolve("Private/deep").resolve(name),
        Files.createDirectories(disk.resolve(target + "/deep")).resolve(name),
        COPY_ATTRIBUTES);
  }

  private void assertNoSecretIsListed() {
    Set<String> paths = laptop.listEntries().keySet();
    assertThat(paths).noneMatch(path -> path.contains("secret"));
  }

  private static FileStatus changeMount(FileStatus status) {
    return new FileStatus(
        status.type(),
        status.size(),
        status.modifiedMillis(),
        status.identity(),
        status.changeStamp(),
        status.mountId() + 1,
        status.changedMillis(),
        status.hasUniqueIdentity(),
        status.placeholder());
  }
}
