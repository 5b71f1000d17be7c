package hometree.webdav;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import hometree.api.TestClient;
import hometree.api.TestClient.Reply;
import hometree.api.TestDevice;
import hometree.api.access.Credential;
import hometree.testing.RequiresPrograms;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.w3c.dom.Document;
import org.w3c.dom.NodeList;

/** Needs the {@code rclone} program. */
@Timeout(120)
class WebDavTest {
  private static final String DAV = "/dav/Devices/laptop/disk/";
  private static final List<String> PRINTABLE_NAMES =
      List.of(
          "100%",
          "%41",
          "%2F",
          "a+b c",
          "back\\slash",
          "<script>&amp;]]>",
          "q?x=1#y",
          "semi;colon",
          "..;x",
          "CON",
          "dots...",
          " spaces ",
          "'\"*|:[]",
          "café",
          "日本語🙂",
          "x".repeat(255));
  private static final int LARGE_DIRECTORY_SIZE = 2000;

  private static Path workDirectory;
  private static Path disk;
  private static TestDevice device;
  private static TestClient client;

  @BeforeAll
  static void startDevice(@TempDir Path directory) throws IOException {
    workDirectory = directory;
    disk = Files.createDirectory(directory.resolve("disk"));
    for (String name : PRINTABLE_NAMES) {
      Path parent = Files.createDirectories(disk.resolve("printable").resolve(name));
      Files.writeString(parent.resolve(name), "content of " + name);
    }
    byte[] bytes = new byte[5_000_000];
    new Random(1).nextBytes(bytes);
    Files.write(disk.resolve("printable/large.bin"), bytes);
    Files.createFile(disk.resolve("printable/empty"));

    Path unusual = Files.createDirectory(disk.resolve("unusual"));
    for (String encoded :
        List.of(
            "new%0Aline",
            "%1B%5B31m", "caf%E9", "caf%C3%A9", "cafe%CC%81", "Test", "test", "%EF%BF%BF")) {
      Files.writeString(Path.of(URI.create(unusual.toUri() + encoded)), encoded);
    }
    Files.createSymbolicLink(unusual.resolve("link"), directory);
    Path many = Files.createDirectory(disk.resolve("many"));
    for (int index = 0; index < LARGE_DIRECTORY_SIZE; index++) {
      Files.createFile(many.resolve("file" + index));
    }
    device = TestDevice.createHousehold(directory.resolve("home"), "laptop");
    device.addVolume(disk, "disk");
    client = device.getClient().withHeader("Depth", "1");
  }

  @AfterAll
  static void stopDevice() {
    device.close();
  }

  @Test
  @RequiresPrograms("rclone")
  void rcloneListsCopiesAndChecksTheTree() throws Exception {
    String remote = ":webdav:Devices/laptop/disk/";
    JsonNode listing = TestClient.parseJson(runRclone("lsjson", remote + "many"));
    assertThat(listing.findValuesAsText("Name"))
        .hasSize(LARGE_DIRECTORY_SIZE)
        .doesNotHaveDuplicates();

    Path copy = workDirectory.resolve("copy");
    runRclone("copy", "--multi-thread-cutoff=1M", remote + "printable", copy.toString());
    for (String name : PRINTABLE_NAMES) {
      assertThat(copy.resolve(name).resolve(name)).hasContent("content of " + name);
    }
    assertThat(copy.resolve("large.bin"))
        .hasSameBinaryContentAs(disk.resolve("printable/large.bin"));
    runRclone("check", "--download", remote + "printable", disk.resolve("printable").toString());
  }

  @Test
  @RequiresPrograms("rclone")
  void documentedRcloneRecipeWorksWithAPasswordThatOnlyReads() throws Exception {
    String password = Credential.deriveReader(device.server().getToken()).token();
    String configuration = "--config=" + workDirectory.resolve("rclone.conf");
    runProcess(
        List.of(
            configuration,
            "config",
            "create",
            "hometree",
            "webdav",
            "url=" + device.server().getUrl() + "/dav/",
            "user=me",
            "pass=" + password));

    assertThat(
            runProcess(
                List.of(configuration, "cat", "hometree:Devices/laptop/disk/printable/CON/CON")))
        .isEqualTo("content of CON");
    TestClient reader = device.getAnonymousClient().withToken(password);
    for (String path : List.of("edits", "invitations", "login-codes", "volumes", "bundle")) {
      reader.send("POST", "/v1/" + path, "").assertProblem(403, "forbidden");
    }
  }

  @Test
  void serverRootAndCollectionsAnswerProbes() throws Exception {
    assertThat(client.send("OPTIONS", "/", "").getHeader("DAV")).isEqualTo("1");
    assertThat(getTexts(parseMultistatus(client.send("PROPFIND", "/", "")), "href"))
        .containsExactly("/", "/dav/");
    assertThat(client.send("HEAD", DAV, "").getStatus()).isEqualTo(200);
    client.send("PROPFIND", "/other", "").assertProblem(404, "not_found");
    device.getAnonymousClient().send("PROPFIND", "/", "").assertProblem(401, "unauthorized");
  }

