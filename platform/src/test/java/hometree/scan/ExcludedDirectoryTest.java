package hometree.scan;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.Id;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumePath;
import hometree.scan.ignore.ExcludedDirectory;
import hometree.scan.ignore.ExclusionList;
import hometree.scan.ignore.IncludedPaths;
import hometree.scan.record.Records;
import hometree.store.KeyValueStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An excluded directory stays excluded when it moves, or when its device loses its state. */
class ExcludedDirectoryTest extends ScanTestBase {
  private Id volume = Id.NONE;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void renameWithoutBirthTimesSharesNothing(boolean areInodesInvented) throws IOException {
    removeBirthTimes(0);
    volume = attachFiles("home/Private/a", "home/Private/deep/b", "other/c").id();
    excludeDirectory("home/Private");

    laptop.close();
    removeBirthTimes(areInodesInvented ? 1 : 0);
    moveEntry("home", "renamed");
    moveEntry("renamed/Private", "renamed/Secret");
    writeFile("home/Private/new", "later");
    laptop.start();
    laptop.rescan();
    assertThat(listPaths()).containsExactlyInAnyOrder("home", "renamed", "other", "other/c");

    moveEntry("renamed/Secret", "other/Secret");
    moveEntry("home/Private", "other/Second");
    laptop.rescan();
    assertThat(listPaths()).containsExactlyInAnyOrder("home", "renamed", "other", "other/c");

    updateDirectories(Set::clear);
    assertThat(listPaths()).contains("other/Secret/deep/b", "other/Second/new");
  }

  @Test
  void sampleFollowsTheFilesThatWereAddedLater() throws IOException {
    removeBirthTimes(0);
    Files.createDirectory(disk.resolve("Private"));
    volume = attachFiles("shared").id();
    excludeDirectory("Private");
    writeFile("Private/a", "secret");
    laptop.rescan();

    laptop.close();
    removeBirthTimes(1);
    moveEntry("Private", "Renamed");
    laptop.start();
    laptop.rescan();
    assertThat(listPaths()).containsExactly("shared");
  }

  @Test
  void copyOfADirectoryThatStaysInPlaceIsShared() throws IOException {
    removeBirthTimes(0);
    volume = attachFiles("Private/a").id();
    Files.copy(disk.resolve("Private/a"), Files.createDirectory(disk.resolve("Copy")).resolve("a"));
    excludeDirectory("Private");

    assertThat(listPaths()).containsExactlyInAnyOrder("Copy", "Copy/a");
  }

  @Test
  void restoredDeviceWithoutAPeerKeepsTheExclusion() throws IOException {
    volume = attachFiles("Private/a", "shared").id();
    KeyValueStore backup = laptop.copyStore();
    excludeDirectory("Private");
    laptop.close();
    writeFile("Private/later", "secret");

    laptop.startFrom(backup);
    laptop.rescan();
    assertThat(listPaths()).containsExactly("shared");

    updateDirectories(Set::clear);
    assertThat(listPaths()).contains("Private/later");
  }

