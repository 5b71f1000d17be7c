package hometree.api;

import static hometree.testing.Waiting.waitUntil;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.api.offline.PageProcess;
import hometree.testing.RequiresPrograms;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.InflaterInputStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the page stores of a device's tree, and how it shows queued edits on top of that. */
@RequiresPrograms("node")
class StoredTreeApiTest extends PairedClientFixture {
  private static final String SONG_FILE = VOLUME + "/music/song.mp3";

  @AutoClose private final PageProcess page;
  private final StringBuilder receivedText = new StringBuilder();

  StoredTreeApiTest() throws IOException {
    page = new PageProcess();
  }

  @Test
  void limitedClientReceivesOnlyItsFolders() throws IOException {
    setNote(owner, SECRET_FILE, "secret-note").requireJson();
    setNote(owner, STORY_FILE, "bedtime").requireJson();

    syncPage(pairTablet(CHILD_FOLDERS + ",'read_only':true"));

    assertThat(receivedText).contains("bedtime").doesNotContain("secret", "music");
    assertStoresOnlyChildFolders();
    syncPage(owner);
    assertThat(receivedText).contains("secret-gifts", "secret-note");
    assertThat(page.runCommand("stat", Map.of("path", SECRET_FILE)).path("id").asText())
        .isEqualTo(getId(SECRET_FILE));
  }

  @Test
  void clientKeepsAndLearnsNothingOfItsFormerFolders() throws IOException {
    syncPage(pairTablet("'folders':['/Devices']"));
    setNote(owner, SECRET_FILE, "secret-note").requireJson();
    receivedText.setLength(0);

    syncPage(pairTablet(CHILD_FOLDERS));

    assertThat(receivedText).isNotEmpty().doesNotContain("secret", "music");
    assertStoresOnlyChildFolders();
  }

  @Test
  void largeAnnotationsAreSentOnceForAllFolders() throws IOException {
    String tags =
        IntStream.range(0, 900)
            .mapToObj(index -> "'" + "x".repeat(250) + index + "'")
            .collect(Collectors.joining(","));
    for (String path : List.of(STORY_FILE, SECRET_FILE)) {
      owner
          .sendJson(
              "POST",
              "/v1/edits",
              "{'edits':[{'id':'%s','add_tags':[%s]}]}".formatted(getId(path), tags))
          .requireJson();
    }
    syncPage(owner);
    assertThat(receivedText).as("several buckets").containsPattern("annotations:[^/]+/[2-9]/1");
    receivedText.setLength(0);

    for (int index = 0; index < 5; index++) {
      owner.sendJson("PUT", "/v1/folders?path=/All" + index, "{'rule':'size:>=0'}").requireJson();
    }
    syncPage(owner);

    assertThat(receivedText).doesNotContain("x899");
    for (String path : List.of("/All4/story.txt", SECRET_FILE)) {
      assertThat(page.runCommand("stat", Map.of("path", path)).at("/details/tags")).hasSize(900);
    }
  }

  @Test
  void blockOfAppendedSegmentsStaysListedWhenOnlyItsValuesChange() throws IOException {
    Path directory = Files.createDirectory(disk.resolve("scans"));
    List<String> names = new ArrayList<>();
    for (int round = 0; round < 3; round++) {
      for (int index = 0; index < 300; index++) {
        names.add("scan" + names.size());
        Files.createFile(directory.resolve(names.getLast()));
      }
      owner.sendJson("POST", "/v1/volumes/rescan", "{}").requireJson();
      syncPage(owner);
    }
    owner.sendJson("PUT", "/v1/folders?path=/All", "{'rule':'size:>=0'}").requireJson();

    syncPage(owner);

    assertThat(
            page.runCommand("list", Map.of("path", VOLUME + "/scans", "limit", 1000))
                .findValuesAsText("name"))
        .isEqualTo(names);
  }

