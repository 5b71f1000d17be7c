package hometree.scan;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A subdirectory that has copies of the sampled files of its annotated parent. */
class SubdirectoryCopiesTest extends IdentityTestBase {
  @BeforeEach
  void attachVolumes() throws Exception {
    setRecordAge(Duration.ofDays(30));
    runScript(
        """
        mkdir -p a/trip b c; echo beach > a/trip/photo; echo hotel room > a/trip/second
        touch -d '2019-07-01 12:00:01.234' a/trip/*
        """);
    addVolumes(laptop, "a", "b", "c");
    addTag(laptop, "a/trip", "directory");
    scanAndHash(laptop);
    setRecordAge(Duration.ofDays(2));
  }

  @Test
  void subdirectoryGetsNoTagWhenABackupIsDeleted() throws Exception {
    runAndScan("cp -a a/trip b; cp -a a/trip c; rm -r a/trip");
    assertThat(listTaggedPaths(laptop, "directory")).containsExactly("b/trip", "c/trip");
    setRecordAge(Duration.ZERO);
    runAndScan("cd b/trip; mkdir print; cp -p photo second print", "rm -r c/trip");

    assertThat(listTaggedPaths(laptop, "directory")).containsExactly("b/trip");
  }

  @Test
  void subdirectoryGetsNoTagWhenItsParentMovesBack() throws Exception {
    runAndScan("cp -a a/trip b; rm -r a/trip", "cd b/trip; mkdir print; cp -p photo second print");
    setRecordAge(Duration.ZERO);
    runAndScan("cp -a b/trip a; rm -r b/trip");

    assertThat(listTaggedPaths(laptop, "directory")).containsExactly("a/trip");
  }

  @Test
  void directoryIsFollowedBelowUnrelatedFilesThatResembleItsFormerOnes() throws Exception {
    runAndScan("cp -a a/trip b; rm -r a/trip; touch a/other", "mv b/trip/second b");
    setRecordAge(Duration.ZERO);
    runAndScan(
        "mkdir a/parent; echo dunes > a/parent/photo; echo hotel hall > a/parent/second",
        "mv b/trip/photo b/trip/renamed",
        "cp -a b/trip a/parent/target; rm -r b/trip");

    assertThat(listTaggedPaths(laptop, "directory")).containsExactly("a/parent/target");
  }

  @Test
  void directoryIsFollowedIntoItsNewBackup() throws Exception {
    setRecordAge(Duration.ZERO);
    runAndScan("cp -a a/trip b; cp -a a/trip b/trip/renamed; rm -r a/trip");

    assertThat(listTaggedPaths(laptop, "directory")).containsExactly("b/trip", "b/trip/renamed");
  }

  @Test
  void subdirectoryGetsNoTagWhenItsParentFirstMoves() throws Exception {
    runAndScan("cd a/trip; mkdir print; cp -p photo second print");
    setRecordAge(Duration.ZERO);
    runAndScan("cp -a a/trip b; rm -r a/trip");

    assertThat(listTaggedPaths(laptop, "directory")).containsExactly("b/trip");
  }

  @Test
  void directoryIsFollowedBelowCopiesOfItsFormerFiles() throws Exception {
    runAndScan("cp -a a/trip b; rm -r a/trip; touch a/other");
    setRecordAge(Duration.ZERO);
    runAndScan(
        "mkdir a/parent; cp -p b/trip/* a/parent",
        "cd b/trip; mv photo renamed; mv second other",
        "cp -a b/trip a/parent/target; rm -r b/trip");

    assertThat(listTaggedPaths(laptop, "directory")).containsExactly("a/parent/target");
  }
}
