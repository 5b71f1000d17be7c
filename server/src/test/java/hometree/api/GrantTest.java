package hometree.api;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.api.TestClient.Reply;
import hometree.http.Route;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** Clients that are limited to chosen folders or to reading. */
class GrantTest extends PairedClientFixture {
  @Test
  void noRouteRevealsOrChangesAnEntryOutsideTheFolders() {
    TestClient tablet = pairTablet(CHILD_FOLDERS).withHeader("Depth", "1");
    String id = getId(SECRET_FILE);
    String ids = "'ids':['" + id + "']";
    String cursor =
        owner.get("/v1/search?rule=secret&limit=1").requireJson().path("next_cursor").asText();
    String selection =
        owner
            .sendJson("POST", "/v1/archive/selections", "{" + ids + "}")
            .requireJson()
            .path("selection")
            .asText();
    List<String> paths =
        List.of(
            "/",
            VOLUME,
            VOLUME + "/family",
            VOLUME + "/family/kids-secret",
            VOLUME + "/secret-tax",
            SECRET_FILE,
            STORY_FILE,
            "/Shared",
            "/Shared/secret.txt",
            "/secret-gifts/story.txt");
    Map<String, List<String>> valuesByParameter =
        Map.of(
            "path", paths,
            "id", paths.stream().map(this::getId).toList(),
            "rule", List.of("secret", "size:0..", "note:secret"),
            "cursor", List.of(cursor),
            "selection", List.of(selection));
    Map<String, String> bodies =
        Map.of(
            "/v1/edits", "{'edits':[{'id':'" + id + "','add_tags':['x']}]}",
            "/v1/offline/edits",
                "{'delivery_id':'"
                    + UUID.randomUUID()
                    + "/1','action':'link','folder':'/Shared/Songs','id':'"
                    + id
                    + "'}",
            "/v1/folders/link", "{'folder':'/Shared/Songs'," + ids + "}",
            "/v1/folders/unlink", "{'folder':'/secret-gifts','ids':['" + getId(STORY_FILE) + "']}",
            "/v1/archive/selections", "{" + ids + "}");

    Set<String> answeredPaths = new TreeSet<>();
    for (Route route : listProtectedRoutes()) {
      List<String> targets = new ArrayList<>(List.of(route.path().replace("*", "")));
      if (route.path().endsWith("*")) {
        paths.forEach(path -> targets.add(route.path().replace("/*", path)));
      }
      for (String name : route.parameters()) {
        valuesByParameter
            .getOrDefault(name, List.of())
            .forEach(value -> targets.add(route.path() + "?" + name + "=" + value));
      }
      String method = route.path().equals("/v1/events") ? "HEAD" : route.method();
      for (String target : targets) {
        String body = bodies.getOrDefault(route.path(), "");
        Reply reply = tablet.sendJson(method, target, body);
        boolean isAnswered = reply.getStatus() < 400;
        if (isAnswered) {
          answeredPaths.add(route.path());
        }
        if (isAnswered || !(target + body).contains("secret")) {
          assertThat(reply.getText() + reply.response().headers())
              .as(target)
              .doesNotContain("secret");
        }
        if (!body.isEmpty()) {
          reply.assertProblem(404, "not_found");
        }
        // OPTIONS does not look its path up.
        if (!method.equals("OPTIONS")
            && (target.endsWith(id) || target.matches(".*[/-]secret.*"))) {
          assertThat(reply.getStatus()).as(target).isIn(403, 404);
        }
      }
    }
    assertThat(answeredPaths)
        .containsExactlyInAnyOrder(
            "/*",
            "/dav/*",
            "/v1/archive",
            "/v1/archive/summary",
            "/v1/content",
            "/v1/digest",
            "/v1/events",
            "/v1/lan/members",
            "/v1/list",
            "/v1/offline/delta",
            "/v1/offline/receipts",
            "/v1/offline/session",
            "/v1/search",
            "/v1/stat",
            "/v1/status",
            "/v1/uploads/directories");
  }

