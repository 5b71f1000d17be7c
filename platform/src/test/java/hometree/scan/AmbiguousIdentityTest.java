package hometree.scan;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.Id;
import hometree.platform.disk.TestFileSystems;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumePath;
import hometree.testing.Waiting;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Disks on which an inode number or a name alone would give an ID to the wrong entry. */
class AmbiguousIdentityTest extends IdentityTestBase {
  /** The identity that the disk reports in place of the real one. */
  private final Map<Long, Long> reportedIdentities = new ConcurrentHashMap<>();

  @ParameterizedTest
  @ValueSource(strings = {"sed -i s/first/next/ a/data/file", "mv a/data/file a/data/z/file"})
  void snapshotTakesNoId(String change) throws Exception {
    reportIdentities(true);
    runScript("mkdir -p a/data/z; echo first > a/data/file");
    addVolumes(laptop, "a");
    Map<String, Id> before = listPaths(laptop);
    runScript("cp -a a/data a/monday");
    for (String path : List.of("", "/z", "/file")) {
      reportedIdentities.put(readIdentity("a/monday" + path), readIdentity("a/data" + path));
    }
    runScript(change);
    laptop.rescan();

    Map<String, Id> after = listPaths(laptop);
    assertThat(after.keySet().removeIf(path -> path.startsWith("a/monday"))).isTrue();
    assertThat(after.values()).containsExactlyInAnyOrderElementsOf(before.values());
  }

  @Test
  void inodeNumbersInventedAtEachMountMoveNoId() throws Exception {
    reportIdentities(false);
    runScript(
        """
        mkdir -p a/x a/y a/gone; echo x > a/x/cover; echo yy > a/y/cover; echo z > a/gone/file
        echo 1 > a/one; echo 2 > a/two; touch -r a/one a/two
        """);
    addVolumes(laptop, "a");
    Map<String, Id> before = listPaths(laptop);
    runScript("mkdir a/new; echo other > a/new/file");
    for (List<String> pair :
        List.of(List.of("a/x", "a/y"), List.of("a/one", "a/two"), List.of("a/gone", "a/new"))) {
      reportedIdentities.put(readIdentity(pair.getFirst()), readIdentity(pair.getLast()));
      reportedIdentities.put(readIdentity(pair.getLast()), readIdentity(pair.getFirst()));
    }
    runScript("rm -r a/gone");
    laptop.rescan();

    assertThat(before.values()).doesNotContain(getId(laptop, "a/new"));
    before.keySet().removeIf(path -> path.startsWith("a/gone"));
    assertThat(listPaths(laptop)).containsAllEntriesOf(before);
  }

  @Test
  void reusedInodeNumberInCopiedDirectoryMovesNoId() throws Exception {
    reportIdentities(false);
    runScript("mkdir -p a/backup; echo beach > a/photo; cp -p a/photo a/backup/copy");
    addVolumes(laptop, "a");
    Id copy = getId(laptop, "a/backup/copy");
    long freedIdentity = readIdentity("a/photo");
    runScript("cd a; cp -a backup new; rm -r photo backup; mv new backup");
    reportedIdentities.put(readIdentity("a/backup/copy"), freedIdentity);
    laptop.rescan();

    assertThat(getId(laptop, "a/backup/copy")).isEqualTo(copy);
  }

  @ParameterizedTest
  @ValueSource(strings = {"true", "echo hotel > a/trip/second"})
  void directoryWithAReusedInodeAndACopiedFileTakesNoId(String setup) throws Exception {
    reportIdentities(false);
    runScript("mkdir -p a/trip b; touch a/other; echo beach > a/trip/photo; " + setup);
    addVolumes(laptop, "a", "b");
    addTag(laptop, "a/trip", "kept");
    scanAndHash(laptop);
    Id moved = getId(laptop, "a/trip");
    runScript("mkdir a/mixed; cd a/mixed; cp -p ../trip/photo .; echo 1 > x; echo 2 > y");
    reportedIdentities.put(readIdentity("a/mixed"), readIdentity("a/trip"));
    runAndScan("cp -a a/trip b; rm -r a/trip");

    assertThat(getId(laptop, "a/mixed")).isNotEqualTo(moved);
    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("b/trip");
  }

  /** Volume {@code a} ends as in {@link #renamedDirectoryWhoseFilesGotNewInodesKeepsItsId}. */
  @Test
  void completeCopyWithAReusedInodeCountsAsARename() throws Exception {
    reportIdentities(false);
    runScript("mkdir -p a/trip b; touch a/other; echo beach > a/trip/photo");
    addVolumes(laptop, "a", "b");
    Id moved = getId(laptop, "a/trip");
    runScript("cp -a a/trip a/copy");
    reportedIdentities.put(readIdentity("a/copy"), readIdentity("a/trip"));
    runAndScan("cp -a a/trip b; rm -r a/trip");

    Id copy = getId(laptop, "a/copy");
    assertThat(copy).isEqualTo(moved);
  }

