package hometree.scan;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.Id;
import hometree.scan.disk.FileStatus;
import hometree.testing.KnownIssues;
import hometree.testing.Waiting;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The defined outcomes of histories after which the disks and records do not tell where a file
 * went.
 */
class IdentityLimitsTest extends IdentityTestBase {
  /** Both programs make the same system calls, so no scanner can serve both. */
  @Test
  void rotationAndSaveThatKeepsTheOriginalTagBothFiles() throws Exception {
    runScript("mkdir a; echo first > a/saved; echo second > a/rotated");
    addVolumes(laptop, "a");
    for (String name : List.of("saved", "rotated")) {
      addTag(laptop, "a/" + name, name);
      runAndScan("true", "cd a; mv %s %<s.1; echo new %<s > %<s".formatted(name));
    }

    assertThat(listTaggedPaths(laptop, "saved")).containsExactly("a/saved", "a/saved.1");
    assertThat(listTaggedPaths(laptop, "rotated")).containsExactly("a/rotated", "a/rotated.1");
  }

  /** Both orders of the same three steps end before the next scan, and leave the same disk. */
  @Test
  void moveWithANewFileAndCopyWithASaveTagBothFiles() throws Exception {
    runScript("mkdir a b; echo first > a/saved; echo second > a/moved");
    addVolumes(laptop, "a", "b");
    addTag(laptop, "a/saved", "saved");
    addTag(laptop, "a/moved", "moved");
    runAndScan(
        "true",
        """
        cp -p a/saved b; echo new version > new; mv new a/saved
        cp -p a/moved b; rm a/moved; echo unrelated > a/moved
        """);

    assertThat(listTaggedPaths(laptop, "saved")).containsExactly("a/saved", "b/saved");
    assertThat(listTaggedPaths(laptop, "moved")).containsExactly("a/moved", "b/moved");
  }

  /** Both leave the link with the old inode, a copy of it, and a new inode at the name. */
  @Test
  void movedRotationAndSaveWithACopyOfAScannedLinkStayAtTheName() throws Exception {
    runScript(
        """
        mkdir a b; echo first > a/saved; echo second > a/rotated
        ln a/saved a/link1; ln a/rotated a/link2
        """);
    addVolumes(laptop, "a", "b");
    addTag(laptop, "a/saved", "saved");
    addTag(laptop, "a/rotated", "rotated");
    runAndScan(
        "true",
        """
        echo new version > new; mv new a/saved; cp -p a/link1 b/copy
        mv a/rotated a/rotated.1; echo unrelated > a/rotated
        cp -p a/rotated.1 b/moved; rm a/rotated.1
        """);

    assertThat(listTaggedPaths(laptop, "saved")).containsExactly("a/saved");
    assertThat(listTaggedPaths(laptop, "rotated")).containsExactly("a/rotated");
  }

  /** Without birth times, a save and a move of the copied file leave the same disk. */
  @Test
  void rotationInAScannedCopyThatReplacedItsDirectoryStaysAtTheName() throws Exception {
    hideBirthAndChangeTimes();
    setRecordAge(Duration.ofHours(1));
    runScript("mkdir -p a/trip; echo beach > a/trip/photo");
    addVolumes(laptop, "a");
    addTag(laptop, "a/trip/photo", "kept");
    runAndScan("true", "cp -a a/trip a/temporary");
    setRecordAge(Duration.ZERO);
    runAndScan(
        "cd a; rm -r trip; mv temporary trip; mv trip/photo trip/old; echo new version > trip/photo");

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("a/trip/photo");
  }

  /** A rename is a link and an unlink, and leaves no other trace. */
  @Test
  void renameAndUnscannedLinkWithASaveFollowTheInode() throws Exception {
    runScript("mkdir a; echo first > a/linked; echo second > a/renamed");
    addVolumes(laptop, "a");
    addTag(laptop, "a/linked", "linked");
    addTag(laptop, "a/renamed", "renamed");
    runAndScan(
        "true",
        """
        cd a; ln linked link; echo new version > new; mv new linked
        mv renamed target; echo unrelated > renamed
        """);

    assertThat(listTaggedPaths(laptop, "renamed")).containsExactly("a/target");
    assertThat(listTaggedPaths(laptop, "linked")).containsExactly("a/link");
  }

