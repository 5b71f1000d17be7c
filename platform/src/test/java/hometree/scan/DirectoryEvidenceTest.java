package hometree.scan;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.Id;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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
  @ValueSource(ints = {1, 4, 12})
  void laterNamesakeWithFilesOfAFixedSizeDoesNotMatch(int fileCount) throws Exception {
    attachTaggedDirectory(fileCount);
    runAndScan(
        "rm -r a/scans",
        "mkdir b/scans; cd b/scans; for i in $(seq 30); do echo new > $i; done; touch -d '1 min' *");

    assertThat(listTaggedPaths(laptop, "kept")).isEmpty();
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

  private void attachTaggedDirectory(int fileCount) throws Exception {
    runScript(
        "mkdir -p a/scans; cd a/scans; for i in $(seq %d); do echo old > $i; done; touch -d 2019-07-01 *"
            .formatted(fileCount));
    addVolumes(laptop, "a", "b");
    addTag(laptop, "a/scans", "kept");
    scanAndHash(laptop);
  }
}
