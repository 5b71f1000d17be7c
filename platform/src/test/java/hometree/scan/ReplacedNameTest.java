package hometree.scan;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.store.KeyValueStore;
import hometree.testing.Waiting;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Names that get another inode while a second change hides where the previous one went. */
class ReplacedNameTest extends IdentityTestBase {
  @BeforeEach
  void attachVolume() throws Exception {
    setRecordAge(Duration.ofDays(30));
    runScript(
        """
        mkdir -p a/trip/old; echo beach > a/trip/photo; echo hotel room > a/trip/second
        touch -d '2019-07-01 12:00:01.234' a/trip/*
        """);
    addVolumes(laptop, "a");
    addTag(laptop, "a/trip/photo", "file");
    scanAndHash(laptop);
    setRecordAge(Duration.ZERO);
  }

  @Test
  void moveIntoReplacedDirectoryIsNeverRecordedAsSave() throws Exception {
    Id id = getId(laptop, "a/trip/photo");
    runAndScan(
        "cd a/trip; mkdir new; rmdir old; mv new old; mv photo old/moved; echo unrelated > photo");

    assertThat(getId(laptop, "a/trip/old/moved")).isEqualTo(id);
    assertThat(laptop.replica.getSnapshot().findState(RecordKey.ofEntity(id)).history())
        .extracting(revision -> revision.body().size())
        .containsOnly((long) "beach\n".length());
  }

  @Test
  void deletingIntermediateHolderOfPathPassesNoTagToNextHolder() throws Exception {
    addTag(laptop, "a/trip/second", "other");
    runAndScan(
        "rm a/trip/photo",
        "mv a/trip/second a/trip/photo",
        "mv a/trip/photo a/trip/rotated; echo unrelated > a/trip/photo");
    assertThat(listTaggedPaths(laptop, "file")).isEmpty();

    runAndScan("rm a/trip/rotated", "echo appended >> a/trip/photo");
    assertThat(listTaggedPaths(laptop, "file")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"photo.new", "tmp1", "tmp2"})
  void saveKeepsItsIdWhenTheTemporaryNameIsReused(String temporaryName) throws Exception {
    Id id = getId(laptop, "a/trip/photo");
    runAndScan(
        "echo first save > a/trip/" + temporaryName,
        "cd a/trip; mv %s photo; echo the second save > %<s".formatted(temporaryName));
    // AssumedSaves checks its saves at most twice a second.
    Thread.sleep(600);
    scanAndHash(laptop);

    assertThat(getId(laptop, "a/trip/photo")).isEqualTo(id);
  }

  @Test
  void saveKeepsItsIdBesideARecentHardLinkInAnotherVolume() throws Exception {
    Id id = getId(laptop, "a/trip/photo");
    addVolumes(laptop, "backup");
    runAndScan("cp -al a/trip backup", "cd a/trip; echo saved > photo.tmp; mv photo.tmp photo");
    // AssumedSaves checks its saves at most twice a second.
    Thread.sleep(600);
    scanAndHash(laptop);

    assertThat(getId(laptop, "a/trip/photo")).isEqualTo(id);
    assertThat(listTaggedPaths(laptop, "file")).containsExactly("a/trip/photo");
  }

  @ParameterizedTest
  @ValueSource(strings = {"cp -al a/trip backup", "ln a/trip/photo backup/link"})
  void saveWhileStoppedKeepsItsTagBesideARecentHardLinkInAnotherVolume(String script)
      throws Exception {
    addVolumes(laptop, "backup");
    runAndScan(script);
    laptop.close();
    runScript("cd a/trip; echo saved > photo.tmp; mv photo.tmp photo");
    laptop.start();
    scanAndHash(laptop);
    // AssumedSaves checks its saves at most twice a second.
    Thread.sleep(600);
    scanAndHash(laptop);

    assertThat(listTaggedPaths(laptop, "file")).containsExactly("a/trip/photo");
  }

  /** As after a start in which the link's volume loads its baselines last. */
  @Test
  void saveKeepsItsTagIfTheVolumeOfItsHardLinkAppearsLater() throws Exception {
    addVolumes(laptop, "backup");
    runAndScan("ln a/trip/photo backup/link");
    laptop.volumes.removeVolume("backup");
    runAndScan("cd a/trip; echo saved > photo.tmp; mv photo.tmp photo");
    laptop.volumes.restoreVolume("backup");
    scanAndHash(laptop);
    Thread.sleep(600);
    scanAndHash(laptop);

    assertThat(listTaggedPaths(laptop, "file")).containsExactly("a/trip/photo");
  }

