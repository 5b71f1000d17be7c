package hometree.release;

import static hometree.release.DeviceDescription.describeRecords;
import static hometree.release.DeviceDescription.describeSettings;
import static hometree.testing.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.api.TestClient;
import hometree.api.TestDevice;
import hometree.model.DeviceId;
import hometree.node.SessionGate;
import hometree.platform.Platform;
import hometree.platform.rocksdb.RocksKeyValueStore;
import hometree.replica.Replica;
import hometree.scan.SystemEnvironment;
import hometree.scan.VolumeManager;
import hometree.scan.volume.DriveBundles;
import hometree.store.KeyValueStore;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributeView;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Opens what {@link ReleaseFixtureWriter} wrote on a released commit. The desktop and the laptop
 * have a checkpoint and a trimmed log, the phone has only an older state transfer, and the tablet
 * has only joined. All are paused, so none dials its saved addresses.
 */
@ParameterizedClass
@ValueSource(strings = {"9e3c914", "25e4ff2", "bf24f69", "5484653", "36c0bc8"})
class ReleasedStateTest {
  @Parameter String commit;
  @TempDir Path root;

  @BeforeEach
  void extractArchive() throws IOException, InterruptedException {
    FixtureArchive.extractArchive(commit, root);
    restoreLinkMtime();
  }

  /** The archives store whole seconds, and the release indexed the link with milliseconds. */
  private void restoreLinkMtime() throws IOException {
    Matcher modified =
        Pattern.compile("/pictures/link \\{.*?\"modified\":\"([^\"]+)")
            .matcher(Files.readString(root.resolve("desktop.records")));
    assertThat(modified.find()).isTrue();
    Files.getFileAttributeView(
            root.resolve("pictures/link"), BasicFileAttributeView.class, LinkOption.NOFOLLOW_LINKS)
        .setTimes(FileTime.from(Instant.parse(modified.group(1))), null, null);
  }

  @ParameterizedTest
  @ValueSource(strings = {"desktop", "laptop", "phone"})
  void opensAStateDirectoryAndRestarts(String name) throws IOException {
    String token = Files.readString(root.resolve(name + "/api-token")).strip();
    String session = Files.readString(root.resolve(name + ".session"));
    for (int start = 0; start < 2; start++) {
      try (TestDevice device = startReady(name)) {
        TestClient client =
            device.getAnonymousClient().withToken(token).withHeader(SessionGate.HEADER, session);

        client.get("/v1/list?path=/").requireJson();
        assertThat(describeSettings(client)).isEqualTo(readLines(name + ".settings"));
        assertHoldsRecordsOf(name, device);
        assertThat(root.resolve(name + "/format")).hasContent("hometree state 6");
        assertThat(device.node().getStatus().warnings())
            .noneMatch(line -> line.contains("damaged"));
      }
    }
  }

  @Test
  void readsPinnedAndCachedContentOffline() {
    try (TestDevice laptop = startReady("laptop")) {
      waitUntil("the pin is ready", () -> laptop.node().getPinManager().createReport().ready());

      assertThat(laptop.getClient().get("/v1/pins").requireJson().findValuesAsText("path"))
          .containsExactly("/Devices/desktop/pictures/pinned");
      for (String path : List.of("pictures/pinned/tax.pdf", "pictures/2019/beach.jpg")) {
        assertThat(laptop.getClient().get("/v1/content?path=/Devices/desktop/" + path).getText())
            .isEqualTo(ReleaseFixtureWriter.getContent(path));
      }
    }
  }

  @Test
  void scansTheSameDisksWithoutChanges() throws IOException {
    DeviceId device;
    try (TestDevice desktop = startReady("desktop")) {
      device = desktop.node().getReplica().getDeviceId();
    }
    // A node also compares and hashes files, and the first read of a copied file is a revision.
    try (KeyValueStore store = RocksKeyValueStore.open(root.resolve("desktop/store"));
        VolumeManager volumes =
            VolumeManager.open(
                Replica.openStandalone(store, device),
                new SystemEnvironment(),
                root.resolve("desktop"),
                () -> false,
                DriveBundles.NONE,
                Platform.detectPlatform()::openVolume)) {
      volumes.addVolume(root.resolve("pictures"), "pictures", false, true);
      volumes.rescanAll();
    }
    Files.move(root.resolve("pictures"), root.resolve("unplugged"));

    try (TestDevice desktop = startReady("desktop")) {
      assertThat(normalizeAfterScan(describeRecords(desktop.getClient())))
          .isEqualTo(normalizeAfterScan(readLines("desktop.records")));
    }
  }

