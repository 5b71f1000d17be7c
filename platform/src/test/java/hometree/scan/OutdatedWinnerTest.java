package hometree.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import hometree.index.ReplicaSnapshot;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.model.Revision;
import hometree.store.KeyValueStore;
import java.time.Duration;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The revisions of a drive's first host outrank those of its second, which lacks them unless the
 * drive is writable.
 */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class OutdatedWinnerTest extends IdentityTestBase {
  private final boolean isReadOnly;

  OutdatedWinnerTest(boolean isReadOnly) {
    this.isReadOnly = isReadOnly;
  }

  @Override
  TestDevice createDevice(String name, KeyValueStore store) {
    TestDevice device = super.createDevice(name, store);
    device.faults.isReadOnly = isReadOnly;
    return device;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void secondHostKeepsItsScanAfterSync(boolean isUnplugged) throws Exception {
    TestDevice desktop = scanOnUnsyncedHosts();
    Map<String, Id> expectedPaths = listPaths(desktop);
    if (isUnplugged) {
      runScript("mv b unplugged");
      desktop.rescan();
    }

    desktop.receiveFrom(laptop);
    desktop.rescan();
    if (isUnplugged && isReadOnly) {
      // Only the drive orders concurrent scans; see ForkedDriveTest.
      runScript("mv unplugged b");
    }
    scanAndHash(desktop);

    assertSecondScan(desktop, expectedPaths);
  }

  @Test
  void secondHostKeepsItsScanIfReadPrecedesFullPass() throws Exception {
    TestDevice desktop = scanOnUnsyncedHosts();
    Map<String, Id> expectedPaths = listPaths(desktop);
    Id renamedFile = getId(desktop, "a/archive");

    desktop.receiveFrom(laptop);
    Revision winner = desktop.replica.getSnapshot().findWinner(RecordKey.ofEntity(renamedFile));
    // The read fails and starts a partial pass, unless a probe has already repaired the record.
    var _ = catchThrowableOfType(HometreeException.class, () -> desktop.readText(winner));
    scanAndHash(desktop);

    assertSecondScan(desktop, expectedPaths);
  }

  @Test
  void firstHostAdoptsSecondScanWhenDriveReturns() throws Exception {
    TestDevice desktop = scanOnUnsyncedHosts();
    Map<String, Id> expectedPaths = listPaths(desktop);
    desktop.close();

    returnDrive(desktop);

    assertSecondScan(laptop, expectedPaths);
  }

  @ParameterizedTest
  @ValueSource(strings = {"echo 333 > b/archive", "rm b/archive"})
  void fileThatMatchesNoRevisionStaysSeparateFromLaterFileAtItsPath(String script)
      throws Exception {
    TestDevice desktop = scanOnUnsyncedHosts();
    desktop.close();
    runScript(script);

    returnDrive(desktop);

    assertThat(laptop.listTags(getId(laptop, "a/report"))).containsExactly("new");
  }

  @Test
  void copyAtPathOfLosingRevisionKeepsItsIdAndTag() throws Exception {
    TestDevice desktop = scanWithOrderedTimestamps("mv b/report b/archive");
    runScript("cp -p b/archive b/report");
    scanAndHash(desktop);
    addTag(desktop, "a/report", "new");
    Map<String, Id> expectedPaths = listPaths(desktop);
    desktop.close();
    runScript("echo 333 > b/archive");

    returnDrive(desktop);

    assertThat(listPaths(laptop)).isEqualTo(expectedPaths);
    assertThat(listTaggedPaths(laptop, "new")).containsExactly("a/report");
  }

  @Test
  void losingRevisionOfIgnoredFileIsNotRestored() throws Exception {
    TestDevice desktop = scanWithOrderedTimestamps("echo report > b/.hometreeignore");
    desktop.close();
    Id ignoredFile = getId(laptop, "a/report");
    laptop.receiveFrom(desktop);
    int startRow = laptop.replica.getSnapshot().getRowCount();

    returnDrive(desktop);

    ReplicaSnapshot snapshot = laptop.replica.getSnapshot();
    assertThat(
            IntStream.range(startRow, snapshot.getRowCount())
                .mapToObj(snapshot.getTable()::readWinner))
        .filteredOn(revision -> revision.key().equals(RecordKey.ofEntity(ignoredFile)))
        .hasSize(isReadOnly ? 1 : 0)
        .allMatch(revision -> revision.body().deleted());
    assertThat(snapshot.findWinner(RecordKey.ofEntity(ignoredFile)).body().deleted()).isTrue();
  }

  /** Returns the second host, whose revisions after {@code script} outrank those of the first. */
  private TestDevice scanWithOrderedTimestamps(String script) throws Exception {
    setRecordAge(Duration.ofHours(2));
    runScript("mkdir a; echo 3 > a/report");
    laptop.addVolume(disk.resolveSibling("a"), "a", true);
    TestDevice desktop = createSyncedDevice("desktop");
    runAndScan("echo 33 > a/report", "mv a b");

    setRecordAge(Duration.ofHours(1));
    desktop.addVolume(disk.resolveSibling("b"), "a", true);
    runScript(script);
    scanAndHash(desktop);
    setRecordAge(Duration.ZERO);
    return desktop;
  }

  private void assertSecondScan(TestDevice device, Map<String, Id> expectedPaths) {
    assertThat(listPaths(device)).isEqualTo(expectedPaths);
    assertThat(device.findEntry("edited").body().size()).isEqualTo(4);
    assertThat(listTaggedPaths(device, "old")).containsExactly("a/archive");
    assertThat(listTaggedPaths(device, "new")).containsExactly("a/report");
    assertThat(expectedPaths.values())
        .map(id -> device.replica.getSnapshot().findState(RecordKey.ofEntity(id)))
        .flatMap(RecordState::conflicts)
        .isEmpty();
  }

  private void returnDrive(TestDevice desktop) throws Exception {
    laptop.receiveFrom(desktop);
    runScript("mv b a");
    scanAndHash(laptop);
  }

  /** Returns the second host, which has the drive at the path {@code b}. */
  private TestDevice scanOnUnsyncedHosts() throws Exception {
    setRecordAge(Duration.ofHours(2));
    runScript("mkdir a; echo 1 > a/edited; echo 2 > a/deleted; echo 3 > a/report");
    laptop.addVolume(disk.resolveSibling("a"), "a", true);
    addTag(laptop, "a/report", "old");
    scanAndHash(laptop);
    TestDevice desktop = createSyncedDevice("desktop");
    setRecordAge(Duration.ofHours(-3));
    runAndScan("echo 11 > a/edited; echo 22 > a/deleted; echo 33 > a/report", "mv a b");

    setRecordAge(Duration.ofHours(1));
    desktop.addVolume(disk.resolveSibling("b"), "a", true);
    runScript("echo 111 > b/edited; rm b/deleted; mv b/report b/archive");
    scanAndHash(desktop);
    setRecordAge(Duration.ZERO);
    runScript("echo an unrelated file > b/report");
    scanAndHash(desktop);
    addTag(desktop, "a/report", "new");
    scanAndHash(desktop);
    return desktop;
  }
}
