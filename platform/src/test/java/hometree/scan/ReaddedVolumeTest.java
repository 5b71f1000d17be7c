package hometree.scan;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.tree.MissingQuery;
import hometree.tree.identity.Component;
import hometree.tree.service.Tree;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** In a volume that is added again, the record with a file's inode competes with other sources. */
class ReaddedVolumeTest extends IdentityTestBase {
  @Test
  void hardLinkWithoutARecordedInodeKeepsItsTag() throws Exception {
    runScript("mkdir -p a/trip; echo beach > a/trip/photo; ln a/trip/photo a/link");
    addVolumes(laptop, "a");
    addTag(laptop, "a/link", "link");
    scanAndHash(laptop);
    TestDevice nas = createSyncedDevice("nas");
    addTag(nas, "a/trip/photo", "late");
    addVolumeAgain("a");
    laptop.receiveFrom(nas);
    scanAndHash(laptop);

    assertThat(listTaggedPaths(laptop, "late")).contains("a/trip/photo");
    assertThat(listTaggedPaths(laptop, "link")).contains("a/link");
  }

  /** Under an unmeasured clock skew, the target of the move has the records of an old duplicate. */
  @Test
  void annotatedTargetOfAMoveGetsTheTagDespiteClockSkew() throws Exception {
    setRecordAge(Duration.ofDays(1));
    runScript("mkdir -p a/x b/y; echo beach > a/x/photo");
    TestDevice nas = createSyncedDevice("nas");
    addVolumes(nas, "a");
    addTag(nas, "a/x/photo", "moved");
    scanAndHash(nas);
    setRecordAge(Duration.ZERO);
    runScript("cp -p a/x/photo b/y; rm a/x/photo");
    scanAndHash(nas);
    setRecordAge(Duration.ofHours(2));
    addVolumes(laptop, "b");
    addTag(laptop, "b/y/photo", "target");
    scanAndHash(laptop);
    setRecordAge(Duration.ZERO);
    addVolumeAgain("b");
    laptop.receiveFrom(nas);
    scanAndHash(laptop);

    assertThat(listTaggedPaths(laptop, "target")).containsExactly("b/y/photo");
    assertThat(listTaggedPaths(laptop, "moved")).containsExactly("b/y/photo");
  }

  @Test
  void tagThatLostToADismissalFollowsADirectoryThatMovedMeanwhile() throws Exception {
    setRecordAge(Duration.ofMinutes(2));
    runScript("mkdir -p a/trip b/all; touch a/other; echo beach > a/trip/photo");
    runScript("cp -p a/trip/photo b/all; echo dunes > b/all/1; echo hotel > b/all/2");
    addVolumes(laptop, "a", "b");
    addTag(laptop, "a/trip", "late");
    addTag(laptop, "b/all", "late");
    scanAndHash(laptop);
    Id original = getId(laptop, "a/trip");
    TestDevice nas = createSyncedDevice("nas");
    putTag(nas, original, Body.ofText("").asDeleted());
    nas.addTag(original, "late");
    setRecordAge(Duration.ofMinutes(1));
    putTag(laptop, original, Body.ofText("").asDeleted());
    addVolumeAgain("a");
    setRecordAge(Duration.ZERO);
    runAndScan("cp -a a/trip b; rm -r a/trip");
    laptop.receiveFrom(nas);
    scanAndHash(laptop);

    Id target = getId(laptop, "b/trip");
    assertThat(Component.of(laptop.replica.getSnapshot(), original).containsMember(target))
        .isTrue();
  }

  private static void putTag(TestDevice device, Id entry, Body body) {
    device.replica.write(
        transaction -> transaction.put(new RecordKey(entry, Fields.TAG_PREFIX + "late"), body));
  }

  /** The new record of the first file lacks the history that told it from the second. */
  @Test
  void duplicatesThatMovedTogetherStayApart() throws Exception {
    setRecordAge(Duration.ofDays(3));
    runScript("mkdir -p a/x a/y; echo beach > a/x/photo; cp -p a/x/photo a/y");
    addVolumes(laptop, "a", "b");
    addTag(laptop, "a/x/photo", "first");
    addTag(laptop, "a/y/photo", "second");
    scanAndHash(laptop);
    setRecordAge(Duration.ofDays(2));
    runAndScan("cp -a a/x a/y b");
    setRecordAge(Duration.ofDays(1));
    runAndScan("rm a/x/photo a/y/photo", "mkdir b/z; mv b/x/photo b/z");
    setRecordAge(Duration.ZERO);
    assertThat(listTaggedPaths(laptop, "second")).containsExactly("b/y/photo");

    addVolumeAgain("b");

    assertThat(listTaggedPaths(laptop, "second")).containsExactly("b/y/photo");
  }

  @Test
  void fileThatWasSharedAgainIsListedAsMissingThoughItsExclusionHasALaterTimestamp()
      throws Exception {
    runScript("mkdir -p a/x b; echo beach > a/x/photo; touch a/other");
    TestDevice nas = createSyncedDevice("nas");
    addVolumes(nas, "a");
    addTag(nas, "a/x/photo", "trip");
    runScript("echo x > a/.hometreeignore");
    scanAndHash(nas);
    nas.volumes.removeVolume("a");
    laptop.receiveFrom(nas);
    setRecordAge(Duration.ofHours(2));
    runScript("cp -a a/x a/other b");
    addVolumes(laptop, "b");
    scanAndHash(laptop);
    assertThat(listTaggedPaths(laptop, "trip")).containsExactly("b/x/photo");

    laptop.volumes.removeVolume("b");

    try (Tree tree = new Tree(laptop.replica)) {
      assertThat(
              tree.getView()
                  .searchMissing(new MissingQuery(null, null, null, false), 100, null)
                  .entries())
          .hasSize(1);
    }
  }

  private void addVolumeAgain(String name) throws Exception {
    laptop.volumes.removeVolume(name);
    addVolumes(laptop, name);
    scanAndHash(laptop);
  }
}
