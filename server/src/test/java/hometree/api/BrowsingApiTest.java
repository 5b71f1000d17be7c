package hometree.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import com.fasterxml.jackson.databind.JsonNode;
import hometree.api.TestClient.Reply;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Anchored pages, archives and local directories. */
class BrowsingApiTest {
  private static final String VOLUME = "/Devices/laptop/disk";

  private static Path directory;
  private static TestDevice device;
  private static TestClient client;

  @BeforeAll
  static void startDevice(@TempDir Path temporaryDirectory) throws IOException {
    directory = temporaryDirectory;
    Path disk = directory.resolve("disk");
    Files.createDirectories(disk.resolve("m/empty"));
    Files.createDirectories(directory.resolve(".hidden"));
    for (String name : new String[] {"a.txt", "b", "c", "m/A.txt", "m/é", "m/..\\x", "m/C:x"}) {
      Files.writeString(disk.resolve(name), name);
    }
    Files.createSymbolicLink(disk.resolve("m/link"), directory);
    device = TestDevice.createHousehold(directory.resolve("home"), "laptop");
    device.addVolume(disk, "disk");
    client = device.getClient();
  }

  @AfterAll
  static void stopDevice() {
    device.close();
  }

  @Test
  void aPageFollowsMostOfItsAnchors() {
    String target =
        "/v1/list?limit=1&directories_first=true&path=" + VOLUME + "&offset=52&anchors=";
    String anchors =
        "51:%s,900:%s,53:%s,7:%s"
            .formatted(getId("a.txt"), getId("b"), getId("c"), getId("m/empty"));
    JsonNode page = client.get(target + anchors).requireJson();
    assertThat(page.path("offset").asInt()).isEqualTo(2);
    assertThat(page.findValuesAsText("name")).containsExactly("b");
    assertThat(client.get(target + "7:root").requireJson().path("offset").asInt()).isEqualTo(52);
    client.get(target + "b").assertProblem(400, "invalid_request");
    client.get(target + "1:root,".repeat(9) + "1:root").assertProblem(400, "invalid_request");
  }

  @Test
  void listsAnnotationsOnRequest() {
    client
        .sendJson(
            "POST",
            "/v1/edits",
            "{'edits':[{'id':'%s','set':{'rating':4},'add_tags':['tax']}]}".formatted(getId("b")))
        .requireJson();
    JsonNode page = client.get("/v1/list?annotations=true&path=" + VOLUME).requireJson();
    assertThat(page.at("/entries/1/tags/0").asText()).isEqualTo("tax");
    assertThat(page.findValuesAsText("rating")).containsExactly("4");
    assertThat(client.get("/v1/list?annotations=true").requireJson().findValues("tags")).isEmpty();
  }

