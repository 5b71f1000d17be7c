package hometree.api;

import static hometree.testing.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.VersionVector;
import hometree.platform.Platform;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumePath;
import java.awt.image.BufferedImage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Objects;
import java.util.stream.Stream;
import javax.imageio.ImageIO;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What other members keep and show of a directory that its owner has stopped sharing. */
@Timeout(120)
class ExclusionTest {
  private static final String VOLUME = "/Devices/owner/disk";
  private static final String PRIVATE = VOLUME + "/Private";
  private static final String PHOTO = PRIVATE + "/photo.jpg";

  private Path disk;
  private TestDevice owner;
  private TestDevice sibling;

  @BeforeEach
  void shareAnnotatedPhoto(@TempDir Path directory) throws IOException {
    disk = directory.resolve("disk");
    Files.createDirectories(disk.resolve("Private"));
    ImageIO.write(
        new BufferedImage(8, 8, BufferedImage.TYPE_INT_RGB),
        "jpg",
        disk.resolve("Private/photo.jpg").toFile());
    owner = TestDevice.createHousehold(directory.resolve("owner"), "owner");
    owner.addVolume(disk, "disk");
    String id = owner.getClient().get("/v1/stat?path=" + PHOTO).requireJson().path("id").asText();
    owner
        .getClient()
        .sendJson(
            "POST", "/v1/edits", "{'edits':[{'id':'%s','set':{'note':'secret'}}]}".formatted(id))
        .requireJson();
    sibling = owner.enrolDevice(directory.resolve("sibling"), "sibling");
    waitForSync();
  }

  @AfterEach
  void stopDevices() {
    sibling.close();
    owner.close();
  }

  @Test
  void pinnedBytesAndThumbnailsAreDeleted() throws IOException {
    sibling.getClient().send("PUT", "/v1/pins?path=" + PRIVATE, "").requireJson();
    waitUntil(
        "the pin is ready",
        () -> sibling.getClient().get("/v1/pins").requireJson().path("ready").asBoolean());
    assertThat(sibling.getClient().get("/v1/thumbnail?path=" + PHOTO).getStatus()).isEqualTo(200);
    assertThat(countCacheFiles(sibling)).isEqualTo(2);

    Files.writeString(disk.resolve(".hometreeignore"), "Private/");
    rescanDisk();

    waitUntil("the caches are empty", () -> countCacheFiles(sibling) + countCacheFiles(owner) == 0);
  }

  @Test
  void bytesOfAFileThatWasDeletedEarlierAreDeleted() throws IOException {
    Path file = Files.writeString(disk.resolve("Private/plain.txt"), "secret");
    rescanDisk();
    String query = "?path=" + PRIVATE + "/plain.txt";
    String id = sibling.getClient().get("/v1/stat" + query).requireJson().path("id").asText();
    assertThat(sibling.getClient().get("/v1/content" + query).getText()).isEqualTo("secret");
    Files.delete(file);
    rescanDisk();
    assertThat(countCacheFiles(sibling)).isOne();
    assertThat(listWithdrawn(id)).doesNotContain(id);

    sendCommand(owner, "exclude", PRIVATE).requireJson();

    waitUntil("the cache is empty", () -> countCacheFiles(sibling) == 0);
    assertThat(listWithdrawn(id)).contains(id);
  }

  @Test
  void onlyTheOwnerListsTheAnnotationsUntilItIsRetired() {
    sendCommand(owner, "exclude", PRIVATE).requireJson();
    waitForSync();
    assertThat(listMissing(owner)).contains("photo.jpg", "secret");
    assertThat(listMissing(sibling)).doesNotContain("photo.jpg", "secret");

    sibling.getClient().send("POST", "/v1/devices/retire?device=owner", "").requireJson();
    assertThat(listMissing(sibling)).contains("photo.jpg", "secret");
  }

  @Test
  void fileThatWasDeletedEarlierIsWithheldWithItsDirectory() throws IOException {
    Files.delete(disk.resolve("Private/photo.jpg"));
    rescanDisk();
    assertThat(listMissing(sibling)).contains("secret");

    sendCommand(owner, "exclude", PRIVATE).requireJson();
    waitForSync();
    assertThat(listMissing(sibling)).doesNotContain("photo.jpg", "secret");
  }

  @Test
  void sharedCopyDoesNotGetTheAnnotations() throws IOException {
    Files.copy(
        disk.resolve("Private/photo.jpg"),
        disk.resolve("photo.jpg"),
        StandardCopyOption.COPY_ATTRIBUTES);
    rescanDisk();

    sendCommand(owner, "exclude", PRIVATE).requireJson();
    waitUntil("matching has ended", () -> !owner.node().getVolumeManager().isMatching());

    assertThat(
            owner
                .getClient()
                .get("/v1/stat?path=" + VOLUME + "/photo.jpg")
                .requireJson()
                .toString())
        .doesNotContain("secret");
    assertThat(listMissing(owner)).contains("secret");
  }

