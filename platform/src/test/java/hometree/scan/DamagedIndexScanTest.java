package hometree.scan;

import static hometree.testing.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.index.RecordTable;
import hometree.scan.disk.VolumePath;
import hometree.scan.status.VolumeStatus.State;
import hometree.sync.TestNetwork.RecordingAllocator;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A scanner runs while the name of a file is damaged in the index. */
class DamagedIndexScanTest extends IdentityTestBase {
  private TestDevice device;
  private RecordTable damagedTable;

  @BeforeEach
  void damageIndex() throws IOException {
    RecordingAllocator allocator = new RecordingAllocator(new ArrayList<>(), new ArrayList<>());
    pageAllocator = allocator;
    device = createDevice("desktop");
    device.faults.reportsWatched = true;
    writeFile("holiday", "photo");
    writeFile("other", "other");
    device.addVolume(disk, "disk", false);
    waitUntil("the scan ends", () -> !device.volumes.isScanning());
    damagedTable = device.replica.getSnapshot().getTable();
    allocator.damageText("holiday");
  }

  @Test
  void deletionThatTheDamageHidIsRecordedAfterTheRebuild() throws IOException {
    Files.delete(disk.resolve("holiday"));
    Files.createDirectory(disk.resolve("later"));
    long changeCount = device.replica.getSnapshot().getChangeCount();
    device.faults.listener.onEntryChanged(VolumePath.parse("holiday"));
    device.faults.listener.onEntryChanged(VolumePath.parse("later"));
    waitUntil(
        "the notifications are examined",
        () ->
            damagedTable.isDamaged()
                || (device.replica.getSnapshot().getChangeCount() > changeCount
                    && !device.volumes.isScanning()));

    rebuildIndex();

    waitUntil("the deletion is recorded", () -> device.findEntry("holiday") == null);
  }

  @Test
  void unexpectedFailureOfTheScannerVerifiesTheIndex() {
    device.faults.beforeReadingStatus =
        _ -> {
          throw new IndexOutOfBoundsException("as from decoding a damaged row");
        };
    device.faults.listener.onEntryChanged(VolumePath.parse("other"));
    waitUntil(
        "the scanner fails", () -> device.volumes.listVolumes().getFirst().state() == State.FAILED);
    device.faults.beforeReadingStatus = _ -> {};

    assertThat(damagedTable.isDamaged()).isTrue();
    rebuildIndex();
  }

  private void rebuildIndex() {
    assertThat(device.replica.verify()).isNotEmpty();
    waitUntil(
        "the index is rebuilt",
        () -> {
          // An import runs the engine's periodic jobs.
          device.receiveFrom(laptop);
          return !device.replica.getSnapshot().getTable().equals(damagedTable);
        });
  }
}