  /** The link is listed first, while the file is not at its recorded path. */
  @Test
  void fileInAMovedDirectoryKeepsItsIdBesideANewHardLink() throws Exception {
    runScript("mkdir -p a/trip; echo beach > a/trip/photo");
    addVolumes(laptop, "a");
    addTag(laptop, "a/trip/photo", "kept");
    Id photo = getId(laptop, "a/trip/photo");
    runAndScan("true", "cd a; ln trip/photo link; mkdir archive; mv trip archive");

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("a/archive/trip/photo");
    Id moved = getId(laptop, "a/archive/trip/photo");
    assertThat(moved).isEqualTo(photo);
  }

  /** A directory without files has only its name, and a move to another volume creates it anew. */
  @Test
  void movedAndNewDirectoryWithoutFilesMatchByName() throws Exception {
    runScript("mkdir -p a/moved a/deleted b");
    addVolumes(laptop, "a", "b");
    addTag(laptop, "a/moved", "moved");
    addTag(laptop, "a/deleted", "deleted");
    runAndScan("true", "cp -r a/moved b; rmdir a/moved; rmdir a/deleted; mkdir b/deleted");

    assertThat(listTaggedPaths(laptop, "moved")).containsExactly("b/moved");
    assertThat(listTaggedPaths(laptop, "deleted")).containsExactly("b/deleted");
  }

  /** Only the name is left of either file. */
  @Test
  void editWithAMoveAndDeletionWithANamesakeAreSuggested() throws Exception {
    runScript("mkdir a b; touch a/other; echo first > a/moved; echo second > a/deleted");
    addVolumes(laptop, "a", "b");
    addTag(laptop, "a/moved", "moved");
    addTag(laptop, "a/deleted", "deleted");
    runAndScan(
        "true",
        """
        echo new version > a/moved; cp -p a/moved b; rm a/moved
        echo unrelated > deleted; cp -p deleted b; rm a/deleted
        """);

    assertThat(listTaggedPaths(laptop, "deleted")).isEmpty();
    assertThat(listTaggedPaths(laptop, "moved")).isEmpty();
    assertThat(listSuggestedPaths(laptop)).containsExactlyInAnyOrder("b/moved", "b/deleted");
  }

  /** At the top of its destination, rsync's backup directory repeats no name but the file's. */
  @Test
  void backupAndMoveToAnotherDirectoryFollowTheInode() throws Exception {
    runScript("mkdir -p a/inbox a/other; cd a/inbox; echo first > saved; echo second > moved");
    addVolumes(laptop, "a");
    for (String name : List.of("saved", "moved")) {
      addTag(laptop, "a/inbox/" + name, name);
      runAndScan("true", "cd a/inbox; mv %s ../other; echo new %<s > %<s".formatted(name));
    }

    assertThat(listTaggedPaths(laptop, "moved")).containsExactly("a/other/moved");
    assertThat(listTaggedPaths(laptop, "saved")).containsExactly("a/other/saved");
  }

  /** Without ctimes, as on FAT, nothing dates a rename or a copy that keeps its mtime. */
  @Test
  void backupByRsyncAndMoveWithoutCtimesFollowTheInode() throws Exception {
    hideBirthAndChangeTimes();
    runScript(
        """
        echo from the camera > new; touch -d 2020-01-01 new; mkdir -p a/inbox a/old/inbox
        cd a/inbox; echo first > saved; echo second > moved; touch -d 2019-01-01 saved moved
        """);
    addVolumes(laptop, "a");
    addTag(laptop, "a/inbox/saved", "saved");
    addTag(laptop, "a/inbox/moved", "moved");
    runAndScan(
        "true",
        "cp -p new a/inbox/.saved; mv a/inbox/saved a/old/inbox; mv a/inbox/.saved a/inbox/saved",
        "mv a/inbox/moved a/old/inbox; cp -p new a/inbox/moved");

    assertThat(listTaggedPaths(laptop, "moved")).containsExactly("a/old/inbox/moved");
    assertThat(listTaggedPaths(laptop, "saved")).containsExactly("a/old/inbox/saved");
  }

