package hometree.scan;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.platform.disk.TestFileSystems;
import hometree.scan.disk.VolumePath;
import hometree.testing.Waiting;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Moves and copies of which the retained revisions of the entries tell too little. */
class SparseEvidenceTest extends IdentityTestBase {
  @BeforeEach
  void createFiles() throws Exception {
    runScript(
        "mkdir a; echo beach > a/photo; echo dunes and sea > a/other; touch -d '2019-07-01 12:00:00.25' a/*");
  }

  @ParameterizedTest
  @ValueSource(strings = {"cp a/photo a/moved", "cp a/photo a/moved; echo x > new; mv new a/photo"})
  void tagFollowsContentWhoseNameIsSavedOftenBeforeTheTargetIsHashed(String script)
      throws Exception {
    addVolumes(laptop, "a");
    addTag(laptop, "a/photo", "kept");
    scanAndHash(laptop);
    runScript(script);
    savePhotoRepeatedly();

    assertThat(listTaggedPaths(laptop, "kept")).contains("a/moved");
  }

  @Test
  void copyFromLongBeforeFrequentSavesGetsNothing() throws Exception {
    setRecordAge(Duration.ofHours(1));
    addVolumes(laptop, "a");
    addTag(laptop, "a/photo", "kept");
    runAndScan("true", "cp a/photo a/copy");
    setRecordAge(Duration.ZERO);
    savePhotoRepeatedly();

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("a/photo");
  }

  @Test
  void copyFromBeforeASaveInPlaceGetsNothingWhenTheInodeIsReplacedLater() throws Exception {
    setRecordAge(Duration.ofHours(1));
    addVolumes(laptop, "a");
    addTag(laptop, "a/photo", "kept");
    runAndScan("true", "cp a/photo a/copy; echo edited >> a/photo");
    setRecordAge(Duration.ZERO);
    savePhotoRepeatedly();

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("a/photo");
  }

  @Test
  void fileThatWasCreatedTogetherButScannedLaterGetsNothingWithoutBirthTimes() throws Exception {
    laptop.fileSystems = TestFileSystems::openWithoutBirthTimes;
    addVolumes(laptop, "a");
    runAndScan("echo hotel > a/twin; touch -r a/photo a/twin");
    addTag(laptop, "a/photo", "kept");
    runAndScan("rm a/photo");

    assertThat(listTaggedPaths(laptop, "kept")).isEmpty();
  }

