package hometree.scan;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Later changes remove or outdate the evidence for a match before it is examined. */
class ExpiredEvidenceTest extends IdentityTestBase {
  /** The other file of the swap has left the directory again. */
  @Test
  void newFileGetsNoTagOfOneThatWasSwappedIntoASubdirectory() throws Exception {
    runScript("mkdir -p a/d; echo beach > a/photo; echo hotel room > a/d/photo");
    addVolumes(laptop, "a");
    TestDevice nas = createSyncedDevice("nas");
    addTag(nas, "a/photo", "kept");
    runAndScan(
        "cd a; mv photo x; mv d/photo photo; mv x d/photo",
        "mv a/photo a/first; echo unrelated > a/photo",
        "mkdir a/other; mv a/first a/other");
    laptop.receiveFrom(nas);
    scanAndHash(laptop);

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("a/d/photo");
  }

  /** Later revisions remove the path from the history of the copy, which had taken it first. */
  @Test
  void laterHolderOfAPathGetsNoTagOnceTheFirstIsDeleted() throws Exception {
    runScript("mkdir -p a/trip; echo beach > a/trip/photo");
    addVolumes(laptop, "a");
    addTag(laptop, "a/trip/photo", "kept");
    runAndScan("cp -a a/trip a/copy", "rm -r a/trip", "mv a/copy a/trip");
    runAndScan("cd a/trip; mv photo rotated; echo unrelated > photo");
    for (int index = 0; index < 5; index++) {
      runAndScan("echo line >> a/trip/rotated");
    }
    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("a/trip/rotated");

    runAndScan("rm a/trip/rotated");

    assertThat(listTaggedPaths(laptop, "kept")).isEmpty();
  }

  /** The copy of the other file that shares the tag is not the target of a move. */
  @Test
  void copyThatIsRewrittenBeforeItIsHashedKeepsASharedTag() throws Exception {
    runScript("mkdir -p a/trip; echo beach > a/trip/log");
    addVolumes(laptop, "a");
    addTag(laptop, "a/trip/log", "kept");
    runAndScan("true", "cd a/trip; mv log log.1; echo new version > log");
    runAndScan(
        "cd a; cp -a trip copy; echo hotel > copy/log.1; touch -r trip/log.1 copy/log.1",
        "rm -r a/trip",
        "mv a/copy a/trip");

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("a/trip/log", "a/trip/log.1");
  }

  /** The directory is deleted before its sample is updated. */
  @Test
  void recentDirectoryGetsNoTagFromTheFormerDirectoryOfItsOnlyFile() throws Exception {
    runScript("mkdir -p a/trip b/other; echo beach > a/trip/photo; touch a/other");
    addVolumes(laptop, "a", "b");
    addTag(laptop, "a/trip", "deleted");
    runAndScan("true", "mv a/trip/photo a; rmdir a/trip", "cp -p a/photo b/other; rm a/photo");

    assertThat(listTaggedPaths(laptop, "deleted")).isEmpty();
  }

  @Test
  void recentDirectoryGetsNoTagFromOneWhoseReplacementWasEmptiedAndDeleted() throws Exception {
    runScript("mkdir -p a/trip b/other; echo beach > a/trip/photo; touch a/other");
    addVolumes(laptop, "a", "b");
    addTag(laptop, "a/trip", "deleted");
    runAndScan("cp -a a/trip a/copy", "mv a/copy/photo a; rm -r a/trip; mv a/copy a/trip");
    assertThat(listTaggedPaths(laptop, "deleted")).containsExactly("a/trip");
    runAndScan("rmdir a/trip", "cp -p a/photo b/other; rm a/photo");

    assertThat(listTaggedPaths(laptop, "deleted")).isEmpty();
  }

  /** The second copy takes the path over 10 s after the original has left it. */
  @Test
  void emptiedDirectoryThatIsReplacedTwiceBeforeItIsMatchedKeepsItsTag() throws Exception {
    setRecordAge(Duration.ofMinutes(1));
    laptop.faults.reportsWatched = true;
    runScript("mkdir -p a/trip; echo beach > a/trip/photo");
    addVolumes(laptop, "a");
    TestDevice nas = createSyncedDevice("nas");
    addTag(nas, "a/trip", "kept");
    runAndScan("mv a/trip/photo a", "mkdir a/copy", "rmdir a/trip", "mv a/copy a/trip");
    runAndScan("mkdir a/copy", "rmdir a/trip");
    setRecordAge(Duration.ZERO);
    runAndScan("mv a/copy a/trip");
    laptop.receiveFrom(nas);
    scanAndHash(laptop);

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("a/trip");
  }
}
