package hometree.scan;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A tagged file is overwritten in place and renamed, and later restored from a backup. */
class RestoredContentTest extends IdentityTestBase {
  @BeforeEach
  void encryptTaggedFile() throws Exception {
    setRecordAge(Duration.ofDays(30));
    runScript(
        "mkdir -p a/trip; echo beach > a/trip/photo; touch -d 2019-07-01 a/trip/photo; cp -p a/trip/photo backup");
    addVolumes(laptop, "a");
    addTag(laptop, "a/trip/photo", "kept");
    runAndScan("true", "cd a/trip; echo ciphertext > photo; mv photo photo.locked");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "rm a/trip/photo.locked|cp -p backup a/trip/photo",
        "rm a/trip/photo.locked|cp backup a/trip/photo",
        "rm -r a/trip|mkdir a/trip; cp -p backup a/trip/photo",
        "cp -p backup a/trip/photo|rm a/trip/photo.locked"
      })
  void restoredFileGetsItsTagBack(String scripts) throws Exception {
    int ageDays = 2;
    for (String script : scripts.split("\\|", -1)) {
      setRecordAge(Duration.ofDays(--ageDays));
      runAndScan(script);
    }

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("a/trip/photo");
  }

  @Test
  void fileIsRestoredIntoItsRenamedDirectoryAfterManyRewrites() throws Exception {
    for (int count = 0; count < 8; count++) {
      runAndScan("echo again >> a/trip/photo.locked");
    }
    runAndScan("mv a/trip a/renamed", "rm a/renamed/photo.locked");
    setRecordAge(Duration.ZERO);
    runAndScan("cp -p backup a/renamed/photo");

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("a/renamed/photo");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"echo dunes > a/trip/photo; touch -r backup a/trip/photo", "cp -p backup a/photo"})
  void otherContentOrAnotherPathGetsNoTag(String script) throws Exception {
    runAndScan("rm a/trip/photo.locked");
    setRecordAge(Duration.ZERO);
    runAndScan(script);

    assertThat(listTaggedPaths(laptop, "kept")).isEmpty();
  }
}
