package hometree.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import hometree.api.TestClient.Reply;
import hometree.http.Exchange;
import hometree.http.Route;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Authentication, the Host and Origin checks, and the refusal of malformed requests. */
class GuardTest {
  private static TestDevice device;

  @BeforeAll
  static void startDevice(@TempDir Path directory) {
    device = TestDevice.createHousehold(directory.resolve("home"), "laptop");
  }

  @AfterAll
  static void stopDevice() {
    device.close();
  }

  @Test
  void everyRouteButThePublicOnesNeedsTheToken() {
    List<String> publicPaths =
        List.of(
            "/*",
            "/login/*",
            "/v1/login",
            "/v1/openapi.yaml",
            "/service-worker.js",
            "/v1/offline/http-cache",
            "/v1/lan/authority.crt");
    TestClient anonymous = device.getAnonymousClient();
    String token = device.server().getToken();
    for (Route route : device.server().getRoutes()) {
      if (!publicPaths.contains(route.path())) {
        for (TestClient client :
            List.of(
                anonymous,
                anonymous.withToken(token + "x"),
                anonymous.withToken(token.substring(1)),
                anonymous.withHeader("Authorization", "Bearer"),
                anonymous.withHeader("Cookie", "hometree=" + token))) {
          Reply reply = client.send(route.method(), route.path().replace("*", ""), "");
          reply.assertProblem(401, "unauthorized");
          assertThat(reply.getHeader("WWW-Authenticate")).isNotEmpty();
        }
      }
    }
  }

  @Test
  void clientWithoutCredentialsGetsOnlyItsOwnSessionBack() {
    String session = device.getClient().get("/v1/list").getHeader("Hometree-Session");
    TestClient anonymous = device.getAnonymousClient().withHeader("Hometree-Session", session);
    Reply write = device.getClient().send("PUT", "/v1/folders?path=/New", "");
    assertThat(write.getHeader("Hometree-Session")).isNotEqualTo(session);
    assertThat(anonymous.get("/v1/list").getHeader("Hometree-Session")).isEqualTo(session);
    assertThat(anonymous.get("/login/").getHeader("Hometree-Session")).isEqualTo(session);
  }

  @Test
  void basicAuthenticationOpensOnlyWebDav() {
    byte[] password = ("anyone:" + device.server().getToken() + "\n").getBytes(UTF_8);
    TestClient client =
        device
            .getAnonymousClient()
            .withHeader("Authorization", "Basic " + Base64.getEncoder().encodeToString(password));
    assertThat(client.send("OPTIONS", "/dav/", "").getHeader("DAV")).isEqualTo("1");
    client.get("/v1/status").assertProblem(401, "unauthorized");
    client
        .withHeader("Authorization", "Basic !!")
        .send("OPTIONS", "/dav/", "")
        .assertProblem(401, "unauthorized");
  }

  @ParameterizedTest
  @ValueSource(strings = {"example.test", "127.0.0.1.example.test", "localhost.test", "192.0.2.1"})
  void foreignHostIsRefused(String host) throws IOException {
    assertThat(device.sendRawRequest("GET /v1/status HTTP/1.1", "Host: " + host))
        .startsWith("HTTP/1.1 403")
        .contains("\"forbidden\"");
  }

  @ParameterizedTest
  @ValueSource(strings = {"localhost:9", "LOCALHOST", "127.0.0.1:9", "[::1]:9"})
  void loopbackHostIsAccepted(String host) throws IOException {
    assertThat(device.sendRawRequest("GET /v1/status HTTP/1.1", "Host: " + host))
        .startsWith("HTTP/1.1 200");
  }

  @Test
  void missingHostIsRefused() throws IOException {
    assertThat(device.sendRawRequest("GET /v1/status HTTP/1.0", "Accept: */*")).contains(" 403 ");
  }

  @Test
  void onlyTheOwnOriginIsAccepted() {
    TestClient client = device.getClient();
    for (String origin : List.of("http://example.test", "null", "http://127.0.0.1:1")) {
      client.withHeader("Origin", origin).get("/v1/status").assertProblem(403, "forbidden");
    }
    client
        .withHeader("Sec-Fetch-Site", "same-site")
        .get("/v1/status")
        .assertProblem(403, "forbidden");
    Reply reply = client.withHeader("Origin", device.server().getUrl()).get("/v1/status");
    assertThat(reply.getStatus()).isEqualTo(200);
    assertThat(reply.getHeader("Access-Control-Allow-Origin")).isEmpty();
  }

