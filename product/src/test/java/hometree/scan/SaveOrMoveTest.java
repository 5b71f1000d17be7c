package hometree.scan;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.Id;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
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
    "mv first rotated; echo new > first, rotated, second",
    "mv second third; mv first second; echo new > first, second, third",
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
}