  @Test
  void scopedClientUsesItsFolders() throws Exception {
    TestClient tablet = pairTablet(CHILD_FOLDERS);
    assertThat(listNames(tablet, "list?path=/")).containsExactly("Devices", "Shared");
    assertThat(listNames(tablet, "list?path=" + VOLUME + "/FAMILY")).containsExactly("kids");
    assertThat(listNames(tablet, "list?path=/Shared/Songs")).containsExactly("song.mp3");
    String cursor =
        tablet.get("/v1/search?rule=size:0..&limit=1").requireJson().path("next_cursor").asText();
    assertThat(listNames(tablet, "search?cursor=" + cursor))
        .containsExactly("song.mp3", "story.txt");
    assertThat(tablet.get("/v1/content?id=" + getId("/Shared/Songs/song.mp3")).getText())
        .isEqualTo("music/song.mp3");
    assertThat(tablet.get("/v1/thumbnail?path=" + VOLUME + "/family/kids/art/cat.jpg").getStatus())
        .isEqualTo(200);
    assertThat(tablet.get("/v1/archive?path=/").getText()).contains("story.txt", "song.mp3");
    try (var events = tablet.openStream("/v1/events").body()) {
      assertThat(events.readNBytes(40)).asString().contains("data: {\"tree_digest\"");
    }

    setNote(tablet, STORY_FILE, "mine").requireJson();
    linkFile(tablet, "/Shared/Songs", STORY_FILE).requireJson();
    setNote(tablet, VOLUME + "/family", "mine").assertProblem(403, "forbidden");
    linkFile(tablet, "/Shared/Songs", VOLUME + "/family").assertProblem(403, "forbidden");
    linkFile(tablet, "/Shared", STORY_FILE).assertProblem(403, "forbidden");
  }

  @Test
  void limitedClientReadsOnlyRecordedDigestsInItsFolders() {
    TestClient tablet = pairTablet(CHILD_FOLDERS + ",'read_only':true");
    String storyTarget = "/v1/digest?id=" + getId(STORY_FILE);
    var expectedDigest = owner.send("POST", storyTarget, "").requireJson();
    assertThat(tablet.get(storyTarget).requireJson()).isEqualTo(expectedDigest);
    tablet.send("POST", storyTarget, "").assertProblem(403, "forbidden");

    String secretTarget = "/v1/digest?id=" + getId(SECRET_FILE);
    owner.send("POST", secretTarget, "").requireJson();
    tablet.get(secretTarget).assertProblem(404, "not_found");
  }

  @Test
  void grantFollowsItsFolderAndSurvivesPairingAgainAndARestart() {
    TestClient tablet = pairTablet("'folders':['/Shared/Songs']");
    owner
        .sendJson("POST", "/v1/folders/move", "{'from':'/Shared/Songs','to':'/Music'}")
        .requireJson();
    owner.sendJson("PUT", "/v1/folders?path=/Shared/Songs", "{'rule':'secret'}").requireJson();
    pairTablet("'read_only':true");
    restartDevice();
    assertThat(listNames(tablet, "list")).containsExactly("Music");
    setNote(tablet, "/Music/song.mp3", "mine").assertProblem(403, "forbidden");

    owner.send("DELETE", "/v1/folders?path=/Music", "").requireJson();
    assertThat(listNames(tablet, "search?rule=size:0..")).isEmpty();
    for (String folders : List.of("[]", "['']", "null")) {
      owner
          .sendJson("POST", "/v1/lan/clients", "{'name':'tablet','folders':" + folders + "}")
          .assertProblem(400, "invalid_request");
    }
    assertThat(pairTablet("'folders':['/']").get("/dav" + SECRET_FILE).getStatus()).isEqualTo(200);
  }

  @Test
  void readOnlyClientCannotUseAnyWritingRoute() {
    TestClient tablet = pairTablet("'read_only':true");
    assertThat(
            listProtectedRoutes().stream()
                .filter(route -> !Set.of("GET", "OPTIONS", "PROPFIND").contains(route.method()))
                .filter(route -> tablet.send(route.method(), route.path(), "").getStatus() != 403)
                .map(Route::path))
        .containsExactlyInAnyOrder(
            "/v1/archive/selections",
            "/v1/offline/delta",
            "/v1/offline/excluded",
            "/v1/offline/receipts");
    assertThat(tablet.get("/dav" + SECRET_FILE).getStatus()).isEqualTo(200);
  }

  private List<Route> listProtectedRoutes() {
    return device.server().getRoutes().stream()
        .filter(route -> route.requiredRole() != Route.Role.ANONYMOUS)
        .toList();
  }

  private static List<String> listNames(TestClient client, String target) {
    return client.get("/v1/" + target).requireJson().path("entries").findValuesAsText("name");
  }
}
