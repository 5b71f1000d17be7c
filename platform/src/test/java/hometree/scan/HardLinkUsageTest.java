package hometree.scan;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.scan.disk.FileStatus;
import hometree.tree.report.DiskUsage;
import hometree.tree.report.DiskUsage.Total;
import hometree.tree.service.Tree;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Disk usage counts the hard links of a file once, also before any of them is compared. */
class HardLinkUsageTest extends IdentityTestBase {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void firstScanCountsLinksOnceAndCopiesEach(boolean hasBirthTimes) throws Exception {
    if (!hasBirthTimes) {
      laptop.faults.statusFilter = HardLinkUsageTest::removeBirthTime;
    }
    runScript(
        "mkdir a b; printf beach > a/photo; cp -p a/photo a/copy; ln a/photo b/link;"
            + " for i in $(seq 40); do mkdir a/$i; ln a/photo a/$i/link; done");
    addVolumes(laptop, "a", "b");
    laptop.volumes.rescanAll();

    assertThat(measureUsage(laptop)).isEqualTo(new Total(10, 2));
    assertThat(measureUsage(createSyncedDevice("nas"))).isEqualTo(new Total(10, 2));
  }

  @Test
  void newLinkOfAComparedFileAddsNothing() throws Exception {
    addVolumes(laptop, "a");
    runAndScan("printf beach > a/photo; cp -p a/photo a/copy");

    assertUsageAfter("ln a/photo a/link", new Total(10, 2));
    scanAndHash(laptop);
    assertThat(measureUsage(laptop)).isEqualTo(new Total(10, 2));
  }

  @ParameterizedTest
  @ValueSource(strings = {"first", "second"})
  void linkThatIsReplacedByACopyCountsAgain(String name) throws Exception {
    addVolumes(laptop, "a");
    assertUsageAfter("printf beach > a/first", new Total(5, 1));
    assertUsageAfter("ln a/first a/second; ln a/first a/third", new Total(5, 1));

    assertUsageAfter("cp -p a/%1$s a/new; mv a/new a/%1$s".formatted(name), new Total(10, 2));
    assertUsageAfter("ln a/%s a/fourth".formatted(name), new Total(10, 2));
  }

  @Test
  void linksStayTogetherAfterAWriteAndTheRotationOfBackups() throws Exception {
    addVolumes(laptop, "a");
    assertUsageAfter(
        "printf beach > a/old; for i in $(seq 20); do ln a/old a/old$i; done", new Total(5, 1));
    assertUsageAfter("ln a/old a/kept; printf 2019 >> a/old", new Total(9, 1));
    assertUsageAfter("rm a/old*", new Total(9, 1));
    assertUsageAfter("ln a/kept a/new", new Total(9, 1));
  }

  /** An earlier release wrote no groups, which equals each file having its own. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void linksThatWereRecordedSeparatelyAreGroupedAfterAStart(boolean hasBirthTimes)
      throws Exception {
    if (!hasBirthTimes) {
      laptop.faults.statusFilter = HardLinkUsageTest::removeBirthTime;
    }
    runScript(
        "mkdir a b c; printf beach > a/photo; cp -p a/photo a/copy;"
            + " for v in a b c; do for i in $(seq 20); do ln a/photo $v/link$i; done; done");
    addVolumes(laptop, "a", "b", "c");
    laptop.volumes.rescanAll();
    ReplicaSnapshot snapshot = laptop.replica.getSnapshot();
    RecordTable table = snapshot.getTable();
    laptop.replica.write(transaction -> {
      for (int row = 0; row < snapshot.getRowCount(); row++) {
        if (table.getType(row) == RecordType.FILE) {
          Id file = table.getRecordId(table.getRecord(row));
          transaction.putResolved(
              new RecordKey(file, Fields.LINK_GROUP), Body.ofText(file.toString()));
        }
      }
      return 0;
    });
    assertThat(measureUsage(laptop)).isEqualTo(new Total(310, 62));

    laptop.close();
    laptop.start();

    assertUsageAfter("true", new Total(10, 2));
  }

  @Test
  void linkToAFileOfAnotherDeviceIsUncomparedUntilBothHaveComparedIt() throws Exception {
    runScript("mkdir a b; printf beach > a/photo");
    addVolumes(laptop, "a");
    laptop.volumes.rescanAll();
    TestDevice nas = createSyncedDevice("nas");
    runScript("ln a/photo b/link");
    addVolumes(nas, "b");
    nas.volumes.rescanAll();

    try (Tree tree = new Tree(nas.replica)) {
      DiskUsage usage = DiskUsage.measurePath(tree.getView(), "/Devices", 1);
      assertThat(List.of(usage.total(), usage.uncompared())).containsOnly(new Total(10, 2));
    }

    for (int round = 0; round < 2; round++) {
      laptop.syncWith(nas);
      scanAndHash(laptop);
      scanAndHash(nas);
    }
    laptop.syncWith(nas);
    assertThat(measureUsage(nas)).isEqualTo(new Total(5, 1));
  }

  private void assertUsageAfter(String script, Total expected) throws Exception {
    runScript(script);
    laptop.volumes.rescanAll();
    assertThat(measureUsage(laptop)).as(script).isEqualTo(expected);
  }

  private static Total measureUsage(TestDevice device) {
    try (Tree tree = new Tree(device.replica)) {
      return DiskUsage.measurePath(tree.getView(), "/Devices", 1).total();
    }
  }

  private static FileStatus removeBirthTime(FileStatus status) {
    return new FileStatus(
        status.type(),
        status.size(),
        status.modifiedMillis(),
        status.identity(),
        status.changeStamp(),
        status.mountId(),
        status.changedMillis(),
        /* hasUniqueIdentity= */ false,
        status.placeholder());
  }
}
