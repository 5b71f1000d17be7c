package hometree.upload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import hometree.api.TestClient;
import hometree.api.TestDevice;
import hometree.api.access.Credential;
import hometree.testing.RequiresPrograms;
import hometree.testing.Waiting;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class WebDavWriteTest extends UploadFixture {
  @Test
  @RequiresPrograms("litmus")
  void litmusBasicAndCopymovePass() throws Exception {
    String output =
        runProgram(
            Map.of("TESTS", "basic copymove"),
            List.of(
                "litmus",
                laptop.server().getUrl() + "/dav" + directory + "/",
                "me",
                laptop.server().getToken()));
    assertThat(output.lines().filter(line -> line.contains("summary for")))
        .as(output)
        .hasSize(2)
        .allMatch(line -> line.contains(" 0 failed. 100.0%"));
    assertThat(output).doesNotContain("SKIPPED");
  }

  @Test
  @RequiresPrograms("rclone")
  void rcloneSyncsMovesAndDeletes() throws Exception {
    Path source = Files.createDirectories(temporary.resolve("source/sub dir")).getParent();
    for (String name :
        List.of("100%.txt", "a+b #1?.txt", "日本語🙂", "sub dir/empty", "sub dir/old.txt")) {
      Files.writeString(source.resolve(name), name.endsWith("empty") ? "" : name);
      Files.setLastModifiedTime(
          source.resolve(name), FileTime.from(Instant.parse("2019-07-14T12:00:00Z")));
    }
    String remote = ":webdav:" + directory.substring(1) + "/camera";
    runRclone("sync", source.toString(), remote);
    assertThat(Files.getLastModifiedTime(disk.resolve("camera/100%.txt")))
        .isEqualTo(Files.getLastModifiedTime(source.resolve("100%.txt")));

    Files.writeString(source.resolve("100%.txt"), "second version");
    Files.delete(source.resolve("sub dir/old.txt"));
    runRclone("sync", source.toString(), remote);
    runRclone("moveto", remote, remote + "-moved");
    runRclone("check", "--download", source.toString(), remote + "-moved");
    assertThat(listVersions().findValuesAsText("path"))
        .containsExactlyInAnyOrder(
            directory + "/camera/100%.txt", directory + "/camera/sub dir/old.txt");
  }

  /** The sequence that FolderSync is reported to send. */
  @Test
  void temporaryNameIsListedAtOnceAndKeepsItsDigestWhenMoved() {
    assertThat(
            laptop
                .getAnonymousClient()
                .send("PUT", getUrl("a.jpg"), "x")
                .getHeader("WWW-Authenticate"))
        .startsWith("Basic");
    for (String ancestor : List.of("/Devices", VOLUME, directory)) {
      client.send("MKCOL", "/dav" + ancestor + "/", "").assertProblem(405, "method_not_allowed");
    }
    for (String content : List.of("photo", "edited photo")) {
      TestClient.Reply put =
          client
              .withHeader("X-OC-Mtime", "1563105600.25")
              .send("PUT", getUrl("a.jpg.tacitpart"), content);
      assertThat(put.getStatus()).isEqualTo(201);
      assertThat(put.getHeader("X-OC-MTime")).isEqualTo("accepted");
      assertThat(
              client
                  .withHeader("Depth", "0")
                  .send("PROPFIND", getUrl("a.jpg.tacitpart"), "")
                  .getText())
          .contains("Sun, 14 Jul 2019 12:00:00 GMT");
      assertThat(transferEntry("MOVE", "a.jpg.tacitpart", "a.jpg"))
          .isEqualTo(content.equals("photo") ? 201 : 204);

      assertThat(listNames(directory)).containsExactly("a.jpg");
      assertThat(client.get(getUrl("a.jpg")).getText()).isEqualTo(content);
      assertThat(
              client
                  .get("/v1/digest?path=" + directory + "/a.jpg")
                  .requireJson()
                  .path("sha256")
                  .asText())
          .isEqualTo(computeDigest(content));
    }
    assertThat(listVersions().findValuesAsText("size")).containsExactly("5");
  }

  @Test
  void invalidMtimeDoesNotFailAnUpload() {
    Instant start = Instant.now().minusSeconds(5);
    for (String mtime : List.of("null", "-1", "0", "1.5E9x", "1563105600000000")) {
      assertThat(
              client
                  .withHeader("X-OC-Mtime", mtime)
                  .send("PUT", getUrl("a.jpg"), mtime)
                  .getStatus())
          .isIn(201, 204);
      assertThat(
              Instant.parse(
                  client
                      .get("/v1/stat?path=" + directory + "/a.jpg")
                      .requireJson()
                      .path("modified")
                      .asText()))
          .isAfter(start);
    }
  }

  /** What iOS Shortcuts is reported to send. */
  @Test
  void formAddsItsFilesAndATruncatedOneAddsNothing() {
    TestClient form = client.withHeader("Content-Type", "multipart/form-data; boundary=B");
    String head =
        "--B\r\nContent-Disposition: form-data; name=\"f\"; filename=\"C:\\\\é.jpg\"\r\n\r\n";
    form.send("POST", getUrl(""), head + "first").assertProblem(400, "invalid_request");
    assertNothingStored();

    String field = "--B\r\nContent-Disposition: form-data; name=\"note\"\r\n\r\ntext\r\n";
    form.send("POST", getUrl(""), field + head + "first\r\n" + head + "second\r\n--B--\r\n")
        .requireJson();
    assertThat(disk.resolve("é.jpg")).hasContent("first");
    assertThat(disk.resolve("é (2).jpg")).hasContent("second");
  }

  @Test
  void formNameWithAnEscapedQuoteAndDestinationInUtf8AreDecoded() throws IOException {
    assertThat(postForm(client, formatPart("filename=\"%22é%22 100%25.txt\"", "text")))
        .isEqualTo(200);
    assertThat(disk.toFile().list()).containsExactly("\"é\" 100%25.txt");

    try (Socket socket = laptop.openSocket()) {
      String request =
          "MOVE %s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nDestination: %s\r\n\r\n"
              .formatted(
                  getUrl("%22%C3%A9%22%20100%2525.txt"),
                  laptop.server().getToken(),
                  getUrl("à写真.txt"));
      socket.getOutputStream().write(request.getBytes(UTF_8));
      assertThat(socket.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 201");
    }
    assertThat(disk.toFile().list()).containsExactly("à写真.txt");
  }

  @Test
  void replacementKeepsIdAndAnnotationsAndItsVersionCanBeRestored() {
    TestClient sameTime = client.withHeader("X-OC-Mtime", "1563105600");
    sameTime.send("PUT", getUrl("a.txt"), "first");
    String stat = "/v1/stat?path=" + directory + "/a.txt";
    String id = client.get(stat).requireJson().path("id").asText();
    client
        .sendJson("POST", "/v1/edits", "{'edits':[{'id':'%s','add_tags':['kept']}]}".formatted(id))
        .requireJson();
    assertThat(client.get(getUrl("a.txt")).getText()).isEqualTo("first");
    assertThat(sameTime.send("PUT", getUrl("a.txt"), "first").getStatus()).isEqualTo(204);
    assertThat(listVersions()).isEmpty();

    assertThat(sameTime.send("PUT", getUrl("A.TXT"), "other").getStatus()).isEqualTo(204);
    assertThat(client.get(getUrl("a.txt")).getText()).isEqualTo("other");
    assertThat(client.get(stat).requireJson().path("id").asText()).isEqualTo(id);

    changeVersion(client, "POST", "/restore", listVersions().get(0)).requireJson();
    assertThat(client.get(getUrl("a.txt")).getText()).isEqualTo("first");
    assertThat(client.get(stat).requireJson().at("/tags/0").asText()).isEqualTo("kept");
    JsonNode displaced = listVersions().get(0);
    assertThat(
            volumeRoot
                .resolve(".hometree/versions/" + displaced.path("version").asText())
                .resolve(volumeRoot.relativize(disk))
                .resolve("a.txt"))
        .hasContent("other");

    assertThat(changeVersion(client, "DELETE", "", displaced).assertProblem(403, "forbidden"))
        .contains("\"nas\"");
    changeVersion(nas.getClient(), "DELETE", "", displaced).requireJson();
    assertThat(listVersions()).isEmpty();
  }

  @Test
  void deletedDirectoryIsRestoredWhole() {
    putFile("trip/day/a.jpg", "a", "").requireJson();
    putFile("trip/b.jpg", "b", "").requireJson();
    assertThat(client.send("DELETE", getUrl("trip/"), "").getStatus()).isEqualTo(204);
    assertThat(listNames(directory)).isEmpty();

    String version = listVersions().at("/0/version").asText();
    client
        .send("POST", "/v1/versions/restore?path=" + directory + "&version=..", "")
        .assertProblem(404, "not_found");
    client
        .send("POST", "/v1/versions/restore?path=" + directory + "&version=" + version, "")
        .requireJson();
    assertThat(client.get(getUrl("trip/day/a.jpg")).getText()).isEqualTo("a");
    assertThat(client.get(getUrl("trip/b.jpg")).getText()).isEqualTo("b");
    assertThat(volumeRoot.resolve(".hometree/versions/" + version)).doesNotExist();
  }

  @Test
  void failedConditionOrChecksumKeepsTheOldFile() {
    client.send("PUT", getUrl("a.txt"), "first");
    String tag = client.get(getUrl("a.txt")).getHeader("ETag");
    client
        .withHeader("If-None-Match", "*")
        .send("PUT", getUrl("a.txt"), "x")
        .assertProblem(412, "precondition_failed");
    client
        .withHeader("Content-Range", "bytes 0-0/9")
        .send("PUT", getUrl("a.txt"), "x")
        .assertProblem(400, "invalid_request");
    for (var header :
        Map.of(
                "OC-Checksum",
                "SHA1:" + "0".repeat(40),
                "Content-MD5",
                "AAAAAAAAAAAAAAAAAAAAAA==",
                "Content-Digest",
                "sha-256=:AAAA:")
            .entrySet()) {
      client
          .withHeader(header.getKey(), header.getValue())
          .send("PUT", getUrl("a.txt"), "x")
          .assertProblem(400, "digest_mismatch");
    }
    assertThat(disk.resolve("a.txt")).hasContent("first");

    TestClient conditional =
        client
            .withHeader("If-Match", tag)
            .withHeader("OC-Checksum", "SHA256:" + computeDigest("second"));
    assertThat(conditional.send("PUT", getUrl("a.txt"), "second").getStatus()).isEqualTo(204);
    conditional.send("PUT", getUrl("a.txt"), "second").assertProblem(412, "precondition_failed");
    assertThat(transferEntry("MOVE", "a.txt", "A.txt")).isEqualTo(201);
    assertThat(listNames(directory)).containsExactly("A.txt");
  }

  @Test
  void everyStatedDigestAndLengthIsCheckedAndNoCodingIsStored() {
    Map.of(
            "OC-Checksum: ADLER32:790078", 400,
            "OC-Checksum: ADLER32:790079 MD5:00", 400,
            "OC-Checksum: CRC99:00", 400,
            "Content-Digest: sha-512=:AAAA:", 400,
            "Digest: SHA-256=AAAA", 400,
            "X-Expected-Entity-Length: 2", 400,
            "Content-Encoding: gzip", 415)
        .forEach((line, status) -> {
          TestClient sender = client.withHeader(line.split(": ", 2)[0], line.split(": ", 2)[1]);
          for (String url : List.of(getUrl("a"), "/v1/uploads?name=a&directory=" + directory)) {
            assertThat(sender.send("PUT", url, "x").getStatus()).as(line).isEqualTo(status);
          }
          assertThat(postForm(sender, formatPart("filename=a", "x"), formatPart("filename=b", "y")))
              .as(line)
              .isEqualTo(status);
          assertThat(postForm(client, formatPart("filename=a\r\n" + line, "x")))
              .as(line)
              .isEqualTo(status);
        });
    assertNothingStored();

    TestClient sender =
        client
            .withHeader("OC-Checksum", "ADLER32:790079 SHA256:" + computeDigest("x"))
            .withHeader("X-Expected-Entity-Length", "1");
    assertThat(sender.send("PUT", getUrl("a"), "x").getStatus()).isEqualTo(201);
    String part = formatPart("filename=b", "y");
    String digest = "SHA256:" + computeDigest(part + "--B--\r\n");
    assertThat(postForm(client.withHeader("OC-Checksum", digest), part)).isEqualTo(200);
    assertThat(listNames(directory)).containsExactly("a", "b");
  }

  @Test
  void chunkedBodyNeedsItsExpectedLength() throws IOException {
    for (int expectedLength : List.of(5, 3, 4)) {
      try (Socket socket = nas.openSocket()) {
        String request =
            """
            PUT %s HTTP/1.1\r
            Host: localhost\r
            Authorization: Bearer %s\r
            Transfer-Encoding: chunked\r
            X-Expected-Entity-Length: %d\r
            \r
            4\r
            text\r
            0\r
            \r
            """
                .formatted(getUrl("a"), nas.server().getToken(), expectedLength);
        socket.getOutputStream().write(request.getBytes(UTF_8));
        assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8))
            .isEqualTo(expectedLength == 4 ? "HTTP/1.1 201" : "HTTP/1.1 400");
      }
    }
    assertThat(disk.resolve("a")).hasContent("text");
  }

  @Test
  void formStoresTheFilesOfANestedPartAndRefusesContentWithoutAName() {
    for (String header : List.of("x=y\r\nContent-Type: image/jpeg", "filename=\"d/\"")) {
      assertThat(postForm(client, formatPart(header, "x"), formatPart("filename=a", "y")))
          .isEqualTo(400);
    }
    assertNothingStored();

    String files =
        (formatPart("filename=a", "first") + formatPart("filename=b", "second") + "--B--\r\n")
            .replace("--B", "--C");
    assertThat(
            postForm(
                client,
                formatPart("x=y\r\nContent-Type: multipart/mixed; boundary=C", files),
                formatPart("filename=\"\"\r\nContent-Type: application/octet-stream", ""),
                formatPart("filename=c", "third")))
        .isEqualTo(200);
    assertThat(listNames(directory)).containsExactly("a", "b", "c");
    assertThat(disk.resolve("b")).hasContent("second");
  }

  @Test
  void formSkipsAShortBinaryFieldButNoUnnamedFile() {
    String field = "x=y\r\nContent-Type: application/octet-stream";
    assertThat(postForm(client, formatPart(field, "x".repeat(513)), formatPart("filename=a", "y")))
        .isEqualTo(400);
    assertThat(postForm(client, formatPart(field, "token"))).isEqualTo(400);
    assertNothingStored();

    assertThat(postForm(client, formatPart(field, "token"), formatPart("filename=a", "y")))
        .isEqualTo(200);
    assertThat(listNames(directory)).containsExactly("a");
  }

  @Test
  void characterSetAsCodingAndDocumentAboutAKeyAreAccepted() {
    TestClient sender = client.withHeader("Content-Encoding", "UTF-8");
    assertThat(sender.send("PUT", getUrl("api-tokens-explained.pdf"), "x").getStatus())
        .isEqualTo(201);
    assertThat(disk.resolve("api-tokens-explained.pdf")).hasContent("x");
    for (String name : List.of("api-tokens.txt", "id_rsa.bak", "recovery-codes.pdf")) {
      client.send("PUT", getUrl(name), "x").assertProblem(400, "invalid_path");
    }
  }

  @Test
  void formSkipsATextFieldThatHasTheFormsTypeWithoutABoundary() {
    String field = formatPart("x=y\r\nContent-Type: multipart/form-data; charset=utf-8", "text");
    assertThat(postForm(client, field, formatPart("filename=a", "first"), field)).isEqualTo(200);
    assertThat(listNames(directory)).containsExactly("a");
    assertThat(
            postForm(
                client,
                formatPart("x=y\r\nContent-Type: multipart/mixed", "text"),
                formatPart("filename=b", "second")))
        .isEqualTo(400);
  }

  @Test
  void conditionFailsAfterAnEditOnTheHostAndForEachHeader() throws IOException {
    for (String method : List.of("PUT", "DELETE", "MOVE", "COPY")) {
      client.withHeader("X-OC-Mtime", "1563105600").send("PUT", getUrl(method), "first");
      String tag = client.get(getUrl(method)).getHeader("ETag");
      TestClient sender = client.withHeader("Destination", getUrl("other"));
      for (TestClient conditional :
          List.of(
              sender.withHeader("If-None-Match", tag),
              sender.withHeader("If-Unmodified-Since", "Sun, 14 Jul 2019 11:59:59 GMT"))) {
        conditional.send(method, getUrl(method), "").assertProblem(412, "precondition_failed");
      }
      // No notification reports a write through another link.
      Path link = Files.createLink(temporary.resolve(method), disk.resolve(method));
      tag = client.get(getUrl(method)).getHeader("ETag");
      Files.writeString(link, "edited on the host");
      sender
          .withHeader("If-Match", tag)
          .send(method, getUrl(method), "")
          .assertProblem(412, "precondition_failed");
      assertThat(disk.resolve(method)).hasContent("edited on the host");
    }
  }

  @Test
  void writeAdoptsItsSpellingAndDeletionNeedsTheListedOne() {
    String id = putFile("trip/IMG.JPG", "first", "").requireJson().path("id").asText();
    assertThat(client.send("PUT", getUrl("Trip/IMG.jpg"), "second").getStatus()).isEqualTo(204);
    for (String former : List.of("trip/IMG.JPG", "trip/IMG.jpg", "trip")) {
      client.send("DELETE", getUrl(former), "").assertProblem(404, "not_found");
    }
    assertThat(client.get("/v1/stat?id=" + id).requireJson().path("path").asText())
        .isEqualTo(directory + "/Trip/IMG.jpg");

    client.send("PUT", getUrl("part"), "third");
    assertThat(transferEntry("MOVE", "part", "Trip/img.jpg")).isEqualTo(204);
    assertThat(transferEntry("COPY", "Trip/img.jpg", "Trip/IMG.jpg")).isEqualTo(403);
    assertThat(listNames(directory + "/Trip")).containsExactly("img.jpg");
    assertThat(disk.resolve("Trip/img.jpg")).hasContent("third");
    assertThat(client.send("DELETE", getUrl("Trip/img.jpg"), "").getStatus()).isEqualTo(204);
  }

  @Test
  void parentInAnotherCaseDeletesOnlyWhatWasNotUploadedUnderTheListedOne() {
    for (String name : List.of("first", "equal", "sub/later", "old", "older")) {
      putFile("trip/" + name, name, "").requireJson();
    }
    assertThat(client.send("DELETE", getUrl("TRIP/older"), "").getStatus()).isEqualTo(204);
    for (String name : List.of("first", "equal", "sub/later")) {
      assertThat(client.send("PUT", getUrl("Trip/" + name), name).getStatus()).isEqualTo(204);
    }
    for (String name : List.of("first", "equal", "sub/later", "sub", "OLD")) {
      client.send("DELETE", getUrl("trip/" + name), "").assertProblem(404, "not_found");
    }
    assertThat(client.send("DELETE", getUrl("trip/old"), "").getStatus()).isEqualTo(204);
    assertThat(listNames(directory + "/Trip")).containsExactlyInAnyOrder("first", "equal", "sub");
  }

  @Test
  void moveWhoseConnectionEndsWhileTheHostIsBlockedIsNotStarted() throws Exception {
    putFile("a", "first", "").requireJson();
    CompletableFuture<Boolean> isBlocked = new CompletableFuture<>();
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      try {
        threads.execute(
            () -> nas.node().getReplica().write(_ -> isBlocked.complete(true) && release.join()));
        isBlocked.join();
        threads.execute(() -> putFile("blocked", "text", ""));
        Waiting.waitUntil(
            "the upload holds the volume", () -> Files.exists(disk.resolve("blocked")));
        for (TestDevice device : List.of(nas, laptop)) {
          try (Socket socket = device.openSocket()) {
            String request =
                "MOVE %s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nDestination: %s\r\n\r\n"
                    .formatted(getUrl("a"), device.server().getToken(), getUrl("b"));
            socket.getOutputStream().write(request.getBytes(UTF_8));
            Thread.sleep(UploadChannel.HEARTBEAT_INTERVAL);
          }
        }
        // One heartbeat tells the member, and two more tell the host.
        Thread.sleep(UploadChannel.HEARTBEAT_INTERVAL.multipliedBy(10));
      } finally {
        release.complete(true);
      }
    }
    // This waits for both moves.
    assertThat(client.send("DELETE", getUrl("b"), "").getStatus()).isEqualTo(404);
    assertThat(disk.resolve("a")).hasContent("first");
  }

  @Test
  void readOnlyPasswordStillOnlyReads() {
    putFile("a.txt", "content", "").requireJson();
    TestClient reader =
        laptop
            .getAnonymousClient()
            .withToken(Credential.deriveReader(laptop.server().getToken()).token())
            .withHeader("Destination", getUrl("b.txt"));
    for (String method : List.of("PUT", "POST", "MKCOL", "MOVE", "COPY", "DELETE")) {
      reader.send(method, getUrl("a.txt"), "").assertProblem(405, "method_not_allowed");
    }
    assertThat(reader.send("OPTIONS", getUrl(""), "").getHeader("Allow")).doesNotContain("PUT");
    assertThat(listNames(directory)).containsExactly("a.txt");
  }

  private String getUrl(String name) {
    return "/dav" + directory + "/" + name;
  }

  private static String formatPart(String parameters, String content) {
    return "--B\r\nContent-Disposition: form-data; name=f; %s\r\n\r\n%s\r\n"
        .formatted(parameters, content);
  }

  private int postForm(TestClient sender, String... parts) {
    return sender
        .withHeader("Content-Type", "multipart/form-data; boundary=B")
        .send("POST", getUrl(""), String.join("", parts) + "--B--\r\n")
        .getStatus();
  }

  private int transferEntry(String method, String source, String target) {
    return client
        .withHeader("Destination", laptop.server().getUrl() + getUrl(target))
        .send(method, getUrl(source), "")
        .getStatus();
  }

  private static TestClient.Reply changeVersion(
      TestClient caller, String method, String suffix, JsonNode version) {
    return caller.send(
        method,
        "/v1/versions%s?path=%s&version=%s"
            .formatted(suffix, version.path("path").asText(), version.path("version").asText()),
        "");
  }

  private void runRclone(String... arguments) throws Exception {
    List<String> command =
        new ArrayList<>(List.of("rclone", "--config=", "--retries=1", "--webdav-vendor=owncloud"));
    command.add("--webdav-url=" + laptop.server().getUrl() + "/dav/");
    command.add("--webdav-bearer-token=" + laptop.server().getToken());
    command.addAll(List.of(arguments));
    runProgram(Map.of(), command);
  }

  private String runProgram(Map<String, String> environment, List<String> command)
      throws IOException, InterruptedException {
    ProcessBuilder builder =
        new ProcessBuilder(command).directory(temporary.toFile()).redirectErrorStream(true);
    builder.environment().putAll(environment);
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }
}