  @Test
  void fileThatLeftForAnotherDeviceBeforeTheExclusionKeepsItsAnnotations(@TempDir Path other)
      throws IOException {
    sibling.addVolume(other, "other");
    owner.close();
    Files.move(disk.resolve("Private/photo.jpg"), other.resolve("photo.jpg"));
    Files.writeString(disk.resolve(".hometreeignore"), "Private/");
    owner = TestDevice.start(owner.home());

    waitUntil(
        "the note follows",
        () ->
            sibling
                .getClient()
                .get("/v1/stat?path=/Devices/sibling/other/photo.jpg")
                .getText()
                .contains("secret"));
  }

  @Test
  void includedFileHasItsAnnotationsAndCanBeMissingAgain() throws IOException {
    sendCommand(owner, "exclude", PRIVATE).requireJson();
    sendCommand(owner, "include", VOLUME + "/private/").requireJson();
    assertThat(owner.getClient().get("/v1/stat?path=" + PHOTO).getText()).contains("secret");

    Files.delete(disk.resolve("Private/photo.jpg"));
    rescanDisk();
    assertThat(listMissing(sibling)).contains("secret");
  }

  @Test
  void exclusionSurvivesARestartAndARename() throws IOException {
    sendCommand(owner, "exclude", PRIVATE).requireJson();
    owner = owner.restart();
    waitUntil("the owner is ready", () -> !owner.node().getStatus().recovering());
    FileStatus root =
        Objects.requireNonNull(
            Platform.detectPlatform().openVolume(disk).readStatus(VolumePath.ROOT));
    if (root.hasUniqueIdentity()) {
      Files.move(disk.resolve("Private"), disk.resolve("Renamed"));
    }
    owner.getClient().send("POST", "/v1/volumes/rescan", "").requireJson();

    assertThat(
            owner
                .getClient()
                .get("/v1/list?path=" + VOLUME)
                .requireJson()
                .path("total_count")
                .asInt(-1))
        .isZero();
  }

  @ParameterizedTest
  @CsvSource({"Old, Private", "Private, Old"})
  void eachOfTwoDirectoriesOfOneExclusionIsIncludedAlone(String included, String other)
      throws IOException {
    sendCommand(owner, "exclude", PRIVATE).requireJson();
    Files.move(disk.resolve("Private"), disk.resolve("Old"));
    Files.createDirectory(disk.resolve("Private"));
    rescanDisk();

    sendCommand(owner, "include", VOLUME + "/" + included).requireJson();

    owner.getClient().get("/v1/stat?path=" + VOLUME + "/" + included).requireJson();
    owner.getClient().get("/v1/stat?path=" + VOLUME + "/" + other).assertProblem(404, "not_found");
  }

  @Test
  void otherPathsAreRefused() {
    assertThat(sendCommand(sibling, "exclude", PRIVATE).assertProblem(400, "invalid_request"))
        .contains("not on a volume of this device");
    assertThat(sendCommand(owner, "exclude", VOLUME).assertProblem(400, "invalid_request"))
        .contains("volume remove");
    assertThat(sendCommand(owner, "exclude", PHOTO).assertProblem(400, "invalid_request"))
        .contains(".hometreeignore");
    assertThat(sendCommand(owner, "include", PRIVATE).assertProblem(404, "not_found"))
        .contains("was not excluded");
  }

  private String listWithdrawn(String id) {
    return sibling
        .getClient()
        .sendJson("POST", "/v1/offline/excluded", "{'ids':['%s']}".formatted(id))
        .requireJson()
        .toString();
  }

  private void rescanDisk() {
    owner.getClient().send("POST", "/v1/volumes/rescan", "").requireJson();
    waitForSync();
  }

  private void waitForSync() {
    VersionVector vector = owner.node().getReplica().getSnapshot().getVector();
    waitUntil(
        "the sibling has synced", () -> sibling.node().getReplica().getSnapshot().covers(vector));
  }

  private static TestClient.Reply sendCommand(TestDevice device, String command, String path) {
    return device.getClient().send("POST", "/v1/volumes/" + command + "?path=" + path, "");
  }

  private static String listMissing(TestDevice device) {
    return device.getClient().get("/v1/missing").requireJson().toString();
  }

  private static int countCacheFiles(TestDevice device) {
    return Stream.of(
            device
                .home()
                .resolve("cache")
                .toFile()
                .listFiles((_, name) -> name.matches("(files|thumbnails|previews)-.*")))
        .mapToInt(directory -> directory.list().length)
        .sum();
  }
}
