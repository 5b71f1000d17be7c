package hometree.scan;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.platform.disk.TestFileSystems;
import hometree.testing.Waiting;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Replaced names for which the inode or the wall clock does not tell a save from a move. */
class SaveOrMoveTest extends IdentityTestBase {
  @BeforeEach
  void attachTaggedFiles() throws Exception {
    runScript(
        """
        mkdir -p a/data; cd a/data; echo 1 > first; echo 2 > second
        touch -d 2019-01-01 first; touch -d 2020-01-01 second
        """);
    addVolumes(laptop, "a");
    addTag(laptop, "a/data/first", "first");
    addTag(laptop, "a/data/second", "second");
    scanAndHash(laptop);
  }

  @ParameterizedTest
  @CsvSource({
    "mv first swap; mv second first; mv swap second, second, first",
    "mv second third; mv first second, second, third",
    "sed -i.bak s/1/new/ first, first, second",
    "echo 3 > unrelated; touch -r first unrelated; echo new > first, first, second"
  })
  void digestOutranksPathInCopiedDirectory(String script, String firstName, String secondName)
      throws Exception {
    runScript("cd a/data; " + script + "; cd ..; cp -a data new; rm -r data; mv new data");
    scanAndHash(laptop);

    assertThat(listTaggedPaths(laptop, "first")).containsExactly("a/data/" + firstName);
    assertThat(listTaggedPaths(laptop, "second")).containsExactly("a/data/" + secondName);
  }

  @ParameterizedTest
  @CsvSource({
    "mv first swap; mv second first; mv swap second, second, first",
    "cp -p first copy; echo new > first, first, second"
  })
  void reinstalledDeviceTellsSwapFromSave(String script, String firstName, String secondName)
      throws Exception {
    laptop.close();
    runScript("cd a/data; " + script);
    TestDevice reinstalled = createDevice("reinstalled");
    reinstalled.receiveFrom(laptop);
    addVolumes(reinstalled, "a");
    scanAndHash(reinstalled);

    assertThat(listTaggedPaths(reinstalled, "first")).containsExactly("a/data/" + firstName);
    assertThat(listTaggedPaths(reinstalled, "second")).containsExactly("a/data/" + secondName);
  }

  @ParameterizedTest
  @CsvSource({
    "mv first other; echo new > first; cp -a . ../new; cd ..; rm -r data; mv new data, a/data/other",
    "cp -p first other; echo new > first; cp -a . ../new; cd ..; rm -r data; mv new data, a/data/other",
    "mv first swap; echo new > first; cp swap other; rm swap, a/data/other",
    "cp first other; sed -i s/1/new/ first, a/data/other",
    "cp first ../other; rm first; echo new > first, a/other"
  })
  void replacedContentAtAnotherNameSharesAnnotations(String script, String otherPath)
      throws Exception {
    runScript("cd a/data; " + script);

    scanAndHash(laptop);

    assertThat(listTaggedPaths(laptop, "first")).containsExactly("a/data/first", otherPath);
    assertThat(listTaggedPaths(laptop, "second")).containsExactly("a/data/second");
  }