  /** Within one clock tick, a move and a new file get equal ctimes, as from rsync's one rename. */
  @Test
  void importInTheClockTickOfAMoveTagsBothFiles() throws Exception {
    runScript(
        "mkdir -p a/inbox a/archive/inbox; echo beach > a/inbox/photo; touch -d 2019-01-01 a/inbox/photo");
    addVolumes(laptop, "a");
    addTag(laptop, "a/inbox/photo", "moved");
    runAndScan(
        "true", "echo unrelated > new; ln a/inbox/photo a/archive/inbox; mv new a/inbox/photo");

    assertThat(listTaggedPaths(laptop, "moved"))
        .containsExactly("a/archive/inbox/photo", "a/inbox/photo");
  }

  /** The scan sees two saves. The content's return looks like a new copy of a template. */
  @Test
  void unscannedSwapWithASaveLeavesTheTagAtTheName() throws Exception {
    setRecordAge(Duration.ofMinutes(1));
    runScript("mkdir a; echo beach > a/first; echo hotel room > a/second");
    addVolumes(laptop, "a");
    addTag(laptop, "a/first", "kept");
    runAndScan(
        "true",
        "cd a; mv first x; mv second first; mv x second; rm first second; echo branch > first");
    setRecordAge(Duration.ZERO);
    runAndScan("echo beach > a/second");

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("a/first");
  }

  /** It may also be the second version of a saved file, whose first no scan has seen. */
  @Test
  void pathThatIsFilledAfterAMinuteOnAnUnwatchedVolumeIsSuggested() throws Exception {
    setRecordAge(Duration.ofMinutes(1));
    runScript("mkdir a; touch a/other; echo beach > a/photo");
    addVolumes(laptop, "a");
    addTag(laptop, "a/photo", "deleted");
    runAndScan("true", "rm a/photo");
    setRecordAge(Duration.ZERO);
    runAndScan("echo unrelated > a/photo");

    assertThat(listTaggedPaths(laptop, "deleted")).isEmpty();
    assertThat(listSuggestedPaths(laptop)).containsExactly("a/photo");
  }

  @Test
  void laterFileAtThePathOfOneThatMovedAndWasSavedUnscannedGetsNoTag() throws Exception {
    setRecordAge(Duration.ofMinutes(1));
    runScript("mkdir a b; touch a/other; echo beach > a/photo");
    addVolumes(laptop, "a", "b");
    addTag(laptop, "a/photo", "moved");
    runAndScan("true", "cp a/photo b; rm a/photo; mv b/photo b/photo~; echo saved again > b/photo");
    setRecordAge(Duration.ZERO);
    runAndScan("echo unrelated > a/photo");

    assertThat(listTaggedPaths(laptop, "moved")).containsExactly("b/photo~");
  }

  /** Until the inode returns, the swap looks like a save through the temporary file {@code new}. */
  @Test
  void swapWithANewFileIsASaveUntilTheInodeReturnsFromTheTrash() throws Exception {
    runScript("mkdir a trash; echo beach > a/photo");
    addVolumes(laptop, "a");
    addTag(laptop, "a/photo", "kept");
    runAndScan("true", "echo hotel room > a/new", "mv a/photo trash; mv a/new a/photo");
    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("a/photo");

    runScript("mv trash/photo a/new");
    Waiting.waitUntil(
        "the tag is only on the returned file",
        () -> {
          scanAndHash(laptop);
          return listTaggedPaths(laptop, "kept").equals(List.of("a/new"));
        });
  }