  @Test
  void restartedDeviceSendsNoRowAgain() throws IOException {
    // The vector of the second run only implies the stream of the first.
    restartDevice();
    setNote(owner, STORY_FILE, "bedtime").requireJson();
    syncPage(owner);
    int rowCount = page.runCommand("listStoredIds", Map.of()).size();
    restartDevice();
    Files.writeString(disk.resolve("family/kids/story.txt"), "a longer story than before");
    owner.sendJson("POST", "/v1/volumes/rescan", "{}").requireJson();

    syncPage(owner);

    assertThat(page.runCommand("listStoredIds", Map.of())).hasSize(rowCount + 1);
    assertThat(page.runCommand("stat", Map.of("path", STORY_FILE)).path("size").asInt())
        .isEqualTo(26);
  }

  @Test
  void anotherMemberContinuesTheTreeOnceItCoversIt(@TempDir Path directory) throws IOException {
    try (TestDevice laptop = device.enrolDevice(directory.resolve("laptop"), "laptop")) {
      TestClient other = laptop.getClient();
      other.send("POST", "/v1/sync/pause", "").requireJson();
      setNote(owner, STORY_FILE, "bedtime").requireJson();
      syncPage(owner);
      int rowCount = page.runCommand("listStoredIds", Map.of()).size();
      String token =
          owner.get("/v1/status").response().headers().firstValue("Hometree-Session").orElseThrow();
      String request = "{'token':'" + token + "'}";

      other.sendJson("POST", "/v1/offline/delta", request).assertProblem(503, "replica_behind");

      other.send("POST", "/v1/sync/resume", "").requireJson();
      waitUntil(
          "the laptop covers the token",
          () -> other.sendJson("POST", "/v1/offline/delta", request).getStatus() == 200);
      setNote(other, SONG_FILE, "lullaby").requireJson();
      receivedText.setLength(0);
      syncPage(other);

      assertThat(receivedText).contains("lullaby").doesNotContain("bedtime", "block:.");
      assertThat(page.runCommand("listStoredIds", Map.of())).hasSize(rowCount);
      assertThat(
              page.runCommand("stat", Map.of("path", STORY_FILE))
                  .at("/details/attributes/note")
                  .asText())
          .isEqualTo("bedtime");
    }
  }

  @Test
  void searchSeesQueuedEdits() throws IOException {
    owner
        .sendJson(
            "POST",
            "/v1/edits",
            "{'edits':[{'id':'%s','add_tags':['Old']}]}".formatted(getId(SONG_FILE)))
        .requireJson();
    syncPage(owner);
    assertThat(listStoredNames("rule", "tag:old")).containsExactly("song.mp3");

    queueEdits(
        Map.of("action", "annotate", "id", getId(SONG_FILE), "remove_tags", List.of("old")),
        Map.of(
            "action",
            "annotate",
            "id",
            getId(STORY_FILE),
            "add_tags",
            List.of("old"),
            "set",
            Map.of("rating", "4")));

    assertThat(listStoredNames("rule", "tag:old rating:>3")).containsExactly("story.txt");
    assertThat(listStoredNames("rule", "tag:old")).containsExactly("story.txt");
    assertThat(page.runCommand("list", Map.of("rule", "path:kids")).has("isRefused")).isTrue();
  }

  @Test
  void queuedDisplayNameIsListedOrderedFoundAndMadeUnique() throws IOException {
    owner.sendJson("PUT", "/v1/folders?path=/Mixed", "{'rule':'song OR story'}").requireJson();
    syncPage(owner);
    for (String name : List.of("Zebra 10.mp3", "STORY.txt")) {
      queueEdits(
          Map.of(
              "action", "annotate", "id", getId(SONG_FILE), "set", Map.of("display_name", name)));
      List<String> queuedNames = listStoredNames("path", "/Mixed");
      assertThat(listStoredNames("rule", name)).contains(name);

      owner
          .sendJson(
              "POST",
              "/v1/edits",
              "{'edits':[{'id':'%s','set':{'display_name':'%s'}}]}"
                  .formatted(getId(SONG_FILE), name))
          .requireJson();
      assertThat(queuedNames)
          .isEqualTo(owner.get("/v1/list?path=/Mixed").requireJson().findValuesAsText("name"));
    }
  }

