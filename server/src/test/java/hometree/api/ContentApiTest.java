package hometree.api;

import static hometree.testing.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hometree.api.TestClient.Reply;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ContentApiTest {
  private static final String CONTENT = "/v1/content?path=/Devices/laptop/disk/";
  private static final long LARGE_SIZE = 5L << 30;

  private static Path disk;
  private static TestDevice device;
  private static TestClient client;

  @BeforeAll
  static void startDevice(@TempDir Path directory) throws IOException {
    disk = Files.createDirectory(directory.resolve("disk"));
    for (String name :
        new String[] {
          "digits", "changing", "future", "Café \"1\".txt", "a.html", "a.svg", "a.js", "\r\nX: y"
        }) {
      Files.writeString(disk.resolve(name), "0123456789");
    }
    Files.createFile(disk.resolve("empty"));
    Files.createSymbolicLink(disk.resolve("link"), disk.resolve("digits"));
    Files.createSymbolicLink(disk.resolve("escape"), directory);
    setLength("sparse", LARGE_SIZE);
    setLength("shrinking", LARGE_SIZE);
    setLength("rewritten", LARGE_SIZE);
    setLength("played", LARGE_SIZE);
    setLength("recreated", LARGE_SIZE);
    setLength("shortened", LARGE_SIZE);
    setLength("segmented", 1000);
    device = TestDevice.createHousehold(directory.resolve("home"), "laptop");
    device.addVolume(disk, "disk");
    client = device.getClient();
  }

  @AfterAll
  static void stopDevice() {
    device.close();
  }

  @ParameterizedTest
  @CsvSource({
    "bytes=2-4, 206, bytes 2-4/10, 234",
    "bytes=8-, 206, bytes 8-9/10, 89",
    "bytes=-3, 206, bytes 7-9/10, 789",
    "bytes=-30, 206, bytes 0-9/10, 0123456789",
    "bytes=9-99999999999999999999999, 206, bytes 9-9/10, 9",
    "bytes=4-2, 200, '', 0123456789",
    "'bytes=0-1,4-5', 200, '', 0123456789",
    "lines=1-2, 200, '', 0123456789"
  })
  void rangesFollowTheStandard(String range, int status, String contentRange, String body) {
    Reply reply = client.withHeader("Range", range).get(CONTENT + "digits");
    assertThat(reply.getStatus()).isEqualTo(status);
    assertThat(reply.getHeader("Content-Range")).isEqualTo(contentRange);
    assertThat(reply.getText()).isEqualTo(body);
  }

  @ParameterizedTest
  @CsvSource({"digits, bytes=10-, 10", "digits, bytes=-0, 10", "empty, bytes=0-, 0"})
  void rangePastTheEndIsUnsatisfiable(String name, String range, int size) {
    Reply reply = client.withHeader("Range", range).get(CONTENT + name);
    reply.assertProblem(416, "range_not_satisfiable");
    assertThat(reply.getHeader("Content-Range")).isEqualTo("bytes */" + size);
  }

  @Test
  void sizesFromZeroToOverFourGibibytesAreExact() {
    assertThat(client.get(CONTENT + "empty").getHeader("Content-Length")).isEqualTo("0");
    assertThat(client.send("HEAD", CONTENT + "sparse", "").getHeader("Content-Length"))
        .isEqualTo(Long.toString(LARGE_SIZE));
    assertThat(
            client
                .withHeader("Range", "bytes=-2")
                .get(CONTENT + "sparse")
                .getHeader("Content-Range"))
        .isEqualTo("bytes 5368709118-5368709119/5368709120");
  }

  @Test
  void conditionalRequestsNeverSpliceTwoVersions() throws IOException {
    String target = CONTENT + "changing";
    Reply first = client.get(target);
    String entityTag = first.getHeader("ETag");
    TestClient resuming = client.withHeader("Range", "bytes=5-").withHeader("If-Range", entityTag);
    assertThat(resuming.get(target).getText()).isEqualTo("56789");
    assertThat(client.withHeader("If-None-Match", "\"x\", W/" + entityTag).get(target).getStatus())
        .isEqualTo(304);
    assertThat(
            resuming
                .withHeader("If-Range", first.getHeader("Last-Modified"))
                .get(target)
                .getStatus())
        .isEqualTo(200);

    TestClient dated = client.withHeader("If-Unmodified-Since", first.getHeader("Last-Modified"));
    assertThat(dated.withHeader("Range", "bytes=5-").get(target).getText()).isEqualTo("56789");

    Files.writeString(disk.resolve("changing"), "abcdefghijk");
    Files.setLastModifiedTime(
        disk.resolve("changing"), FileTime.from(Instant.now().plusSeconds(5)));
    dated.withHeader("Range", "bytes=5-").get(target).assertProblem(412, "precondition_failed");
    Reply second = resuming.get(target);
    assertThat(second.getStatus()).isEqualTo(200);
    assertThat(second.getText()).isEqualTo("abcdefghijk");
    assertThat(second.getHeader("ETag")).isNotEqualTo(entityTag);
    client.withHeader("If-Match", entityTag).get(target).assertProblem(412, "precondition_failed");
    client
        .get(target + "&revision=" + first.getHeader("Hometree-Revision"))
        .assertProblem(409, "revision_changed");
  }

  @ParameterizedTest
  @ValueSource(strings = {CONTENT, "/dav/Devices/laptop/disk/"})
  void contentLocationResumesOnlyItsRevisionThroughAnotherDevice(String prefix, @TempDir Path root)
      throws IOException {
    Path file = Files.createDirectory(root.resolve("disk")).resolve("film");
    Files.writeString(file, "0123456789");
    try (TestDevice laptop = TestDevice.createHousehold(root.resolve("laptop"), "laptop");
        TestDevice nas = laptop.enrolDevice(root.resolve("nas"), "nas")) {
      laptop.addVolume(root.resolve("disk"), "disk");
      String target = prefix + "film";
      String location =
          target.replaceFirst("\\?.*", "")
              + laptop.getClient().get(target).getHeader("Content-Location");
      waitUntil(
          "nas lists the file",
          () -> nas.getClient().get("/v1/stat?path=/Devices/laptop/disk/film").getStatus() == 200);
      TestClient resuming = nas.getClient().withHeader("Range", "bytes=5-");
      assertThat(resuming.get(location).getText()).isEqualTo("56789");

      Files.writeString(file, "abcdefghijk");

      resuming
          .withHeader("User-Agent", "unseen")
          .get(location)
          .assertProblem(409, "revision_changed");
    }
  }

  @Test
  void rangeWithoutValidatorDoesNotResumeAnAbortedResponse() throws IOException {
    String target = CONTENT + "rewritten";
    try (InputStream body = client.openStream(target).body()) {
      assertThat(body.readNBytes(1000)).hasSize(1000);
      setLength("rewritten", 2000);
      assertThatThrownBy(() -> body.transferTo(OutputStream.nullOutputStream()))
          .isInstanceOf(IOException.class);
    }

    TestClient resuming = client.withHeader("Range", "bytes=1000-");
    resuming.get(target).assertProblem(409, "revision_changed");
    Reply whole = client.get(target);
    assertThat(whole.getStatus()).isEqualTo(200);
    assertThat(resuming.withHeader("If-Range", whole.getHeader("ETag")).get(target).getStatus())
        .isEqualTo(206);

    TestClient player = resuming.withHeader("User-Agent", "player");
    assertThat(player.get(target).getStatus()).isEqualTo(206);
    assertThat(player.withHeader("Range", "bytes=0-").get(target).getStatus()).isEqualTo(206);
    resuming.get(target).assertProblem(409, "revision_changed");
    assertThat(client.withHeader("Range", "bytes=0-").get(target).getStatus()).isEqualTo(206);
    resuming.get(target).assertProblem(409, "revision_changed");
  }

  @Test
  void rangeWithoutValidatorDoesNotResumeIntoARecreatedFile() throws IOException {
    String target = CONTENT + "recreated";
    try (InputStream body = client.openStream(target).body()) {
      assertThat(body.readNBytes(1000)).hasSize(1000);
    }
    Files.delete(disk.resolve("recreated"));
    waitUntil("the file is deleted", () -> getHeadStatus(target) == 404);
    setLength("recreated", 2000);
    waitUntil("the new file is listed", () -> getHeadStatus(target) == 200);

    client.withHeader("Range", "bytes=1000-").get(target).assertProblem(409, "revision_changed");
  }

  /** wget takes 416 for a complete download. */
  @Test
  void rangeWithoutValidatorDoesNotResumePastTheEndOfAShortenedFile() throws IOException {
    String target = CONTENT + "shortened";
    try (InputStream body = client.openStream(target).body()) {
      assertThat(body.readNBytes(1000)).hasSize(1000);
    }
    setLength("shortened", 500);

    client.withHeader("Range", "bytes=1000-").get(target).assertProblem(409, "revision_changed");
  }

  @Test
  void partsOfAParallelDownloadAreOfOneVersion() throws IOException {
    String target = CONTENT + "segmented";
    TestClient first = client.withHeader("Range", "bytes=0-499");
    TestClient second = client.withHeader("Range", "bytes=500-999");
    assertThat(second.get(target).getStatus()).isEqualTo(206);
    setLength("segmented", 1001);

    first.get(target).assertProblem(409, "revision_changed");
    assertThat(first.get(target).getStatus()).isEqualTo(206);
    assertThat(second.get(target).getStatus()).isEqualTo(206);
  }

  @Test
  void playerThatHasClosedAResponseSeeksOnlyAfterItHasOpenedTheNewVersion() throws IOException {
    String target = CONTENT + "played";
    TestClient opening = client.withHeader("Range", "bytes=0-");
    try (InputStream body = opening.openStream(target).body()) {
      assertThat(body.readNBytes(1000)).hasSize(1000);
    }
    setLength("played", 2000);

    TestClient seeking = client.withHeader("Range", "bytes=1000-");
    seeking.get(target).assertProblem(409, "revision_changed");
    assertThat(opening.get(target).getStatus()).isEqualTo(206);
    assertThat(seeking.get(target).getStatus()).isEqualTo(206);
  }

  @Test
  void changeDuringAReadAbortsTheResponse() throws IOException {
    try (InputStream body = client.openStream(CONTENT + "shrinking").body()) {
      assertThat(body.readNBytes(1000)).hasSize(1000);
      setLength("shrinking", 10);
      assertThatThrownBy(() -> body.transferTo(OutputStream.nullOutputStream()))
          .isInstanceOf(IOException.class);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "a.html, text/html",
    "a.svg, image/svg+xml",
    "a.js, text/plain",
    "digits, application/octet-stream"
  })
  void activeContentIsSandboxed(String name, String type) {
    Reply reply = client.get(CONTENT + name);
    assertThat(reply.getHeader("Content-Type")).startsWith(type);
    assertThat(reply.response().headers().allValues("Content-Security-Policy"))
        .singleElement()
        .asString()
        .startsWith("sandbox; default-src 'none'");
    assertThat(reply.getHeader("X-Content-Type-Options")).isEqualTo("nosniff");
  }

  @Test
  void fileNamesStayTextInHeaders() {
    String id = client.get("/v1/search?rule=name:*y").requireJson().at("/entries/0/id").asText();
    Reply reply = client.get("/v1/content?download=true&id=" + id);
    assertThat(reply.getText()).isEqualTo("0123456789");
    assertThat(reply.getHeader("X")).isEmpty();
    assertThat(reply.getHeader("Content-Disposition"))
        .matches("attachment; filename=\"_+X: y\"; filename\\*=UTF-8''[%\\w]+X%3A%20y");
  }

  @Test
  void plainFileNameIsAsciiWithoutQuotes() {
    assertThat(
            client
                .get(CONTENT + TestClient.encodeValue("Café \"1\".txt"))
                .getHeader("Content-Disposition"))
        .isEqualTo("inline; filename=\"Cafe _1_.txt\"; filename*=UTF-8''Caf%C3%A9%20%221%22.txt");
  }

  @Test
  void suffixRangeOfAnEmptyFileIsTheWholeFile() {
    Reply reply = client.withHeader("Range", "bytes=-5").get(CONTENT + "empty");
    assertThat(reply.getStatus()).isEqualTo(200);
    assertThat(reply.getHeader("Content-Length")).isEqualTo("0");
  }

  @Test
  void lastModifiedIsNeverAfterTheResponseDate() throws IOException {
    Files.setLastModifiedTime(
        disk.resolve("future"), FileTime.from(Instant.parse("2099-01-01T00:00:00Z")));
    Reply reply = client.get(CONTENT + "future");
    // Any date that it may have would fail as If-Unmodified-Since.
    assertThat(reply.getHeader("Last-Modified")).isEmpty();
    assertThat(reply.getHeader("Hometree-Modified")).isEqualTo("Thu, 01 Jan 2099 00:00:00 GMT");
  }

  @ParameterizedTest
  @CsvSource({"If-Match, 200", "If-None-Match, 304"})
  void everyLineOfAListHeaderCounts(String header, int status) throws IOException {
    String entityTag = client.get(CONTENT + "digits").getHeader("ETag");
    assertThat(
            device.sendRawRequest(
                "GET " + CONTENT + "digits HTTP/1.1",
                "Host: localhost",
                header + ": \"other\"",
                header + ": " + entityTag))
        .startsWith("HTTP/1.1 " + status);
  }

  @Test
  void onlyFilesHaveContent() {
    client.get(CONTENT + "link").assertProblem(400, "not_a_file");
    client.get("/v1/content?path=/").assertProblem(400, "not_a_file");
    assertThat(client.get(CONTENT + "../home/api.json").getStatus()).isIn(400, 404);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "../secret",
        "%2e%2e/secret",
        "..%2fsecret",
        "..%5csecret",
        "escape/secret",
        "digits/../../secret"
      })
  void pathOutsideTheVolumeIsRefused(String path) throws IOException {
    Files.writeString(disk.resolveSibling("secret"), "outside");
    assertThat(disk.resolve("escape/secret")).hasContent("outside");
    for (String prefix : new String[] {CONTENT, "/dav/Devices/laptop/disk/"}) {
      Reply reply = client.get(prefix + path);
      assertThat(reply.getStatus()).as(prefix + path).isIn(400, 404);
    }
  }

  private static int getHeadStatus(String target) {
    return client.send("HEAD", target, "").getStatus();
  }

  private static void setLength(String name, long length) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(disk.resolve(name).toFile(), "rw")) {
      file.setLength(length);
    }
  }
}