  @Test
  void renamedDirectoryWhoseFilesGotNewInodesKeepsItsId() throws Exception {
    reportIdentities(false);
    runScript("mkdir -p a/trip; echo beach > a/trip/photo");
    addVolumes(laptop, "a");
    Id expected = getId(laptop, "a/trip");
    runAndScan("cp -p a/trip/photo new; mv new a/trip/photo; mv a/trip a/renamed");

    assertThat(getId(laptop, "a/renamed")).isEqualTo(expected);
  }

  @Test
  void renamedDirectoryWithHalfOfItsFilesKeepsItsTag() throws Exception {
    tagDirectoryOfTwoFiles();
    runAndScan("cd a; mv trip best; rm best/2");

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("a/best");
  }

  /** Only the file's inode differs from {@link #renamedDirectoryWithHalfOfItsFilesKeepsItsTag}. */
  @Test
  void directoryWithAReusedInodeNumberAndHalfOfTheFilesGetsNoTag() throws Exception {
    tagDirectoryOfTwoFiles();
    long freedIdentity = readIdentity("a/trip");
    runScript("cp -a a/trip b; rm -r a/trip; mkdir a/best; cp -p b/trip/1 a/best");
    reportedIdentities.put(readIdentity("a/best"), freedIdentity);
    scanAndHash(laptop);

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("b/trip");
  }

