package hometree.api.lan;

import static hometree.testing.Waiting.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.api.TestClient;
import hometree.model.Sha256;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * The desktop hosts the managed volume, the NAS pairs the phone, and the laptop is a third member.
 */
class UploadGrantTest extends MembersFixture {
  private static final String VOLUME = "/Devices/desktop/store";
  private static final String CAMERA = VOLUME + "/camera";
  private static final String SECRET = "secret".repeat(20_000);

  private Path disk;

  @BeforeEach
  void addManagedVolume() throws IOException {
    disk = Files.createDirectory(root.resolve("store"));
    TestClient owner = desktop.getClient();
    owner
        .sendJson(
            "POST", "/v1/volumes", "{'path':'%s','name':'store','managed':true}".formatted(disk))
        .requireJson();
    putFile(owner, VOLUME + "/private", "secret.jpg", SECRET).requireJson();
    owner.sendJson("PUT", "/v1/folders?path=/Songs", "{'rule':'ext:mp3'}").requireJson();
    waitForSync(desktop, nas, laptop);
  }

  @Test
  void phoneWritesOnlyWhileAndWhereItIsAllowed() throws Exception {
    pairPhone("");
    assertThat(putFile(phone, VOLUME, "a.jpg", "photo").assertProblem(403, "forbidden"))
        .contains("--upload");
    phone.send("DELETE", "/dav" + VOLUME + "/private", "").assertProblem(405, "method_not_allowed");

    pairClient(nas, ",'folders':['/Songs'],'read_only':true,'upload':'" + CAMERA + "'");
    waitForSync(nas, desktop, laptop);
    for (TestClient member : List.of(phone, createVisitor(laptop), createVisitor(desktop))) {
      putFile(member, CAMERA, "a.jpg", "photo").requireJson();
      assertThat(member.get("/dav" + CAMERA + "/a.jpg").getText()).isEqualTo("photo");
      assertThat(member.get("/v1/uploads/directories").requireJson().findValuesAsText("path"))
          .containsExactly(CAMERA);
      assertConfined(member);
    }
    assertThat(disk.resolve("private/secret.jpg")).hasContent(SECRET);

    pairClient(nas, ",'upload':''");
    waitForSync(nas, laptop);
    putFile(createVisitor(laptop), CAMERA, "b.jpg", "photo").assertProblem(403, "forbidden");
    assertThat(disk.resolve("camera").toFile().list()).containsExactly("a.jpg");
  }

  @Test
  void uploadIsAbortedOnlyByARestrictionOfItsOwnClient() throws Exception {
    pairPhone(",'upload':'" + CAMERA + "','quota':'1 MB'");
    for (String change :
        List.of("'name':'tablet'", "'name':'phone','quota':'2 MB'", "'name':'phone','upload':''")) {
      URI url = URI.create(phone.baseUrl());
      try (Socket socket =
          phone.http().sslContext().getSocketFactory().createSocket(url.getHost(), url.getPort())) {
        String head =
            "PUT /dav%s/a HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\nExpect: 100-continue\r\nContent-Length: 1\r\n\r\n"
                .formatted(CAMERA, url.getAuthority(), pairClient(nas, ""));
        socket.getOutputStream().write(head.getBytes(UTF_8));
        BufferedReader response =
            new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
        assertThat(response.readLine() + response.readLine()).startsWith("HTTP/1.1 100");

        nas.getClient().sendJson("POST", "/v1/lan/clients", "{" + change + "}").requireJson();
        if (change.contains("upload")) {
          assertThat(response.readLine()).isNull();
        } else {
          socket.getOutputStream().write('x');
          assertThat(response.readLine()).startsWith("HTTP/1.1 20");
        }
      }
    }
  }

  @Test
  void concurrentUploadsThatFillTheQuotaExactlyAreAccepted() throws Exception {
    int fileCount = 16;
    int fileBytes = 40_960;
    pairPhone(",'upload':'%s','quota':'%d'".formatted(CAMERA, fileCount * fileBytes));
    TestClient visitor = createVisitor(desktop);
    for (int round = 1; round <= 8; round++) {
      List<Callable<Integer>> uploads = new ArrayList<>();
      for (int index = 0; index < fileCount; index++) {
        String name = "%d-%02d".formatted(round, index);
        uploads.add(() -> putFile(visitor, CAMERA, name, name.repeat(fileBytes / 4)).getStatus());
      }
      try (ExecutorService executor = Executors.newFixedThreadPool(4)) {
        assertThat(executor.invokeAll(uploads)).extracting(Future::resultNow).containsOnly(200);
      }
      putFile(visitor, CAMERA, "empty", "").assertProblem(507, "quota_exceeded");
      for (String name : disk.resolve("camera").toFile().list()) {
        Files.delete(disk.resolve("camera").resolve(name));
      }
      desktop.getClient().sendJson("POST", "/v1/volumes/rescan", "{}").requireJson();
    }
  }

