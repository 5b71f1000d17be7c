package hometree.node;

import static hometree.node.TestHousehold.assertRefused;
import static hometree.node.TestHousehold.createCode;
import static hometree.node.TestHousehold.hasMarker;
import static hometree.node.TestHousehold.writeMarker;
import static hometree.testing.Waiting.waitUntil;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.Body;
import hometree.model.ErrorCode;
import hometree.model.RecordKey;
import hometree.store.DirectoryTrees;
import hometree.store.KeySpace;
import hometree.store.KeyValueStore.Mutation;
import hometree.transport.TransportOptions;
import hometree.transport.membership.Invitation;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The founder holds 100 synced changes and then 5 unsynced ones when its store is damaged. */
class DamagedStoreTest {
  private static final int SYNCED_COUNT = 100;
  private static final int CHANGE_COUNT = 105;

  private final TestHousehold household;
  private final Node nas;
  private final Node laptop;
  private final String invitation;

  DamagedStoreTest(@TempDir Path root) {
    household = new TestHousehold(root);
    nas = household.startFounder("nas");
    laptop = household.startMember(nas, "laptop");
    invitation = createCode(nas);
    IntStream.range(0, SYNCED_COUNT).forEach(i -> writeMarker(nas, "change " + i));
    waitUntil("the changes arrive", () -> hasChanges(laptop, SYNCED_COUNT));
    laptop.setPaused(true);
    IntStream.range(SYNCED_COUNT, CHANGE_COUNT).forEach(i -> writeMarker(nas, "change " + i));
  }

