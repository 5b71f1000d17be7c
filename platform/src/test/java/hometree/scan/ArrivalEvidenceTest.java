package hometree.scan;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.Id;
import hometree.tree.identity.AnnotationWriter;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Candidates whose timestamps misstate when, or from where, they arrived. */
class ArrivalEvidenceTest extends IdentityTestBase {
  private TestDevice nas;

  @BeforeEach
  void attachVolumes() throws Exception {
    setRecordAge(Duration.ofDays(30));
    runScript(
        """
        mkdir -p a/trip b; echo beach > a/trip/photo; echo hotel room > a/trip/second
        touch -d '2019-07-01 12:00:01.234' a/trip/*; cp -a a/trip b
        """);
    addVolumes(laptop, "a", "b");
    addTag(laptop, "a/trip", "directory");
    addTag(laptop, "a/trip/photo", "file");
    scanAndHash(laptop);
    nas = createSyncedDevice("nas");
    addVolumes(nas, "media");
    setRecordAge(Duration.ZERO);
  }

  @ParameterizedTest
  @ValueSource(ints = {-10, 0, 1000})
  void renamedDirectoryWithBackupIsFollowedAtAnyClockSkew(int skewDays) throws Exception {
    runAndScan("cp -a a/trip media/renamed; rm -r a/trip");
    syncAndScanNas(Duration.ofDays(skewDays));

    assertThat(listTaggedPaths(nas, "directory")).containsExactly("b/trip", "media/renamed");
  }

  @ParameterizedTest
  @ValueSource(ints = {-10, 0, 1000})
  void laterSelectionGetsNoTagAtAnyClockSkew(int skewDays) throws Exception {
    runAndScan("rm -r a/trip");
    syncAndScanNas(Duration.ofDays(skewDays));
    nas.close();
    runScript("cp -a b/trip media/selection");
    nas.clockOffset = Duration.ofDays(skewDays + 2L);
    setRecordAge(nas.clockOffset.negated());
    nas.start();
    scanAndHash(nas);

    assertThat(listPaths(nas)).containsKey("media/selection/photo");
    assertThat(listTaggedPaths(nas, "directory")).containsExactly("b/trip");
  }

  @Test
  void directoryThatIsAsOldAsTheDeletionAndFilledDaysLaterGetsNoTag() throws Exception {
    runAndScan("mkdir b/selection; rm -r a/trip");
    setRecordAge(Duration.ofDays(-2));
    laptop.clockOffset = Duration.ofDays(2);
    runAndScan("cp -a b/trip/* b/selection");

    assertThat(listTaggedPaths(laptop, "directory")).containsExactly("b/trip");
  }

  @Test
  void directoryThatReceivesBackupFilesGetsNoTag() throws Exception {
    runAndScan("mkdir b/unrelated; mv b/trip/* b/unrelated", "rm -r a/trip");

    assertThat(listTaggedPaths(laptop, "directory")).isEmpty();
  }

  @Test
  void directoryWithOverwrittenLookalikesGetsNoTag() throws Exception {
    runAndScan(
        "mkdir b/unrelated; cd b/unrelated; echo dunes > photo; echo other text > second; touch -d 2001-01-01 *",
        "touch b/unrelated/*",
        "rm -r a/trip");

    assertThat(listTaggedPaths(laptop, "directory")).containsExactly("b/trip");
  }