  @Test
  void outdatedHardLinkDoesNotTakeTheIdOfASavedFileWithoutBirthTimes() throws Exception {
    laptop.fileSystems = TestFileSystems::openWithoutBirthTimes;
    runScript("mkdir a/links; ln a/photo a/links");
    addVolumes(laptop, "a");
    Map<String, Id> expected = listPaths(laptop);
    FaultyFileSystem.Hook failure =
        path -> {
          if (path.toString().equals("links") || path.toString().equals("links/photo")) {
            throw new IOException("injected read error");
          }
        };
    laptop.faults.beforeListing = failure;
    laptop.faults.beforeReadingStatus = failure;
    runScript("echo edited >> a/photo");
    laptop.rescan();
    laptop.close();
    laptop.faults.beforeListing = _ -> {};
    laptop.faults.beforeReadingStatus = _ -> {};
    runScript("echo saved > new; mv new a/photo");
    laptop.start();
    laptop.rescan();

    assertThat(listPaths(laptop)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void swapIsFollowedByAReinstalledOwnerWhoseClockIsBehind(int skewHours) throws Exception {
    laptop.fileSystems = TestFileSystems::openWithoutBirthTimes;
    runScript(
        "mkdir -p a/x/y; mv a/photo a/x/y; echo hotel > a/x/second; touch -d 2020-01-01 a/x/second");
    setRecordAge(Duration.ofHours(4));
    addVolumes(laptop, "a");
    setRecordAge(Duration.ofHours(1));
    addTag(laptop, "a/x/y/photo", "kept");
    scanAndHash(laptop);
    TestDevice reinstalled = createSyncedDevice("reinstalled");
    reinstalled.fileSystems = TestFileSystems::openWithoutBirthTimes;
    laptop.close();
    runScript("cd a/x; mv y/photo t; mv second y/photo; mv t second");
    setRecordAge(Duration.ofHours(skewHours));
    addVolumes(reinstalled, "a");
    scanAndHash(reinstalled);

    assertThat(listTaggedPaths(reinstalled, "kept")).contains("a/x/second");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void reinstalledDeviceFollowsASwapOfEqualSizesAndMtimesWithoutInodes(boolean hasBirthTimes)
      throws Exception {
    runScript("cd a; echo coast > first; echo hotel > second; touch -r first second");
    runScript("cp -p a/first a/duplicate");
    if (!hasBirthTimes) {
      laptop.fileSystems = TestFileSystems::openWithoutBirthTimes;
    }
    addVolumes(laptop, "a");
    addTag(laptop, "a/first", "kept");
    scanAndHash(laptop);
    laptop.close();
    runScript("cd a; cp -p first x; cp -p second y; mv x second; mv y first");
    TestDevice reinstalled = createSyncedDevice("reinstalled");
    reinstalled.fileSystems = laptop.fileSystems;
    addVolumes(reinstalled, "a");
    scanAndHash(reinstalled);

    assertThat(listTaggedPaths(reinstalled, "kept"))
        .contains("a/second")
        .doesNotContain("a/duplicate");
  }

  @Test
  void saveThatKeepsSizeAndMtimePassesNothingToARecentCopy() throws Exception {
    laptop.fileSystems = TestFileSystems::openWithoutBirthTimes;
    runScript("echo coast > a/first");
    addVolumes(laptop, "a");
    addTag(laptop, "a/first", "kept");
    runAndScan("cp -p a/first a/copy", "echo hotel > new; touch -r a/first new; mv new a/first");

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("a/first");
  }

  @Test
  void swapAfterTheClockWasSetBackPassesNothingFromAnEarlierId() throws Exception {
    runScript("mkdir a/trip; mv a/photo a/trip");
    addVolumes(laptop, "a");
    addTag(laptop, "a/trip/photo", "kept");
    runAndScan("echo hotel room > a/second");
    setRecordAge(Duration.ofDays(365));
    runAndScan("cp -a a/trip a/copy", "rm -r a/trip", "mv a/copy a/trip");
    runAndScan("cd a; mv trip/photo t; mv second trip/photo; mv t second");

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("a/second");
  }

  @Test
  void backupThatIsAddedLongAfterFrequentSavesGetsNothing() throws Exception {
    addVolumes(laptop, "a");
    addTag(laptop, "a/photo", "kept");
    runAndScan("mkdir b; cp -p a/photo b");
    savePhotoRepeatedly();
    setRecordAge(Duration.ofHours(-1));
    addVolumes(laptop, "b");
    scanAndHash(laptop);

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("a/photo");
  }

  @Test
  void tagThatTheOwnerNeverSawFollowsRenameDuringReinstallation() throws Exception {
    TestDevice reinstalled = reinstallOwner("mv a/photo a/renamed");

    assertThat(listTaggedPaths(reinstalled, "kept")).containsExactly("a/renamed");
  }

  @Test
  void tagThatTheOwnerNeverSawSkipsFilesThatWereCreatedTogether() throws Exception {
    runScript("echo hotel > a/twin; touch -r a/photo a/twin");
    TestDevice reinstalled = reinstallOwner("rm a/photo; mv a/twin a/renamed");

    assertThat(listTaggedPaths(reinstalled, "kept")).isEmpty();
  }

  @Test
  void notificationsDateADeletionWithoutARescan() throws Exception {
    laptop.faults.reportsWatched = true;
    addVolumes(laptop, "a");
    addTag(laptop, "a/photo", "kept");
    scanAndHash(laptop);
    Id photo = getId(laptop, "a/photo");
    long rescanMillis = System.currentTimeMillis();
    for (int probeCount = 0; probeCount < 2; probeCount++) {
      laptop.faults.queuedNotifications.add(_ -> {});
      Waiting.waitUntil("a probe flushes", laptop.faults.queuedNotifications::isEmpty);
    }
    runScript("rm a/photo");
    requireNonNull(laptop.faults.listener).onEntryChanged(VolumePath.parse("photo"));
    Waiting.waitUntil("the deletion is recorded", () -> laptop.findEntry("photo") == null);

    assertThat(laptop.replica.getSnapshot().findWinner(new RecordKey(photo, Fields.LAST_SEEN)))
        .matches(lastSeen -> lastSeen.body().modifiedMillis() >= rescanMillis);
  }

  @Test
  void copyThatIsRewrittenOnTheLastDayOfTheOriginalGetsNothing() throws Exception {
    copyTaggedPhoto(Duration.ofHours(2));
    runAndScan("echo rewritten > b/photo", "rm a/photo");

    assertThat(listTaggedPaths(laptop, "kept")).isEmpty();
  }

  @Test
  void copyThatWasRewrittenDaysBeforeTheLastScanOfARemovedVolumeGetsNothing() throws Exception {
    copyTaggedPhoto(Duration.ofDays(9));
    setRecordAge(Duration.ofDays(5));
    runAndScan("echo rewritten > b/photo");
    setRecordAge(Duration.ZERO);
    runAndScan("echo later > a/new");
    laptop.volumes.removeVolume("a");
    scanAndHash(laptop);

    assertThat(listTaggedPaths(laptop, "kept")).isEmpty();
  }

  @Test
  void tagFollowsMoveAndEditWhoseSourceIsScannedLate() throws Exception {
    setRecordAge(Duration.ofHours(2));
    addVolumes(laptop, "a");
    addTag(laptop, "a/photo", "kept");
    scanAndHash(laptop);
    setRecordAge(Duration.ZERO);
    TestDevice nas = createSyncedDevice("nas");
    runScript("mkdir b; cp -p a/photo b; rm a/photo");
    addVolumes(nas, "b");
    runScript("echo rewritten > b/photo");
    scanAndHash(nas);
    setRecordAge(Duration.ofHours(-3));
    scanAndHash(laptop);
    nas.receiveFrom(laptop);
    scanAndHash(nas);

    assertThat(listTaggedPaths(nas, "kept")).containsExactly("b/photo");
  }

  @Test
  void renamedDirectoryMatchesAlthoughItsFileRevivesAnIdFromAnotherDirectory() throws Exception {
    addVolumes(laptop, "a");
    addTag(laptop, "a/photo", "photo");
    runAndScan("mkdir -p b/trip; mv a/photo outside; cp -p outside b/trip/photo");
    addVolumes(laptop, "b");
    addTag(laptop, "b/trip", "kept");
    runAndScan("true", "mkdir a/renamed; mv outside a/renamed/photo", "rm -r b/trip");

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("a/renamed");
  }

  private void savePhotoRepeatedly() throws Exception {
    for (int save = 0; save < 6; save++) {
      runScript("echo unrelated %d > new; mv new a/photo".formatted(save));
      laptop.rescan();
    }
    scanAndHash(laptop);
  }

  private void copyTaggedPhoto(Duration age) throws Exception {
    setRecordAge(age);
    addVolumes(laptop, "a", "b");
    addTag(laptop, "a/photo", "kept");
    runAndScan("cp -p a/photo b");
    setRecordAge(Duration.ZERO);
  }

  /** Tags the photo while its owner is gone, and adds the volume again after {@code script}. */
  private TestDevice reinstallOwner(String script) throws Exception {
    addVolumes(laptop, "a");
    TestDevice reinstalled = createSyncedDevice("reinstalled");
    laptop.close();
    addTag(reinstalled, "a/photo", "kept");
    runScript(script);
    addVolumes(reinstalled, "a");
    scanAndHash(reinstalled);
    return reinstalled;
  }
}