  @AfterEach
  void closeNodes() {
    household.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"store", "store-mirror"})
  void replacesOneDamagedCopyWithoutAPeer(String copyName) throws IOException {
    addPinnedVolume();
    nas.close();
    Files.delete(household.getHome("nas").resolve(copyName).resolve("CURRENT"));

    Node restarted = household.startReady("nas");

    assertHoldsChangesAndLocalState(restarted);
    assertThat(restarted.getStatus().warnings()).anyMatch(line -> line.contains("one copy"));
  }

  @ParameterizedTest
  @CsvSource({"store, store-mirror", "store-mirror, store"})
  void salvagesFromBothCopiesIfNeitherOpens(String withoutCurrent, String withoutTables)
      throws IOException {
    addPinnedVolume();
    nas.close();
    Files.delete(household.getHome("nas").resolve(withoutCurrent).resolve("CURRENT"));
    try (DirectoryStream<Path> tables =
        Files.newDirectoryStream(household.getHome("nas").resolve(withoutTables), "*.sst")) {
      for (Path table : tables) {
        Files.delete(table);
      }
    }

    Node restarted = household.start("nas");
    laptop.setPaused(false);
    waitUntil("it is ready", () -> !restarted.getStatus().recovering());

    assertHoldsChangesAndLocalState(restarted);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void damageToALargeStoreIsFoundAfterTheStart(boolean areBothDamaged) throws IOException {
    Random random = new Random(1);
    for (int index = 0; index < 20; index++) {
      byte[] value = new byte[1 << 20];
      random.nextBytes(value);
      // No start reads this key space.
      nas.getReplica().getStore().putDurably(new byte[] {'Z', (byte) index}, value);
    }
    nas.getReplica().getStore().reclaimSpace();
    nas.close();
    for (String copy : areBothDamaged ? List.of("store", "store-mirror") : List.of("store")) {
      try (Stream<Path> files = Files.list(household.getHome("nas").resolve(copy))) {
        Path table =
            files.max(Comparator.comparingLong(file -> file.toFile().length())).orElseThrow();
        byte[] bytes = Files.readAllBytes(table);
        bytes[bytes.length / 2] ^= 1;
        Files.write(table, bytes);
      }
    }

    Node restarted = household.startReady("nas");
    assertThat(hasChanges(restarted, CHANGE_COUNT)).isTrue();
    if (areBothDamaged) {
      waitUntil("it asks to be reopened", () -> restarted.getReplica().getReopenRequest().isDone());
      restarted.close();
      TransportOptions options = TransportOptions.parse("127.0.0.1:0", List.of(), false);
      try (Node salvaged = Node.start(household.getHome("nas"), options, true)) {
        assertThat(salvaged.getStatus().warnings()).anyMatch(line -> line.contains("rebuilt"));
        assertThat(hasChanges(salvaged, CHANGE_COUNT)).isTrue();
      }
    } else {
      waitUntil(
          "the copy is replaced",
          () -> restarted.getStatus().warnings().toString().contains("one copy"));
    }
  }

  @Test
  void damagedKeyReplacesNoCopy() throws IOException {
    nas.close();
    Path keyFile = household.getHome("nas").resolve("device.key");
    byte[] key = Files.readAllBytes(keyFile);
    byte[] damagedKey = key.clone();
    damagedKey[key.length / 2] ^= 1;
    Files.write(keyFile, damagedKey);

    assertRefused(ErrorCode.DAMAGED_DATA, "device.key", () -> household.start("nas"));
    Files.write(keyFile, key);

    assertThat(household.startReady("nas").getStatus().warnings())
        .noneMatch(line -> line.contains("damaged"));
  }

  @Test
  void warningEndsOnceTheDamagedCopyIsDeleted() throws IOException {
    nas.close();
    Files.delete(household.getHome("nas").resolve("store/CURRENT"));
    Node restarted = household.startReady("nas");
    assertThat(restarted.getStatus().warnings()).anyMatch(line -> line.contains("damaged"));

    DirectoryTrees.deleteRecursively(household.getHome("nas").resolve("store.damaged-copy"));

    waitUntil(
        "the warning ends",
        () ->
            restarted.getStatus().warnings().stream().noneMatch(line -> line.contains("damaged")));
  }

  @Test
  void ignoresTheMirrorOfAnotherDeviceAfterARestore() throws IOException {
    Node other = household.startFounder("other");
    // Its mirror has the higher version, as any mirror has against a backup of 0.2.0.
    IntStream.range(0, 100 * CHANGE_COUNT)
        .forEach(_ -> other.getReplica().getStore().write(List.of(), false));
    writeMarker(other, "foreign");
    other.close();
    addPinnedVolume();
    nas.close();
    Path mirror = household.getHome("nas").resolve("store-mirror");
    DirectoryTrees.deleteRecursively(mirror);
    Files.move(household.getHome("other").resolve("store-mirror"), mirror);

    Node restarted = household.startReady("nas");

    assertThat(hasMarker(restarted, "foreign")).isFalse();
    assertHoldsChangesAndLocalState(restarted);
  }

  private void addPinnedVolume() throws IOException {
    Path volume = Files.createDirectory(household.getHome("photos"));
    nas.getVolumeManager().addVolume(volume, "photos", false, true);
    nas.getPinManager().addPin("/Devices/nas/photos", false);
  }

  private static void assertHoldsChangesAndLocalState(Node node) {
    assertThat(hasChanges(node, CHANGE_COUNT)).isTrue();
    assertThat(node.getPinManager().getPinCount()).isOne();
    waitUntil("the volume is attached", () -> node.getVolumeManager().listVolumes().size() == 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"store", "store-mirror"})
  @EnabledOnOs(OS.LINUX)
  void replacesACopyThatIsDeletedWhileRunning(String copyName) throws IOException {
    nas.close();
    Node restarted = household.startReady("nas");
    Path copy = household.getHome("nas").resolve(copyName);
    Files.move(copy, household.getHome("removed"));

    restarted.getReplica().getStore().verifyChecksums();

    assertThat(copy.resolve("CURRENT")).exists();
  }

  @Test
  void recoversFromCorruptTableBlock() throws IOException {
    nas.close();
    flipByteInLargestFile("nas", ".sst");
    assertRecovers("nas");
  }

  @Test
  void recoversFromCorruptLogRecord() throws IOException {
    household.copyHome("nas", "crashed");
    nas.close();
    flipByteInLargestFile("crashed", ".log");
    assertRecovers("crashed");
  }

  @Test
  void salvagesAnUnsyncedChangeFromTheCorruptLastLogRecord() throws IOException {
    byte[] value = "shares a log record with the batch".getBytes(ISO_8859_1);
    nas.getReplica()
        .write(transaction -> {
          transaction.putLocal(
              new Mutation(KeySpace.NODE.startKey().writeByte('?').toByteArray(), value));
          return transaction.put(RecordKey.ofHousehold("marker:last"), Body.ofText("last"));
        });
    household.copyHome("nas", "crashed");
    nas.close();
    Path log = findLargestFile("crashed", ".log");
    byte[] bytes = Files.readAllBytes(log);
    bytes[new String(bytes, ISO_8859_1).indexOf(new String(value, ISO_8859_1))] ^= 1;
    Files.write(log, bytes);

    assertRecovers("crashed");
    waitUntil("the last change arrives", () -> hasMarker(laptop, "last"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"CURRENT", "MANIFEST-*"})
  void recoversFromLostFile(String glob) throws IOException {
    household.copyHome("nas", "crashed");
    nas.close();
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(household.getHome("crashed").resolve("store"), glob)) {
      for (Path file : files) {
        Files.delete(file);
      }
    }
    assertRecovers("crashed");
  }

  /**
   * Address 0 is never mapped, so reading the start of the process's own memory file fails with
   * EIO.
   */
  @ParameterizedTest
  @ValueSource(strings = {"CURRENT", "MANIFEST-*", "SYNCED", "*.log"})
  @EnabledOnOs(OS.LINUX)
  void recoversFromAFileThatReadsAsAnIoError(String glob) throws IOException {
    nas.close();
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(household.getHome("nas").resolve("store"), glob)) {
      for (Path file : files) {
        Files.delete(file);
        Files.createSymbolicLink(file, Path.of("/proc/self/mem"));
      }
    }
    assertRecovers("nas");
  }

  @Test
  void catchesUpAfterTheStoreIsDeleted() throws IOException {
    nas.close();
    Files.move(household.getHome("nas").resolve("store"), household.getHome("removed"));
    DirectoryTrees.deleteRecursively(household.getHome("nas").resolve("store-mirror"));
    Node restarted = household.start("nas");
    laptop.setPaused(false);
    waitUntil("it is ready", () -> !restarted.getStatus().recovering());
    assertThat(hasChanges(restarted, SYNCED_COUNT)).isTrue();
  }

  /** The mirror is lost too, so the damaged store is salvaged. */
  private void assertRecovers(String directoryName) throws IOException {
    DirectoryTrees.deleteRecursively(household.getHome(directoryName).resolve("store-mirror"));
    Node restarted = household.start(directoryName);
    assertThat(restarted.getStatus().recovering()).isTrue();
    assertThat(restarted.getStatus().warnings()).anyMatch(line -> line.contains("was damaged"));
    laptop.setPaused(false);
    waitUntil(
        "both hold every change",
        () -> hasChanges(restarted, CHANGE_COUNT) && hasChanges(laptop, CHANGE_COUNT));
    // The port may have changed, because the stored one can be among the lost entries.
    Invitation current = Invitation.parse(createCode(restarted));
    String earlier =
        new Invitation(
                current.inviter(), Invitation.parse(invitation).secret(), current.addresses())
            .encode();
    assertRefused(
        ErrorCode.INVALID_INVITATION,
        "does not know",
        () -> Node.join(household.getHome("x"), earlier, "x"));
  }

  private void flipByteInLargestFile(String directoryName, String suffix) throws IOException {
    Path file = findLargestFile(directoryName, suffix);
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 3] ^= 1;
    Files.write(file, bytes);
  }

  private Path findLargestFile(String directoryName, String suffix) throws IOException {
    try (Stream<Path> files = Files.list(household.getHome(directoryName).resolve("store"))) {
      return files
          .filter(path -> path.toString().endsWith(suffix))
          .max(Comparator.comparingLong(path -> path.toFile().length()))
          .orElseThrow();
    }
  }

  private static boolean hasChanges(Node node, int count) {
    return IntStream.range(0, count).allMatch(i -> hasMarker(node, "change " + i));
  }
}
