package hometree.scan;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.platform.disk.TestFileSystems;
import hometree.store.KeyValueStore;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An undetected rollback loses a deletion on a read-only volume, and the path is then reused. */
class ReusedPathTest extends IdentityTestBase {
  @ParameterizedTest
  @CsvSource({"true, PT1M", "false, P1D"})
  void laterFileIsOnlySuggestedAfterTheFirstSync(boolean hasBirthTimes, Duration vacancy)
      throws Exception {
    if (!hasBirthTimes) {
      laptop.fileSystems = TestFileSystems::openWithoutBirthTimes;
    }
    laptop.faults.isReadOnly = true;
    setRecordAge(Duration.ofDays(30));
    runScript("mkdir a; echo beach > a/photo; echo kept > a/other");
    addVolumes(laptop, "a");
    addTag(laptop, "a/photo", "beach");
    scanAndHash(laptop);
    TestDevice nas = createSyncedDevice("nas");
    KeyValueStore backup = laptop.copyStore();
    setRecordAge(vacancy);
    runAndScan("rm a/photo");
    laptop.close();
    nas.receiveFrom(laptop);
    setRecordAge(Duration.ZERO);
    runScript("echo unrelated > a/photo");
    laptop.startFrom(backup);
    scanAndHash(laptop);
    assertThat(listTaggedPaths(laptop, "beach")).containsExactly("a/photo");

    laptop.receiveFrom(nas);
    laptop.volumes.acceptVolume("a");
    scanAndHash(laptop);

    assertThat(listTaggedPaths(laptop, "beach")).isEmpty();
    assertThat(listSuggestedPaths(laptop)).containsExactly("a/photo");
  }
}
