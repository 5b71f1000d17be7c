package hometree.scan;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.Id;
import hometree.testing.Waiting;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Annotated directories whose name or current sample points to the wrong successor. */
class DirectoryEvidenceTest extends IdentityTestBase {
  @ParameterizedTest
  @ValueSource(strings = {"a/scans", "a/scans/2019/june"})
  void directoryKeepsItsIdBelowANewOneOfItsOldName(String parent) throws Exception {
    attachTaggedDirectory(2);
    Id directory = getId(laptop, "a/scans");
    Id file = getId(laptop, "a/scans/1");
    runAndScan("mv a/scans a/moved; mkdir -p %s; mv a/moved %<s".formatted(parent));

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly(parent + "/moved");
    assertThat(getId(laptop, parent + "/moved")).isEqualTo(directory);
    assertThat(getId(laptop, parent + "/moved/1")).isEqualTo(file);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 64})
  void unannotatedDirectoryKeepsItsIdBelowANewOneOfItsOldName(int depth) throws Exception {
    runScript("mkdir -p a/scans; echo old > a/scans/1");
    addVolumes(laptop, "a");
    Id directory = getId(laptop, "a/scans");
    Id file = getId(laptop, "a/scans/1");
    String parent = "a/scans" + "/scans".repeat(depth);
    runScript("mv a/scans a/moved; mkdir -p %s; mv a/moved %<s".formatted(parent));

    Waiting.waitUntil(
        "the directory has its ID",
        () -> {
          scanAndHash(laptop);
          return directory.equals(listPaths(laptop).get(parent + "/moved"));
        });
    assertThat(getId(laptop, parent + "/moved/1")).isEqualTo(file);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4, 12})
  void laterNamesakeWithFilesOfAFixedSizeDoesNotMatch(int fileCount) throws Exception {
    attachTaggedDirectory(fileCount);
    runAndScan(
        "rm -r a/scans",
        "mkdir b/scans; cd b/scans; for i in $(seq 30); do echo new > $i; done; touch -d '1 min' *");

    assertThat(listTaggedPaths(laptop, "kept")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"b/scans, old", "b/scans, new", "a/scans, old", "a/scans, new"})
  void smallNamesakeWithoutMtimesMatchesOnlyWithTheContent(String path, String content)
      throws Exception {
    setRecordAge(Duration.ofDays(1));
    attachTaggedDirectory(1);
    runAndScan("rm -r a/scans; touch a/other");
    setRecordAge(Duration.ZERO);
    runAndScan("mkdir %s; echo %s > %1$s/1".formatted(path, content));

    assertThat(listTaggedPaths(laptop, "kept"))
        .isEqualTo(content.equals("old") ? List.of(path) : List.of());
  }

  @Test
  void directoryIsFollowedThroughAMoveOfOneFileAtATime() throws Exception {
    attachTaggedDirectory(12);
    runScript("mkdir b/renamed");
    for (int name = 1; name <= 12; name++) {
      runAndScan("cp -p a/scans/%d b/renamed; rm a/scans/%<d".formatted(name));
    }
    runAndScan("rmdir a/scans");

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("b/renamed");
  }

  @Test
  void directoryWithEqualFilesGetsNoTagOfOneThatIsFoundByItsInode() throws Exception {
    attachTaggedDirectory(1);
    runAndScan("mv a/scans b; touch a/remaining", "mkdir b/other; cp -p b/scans/1 b/other");

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("b/scans");
  }

  @Test
  void secondMoveIsFollowedIntoADirectoryWithAFileOfEqualNameAndSize() throws Exception {
    attachTaggedDirectory(1);
    runAndScan(
        "mkdir a/inbox; echo new > a/inbox/1",
        "cp -a a/scans b; rm -r a/scans",
        "cp -a b/scans a/inbox/renamed; rm -r b/scans; touch b/remaining");

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("a/inbox/renamed");
  }

  /** The target passes for a subdirectory into which the files of the copy are being sorted. */
  @Test
  void directoryThatMovesIntoACopyWithItsTagCountsAsItsSubdirectory() throws Exception {
    attachTaggedDirectory(2);
    runAndScan("mkdir b/x; cp -a a/scans b; cp -a a/scans b/x; rm -r a/scans; touch a/remaining");
    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("b/scans", "b/x/scans");
    runAndScan("cp -a b/scans b/x/scans/renamed; rm -r b/scans");

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("b/x/scans");
  }

  @Test
  void copyThatReplacesADirectoryLateAndLosesItsSampledFileKeepsTheTag() throws Exception {
    replaceDirectoryLate("cp -a a/trip a/copy", "rm -r a/trip; mv a/copy/day/first a");

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("a/trip");
  }

  @Test
  void copyThatReplacesADirectoryLateAndLosesItsSampledFileUnseenIsSuggested() throws Exception {
    replaceDirectoryLate("cp -a a/trip a/copy; rm -r a/trip; mv a/copy/day/first a");

    assertThat(listTaggedPaths(laptop, "kept")).isEmpty();
    assertThat(listSuggestedPaths(laptop)).containsExactly("a/trip");
  }

  /** The sample has one file of each subdirectory, here {@code first}. */
  private void replaceDirectoryLate(String... copyScripts) throws Exception {
    laptop.faults.reportsWatched = true;
    setRecordAge(Duration.ofMinutes(1));
    runScript("mkdir -p a/trip/day; echo beach > a/trip/day/first");
    addVolumes(laptop, "a");
    addTag(laptop, "a/trip", "kept");
    runAndScan("echo hotel room > a/trip/day/second");
    runAndScan(copyScripts);
    setRecordAge(Duration.ZERO);
    runAndScan("mv a/copy a/trip");
  }

  private void attachTaggedDirectory(int fileCount) throws Exception {
    runScript(
        "mkdir -p a/scans; cd a/scans; for i in $(seq %d); do echo old > $i; done; touch -d 2019-07-01 *"
            .formatted(fileCount));
    addVolumes(laptop, "a", "b");
    addTag(laptop, "a/scans", "kept");
    scanAndHash(laptop);
  }

  /** The sample's timestamp is in the future, so that of its emptying is raised above it. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void laterCopyOfAFileThatLeftADeletedDirectoryGetsNoTag(int skewHours) throws Exception {
    setRecordAge(Duration.ofMinutes(5));
    runScript("mkdir -p x/inbox x/archive; echo receipt > x/inbox/file");
    addVolumes(laptop, "x");
    setRecordAge(Duration.ofMinutes(5).minusHours(skewHours));
    addTag(laptop, "x/inbox", "inbox");
    scanAndHash(laptop);
    setRecordAge(Duration.ofMinutes(4));
    runAndScan("mv x/inbox/file x/archive/renamed");
    setRecordAge(Duration.ofMinutes(1));
    runAndScan("mkdir x/print; cp -p x/archive/renamed x/print/file");
    setRecordAge(Duration.ZERO);
    runAndScan("rmdir x/inbox");

    assertThat(listTaggedPaths(laptop, "inbox")).isEmpty();
  }

  @Test
  void laterCopyOnADeviceWhoseClockIsBehindGetsNoTagOfAnEmptiedDirectory() throws Exception {
    setRecordAge(Duration.ofMinutes(5));
    runScript("mkdir -p x/inbox x/archive; echo receipt > x/inbox/file");
    addVolumes(laptop, "x");
    addTag(laptop, "x/inbox", "inbox");
    runAndScan("true", "mv x/inbox/file x/archive", "rmdir x/inbox");
    Duration skew = Duration.ofHours(3);
    setRecordAge(skew);
    TestDevice nas = createSyncedDevice("nas");
    nas.clockOffset = skew.negated();
    nas.replica.getClockSkews().putSkewMillis(laptop.replica.getDeviceId(), skew.toMillis());
    runScript("mkdir y; cp -a x/archive y");
    addVolumes(nas, "y");
    scanAndHash(nas);

    assertThat(listTaggedPaths(nas, "inbox")).isEmpty();
  }
}
