package hometree.scan;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.ErrorCode;
import hometree.model.Id;
import hometree.scan.status.IgnoreOptions;
import hometree.scan.status.VolumeStatus;
import hometree.scan.status.VolumeStatus.Problem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A program has copied a volume's current marker to another root, with only some of the files. */
class CopiedMarkerTest extends ScanTestBase {
  @Test
  void incompleteCopyDeletesNothingUntilEveryEntryWasFound() throws IOException {
    attachFiles("early", "late");
    Map<String, Id> expectedIds = laptop.listIds();
    Path original = replaceDiskWithCopyWithout("late");
    writeFile("new", "new");

    assertThat(laptop.rescan().problems()).extracting(Problem::path).containsExactly("late");
    laptop.close();
    laptop.start();
    laptop.rescan();
    assertThat(laptop.listIds()).containsAllEntriesOf(expectedIds).containsKey("new");

    Files.copy(original.resolve("late"), disk.resolve("late"), StandardCopyOption.COPY_ATTRIBUTES);
    assertThat(laptop.rescan().problems()).isEmpty();
    assertThat(laptop.listIds()).containsAllEntriesOf(expectedIds);

    Files.delete(disk.resolve("early"));
    laptop.rescan();
    assertMatchesDisk(laptop);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void fileThatArrivesWhileItsAbsenceIsCheckedKeepsItsId(int arrivalReadNumber) throws IOException {
    attachFiles("early", "late");
    Map<String, Id> expectedIds = laptop.listIds();
    Path original = replaceDiskWithCopyWithout("late");
    AtomicInteger readCount = new AtomicInteger();
    laptop.faults.beforeReadingStatus =
        path -> {
          if (path.toString().equals("late") && readCount.incrementAndGet() == arrivalReadNumber) {
            Files.copy(
                original.resolve("late"), disk.resolve("late"), StandardCopyOption.COPY_ATTRIBUTES);
          }
        };

    laptop.rescan();
    laptop.rescan();

    assertThat(disk.resolve("late")).exists();
    assertThat(laptop.rescan().problems()).isEmpty();
    assertThat(laptop.listIds()).isEqualTo(expectedIds);
  }

  @Test
  void nextHostOfAnIncompleteCopyDeletesNothingUntilItIsAccepted() throws IOException {
    writeFile("early", "early");
    writeFile("late", "late");
    laptop.addVolume(disk, "travel", true);
    replaceDiskWithCopyWithout("late");
    writeFile("new", "new");
    laptop.rescan();
    TestDevice nas = createSyncedDevice("nas");
    laptop.close();

    nas.addVolume(disk, "travel", true);
    assertThat(nas.listEntries()).containsOnlyKeys("early", "late", "new");

    nas.volumes.acceptVolume("travel");
    nas.rescan();
    nas.close();
    Files.delete(disk.resolve("early"));
    laptop.start();
    laptop.receiveFrom(nas);
    laptop.rescan();
    assertMatchesDisk(laptop);
  }

  @Test
  void copyUnderItsDirectorysNameTakesNoVolumeFromAnotherDevice() throws IOException {
    Id original = attachFiles("photo").id();
    TestDevice nas = createSyncedDevice("nas");

    VolumeStatus added = addWithoutName(nas, moveToOtherParent(copyDisk("copy")));

    assertThat(added.name()).isEqualTo("disk");
    assertThat(added.id()).isNotEqualTo(original);
  }

  @Test
  void movedDiskIsAdoptedUnderItsDirectorysName() throws IOException {
    Id original = attachFiles("photo").id();
    TestDevice nas = createSyncedDevice("nas");

    assertThat(addWithoutName(nas, moveToOtherParent(disk)).id()).isEqualTo(original);
  }

  @Test
  void copyOfAPortableDriveIsRefusedUnderItsDirectorysName() throws IOException {
    writeFile("photo", "photo");
    laptop.addVolume(disk, "disk", true);
    TestDevice nas = createSyncedDevice("nas");
    Path copy = moveToOtherParent(copyDisk("copy"));

    assertFailure(ErrorCode.ALREADY_EXISTS, () -> addWithoutName(nas, copy));
  }

  private static VolumeStatus addWithoutName(TestDevice device, Path root) {
    return device.volumes.addVolume(root, null, false, new IgnoreOptions(false, false), List.of());
  }

  private Path moveToOtherParent(Path root) throws IOException {
    return Files.move(root, Files.createDirectory(disk.resolveSibling("home")).resolve("disk"));
  }

  /** Returns where the original is now. */
  private Path replaceDiskWithCopyWithout(String name) throws IOException {
    Path copy = copyDisk("copy");
    Files.delete(copy.resolve(name));
    Path original = unplugDisk();
    Files.move(copy, disk);
    return original;
  }
}
