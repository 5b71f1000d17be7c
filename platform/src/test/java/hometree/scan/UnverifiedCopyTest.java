package hometree.scan;

import static hometree.testing.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.index.ReplicaSnapshot;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.Revision;
import hometree.platform.disk.TestFileSystems;
import hometree.scan.compare.CopyComparer;
import hometree.testing.KnownIssues;
import hometree.tree.TreeView;
import hometree.tree.copies.Fingerprint;
import hometree.tree.report.Copies;
import hometree.tree.service.Tree;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A file counts as a copy only while its owner can prove that its bytes are unchanged. */
class UnverifiedCopyTest extends IdentityTestBase {
  private static final String EDIT_SCRIPT = "printf new > disk/a; touch -r disk/backup disk/a";

  private Id file;
  private Id originalVersion;

  @BeforeEach
  void compareCopies() throws Exception {
    runScript("printf old > disk/a; cp -p disk/a disk/backup");
    // This implementation has no inode watches, which would prove that a rename wrote nothing.
    laptop.fileSystems = TestFileSystems::openPortable;
    laptop.addVolume(disk, "disk", true);
    compareFiles(laptop);
    file = laptop.getId("a");
    originalVersion = laptop.findEntry("a").contentVersion();
    assertThat(countCopies(laptop)).isEqualTo(2);
    // A ctime has the resolution of the kernel's tick.
    Thread.sleep(20);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void renamedFileIsHashedAgain(boolean isEdited) throws Exception {
    runScript(isEdited ? EDIT_SCRIPT : "true");
    moveEntry("a", "b");
    laptop.rescan();

    assertHashedAgain(laptop, "b", isEdited);
  }

  /** A pin serves the listed version if the owner is switched off before it hashes the file. */
  @Test
  void editedAndRenamedFileIsNotListedWithItsOldVersion() throws Exception {
    runScript(EDIT_SCRIPT);
    moveEntry("a", "b");
    laptop.rescan();

    KnownIssues.expectFailure(
        "not to be equal",
        () -> assertThat(laptop.findEntry("b").contentVersion()).isNotEqualTo(originalVersion));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fileOnAdoptedDriveIsHashedAgain(boolean isEdited) throws Exception {
    TestDevice nas = createSyncedDevice("nas");
    runScript(isEdited ? EDIT_SCRIPT : "true");
    runScript("rm disk/.hometree/inodes*");
    nas.addVolume(unplugDisk(), "disk", true);

    assertHashedAgain(nas, "a", isEdited);
  }

  /** The files are large enough to have a fingerprint of samples, and no digest. */
  @Test
  void adoptedFilesWithoutADigestAreRenewedAndFingerprintedInOneStep() throws Exception {
    int fileCount = 20;
    runAndScan(
        "for i in $(seq %d); do echo $i > disk/$i; truncate -s 5M disk/$i; touch -r disk/a disk/$i; done"
            .formatted(fileCount));
    TestDevice nas = createSyncedDevice("nas");
    runScript("rm disk/.hometree/inodes*");
    nas.addVolume(unplugDisk(), "disk", true);
    AtomicInteger commitCount = new AtomicInteger();
    nas.replica.addListener(_ -> commitCount.incrementAndGet());

    runComparer(nas, CopyComparer::runStep);

    assertThat(commitCount).hasValueLessThan(fileCount / 2);
    ReplicaSnapshot snapshot = nas.replica.getSnapshot();
    for (int number = 1; number <= fileCount; number++) {
      Revision renewed = nas.findEntry(Integer.toString(number));
      assertThat(renewed.contentVersion())
          .isNotEqualTo(laptop.findEntry(Integer.toString(number)).contentVersion());
      assertThat(Fingerprint.findCurrent(snapshot, snapshot.findRow(renewed.key()))).isNotNull();
    }
  }

  /** The tree must stop changing soon after a scan, however long the hashing takes. */
  @Test
  void uncomparedFilesAreRenewedBeforeTheFirstIsHashed() throws Exception {
    List<String> paths = createRenamedCopies();

    runComparer(laptop, comparer -> comparer.runSlice(() -> true));
    List<Revision> renewed = paths.stream().map(laptop::findEntry).toList();
    compareFiles(laptop);

    assertThat(paths.stream().map(laptop::findEntry)).isEqualTo(renewed);
    assertThat(countCopies(laptop)).isEqualTo(2 + paths.size());
  }

  /** No digest can describe a content version whose bytes may have changed. */
  @Test
  void comparisonKeepsTheRevisionOfARenamedFileWithoutADigest() throws Exception {
    List<String> paths = createRenamedCopies();
    List<Revision> scanned = paths.stream().map(laptop::findEntry).toList();

    compareFiles(laptop);

    KnownIssues.expectFailure(
        "a renewed file",
        () ->
            assertThat(paths.stream().map(laptop::findEntry))
                .as("a renewed file")
                .isEqualTo(scanned));
  }

  private List<String> createRenamedCopies() throws Exception {
    List<String> names = List.of("x", "y", "z");
    runScript("for name in x y z; do cp disk/a disk/$name; done");
    laptop.rescan();
    Thread.sleep(20);
    for (String name : names) {
      moveEntry(name, name + "2");
    }
    laptop.rescan();
    return names.stream().map(name -> name + "2").toList();
  }

  /** Release 0.2.0 leaves this state, as does a fingerprint that arrives from the previous host. */
  @Test
  void fingerprintOfUnverifiedFileIsWithdrawn() throws Exception {
    Revision fingerprint =
        laptop.replica.getSnapshot().findWinner(new RecordKey(file, Fields.FINGERPRINT));
    runScript(EDIT_SCRIPT + "; mv disk/a disk/b");
    laptop.rescan();
    laptop.replica.write(transaction -> transaction.put(fingerprint.key(), fingerprint.body()));

    runComparer(laptop, CopyComparer::runStep);
    assertHashedAgain(laptop, "b", true);
  }

  @Test
  void saveByRenameWithSameSizeAndMtimeGetsNewVersion() throws Exception {
    runAndScan("printf older > disk/photo");
    Id version = laptop.findEntry("photo").contentVersion();

    runAndScan("printf newer > saved; touch -r disk/photo saved; mv saved disk/photo");
    assertThat(laptop.findEntry("photo").contentVersion()).isNotEqualTo(version);
  }

  private void assertHashedAgain(TestDevice device, String path, boolean isEdited) {
    assertThat(countCopies(device)).isEqualTo(1);
    device.close();
    device.start();
    device.rescan();

    compareFiles(device);
    assertThat(countCopies(device)).isEqualTo(isEdited ? 1 : 2);
    assertThat(device.findEntry(path).contentVersion().equals(originalVersion))
        .isEqualTo(!isEdited);
    assertThat(device.readText(device.findEntry(path))).isEqualTo(isEdited ? "new" : "old");
  }

  private long countCopies(TestDevice device) {
    try (Tree tree = new Tree(device.replica)) {
      TreeView view = tree.getView();
      return Copies.locateFile(view, view.resolveId(file.toString())).fileCount();
    }
  }

  private static void compareFiles(TestDevice device) {
    runComparer(
        device,
        comparer ->
            waitUntil("the files are compared", () -> !comparer.runStep() && comparer.isIdle()));
  }

  private static void runComparer(TestDevice device, Consumer<CopyComparer> action) {
    try (Tree tree = new Tree(device.replica)) {
      action.accept(
          new CopyComparer(
              device.replica, tree::getView, device.volumes.getLocalFiles(), () -> false, () -> 0));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void inodeLogTellsWhetherAFileOnAnAdoptedDriveWasEdited(boolean isEdited) throws Exception {
    TestDevice nas = createSyncedDevice("nas");
    Id version = nas.findEntry("a").contentVersion();
    runScript(isEdited ? EDIT_SCRIPT : "true");

    nas.addVolume(unplugDisk(), "disk", true);

    assertThat(nas.volumes.getLocalFiles().findUnverified(nas.getId("a"))).isNull();
    assertThat(!nas.findEntry("a").contentVersion().equals(version)).isEqualTo(isEdited);
  }
}
