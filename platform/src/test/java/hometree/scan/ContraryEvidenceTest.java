package hometree.scan;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.platform.disk.TestFileSystems;
import hometree.tree.identity.AnnotationWriter;
import hometree.tree.identity.Component;
import hometree.tree.identity.Detachment;
import hometree.tree.identity.Edges;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Entries that look alike, but whose history or annotations tell them apart. */
class ContraryEvidenceTest extends IdentityTestBase {
  @BeforeEach
  void attachVolumes() throws Exception {
    setRecordAge(Duration.ofMinutes(5));
    runScript(
        "mkdir -p a/trip; echo beach > a/trip/photo; echo hotel room > a/trip/second; touch -d 2019-07-01 a/trip/*");
    addVolumes(laptop, "a", "b");
  }

  @Test
  void copyThatWasRewrittenBesideTheOriginalGetsNothing() throws Exception {
    runAndScan("cp -p a/trip/photo b", "echo rewritten > b/photo");
    setRecordAge(Duration.ofMinutes(4));
    addTag(laptop, "a/trip/photo", "kept");
    runAndScan("true", "rm a/trip/photo");

    assertThat(listTaggedPaths(laptop, "kept")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "mkdir a/trip; echo unrelated > a/trip/photo",
        "mkdir a/trip; echo dunes > a/trip/photo",
        "mkdir a/new; echo dunes > a/new/photo; echo motel room > a/new/second"
      })
  void newDirectoryGetsNothingFromOneThatHasMoved(String script) throws Exception {
    addTag(laptop, "a/trip", "kept");
    runAndScan("cp -a a/trip b; rm -r a/trip");
    setRecordAge(Duration.ZERO);
    runAndScan(script);

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("b/trip");
  }

