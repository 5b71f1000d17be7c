package hometree.upload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import hometree.api.TestClient;
import hometree.api.TestDevice;
import hometree.model.Sha256;
import hometree.testing.Waiting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A NAS with a managed volume, and a laptop that forwards. Each test has its own directory. */
@Timeout(180)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class UploadFixture {
  static final String VOLUME = "/Devices/nas/store";

  Path temporary;
  Path volumeRoot;
  TestDevice nas;
  TestDevice laptop;

  /** The laptop's owner. */
  TestClient client;

  /** The test's directory in the tree, and on the disk. */
  String directory;

  Path disk;

  @BeforeAll
  void startHousehold(@TempDir Path root) throws IOException {
    temporary = root;
    volumeRoot = Files.createDirectory(root.resolve("store"));
    nas = TestDevice.createHousehold(root.resolve("nas"), "nas");
    nas.getClient()
        .sendJson(
            "POST",
            "/v1/volumes",
            "{'path':'%s','name':'store','managed':true}".formatted(volumeRoot))
        .requireJson();
    laptop = nas.enrolDevice(root.resolve("laptop"), "laptop");
    client = laptop.getClient();
    Waiting.waitUntil(
        "the laptop lists the volume",
        () -> client.get("/v1/stat?path=" + VOLUME).getStatus() == 200);
  }

  @BeforeEach
  void createDirectory(TestInfo test) {
    String name = test.getTestMethod().orElseThrow().getName();
    directory = VOLUME + "/" + name;
    disk = volumeRoot.resolve(name);
    client.send("POST", "/v1/uploads/directories?path=" + directory, "").requireJson();
  }

  @AfterAll
  void stopHousehold() {
    laptop.close();
    nas.close();
  }

  static String computeDigest(String content) {
    return HexFormat.of().formatHex(Sha256.computeDigest(content.getBytes(UTF_8)));
  }

  /** {@code parameters} are further ones, each after an ampersand. */
  TestClient.Reply putFile(String name, String content, String parameters) {
    return client.send(
        "PUT",
        "/v1/uploads?directory=" + directory + "&name=" + TestClient.encodeValue(name) + parameters,
        content);
  }

  List<String> listNames(String path) {
    return client.get("/v1/list?path=" + path).requireJson().findValuesAsText("name");
  }

  JsonNode listVersions() {
    return client.get("/v1/versions?path=" + directory).requireJson().path("entries");
  }

  void assertNothingStored() {
    assertThat(listNames(directory)).isEmpty();
    assertThat(disk).isEmptyDirectory();
    Waiting.waitUntil("the staged file is deleted", this::isStagingEmpty);
  }

  private boolean isStagingEmpty() {
    try (Stream<Path> files = Files.list(volumeRoot.resolve(".hometree/staging"))) {
      return files.findAny().isEmpty();
    } catch (IOException absent) {
      return true;
    }
  }
}