  @Test
  void archiveMembersArePrivate() throws IOException {
    byte[] archive = client.get("/v1/archive?path=" + VOLUME).response().body();
    try (FileSystem zip =
        FileSystems.newFileSystem(
            Files.write(directory.resolve("modes.zip"), archive),
            Map.of("enablePosixFileAttributes", true))) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(zip.getPath("m"))))
          .isEqualTo("rwx------");
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(zip.getPath("a.txt"))))
          .isEqualTo("rw-------");
    }
  }

  @Test
  void archivesADirectoryWithNamesThatStayInsideTheTarget() throws IOException {
    Reply reply = client.get("/v1/archive?path=" + VOLUME);
    assertThat(reply.getHeader("Content-Disposition")).contains("disk.zip");
    assertThat(readArchive(reply))
        .containsOnlyKeys("a.txt", "b", "c", "m/", "m/A.txt", "m/é", "m/.._x", "m/C_x", "m/empty/")
        .contains(entry("m/é", "m/é"), entry("m/.._x", "m/..\\x"));
    JsonNode summary = client.get("/v1/archive/summary?path=" + VOLUME).requireJson();
    assertThat(summary.toString())
        .isEqualTo("{\"file_count\":7,\"byte_count\":29,\"unavailable\":[]}");
    client.get("/v1/archive").assertProblem(400, "invalid_request");
    client.get("/v1/archive?path=" + VOLUME + "/b").assertProblem(400, "not_a_directory");
  }

  @Test
  void numbersEqualNamesInSelectionsAndSearches() throws IOException {
    String token =
        client
            .sendJson(
                "POST",
                "/v1/archive/selections",
                "{'ids':['%s','%s']}".formatted(getId("a.txt"), getId("m/A.txt")))
            .requireJson()
            .path("selection")
            .asText();
    assertThat(readArchive(client.get("/v1/archive?selection=" + token)))
        .containsOnly(entry("a.txt", "a.txt"), entry("A (2).txt", "m/A.txt"));
    assertThat(readArchive(client.get("/v1/archive?rule=ext:txt")).values())
        .containsExactlyInAnyOrder("a.txt", "m/A.txt");
    client.get("/v1/archive?selection=old").assertProblem(404, "not_found");
  }

  @Test
  void directorySelectedInAnAlbumOmitsItsHiddenFiles() throws IOException {
    client.sendJson("PUT", "/v1/folders?path=/Linked", "{'rule':''}").requireJson();
    String ids = "'ids':['%s']".formatted(getId("m"));
    client.sendJson("POST", "/v1/folders/link", "{'folder':'/Linked'," + ids + "}").requireJson();
    setHidden("m/A.txt", true);

    for (String parent : List.of("/Linked", VOLUME)) {
      String token =
          client
              .sendJson(
                  "POST", "/v1/archive/selections", "{%s,'parent':'%s'}".formatted(ids, parent))
              .requireJson()
              .path("selection")
              .asText();
      assertThat(readArchive(client.get("/v1/archive?selection=" + token)).containsKey("m/A.txt"))
          .as(parent)
          .isEqualTo(parent.equals(VOLUME));
    }
    setHidden("m/A.txt", false);
  }

  @Test
  void archiveOfOneSelectedDirectoryHasItsName() {
    String token =
        client
            .sendJson("POST", "/v1/archive/selections", "{'ids':['%s']}".formatted(getId("m")))
            .requireJson()
            .path("selection")
            .asText();

    assertThat(client.get("/v1/archive?selection=" + token).getHeader("Content-Disposition"))
        .contains("\"m.zip\"");
  }

  @Test
  void anUnavailableFileFailsTheArchiveOrIsNamedInIt() throws IOException {
    try (TestDevice phone = device.enrolDevice(directory.resolve(".phone"), "phone")) {
      TestClient phoneClient =
          phone
              .getClient()
              .withHeader("Hometree-Session", client.get("/v1/list").getHeader("Hometree-Session"));
      phoneClient.get("/v1/list?path=" + VOLUME).requireJson();
      phoneClient.send("POST", "/v1/sync/pause", "").requireJson();
      assertThat(
              phoneClient.get("/v1/archive?path=" + VOLUME).assertProblem(503, "owner_unreachable"))
          .contains("laptop");
      assertThat(
              phoneClient
                  .get("/v1/archive/summary?path=" + VOLUME)
                  .requireJson()
                  .path("unavailable")
                  .toString())
          .isEqualTo("[{\"device\":\"laptop\",\"file_count\":7}]");
      Map<String, String> members =
          readArchive(phoneClient.get("/v1/archive?skip_unavailable=true&path=" + VOLUME));
      assertThat(members).containsOnlyKeys("m/", "m/empty/", "Files left out.txt");
      assertThat(members.get("Files left out.txt")).hasLineCount(7).contains(VOLUME + "/m/é");
    }
  }

  @Test
  void listsLocalDirectories() {
    JsonNode listing = client.get("/v1/directories?path=" + directory + "/disk/..").requireJson();
    assertThat(listing.findValuesAsText("name")).containsExactly("disk", "home");
    assertThat(listing.path("parent").asText()).isEqualTo(String.valueOf(directory.getParent()));
    client.get("/v1/directories?path=" + directory + "/disk/b").assertProblem(404, "not_found");
    client.get("/v1/directories?path=disk").assertProblem(400, "invalid_path");
  }

  private static String getId(String name) {
    return client.get("/v1/stat?path=" + VOLUME + "/" + name).requireJson().path("id").asText();
  }

  /** Returns the text of each member that the archive's index names. */
  private static Map<String, String> readArchive(Reply reply) throws IOException {
    assertThat(reply.getStatus()).isEqualTo(200);
    Map<String, String> members = new TreeMap<>();
    try (ZipFile zip =
        new ZipFile(Files.write(directory.resolve("a.zip"), reply.response().body()).toFile())) {
      for (ZipEntry member : Collections.list(zip.entries())) {
        members.put(member.getName(), new String(zip.getInputStream(member).readAllBytes(), UTF_8));
      }
    }
    return members;
  }

  private static void setHidden(String name, boolean isHidden) {
    String body = "{'edits':[{'id':'%s','set':{'hidden':%b}}]}".formatted(getId(name), isHidden);
    client.sendJson("POST", "/v1/edits", body).requireJson();
  }
}
