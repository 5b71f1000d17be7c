package hometree.scan;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.Id;
import hometree.testing.Waiting;
import hometree.tree.identity.Edges;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What people and programs do to annotated entries on one device. */
class MovedAnnotationsTest extends IdentityTestBase {
  @BeforeEach
  void attachVolumes() throws Exception {
    setRecordAge(Duration.ofDays(30));
    runScript(
        """
        mkdir -p a/trip/day a/other b
        echo beach > a/trip/photo; echo hotel room > a/trip/day/second; : > a/trip/empty
        echo dunes > a/other/photo; echo unrelated > a/other/old
        touch -d '2019-07-01 12:00:01.234' a/trip/photo a/other/photo
        """);
    addVolumes(laptop, "a", "b");
  }

  /** A scan follows each step. Steps before {@code LATER} happen a month before the others. */
  @ParameterizedTest(name = "{0}")
  @CsvFileSource(resources = "moved-annotations.csv", delimiter = '|')
  void tagEndsUpOnExpectedEntries(String description, String tagged, String steps, String expected)
      throws Exception {
    addTag(laptop, tagged, "kept");
    scanAndHash(laptop);
    setRecordAge(steps.contains("LATER") ? Duration.ofDays(29) : Duration.ZERO);
    for (String step : steps.split(" THEN ", -1)) {
      if (step.equals("LATER")) {
        setRecordAge(Duration.ZERO);
      } else {
        runScript(step);
        scanAndHash(laptop);
      }
    }

    assertThat(String.join(" ", listTaggedPaths(laptop, "kept")))
        .as(description)
        .isEqualTo(Objects.requireNonNullElse(expected, ""));
  }

  @Test
  void restartWritesNothing() throws Exception {
    addTag(laptop, "a/trip/photo", "file");
    addTag(laptop, "a/trip", "directory");
    scanAndHash(laptop);
    runScript("cp -a a/trip b; rm -r a/trip");
    scanAndHash(laptop);
    long changeCount = laptop.replica.getSnapshot().getChangeCount();
    laptop.close();
    laptop.start();
    scanAndHash(laptop);

    assertThat(laptop.replica.getSnapshot().getChangeCount()).isEqualTo(changeCount);
  }

  @ParameterizedTest
  @ValueSource(strings = {"~", ".bak", ".orig"})
  void slowSaveKeepsIdWithName(String suffix) throws Exception {
    Id id = getId(laptop, "a/trip/photo");
    setRecordAge(Duration.ZERO);
    for (int save = 0; save < 3; save++) {
      runScript("mv a/trip/photo a/trip/photo" + suffix);
      laptop.rescan();
      laptop.close();
      runScript("echo version %d > a/trip/photo".formatted(save));
      laptop.start();
      laptop.rescan();
    }

    assertThat(listPaths(laptop))
        .containsEntry("a/trip/photo", id)
        .containsKey("a/trip/photo" + suffix);
  }

  @ParameterizedTest
  @ValueSource(strings = {"mv photo photo.bak", "rm photo"})
  void pathVacatedBeforeTheClockWasSetBackIsNoEvidence(String step) throws Exception {
    addTag(laptop, "a/trip/photo", "kept");
    scanAndHash(laptop);
    setRecordAge(Duration.ofDays(-2));
    runScript("cd a/trip; " + step);
    scanAndHash(laptop);
    runScript("echo unrelated > a/trip/photo");
    scanAndHash(laptop);

    assertThat(laptop.listTags(getId(laptop, "a/trip/photo"))).isEmpty();
  }

  @Test
  void branchSwitchesReviveTheSameIds() throws Exception {
    addTag(laptop, "a/trip/photo", "file");
    addTag(laptop, "a/trip", "directory");
    scanAndHash(laptop);
    Map<String, Id> before = listPaths(laptop);
    for (int round = 0; round < 3; round++) {
      runScript("rm -r a/trip");
      scanAndHash(laptop);
      runScript("mkdir a/trip; echo beach > a/trip/photo");
      scanAndHash(laptop);
    }

    assertThat(before).containsAllEntriesOf(listPaths(laptop));
  }

  @Test
  void trashedEntryKeepsItsIdAcrossManyScans() throws Exception {
    addTag(laptop, "a/trip/empty", "kept");
    Id id = getId(laptop, "a/trip/empty");
    runScript("mv a/trip/empty trashed");
    for (int scan = 0; scan < 4; scan++) {
      laptop.rescan();
    }
    runScript("mv trashed a/restored");
    laptop.rescan();

    assertThat(getId(laptop, "a/restored")).isEqualTo(id);
  }