  /** Extraction changes every ctime, so a file's first read gives it a new content version. */
  @Test
  void revisesOnlyTheFilesThatItHashesAndOnlyAtTheFirstStart() throws IOException {
    List<String> released = readLines("desktop.records");
    List<String> records;
    try (TestDevice desktop = startReady("desktop")) {
      desktop
          .node()
          .getVolumeManager()
          .addVolume(root.resolve("pictures"), "pictures", false, true);
      records = describeAfterHashing(desktop);
    }

    assertThat(removeFileRevisions(records)).isEqualTo(removeFileRevisions(released));
    assertThat(records)
        .filteredOn(line -> !released.contains(line))
        .as("only files with annotations or possible copies are hashed")
        .allMatch(ReleasedStateTest::isHashedDesktopFile);
    try (TestDevice desktop = startReady("desktop")) {
      assertThat(describeAfterHashing(desktop)).isEqualTo(records);
    }
  }

  private static List<String> describeAfterHashing(TestDevice device) {
    device.node().getVolumeManager().rescanAll();
    waitUntil("the comparer is idle", () -> !device.node().getStatus().comparing());
    return describeRecords(device.getClient());
  }

  /** A scan revises a hashed file whose inode has changed. Commit 9e3c914 hashed no file. */
  private List<String> normalizeAfterScan(List<String> records) {
    if (commit.equals("9e3c914")) {
      return records;
    }
    return records.stream()
        .map(line ->
            isHashedDesktopFile(line) || line.startsWith("/Devices/travel/maps/route.gpx {")
                ? removeFileRevision(line)
                : line)
        .toList();
  }

  private static boolean isHashedDesktopFile(String line) {
    return line.matches("(?i)[^{]*/(beach.jpg|café ☕.jpg|tax.pdf|readme~\\w+) \\{.*");
  }

  private static List<String> removeFileRevisions(List<String> records) {
    return records.stream().map(ReleasedStateTest::removeFileRevision).toList();
  }

  /** Removes the entry's own revision ID and its history of the field {@code file}. */
  private static String removeFileRevision(String line) {
    return line.replaceFirst("\"revision\":\"[^\"]*\"", "")
        .replaceAll("\\{\"field\":\"file\"[^}]*},?", "")
        .replace(",]", "]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"phone", "tablet"})
  void importsABundle(String name) throws IOException {
    try (TestDevice device = TestDevice.start(root.resolve(name));
        InputStream bundle = Files.newInputStream(root.resolve("all.bundle"))) {
      device.node().getBundleService().importBundle(bundle);

      assertHoldsRecordsOf("desktop", device);
    }
  }

  /** A release refuses only bundles of a later version, and would misread their new properties. */
  @Test
  void exportsBundlesOfALaterVersion() throws IOException {
    ByteArrayOutputStream bundle = new ByteArrayOutputStream();
    try (TestDevice desktop = startReady("desktop")) {
      desktop.node().getBundleService().exportBundle(/* includesAll= */ true, bundle);
    }

    int versionOffset = "hometree-bundle\n".length();
    assertThat(bundle.toByteArray()[versionOffset])
        .isGreaterThan(Files.readAllBytes(root.resolve("all.bundle"))[versionOffset]);
  }

  @Test
  void importsTheRecordsOfAPortableDrive() throws IOException {
    try (TestDevice phone = startReady("phone")) {
      phone.node().getVolumeManager().setDigestRequester(_ -> {});
      phone.node().getVolumeManager().addVolume(root.resolve("drive"), "travel", true, true);
      phone.node().getVolumeManager().rescanAll();

      // The volume's own record gains a revision, which names the phone as its host.
      Predicate<String> isUnchanged = line -> !line.startsWith("/Devices/travel {");
      assertThat(normalizeAfterScan(describeRecords(phone.getClient())))
          .filteredOn(isUnchanged)
          .containsExactlyElementsOf(
              normalizeAfterScan(readLines("desktop.records")).stream()
                  .filter(isUnchanged)
                  .toList());
    }
  }

  private TestDevice startReady(String name) {
    return FixtureArchive.startDevice(root.resolve(name));
  }

  private void assertHoldsRecordsOf(String writerName, TestDevice device) throws IOException {
    assertThat(describeRecords(device.getClient()))
        .containsExactlyElementsOf(readLines(writerName + ".records"));
    assertThat(device.getClient().send("POST", "/v1/verify", "").requireJson().required("problems"))
        .isEmpty();
  }

  private List<String> readLines(String fileName) throws IOException {
    return Files.readAllLines(root.resolve(fileName));
  }
}