  @Test
  void quotaCountsFilesVersionsAndUnfinishedUploadsThroughEveryMember() throws Exception {
    pairPhone(",'upload':'" + CAMERA + "','quota':'100 KB'");
    TestClient visitor = createVisitor(laptop);
    String content = "x".repeat(40_000);
    assertThat(phone.send("PUT", "/dav" + CAMERA + "/a", content).getStatus()).isEqualTo(201);
    assertThat(visitor.send("DELETE", "/dav" + CAMERA + "/a", "").getStatus()).isEqualTo(204);
    visitor
        .send("PUT", "/v1/uploads?name=b&size=40000&offset=0&directory=" + CAMERA, "x")
        .requireJson();
    putFile(phone, CAMERA, "c", content).assertProblem(507, "quota_exceeded");
    putFile(phone, CAMERA, "b", content).requireJson();
    visitor
        .withHeader("Destination", "/dav" + CAMERA + "/c")
        .send("COPY", "/dav" + CAMERA + "/b", "")
        .assertProblem(507, "quota_exceeded");
    String form =
        "--B\r\nContent-Disposition: form-data; name=\"f\"; filename=\"c\"\r\n\r\n"
            + content
            + "\r\n--B--\r\n";
    phone
        .withHeader("Content-Type", "multipart/form-data; boundary=B")
        .send("POST", "/dav" + CAMERA, form)
        .assertProblem(507, "quota_exceeded");
    putFile(phone, CAMERA, "d/".repeat(10) + "empty", "").assertProblem(507, "quota_exceeded");

    desktop = desktop.restart();
    waitUntil("the host answers", () -> putFile(phone, CAMERA, "c", content).getStatus() != 503);
    putFile(phone, CAMERA, "c", content).assertProblem(507, "quota_exceeded");
    assertThat(disk.resolve("camera").toFile().list()).containsExactly("b");

    pairClient(nas, ",'quota':'1 MB'");
    // A changed grant closes the listener's connections.
    new TestClient(createTlsClient(nas), phone.baseUrl(), phone.headers())
        .send("PUT", "/v1/uploads?name=c&directory=" + CAMERA, content)
        .requireJson();
  }

  private static void assertConfined(TestClient member) {
    for (String outside : List.of("/private", "/private/secret.jpg", "/absent", "/camera2", "")) {
      putFile(member, VOLUME + outside, "a.jpg", "photo").assertProblem(403, "forbidden");
      member.send("DELETE", "/dav" + VOLUME + outside, "").assertProblem(403, "forbidden");
      for (String method : List.of("MOVE", "COPY")) {
        member
            .withHeader("Destination", "/dav" + CAMERA + "/stolen")
            .send(method, "/dav" + VOLUME + outside, "")
            .assertProblem(403, "forbidden");
        member
            .withHeader("Destination", "/dav" + VOLUME + outside)
            .send(method, "/dav" + CAMERA + "/a.jpg", "")
            .assertProblem(403, "forbidden");
      }
    }
    member.send("DELETE", "/dav" + CAMERA, "").assertProblem(403, "forbidden");
    member.get("/v1/versions?path=" + CAMERA).assertProblem(403, "forbidden");
    member.sendJson("POST", "/v1/edits", "{'edits':[]}").assertProblem(403, "forbidden");
    String digest = HexFormat.of().formatHex(Sha256.computeDigest(SECRET.getBytes(UTF_8)));
    for (String probe : List.of("", ",'sha256':'" + digest + "'")) {
      String offer =
          "{'files':[{'name':'probe.jpg','size':%d%s}]}".formatted(SECRET.length(), probe);
      assertThat(
              member
                  .sendJson("POST", "/v1/uploads/offers?directory=" + CAMERA, offer)
                  .requireJson()
                  .at("/files/0/status")
                  .asText())
          .isEqualTo("incomplete");
    }
  }

  private static TestClient.Reply putFile(
      TestClient client, String directory, String name, String content) {
    return client.send("PUT", "/v1/uploads?directory=" + directory + "&name=" + name, content);
  }
}
