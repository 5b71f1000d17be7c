package hometree.scan;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.scan.status.IgnoreOptions;
import hometree.scan.volume.Attachment;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Annotations, deletions and copies that happen on different devices, or arrive late. */
class DistributedAnnotationsTest extends IdentityTestBase {
  private TestDevice nas;

  @BeforeEach
  void attachVolumes() throws Exception {
    setRecordAge(Duration.ofDays(30));
    runScript("mkdir -p a/trip; echo beach > a/trip/photo; echo hotel room > a/trip/second");
    addVolumes(laptop, "a", "b");
    nas = createSyncedDevice("nas");
    addVolumes(nas, "media");
    nas.syncWith(laptop);
    setRecordAge(Duration.ZERO);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a/trip/photo | cp -p a/trip/photo b; rm a/trip/photo     | true                   | b/photo
          a/trip/photo | cp -p a/trip/photo media; rm a/trip/photo | true                   | media/photo
          a/trip/photo | cp -p a/trip/photo media; rm a/trip/photo | mv media/photo media/x | media/x
          a/trip/photo | cp -p a/trip/photo b; rm a/trip/photo     | echo more >> b/photo   | b/photo
          a/trip/photo | mv a/trip/photo b/renamed                 | true                   | b/renamed
          a/trip/photo | echo more >> a/trip/photo | cp -a a/trip b; rm -r a/trip | b/trip/photo
          a/trip       | cp -r a/trip media/2019; rm -r a/trip     | true                   | media/2019
          """)
  void offlineFirstAnnotationFollowsMove(
      String tagged, String firstStep, String secondStep, String expected) throws Exception {
    TestDevice phone = createSyncedDevice("phone");
    addTag(phone, tagged, "offline");
    for (String step : List.of(firstStep, secondStep)) {
      runScript(step);
      scanAndSync();
    }
    laptop.receiveFrom(phone);
    scanAndSync();

    assertThat(listTaggedPaths(laptop, "offline")).containsExactly(expected);
  }

  @Test
  void renamedCopyOnAnotherDeviceMatchesWhenTheDeletionArrives() throws Exception {
    addTag(nas, "a/trip/photo", "kept");
    laptop.receiveFrom(nas);
    scanAndHash(laptop);
    runScript("cp a/trip/photo media/renamed; echo dunes > media/other; rm a/trip/photo");
    scanAndHash(nas);
    assertThat(listTaggedPaths(nas, "kept")).containsExactly("a/trip/photo");
    scanAndSync();

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("media/renamed");
  }

  @Test
  void olderVersionOnDeviceWhoseClockIsAheadIsNoMoveTarget() throws Exception {
    addTag(laptop, "a/trip/photo", "kept");
    scanAndSync();
    setRecordAge(Duration.ofHours(-2));
    runScript("cp -p a/trip/photo media");
    scanAndHash(nas);
    setRecordAge(Duration.ZERO);
    for (String step :
        List.of(
            "cp -p a/trip/photo b; rm a/trip/photo",
            "echo edited >> b/photo",
            "rm b/photo",
            "echo saved again > b/photo")) {
      runScript(step);
      scanAndSync();
    }

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("b/photo", "media/photo");
  }

  @Test
  void outdatedSampleFromOfflineDeviceDoesNotHideAMove() throws Exception {
    TestDevice phone = createSyncedDevice("phone");
    runScript("rm a/trip/*; echo dunes > a/trip/third");
    laptop.rescan();
    setRecordAge(Duration.ofMinutes(1));
    addTag(laptop, "a/trip", "kept");
    setRecordAge(Duration.ZERO);
    addTag(phone, "a/trip", "offline");
    runScript("cp -a a/trip media; rm -r a/trip");
    scanAndHash(laptop);
    laptop.receiveFrom(phone);
    scanAndSync();

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("media/trip");
  }

  @ParameterizedTest
  @CsvSource({"photo~", ".photo.bak"})
  void reinstalledDeviceCompletesASaveWithBackup(String backupName) throws Exception {
    addTag(laptop, "a/trip/photo", "kept");
    runScript("mv a/trip/photo a/trip/" + backupName);
    scanAndHash(laptop);
    TestDevice successor = createSyncedDevice("successor");
    laptop.close();
    runScript("echo saved > a/trip/photo");
    addVolumes(successor, "a");

    assertThat(listTaggedPaths(successor, "kept")).containsExactly("a/trip/photo");
  }

  @Test
  void volumeOfRetiredHostIsRemovedBeforeItsScannerClaimsIt() {
    TestDevice successor = createSyncedDevice("successor");
    laptop.close();
    Id volume = successor.volumes.resolveVolume("a");
    successor.close();
    Attachment attachment =
        new Attachment(volume, disk.resolveSibling("unplugged"), new IgnoreOptions(false, false));
    successor.replica.write(transaction -> {
      transaction.putLocal(attachment.encodeInsertion());
      return transaction.put(
          RecordKey.ofHousehold(Fields.RETIRED_PREFIX + laptop.replica.getDeviceId()),
          Body.ofText(""));
    });
    successor.start();
    successor.volumes.removeVolume("a");

    assertThat(listPaths(successor)).isEmpty();
  }

  @Test
  void replacementOfRetiredLaptopGetsItsAnnotations() throws Exception {
    addTag(laptop, "a/trip/photo", "file");
    addTag(laptop, "a/trip", "directory");
    scanAndSync();
    runScript("mkdir migrated; cp -a a/trip migrated");
    TestDevice successor = createSyncedDevice("successor");
    addVolumes(successor, "migrated");
    RecordKey retirement =
        RecordKey.ofHousehold(Fields.RETIRED_PREFIX + laptop.replica.getDeviceId());
    successor.replica.write(transaction -> transaction.put(retirement, Body.ofText("")));
    scanAndHash(successor);

    assertThat(listTaggedPaths(successor, "file")).contains("migrated/trip/photo");
    assertThat(listTaggedPaths(successor, "directory")).contains("migrated/trip");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          mv photo renamed; echo edited >> renamed    | a/trip/renamed
          mv photo x; mv second photo; mv x second    | a/trip/second
          mv photo renamed; echo unrelated > photo    | a/trip/renamed
          cp photo renamed; rm photo                  | a/trip/renamed
          """)
  void annotationFollowsRenameDuringReinstallation(String script, String expected)
      throws Exception {
    addTag(laptop, "a/trip/photo", "kept");
    scanAndHash(laptop);
    laptop.close();
    runScript("cd a/trip; " + script);
    TestDevice reinstalled = createDevice("reinstalled");
    reinstalled.receiveFrom(laptop);
    addVolumes(reinstalled, "a");
    scanAndHash(reinstalled);

    assertThat(listTaggedPaths(reinstalled, "kept")).containsExactly(expected);
  }

  private void scanAndSync() {
    scanAndHash(laptop);
    nas.receiveFrom(laptop);
    scanAndHash(nas);
    laptop.receiveFrom(nas);
  }
}
