package hometree.api;

import com.fasterxml.jackson.databind.JsonNode;
import java.awt.image.BufferedImage;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.zip.InflaterInputStream;
import javax.imageio.ImageIO;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A device with a LAN listener. Everything outside the children's folders has "secret" in it. */
@Timeout(120)
abstract class PairedClientFixture {
  static final String VOLUME = "/Devices/nas/disk";
  static final String SECRET_FILE = VOLUME + "/secret-tax/secret-return.jpg";
  static final String STORY_FILE = VOLUME + "/family/kids/story.txt";
  static final String CHILD_FOLDERS = "'folders':['" + VOLUME + "/family/kids','/Shared/Songs']";

  TestDevice device;
  TestClient owner;
  Path disk;
  private TestClient anonymous;

  @BeforeEach
  void startDevice(@TempDir Path directory) throws Exception {
    disk = directory.resolve("disk");
    for (String name :
        List.of(
            "family/kids/story.txt",
            "family/kids/art/cat.jpg",
            "family/secret.txt",
            "family/kids-secret/a.txt",
            "music/song.mp3",
            "secret-tax/secret-return.jpg")) {
      Path file = disk.resolve(name);
      Files.createDirectories(file.getParent());
      Files.writeString(file, name);
      if (name.endsWith(".jpg")) {
        ImageIO.write(
            new BufferedImage(name.length(), 8, BufferedImage.TYPE_INT_RGB), "jpg", file.toFile());
      }
    }
    device = TestDevice.createHousehold(directory.resolve("home"), "nas");
    device.addVolume(disk, "disk");
    owner = device.getClient();
    owner.sendJson("PUT", "/v1/folders?path=/Shared", "{'rule':'name:secret*'}").requireJson();
    owner.sendJson("PUT", "/v1/folders?path=/Shared/Songs", "{'rule':'ext:mp3'}").requireJson();
    owner.sendJson("PUT", "/v1/folders?path=/secret-gifts", "{}").requireJson();
    linkFile(owner, "/secret-gifts", STORY_FILE).requireJson();
    setNote(owner, VOLUME + "/family", "secret").requireJson();
    JsonNode status = owner.sendJson("PUT", "/v1/lan", "{'listen':'127.0.0.1:0'}").requireJson();
    anonymous = new TestClient(device.createTlsClient(), status.at("/urls/0").asText(), Map.of());
  }

  @AfterEach
  void stopDevice() {
    anonymous.http().shutdownNow();
    device.close();
  }

  void restartDevice() {
    device = device.restart();
    owner = device.getClient();
  }

  /** Pairs the tablet with these further {@code members} in the request. */
  TestClient pairTablet(String members) {
    return pairClient("tablet", members);
  }

  TestClient pairClient(String name, String members) {
    return anonymous.withToken(
        owner
            .sendJson("POST", "/v1/lan/clients", "{'name':'" + name + "'," + members + "}")
            .requireJson()
            .path("token")
            .asText());
  }

  /** Returns the uncompressed response. */
  static byte[] fetchDelta(TestClient client, String request) {
    byte[] compressed = client.send("POST", "/v1/offline/delta", request).response().body();
    try (InputStream input = new InflaterInputStream(new ByteArrayInputStream(compressed))) {
      return input.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  JsonNode getDetails(String path) {
    return owner.get("/v1/stat?path=" + path).requireJson();
  }

  String getId(String path) {
    return getDetails(path).path("id").asText();
  }

  TestClient.Reply linkFile(TestClient client, String folderPath, String path) {
    return client.sendJson(
        "POST",
        "/v1/folders/link",
        "{'folder':'%s','ids':['%s']}".formatted(folderPath, getId(path)));
  }

  TestClient.Reply setNote(TestClient client, String path, String note) {
    return client.sendJson(
        "POST",
        "/v1/edits",
        "{'edits':[{'id':'%s','set':{'note':'%s'}}]}".formatted(getId(path), note));
  }
}