  @Test
  void backupOnVolumeThatIsAddedAgainIsNoMoveTarget() throws Exception {
    runAndScan("rm a/trip/photo");
    laptop.volumes.removeVolume("b");
    addVolumes(laptop, "b");
    scanAndHash(laptop);
    runAndScan("echo saved again > a/trip/photo");

    assertThat(listTaggedPaths(laptop, "file")).containsExactly("a/trip/photo", "b/trip/photo");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lateMtimeProvesLongVacancy(boolean isWatched) throws Exception {
    laptop.faults.reportsWatched = isWatched;
    runAndScan("rm a/trip/photo");
    setRecordAge(Duration.ofMinutes(-1));
    runAndScan("echo saved twice > a/trip/photo; touch -d '1 minute' a/trip/photo");

    assertThat(laptop.listTags(getId(laptop, "a/trip/photo"))).isEmpty();
  }

  @Test
  void removalDoesNotBlockAMoveFromADeviceWhoseClockIsBehind() throws Exception {
    Id trip = getId(laptop, "a/trip");
    setRecordAge(Duration.ofHours(3));
    addTag(laptop, "b/trip", "removed");
    setRecordAge(Duration.ofHours(2));
    laptop.addTag(trip, "removed");
    laptop.replica.write(transaction -> {
      new AnnotationWriter(transaction, trip).removeValue("tag:removed");
      return trip;
    });
    runAndScan("cp -a a/trip media; rm -r a/trip");
    setRecordAge(Duration.ZERO);
    scanAndHash(nas);
    syncAndScanNas(Duration.ZERO);

    assertThat(listTaggedPaths(nas, "directory")).contains("media/trip");
  }

  @Test
  void removalDoesNotBlockAMoveToADriveWhoseFormerHostsClockIsAhead() throws Exception {
    Id trip = getId(laptop, "a/trip");
    setRecordAge(Duration.ofHours(3));
    addTag(laptop, "b/trip", "removed");
    setRecordAge(Duration.ZERO);
    laptop.addTag(trip, "removed");
    laptop.replica.write(transaction -> {
      new AnnotationWriter(transaction, trip).removeValue("tag:removed");
      return trip;
    });
    TestDevice formerHost = createSyncedDevice("former");
    runScript("mkdir drive; cp -a a/trip drive");
    formerHost.addVolume(disk.resolveSibling("drive"), "drive", true);
    formerHost.close();
    laptop.receiveFrom(formerHost);
    runAndScan("rm -r a/trip");
    Duration skew = Duration.ofHours(2);
    nas.replica.getClockSkews().putSkewMillis(formerHost.replica.getDeviceId(), skew.toMillis());
    syncAndScanNas(skew.negated());
    nas.addVolume(disk.resolveSibling("drive"), "drive", true);
    scanAndHash(nas);

    assertThat(listTaggedPaths(nas, "directory")).contains("drive/trip");
    assertThat(listTaggedPaths(nas, "removed")).containsExactly("b/trip");
  }

  /** The copy's timestamp equals that of the deletion, whose clock is two hours behind. */
  @Test
  void copyThatIsAsOldAsTheClockSkewGetsNoTag() throws Exception {
    Duration skew = Duration.ofHours(-2);
    runScript("cp a/trip/photo media/copy");
    syncAndScanNas(skew);
    runAndScan("rm a/trip/photo");
    nas.replica.getClockSkews().putSkewMillis(laptop.replica.getDeviceId(), skew.toMillis());
    syncAndScanNas(Duration.ZERO);

    assertThat(listTaggedPaths(nas, "file")).containsExactly("b/trip/photo");
  }

  @Test
  void directoryThatMovesIntoItsAnnotatedBackupCountsAsItsSubdirectory() throws Exception {
    setRecordAge(Duration.ofDays(2));
    runAndScan("mkdir b/new; cp -a a/trip b/new; rm -r a/trip");
    setRecordAge(Duration.ZERO);
    runAndScan("cp -a b/new/trip b/trip/renamed", "rm -r b/new/trip");

    assertThat(listTaggedPaths(laptop, "directory")).containsExactly("b/trip");
  }

  /** The backup looks as if its files had been sorted into the directory. */
  @Test
  void directoryThatMovesIntoItsOutdatedBackupCountsAsItsSubdirectory() throws Exception {
    setRecordAge(Duration.ofDays(2));
    runAndScan("mkdir b/new; cp -a a/trip b/new; rm -r a/trip", "rm b/trip/second");
    setRecordAge(Duration.ZERO);
    runAndScan("cp -a b/new/trip b/trip/renamed", "rm -r b/new/trip");

    assertThat(listTaggedPaths(laptop, "directory")).containsExactly("b/trip");
  }

  @Test
  void subdirectoryIntoWhichABackupsFilesWereSortedGetsNoTag() throws Exception {
    setRecordAge(Duration.ofDays(2));
    runAndScan("mkdir b/new; cp -a a/trip b/new; rm -r a/trip");
    setRecordAge(Duration.ZERO);
    runAndScan("cd b/trip; mkdir day; cp -p photo second day; rm photo second", "rm -r b/new/trip");

    assertThat(listTaggedPaths(laptop, "directory")).containsExactly("b/trip");
  }

  @Test
  void laterCopyOfTheFilesInsideTheTargetOfAMoveGetsNoTag() throws Exception {
    runAndScan(
        "mkdir b/new; cp -a a/trip b/new; rm -r a/trip", "cp -a b/trip b/new/trip/originals");

    assertThat(listTaggedPaths(laptop, "directory")).containsExactly("b/new/trip", "b/trip");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void directoriesWithEqualFilesThatMoveTogetherKeepTheirOwnTags(boolean isVolumeRemoved)
      throws Exception {
    setRecordAge(Duration.ofDays(29));
    runAndScan("cp -a a/trip a/holiday");
    addTag(laptop, "a/holiday", "holiday");
    setRecordAge(Duration.ZERO);
    runAndScan(
        "cp -a a/trip a/holiday media" + (isVolumeRemoved ? "" : "; rm -r a/trip a/holiday"));
    if (isVolumeRemoved) {
      laptop.volumes.removeVolume("a");
    }
    scanAndHash(nas);
    syncAndScanNas(Duration.ZERO);

    assertThat(listTaggedPaths(nas, "holiday")).containsExactly("media/holiday");
    assertThat(listTaggedPaths(nas, "directory"))
        .contains("media/trip")
        .doesNotContain("media/holiday");
  }

  private void syncAndScanNas(Duration clockOffset) {
    setRecordAge(clockOffset.negated());
    // A jump of the scanner's clock makes a rescan due, so it comes second.
    nas.clockOffset = clockOffset;
    nas.receiveFrom(laptop);
    scanAndHash(nas);
  }
}
