package hometree.scan;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.Id;
import hometree.tree.identity.Component;
import hometree.tree.identity.PinnedDirectories;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The moves of a directory that has a pin and no annotation. */
class PinnedDirectoryTest extends IdentityTestBase {
  @ParameterizedTest
  @CsvSource({
    "true, cp -r a/Trip b; rm -r a/Trip, 2",
    "cp -r a/Trip b; rm -r a/Trip, true, 2",
    "true, cp -a a/Trip b, 1",
    "true, rm -r a/Trip; mkdir b/Trip; echo unrelated > b/Trip/other, 1"
  })
  void idFollowsOnlyAMove(
      String scriptBeforeMarker, String scriptAfterMarker, int expectedMemberCount)
      throws Exception {
    runScript("mkdir -p a/Trip; echo beach > a/Trip/beach; echo kept > a/kept");
    addVolumes(laptop, "a", "b");
    Id directory = laptop.findEntry("Trip").key().subject();

    runAndScan("true", scriptBeforeMarker);
    laptop.replica.write(transaction -> PinnedDirectories.writeMarker(transaction, directory));
    runAndScan("true", scriptAfterMarker);

    List<Id> members = Component.of(laptop.replica.getSnapshot(), directory).listMembers();
    assertThat(members).hasSize(expectedMemberCount);
  }

  @ParameterizedTest
  @CsvSource({
    "cp -r a/Trip b; rm -r a/Trip, 2",
    "rm -r a/Trip; mkdir b/Trip; echo unrelated > b/Trip/other, 1"
  })
  void pinThatArrivesAfterTheDeletionFollowsOnlyAMove(String script, int expectedMemberCount)
      throws Exception {
    runScript("mkdir -p a/Trip; echo beach > a/Trip/beach; echo kept > a/kept");
    addVolumes(laptop, "a", "b");
    Id directory = laptop.findEntry("Trip").key().subject();
    TestDevice tablet = createSyncedDevice("tablet");

    tablet.replica.write(transaction -> PinnedDirectories.writeMarker(transaction, directory));
    runAndScan("true", script);
    laptop.syncWith(tablet);
    runAndScan("true", "true");

    List<Id> members = Component.of(laptop.replica.getSnapshot(), directory).listMembers();
    assertThat(members).hasSize(expectedMemberCount);
  }

  @Test
  void pinOfAnEmptyDirectoryPassesToANewNamesake() throws Exception {
    runScript("mkdir -p a/Trip; echo kept > a/kept");
    addVolumes(laptop, "a", "b");
    Id directory = laptop.findEntry("Trip").key().subject();
    laptop.replica.write(transaction -> PinnedDirectories.writeMarker(transaction, directory));

    runAndScan("true", "rmdir a/Trip; mkdir b/Trip; echo unrelated > b/Trip/other");

    List<Id> members = Component.of(laptop.replica.getSnapshot(), directory).listMembers();
    assertThat(members).containsExactlyInAnyOrder(directory, getId(laptop, "b/Trip"));
  }
}