  @Test
  void loginCodeYieldsOneCookieThatWorksOnlyBelowItsPath() {
    JsonNode code = device.getClient().send("POST", "/v1/login-codes", "").requireJson();
    TestClient browser = device.getAnonymousClient();
    URI url = URI.create(code.path("url").asText());
    assertThat(browser.get(url.getPath()).getText()).contains("login.js");
    String body = "{'code':'" + url.getFragment() + "'}";

    Reply login = browser.sendJson("POST", "/v1/login", body);
    String path = login.requireJson().path("path").asText();
    String setCookie = login.getHeader("Set-Cookie");
    assertThat(setCookie).contains("HttpOnly", "SameSite=Strict", "Path=" + path + ";");
    assertThat(url + setCookie).doesNotContain(device.server().getToken());

    TestClient signedIn =
        browser.withHeader("Cookie", setCookie.substring(0, setCookie.indexOf(';')));
    assertThat(signedIn.get(path + "v1/status").getStatus()).isEqualTo(200);
    signedIn.get("/v1/status").assertProblem(401, "unauthorized");
    signedIn.get("/b/other/v1/status").assertProblem(401, "unauthorized");
    browser.get(path + "v1/status").assertProblem(401, "unauthorized");
    browser.sendJson("POST", "/v1/login", body).assertProblem(401, "unauthorized");
  }

  @Test
  void pageFilesAreServedWithAStrictPolicy() {
    Reply reply = device.getAnonymousClient().get("/b/any/test-only.js");
    assertThat(reply.getText()).contains("test resource");
    assertThat(reply.getHeader("Content-Type")).startsWith("text/javascript");
    assertThat(reply.getHeader("Content-Security-Policy"))
        .contains("default-src 'none'", "script-src 'self';", "frame-ancestors 'none'")
        .doesNotContain("unsafe");
  }

