package hometree.scan;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.Fields;
import hometree.model.Id;
import hometree.scan.read.LocalFiles;
import hometree.store.KeyValueStore;
import hometree.testing.Waiting;
import hometree.tree.identity.AnnotationWriter;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A second change that hides the evidence of the first. */
class ChainedChangesTest extends IdentityTestBase {
  @Test
  void swapFollowedByARotationSharesNothing() throws Exception {
    runScript("mkdir -p a/trip; echo beach > a/photo; echo hotel room > a/trip/photo");
    addVolumes(laptop, "a");
    TestDevice phone = createSyncedDevice("phone");
    addTag(phone, "a/photo", "kept");
    runAndScan(
        "cd a; mv photo x; mv trip/photo photo; mv x trip/photo",
        "cd a; mv photo rotated; echo unrelated > photo");
    laptop.receiveFrom(phone);
    scanAndHash(laptop);

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("a/trip/photo");
  }

  @Test
  void olderFileWithANewHardLinkDoesNotMatchAVacantPath() throws Exception {
    setRecordAge(Duration.ofHours(1));
    runScript(
        "mkdir -p a/trip; cd a/trip; echo beach > photo; echo hotel room > other;"
            + " touch -d '-59 minutes' other");
    addVolumes(laptop, "a");
    addTag(laptop, "a/trip/photo", "deleted");
    runAndScan("true", "rm a/trip/photo");
    setRecordAge(Duration.ZERO);
    runAndScan("cd a; mv trip/other trip/photo; ln trip/photo link");

    assertThat(listTaggedPaths(laptop, "deleted")).isEmpty();
  }

  @Test
  void pathThatAnUnrelatedFileHasTakenMatchesNoCopyByItsMtime() throws Exception {
    setRecordAge(Duration.ofHours(1));
    runScript(
        "mkdir a; cd a; echo beach > photo; echo hotel room > other; touch -d '-59 minutes' other");
    addVolumes(laptop, "a");
    addTag(laptop, "a/photo", "deleted");
    runAndScan("true", "rm a/photo");
    setRecordAge(Duration.ZERO);
    runAndScan("echo unrelated > a/photo", "rm a/photo", "cp -p a/other a/photo");

    assertThat(listTaggedPaths(laptop, "deleted")).isEmpty();
  }

  @Test
  void temporaryCopyThatIsDeletedLateIsNoMoveTarget() throws Exception {
    setRecordAge(Duration.ofSeconds(30));
    runScript("mkdir -p a/trip; echo beach > a/trip/photo");
    addVolumes(laptop, "a");
    addTag(laptop, "a/trip", "kept");
    runAndScan("true", "cd a; cp -a trip temporary; rm -r trip");
    setRecordAge(Duration.ZERO);
    runAndScan(
        """
        cd a; mv temporary trip; echo new version > trip/photo
        cp -a trip second; rm -r trip; mv second trip
        """);

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("a/trip");
  }

  @Test
  void digestOutlastsTheRevisionOfItsVersion() throws Exception {
    runScript("mkdir a b; echo beach > a/photo0");
    addVolumes(laptop, "a", "b");
    addTag(laptop, "a/photo0", "kept");
    scanAndHash(laptop);
    for (int index = 0; index < 4; index++) {
      runScript(
          "cd a; mv photo%d photo%d; touch -d 201%<d-01-01 photo%<d".formatted(index, index + 1));
      laptop.volumes.rescanAll();
    }
    runAndScan("cp a/photo4 b/renamed; rm a/photo4");

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("b/renamed");
  }

  @Test
  void restoredDeviceMatchesTheVersionThatItHadHashed() throws Exception {
    runScript("mkdir a b; echo beach > a/photo; echo other > a/other");
    addVolumes(laptop, "a", "b");
    TestDevice nas = createSyncedDevice("nas");
    KeyValueStore backup = laptop.copyStore();
    addTag(laptop, "a/photo", "kept");
    runAndScan("echo new version > a/photo");
    laptop.close();
    nas.receiveFrom(laptop);
    runScript("cp a/photo b/renamed; rm a/photo");
    laptop.startFrom(backup);
    scanAndHash(laptop);
    laptop.receiveFrom(nas);
    scanAndHash(laptop);

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("b/renamed");
  }