  @ParameterizedTest
  @ValueSource(strings = {"mv first other", "cp -p first other"})
  void reinstalledDeviceWithoutBirthTimesSharesAnnotations(String script) throws Exception {
    laptop.close();
    runScript("cd a/data; " + script + "; echo new > first");
    TestDevice reinstalled = createDevice("reinstalled");
    reinstalled.fileSystems = TestFileSystems::openWithoutBirthTimes;
    reinstalled.receiveFrom(laptop);

    addVolumes(reinstalled, "a");
    scanAndHash(reinstalled);

    assertThat(listTaggedPaths(reinstalled, "first"))
        .containsExactly("a/data/first", "a/data/other");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "cp -p first other; echo new > first",
        "cp -p first other; sed -i.bak s/1/new/ first",
        "ln first other; sed -i.bak s/1/new/ first"
      })
  void saveProvenByInodeSharesNothing(String script) throws Exception {
    runScript("cd a/data; " + script);

    scanAndHash(laptop);

    assertThat(listTaggedPaths(laptop, "first")).containsExactly("a/data/first");
  }

  @ParameterizedTest
  @CsvSource({
    "cp -p first other, sed -i s/1/new/ first",
    "cp -p first ../../outside; sed -i s/1/new/ first, cp -p ../../outside other"
  })
  void copyFromAnotherScanSharesNothing(String earlierScript, String laterScript) throws Exception {
    runScript("cd a/data; " + earlierScript);
    scanAndHash(laptop);
    advanceClocks(Duration.ofMinutes(1));
    runScript("cd a/data; " + laterScript + "; touch -d '1 minute' first");

    scanAndHash(laptop);

    assertThat(listTaggedPaths(laptop, "first")).containsExactly("a/data/first");
  }

  @Test
  void formerContentOfASavedFileJoinsNoAnnotatedCopy() throws Exception {
    runAndScan("mkdir b; cp -p a/data/first b/copy");
    addVolumes(laptop, "b");
    addTag(laptop, "b/copy", "copy");

    runAndScan("true", "sed -i s/1/new/ a/data/first");

    assertThat(listTaggedPaths(laptop, "first")).containsExactly("a/data/first");
    assertThat(listTaggedPaths(laptop, "copy")).containsExactly("b/copy");
  }

  @Test
  void copyThatWasScannedJustBeforeASaveSharesNothing() throws Exception {
    runAndScan("cp -p a/data/first a/data/copy", "sleep 0.05; sed -i s/1/new/ a/data/first");

    assertThat(listTaggedPaths(laptop, "first")).containsExactly("a/data/first");
  }

  @ParameterizedTest
  @CsvSource({"first, 600", "renamed, 5"})
  void moveThatAnotherVolumeScansLaterSharesAnnotations(String name, int delayMinutes)
      throws Exception {
    runScript(
        "mkdir b; cp -p a/data/first b/" + name + "; rm a/data/first; echo new > a/data/first");
    scanAndHash(laptop);
    advanceClocks(Duration.ofMinutes(delayMinutes));

    addVolumes(laptop, "b");
    scanAndHash(laptop);

    assertThat(listTaggedPaths(laptop, "first")).containsExactly("a/data/first", "b/" + name);
  }

  @Test
  void volumeAddedAgainBeforeHashingSharesAnnotations() throws Exception {
    laptop.volumes.setDigestRequester(_ -> {});
    runScript("cd a/data; cp first other; sed -i s/1/new/ first");
    laptop.rescan();

    laptop.volumes.removeVolume("a");
    addVolumes(laptop, "a");
    scanAndHash(laptop);

    assertThat(listTaggedPaths(laptop, "first")).containsExactly("a/data/first", "a/data/other");
  }

  @Test
  void fileMovedBetweenItsSaveAndItsHashingMatchesBySizeAndMtime() throws Exception {
    addVolumes(laptop, "b");
    runScript("echo saved > a/data/first; touch -d @$(date +%s).25 a/data/first");
    laptop.volumes.rescanAll();
    runScript(
        "cp -p a/data/first b/renamed; rm a/data/first; echo other > b/unrelated; touch -d @$(date +%s).75 b/unrelated");

    scanAndHash(laptop);

    assertThat(listTaggedPaths(laptop, "first")).containsExactly("b/renamed");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void pathFilledWhileTheScannerWasStoppedKeepsAnnotationsOnlyWithinASave(boolean isWithinSave)
      throws Exception {
    Id id = getId(laptop, "a/data/first");
    runScript("rm a/data/first");
    scanAndHash(laptop);
    laptop.close();
    long writeMillis =
        requireNonNull(laptop.replica.getSnapshot().findWinner(RecordKey.ofEntity(id))).timestamp()
            + (isWithinSave ? 5_000 : 60_000);
    runScript("echo new > a/data/first; touch -d @%d a/data/first".formatted(writeMillis / 1000));
    advanceClocks(Duration.ofMinutes(2));

    laptop.start();
    scanAndHash(laptop);

    assertThat(listTaggedPaths(laptop, "first"))
        .isEqualTo(isWithinSave ? List.of("a/data/first") : List.of());
    assertThat(listSuggestedPaths(laptop))
        .isEqualTo(isWithinSave ? List.of() : List.of("a/data/first"));
  }

  @ParameterizedTest
  @CsvSource({
    "rm data/third THEN mv data renamed; echo new > renamed/third, a/renamed/third",
    "mv data/third data/third~ THEN rm data/third~ THEN echo new > data/third, a/data/third"
  })
  void lateAnnotationFindsThePathOfABareTombstone(String scripts, String expectedPath)
      throws Exception {
    runScript("echo 3 > a/data/third");
    laptop.rescan();
    TestDevice phone = createDevice("phone");
    phone.receiveFrom(laptop);
    addTag(phone, "a/data/third", "late");
    for (String script : scripts.split(" THEN ", -1)) {
      runScript("cd a; " + script);
      laptop.rescan();
    }

    laptop.receiveFrom(phone);
    scanAndHash(laptop);

    assertThat(listTaggedPaths(laptop, "late")).containsExactly(expectedPath);
  }

  @Test
  void copyOnADeviceWhoseClockIsAheadDoesNotOutrankThePath() throws Exception {
    runScript("mkdir b; cp -p a/data/first b");
    setRecordAge(Duration.ofHours(-3));
    TestDevice desktop = createDevice("desktop");
    desktop.receiveFrom(laptop);
    addVolumes(desktop, "b");
    setRecordAge(Duration.ZERO);
    runScript("rm a/data/first");
    scanAndHash(laptop);
    desktop.receiveFrom(laptop);
    scanAndHash(desktop);
    laptop.receiveFrom(desktop);

    runScript("echo new > a/data/first");
    scanAndHash(laptop);

    assertThat(listTaggedPaths(laptop, "first")).containsExactly("a/data/first", "b/first");
  }

  @Test
  void idBetweenTwoWithOneInodeKeepsItsAnnotations() throws Exception {
    TestDevice phone = createDevice("phone");
    laptop.volumes.removeVolume("a");
    addVolumes(laptop, "a");
    phone.receiveFrom(laptop);
    addTag(phone, "a/data/first", "late");
    laptop.volumes.removeVolume("a");
    addVolumes(laptop, "a");

    laptop.receiveFrom(phone);
    scanAndHash(laptop);

    assertThat(listTaggedPaths(laptop, "late")).containsExactly("a/data/first");
  }

  @Test
  void scannedRenameToABackupProvesASave() throws Exception {
    runScript("cd a/data; cp -p first other; mv first first~");
    laptop.rescan();
    runScript("cd a/data; echo new > first");
    laptop.rescan();
    runScript("rm a/data/first~");

    scanAndHash(laptop);

    assertThat(listTaggedPaths(laptop, "first")).containsExactly("a/data/first");
  }

  @Test
  void copyRenamedBeyondItsRetainedHistoryMatchesByDigest() throws Exception {
    runScript("cp a/data/first a/name0");
    for (int index = 0; index <= RecordState.MAX_DISK_ENTRY_HISTORY; index++) {
      laptop.rescan();
      runScript("mv a/name%d a/name%d".formatted(index, index + 1));
    }
    runScript("mv a/name* a/moved; rm a/data/first");

    scanAndHash(laptop);

    assertThat(listTaggedPaths(laptop, "first")).containsExactly("a/moved");
  }

  @Test
  void savingARotatedFileGivesNothingToItsFormerName() throws Exception {
    for (String script :
        new String[] {
          "cp -a data new; rm data/first",
          "rm -r data",
          "mv new data",
          "cd data; mv first rotated; echo 9 > first",
          "mv data/rotated data/rotated~"
        }) {
      runScript("cd a; " + script);
      scanAndHash(laptop);
    }

    assertThat(listTaggedPaths(laptop, "first")).containsExactly("a/data/rotated~");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, -10_000})
  void restartAndClockJumpDuringAtomicSaveKeepId(int earlierJumpDays) throws Exception {
    Id id = getId(laptop, "a/data/first");
    advanceClocks(Duration.ofDays(earlierJumpDays));
    long nowSeconds = System.currentTimeMillis() / 1000 + laptop.clockOffset.toSeconds();
    runScript("echo new > a/data/tmp123; touch -d @%d a/data/tmp123".formatted(nowSeconds));
    laptop.rescan();
    laptop.close();
    laptop.clockOffset = Duration.ofDays(2);
    runScript("mv a/data/tmp123 a/data/first");

    laptop.start();
    laptop.rescan();

    assertThat(getId(laptop, "a/data/first")).isEqualTo(id);
  }

  @Test
  void fileInAbandonedCopyOfItsDirectoryIsNoMoveTarget() throws Exception {
    runScript("cp -a a/data a/new; rm a/data/first");
    scanAndHash(laptop);
    advanceClocks(Duration.ofMinutes(1));
    runScript("echo saved > a/data/first; rm -r a/new");

    scanAndHash(laptop);

    assertThat(listTaggedPaths(laptop, "first")).containsExactly("a/data/first");
  }

  @Test
  void earlierHolderOfThePathIsNoSuccessor() throws Exception {
    for (String step :
        List.of("mv a/data/first outside", "echo saved > a/data/first", "mv outside a/restored")) {
      runScript(step);
      scanAndHash(laptop);
    }
    advanceClocks(Duration.ofHours(1));
    for (String step : List.of("rm a/data/first", "echo saved again > a/data/first")) {
      runScript(step);
      scanAndHash(laptop);
    }

    assertThat(listTaggedPaths(laptop, "first")).containsExactly("a/data/first", "a/restored");
  }

  @ParameterizedTest
  @ValueSource(strings = {"cp -a a/data a/new; rm a/new/second", "rm a/data/*; cp -a a/data a/new"})
  void directoryReplacedBySlowCopyKeepsAnnotations(String copyScript) throws Exception {
    addTag(laptop, "a/data", "directory");
    runScript(copyScript);
    scanAndHash(laptop);
    advanceClocks(Duration.ofMinutes(1));
    runScript("rm -r a/data; mv a/new a/data");

    scanAndHash(laptop);

    assertThat(listTaggedPaths(laptop, "directory")).containsExactly("a/data");
  }

  @ParameterizedTest
  @ValueSource(ints = {-48, 1, 48})
  void clockJumpDuringAtomicSaveKeepsId(int offsetHours) throws Exception {
    Id id = getId(laptop, "a/data/first");
    runScript("echo new > a/data/tmp123");
    laptop.rescan();
    laptop.clockOffset = Duration.ofHours(offsetHours);
    runScript("mv a/data/tmp123 a/data/first");
    laptop.rescan();

    assertThat(getId(laptop, "a/data/first")).isEqualTo(id);
  }

  @Test
  void swappedFileThatReturnsFromTheTrashTakesItsTagBack() throws Exception {
    runAndScan("mkdir a/old; echo hotel room > a/old/other");
    runAndScan(
        "cp -p a/old/other copy; mv a/data/first a/old/other; mv copy a/data/first; mv a/old trash");
    assertThat(listTaggedPaths(laptop, "first")).containsExactly("a/data/first");
    runAndScan("mv trash a/old");

    Waiting.waitUntil(
        "only the returned file has the tag",
        () -> {
          laptop.rescan();
          return listTaggedPaths(laptop, "first").equals(List.of("a/old/other"));
        });
    scanAndHash(laptop);
    assertThat(listTaggedPaths(laptop, "first")).containsExactly("a/old/other");
  }

  private void advanceClocks(Duration offset) {
    laptop.clockOffset = offset;
    setRecordAge(offset.negated());
  }
}