  @Test
  void duplicatesThatMoveTogetherKeepTheirOwnTags() throws Exception {
    runScript("cp -p a/trip/photo a/trip/twin; cp -p a/trip/photo a/trip/day");
    laptop.rescan();
    List<String> paths = List.of("trip/photo", "trip/twin", "trip/day/photo");
    paths.forEach(path -> addTag(laptop, "a/" + path, path));
    scanAndHash(laptop);
    setRecordAge(Duration.ZERO);
    runScript("cp -a a/trip b; rm -r a/trip");
    scanAndHash(laptop);

    paths.forEach(path -> assertThat(listTaggedPaths(laptop, path)).containsExactly("b/" + path));
  }

  @Test
  void nameReusedAfterMoveToAnotherVolumeLosesTheTag() throws Exception {
    addTag(laptop, "a/trip/photo", "kept");
    scanAndHash(laptop);
    setRecordAge(Duration.ZERO);
    runScript("mv a/trip/photo b/moved; echo successor > a/trip/photo");
    laptop.volumes.rescanVolume("a");
    laptop.volumes.rescanVolume("b");
    Waiting.waitUntil("the tag moves", () -> listTaggedPaths(laptop, "kept").contains("b/moved"));
    scanAndHash(laptop);

    assertThat(listPaths(laptop)).containsKey("a/trip/photo");
    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("b/moved");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tagAddedAfterAssumedSaveStaysWithName(boolean hasEarlierTag) throws Exception {
    if (hasEarlierTag) {
      addTag(laptop, "a/trip/photo", "earlier");
    }
    addTag(laptop, "a/other/old", "control");
    scanAndHash(laptop);
    setRecordAge(Duration.ZERO);
    runScript("mkdir outside; mv a/trip/photo outside; echo successor > a/trip/photo");
    scanAndHash(laptop);
    // Saves are corrected in order, so the correction of this one follows that of the photo.
    runScript("mv a/other/old outside; echo successor > a/other/old");
    scanAndHash(laptop);
    addTag(laptop, "a/trip/photo", "later");
    runScript("mv outside b");
    scanAndHash(laptop);
    Waiting.waitUntil(
        "the control tag moves",
        () -> listTaggedPaths(laptop, "control").contains("b/outside/old"));
    scanAndHash(laptop);

    List<String> bothPaths = List.of("a/trip/photo", "b/outside/photo");
    assertThat(listTaggedPaths(laptop, "later"))
        .isEqualTo(hasEarlierTag ? bothPaths : List.of("a/trip/photo"));
    assertThat(listTaggedPaths(laptop, "earlier")).isEqualTo(hasEarlierTag ? bothPaths : List.of());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void directoryMovedBeforeItsReplacementWasSampledKeepsTag(boolean isReplacementExamined)
      throws Exception {
    addTag(laptop, "a/trip", "kept");
    scanAndHash(laptop);
    Id original = getId(laptop, "a/trip");
    runScript("mv a/trip outside");
    scanAndHash(laptop);
    setRecordAge(Duration.ZERO);
    runScript("mkdir a/trip");
    scanAndHash(laptop);
    Id replacement = getId(laptop, "a/trip");
    laptop.replica.write(transaction -> Edges.connectEntries(transaction, original, replacement));
    if (isReplacementExamined) {
      scanAndHash(laptop);
    }
    runScript("rmdir a/trip");
    scanAndHash(laptop);
    runScript("cp -a outside b/renamed");
    scanAndHash(laptop);

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("b/renamed");
  }

  @Test
  void hardLinkToOlderFileDoesNotTakeIdOfItsName() throws Exception {
    addTag(laptop, "a/other/old", "other");
    addTag(laptop, "a/trip/photo", "kept");
    Id id = getId(laptop, "a/trip/photo");
    runScript("mv a/trip/photo outside; ln a/other/old a/trip/photo");
    laptop.rescan();

    assertThat(getId(laptop, "a/trip/photo")).isNotEqualTo(id);
  }

  @Test
  void rotatingBackupsLeaveRoomForAMove() throws Exception {
    addTag(laptop, "a/trip/photo", "kept");
    scanAndHash(laptop);
    runScript("cp -p a/trip/photo a; rm a/trip/photo");
    for (int week = 0; week < 20; week++) {
      runScript(
          "rm -rf b/*; for day in $(seq 15); do mkdir b/%d-$day; cp -p a/photo b/%<d-$day; done"
              .formatted(week));
      scanAndHash(laptop);
    }
    runScript("cp -p a/photo a/trip/day; rm -r a/photo b/*");
    scanAndHash(laptop);

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("a/trip/day/photo");
  }
}
