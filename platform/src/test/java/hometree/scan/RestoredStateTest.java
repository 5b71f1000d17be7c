package hometree.scan;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.ErrorCode;
import hometree.model.Id;
import hometree.model.Revision;
import hometree.replica.RollbackStatus;
import hometree.scan.status.VolumeStatus.State;
import hometree.store.KeyValueStore;
import hometree.tree.identity.Edges;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A device whose state directory lacks scans that a peer and the volume's marker have. */
class RestoredStateTest extends IdentityTestBase {
  private TestDevice nas;
  private KeyValueStore backup;

  @BeforeEach
  void backUpState() throws Exception {
    setRecordAge(Duration.ofDays(30));
    runScript("mkdir -p a/trip; echo beach > a/trip/photo");
    addVolumes(laptop, "a");
    addTag(laptop, "a/trip/photo", "beach");
    scanAndHash(laptop);
    nas = createSyncedDevice("nas");
    backup = laptop.copyStore();
    setRecordAge(Duration.ofDays(29));
  }

  @Test
  void pathReusedAfterLostDeletionGetsNoTag() throws Exception {
    runScript("rm a/trip/photo");
    scanAndRestore();
    runScript("echo unrelated > a/trip/photo");

    assertThat(laptop.rescan().state()).isEqualTo(State.WAITING);
    laptop.receiveFrom(nas);
    scanAndHash(laptop);
    assertThat(laptop.readText("trip/photo")).isEqualTo("unrelated\n");
    assertThat(listTaggedPaths(laptop, "beach")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pathReusedAfterLostDeletionLosesTheTagAtTheFirstSync(boolean isReuseInLostScan)
      throws Exception {
    runAndScan("rm a/trip/photo");
    setRecordAge(Duration.ofDays(1));
    runScript(isReuseInLostScan ? "echo earlier > a/trip/photo" : "true");
    scanAndRestore();
    runScript("echo unrelated > a/trip/photo");
    scanWithoutPeer();

    syncAndRepair();
    runAndScan("mv a/trip/photo a/renamed");

    assertThat(laptop.readText("renamed")).isEqualTo("unrelated\n");
    assertThat(listPaths(laptop)).containsOnlyKeys("a/trip", "a/renamed");
    assertThat(listTaggedPaths(laptop, "beach")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"mv trash a/trip/photo; echo edited >> a/trip/photo", "cp trash a/trip/photo"})
  void fileThatReturnsAfterALostDeletionKeepsItsTag(String script) throws Exception {
    runScript("mv a/trip/photo trash");
    scanAndRestore();
    runScript(script);
    scanWithoutPeer();

    syncAndRepair();

    assertThat(listTaggedPaths(laptop, "beach")).containsExactly("a/trip/photo");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fileThatIsSavedWithABackupAfterALostRenameKeepsItsTag(boolean isSaveInLostScan)
      throws Exception {
    String save = "cd a/trip; mv renamed renamed.bak; echo new version > renamed";
    runAndScan("mv a/trip/photo a/trip/renamed");
    runScript(isSaveInLostScan ? save : "true");
    scanAndRestore();
    runScript(isSaveInLostScan ? "true" : save);
    scanWithoutPeer();

    syncAndRepair();

    assertThat(listTaggedPaths(laptop, "beach")).containsExactly("a/trip/renamed");
    assertThat(laptop.listEntries()).containsOnlyKeys("trip", "trip/renamed", "trip/renamed.bak");
    assertThat(laptop.readText("trip/renamed")).isEqualTo("new version\n");
    assertThat(laptop.readText("trip/renamed.bak")).isEqualTo("beach\n");
  }

  /** The lost scans recorded the backup name too, long before the restored device did. */
  @Test
  void fileKeepsItsTagIfLostScansRecordedBothStepsOfItsSave() throws Exception {
    setRecordAge(Duration.ofMinutes(1));
    runAndScan(
        "mv a/trip/photo a/trip/renamed",
        "mv a/trip/renamed a/trip/renamed.bak",
        "echo new version > a/trip/renamed");
    scanAndRestore();
    scanWithoutPeer();

    syncAndRepair();

    assertThat(listTaggedPaths(laptop, "beach")).containsExactly("a/trip/renamed");
    assertThat(laptop.listEntries()).containsOnlyKeys("trip", "trip/renamed", "trip/renamed.bak");
    assertThat(laptop.readText("trip/renamed")).isEqualTo("new version\n");
    assertThat(laptop.readText("trip/renamed.bak")).isEqualTo("beach\n");
  }

  @Test
  void tagThatTheRestoredDeviceHasPutOnTheBackupStaysThere() throws Exception {
    runScript("mv a/trip/photo a/trip/renamed");
    scanAndRestore();
    runScript("cd a/trip; mv renamed renamed.bak; echo new version > renamed");
    scanWithoutPeer();
    addTag(laptop, "a/trip/renamed.bak", "outdated");

    syncAndRepair();

    assertThat(listTaggedPaths(laptop, "outdated")).containsExactly("a/trip/renamed.bak");
  }

  @Test
  void muchLaterFileAtTheNameOfALostRenameGetsNoTag() throws Exception {
    runScript("mv a/trip/photo a/trip/renamed");
    scanAndRestore();
    setRecordAge(Duration.ofDays(1));
    runScript("mv a/trip/renamed a/trip/renamed.bak");
    scanWithoutPeer();
    setRecordAge(Duration.ZERO);
    runAndScan("echo unrelated > a/trip/renamed");

    syncAndRepair();

    assertThat(listTaggedPaths(laptop, "beach")).containsExactly("a/trip/renamed.bak");
  }

  @Test
  void fileOfALostScanKeepsItsId() throws Exception {
    runScript("echo hotel > a/trip/new");
    scanAndRestore();
    assertThat(laptop.rescan().message()).contains("has lost its latest records", "volume accept");
    assertThat(laptop.replica.getRollbackStatus().isProven()).isTrue();
    assertThat(laptop.readText("trip/photo")).isEqualTo("beach\n");
    assertThat(laptop.volumes.isScanning()).isFalse();

    laptop.receiveFrom(nas);
    scanAndHash(laptop);

    assertThat(listPaths(laptop)).containsKey("a/trip/new").isEqualTo(listPaths(nas));
  }

  @Test
  void fileThatIsRecordedAgainAfterAcceptResolvesByBothIds() throws Exception {
    runScript("echo hotel > a/trip/new");
    scanAndRestore();
    scanWithoutPeer();
    List<Id> shownIds = List.of(getId(nas, "a/trip/new"), getId(laptop, "a/trip/new"));

    syncAndRepair();

    Id keptId = getId(laptop, "a/trip/new");
    assertThat(shownIds)
        .allMatch(id ->
            keptId.equals(id)
                || keptId.equals(Edges.findAliasTarget(laptop.replica.getSnapshot(), id)));
  }

  @Test
  void tagOfTheLaterFileAtAReusedPathStaysThere() throws Exception {
    runScript("rm a/trip/photo");
    scanAndRestore();
    runScript("echo unrelated > a/trip/photo");
    scanWithoutPeer();
    addTag(laptop, "a/trip/photo", "later");

    syncAndRepair();

    assertThat(listTaggedPaths(laptop, "later")).containsExactly("a/trip/photo");
  }

  @Test
  void reusedPathIsToldFromASaveBeforeTheFirstSync() throws Exception {
    runScript("rm a/trip/photo");
    scanAndRestore();
    runScript("echo unrelated > a/trip/photo");
    scanWithoutPeer();

    assertThat(listTaggedPaths(laptop, "beach")).isEmpty();
    assertThat(laptop.readText("trip/photo")).isEqualTo("unrelated\n");
    syncAndRepair();
    assertThat(listTaggedPaths(laptop, "beach")).isEmpty();
    assertThat(laptop.readText("trip/photo")).isEqualTo("unrelated\n");
  }

  @Test
  void laterFileOfEqualSizeGetsNoTagAfterAccept() throws Exception {
    runScript("rm a/trip/photo");
    scanAndRestore();
    runScript("echo other > a/trip/photo");
    scanWithoutPeer();

    assertThat(listTaggedPaths(laptop, "beach")).isEmpty();
  }

  @Test
  void pathReusedAfterManyLostDeletionsGetsNoTagAfterAccept() throws Exception {
    runAndScan("rm a/trip/photo; for name in $(seq 150); do echo $name > a/$name; done");
    IntStream.rangeClosed(1, 150).forEach(name -> addTag(laptop, "a/" + name, "later"));
    scanAndHash(laptop);
    setRecordAge(Duration.ofDays(28));
    runScript("rm a/[0-9]*");
    scanAndRestore();
    runScript("echo unrelated > a/trip/photo");
    scanWithoutPeer();

    assertThat(listTaggedPaths(laptop, "beach")).isEmpty();
  }

  /** Until the sync, the replica and the disk equal those after a save while the device was off. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reusedPathWithoutATraceOnTheDiskIsASaveUntilTheFirstSync(boolean isClockSetBack)
      throws Exception {
    laptop.faults.isReadOnly = true;
    runScript("rm a/trip/photo");
    scanAndRestore();
    runScript("echo unrelated > a/trip/photo");
    if (isClockSetBack) {
      setRecordAge(Duration.ofDays(60));
      runScript("touch -d '60 days ago' a/trip/photo");
    }
    scanAndHash(laptop);
    assertThat(listTaggedPaths(laptop, "beach")).containsExactly("a/trip/photo");
    setRecordAge(Duration.ZERO);

    syncAndRepair();

    assertThat(laptop.readText("trip/photo")).isEqualTo("unrelated\n");
    assertThat(listTaggedPaths(laptop, "beach")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void laterFileOfEqualSizeIsNotRecordedBeforeTheFirstSync(boolean isReadOnly) throws Exception {
    laptop.faults.isReadOnly = isReadOnly;
    Revision deletedFile = laptop.findEntry("trip/photo");
    runScript("rm a/trip/photo");
    laptop.rescan();
    laptop.close();
    nas.receiveFrom(laptop);
    setRecordAge(Duration.ZERO);
    runScript("echo other > a/trip/photo");
    laptop.isRecovering = true;
    laptop.startFrom(backup);
    if (isReadOnly) {
      laptop.replica.getRollbackStatus().markSuspected(1);
    }
    laptop.isRecovering = false;

    assertThat(laptop.rescan().state()).isEqualTo(State.WAITING);
    assertThat(laptop.findEntry("trip/photo")).isEqualTo(deletedFile);
    assertFailure(ErrorCode.REVISION_CHANGED, () -> laptop.readText(deletedFile));

    laptop.receiveFrom(nas);
    laptop.replica.getRollbackStatus().markKnown();
    scanAndHash(laptop);
    assertThat(laptop.readText("trip/photo")).isEqualTo("other\n");
    assertThat(listTaggedPaths(laptop, "beach")).isEmpty();
  }

  @Test
  void waitEndsOnceNoMemberHasTheLostScan() throws Exception {
    runAndScan("echo hotel > a/trip/new");
    laptop.close();
    laptop.startFrom(backup);
    assertThat(laptop.rescan().state()).isEqualTo(State.WAITING);

    laptop.replica.getRollbackStatus().markCaughtUpWith(nas.replica.getDeviceId(), List.of());

    assertThat(laptop.rescan().state()).isEqualTo(State.IDLE);
    laptop.close();
    laptop.start();
    assertThat(laptop.rescan().state()).isEqualTo(State.IDLE);
    assertThat(laptop.readText("trip/new")).isEqualTo("hotel\n");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void diskThatReturnsAfterTheRestoreWasSettledDoesNotWait(boolean isAccepted) throws Exception {
    runAndScan("echo hotel > a/trip/new");
    laptop.close();
    runScript("mv a absent");
    laptop.startFrom(backup);
    RollbackStatus status = laptop.replica.getRollbackStatus();
    status.markSuspected(1);
    if (isAccepted) {
      status.acceptLoss();
    } else {
      status.markCaughtUpWith(nas.replica.getDeviceId(), List.of());
      status.update();
    }
    laptop.close();
    runScript("mv absent a");
    laptop.start();

    assertThat(laptop.rescan().state()).isEqualTo(State.IDLE);
    assertThat(laptop.replica.getRollbackStatus().isRestricted()).isFalse();
    assertThat(laptop.readText("trip/new")).isEqualTo("hotel\n");

    backup = laptop.copyStore();
    runScript("echo dunes > a/trip/later");
    scanAndRestore();
    assertThat(laptop.rescan().state()).as("after another restore").isEqualTo(State.WAITING);
    assertThat(laptop.replica.getRollbackStatus().isRestricted()).isTrue();
  }

  /** Version 0.3.0 named no change in the marker, and advanced it before a commit. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void releasedMarkerOfAFailedCommitDelaysOnlyAnotherHostUntilItHasSynced(boolean isOtherHost)
      throws Exception {
    laptop.close();
    runScript("sed -i '/^change=/d; s/^position=/position=9/' a/.hometree/volume");
    if (isOtherHost) {
      assertThat(nas.addVolume(disk.resolveSibling("a"), "a", false).state())
          .isEqualTo(State.WAITING);
      nas.replica.getRollbackStatus().markCaughtUpWith(laptop.replica.getDeviceId(), List.of());
    } else {
      laptop.start();
    }

    assertThat((isOtherHost ? nas : laptop).rescan().state()).isEqualTo(State.IDLE);
  }

  @Test
  void lossStaysPendingAfterARestartWithoutTheDisk() throws Exception {
    runScript("echo hotel > a/trip/new");
    scanAndRestore();
    assertThat(laptop.rescan().state()).isEqualTo(State.WAITING);
    laptop.close();
    runScript("mv a absent");
    laptop.start();

    assertThat(laptop.replica.getRollbackStatus().hasPendingLoss()).isTrue();
    laptop.receiveFrom(nas);
    assertThat(laptop.replica.getRollbackStatus().isRestricted()).isFalse();
  }

  @Test
  void fixedDiskIsRecordedWhileReadOnlyAndItsMarkerCatchesUp() throws Exception {
    laptop.faults.isReadOnly = true;
    runAndScan("echo hotel > a/trip/new");
    assertThat(laptop.readText("trip/new")).isEqualTo("hotel\n");
    laptop.close();
    laptop.faults.isReadOnly = false;
    laptop.start();
    assertThat(laptop.rescan().state()).isEqualTo(State.IDLE);
    assertThat(laptop.replica.getRollbackStatus().isProven()).isFalse();

    scanAndRestore();

    assertThat(laptop.rescan().state()).isEqualTo(State.WAITING);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pathReusedAfterLostDeletionGetsNoTagThoughTheClockWasSetBack(boolean isAccepted)
      throws Exception {
    runScript("rm a/trip/photo");
    scanAndRestore();
    setRecordAge(Duration.ofDays(60));
    runScript("rm -f a/.hometree/deletions; echo unrelated > a/trip/photo");
    if (isAccepted) {
      laptop.volumes.acceptVolume("a");
    }
    scanAndHash(laptop);
    setRecordAge(Duration.ZERO);

    laptop.receiveFrom(nas);
    scanAndHash(laptop);

    assertThat(laptop.readText("trip/photo")).isEqualTo("unrelated\n");
    assertThat(listTaggedPaths(laptop, "beach")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void saveOfAFileThatReturnedAfterALostDeletionKeepsItsTag(boolean isReturnInLostScan)
      throws Exception {
    runAndScan("mv a/trip/photo trash");
    runScript(isReturnInLostScan ? "mv trash a/trip/photo" : "true");
    scanAndRestore();
    if (!isReturnInLostScan) {
      runScript("mv trash a/trip/photo");
      scanWithoutPeer();
      laptop.startFrom(laptop.copyStore());
    }
    runScript("echo later save > new; mv new a/trip/photo");
    scanWithoutPeer();

    assertThat(listTaggedPaths(laptop, "beach")).containsExactly("a/trip/photo");
  }

  @Test
  void saveAfterLostScansKeepsItsTag() throws Exception {
    runScript("echo saved > new; mv new a/trip/photo");
    scanAndRestore();
    runScript("echo unrelated > new; mv new a/trip/photo");
    scanWithoutPeer();
    assertThat(listTaggedPaths(laptop, "beach")).containsExactly("a/trip/photo");

    syncAndRepair();

    assertThat(listTaggedPaths(laptop, "beach")).containsExactly("a/trip/photo");
  }

  @Test
  void lostScanIsRepairedAlthoughItsPositionWasSupersededAtOnce() throws Exception {
    runScript("echo dunes > a/trip/second");
    laptop.rescan();
    laptop.close();
    nas.receiveFrom(laptop);
    runScript("rm -r a/trip");
    setRecordAge(Duration.ZERO);
    laptop.startFrom(backup);
    assertThat(laptop.volumes.acceptVolume("a").state()).isEqualTo(State.IDLE);
    laptop.rescan();

    laptop.receiveFrom(nas);
    laptop.volumes.acceptVolume("a");

    assertThat(laptop.replica.getSnapshot().getFileCount()).isZero();
  }

  @Test
  void restoreThatLosesNoScanDoesNotWait() {
    scanAndRestore();

    assertThat(laptop.rescan().state()).isEqualTo(State.IDLE);
  }

  private void scanWithoutPeer() {
    laptop.volumes.acceptVolume("a");
    scanAndHash(laptop);
  }

  private void syncAndRepair() {
    laptop.receiveFrom(nas);
    laptop.volumes.acceptVolume("a");
    scanAndHash(laptop);
  }

  private void scanAndRestore() {
    laptop.rescan();
    laptop.close();
    nas.receiveFrom(laptop);
    setRecordAge(Duration.ZERO);
    laptop.startFrom(backup);
  }
}