  @Test
  void renamedFileCanBeVerifiedAfterItsConflictIsClosed() throws Exception {
    attachFiles("photo");
    KeyValueStore backup = laptop.copyStore();
    moveEntry("photo", "interim");
    laptop.rescan();
    laptop.close();
    moveEntry("interim", "renamed");
    TestDevice nas = createDevice("nas");
    nas.receiveFrom(laptop);
    laptop.startFrom(backup);
    laptop.rescan();
    laptop.close();
    laptop.receiveFrom(nas);
    assertThat(laptop.hasConflicts()).isTrue();
    laptop.faults.beforeListing =
        _ -> {
          if (!laptop.hasConflicts()) {
            throw new IOException("a later scan would bind the baseline again");
          }
        };
    laptop.start();
    Waiting.waitUntil("the conflict is closed", () -> !laptop.hasConflicts());

    LocalFiles files = laptop.volumes.getLocalFiles();
    try (LocalFiles.Reader reader =
        files.openUnverified(
            files.findUnverified(laptop.getId("renamed")),
            laptop.findEntry("renamed").contentVersion())) {
      assertThat(reader.getSize()).isEqualTo("photo".length());
    }
  }

  @Test
  void sampleOfARemovedVolumeIsOutdatedAfterTheClockWasSetBack() throws Exception {
    runScript(
        "mkdir -p a/trip b; cd a; touch other; echo beach > trip/1; echo hotel room > trip/2");
    addVolumes(laptop, "a", "b");
    addTag(laptop, "a/trip", "kept");
    scanAndHash(laptop);
    laptop.volumes.removeVolume("a");
    setRecordAge(Duration.ofMinutes(2));
    addVolumes(laptop, "a");
    runAndScan("true", "cd a/trip; mkdir day; mv 1 2 day", "cp -a a/trip b; rm -r a/trip");

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("b/trip");
  }

  @Test
  void copyOfTheDirectoryThatTookTheFilesOfAMovedOneGetsNothing() throws Exception {
    setRecordAge(Duration.ofMinutes(2));
    runScript("mkdir -p a/trip b/all; touch a/other; echo beach > a/trip/photo");
    addVolumes(laptop, "a", "b");
    addTag(laptop, "a/trip", "kept");
    runAndScan("true", "cp -a a/trip b; rm -r a/trip");
    setRecordAge(Duration.ofMinutes(1));
    runAndScan("mv b/trip/photo b/all", "true");
    setRecordAge(Duration.ZERO);
    runAndScan("cp -a b/all a/copy");

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("b/trip");
  }

  @Test
  void directoryThatSharesOneFileDoesNotBlockALaterMatch() throws Exception {
    setRecordAge(Duration.ofMinutes(2));
    runScript(
        "mkdir -p a/trip a/best b; cd a/trip; echo a > 1; echo bb > 2; echo ccc > 3; cp -p 1 ../best");
    addVolumes(laptop, "a", "b");
    addTag(laptop, "a/best", "removed");
    setRecordAge(Duration.ofMinutes(1));
    addTag(laptop, "a/trip", "kept");
    addTag(laptop, "a/trip", "removed");
    removeTag(laptop, getId(laptop, "a/trip"), "removed");
    runAndScan("true", "mv a/trip .", "cp -a trip b");

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("b/trip");
  }

  @Test
  void directoryFollowsTwoMovesThoughTheFirstTargetGotItsRemovedTag() throws Exception {
    setRecordAge(Duration.ofMinutes(1));
    laptop.clockOffset = Duration.ofMinutes(-1);
    runScript("mkdir -p a/trip b; touch a/other b/other; echo beach > a/trip/photo");
    addVolumes(laptop, "a", "b");
    TestDevice phone = createSyncedDevice("phone");
    Id directory = getId(phone, "a/trip");
    phone.addTag(directory, "kept");
    phone.addTag(directory, "removed");
    runAndScan("cp -a a/trip b; rm -r a/trip");
    addTag(laptop, "b/trip", "removed");
    scanAndHash(laptop);
    setRecordAge(Duration.ZERO);
    laptop.clockOffset = Duration.ZERO;
    removeTag(phone, directory, "removed");
    runAndScan("cp -a b/trip b/renamed; rm -r b/trip");
    laptop.receiveFrom(phone);
    scanAndHash(laptop);

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("b/renamed");
  }

  private static void removeTag(TestDevice device, Id entry, String tag) {
    device.replica.write(transaction -> {
      new AnnotationWriter(transaction, entry).removeValue(Fields.TAG_PREFIX + tag);
      return entry;
    });
  }
}