  @Test
  void tagOfBackupDoesNotPassToItsFormerName() throws Exception {
    runAndScan("mv a/trip a/trip.old", "mkdir a/trip; echo new > a/trip/new");
    setRecordAge(Duration.ZERO);
    addTag(laptop, "a/trip.old", "obsolete");
    runAndScan("rm -r a/trip.old");

    assertThat(listTaggedPaths(laptop, "obsolete")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void hiddenFlagPassesOnlyToALaterCopy(boolean isCopiedLater) throws Exception {
    runAndScan(isCopiedLater ? "true" : "cp -a a/trip b");
    setRecordAge(Duration.ofMinutes(4));
    putValue("a/trip", Fields.HIDDEN, Body.ofText("true"));
    setRecordAge(Duration.ZERO);
    runAndScan(isCopiedLater ? "cp -a a/trip b" : "true");
    laptop.volumes.removeVolume("a");
    scanAndHash(laptop);

    assertThat(getComponent("b/trip").isAnnotated()).isEqualTo(isCopiedLater);
  }

  @Test
  void removalOnDeletedDuplicateLeavesTheValueOfTheKeptFile() throws Exception {
    runAndScan("cp -p a/trip/photo a");
    addTag(laptop, "a/trip/photo", "kept");
    setRecordAge(Duration.ZERO);
    addTag(laptop, "a/photo", "kept");
    putValue("a/photo", "tag:kept", AnnotationWriter.REMOVAL);
    addTag(laptop, "a/photo", "duplicate");
    runAndScan("true", "rm a/photo");

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("a/trip/photo");
  }

  @Test
  void detachedFileTakesOnlyItsOwnTagToAnotherVolume() throws Exception {
    runAndScan("cp -p a/trip/photo a");
    addTag(laptop, "a/photo", "rejected");
    runAndScan("true", "rm a/photo");
    setRecordAge(Duration.ofMinutes(4));
    detachEntry("a/trip/photo");
    addTag(laptop, "a/trip/photo", "own");
    setRecordAge(Duration.ZERO);
    runAndScan("cp -p a/trip/photo b", "rm a/trip/photo");

    assertThat(laptop.listTags(getId(laptop, "b/photo"))).containsExactly("own");
  }

  @Test
  void historyOfClearedNoteFollowsAMove() throws Exception {
    putValue("a/trip/photo", Fields.NOTE, Body.ofText("signed"));
    putValue("a/trip/photo", Fields.NOTE, AnnotationWriter.REMOVAL);
    var expected = getComponent("a/trip/photo").readAnnotations();
    runAndScan("cp -p a/trip/photo b; rm a/trip/photo");

    assertThat(getComponent("b/photo").readAnnotations()).isEqualTo(expected);
  }

  @Test
  void manyMovedFilesOfOneNameAndSizeKeepTheirOwnTags() throws Exception {
    runAndScan(
        "for n in $(seq 10 29); do mkdir -p a/$n/video; echo $n > a/$n/video/title; touch -d 2019-07-$n a/$n/video/title; done");
    for (int index = 10; index < 30; index++) {
      addTag(laptop, "a/" + index + "/video/title", "film" + index);
    }
    runAndScan("cp -a a/?? b; rm -r a/??");

    for (int index = 10; index < 30; index++) {
      assertThat(listTaggedPaths(laptop, "film" + index))
          .containsExactly("b/" + index + "/video/title");
    }
  }

  @Test
  void dismissedDuplicateDoesNotDisplaceAMovedFile() throws Exception {
    runAndScan("cp -p a/trip/photo a");
    addTag(laptop, "a/photo", "old");
    putValue("a/photo", "tag:old", AnnotationWriter.REMOVAL);
    addTag(laptop, "a/trip/photo", "kept");
    runAndScan("rm a/photo", "cp -p a/trip/photo b; rm a/trip/photo");

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("b/photo");
  }

  @Test
  void tagFollowsSwapOfEqualMetadataWithoutBirthTimes() throws Exception {
    laptop.fileSystems = TestFileSystems::openWithoutBirthTimes;
    runScript("mkdir -p c/x c/y; echo one > c/x/f; echo two > c/y/f; touch -r c/x/f c/y/f");
    addVolumes(laptop, "c");
    addTag(laptop, "c/x/f", "kept");
    runAndScan("true", "cd c; mv x/f t; mv y/f x; mv t y/f");

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("c/y/f");
    assertThat(listPaths(laptop)).containsKey("c/x/f");
  }

  @ParameterizedTest
  @ValueSource(strings = {"trip/photo", "trip"})
  void removalOnDeletedDuplicateLeavesTheValueOfAMovedEntry(String path) throws Exception {
    runAndScan("mkdir a/old; cp -a a/trip a/old");
    addTag(laptop, "a/" + path, "kept");
    addTag(laptop, "a/old/" + path, "kept");
    scanAndHash(laptop);
    setRecordAge(Duration.ZERO);
    putValue("a/old/" + path, "tag:kept", AnnotationWriter.REMOVAL);
    runAndScan("rm -r a/old", "cp -a a/trip b", "rm -r a/trip");

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("b/" + path);
  }

  @Test
  void removalOnMissingDuplicateLeavesTheValueOfAMovedFile() throws Exception {
    runAndScan("cp -p a/trip/photo a");
    addTag(laptop, "a/trip/photo", "kept");
    setRecordAge(Duration.ZERO);
    addTag(laptop, "a/photo", "kept");
    putValue("a/photo", "tag:kept", AnnotationWriter.REMOVAL);
    addTag(laptop, "a/photo", "duplicate");
    runAndScan("true", "rm a/photo", "mkdir b/new; cp -p a/trip/photo b/new", "rm a/trip/photo");

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("b/new/photo");
  }

  @Test
  void removalOnMissingDuplicateLeavesTheValueOfAMovedDirectory() throws Exception {
    runAndScan("mkdir a/old; cp -a a/trip a/old");
    addTag(laptop, "a/trip", "kept");
    setRecordAge(Duration.ZERO);
    addTag(laptop, "a/old/trip", "kept");
    putValue("a/old/trip", "tag:kept", AnnotationWriter.REMOVAL);
    addTag(laptop, "a/old/trip", "duplicate");
    runAndScan("true", "rm -r a/old", "cp -a a/trip b", "rm -r a/trip");

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("b/trip");
  }

  @Test
  void fileWithARemovalMatchesItsRestoredCopyThatHasTheValue() throws Exception {
    setRecordAge(Duration.ZERO);
    addTag(laptop, "a/trip/photo", "kept");
    addTag(laptop, "a/trip/photo", "removed");
    putValue("a/trip/photo", "tag:removed", AnnotationWriter.REMOVAL);
    runAndScan("true", "mv a/trip/photo outside");
    runScript("cp -p outside b/photo");
    laptop.volumes.setDigestRequester(_ -> {});
    laptop.volumes.rescanAll();
    setRecordAge(Duration.ofMinutes(1));
    addTag(laptop, "b/photo", "removed");
    scanAndHash(laptop);

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("b/photo");
  }

  @Test
  void duplicateWithARemovalFollowsItsOwnMoveThatIsScannedLate() throws Exception {
    runAndScan("cp -p a/trip/photo a");
    addTag(laptop, "a/trip/photo", "kept");
    setRecordAge(Duration.ZERO);
    addTag(laptop, "a/photo", "kept");
    putValue("a/photo", "tag:kept", AnnotationWriter.REMOVAL);
    addTag(laptop, "a/photo", "duplicate");
    runAndScan("mkdir c; cp -p a/photo c", "rm a/photo");
    addVolumes(laptop, "c");
    scanAndHash(laptop);

    assertThat(listTaggedPaths(laptop, "duplicate")).containsExactly("c/photo");
    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("a/trip/photo");
  }

  @Test
  void hiddenFlagThatIsWrittenAfterAMoveFollowsIt() throws Exception {
    Id id = getId(laptop, "a/trip");
    TestDevice nas = createSyncedDevice("nas");
    runAndScan("cp -a a/trip b; rm -r a/trip");
    setRecordAge(Duration.ZERO);
    nas.replica.write(transaction -> {
      new AnnotationWriter(transaction, id).putValue(Fields.HIDDEN, Body.ofText("true"));
      return id;
    });
    laptop.receiveFrom(nas);
    scanAndHash(laptop);

    assertThat(getComponent("b/trip").isAnnotated()).isTrue();
  }

  @Test
  void detachedBackupDoesNotBlockALateMove() throws Exception {
    addTag(laptop, "a/trip/photo", "kept");
    runAndScan("cp -a a/trip b", "mv a/trip/photo outside", "mv outside a/trip/photo");
    detachEntry("b/trip/photo");
    setRecordAge(Duration.ofMinutes(4));
    runAndScan("mv a/trip/photo outside");
    setRecordAge(Duration.ofMinutes(-7));
    runAndScan("cp -p outside b/photo");

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("b/photo");
  }

  @Test
  void detachedBackupThatMovesGetsNothingFromTheDeletedOriginal() throws Exception {
    addTag(laptop, "a/trip/photo", "kept");
    runAndScan("cp -a a/trip b", "mv a/trip/photo outside", "mv outside a/trip/photo");
    detachEntry("b/trip/photo");
    setRecordAge(Duration.ZERO);
    runAndScan("rm a/trip/photo", "cp -p b/trip/photo a", "rm b/trip/photo");

    assertThat(listTaggedPaths(laptop, "kept")).isEmpty();
  }

  @Test
  void fileThatIsRestoredFromADetachedBackupKeepsItsTagWhenTheBackupIsDeletedLater()
      throws Exception {
    addTag(laptop, "a/trip/photo", "kept");
    runAndScan("cp -a a/trip b", "mv a/trip/photo outside", "mv outside a/trip/photo");
    detachEntry("b/trip/photo");
    setRecordAge(Duration.ZERO);
    runAndScan("rm a/trip/photo", "cp -p b/trip/photo a");
    setRecordAge(Duration.ofHours(-1));
    runAndScan("echo edited >> a/photo", "rm b/trip/photo");

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("a/photo");
  }

  @Test
  void copiesOfAMovedFileKeepItsTagWhenADetachedBackupIsDeleted() throws Exception {
    addTag(laptop, "a/trip/photo", "kept");
    runAndScan("cp -a a/trip b", "mv a/trip/photo outside", "mv outside a/trip/photo");
    detachEntry("b/trip/photo");
    setRecordAge(Duration.ZERO);
    runAndScan("cp -p a/trip/photo b; rm a/trip/photo", "cp -p b/photo a", "rm b/trip/photo");

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("a/photo", "b/photo");
  }

  @Test
  void detachedPredecessorDoesNotBlockAMoveAfterTheClockWasSetBack() throws Exception {
    addTag(laptop, "a/trip/photo", "earlier");
    setRecordAge(Duration.ofHours(-1));
    runAndScan("true", "cp -p a/trip/photo b; rm a/trip/photo");
    detachEntry("b/photo");
    addTag(laptop, "b/photo", "kept");
    runAndScan("true", "cp -p b/photo a; rm b/photo");

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("a/photo");
  }

  @Test
  void copiesThatWereDetachedInTurnStayDetachedFromEachOther() throws Exception {
    runAndScan("cp -p a/trip/photo a; cp -p a/trip/photo b");
    addTag(laptop, "a/trip/photo", "shared");
    runAndScan("true", "rm a/trip/photo");
    detachEntry("a/photo");
    detachEntry("b/photo");
    addTag(laptop, "a/photo", "own");
    setRecordAge(Duration.ZERO);
    runAndScan("true", "rm a/photo");

    assertThat(listTaggedPaths(laptop, "own")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"rm a/photo", "cp -p a/photo b/trip; rm a/photo"})
  void untouchedFileKeepsItsTagWhenACopyThatWasDetachedFromItLeaves(String script)
      throws Exception {
    runAndScan("cp -a a/trip b; cp -p a/trip/photo a; cp -p a/trip/photo b");
    addTag(laptop, "a/trip/photo", "kept");
    Id original = getId(laptop, "a/trip/photo");
    Id backup = getId(laptop, "b/trip/photo");
    // An earlier rejection makes the next edges of the original provisional.
    laptop.replica.write(transaction -> {
      Edges.rejectEdge(transaction, original, backup);
      return original;
    });
    runAndScan("rm b/trip/photo", "rm a/trip/photo");
    detachEntry("a/photo");
    setRecordAge(Duration.ZERO);
    runAndScan(script);

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("b/photo");
  }

  @Test
  void slowMoveOfADetachedFileCountsAsACopyOfTheOther() throws Exception {
    runAndScan("cp -a a/trip b; cp -p a/trip/photo a; cp -p a/trip/photo b");
    addTag(laptop, "a/trip/photo", "shared");
    runAndScan("true", "rm a/trip/photo");
    detachEntry("a/photo");
    addTag(laptop, "a/photo", "own");
    setRecordAge(Duration.ZERO);
    runAndScan("rm b/photo", "mkdir b/new; cp -p a/photo b/new", "rm a/photo");

    var tags = laptop.listTags(getId(laptop, "b/new/photo"));
    assertThat(tags).containsExactly("shared");
    assertThat(listTaggedPaths(laptop, "own")).isEmpty();
  }

  /** Either copy may have moved, unless the name of the target's directory tells. */
  @ParameterizedTest
  @CsvSource({"photo, archive, ''", "photo, moved, b/moved/photo", "day, archive, ''"})
  void moveAndDeletionBetweenTwoScansKeepDetachedCopiesApart(
      String name, String directory, String expectedPath) throws Exception {
    moveAndDeleteDetachedCopies(name, directory);

    assertThat(listTaggedPaths(laptop, "deleted")).isEmpty();
    assertThat(String.join(",", listTaggedPaths(laptop, "moved"))).isEqualTo(expectedPath);
  }

  @Test
  void detachedCopiesOfWhichEitherMayHaveMovedAreBothMissing() throws Exception {
    moveAndDeleteDetachedCopies("photo", "archive");

    var paths = listTaggedPaths(laptop, "moved");
    assertThat(paths).isEmpty();
    assertThat(listTaggedPaths(laptop, "deleted")).isEmpty();
    assertThat(listSuggestedPaths(laptop)).containsExactly("b/archive/photo", "b/archive/photo");
  }

  /** Moves a/moved to {@code directory} in b, and deletes the detached copy of {@code name}. */
  private void moveAndDeleteDetachedCopies(String name, String directory) throws Exception {
    runAndScan(
        "cd a; mkdir deleted moved trip/day; seq 99 > trip/day/file;"
            + " cp -a trip/%1$s deleted; cp -a trip/%1$s moved".formatted(name));
    for (String tag : List.of("deleted", "moved")) {
      addTag(laptop, "a/" + tag + "/" + name, tag);
    }
    Id deleted = getId(laptop, "a/deleted/" + name);
    Id moved = getId(laptop, "a/moved/" + name);
    laptop.replica.write(transaction -> {
      Edges.rejectEdge(transaction, deleted, moved);
      return moved;
    });
    // Both deletions are recorded before the target, so that one round matches both sources.
    runAndScan(
        "rm -r a/trip",
        "cp -a a/moved staging; rm -r a/moved a/deleted",
        "mv staging b/" + directory);
  }

  @Test
  void fileThatWasSwappedWithAnIgnoredCopyGetsNothingFromItsOriginal() throws Exception {
    swapWithIgnoredCopy("echo unrelated > b/file");

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("b/file");
  }

  @Test
  void fileThatWasSwappedWithAnIgnoredCopyOfEqualSizeGetsNothingFromItsOriginal() throws Exception {
    swapWithIgnoredCopy("truncate -r a/trip/photo b/file; touch -d 2020-01-01 b/file");

    var paths = listTaggedPaths(laptop, "kept");
    assertThat(paths).containsExactly("b/file");
  }

  /** Swaps b/file, which {@code creationScript} writes, with an ignored copy of a tagged file. */
  private void swapWithIgnoredCopy(String creationScript) throws Exception {
    runAndScan(
        "echo ignored/ > b/.hometreeignore; mkdir b/ignored; %s; cp -p a/trip/photo b/ignored"
            .formatted(creationScript));
    addTag(laptop, "a/trip/photo", "kept");
    setRecordAge(Duration.ZERO);
    runAndScan(
        "cd b; mv file temporary; mv ignored/photo file; mv temporary ignored/other",
        "rm a/trip/photo",
        "rm b/.hometreeignore",
        "sleep 0.6");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "cp -a b/trip c; rm -r b/trip",
        "mkdir c/trip; cp -a b/trip/day c/trip|cp -a b/trip/new* c/trip|rm -r b/trip"
      })
  void subdirectoryIntoWhichFilesWereSortedGetsNothingInASecondMove(String scripts)
      throws Exception {
    addVolumes(laptop, "c");
    addTag(laptop, "a/trip", "kept");
    runAndScan(
        "true",
        "cp -a a/trip b; rm -r a/trip",
        "cd b/trip; mkdir day; mv photo second day; for i in 1 2 3; do seq 1$i > new$i; done");
    runAndScan(scripts.split("\\|", -1));

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("c/trip");
  }

  private void detachEntry(String path) {
    Id id = getId(laptop, path);
    laptop.replica.write(transaction -> {
      new Detachment(transaction.getSnapshot(), id).writeTo(transaction, Map.of(), null);
      return id;
    });
  }

  private void putValue(String path, String field, Body body) {
    Id id = getId(laptop, path);
    laptop.replica.write(transaction -> {
      new AnnotationWriter(transaction, id).putValue(field, body);
      return id;
    });
  }

  private Component getComponent(String path) {
    return Component.of(laptop.replica.getSnapshot(), getId(laptop, path));
  }
}