  @Test
  void pageFilesAreRevalidatedByEntityTag() {
    Reply reply = device.getAnonymousClient().get("/main.js");
    assertThat(reply.getHeader("Cache-Control")).isEqualTo("no-cache");
    var client = device.getAnonymousClient().withHeader("If-None-Match", reply.getHeader("ETag"));
    assertThat(client.get("/main.js").getStatus()).isEqualTo(304);
    assertThat(client.get("/test-only.js").getStatus()).isEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/x/../../api/ApiServer.class",
        "/login/../ApiServer.class",
        "/%2e%2e/api/openapi.yaml"
      })
  void pageFilesStayInTheirDirectory(String path) throws IOException {
    assertThat(device.sendRawRequest("GET " + path + " HTTP/1.1", "Host: localhost"))
        .matches("(?s)HTTP/1.1 40[04].*application/problem\\+json.*");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/v1/list?limit=0",
        "/v1/list?limit=10001",
        "/v1/list?limit=many",
        "/v1/list?offset=-1",
        "/v1/list?sort=colour",
        "/v1/list?order=up",
        "/v1/list?pth=/",
        "/v1/list?path=/&path=/",
        "/v1/list?allow_stale=maybe",
        "/v1/list?path=%ff",
        "/v1/list?path=%c3",
        "/v1/list?path=100%",
        "/v1/list?path=%zz",
        "/v1/stat",
        "/v1/stat?path=/&id=1",
        "/dav/a%2Fb",
        "/dav/%ff",
        "/dav/%00"
      })
  void malformedTargetIsRefused(String target) throws IOException {
    assertThat(device.sendRawRequest("GET " + target + " HTTP/1.1", "Host: localhost"))
        .startsWith("HTTP/1.1 400")
        .contains("\"invalid_request\"", "Hometree-Session: ");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "[]",
        "{",
        "{'edits':[",
        "{'edits':[]} {}",
        "{'edits':[],'edits':[]}",
        "{'edits':{}}",
        "{'edits':[null]}",
        "{'edits':[{}]}",
        "{'edits':[{'id':7}]}",
        "{'edits':[{'id':'x'}]}",
        "{'edits':[{'id':'0000000000000001-1','add_tag':['a']}]}",
        "{'edits':[{'id':'0000000000000001-1','add_tags':'a'}]}",
        "{'edits':[{'id':'0000000000000001-1','set':{'note':[]}}]}",
        "{'edits':[{'id':'0000000000000001-1','set':{'note':'\\ud800'}}]}"
      })
  void malformedBodyIsRefused(String body) {
    device.getClient().sendJson("POST", "/v1/edits", body).assertProblem(400, "invalid_request");
  }

  @Test
  void inputPastALimitIsRefused() throws IOException {
    TestClient client = device.getClient();
    String edits = String.join(",", Collections.nCopies(10_001, "{}"));
    client
        .sendJson("POST", "/v1/edits", "{'edits':[" + edits + "]}")
        .assertProblem(413, "limit_exceeded");
    client.send("POST", "/v1/edits", "[".repeat(1000)).assertProblem(413, "limit_exceeded");
    client.send("POST", "/v1/login", " ".repeat(2000)).assertProblem(413, "limit_exceeded");
    assertThat(
            device.sendRawRequest(
                "POST /v1/edits HTTP/1.1",
                "Host: localhost",
                "Content-Length: " + (Exchange.MAX_BODY_BYTES + 1)))
        .startsWith("HTTP/1.1 413");
    client.get("/v1/list?path=" + "a".repeat(270_000)).assertProblem(414, "limit_exceeded");
  }

  @Test
  void refusalThatClosesTheConnectionSaysSo() {
    TestClient client = device.getClient();
    String text = "a".repeat(270_000);
    assertThat(client.get("/v1/list?path=" + text).getHeader("Connection")).isEqualTo("close");
    assertThat(client.withHeader("Padding", text).get("/v1/list").getHeader("Connection"))
        .isEqualTo("close");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/v1/nothing", "/v1/sync/resume"})
  void connectionSurvivesAResponseThatPrecedesTheRequestBody(String path) throws IOException {
    String headers =
        "Host: localhost\r\nAuthorization: Bearer " + device.server().getToken() + "\r\n";
    byte[] body = new byte[1 << 20];
    try (Socket socket = device.openSocket()) {
      OutputStream output = socket.getOutputStream();
      output.write(
          "POST %s HTTP/1.1\r\n%sContent-Length: %d\r\n\r\n"
              .formatted(path, headers, body.length)
              .getBytes(UTF_8));
      assertThat(socket.getInputStream().readNBytes(8)).asString().isEqualTo("HTTP/1.1");
      output.write(body);
      output.write(
          ("GET /v1/list HTTP/1.1\r\n" + headers + "Connection: close\r\n\r\n").getBytes(UTF_8));
      assertThat(socket.getInputStream().readAllBytes()).asString().contains("HTTP/1.1 200");
    }
  }

  @Test
  void refusedRequestWithAnEndlessBodyIsDisconnected() throws IOException {
    byte[] block = new byte[1 << 20];
    int blockCount = 256;
    try (Socket socket = device.openSocket()) {
      OutputStream output = socket.getOutputStream();
      output.write(
          "POST /v1/edits HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n"
              .formatted(blockCount * block.length)
              .getBytes(UTF_8));
      assertThat(socket.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 401");
      assertThatIOException()
          .isThrownBy(() -> {
            for (int index = 0; index < blockCount; index++) {
              output.write(block);
            }
          });
    }
  }

  @Test
  void unknownPathsMethodsAndSessionsAreProblems() throws IOException {
    TestClient client = device.getClient();
    client.get("/v1/nothing").assertProblem(404, "not_found");
    client.send("POST", "/v1/nothing", "").assertProblem(404, "not_found");
    Reply reply = client.send("DELETE", "/v1/list", "");
    reply.assertProblem(405, "method_not_allowed");
    assertThat(reply.getHeader("Allow")).isEqualTo("GET, HEAD");
    client
        .withHeader("Hometree-Session", "junk")
        .get("/v1/list")
        .assertProblem(400, "invalid_request");
    assertThat(device.sendRawRequest("NONSENSE", "Host: localhost"))
        .startsWith("HTTP/1.1 400")
        .contains("\"invalid_request\"");
  }

  @Test
  void addressMustBeFreeAndOnLoopback() {
    assertThatThrownBy(() -> ApiServer.start(device.node(), new InetSocketAddress(0)))
        .hasMessageContaining("not on loopback");
    int port = URI.create(device.server().getUrl()).getPort();
    InetSocketAddress used = new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
    assertThatThrownBy(() -> ApiServer.start(device.node(), used))
        .hasMessageContaining("cannot listen");
    assertThat(device.home().resolve(ApiServer.ADDRESS_FILE)).exists();
  }

  @Test
  void addressFileIsPrivateAndTheTokenSurvivesARestart(@TempDir Path directory) throws IOException {
    Path home = directory.resolve("home");
    Path file = home.resolve(ApiServer.ADDRESS_FILE);
    JsonNode address;
    try (TestDevice first = TestDevice.createHousehold(home, "other")) {
      address = TestClient.parseJson(Files.readString(file));
      assertThat(address.path("url").asText()).isEqualTo(first.server().getUrl());
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
          .isEqualTo("rw-------");
    }
    assertThat(file).doesNotExist();
    try (TestDevice second = TestDevice.start(home)) {
      assertThat(TestClient.parseJson(Files.readString(file)).required("process_token").asText())
          .isNotIn(address.required("process_token").asText(), address.required("token").asText());
      assertThat(second.server().getToken())
          .isEqualTo(address.path("token").asText())
          .isNotEqualTo(device.server().getToken());
    }
  }
}
