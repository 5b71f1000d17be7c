package hometree.upload;

import static hometree.testing.Waiting.waitUntil;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import hometree.api.TestClient;
import hometree.model.Id;
import hometree.scan.MediaSamples;
import hometree.tree.name.EntryNames;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class UploadApiTest extends UploadFixture {
  private static final String LARGE = "0123456789".repeat(30_000);

  @Test
  void acknowledgedFileIsListedWithItsDigestAndMtime() {
    JsonNode result =
        putFile("a/é +%.txt", "content", "&modified=2019-07-14T12:00:00.250Z").requireJson();

    assertThat(result.path("status").asText()).isEqualTo("created");
    assertThat(result.path("path").asText()).isEqualTo(directory + "/a/é +%.txt");
    assertThat(disk.resolve("a/é +%.txt")).hasContent("content");
    String query = "?id=" + result.path("id").asText();
    assertThat(
            Instant.parse(client.get("/v1/stat" + query).requireJson().path("modified").asText()))
        .isEqualTo(Instant.parse("2019-07-14T12:00:00.250Z"));
    assertThat(client.get("/v1/digest" + query).requireJson().path("sha256").asText())
        .isEqualTo(computeDigest("content"));
    assertThat(client.get("/v1/content" + query).getText()).isEqualTo("content");
  }

  @Test
  void uploadedPhotoJoinsItsRuleFolderOnBothDevices() throws IOException {
    client
        .sendJson("PUT", "/v1/folders?path=/Photos%202019", "{'rule':'kind:photo taken:2019'}")
        .requireJson();
    byte[] photo = MediaSamples.createJpeg("2019:07:14 12:00:00");
    try (Socket socket = startPut("photo.jpg", "", photo.length)) {
      socket.getOutputStream().write(photo);
      assertThat(new String(socket.getInputStream().readAllBytes(), ISO_8859_1))
          .startsWith("HTTP/1.1 200");
    }
    for (TestClient device : List.of(client, nas.getClient())) {
      waitUntil(
          "the photo is in the folder",
          () -> device.get("/v1/stat?path=/Photos%202019/photo.jpg").getStatus() == 200);
    }
  }

  @Test
  void concurrentFilesOfOneNameAreAllKeptAndEqualOnesOnce() {
    try (ExecutorService threads = Executors.newFixedThreadPool(12)) {
      List<CompletableFuture<JsonNode>> results =
          IntStream.range(0, 12)
              .mapToObj(index ->
                  CompletableFuture.supplyAsync(
                      () ->
                          putFile(index < 6 ? "a.txt" : "A.TXT", "text" + index % 3, "")
                              .requireJson(),
                      threads))
              .toList();
      for (int index = 0; index < results.size(); index++) {
        String path = results.get(index).join().path("path").asText();
        assertThat(client.get("/v1/content?path=" + TestClient.encodeValue(path)).getText())
            .isEqualTo("text" + index % 3);
      }
    }
    assertThat(listNames(directory))
        .map(name -> name.toLowerCase(Locale.ROOT))
        .containsExactlyInAnyOrder("a.txt", "a (2).txt", "a (3).txt");
  }

  @Test
  void acknowledgedPathResolvesWhateverTheSpellingOfItsNames() {
    putFile("Trip/a.txt", "first", "").requireJson();
    String path =
        putFile("TRIP/" + EntryNames.appendSuffix("a.txt", new Id(7, 7)), "second", "")
            .requireJson()
            .path("path")
            .asText();

    assertThat(listNames(directory)).containsExactly("Trip");
    assertThat(client.get("/v1/content?path=" + path).getText()).isEqualTo("second");
  }

  @Test
  void knownContentIsNotSentAgain() {
    putFile("first.jpg", LARGE, "").requireJson();

    assertThat(offerFile("first.jpg", LARGE, false, false).path("status").asText())
        .isEqualTo("digest_needed");
    assertThat(offerFile("first.jpg", LARGE, true, false).path("status").asText())
        .isEqualTo("unchanged");
    assertThat(offerFile("picked again.jpg", LARGE, true, true).path("path").asText())
        .isEqualTo(directory + "/first.jpg");
    assertThat(offerFile("copy.jpg", LARGE, true, false).path("status").asText())
        .isEqualTo("created");
    assertThat(offerFile("first.jpg", LARGE.replace('0', 'x'), true, false).path("status").asText())
        .isEqualTo("incomplete");
    assertThat(listNames(directory)).containsExactly("copy.jpg", "first.jpg");
    assertThat(disk.resolve("copy.jpg")).hasContent(LARGE);
  }

  @Test
  void photoInATrashOrOutsideTheDirectoryIsCopied() {
    for (String other : List.of(VOLUME + "/elsewhere", directory + "/%23recycle")) {
      String content = LARGE + other;
      client.send("PUT", "/v1/uploads?name=a.jpg&directory=" + other, content).requireJson();
      JsonNode result = offerFile("a.jpg", content, true, true);

      assertThat(result.path("status").asText()).isEqualTo("created");
      assertThat(result.path("path").asText()).startsWith(directory + "/a");
    }
  }

  @Test
  void credentialIsRefusedUntilTheHostIncludesIt() throws IOException {
    for (String name : List.of("id_ed25519", "home/.aws/credentials", "Chrome Passwords.csv")) {
      assertThat(putFile(name, "secret", "").assertProblem(400, "invalid_path"))
          .contains("credential", ".hometreeignore");
    }
    client.send("PUT", "/dav" + directory + "/.env", "secret").assertProblem(400, "invalid_path");
    assertNothingStored();

    Files.writeString(volumeRoot.resolve(".hometreeignore"), "!id_ed25519\n");
    waitUntil("the line applies", () -> putFile("id_ed25519", "secret", "").getStatus() == 200);
    putFile("id_rsa", "secret", "").assertProblem(400, "invalid_path");
  }

  @Test
  void fileThatWasChangedOnTheHostDoesNotCountAsKnown() throws IOException {
    String content = LARGE + "changed later";
    putFile("a.jpg", content, "").requireJson();
    var modified = Files.getLastModifiedTime(disk.resolve("a.jpg"));
    Files.writeString(disk.resolve("a.jpg"), content.replace('1', 'y'));
    Files.setLastModifiedTime(disk.resolve("a.jpg"), modified);

    assertThat(offerFile("a.jpg", content, true, true).path("status").asText())
        .isEqualTo("incomplete");
    assertThat(putFile("a.jpg", content, "").requireJson().path("path").asText())
        .endsWith("/a (2).jpg");
  }

  @Test
  void wholeFileThatACrashLeftWithoutADigestIsAcknowledgedAsItIs() throws IOException {
    Files.writeString(disk.resolve("a.txt"), "content");
    JsonNode result = offerFile("a.txt", "content", true, false);

    assertThat(result.path("status").asText()).isEqualTo("unchanged");
    assertThat(
            client
                .get("/v1/digest?id=" + result.path("id").asText())
                .requireJson()
                .path("sha256")
                .asText())
        .isEqualTo(computeDigest("content"));
  }

  @Test
  void uploadResumesThroughAnotherMemberWhileItsConnectionHangs() throws IOException {
    String content = LARGE + "resumed";
    String size = "&size=" + content.length();
    try (Socket stalled = startPut("video.mov", size + "&offset=0", content.length())) {
      stalled.getOutputStream().write(content.substring(0, 290_000).getBytes(ISO_8859_1));
      waitUntil(
          "a part has arrived",
          () -> offerFile("video.mov", content, true, false).path("offset").asInt() > 0);
      assertThat(listNames(directory)).isEmpty();

      int offset = offerFile("video.mov", content, true, false).path("offset").asInt();
      putFile("video.mov", "x", size + "&offset=" + (content.length() - 1))
          .assertProblem(409, "edit_conflict");
      nas.getClient()
          .send(
              "PUT",
              "/v1/uploads?directory=%s&name=video.mov%s&offset=%d&sha256=%s"
                  .formatted(directory, size, offset, computeDigest(content)),
              content.substring(offset))
          .requireJson();
    }
    assertThat(disk.resolve("video.mov")).hasContent(content);
  }

  @Test
  void wrongLengthOrDigestLeavesNothing() throws IOException {
    putFile("new/a.txt", "content", "&sha256=" + computeDigest("other"))
        .assertProblem(400, "digest_mismatch");
    assertThat(putFile("new/a.txt", "content", "&size=8").assertProblem(400, "invalid_request"))
        .contains("7 bytes", "size is 8");
    putFile("new/a.txt", LARGE, "&size=6").assertProblem(400, "invalid_request");
    putFile("new/a.txt", "con", "&size=7&offset=0").requireJson();
    putFile("new/a.txt", "TENT", "&size=7&offset=3&sha256=" + computeDigest("content"))
        .assertProblem(400, "digest_mismatch");
    putFile("new/a.txt", "con", "&size=7&offset=0").requireJson();
    putFile("new/a.txt", "tent", "&size=7&offset=3").assertProblem(400, "invalid_request");
    assertThat(
            putFile("huge", "", "&size=17000000000000&offset=0")
                .assertProblem(507, "storage_failure"))
        .contains("full");
    try (Socket aborted = startPut("new/a.txt", "", LARGE.length() + 1)) {
      aborted.getOutputStream().write(LARGE.getBytes(ISO_8859_1));
      aborted.shutdownOutput();
      assertThat(new String(aborted.getInputStream().readAllBytes(), ISO_8859_1))
          .doesNotStartWith("HTTP/1.1 200");
    }
    assertNothingStored();
  }

  @Test
  void invalidAndReservedNamesAreRefused() {
    for (String name :
        List.of(
            "../escape",
            "a/../../b",
            "a\0b",
            "a\nb",
            "x".repeat(256),
            "y/".repeat(1600),
            ".hometree/volume",
            "a/.HometreeIgnore",
            "device.key")) {
      putFile(name, "content", "").assertProblem(400, "invalid_path");
    }
    putFile("format", "hometree state 5\n", "").assertProblem(400, "invalid_path");
    for (String reserved : List.of("Backups", "backups", ".hometree")) {
      client
          .send("PUT", "/v1/uploads?name=a&directory=" + VOLUME + "/" + reserved, "content")
          .assertProblem(400, "invalid_path");
    }
    assertNothingStored();
  }

  @Test
  void ordinaryVolumeAndLinkAreNeverWritten() throws IOException {
    Path ordinary = Files.createDirectory(temporary.resolve("ordinary"));
    laptop.addVolume(ordinary, "ordinary");
    assertThat(
            client
                .send("PUT", "/v1/uploads?name=a&directory=/Devices/laptop/ordinary", "x")
                .assertProblem(403, "forbidden"))
        .contains(VOLUME);
    Files.createSymbolicLink(disk.resolve("link"), ordinary);
    putFile("link/a", "content", "").assertProblem(400, "not_a_directory");
    assertThat(ordinary.resolve("a")).doesNotExist();
  }

  @Test
  void unreachableHostIsNamed() {
    nas.node().setPaused(true);
    try {
      assertThat(putFile("a.txt", "content", "").assertProblem(503, "owner_unreachable"))
          .contains("\"nas\"");
    } finally {
      nas.node().setPaused(false);
    }
    waitUntil("the upload succeeds", () -> putFile("a.txt", "content", "").getStatus() == 200);
  }

  private JsonNode offerFile(
      String name, String content, boolean hasDigest, boolean skipsKnownMedia) {
    String digest = hasDigest ? ",'sha256':'" + computeDigest(content) + "'" : "";
    return client
        .sendJson(
            "POST",
            "/v1/uploads/offers?directory=" + directory,
            "{'skip_known_media':%s,'files':[{'name':'%s','size':%d%s}]}"
                .formatted(skipsKnownMedia, name, content.length(), digest))
        .requireJson()
        .at("/files/0");
  }

  private Socket startPut(String name, String parameters, int length) throws IOException {
    Socket socket = laptop.openSocket();
    String head =
        "PUT /v1/uploads?directory=%s&name=%s%s HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n"
            .formatted(directory, name, parameters, laptop.server().getToken(), length);
    socket.getOutputStream().write(head.getBytes(ISO_8859_1));
    return socket;
  }
}