  @Test
  void everyUnusualNameIsWellFormedAndReadable() throws Exception {
    List<String> hrefs =
        getTexts(parseMultistatus(client.send("PROPFIND", DAV + "unusual", "")), "href");
    assertThat(hrefs.getFirst()).isEqualTo(DAV + "unusual/");
    assertThat(hrefs.subList(1, hrefs.size()))
        .map(href -> client.get(href).getText())
        .containsExactlyInAnyOrder(
            "new%0Aline",
            "%1B%5B31m", "caf%E9", "caf%C3%A9", "cafe%CC%81", "Test", "test", "%EF%BF%BF");
    client.get(DAV + "unusual/link").assertProblem(404, "not_found");
    client.get(DAV + "unusual/link/home/api.json").assertProblem(404, "not_found");
  }

  @Test
  void namedPropertiesAreSplitByStatus() throws Exception {
    String file = DAV + "printable/large.bin";
    String body =
        "<propfind xmlns='DAV:'><prop><getetag/><getcontentlength/><z:color xmlns:z='urn:a&amp;b'/>"
            + "<plain xmlns=''/></prop></propfind>";
    Document document = parseMultistatus(client.send("PROPFIND", file, body));
    assertThat(getTexts(document, "status"))
        .containsExactly("HTTP/1.1 200 OK", "HTTP/1.1 404 Not Found");
    assertThat(getTexts(document, "getcontentlength")).containsExactly("5000000");
    assertThat(getTexts(document, "getetag"))
        .containsExactly(client.send("HEAD", file, "").getHeader("ETag"));
    assertThat(getTexts(document, "displayname")).isEmpty();
    assertThat(document.getElementsByTagNameNS("urn:a&b", "color").getLength()).isOne();

    String names = "<propfind xmlns='DAV:'><propname/></propfind>";
    assertThat(getTexts(parseMultistatus(client.send("PROPFIND", file, names)), "getetag"))
        .containsExactly("");
    Reply root = client.withHeader("Depth", "0").send("PROPFIND", "/dav", "");
    assertThat(getTexts(parseMultistatus(root), "href")).containsExactly("/dav/");
  }

  @Test
  void writesAndUnboundedOrMalformedRequestsAreRefused() {
    for (String method : List.of("PUT", "DELETE", "MKCOL", "MOVE", "COPY", "PROPPATCH", "LOCK")) {
      client.send(method, DAV + "printable/empty", "").assertProblem(405, "method_not_allowed");
    }
    Reply unbounded = client.withHeader("Depth", "infinity").send("PROPFIND", DAV, "");
    assertThat(unbounded.getStatus()).isEqualTo(403);
    assertThat(unbounded.getText())
        .endsWith("<error xmlns=\"DAV:\"><propfind-finite-depth/></error>");
    client.withHeader("Depth", "2").send("PROPFIND", DAV, "").assertProblem(400, "invalid_request");
    client
        .send("PROPFIND", DAV, " ".repeat(PropertyRequest.MAX_BYTES + 1))
        .assertProblem(413, "limit_exceeded");
    String entity =
        "<!DOCTYPE p [<!ENTITY e SYSTEM '%s'>]><propfind xmlns='DAV:'><prop>&e;</prop></propfind>"
            .formatted(disk.resolve("printable/empty").toUri());
    for (String body :
        List.of(
            "<",
            "<a/>",
            "<propfind xmlns='DAV:'/>",
            "<propfind xmlns='DAV:'><x>",
            "<propfind xmlns='DAV:'><allprop/>",
            "<propfind xmlns='DAV:'><prop><getetag/></prop></propfind><",
            entity)) {
      client.send("PROPFIND", DAV, body).assertProblem(400, "invalid_request");
    }
  }

  private static Document parseMultistatus(Reply reply) throws Exception {
    assertThat(reply.getStatus()).as(reply.getText()).isEqualTo(207);
    return DocumentBuilderFactory.newDefaultNSInstance()
        .newDocumentBuilder()
        .parse(new ByteArrayInputStream(reply.response().body()));
  }

  private static List<String> getTexts(Document document, String localName) {
    NodeList elements = document.getElementsByTagNameNS("DAV:", localName);
    List<String> texts = new ArrayList<>();
    for (int index = 0; index < elements.getLength(); index++) {
      texts.add(elements.item(index).getTextContent());
    }
    return texts;
  }

  private static String runRclone(String... arguments) throws Exception {
    List<String> command = new ArrayList<>(List.of(arguments));
    command.add("--retries=1");
    command.add("--webdav-url=" + device.server().getUrl() + "/dav/");
    command.add("--webdav-user=anyone");
    command.add(
        "--webdav-pass="
            + runProcess(List.of("obscure", "--", device.server().getToken())).strip());
    return runProcess(command);
  }

  private static String runProcess(List<String> arguments) throws Exception {
    List<String> command = new ArrayList<>(List.of("rclone", "--config="));
    command.addAll(arguments);
    Path errors = workDirectory.resolve("rclone.log");
    Process process = new ProcessBuilder(command).redirectError(errors.toFile()).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(Files.readString(errors)).isZero();
    return output;
  }
}