  @Test
  void queuedRemovalOfALinkLeavesTheMatchesOfTheRule() throws IOException {
    linkFile(owner, "/Shared/Songs", SONG_FILE).requireJson();
    linkFile(owner, "/Shared/Songs", STORY_FILE).requireJson();
    syncPage(owner);
    String folderId = getId("/Shared/Songs");

    queueEdits(
        Map.of("action", "unlink", "id", getId(SONG_FILE), "folder_id", folderId),
        Map.of("action", "unlink", "id", getId(STORY_FILE), "folder_id", folderId),
        Map.of("action", "link", "id", getId(SECRET_FILE), "folder_id", folderId),
        Map.of("action", "create_folder", "folder", "/shared/songs/New"),
        Map.of("action", "link", "id", getId(VOLUME + "/music"), "folder", "/Shared/Songs/New"));

    assertThat(listStoredNames("path", "/Shared/Songs"))
        .containsExactly("New", "secret-return.jpg", "song.mp3");
    assertThat(listStoredNames("path", "/Shared/Songs/New/music")).containsExactly("song.mp3");
  }

  @Test
  void mutatedRequestIsAnsweredOrRefusedAsInvalid() {
    String valid =
        "{'vectors':['%s,00000000000000ff-9'],'parts':['block:.3 AAAA 0','outline BBBB']}"
            .formatted(getId(STORY_FILE));
    Random random = new Random(1);
    Set<Integer> statuses = new HashSet<>();
    for (int count = 0; count < 200; count++) {
      char[] characters = valid.toCharArray();
      characters[random.nextInt(characters.length)] = " ,-019x'[]".charAt(random.nextInt(10));
      statuses.add(owner.sendJson("POST", "/v1/offline/delta", new String(characters)).getStatus());
    }
    assertThat(statuses).containsExactlyInAnyOrder(200, 400);
  }

  private void assertStoresOnlyChildFolders() throws IOException {
    List<String> ids = new ArrayList<>();
    page.runCommand("listStoredIds", Map.of()).forEach(id -> ids.add(id.asText()));
    assertThat(ids)
        .containsExactlyInAnyOrderElementsOf(
            Stream.of(
                    "family",
                    "family/kids",
                    "family/kids/story.txt",
                    "family/kids/art",
                    "family/kids/art/cat.jpg",
                    "music/song.mp3")
                .map(path -> getId(VOLUME + "/" + path))
                .toList());
  }

  private void queueEdits(Map<?, ?>... requests) throws IOException {
    page.runCommand("queue", Map.of("requests", List.of(requests)));
  }

  private List<String> listStoredNames(String parameter, String value) throws IOException {
    return page.runCommand("list", Map.of(parameter, value)).findValuesAsText("name");
  }

  private void syncPage(TestClient client) throws IOException {
    boolean isComplete =
        page.syncTree(request -> {
          byte[] response = fetchDelta(client, request);
          receivedText.append(new String(response, ISO_8859_1));
          appendPayloads(response);
          return response;
        });
    assertThat(isComplete).isTrue();
  }

  /** Inflates every zlib stream in {@code response}: names and annotations are sent as such. */
  private void appendPayloads(byte[] response) {
    for (int start = 0; start < response.length; start++) {
      try (InputStream input =
          new InflaterInputStream(new ByteArrayInputStream(response, start, response.length))) {
        receivedText.append(new String(input.readAllBytes(), ISO_8859_1));
      } catch (IOException _) {
        // No stream starts here.
      }
    }
  }
}
