package hometree.scan;

import static hometree.testing.KnownIssues.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Histories after which the disk and the records do not tell where a file went. */
class IdentityLimitsTest extends IdentityTestBase {
  /** Both programs make the same system calls, so no scanner can serve both. */
  @Test
  void rotationIsToldFromASaveThatKeepsTheOriginal() throws Exception {
    runScript("mkdir a; echo first > a/saved; echo second > a/rotated");
    addVolumes(laptop, "a");
    for (String name : List.of("saved", "rotated")) {
      addTag(laptop, "a/" + name, name);
      runAndScan("true", "cd a; mv %s %<s.1; echo new %<s > %<s".formatted(name));
    }

    assertThat(listTaggedPaths(laptop, "saved")).contains("a/saved");
    expectFailure(
        "not expected",
        () -> assertThat(listTaggedPaths(laptop, "rotated")).containsExactly("a/rotated.1"));
  }

  @Test
  void tagFollowsContentWhoseNameIsSavedOftenBeforeTheTargetIsHashed() throws Exception {
    runScript("mkdir a; echo beach > a/photo");
    addVolumes(laptop, "a");
    addTag(laptop, "a/photo", "kept");
    scanAndHash(laptop);
    runScript("cp a/photo a/moved");
    for (int save = 0; save < 6; save++) {
      runScript("echo unrelated %d > new; mv new a/photo".formatted(save));
      laptop.rescan();
    }
    scanAndHash(laptop);

    expectFailure("a/moved", () -> assertThat(listTaggedPaths(laptop, "kept")).contains("a/moved"));
  }

  @Test
  void tagThatTheOwnerNeverSawFollowsRenameDuringReinstallation() throws Exception {
    runScript("mkdir a; echo beach > a/photo; echo dunes and sea > a/other");
    addVolumes(laptop, "a");
    TestDevice reinstalled = createSyncedDevice("reinstalled");
    laptop.close();
    addTag(reinstalled, "a/photo", "kept");
    runScript("mv a/photo a/renamed");
    addVolumes(reinstalled, "a");
    scanAndHash(reinstalled);

    expectFailure(
        "a/renamed",
        () -> assertThat(listTaggedPaths(reinstalled, "kept")).containsExactly("a/renamed"));
  }

  @Test
  void copyThatIsRewrittenOnTheLastDayOfTheOriginalGetsNothing() throws Exception {
    setRecordAge(Duration.ofHours(2));
    runScript("mkdir a; echo beach > a/photo; touch -d 2019-07-01 a/photo");
    addVolumes(laptop, "a", "b");
    addTag(laptop, "a/photo", "kept");
    runAndScan("cp -p a/photo b");
    setRecordAge(Duration.ZERO);
    runAndScan("echo rewritten > b/photo", "rm a/photo");

    expectFailure("b/photo", () -> assertThat(listTaggedPaths(laptop, "kept")).isEmpty());
  }

  @Test
  void restoringARemovedVolumeSeparatesItsFilesFromTheirCopies() throws Exception {
    runScript("mkdir a b; echo beach > a/photo; cp -p a/photo b");
    addVolumes(laptop, "a", "b");
    addTag(laptop, "b/photo", "backup");
    scanAndHash(laptop);
    laptop.volumes.removeVolume("b");
    scanAndHash(laptop);
    laptop.volumes.restoreVolume("b");
    scanAndHash(laptop);

    assertThat(listTaggedPaths(laptop, "backup")).contains("b/photo");
    expectFailure(
        "a/photo", () -> assertThat(listTaggedPaths(laptop, "backup")).containsExactly("b/photo"));
  }
}
