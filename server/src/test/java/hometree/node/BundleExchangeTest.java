package hometree.node;

import static hometree.model.ErrorCode.FORBIDDEN;
import static hometree.model.ErrorCode.INVALID_BUNDLE;
import static hometree.model.ErrorCode.REPLICA_BEHIND;
import static hometree.node.TestHousehold.assertRefused;
import static hometree.node.TestHousehold.hasMarker;
import static hometree.node.TestHousehold.writeMarker;
import static hometree.testing.Waiting.waitUntil;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.ErrorCode;
import hometree.node.bundle.BundleService.ImportResult;
import hometree.transport.TransportOptions;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two nodes that synced once and never connect again. */
class BundleExchangeTest {
  @TempDir Path root;
  private TestHousehold household;
  private Node home;
  private Node cabin;

  @BeforeEach
  void startDisconnectedNodes() {
    household = new TestHousehold(root);
    home = household.startFounder("home");
    cabin = household.startMember(home, "cabin");
    cabin.setPaused(true);
    waitUntil("the link is closed", () -> !home.getStatus().peers().getFirst().connected());
  }

  @AfterEach
  void stopNodes() {
    household.close();
  }

  @Test
  void importsOnceAndRevealsNothing() throws IOException {
    writeMarker(home, "secret-marker");
    byte[] bundle = exportBundle(home, true);

    assertThat(new String(bundle, ISO_8859_1)).doesNotContain("secret-marker", "cabin");
    assertThat(importBundle(cabin, bundle).newChangeCount()).isPositive();
    assertThat(hasMarker(cabin, "secret-marker")).isTrue();
    assertThat(importBundle(cabin, bundle).newChangeCount()).isZero();
    assertThat(importBundle(home, bundle).newChangeCount()).isZero();
    assertThat(cabin.getStatus().recovering()).isFalse();
  }

  @Test
  void refusesEveryTruncationAndEveryChangedByte() throws IOException {
    writeMarker(home, "new");
    byte[] bundle = exportBundle(home, false);

    for (int index = 0; index < bundle.length; index++) {
      byte[] truncated = Arrays.copyOf(bundle, index);
      assertRefused(INVALID_BUNDLE, "bundle", () -> importBundle(cabin, truncated));
      byte[] damaged = bundle.clone();
      damaged[index] ^= (byte) (1 << (index % 8));
      assertRefused(INVALID_BUNDLE, "bundle", () -> importBundle(cabin, damaged));
    }
    byte[] extended = Arrays.copyOf(bundle, bundle.length + 1);
    assertRefused(INVALID_BUNDLE, "follows the signature", () -> importBundle(cabin, extended));
    assertThat(hasMarker(cabin, "new")).isFalse();
    importBundle(cabin, bundle);
    assertThat(hasMarker(cabin, "new")).isTrue();
  }

  @Test
  void refusesAnotherHousehold() throws IOException {
    byte[] bundle = exportBundle(household.startFounder("neighbour"), true);

    assertRefused(FORBIDDEN, "another household", () -> importBundle(cabin, bundle));
  }

  @Test
  void excludesARetiredDeviceAndItsInvitees() throws IOException {
    home.setPaused(true);
    cabin.setPaused(false);
    home.retireDevice("cabin");
    byte[] fromInvitee = exportBundle(household.startMember(cabin, "invitee"), true);
    byte[] fromRetired = exportBundle(cabin, true);
    byte[] fromActive = exportBundle(home, true);

    assertRefused(FORBIDDEN, "retired device \"cabin\"", () -> importBundle(home, fromRetired));
    assertRefused(FORBIDDEN, "invited through the retired", () -> importBundle(home, fromInvitee));
    assertRefused(
        FORBIDDEN,
        "enrols or retires",
        () -> home.getBundleService().importBundle(new ByteArrayInputStream(fromRetired), true));
    assertRefused(FORBIDDEN, "not encrypted for this", () -> importBundle(cabin, fromActive));
  }

  @Test
  void importsTheUnsyncedEditsOfARetiredDeviceOnRequest() throws IOException {
    writeMarker(cabin, "unsynced");
    home.retireDevice("cabin");
    cabin.setPaused(false);
    waitUntil("it learns of its retirement", cabin::isRetired);
    cabin.setPaused(true);
    cabin.close();
    cabin = household.startReady("cabin");
    assertRefused(ErrorCode.DEVICE_RETIRED, "bundle export", () -> writeMarker(cabin, "late"));

    home.getBundleService()
        .importBundle(new ByteArrayInputStream(exportBundle(cabin, false)), true);
    assertThat(hasMarker(home, "unsynced")).isTrue();
    assertThat(home.getStatus().peers()).isEmpty();
  }

