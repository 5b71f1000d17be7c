package hometree.scan;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.scan.VolumeStatus.State;
import hometree.store.KeyValueStore;
import hometree.testing.KnownIssues;
import java.time.Duration;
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

  /** The state directory and the disk are those of a device that has lost only saves. */
  @Test
  void reusedPathIsToldFromASaveWithoutTheDeletionLog() throws Exception {
    runScript("rm a/trip/photo");
    scanAndRestore();
    runScript("rm a/.hometree/deletions; echo unrelated > a/trip/photo");
    scanWithoutPeer();

    KnownIssues.expectFailure(
        "a/trip/photo", () -> assertThat(listTaggedPaths(laptop, "beach")).isEmpty());
    syncAndRepair();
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