  @Test
  void newHouseholdKeepsTheExclusion() throws IOException {
    volume = attachFiles("Private/a", "shared").id();
    excludeDirectory("Private");
    laptop.close();

    TestDevice reinstalled = createDevice("reinstalled");
    reinstalled.addVolume(disk, "disk", false);
    reinstalled.rescan();
    assertThat(reinstalled.listEntries()).containsOnlyKeys("shared");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "work/Papers"})
  void volumeAboveOrBelowARemovedOneKeepsItsExclusions(String root) throws IOException {
    writeFile("work/Papers/Private/a", "secret");
    writeFile("work/Papers/shared", "public");
    volume = laptop.addVolume(disk.resolve("work"), "work", false).id();
    laptop.rescan();
    excludeDirectory("Papers/Private");
    laptop.volumes.removeVolume("work");

    volume = laptop.addVolume(disk.resolve(root), "other", false).id();
    laptop.rescan();
    assertThat(listPaths()).anyMatch(path -> path.endsWith("shared"));
    assertThat(listPaths()).noneMatch(path -> path.contains("Private"));

    updateDirectories(Set::clear);
    assertThat(listPaths()).anyMatch(path -> path.endsWith("Private/a"));
  }

  @ParameterizedTest
  @CsvSource({"'', false", "'', true", "work/Papers, false", "work/Papers, true"})
  void volumeAboveOrBelowOneOfAnEarlierInstallationKeepsItsExclusions(
      String root, boolean isRenamed) throws IOException {
    writeFile("work/Papers/Private/secret", "secret");
    writeFile("work/Papers/shared", "public");
    volume = laptop.addVolume(disk.resolve("work"), "work", false).id();
    laptop.rescan();
    excludeDirectory("Papers/Private");
    laptop.close();
    if (isRenamed) {
      moveEntry("work/Papers/Private", "work/Papers/Renamed");
    }

    laptop = createDevice("reinstalled");
    volume = laptop.addVolume(disk.resolve(root), "other", false).id();
    laptop.rescan();
    assertThat(listPaths()).anyMatch(path -> path.endsWith("shared"));
    assertThat(listPaths()).noneMatch(path -> path.endsWith("secret"));
    assertThat(ExcludedDirectory.listAll(laptop.replica.getSnapshot(), volume))
        .isNotEmpty()
        .allMatch(directory -> directory.path().toString().endsWith("Private"));

    updateDirectories(Set::clear);
    laptop.rescan();
    assertThat(listPaths()).anyMatch(path -> path.endsWith("secret"));
  }

  @Test
  void directoryThatWasCopiedAndDeletedStaysExcluded() throws IOException {
    volume = attachFiles("Private/a", "Private/b", "archive/c").id();
    excludeDirectory("Private");
    laptop.close();
    copyDirectory("Private", "archive/Moved");
    deleteTree(disk.resolve("Private"));

    laptop.start();
    laptop.rescan();
    assertThat(listPaths()).containsExactlyInAnyOrder("archive", "archive/c");
  }

  @Test
  void sharedCopyStaysSharedWhenTheOriginalIsRenamedOrDeleted() throws IOException {
    writeFile("Private/a", "secret");
    copyDirectory("Private", "Copy");
    volume = attachFiles().id();
    excludeDirectory("Private");

    moveEntry("Private", "Renamed");
    laptop.rescan();
    assertThat(listPaths()).containsExactlyInAnyOrder("Copy", "Copy/a");

    deleteTree(disk.resolve("Renamed"));
    writeFile("Other/a", "public");
    setModifiedMillis(
        "Other/a", Files.getLastModifiedTime(disk.resolve("Copy/a")).toMillis() - 60_000);
    laptop.rescan();
    assertThat(listPaths()).containsExactlyInAnyOrder("Copy", "Copy/a", "Other", "Other/a");
  }

  @Test
  void listOnADiskWithBirthTimesNamesNoFile() throws IOException {
    volume = attachFiles("Private/diagnosis").id();
    excludeDirectory("Private");

    assertThat(Files.readString(disk.resolve(".hometree/excluded"), ISO_8859_1))
        .contains("Private")
        .doesNotContain("diagnosis");
  }

  @Test
  void listOfAnotherVolumeThatIsCopiedIntoTheRootExcludesNothing() throws IOException {
    Id original = attachFiles("2020/a").id();
    Path mirror = Files.createDirectories(disk.resolveSibling("mirror/2020")).getParent();
    volume = laptop.addVolume(mirror, "mirror", false).id();
    excludeDirectory("2020");

    Files.copy(mirror.resolve(".hometree/excluded"), disk.resolve(".hometree/excluded"));
    laptop.rescan();
    assertThat(listPaths()).containsExactlyInAnyOrder("2020", "2020/a");
    assertThat(ExcludedDirectory.listAll(laptop.replica.getSnapshot(), original)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"disk", "other"})
  void diskWithoutItsListKeepsTheExclusionAtAnotherMountPoint(String name) throws IOException {
    volume = attachFiles("Private/a", "shared").id();
    excludeDirectory("Private");
    laptop.volumes.removeVolume("disk");
    laptop.close();
    deleteTree(disk.resolve(".hometree"));
    Path root = unplugDisk();

    laptop.start();
    volume = laptop.addVolume(root, name, false).id();
    assertThat(Records.listChildRows(laptop.replica.getSnapshot(), volume).size()).isOne();
  }

  @Test
  void filesWithSharedHardLinksStayExcludedInANewDirectory() throws IOException {
    List<String> names = List.of("a", "b", "c");
    volume = attachFiles("Private/a", "Private/b", "Private/c").id();
    for (String name : names) {
      Files.createLink(disk.resolve(name), disk.resolve("Private").resolve(name));
    }
    excludeDirectory("Private");
    writeFile("Private/diary", "secret");

    laptop.close();
    Files.createDirectory(disk.resolve("New"));
    for (String name : List.of("a", "b", "c", "diary")) {
      moveEntry("Private/" + name, "New/" + name);
    }
    Files.delete(disk.resolve("Private"));
    laptop.start();
    laptop.rescan();
    assertThat(listPaths()).containsExactlyInAnyOrderElementsOf(names);
  }

  @ParameterizedTest
  @CsvSource({"unrelated, 2", "shared, 1"})
  void volumeWithTheNameOfARemovedOneInheritsOnlyIfItResemblesIt(String name, int entryCount)
      throws IOException {
    volume = attachFiles("2020/a", "shared").id();
    excludeDirectory("2020");
    laptop.volumes.removeVolume("disk");
    Path root = Files.createDirectories(disk.resolveSibling("other disk"));
    Files.writeString(Files.createDirectory(root.resolve("2020")).resolve("b"), "other");
    Files.writeString(root.resolve(name), "other");

    volume = laptop.addVolume(root, "disk", false).id();
    assertThat(Records.listChildRows(laptop.replica.getSnapshot(), volume).size())
        .isEqualTo(entryCount);
  }

  @ParameterizedTest
  @CsvSource({"2, 0", "9, 0", "9, 8"})
  void replacementDiskWithAPartialCopyKeepsTheExclusion(int fileCount, int copiedIndex)
      throws IOException {
    for (int i = 0; i < fileCount; i++) {
      writeFile("Private/" + i, "secret");
    }
    volume = attachFiles("shared").id();
    excludeDirectory("Private");
    laptop.volumes.removeVolume("disk");
    Path root = Files.createDirectories(disk.resolveSibling("new disk/Private")).getParent();
    Files.writeString(root.resolve("Private/" + copiedIndex), "sec");
    Files.writeString(root.resolve("Warranty.pdf"), "public");

    volume = laptop.addVolume(root, "disk", false).id();
    assertThat(Records.listChildRows(laptop.replica.getSnapshot(), volume).size()).isOne();
  }

  @Test
  void renamedDirectoryWithNewInodesIsIncludedWithItsTags() throws IOException {
    volume = attachFiles("Private/a", "shared").id();
    laptop.addTag(laptop.getId("Private/a"), "kept");
    laptop.rescan();
    excludeDirectory("Private");
    copyDirectory("Private", "Copy");
    laptop.rescan();
    copyDirectory("Private", "Renamed");
    deleteTree(disk.resolve("Private"));
    laptop.rescan();
    assertThat(listPaths()).containsExactlyInAnyOrder("Copy", "Copy/a", "shared");

    List<ExclusionList.Location> locations =
        new ExclusionList(laptop.replica, volume, disk, laptop.fileSystems.apply(disk))
            .listLocations();
    laptop.replica.write(transaction -> {
      IncludedPaths.recordMoves(transaction, volume, locations);
      return ExcludedDirectory.updateAll(transaction, volume, Set::clear);
    });
    laptop.rescan();
    assertThat(laptop.listTags(laptop.getId("Renamed/a"))).containsExactly("kept");
    assertThat(laptop.listTags(laptop.getId("Copy/a"))).isEmpty();
  }

  @Test
  void damagedListStopsTheScan() throws IOException {
    volume = attachFiles("Private/a").id();
    excludeDirectory("Private");
    Files.writeString(disk.resolve(".hometree/excluded"), "damaged");

    assertThat(laptop.rescan().message()).contains(".hometree/excluded");
    assertThat(listPaths()).isEmpty();
  }

  /** Makes the disk report no birth times, and other inode numbers for each {@code mountNumber}. */
  private void removeBirthTimes(int mountNumber) {
    laptop.faults.statusFilter =
        status ->
            new FileStatus(
                status.type(),
                status.size(),
                status.modifiedMillis(),
                status.identity() + mountNumber,
                status.changeStamp(),
                status.mountId(),
                status.changedMillis(),
                false,
                status.placeholder());
  }

  private void copyDirectory(String source, String target) throws IOException {
    Path copy = Files.createDirectory(disk.resolve(target));
    try (Stream<Path> files = Files.list(disk.resolve(source))) {
      for (Path file : files.toList()) {
        Files.copy(file, copy.resolve(file.getFileName()), StandardCopyOption.COPY_ATTRIBUTES);
      }
    }
  }

  private void excludeDirectory(String path) {
    // The identity is unknown until the next pass, as on a host that mounts the disk later.
    updateDirectories(
        directories -> directories.add(new ExcludedDirectory(VolumePath.parse(path), 0)));
  }

  private void updateDirectories(Consumer<Set<ExcludedDirectory>> update) {
    laptop.replica.write(transaction -> ExcludedDirectory.updateAll(transaction, volume, update));
    laptop.rescan();
  }

  private List<String> listPaths() {
    return List.copyOf(laptop.listEntries().keySet());
  }
}