  @Test
  void retiredDeviceEncryptsForALaterMemberWhoseBundleItHasRefused() throws IOException {
    writeMarker(cabin, "unsynced");
    home.retireDevice("cabin");
    Node later = household.startMember(home, "later");
    byte[] fromLater = exportBundle(later, true);

    assertRefused(FORBIDDEN, "not encrypted for this", () -> importBundle(cabin, fromLater));
    later
        .getBundleService()
        .importBundle(new ByteArrayInputStream(exportBundle(cabin, true)), true);

    assertThat(hasMarker(later, "unsynced")).isTrue();

    cabin.retireDevice("home");
    byte[] afterRetirement = exportBundle(cabin, true);
    assertRefused(
        FORBIDDEN,
        "not encrypted for this",
        () ->
            later.getBundleService().importBundle(new ByteArrayInputStream(afterRetirement), true));
  }

  @Test
  void neverImportsARetirementFromARetiredDevice() throws IOException {
    household.startMember(home, "tablet");
    importBundle(cabin, exportBundle(home, false));
    home.retireDevice("cabin");
    cabin.retireDevice("tablet");
    ByteArrayInputStream bundle = new ByteArrayInputStream(exportBundle(cabin, false));
    assertRefused(
        FORBIDDEN,
        "retires device \"tablet\"",
        () -> home.getBundleService().importBundle(bundle, true));
    assertThat(home.getStatus().peers()).extracting(DeviceStatus::name).containsExactly("tablet");
  }

  @Test
  void acceptsAnUnknownMemberThroughItsInviters() throws IOException {
    Node second = household.startMember(household.startMember(home, "first"), "second");
    writeMarker(second, "from-second");
    writeMarker(cabin, "from-cabin");
    byte[] early = exportBundle(cabin, false);
    assertRefused(FORBIDDEN, "not encrypted for this", () -> importBundle(second, early));

    assertThat(importBundle(cabin, exportBundle(second, false)).exporterName()).isEqualTo("second");
    importBundle(second, exportBundle(cabin, false));

    assertThat(hasMarker(cabin, "from-second")).isTrue();
    assertThat(hasMarker(second, "from-cabin")).isTrue();
  }

  @Test
  void fillsADeviceThatHasOnlyJoined() throws IOException {
    Node.join(household.getHome("new"), TestHousehold.createCode(home), "new");
    writeMarker(home, "old");
    home.setPaused(true);
    try (Node joined = Node.start(household.getHome("new"), TransportOptions.ofLoopback())) {
      importBundle(joined, exportBundle(home, false));

      assertThat(hasMarker(joined, "old")).isTrue();
      assertThat(joined.getStatus().recovering()).as("the bundle may be old").isTrue();
    }
  }

  @Test
  void leavesOutWhatAMemberHasConfirmedOnlyToTheOtherSide() throws IOException {
    home.setPaused(true);
    cabin.setPaused(false);
    Node tablet = household.startMember(cabin, "tablet");
    importBundle(cabin, exportBundle(tablet, false));

    importBundle(home, exportBundle(cabin, false));

    assertThat(exportBundle(home, false)).hasSizeLessThan(exportBundle(home, true).length);
  }

  @Test
  void suppliesARestoredDeviceWithACompleteBundle() throws IOException {
    rollBackCabin();
    byte[] partial = exportBundle(home, false);

    assertRefused(REPLICA_BEHIND, "--all", () -> importBundle(cabin, partial));
    assertThat(cabin.getStatus().recovering()).isTrue();
    importBundle(cabin, exportBundle(home, true));
    assertThat(hasMarker(cabin, "confirmed")).isTrue();
    waitUntil("the recovery has ended", () -> !cabin.getStatus().recovering());
  }