  @Test
  void renameInARemovedVolumeKeepsTheId() throws Exception {
    Id id = getId(laptop, "a/trip/second");
    laptop.volumes.removeVolume("a");
    runScript("mv a/trip/second a/renamed");
    laptop.volumes.restoreVolume("a");
    scanAndHash(laptop);

    assertThat(getId(laptop, "a/renamed")).isEqualTo(id);
  }

  @Test
  void renameDuringAReinstallationKeepsTheId() throws Exception {
    Id id = getId(laptop, "a/trip/second");
    TestDevice reinstalled = createSyncedDevice("reinstalled");
    laptop.close();
    runScript("mv a/trip/second a/renamed");
    addVolumes(reinstalled, "a");
    scanAndHash(reinstalled);

    Id renamed = getId(reinstalled, "a/renamed");
    assertThat(renamed).isEqualTo(id);
  }

  /** The link arrives with its directory, which leaves the ctime of the file as it was recorded. */
  @Test
  void fileWithANewHardLinkIsListedInItsMovedDirectory() throws Exception {
    runAndScan("mkdir -p links/archive; ln a/trip/photo links/link");
    runScript("mv links a; mv a/trip a/links/archive");
    laptop.rescan();

    assertThat(listPaths(laptop)).containsKeys("a/links/link", "a/links/archive/trip/photo");
  }

  @Test
  void digestIsRequestedAgainAfterDirectoryRename() throws Exception {
    laptop.close();
    laptop.faults.isWatched = true;
    laptop.start();
    Set<Id> requestedFiles = ConcurrentHashMap.newKeySet();
    laptop.volumes.setDigestRequester(requestedFiles::add);
    runScript("cp -a a/trip a/temporary; rm -r a/trip");
    laptop.rescan();
    Waiting.waitUntil("the matcher is idle", () -> !laptop.volumes.isMatching());
    Id copy = getId(laptop, "a/temporary/photo");
    assertThat(requestedFiles.remove(copy)).isTrue();

    runScript("mv a/temporary a/renamed");
    Waiting.waitUntil("the digest is requested again", () -> requestedFiles.contains(copy));
  }

  @Test
  void idFollowsInodeWhenItsCopyTakesTheName() throws Exception {
    Id id = getId(laptop, "a/trip/photo");
    runAndScan("cd a/trip; mv photo old/moved; cp -p old/moved photo");

    assertThat(getId(laptop, "a/trip/old/moved")).isEqualTo(id);
  }

  @Test
  void emptiedDirectoryIsFollowedToSlowlyRenamedCopy() throws Exception {
    laptop.faults.reportsWatched = true;
    addTag(laptop, "a/trip", "directory");
    runAndScan("rm -r a/trip/*", "mkdir a/temporary; rmdir a/trip");
    setRecordAge(Duration.ofMinutes(-1));
    runAndScan("mv a/temporary a/trip");

    assertThat(listTaggedPaths(laptop, "directory")).containsExactly("a/trip");
  }

  @Test
  void fileWithFutureTimestampIsNotItsOwnCopy() throws Exception {
    Id id = getId(laptop, "a/trip/photo");
    setRecordAge(Duration.ofDays(-100));
    runAndScan("echo edited > a/trip/photo");
    setRecordAge(Duration.ZERO);
    runAndScan(
        "echo saved again > a/trip/temporary",
        "cd a; mv trip/temporary trip/photo; cp -a trip copy; rm -r trip; mv copy trip");

    assertThat(getId(laptop, "a/trip/photo")).isEqualTo(id);
  }

  @Test
  void swapIsFollowedWithOutdatedBaselines() throws Exception {
    TestDevice nas = createSyncedDevice("nas");
    KeyValueStore backup = laptop.copyStore();
    runAndScan("sed -i s/h/saved/ a/trip/photo a/trip/second");
    laptop.close();
    nas.receiveFrom(laptop);
    runScript("cd a/trip; mv photo swap; mv second photo; mv swap second");
    laptop.startFrom(backup);
    laptop.receiveFrom(nas);
    scanAndHash(laptop);

    assertThat(listTaggedPaths(laptop, "file")).containsExactly("a/trip/second");
  }
}
