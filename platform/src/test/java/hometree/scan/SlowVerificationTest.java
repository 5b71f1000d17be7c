package hometree.scan;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.tree.copies.Fingerprint;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two swapped files of equal size and mtime that a reinstalled device verifies an hour apart. */
class SlowVerificationTest extends IdentityTestBase {
  @Test
  void swapOfHashedFilesIsFollowed() throws Exception {
    assertThat(listTaggedPathsAfterSwap(6)).contains("a/second").doesNotContain("a/duplicate");
  }

  @Test
  void swapWithASampledFileIsFollowed() throws Exception {
    List<String> paths = listTaggedPathsAfterSwap(Fingerprint.MAX_UNSAMPLED_BYTES + 1);

    assertThat(paths).doesNotContain("a/duplicate");
    assertThat(paths).contains("a/second");
  }

  private List<String> listTaggedPathsAfterSwap(long sizeBytes) throws Exception {
    runScript("mkdir a; cd a; echo coast > first; echo hotel > second");
    runScript(
        "cd a; truncate -s " + sizeBytes + " *; touch -r first second; cp -p first duplicate");
    addVolumes(laptop, "a");
    addTag(laptop, "a/first", "kept");
    scanAndHash(laptop);
    laptop.close();
    runScript("cd a; cp -p first x; cp -p second y; mv x second; mv y first");
    TestDevice reinstalled = createSyncedDevice("reinstalled");
    addVolumes(reinstalled, "a");
    setRecordAge(Duration.ofHours(-1));
    reinstalled.clockOffset = Duration.ofHours(1);
    scanAndHash(reinstalled);
    return listTaggedPaths(reinstalled, "kept");
  }
}