  /** A later annotation names only the ID, and not the version that its device listed. */
  @Test
  void unsyncedTagOfANewFileStaysWithItWhenTheReplacedInodeReturns() throws Exception {
    runScript("mkdir a trash; echo beach > a/photo");
    addVolumes(laptop, "a");
    addTag(laptop, "a/photo", "kept");
    runAndScan("true", "mv a/photo trash; echo hotel room > a/photo");
    TestDevice nas = createSyncedDevice("nas");
    addTag(nas, "a/photo", "hotel");
    runScript("mv trash/photo a/returned");
    Waiting.waitUntil(
        "the first tag is only on the returned file",
        () -> {
          scanAndHash(laptop);
          return listTaggedPaths(laptop, "kept").equals(List.of("a/returned"));
        });

    laptop.receiveFrom(nas);
    scanAndHash(laptop);

    KnownIssues.expectFailure(
        "a/returned", () -> assertThat(listTaggedPaths(laptop, "hotel")).contains("a/photo"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"true", "echo notes > a/selection/notes"})
  void deletedDirectoryDoesNotMatchOneThatHadItsFilesFirst(String setUpScript) throws Exception {
    runScript("mkdir -p a/selection b/all; touch a/other; echo beach > b/all/photo");
    runScript(setUpScript);
    addVolumes(laptop, "a", "b");
    setRecordAge(Duration.ofSeconds(-1));
    addTag(laptop, "a/selection", "deleted");
    setRecordAge(Duration.ofSeconds(-2));
    runAndScan("cp -p b/all/photo a/selection; rm -f a/selection/notes", "rm -r a/selection");

    assertThat(listTaggedPaths(laptop, "deleted")).isEmpty();
    assertThat(listSuggestedPaths(laptop)).containsExactly("b/all");
  }

  /** No record shows that the source ever lacked the files, so either may be the copy. */
  @Test
  void directoryThatIsFirstTaggedWithCopiedFilesMatchesANewOneWithThem() throws Exception {
    runScript("mkdir -p a/selection b/all; touch a/other; echo beach > b/all/photo");
    addVolumes(laptop, "a", "b");
    runAndScan("cp -p b/all/photo a/selection");
    addTag(laptop, "a/selection", "deleted");
    runAndScan("true", "rm -r a/selection");

    assertThat(listTaggedPaths(laptop, "deleted")).containsExactly("b/all");
  }

  /** The next host was never connected to the one that dated the target, so it lacks its skew. */
  @Test
  void renamedMoveToADriveUnderUnmeasuredSkewIsSuggested() throws Exception {
    runScript("mkdir a b; touch a/other; echo beach > a/moved");
    addVolumes(laptop, "a");
    addTag(laptop, "a/moved", "moved");
    scanAndHash(laptop);
    TestDevice firstHost = createSyncedDevice("first");
    runScript("cp -p a/moved b/target; rm a/moved");
    setRecordAge(Duration.ofHours(2));
    firstHost.addVolume(disk.resolveSibling("b"), "b", true);
    setRecordAge(Duration.ZERO);
    laptop.receiveFrom(firstHost);
    firstHost.close();
    TestDevice nextHost = createSyncedDevice("next");
    nextHost.addVolume(disk.resolveSibling("b"), "b", true);
    scanAndHash(laptop);
    nextHost.receiveFrom(laptop);
    scanAndHash(nextHost);

    assertThat(listTaggedPaths(nextHost, "moved")).isEmpty();
    assertThat(listSuggestedPaths(nextHost)).containsExactly("b/target");
  }

  /** Without a connection, an hour between the records is the age of the copy or clock skew. */
  @Test
  void renamedMoveUnderUnmeasuredSkewAndOldCopyAreSuggested() throws Exception {
    setRecordAge(Duration.ofHours(3));
    runScript("mkdir a b; echo first > a/copied; echo second > a/moved");
    addVolumes(laptop, "a");
    addTag(laptop, "a/copied", "copied");
    addTag(laptop, "a/moved", "moved");
    scanAndHash(laptop);
    TestDevice nas = createSyncedDevice("nas");
    setRecordAge(Duration.ofHours(2));
    runScript("cp a/copied b/copy; cp a/moved b/target; rm a/moved");
    addVolumes(nas, "b");
    setRecordAge(Duration.ofHours(1));
    runAndScan("rm a/copied");
    nas.receiveFrom(laptop);
    scanAndHash(nas);

    assertThat(listTaggedPaths(nas, "copied")).isEmpty();
    assertThat(listTaggedPaths(nas, "moved")).isEmpty();
    assertThat(listSuggestedPaths(nas)).containsExactlyInAnyOrder("b/copy", "b/target");
  }

  private void hideBirthAndChangeTimes() {
    laptop.faults.statusFilter =
        status ->
            new FileStatus(
                status.type(),
                status.size(),
                status.modifiedMillis(),
                status.identity(),
                status.changeStamp(),
                status.mountId(),
                FileStatus.NO_CHANGE_TIME,
                /* hasUniqueIdentity= */ false,
                /* placeholder= */ false);
  }
}
