package hometree.scan;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import hometree.model.Id;
import hometree.platform.disk.TestFileSystems;
import hometree.scan.disk.VolumePath;
import hometree.store.KeyValueStore;
import hometree.testing.Waiting;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Several changes of one entry that a single scan finds together. */
class CombinedChangesTest extends IdentityTestBase {
  @BeforeEach
  void createFiles() throws Exception {
    runScript(
        """
        mkdir -p a/trip a/other a/empty; echo beach > a/trip/photo; echo hotel room > a/trip/second
        touch -d 2019-07-01 a/trip/photo; touch -d 2019-07-02 a/trip/second
        """);
  }

  @ParameterizedTest
  @CsvSource({
    "cp -a trip t; rm -r trip; mv t trip; echo dunes > other/new;"
        + " mv trip/photo t; mv other/new trip/photo; mv t other/new, a/other/new",
    "cd trip; mv photo rotated; echo new > photo; cp rotated t; rm rotated; mv t rotated, a/trip/rotated",
    "cd trip; mv photo t; mv second photo; cp t second; rm t, a/trip/second"
  })
  void tagFollowsContentThatLostItsInodeInASwapOrRotation(String script, String expectedPath)
      throws Exception {
    attachTaggedPhoto();
    runAndScan("cd a; " + script);

    assertThat(listTaggedPaths(laptop, "kept")).contains(expectedPath);
  }

  @Test
  void tagFollowsRotationBeforeAReinstallation() throws Exception {
    attachTaggedPhoto();
    TestDevice reinstalled = createSyncedDevice("reinstalled");
    laptop.close();
    runScript("cd a/trip; mv photo rotated; echo new > photo");
    addVolumes(reinstalled, "a");
    scanAndHash(reinstalled);

    assertThat(listTaggedPaths(reinstalled, "kept")).containsExactly("a/trip/rotated");
  }

  @Test
  void tagFollowsSaveInARenamedDirectoryWithoutBirthTimes() throws Exception {
    laptop.fileSystems = TestFileSystems::openWithoutBirthTimes;
    attachTaggedPhoto();
    runAndScan("cd a; mv trip renamed; echo saved > t; mv t renamed/photo");

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("a/renamed/photo");
  }

  @Test
  void renamedDirectoryWhoseFilesWereSwappedKeepsItsIdWithoutBirthTimes() throws Exception {
    laptop.fileSystems = TestFileSystems::openWithoutBirthTimes;
    addVolumes(laptop, "a");
    Id trip = getId(laptop, "a/trip");
    runAndScan("mv a/trip a/renamed; cd a/renamed; mv photo t; mv second photo; mv t second");

    assertThat(getId(laptop, "a/renamed")).isEqualTo(trip);
  }

  @Test
  void tagFollowsSlowSaveAfterAnUnrecordedOneThatKeptABackup() throws Exception {
    laptop.faults.reportsWatched = true;
    setRecordAge(Duration.ofMinutes(1));
    attachTaggedPhoto();
    runAndScan("ln a/trip/photo a/trip/photo.bak", "cd a/trip; echo saved > photo~; rm photo");
    setRecordAge(Duration.ZERO);
    runAndScan("cd a/trip; echo saved again > photo; rm photo~");

    assertThat(listTaggedPaths(laptop, "kept")).contains("a/trip/photo");
  }

  @Test
  void directoryKeepsItsSampleWhileANewHostMovesItsFilesToItsNewName() throws Exception {
    attachTaggedPhoto();
    TestDevice host = createSyncedDevice("host");
    laptop.close();
    addTag(host, "a/trip", "directory");
    runScript("mv a/trip a/renamed");
    host.faults.beforeReadingStatus =
        path -> {
          if (path.toString().equals("trip")) {
            throw new IOException("injected read error, which delays the deletion");
          }
        };
    addVolumes(host, "a");
    scanAndHash(host);
    host.faults.beforeReadingStatus = _ -> {};
    scanAndHash(host);

    assertThat(listTaggedPaths(host, "directory")).containsExactly("a/renamed");
  }

  @Test
  void restoredDeviceFollowsSaveInARenamedAndReplacedDirectory() throws Exception {
    attachTaggedPhoto();
    TestDevice nas = createSyncedDevice("nas");
    KeyValueStore backup = laptop.copyStore();
    runAndScan("mv a/trip a/renamed");
    laptop.close();
    nas.receiveFrom(laptop);
    runScript("cd a; cp -a renamed t; rm -r renamed; mv t renamed; echo saved > renamed/photo");
    laptop.startFrom(backup);
    laptop.volumes.acceptVolume("a");
    scanAndHash(laptop);
    laptop.receiveFrom(nas);
    laptop.volumes.acceptVolume("a");
    scanAndHash(laptop);

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("a/renamed/photo");
  }

  @Test
  void replacedEmptyDirectoryKeepsItsTagBesideACopyOnADeviceWhoseClockIsAhead() throws Exception {
    addVolumes(laptop, "a");
    addTag(laptop, "a/empty", "kept");
    TestDevice nas = createSyncedDevice("nas");
    runScript("mkdir b; cp -a a/empty b");
    setRecordAge(Duration.ofHours(-2));
    addVolumes(nas, "b");
    setRecordAge(Duration.ZERO);
    runAndScan("mkdir a/t", "rmdir a/empty");
    nas.receiveFrom(laptop);
    scanAndHash(nas);
    laptop.receiveFrom(nas);
    runAndScan("mv a/t a/empty");

    assertThat(listTaggedPaths(laptop, "kept")).contains("a/empty");
  }

  @Test
  void idOfAnUnannotatedFileFollowsItsMoveAfterAReadOfItsReusedName() throws Exception {
    addVolumes(laptop, "a");
    Id photo = getId(laptop, "a/trip/photo");
    runScript("mv a/trip/photo a/other; echo unrelated > a/trip/photo");
    var _ = catchThrowable(() -> laptop.readText("trip/photo"));
    laptop.rescan();

    Waiting.waitUntil(
        "the ID has followed", () -> photo.equals(listPaths(laptop).get("a/other/photo")));
  }

  @Test
  void problemOfAnEmptiedDirectoryEndsWithTheDeletionOfItsParent() throws Exception {
    runScript("mv a/trip a/other");
    addVolumes(laptop, "a");
    removeMountPointsMark(laptop.volumes.listVolumes().getFirst().id());
    TestDevice reinstalled = createSyncedDevice("reinstalled");
    runScript("rm a/other/trip/*");
    reinstalled.faults.reportsWatched = true;
    addVolumes(reinstalled, "a");
    scanAndHash(reinstalled);
    assertThat(reinstalled.volumes.listVolumes().getFirst().problems()).hasSize(1);

    runScript("rm -r a/other");
    requireNonNull(reinstalled.faults.listener).onEntryChanged(VolumePath.parse("other"));
    Waiting.waitUntil(
        "the deletion is recorded", () -> !listPaths(reinstalled).containsKey("a/other"));

    assertThat(reinstalled.volumes.listVolumes().getFirst().problems()).isEmpty();
  }

  private void attachTaggedPhoto() throws Exception {
    addVolumes(laptop, "a");
    addTag(laptop, "a/trip/photo", "kept");
    scanAndHash(laptop);
  }
}