  @Test
  void recoveryAwaitsTheEditsOfARefusedOwnBundle() throws IOException {
    cabin.close();
    household.copyHome("cabin", "cabin-backup");
    cabin = household.startReady("cabin");
    writeMarker(home, "confirmed");
    importBundle(cabin, exportBundle(home, false));
    writeMarker(cabin, "only-in-bundle");
    byte[] own = exportBundle(cabin, false);
    cabin.close();
    cabin = household.startReady("cabin-backup");
    assertRefused(REPLICA_BEHIND, "--all", () -> importBundle(cabin, own));

    importBundle(cabin, exportBundle(home, true));
    // The export runs on the apply thread after the reaction to the import.
    exportBundle(cabin, false);
    assertThat(cabin.getStatus().recovering()).isTrue();

    importBundle(cabin, own);
    waitUntil("the recovery has ended", () -> !cabin.getStatus().recovering());
  }

  @Test
  void repeatedBundleDoesNotUndoAcceptStale() throws IOException {
    rollBackCabin();
    byte[] partial = exportBundle(home, false);
    assertRefused(REPLICA_BEHIND, "--all", () -> importBundle(cabin, partial));
    cabin.acceptStale(null);
    cabin.close();
    cabin = household.startReady("cabin-backup");

    assertRefused(REPLICA_BEHIND, "--all", () -> importBundle(cabin, partial));

    assertThat(cabin.getStatus().recovering()).isFalse();
  }

  @Test
  void asksForACompleteBundleThroughTheDrive() throws IOException {
    Path drive = Files.createDirectory(root.resolve("drive"));
    home.getVolumeManager().addVolume(drive, "travel", true, true);
    importBundle(cabin, exportBundle(home, false));
    rollBackCabin();
    // Outdates a bundle that was written before the confirmation, which the backup could import.
    writeMarker(home, "later");
    home.getVolumeManager().rescanAll();
    home.close();

    cabin.getVolumeManager().addVolume(drive, "travel", true, true);
    assertThat(cabin.getStatus().recovering()).isTrue();
    assertThat(cabin.getStatus().warnings()).anyMatch(line -> line.contains("exporter and back"));
    cabin.close();
    home = household.startReady("home");
    home.getVolumeManager().rescanAll();
    home.close();
    cabin = household.startReady("cabin-backup");
    cabin.getVolumeManager().rescanAll();

    assertThat(hasMarker(cabin, "confirmed")).isTrue();
    assertThat(hasMarker(cabin, "later")).isTrue();
    // A bundle may predate a revocation, so only a peer ends the restriction of paired clients.
    assertThat(cabin.getStatus().warnings()).singleElement().asString().contains("was restored");
  }

  @Test
  void writesNothingThroughALinkOnTheDrive() throws IOException {
    Path outside = Files.createDirectory(root.resolve("outside"));
    Path markerDirectory = Files.createDirectories(root.resolve("drive/.hometree"));
    Files.createSymbolicLink(markerDirectory.resolve("bundles"), outside);

    home.getVolumeManager().addVolume(root.resolve("drive"), "travel", true, true);
    home.getVolumeManager().rescanAll();

    assertThat(outside).isEmptyDirectory();
    assertThat(home.getStatus().warnings()).anyMatch(line -> line.contains("cannot write"));
  }

  @Test
  void deletesTheBundleOfARetiredDeviceAndSparesFixedVolumes() throws IOException {
    Path bundles = Files.createDirectories(root.resolve("drive/.hometree/bundles"));
    byte[] bundle = exportBundle(cabin, false);
    importBundle(home, bundle);
    Files.write(bundles.resolve(cabin.getReplica().getDeviceId() + ".bundle"), bundle);
    Path fixed = Files.createDirectory(root.resolve("fixed"));
    home.retireDevice("cabin");

    home.getVolumeManager().addVolume(root.resolve("drive"), "travel", true, true);
    home.getVolumeManager().addVolume(fixed, "fixed", false, true);
    home.getVolumeManager().rescanAll();

    assertThat(listNames(bundles)).containsExactly(home.getReplica().getDeviceId() + ".bundle");
    assertThat(listNames(fixed.resolve(".hometree")))
        .containsExactlyInAnyOrder(".gitignore", "inodes", "volume");
  }

