package hometree.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import hometree.api.access.Credential;
import hometree.cli.client.ApiClient;
import hometree.cli.client.ApiRequest;
import hometree.cli.client.SessionFile;
import hometree.cli.output.CommandException;
import hometree.cli.output.Formats;
import hometree.cli.output.Json;
import hometree.cli.output.Terminal;
import hometree.node.StateLock;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs commands against a mock API, for the responses that a real device rarely gives. */
class CommandLineTest {
  private static final String FILE_ENTRY =
      "{\"id\":\"a-1\",\"name\":\"a.txt\",\"type\":\"file\",\"size\":10,\"revision\":\"a-1\","
          + "\"modified\":\"2020-01-01T00:00:00Z\"}";

  private record Result(int exitStatus, String output, String errorOutput) {}

  @TempDir Path home;
  @TempDir Path userHome;
  @TempDir Path destination;
  private HttpServer server;
  private StateLock lock;

  @BeforeEach
  void startServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.start();
    lock = Objects.requireNonNull(StateLock.tryAcquire(home));
    lock.lockPort(server.getAddress().getPort());
    Files.writeString(home.resolve("format"), "");
    Files.writeString(
        home.resolve("api.json"),
        "{\"url\":\"http://127.0.0.1:%d\",\"token\":\"t\"}"
            .formatted(server.getAddress().getPort()));
  }

  @AfterEach
  void stopServer() {
    lock.close();
    server.stop(0);
  }

  @Test
  void namesCannotControlTheTerminalAndJsonKeepsThem() throws IOException {
    String name = "a\033[2J\n" + (char) 0x9b + (char) 0x202e + "é😀";
    String page =
        "{\"entries\":["
            + Json.formatJson(Json.createObject().put("name", name))
            + "],\"total_count\":1}";
    server.createContext("/v1/list", exchange -> sendJson(exchange, 200, page));

    assertThat(runCommand("ls").output()).isEqualTo("a\\u001b[2J\\u000a\\u009b\\u202eé😀\n");
    String json = runCommand("ls", "--json").output();
    assertThat(json.strip()).doesNotContainPattern("[\\x00-\\x1f\\x9b]");
    assertThat(
            Json.parseJson(new ByteArrayInputStream(json.getBytes(UTF_8)))
                .at("/entries/0/name")
                .asText())
        .isEqualTo(name);
  }

  @Test
  void anOldReferenceDateIsReported() {
    server.createContext(
        "/v1/list",
        exchange -> sendJson(exchange, 200, "{\"entries\":[],\"reference_date\":\"2020-01-10\"}"));
    String currentPage =
        "{\"entries\":[],\"reference_date\":\"%s\"}".formatted(LocalDate.now(ZoneOffset.UTC));
    server.createContext("/v1/search", exchange -> sendJson(exchange, 200, currentPage));
    assertThat(runCommand("ls", "/Recent").errorOutput()).contains("count from 2020-01-10");
    assertThat(runCommand("find", "modified:past-14d").errorOutput()).isEmpty();
  }

  @Test
  void listingFollowsCursorsAndSessionTokenReachesTheNextCommand() {
    List<String> receivedTokens = new CopyOnWriteArrayList<>();
    server.createContext(
        "/v1/list",
        exchange -> {
          receivedTokens.add(
              String.valueOf(exchange.getRequestHeaders().getFirst("Hometree-Session")));
          exchange.getResponseHeaders().set("Hometree-Session", "s" + receivedTokens.size());
          sendJson(
              exchange,
              200,
              exchange.getRequestURI().getQuery().contains("cursor=next")
                  ? "{\"entries\":[{\"name\":\"b\"}],\"next_cursor\":null}"
                  : "{\"entries\":[{\"name\":\"a\"}],\"next_cursor\":\"next\"}");
        });

    assertThat(runCommand("ls").output()).isEqualTo("a\nb\n");
    assertThat(runCommand("ls", "--limit", "1").output()).isEqualTo("a\n");
    assertThat(receivedTokens).containsExactly("null", "s1", "s2");
  }

  @Test
  void enrolmentDeletesTheSessionTokenBeforeItWritesTheFormatFile() throws IOException {
    SessionFile session =
        new SessionFile(userHome.resolve(".local/state/hometree/sessions"), destination);
    session.writeToken(null, "s1");
    String homeOption = "--home=" + destination;

    assertThat(runCommand("join", "malformed", "--name=nas", homeOption).exitStatus()).isOne();
    assertThat(session.readToken()).isEqualTo("s1");

    Files.createDirectories(destination.resolve("format.tmp/entry"));
    assertFailure(runCommand("init", "--name=nas", homeOption), 1, "format.tmp");
    assertThat(session.readToken()).isNull();
  }

  @Test
  void unwatchedVolumeWarningNamesBothInotifyLimits() {
    String volumes = "{\"volumes\":[{\"name\":\"v\",\"state\":\"idle\",\"fully_watched\":false}]}";
    server.createContext("/v1/volumes", exchange -> sendJson(exchange, 200, volumes));

    assertThat(runCommand("volume", "list").output())
        .contains("fs.inotify.max_user_watches", "fs.inotify.max_user_instances");
  }

  @Test
  void getResumesAnInterruptedTransferOnTheSameVersion() {
    serveInterruptedContent(exchange -> {
      assertThat(exchange.getRequestHeaders().getFirst("Range")).isEqualTo("bytes=4-");
      sendContent(exchange, 206, "\"v1\"", 6, "456789");
    });

    assertThat(runCommand("get", "/a.txt", destination.toString()).exitStatus()).isZero();
    assertThat(destination.resolve("a.txt")).hasContent("0123456789");
    assertThat(destination.toFile().list()).containsExactly("a.txt");
  }

  @Test
  void getNeverSplicesVersionsOrDamagesTheExistingFile() throws IOException {
    serveInterruptedContent(exchange -> sendContent(exchange, 206, "\"v2\"", 6, "efghij"));
    Files.writeString(destination.resolve("a.txt"), "existing");

    assertFailure(runCommand("get", "/a.txt", destination.toString()), 1, "--force");
    assertFailure(runCommand("get", "--force", "/a.txt", destination.toString()), 3, "changed");
    assertThat(destination.resolve("a.txt")).hasContent("existing");
    assertThat(destination.toFile().list()).containsExactly("a.txt");
  }

  @Test
  void getLeavesNoFileWhenTheOwnerDisappears() {
    serveInterruptedContent(exchange ->
        sendJson(
            exchange, 503, "{\"code\":\"owner_unreachable\",\"detail\":\"nas is unreachable\"}"));

    assertFailure(runCommand("get", "/a.txt", destination.toString()), 3, "nas is unreachable");
    assertThat(destination).isEmptyDirectory();
  }

  @Test
  void getCopiesTheOtherFilesIfTheDestinationRefusesAName() {
    String refusedEntry = FILE_ENTRY.replace("a.txt", "n".repeat(256));
    server.createContext(
        "/v1/stat", exchange -> sendJson(exchange, 200, "{\"name\":\"d\",\"type\":\"directory\"}"));
    String page = "{\"entries\":[" + refusedEntry + "," + FILE_ENTRY + "]}";
    server.createContext("/v1/list", exchange -> sendJson(exchange, 200, page));
    server.createContext(
        "/v1/content", exchange -> sendContent(exchange, 200, "\"v1\"", 10, "0123456789"));

    Result result = runCommand("get", "/d", destination.toString());

    assertThat(destination.resolve("d").toFile().list()).containsExactly("a.txt");
    assertThat(result.exitStatus()).isOne();
    assertThat(result.errorOutput()).contains("cannot save /d/nnn");
  }

  @Test
  void getCopiesTheOtherFilesIfADirectoryIsDeletedBeforeItsListing() {
    String directoryEntry = "{\"name\":\"d\",\"type\":\"directory\"}";
    server.createContext("/v1/stat", exchange -> sendJson(exchange, 200, directoryEntry));
    String page =
        "{\"entries\":[{\"name\":\"deleted\",\"type\":\"directory\"}," + FILE_ENTRY + "]}";
    server.createContext(
        "/v1/list",
        exchange -> {
          if (exchange.getRequestURI().getQuery().contains("deleted")) {
            sendJson(
                exchange, 404, "{\"code\":\"not_found\",\"detail\":\"no entry named deleted\"}");
          } else {
            sendJson(exchange, 200, page);
          }
        });
    server.createContext(
        "/v1/content", exchange -> sendContent(exchange, 200, "\"v1\"", 10, "0123456789"));

    Result result = runCommand("get", "/d", destination.toString());

    assertThat(destination.resolve("d").toFile().list()).containsExactly("a.txt");
    assertThat(result.exitStatus()).isEqualTo(3);
    assertThat(result.errorOutput()).contains("no entry named deleted");
  }

  @Test
  void getKeepsTheSecondOfAnMtimeBefore1970() throws IOException {
    String entry = FILE_ENTRY.replace("2020-01-01T00:00:00Z", "1965-01-01T00:00:00.500Z");
    server.createContext("/v1/stat", exchange -> sendJson(exchange, 200, entry));
    server.createContext(
        "/v1/content",
        exchange -> {
          exchange.getResponseHeaders().set("Hometree-Modified", "Fri, 01 Jan 1965 00:00:00 GMT");
          sendContent(exchange, 200, "\"v1\"", 10, "0123456789");
        });

    runCommand("get", "/a.txt", destination.toString());

    assertThat(Files.getLastModifiedTime(destination.resolve("a.txt")).toString())
        .startsWith("1965-01-01T00:00:00");
  }

  @Test
  void getRefusesANameThatLeavesTheDestination() {
    server.createContext(
        "/v1/stat", exchange -> sendJson(exchange, 200, FILE_ENTRY.replace("a.txt", "../a.txt")));

    assertFailure(
        runCommand("get", "/a.txt", destination.toString()), 1, "not a valid local file name");
  }

  @Test
  void findAcceptsNegatedTermsAsArguments() {
    List<String> queries = new CopyOnWriteArrayList<>();
    server.createContext(
        "/v1/search",
        exchange -> {
          queries.add(exchange.getRequestURI().getQuery());
          sendJson(exchange, 200, "{\"entries\":[]}");
        });

    assertThat(runCommand("find", "-hidden:true", "-l", "-rating:5", "@a").exitStatus()).isZero();
    assertThat(queries).singleElement().asString().startsWith("rule=-hidden:true+-rating:5+@a&");
  }

  @Test
  void usageErrorsExitWithTwo() {
    assertFailure(runCommand("lss"), 2, "ls");
    assertFailure(runCommand("volume"), 2, "hometree volume --help");
    assertFailure(runCommand("init"), 2, "--name");
    assertFailure(runCommand("set", "/a", "rating"), 2, "FIELD=VALUE");
    assertFailure(runCommand("ls", "--limit", "0"), 2, "--limit");
    assertFailure(runCommand("find", "a", "--jsno"), 2, "--jsno");
  }

  @Test
  void everyCommandHasHelp() {
    for (String name :
        Main.createCommandLine(new CommandContext(Terminal.ofProcess(), Map.of()))
            .getSubcommands()
            .keySet()) {
      assertThat(runCommand(name, "--help").output())
          .startsWith("Usage: hometree " + name)
          .contains("--home");
    }
  }

  @Test
  void helpIsShownWithoutArgumentsAndAsACommand() {
    assertThat(runCommand()).isEqualTo(runCommand("--help"));
    assertThat(runCommand("help", "volume", "add").output())
        .startsWith("Usage: hometree volume add");
  }

  @Test
  void runningClientSendsNoTokenToThePortOfAStoppedDevice() throws IOException {
    List<String> tokens = new CopyOnWriteArrayList<>();
    server.createContext(
        "/v1/status",
        exchange -> {
          tokens.add(String.valueOf(exchange.getRequestHeaders().getFirst("Authorization")));
          sendJson(exchange, 200, "{}");
        });
    ApiClient client = ApiClient.create(home, null, false);
    client.sendRequest(ApiRequest.get("/v1/status"));

    Files.delete(home.resolve("api.json"));

    assertThatThrownBy(() -> client.sendRequest(ApiRequest.get("/v1/status")))
        .isInstanceOf(CommandException.class);
    assertThat(tokens).hasSize(1);
  }

  @Test
  void webDavShowsTheAddressAndThePassword() {
    server.createContext("/v1/status", exchange -> sendJson(exchange, 200, "{}"));

    assertThat(runCommand("webdav", "--json").output().strip())
        .isEqualTo(
            "{\"url\":\"http://127.0.0.1:%d/dav/\",\"password\":\"%s\"}"
                .formatted(server.getAddress().getPort(), Credential.deriveReader("t").token()));
  }

  @Test
  void invitationIsAloneOnStandardOutput() {
    server.createContext(
        "/v1/invitations",
        exchange -> sendJson(exchange, 200, "{\"code\":\"ht1\",\"expires_in_seconds\":900}"));

    Result result = runCommand("invite");
    assertThat(result.output()).isEqualTo("ht1\n");
    assertThat(result.errorOutput()).contains("15 minutes", "hometree join");
  }

  @Test
  void failureOfALaterPageEndsTheListingWithItsCause() {
    server.createContext(
        "/v1/list",
        exchange -> {
          if (exchange.getRequestURI().getQuery().contains("cursor=next")) {
            sendJson(exchange, 410, "{\"code\":\"cursor_expired\",\"detail\":\"expired\"}");
          } else {
            sendJson(exchange, 200, "{\"entries\":[{\"name\":\"a\"}],\"next_cursor\":\"next\"}");
          }
        });

    assertThat(runCommand("ls")).isEqualTo(new Result(1, "a\n", "hometree: expired\n"));
  }

  @Test
  void missingOrStoppedDeviceIsNamed() throws IOException {
    server.createContext("/", exchange -> sendJson(exchange, 401, "{}"));
    assertFailure(runCommand("invite"), 1, "is not running");
    Files.delete(home.resolve("api.json"));
    assertFailure(runCommand("volume", "add", ".", "--name", "a"), 1, "is not running");
    Files.delete(home.resolve("format"));
    assertFailure(runCommand("ls"), 1, "hometree init");
  }

  @Test
  void serviceUnitQuotesItsArguments() {
    assertFailure(runCommand("service", "install", "--no-start", "--", "--lissen"), 2, "--lissen");
    assertThat(
            runCommand("service", "install", "--no-start", "--", "--listen", "a \"$b%")
                .exitStatus())
        .isZero();

    assertThat(userHome.resolve(".config/systemd/user/hometree.service"))
        .content()
        .contains(
            "ExecStart=\"/opt/home tree\" \"serve\" \"--home\" \""
                + home
                + "\" \"--listen\" \"a \\\"$$b%%\"\n");
  }

  @Test
  void emptySearchPointsOutAValueThatLostItsQuotes() {
    server.createContext(
        "/v1/search", exchange -> sendJson(exchange, 200, "{\"entries\":[],\"total_count\":0}"));

    assertThat(runCommand("find", "under:/Devices/nas/Home videos", "ext:mp4").errorOutput())
        .contains("'under:\"/Devices/nas/Home videos\"'");
    assertThat(runCommand("find", "kind:photo taken:2019").errorOutput()).isEmpty();
  }

  @Test
  void longListingMarksASymbolicLink() {
    String page = "{\"entries\":[" + FILE_ENTRY.replace("file", "symlink") + "]}";
    server.createContext("/v1/list", exchange -> sendJson(exchange, 200, page));

    assertThat(runCommand("ls", "-l").output()).contains("symlink").doesNotContain("10 B");
    assertThat(runCommand("ls", "-lah").output()).isEqualTo(runCommand("ls", "-l").output());
    assertThat(runCommand("ls", "--help").output()).contains("Usage:");
  }

  @Test
  void bundlePathsExpandATilde() {
    assertFailure(runCommand("bundle", "import", "~/a"), 1, userHome.resolve("a").toString());
    assertFailure(runCommand("bundle", "export", "~/a/b"), 1, userHome.resolve("a").toString());
  }

  @Test
  void editOfADerivedDirectoryNamesTheCause() {
    server.createContext(
        "/v1/stat", exchange -> sendJson(exchange, 200, "{\"id\":\"devices\",\"revision\":null}"));

    assertFailure(runCommand("tag", "add", "/Devices", "a"), 1, "cannot edit /Devices");
  }

  @Test
  void tagRefusesPathsWithoutATag() {
    assertFailure(runCommand("tag", "add", "/a.jpg", "/b.jpg"), 2, "is a path, not a tag");
    assertFailure(
        runCommand("tag", "add", "/a.jpg", "Devices/nas/b.jpg"), 2, "is a path, not a tag");
  }

  @Test
  void sizesUseDecimalUnits() {
    assertThat(List.of(999L, 1000L, 999_949L, 999_950L, Long.MAX_VALUE))
        .map(Formats::formatSize)
        .containsExactly("999 B", "1.0 kB", "999.9 kB", "1.0 MB", "9.2 EB");
  }

  /** Serves 4 of 10 bytes, and passes range requests to {@code rangeHandler}. */
  private void serveInterruptedContent(HttpHandler rangeHandler) {
    server.createContext("/v1/stat", exchange -> sendJson(exchange, 200, FILE_ENTRY));
    server.createContext(
        "/v1/content",
        exchange -> {
          if (exchange.getRequestHeaders().containsKey("Range")) {
            rangeHandler.handle(exchange);
          } else {
            sendContent(exchange, 200, "\"v1\"", 10, "0123");
          }
        });
  }

  private Result runCommand(String... arguments) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    ByteArrayOutputStream errorOutput = new ByteArrayOutputStream();
    Map<String, String> environment =
        Map.of(
            "HOMETREE_HOME",
            home.toString(),
            "HOME",
            userHome.toString(),
            "HOMETREE_LAUNCHER",
            "/opt/home tree");
    int exitStatus =
        Main.runCommand(new Terminal(output, errorOutput, false), environment, arguments);
    return new Result(exitStatus, output.toString(UTF_8), errorOutput.toString(UTF_8));
  }

  private static void assertFailure(Result result, int expectedStatus, String expectedText) {
    assertThat(result.errorOutput()).contains(expectedText).hasLineCount(1);
    assertThat(result.output()).isEmpty();
    assertThat(result.exitStatus()).isEqualTo(expectedStatus);
  }

  private static void sendJson(HttpExchange exchange, int status, String json) throws IOException {
    exchange.getResponseHeaders().set("Content-Type", "application/json");
    sendContent(exchange, status, "", json.getBytes(UTF_8).length, json);
  }

  private static void sendContent(
      HttpExchange exchange, int status, String entityTag, int declaredLength, String body)
      throws IOException {
    exchange.getResponseHeaders().set("ETag", entityTag);
    exchange.sendResponseHeaders(status, declaredLength);
    exchange.getResponseBody().write(body.getBytes(UTF_8));
    exchange.getResponseBody().flush();
    // Throws if the body is short, on which the server closes the connection.
    exchange.getResponseBody().close();
  }
}
