package hometree.scan;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A directory that is annotated, filled and moved before a scan has recorded any of its files. */
class UnsampledDirectoryTest extends IdentityTestBase {
  @BeforeEach
  void tagEmptyDirectory() throws Exception {
    runScript("mkdir -p b/old/trip");
    addVolumes(laptop, "a", "b");
    runScript("mkdir -p a/inbox/trip");
    laptop.rescan();
    addTag(laptop, "a/inbox/trip", "kept");
    scanAndHash(laptop);
    runScript("echo beach > a/inbox/trip/photo");
  }

  @ParameterizedTest
  @CsvSource({
    "cp -r a/inbox/trip b, b/trip",
    "cp -r a/inbox b/renamed, b/renamed/trip",
    "mkdir -p b/first/trip b/second/trip, ''",
    "mkdir b/unrelated, ''"
  })
  void onlyNewDirectoryWithItsNameMatches(String script, String expectedPaths) throws Exception {
    runScript(script + "; rm -r a/inbox");
    scanAndHash(laptop);

    assertThat(String.join(" ", listTaggedPaths(laptop, "kept"))).isEqualTo(expectedPaths);
  }

  @Test
  void moveToAnotherDeviceMatches() throws Exception {
    TestDevice desktop = createDevice("desktop");
    desktop.receiveFrom(laptop);
    addVolumes(desktop, "c");
    runScript("cp -r a/inbox/trip c; rm -r a/inbox");
    scanAndHash(laptop);
    desktop.receiveFrom(laptop);
    scanAndHash(desktop);

    assertThat(listTaggedPaths(desktop, "kept")).containsExactly("c/trip");
  }

  @Test
  void volumeAddedAgainMuchLaterMatchesByMtime() throws Exception {
    runScript("mkdir b/empty");
    laptop.rescan();
    addTag(laptop, "b/empty", "late");
    laptop.volumes.removeVolume("b");
    runScript("cp -a b copy; rm -r b copy/.hometree; mv copy b");
    laptop.clockOffset = Duration.ofHours(1);
    setRecordAge(Duration.ofHours(-1));
    addVolumes(laptop, "b");
    scanAndHash(laptop);

    assertThat(listTaggedPaths(laptop, "late")).containsExactly("b/empty");
  }

  @Test
  void directoryCreatedAfterTheRecordedDeletionIsOnlySuggested() throws Exception {
    runAndScan("rm -r a/inbox b/old", "sleep 0.05; mkdir b/trip");

    assertThat(listTaggedPaths(laptop, "kept")).isEmpty();
    assertThat(listSuggestedPaths(laptop)).containsExactly("b/trip");
  }

  @Test
  void directoryCreatedMuchLaterDoesNotMatch() throws Exception {
    runScript("rm -r a/inbox");
    scanAndHash(laptop);
    laptop.clockOffset = Duration.ofHours(1);
    setRecordAge(Duration.ofHours(-1));
    runScript("mkdir b/trip");
    scanAndHash(laptop);

    assertThat(listTaggedPaths(laptop, "kept")).isEmpty();
  }
}
