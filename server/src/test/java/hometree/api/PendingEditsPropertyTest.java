package hometree.api;

import static hometree.testing.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import hometree.api.offline.PageProcess;
import hometree.testing.RequiresPrograms;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares the page's folders with random queued edits against the device's once it has applied
 * them. Set {@code -Dphone.seeds} for more histories.
 */
@RequiresPrograms("node")
class PendingEditsPropertyTest extends PairedClientFixture {
  private static final int ROUND_COUNT = 12;
  private static final int COPY_GROUP_COUNT = 3;
  private static final List<String> FILE_NAMES =
      List.of("a.txt", "A.TXT", "b.txt", "IMG_1.JPG", "IMG_1.MOV", "Trip", "10.txt", "9.txt");
  private static final List<String> TYPED_NAMES =
      List.of("a.txt", "Trip", "trip ", "IMG_1.mov", "\u00c9t\u00e9", "E\u0301te\u0301", "x\u00a0");

  @AutoClose private final PageProcess page;
  private final Random random = new Random();
  private final List<String> entryIds = new ArrayList<>();
  private final List<String> folderPaths = new ArrayList<>();

  PendingEditsPropertyTest() throws IOException {
    page = new PageProcess();
  }

  static IntStream getSeeds() {
    return IntStream.range(0, Integer.getInteger("phone.seeds", 3));
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void queuedEditsListAsDeliveredOnes(int seed) throws IOException {
    random.setSeed(seed * 7919L);
    createTree();
    for (int round = 0; round < ROUND_COUNT; round++) {
      page.syncTree(request -> fetchDelta(owner, request));
      List<Map<String, Object>> requests = new ArrayList<>();
      for (int count = 1 + random.nextInt(8); count > 0; count--) {
        requests.add(createRequest());
        page.runCommand("queue", Map.of("requests", requests));
      }
      UUID queueId = UUID.randomUUID();
      List<Map<String, Object>> acceptedRequests = new ArrayList<>();
      for (Map<String, Object> request : requests) {
        Map<String, Object> body = new HashMap<>(request);
        body.put("delivery_id", queueId + "/" + (acceptedRequests.size() + 1));
        body.put("base_revisions", listRevisions(request.get("id")));
        String text = new ObjectMapper().writeValueAsString(body);
        if (owner.send("POST", "/v1/offline/edits", text).getStatus() == 200) {
          acceptedRequests.add(request);
        }
      }
      page.runCommand("queue", Map.of("requests", acceptedRequests));
      for (String path : List.copyOf(folderPaths)) {
        JsonNode expected = owner.get("/v1/list?path=" + encodeParameter(path)).requireJson();
        assertThat(describeListing(page.runCommand("list", Map.of("path", path)), path))
            .as("%s in round %d after %s", path, round, acceptedRequests)
            .isEqualTo(describeListing(expected, path));
      }
    }
  }

  /** The files of a group of copies have equal names and sizes, and no other has that size. */
  private void createTree() throws IOException {
    for (String directory : List.of("x", "y", "z")) {
      Path parent = Files.createDirectory(disk.resolve(directory));
      for (String name : FILE_NAMES) {
        Files.writeString(parent.resolve(name), "-".repeat(1000 + entryIds.size()));
        entryIds.add(VOLUME + "/" + directory + "/" + name);
      }
      for (int group = 0; group < COPY_GROUP_COUNT; group++) {
        Files.writeString(parent.resolve("copy" + group + ".pdf"), "c".repeat(50_000 + group));
        entryIds.add(VOLUME + "/" + directory + "/copy" + group + ".pdf");
      }
      entryIds.add(VOLUME + "/" + directory);
    }
    owner.sendJson("POST", "/v1/volumes/rescan", "{}").requireJson();
    entryIds.replaceAll(path -> getId(encodeParameter(path)));
    for (String path : List.of("/family", "/z/b.txt")) {
      String body =
          "{'edits':[{'id':'%s','set':{'hidden':'true'}}]}".formatted(getId(VOLUME + path));
      owner.sendJson("POST", "/v1/edits", body).requireJson();
    }
    entryIds.add(getId(STORY_FILE));
    Map.of(
            "/Album",
            "",
            "/Texts",
            "ext:txt",
            "/Papers",
            "ext:pdf",
            "/Every paper",
            "ext:pdf show:copies")
        .forEach((path, rule) ->
            owner
                .sendJson(
                    "PUT", "/v1/folders?path=" + encodeParameter(path), "{'rule':'" + rule + "'}")
                .requireJson());
    folderPaths.addAll(List.of("/Album", "/Texts", "/Papers", "/Papers", "/Every paper"));
    waitUntil(
        "the copies are compared",
        () ->
            owner.get("/v1/list?path=/Papers").requireJson().path("total_count").asInt()
                == COPY_GROUP_COUNT);
  }

  private Map<String, Object> createRequest() throws IOException {
    String folder = pick(folderPaths);
    List<String> listedIds = page.runCommand("list", Map.of("path", folder)).findValuesAsText("id");
    int action = random.nextInt(10);
    String id = pick(entryIds);
    if (action == 0) {
      String path = folder + "/" + pick(TYPED_NAMES).strip();
      folderPaths.add(path);
      return Map.of("action", "create_folder", "folder", path);
    } else if (action < 3) {
      String name = random.nextInt(4) == 0 ? "" : pick(TYPED_NAMES);
      return Map.of("action", "annotate", "id", id, "set", Map.of("display_name", name));
    }
    listedIds.retainAll(entryIds);
    return action < 6 && !listedIds.isEmpty()
        ? Map.of("action", "unlink", "id", pick(listedIds), "folder", folder)
        : Map.of("action", "link", "id", id, "folder", folder);
  }

  private List<String> listRevisions(@Nullable Object id) {
    return id == null
        ? List.of()
        : owner
            .get("/v1/stat?id=" + id)
            .requireJson()
            .path("attribute_revisions")
            .valueStream()
            .map(JsonNode::asText)
            .toList();
  }

  /** Which copy a rule lists depends on their annotations, and only a device decides that. */
  private static List<String> describeListing(JsonNode listing, String path) {
    var entries = listing.path("entries").valueStream();
    return path.equals("/Papers")
        ? entries.map(entry -> entry.path("size").asText()).sorted().toList()
        : entries.map(entry -> entry.path("name").asText() + " " + entry.path("size")).toList();
  }

  private static String encodeParameter(String text) {
    return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
  }

  private <T> T pick(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