  @Test
  void busyDirectoryKeepsItsIdWithoutBirthTimes() throws Exception {
    laptop.fileSystems = TestFileSystems::openWithoutBirthTimes;
    AtomicInteger writeCount = new AtomicInteger();
    laptop.faults.afterListing =
        path -> {
          if (path.toString().equals("busy")) {
            setModifiedMillis("busy", writeCount.incrementAndGet() * 1000L);
          }
        };
    attachFiles("busy/file", "removed/file");
    Map<String, Id> before = laptop.listIds();
    runScript("cd disk; rm -r removed; mkdir created; echo new > busy/new; mv busy renamed");
    laptop.rescan();

    assertMatchesDisk(laptop);
    assertThat(laptop.getId("renamed")).isEqualTo(before.get("busy"));
    assertThat(laptop.getId("renamed/file")).isEqualTo(before.get("busy/file"));
    assertThat(before.values()).doesNotContain(laptop.getId("created"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void idsFollowInodesThroughFastSwaps(boolean swapsDirectories) throws Exception {
    int entryCount = 6;
    String suffix = swapsDirectories ? "/file" : "";
    laptop.faults.isWatched = true;
    attachFiles(
        IntStream.range(0, entryCount).mapToObj(index -> index + suffix).toArray(String[]::new));
    Map<String, Id> before = laptop.listIds();
    Random random = new Random(1);
    for (int swap = 0; swap < 1000; swap++) {
      int first = random.nextInt(entryCount);
      int second = (first + random.nextInt(1, entryCount)) % entryCount;
      List<String> names = List.of("swap" + swap, "" + first, "" + second, "swap" + swap);
      for (int step = 1; step < names.size(); step++) {
        moveEntry(names.get(step), names.get(step - 1));
        LockSupport.parkNanos(random.nextInt(400_000));
      }
    }
    laptop.rescan();
    Waiting.waitUntil("the scan ends", () -> !laptop.volumes.isScanning());

    assertMatchesDisk(laptop);
    for (int index = 0; index < entryCount; index++) {
      String originalPath = Files.readString(disk.resolve(index + suffix));
      assertThat(laptop.getId(index + suffix)).isEqualTo(before.get(originalPath));
    }
  }

  @Test
  void directoryThatReturnsAfterAListingIsNoClone() throws IOException {
    attachFiles("first/kept", "second/file");
    Id expectedId = laptop.getId("second/file");
    moveEntry("first", "target");
    laptop.faults.afterListing =
        path -> {
          if (path.isRoot() && Files.notExists(disk.resolve("first"))) {
            moveEntry("target", "first");
            Files.createDirectory(disk.resolve("target"));
            moveEntry("second/file", "target/file");
          }
        };

    laptop.rescan();

    assertThat(laptop.getId("target/file")).isEqualTo(expectedId);
  }

  /** The records are those of a renamed directory, and of its copy that was deleted. */
  @Test
  void directoryThatReturnsUnseenToItsInodeNumberIsSuggestedForATagFromMeanwhile()
      throws Exception {
    setRecordAge(Duration.ofHours(1));
    tagDirectoryOfTwoFiles();
    setRecordAge(Duration.ZERO);
    long identity = readIdentity("a/trip");
    runScript("cp -a a/trip b/away; rm -r a/trip; touch b/other");
    laptop.volumes.rescanVolume("b");
    addTag(laptop, "b/away", "meanwhile");
    runScript("cp -a b/away a/back; rm -r b/away");
    reportedIdentities.put(readIdentity("a/back"), identity);
    scanAndHash(laptop);

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("a/back");
    assertThat(listTaggedPaths(laptop, "meanwhile")).isEmpty();
    assertThat(listSuggestedPaths(laptop)).containsExactly("a/back");
  }

  @Test
  void firstHostKeepsTheIdThatTheSecondGaveToAReturnedDirectory() throws Exception {
    reportIdentities(false);
    runScript("cd disk; mkdir trip; touch other; echo beach > trip/photo");
    laptop.addVolume(disk, "disk", true);
    addTag(laptop, "disk/trip/photo", "beach");
    runAndScan("true", "mv disk/trip trash");
    TestDevice desktop = createSyncedDevice("desktop");
    desktop.faults.statusFilter = laptop.faults.statusFilter;
    laptop.close();
    runScript("mv trash disk/trip");
    desktop.addVolume(disk, "disk", true);
    addTag(desktop, "disk/trip", "kept");
    scanAndHash(desktop);
    desktop.close();
    runScript("mv disk/trip/photo disk/trip/renamed");
    laptop.receiveFrom(desktop);
    laptop.start();
    scanAndHash(laptop);

    assertThat(getId(laptop, "disk/trip")).isEqualTo(getId(desktop, "disk/trip"));
    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("disk/trip");
  }

  /** A host whose clock is ahead records the rotation, and does not hash the rotated file. */
  @Test
  void rotationThatWasRecordedWithAFutureTimestampIsFollowedByItsDigest() throws Exception {
    reportIdentities(false);
    runScript("mkdir a; echo beach > a/photo");
    addVolumes(laptop, "a");
    addTag(laptop, "a/photo", "kept");
    scanAndHash(laptop);
    laptop.volumes.setDigestRequester(_ -> {});
    setRecordAge(Duration.ofHours(-1));
    runScript("cd a; cp -p photo rotated; echo unrelated > new; mv new photo");
    laptop.rescan();
    setRecordAge(Duration.ZERO);
    scanAndHash(laptop);

    assertThat(listTaggedPaths(laptop, "kept")).contains("a/rotated");
  }

  /** Without its files, the copy looks like a new directory that has reused its inode number. */
  @Test
  void copyThatReplacesADirectoryLateAndIsEmptiedUnseenIsMissing() throws Exception {
    laptop.faults.reportsWatched = true;
    setRecordAge(Duration.ofMinutes(1));
    tagDirectoryOfTwoFiles();
    runAndScan("cp -a a/trip a/copy", "rm -r a/trip");
    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("a/copy");
    setRecordAge(Duration.ZERO);
    runAndScan("mv a/copy a/trip; mv a/trip/1 a/trip/2 a; touch -d 2020-01-01 a/trip");

    assertThat(listTaggedPaths(laptop, "kept")).isEmpty();
  }

  @Test
  void newDirectoryAtTheFormerPathOfADeletedCopyGetsNoTag() throws Exception {
    laptop.faults.reportsWatched = true;
    setRecordAge(Duration.ofMinutes(1));
    tagDirectoryOfTwoFiles();
    runAndScan("cp -a a/trip a/copy", "rm -r a/trip");
    setRecordAge(Duration.ZERO);
    runAndScan("mkdir a/trip; mv a/copy/1 a/copy/2 a; rmdir a/copy; touch -d 2020-01-01 a/trip");

    assertThat(listTaggedPaths(laptop, "kept")).isEmpty();
  }

  private void tagDirectoryOfTwoFiles() throws Exception {
    reportIdentities(false);
    runScript("mkdir -p a/trip; touch a/other; echo beach > a/trip/1; echo hotel room > a/trip/2");
    addVolumes(laptop, "a", "b");
    addTag(laptop, "a/trip", "kept");
    scanAndHash(laptop);
  }

  private long readIdentity(String path) throws IOException {
    return laptop.fileSystems.apply(disk.getParent()).readStatus(VolumePath.parse(path)).identity();
  }

  private void reportIdentities(boolean areUnique) {
    laptop.faults.statusFilter =
        status ->
            new FileStatus(
                status.type(),
                status.size(),
                status.modifiedMillis(),
                reportedIdentities.getOrDefault(status.identity(), status.identity()),
                status.changeStamp(),
                status.mountId(),
                status.changedMillis(),
                areUnique,
                status.placeholder());
  }
}