  @Test
  void keepsTheBundleOfARetiredDeviceUntilItIsImported() throws IOException {
    Path file =
        Files.createDirectories(root.resolve("drive/.hometree/bundles"))
            .resolve(cabin.getReplica().getDeviceId() + ".bundle");
    writeMarker(cabin, "unsynced");
    Files.write(file, exportBundle(cabin, false));
    home.retireDevice("cabin");

    home.getVolumeManager().addVolume(root.resolve("drive"), "travel", true, true);
    home.getVolumeManager().rescanAll();

    assertThat(file).exists();
    assertThat(hasMarker(home, "unsynced")).isFalse();
    assertThat(home.getStatus().warnings()).anyMatch(line -> line.contains("--from-retired"));

    home.getBundleService().importBundle(new ByteArrayInputStream(Files.readAllBytes(file)), true);
    home.getVolumeManager().rescanAll();

    assertThat(hasMarker(home, "unsynced")).isTrue();
    assertThat(file).doesNotExist();
    assertThat(home.getStatus().warnings()).isEmpty();
  }

  @Test
  void restoredDeviceKeepsItsOwnBundleUntilItCanImportIt() throws IOException {
    Path drive = rollBackCabinBehindItsDrive();
    cabin.acceptStale(null);
    writeMarker(cabin, "after-restore");
    cabin.getVolumeManager().rescanAll();
    assertThat(cabin.getStatus().warnings()).anyMatch(line -> line.contains("this device lacks"));
    Path file = drive.resolve(".hometree/bundles/" + cabin.getReplica().getDeviceId() + ".bundle");
    assertThat(importBundle(home, Files.readAllBytes(file)).requestsAll()).isTrue();
    assertThat(hasMarker(home, "after-restore")).isTrue();

    importBundle(cabin, exportBundle(home, true));
    cabin.getVolumeManager().rescanAll();

    assertThat(hasMarker(cabin, "only-on-drive")).isTrue();
    assertThat(listNames(file.getParent())).containsExactly(file.getFileName().toString());
    assertThat(cabin.getStatus().warnings()).isEmpty();
  }

  @Test
  void restoredDeviceImportsItsOwnBundleOnceAPeerHasSuppliedTheBase() throws IOException {
    rollBackCabinBehindItsDrive();

    cabin.setPaused(false);

    waitUntil("the bundle is imported", () -> hasMarker(cabin, "only-on-drive"));
  }

  @Test
  void everyUserWhoCanWriteToADriveCanWriteItsBundles() throws IOException {
    Path drive = Files.createDirectory(root.resolve("drive"));
    Files.setPosixFilePermissions(drive, PosixFilePermissions.fromString("rwxrwxrwx"));

    home.getVolumeManager().addVolume(drive, "travel", true, true);
    home.getVolumeManager().rescanAll();

    for (String name : List.of(".hometree", ".hometree/bundles")) {
      assertThat(Files.getPosixFilePermissions(drive.resolve(name)))
          .isEqualTo(Files.getPosixFilePermissions(drive));
    }
  }

  /** Replaces the cabin with a backup that lacks a change which it has confirmed. */
  private void rollBackCabin() throws IOException {
    cabin.close();
    household.copyHome("cabin", "cabin-backup");
    cabin = household.startReady("cabin");
    writeMarker(home, "confirmed");
    importBundle(cabin, exportBundle(home, false));
    importBundle(home, exportBundle(cabin, false));
    cabin.close();
    cabin = household.startReady("cabin-backup");
  }

  /** Returns a drive with a bundle of the cabin, whose base the restored cabin lacks. */
  private Path rollBackCabinBehindItsDrive() throws IOException {
    Path drive = Files.createDirectory(root.resolve("drive"));
    cabin.getVolumeManager().addVolume(drive, "travel", true, true);
    cabin.getVolumeManager().rescanAll();
    cabin.close();
    household.copyHome("cabin", "cabin-backup");
    cabin = household.startReady("cabin");
    writeMarker(home, "confirmed");
    importBundle(cabin, exportBundle(home, false));
    writeMarker(cabin, "only-on-drive");
    cabin.getVolumeManager().rescanAll();
    cabin.close();

    cabin = household.start("cabin-backup");
    waitUntil(
        "the bundle is refused",
        () ->
            cabin.getStatus().warnings().stream()
                .anyMatch(line -> line.contains("this device lacks")));
    assertThat(cabin.getStatus().recovering()).isTrue();
    return drive;
  }

  private static List<String> listNames(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.map(file -> file.getFileName().toString()).toList();
    }
  }

  private static byte[] exportBundle(Node node, boolean includesAll) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    node.getBundleService().exportBundle(includesAll, output);
    return output.toByteArray();
  }

  private static ImportResult importBundle(Node node, byte[] bundle) throws IOException {
    return node.getBundleService().importBundle(new ByteArrayInputStream(bundle));
  }
}
