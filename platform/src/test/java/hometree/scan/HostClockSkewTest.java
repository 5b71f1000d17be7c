package hometree.scan;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.Id;
import hometree.model.Revision;
import hometree.scan.record.Records;
import hometree.tree.identity.Edges;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Records were written by a device whose clock differs from that of a volume's current host. */
class HostClockSkewTest extends IdentityTestBase {
  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void slowSaveWithABackupKeepsTheTag(int skewHours) throws Exception {
    addTaggedFile(skewHours);

    runAndScan("mv a/x/photo a/x/photo~", "echo hotel lobby > a/x/photo", "rm a/x/photo~");

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("a/x/photo");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void fileThatIsDeletedAndWrittenAgainKeepsTheTag(int skewHours) throws Exception {
    addTaggedFile(skewHours);

    runAndScan("rm a/x/photo", "echo hotel lobby > a/x/photo");

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("a/x/photo");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void lateTagFollowsAFileThatWasDeletedAndWrittenAgain(int skewHours) throws Exception {
    TestDevice nas = tagOnUnsyncedDevice(skewHours);
    runAndScan("rm a/x/photo", "echo hotel lobby > a/x/photo");
    laptop.receiveFrom(nas);
    scanAndHash(laptop);

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("a/x/photo");
  }

  /** A save in place keeps the inode's record, which then names an older content version. */
  @Test
  void rotatedCopyIsFollowedThoughTheInodeWasRecordedInTheFuture() throws Exception {
    runScript("mkdir a; echo beach > a/photo");
    addVolumes(laptop, "a");
    setRecordAge(Duration.ofHours(-1));
    addTag(laptop, "a/photo", "kept");
    scanAndHash(laptop);
    setRecordAge(Duration.ZERO);
    runAndScan(
        "echo hotel room > a/photo", "cd a; cp -p photo rotated; echo new > new; mv new photo");

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("a/photo", "a/rotated");
  }

  @Test
  void nextHostGivesNoTagToAFileThatTookThePathAnHourLater() throws Exception {
    TestDevice nas = tagOnUnsyncedDevice(3);
    setRecordAge(Duration.ofHours(1));
    runAndScan("rm a/x/photo");
    setRecordAge(Duration.ZERO);
    runAndScan("echo hotel lobby > a/x/photo");
    laptop.close();
    nas.receiveFrom(laptop);
    nas.addVolume(disk.resolveSibling("a"), "a", true);
    scanAndHash(nas);

    assertThat(listTaggedPaths(nas, "kept")).isEmpty();
  }

  /** By the next host's timestamp, the copy outlived the original, as the target of a move does. */
  @Test
  void nextHostWhoseClockIsAheadFollowsADirectoryThatItsCopyReplaced() throws Exception {
    runScript("mkdir -p a/trip; echo beach > a/trip/photo; touch a/other");
    laptop.addVolume(disk.resolveSibling("a"), "a", true);
    addTag(laptop, "a/trip", "kept");
    runAndScan("cp -a a/trip a/copy");
    Id original = getId(laptop, "a/trip");
    Id copy = getId(laptop, "a/copy");
    List<Revision> deletedEntries =
        Stream.of(getId(laptop, "a/trip/photo"), original)
            .map(id -> requireNonNull(Records.findWinner(laptop.replica.getSnapshot(), id)))
            .toList();
    laptop.close();
    runScript("cd a; rm -r trip; mv copy trip; mv trip/photo trip/renamed");
    // The deletion and its match, without the round that records the copy's inode and sample.
    laptop.replica.write(transaction -> {
      deletedEntries.forEach(entry -> transaction.put(entry.key(), entry.body().asDeleted()));
      return Edges.connectEntries(transaction, original, copy);
    });
    TestDevice nas = createSyncedDevice("nas");
    nas.clockOffset = Duration.ofHours(1);
    setRecordAge(nas.clockOffset.negated());
    putMeasuredSkew(nas, laptop, nas.clockOffset.negated());
    nas.addVolume(disk.resolveSibling("a"), "a", true);
    scanAndHash(nas);

    assertThat(listTaggedPaths(nas, "kept")).containsExactly("a/trip");
  }

  @Test
  void rotatedFileThatMovedToADriveIsFollowedByItsNextHost() throws Exception {
    addTaggedFile(0);
    TestDevice firstHost = createSyncedDevice("first");
    runScript("mkdir b; cp a/x/photo b/rotated");
    setRecordAge(Duration.ofHours(2));
    firstHost.addVolume(disk.resolveSibling("b"), "b", true);
    setRecordAge(Duration.ZERO);
    laptop.receiveFrom(firstHost);
    firstHost.close();
    putMeasuredSkew(laptop, firstHost, Duration.ofHours(-2));
    laptop.addVolume(disk.resolveSibling("b"), "b", true);
    runAndScan("echo an unrelated file > new; mv new a/x/photo");

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("a/x/photo", "b/rotated");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void swappedFileThatWasRewrittenWithItsOwnContentKeepsTheTag(int skewHours) throws Exception {
    runScript("mkdir a; echo hotel lobby > a/other");
    addTaggedFile(skewHours);

    runAndScan(
        "cd a; cat x/photo > new; echo a saved lobby > x/new; mv new other; mv x/new x/photo");

    assertThat(listTaggedPaths(laptop, "kept")).containsExactlyInAnyOrder("a/other", "a/x/photo");
  }

  @Test
  void copyOfTheContentBeforeASaveAnHourAgoGetsNoTag() throws Exception {
    addTaggedFile(3);
    setRecordAge(Duration.ofHours(1));
    runAndScan("cd a; echo a saved beach > new; touch -d '1 hour ago' new; mv new x/photo");
    setRecordAge(Duration.ZERO);
    runAndScan("echo beach > a/copy");

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("a/x/photo");
  }

  /** The raised timestamp of the deletion does not tell its time. */
  @Test
  void nextHostFollowsAFileThatWasDeletedAndWrittenAgain() throws Exception {
    TestDevice nas = tagOnUnsyncedDevice(3);
    runAndScan("rm a/x/photo", "echo hotel lobby > a/x/photo");
    laptop.close();
    nas.receiveFrom(laptop);
    nas.addVolume(disk.resolveSibling("a"), "a", true);
    scanAndHash(nas);

    assertThat(listTaggedPaths(nas, "kept")).containsExactly("a/x/photo");
  }

  /** The deletion's timestamp is correct, but in the future of the next host. */
  @Test
  void nextHostWhoseClockIsBehindFollowsAFileThatWasDeletedAndWrittenAgain() throws Exception {
    TestDevice nas = tagOnUnsyncedDevice(0);
    runAndScan("rm a/x/photo", "echo hotel lobby > a/x/photo");
    laptop.close();
    nas.clockOffset = Duration.ofHours(-3);
    setRecordAge(nas.clockOffset.negated());
    nas.receiveFrom(laptop);
    nas.addVolume(disk.resolveSibling("a"), "a", true);
    scanAndHash(nas);

    assertThat(listTaggedPaths(nas, "kept")).containsExactly("a/x/photo");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void slowSaveThatKeepsItsBackupKeepsTheTagAfterAnEarlierSwap(int skewHours) throws Exception {
    addTaggedFile(skewHours);
    setRecordAge(Duration.ofHours(-skewHours));
    runAndScan("echo hotel > a/x/other", "cd a/x; mv photo x; mv other photo; mv x other");
    setRecordAge(Duration.ZERO);
    runAndScan("mv a/x/other a/x/other~", "echo hotel lobby > a/x/other");

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("a/x/other");
  }

  /** A measured skew of 9 hours is that of a clock that has jumped since the deletion. */
  @ParameterizedTest
  @ValueSource(ints = {1, 9})
  void renamedMoveFromADeviceWhoseClockIsAheadMatchesOnlyAtTheMeasuredSkew(int measuredSkewHours)
      throws Exception {
    setRecordAge(Duration.ofHours(3));
    runScript("mkdir a b; touch a/other; echo beach > a/moved; cp a/moved b/copy");
    addVolumes(laptop, "a");
    addTag(laptop, "a/moved", "kept");
    scanAndHash(laptop);
    TestDevice nas = createSyncedDevice("nas");
    addVolumes(nas, "b");
    setRecordAge(Duration.ofHours(2));
    runScript("cp a/moved b/target");
    nas.rescan();
    setRecordAge(Duration.ofHours(1));
    runAndScan("rm a/moved");
    putMeasuredSkew(nas, laptop, Duration.ofHours(measuredSkewHours));
    nas.receiveFrom(laptop);
    scanAndHash(nas);

    assertThat(listTaggedPaths(nas, "kept"))
        .isEqualTo(measuredSkewHours == 1 ? List.of("b/target") : List.of());
  }

  @Test
  void renamedMoveToADriveIsFollowedByAHostThatHasMeasuredTheFormerOnesSkew() throws Exception {
    addTaggedFile(0);
    TestDevice firstHost = createSyncedDevice("first");
    runScript("mkdir b; cp -p a/x/photo b/target; rm a/x/photo");
    setRecordAge(Duration.ofHours(2));
    firstHost.addVolume(disk.resolveSibling("b"), "b", true);
    setRecordAge(Duration.ZERO);
    laptop.receiveFrom(firstHost);
    firstHost.close();
    TestDevice nextHost = createSyncedDevice("next");
    putMeasuredSkew(nextHost, firstHost, Duration.ofHours(-2));
    nextHost.addVolume(disk.resolveSibling("b"), "b", true);
    scanAndHash(laptop);
    nextHost.receiveFrom(laptop);
    scanAndHash(nextHost);

    assertThat(listTaggedPaths(nextHost, "kept")).containsExactly("b/target");
  }

  @Test
  void fileAtThePathOfOneThatMovedToADeviceWhoseClockIsAheadGetsNoTag() throws Exception {
    addTaggedFile(0);
    TestDevice nas = createSyncedDevice("nas");
    putMeasuredSkew(laptop, nas, Duration.ofHours(1));
    runAndScan("mkdir b; cp -p a/x/photo b; rm a/x/photo");
    setRecordAge(Duration.ofHours(-1));
    addVolumes(nas, "b");
    nas.receiveFrom(laptop);
    scanAndHash(nas);
    setRecordAge(Duration.ZERO);
    laptop.receiveFrom(nas);
    runAndScan("echo unrelated > a/x/photo");

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("b/photo");
  }

  private static void putMeasuredSkew(TestDevice device, TestDevice peer, Duration skew) {
    device.replica.getClockSkews().putSkewMillis(peer.replica.getDeviceId(), skew.toMillis());
  }

  private TestDevice tagOnUnsyncedDevice(int skewHours) throws Exception {
    runScript("mkdir -p a/x; echo beach > a/x/photo");
    setRecordAge(Duration.ofHours(-skewHours));
    laptop.addVolume(disk.resolveSibling("a"), "a", true);
    setRecordAge(Duration.ZERO);
    TestDevice nas = createSyncedDevice("nas");
    addTag(nas, "a/x/photo", "kept");
    return nas;
  }

  private void addTaggedFile(int skewHours) throws Exception {
    runScript("mkdir -p a/x; echo beach > a/x/photo; touch -d 2019-07-01 a/x/photo");
    setRecordAge(Duration.ofHours(-skewHours));
    addVolumes(laptop, "a");
    addTag(laptop, "a/x/photo", "kept");
    scanAndHash(laptop);
    setRecordAge(Duration.ZERO);
  }
}
