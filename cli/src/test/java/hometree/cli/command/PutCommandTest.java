package hometree.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import hometree.api.TestClient;
import hometree.api.TestDevice;
import hometree.cli.client.FileUpload;
import hometree.cli.output.Terminal;
import hometree.testing.KnownIssues;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class PutCommandTest {
  private static final String INBOX = "/Devices/nas/store/inbox";

  @TempDir Path root;
  private Path disk;
  private Path source;
  private TestDevice device;

  @BeforeEach
  void addManagedVolume() throws IOException {
    disk = Files.createDirectory(root.resolve("store"));
    source = Files.createDirectory(root.resolve("trip"));
    device = TestDevice.createHousehold(source.resolve("home"), "nas");
    runCommand(0, "volume", "add", disk.toString(), "--name", "store", "--managed");
  }

  @AfterEach
  void stopDevice() {
    device.close();
  }

  @Test
  void directoryIsUploadedOnceAndAChangedFileGetsASuffix() throws IOException {
    Files.createDirectories(source.resolve("day 1/empty"));
    Files.writeString(source.resolve("day 1/é.txt"), "first");
    Files.writeString(source.resolve("zero"), "");
    Files.createSymbolicLink(source.resolve("link"), root);

    assertThat(runCommand(0, "put", source.toString(), INBOX))
        .contains("Added 2 files", "link: it is a symbolic link", "home: it is a state directory");
    assertThat(disk.resolve("inbox/trip").toFile().list())
        .containsExactlyInAnyOrder("day 1", "zero");
    assertThat(disk.resolve("inbox/trip/day 1/empty")).isEmptyDirectory();
    assertThat(Files.getLastModifiedTime(disk.resolve("inbox/trip/zero")).toMillis())
        .isEqualTo(Files.getLastModifiedTime(source.resolve("zero")).toMillis());
    assertThat(runCommand(0, "put", source + "/.", INBOX))
        .contains("Added 0 files", "sent 0 B", "Already there: 2 files");

    Files.writeString(source.resolve("day 1/é.txt"), "other");
    Files.writeString(source.resolve("bad\nname"), "text");
    assertThat(runCommand(1, "put", source.toString(), INBOX))
        .contains("é (2).txt", "control character", "Added 1 file ");
    assertThat(disk.resolve("inbox/trip/day 1/é.txt")).hasContent("first");
    assertThat(disk.resolve("inbox/trip/day 1/é (2).txt")).hasContent("other");
  }

  @Test
  void spooledFileKeepsItsOfferAndCountsAsUnchanged() throws IOException {
    Path file = Files.writeString(source.resolve("é.txt"), "text");
    Files.setLastModifiedTime(file, FileTime.from(Instant.parse("2019-06-12T10:00:00.123456789Z")));
    FileUpload original =
        new FileUpload(file, "trip/é.txt", Files.readAttributes(file, BasicFileAttributes.class));

    FileUpload spooled = FileUpload.CODEC.decode().apply(FileUpload.CODEC.encode().apply(original));

    original.computeDigest();
    spooled.computeDigest();
    assertThat(spooled.describeFile()).isEqualTo(original.describeFile());
  }

  @Test
  void onlyCredentialsAreLeftOutOfADirectoryAndThatIsAFailure() throws IOException {
    List<String> ordinary =
        List.of("thesis/format/style.sty", "paper/format", "photos/.picasa.ini", "old/notes.txt");
    List<String> secret =
        List.of("old/.ssh/config", "old/.s3cfg", "id_rsa", "app/prefs.js", "app/cookies.sqlite");
    for (String name : Stream.concat(ordinary.stream(), secret.stream()).toList()) {
      Files.createDirectories(source.resolve(name).getParent());
      Files.writeString(source.resolve(name), name);
    }

    assertThat(runCommand(1, "put", source.toString(), INBOX))
        .contains("Added 4 files", ".ssh: it may hold credentials", "id_rsa: it may hold");
    assertThat(ordinary).allMatch(name -> Files.exists(disk.resolve("inbox/trip/" + name)));
    runCommand(0, "put", source.resolve("old/.s3cfg").toString(), INBOX);
    assertThat(runCommand(1, "put", source.resolve("id_rsa").toString(), INBOX))
        .contains("\"!id_rsa\"");
  }

  @Test
  void largeFileResumesOnlyFromItsOwnBytes() throws IOException {
    String content = "0123456789".repeat(3_400_000);
    for (String name : new String[] {"own.mov", "foreign.mov"}) {
      String fileContent = content + name;
      Path file = Files.writeString(source.resolve(name), fileContent);
      String prefix = name.equals("own.mov") ? content.substring(0, 1000) : "x".repeat(1000);
      String query =
          "directory=%s&name=%s&offset=0&size=%d".formatted(INBOX, name, fileContent.length());
      device.getClient().send("PUT", "/v1/uploads?" + query, prefix).requireJson();

      JsonNode summary =
          TestClient.parseJson(runCommand(0, "put", "--json", file.toString(), INBOX));
      assertThat(Files.mismatch(disk.resolve("inbox").resolve(name), file)).isEqualTo(-1);
      assertThat(summary.path("sent_bytes").asLong())
          .isEqualTo((name.equals("own.mov") ? 1L : 2L) * fileContent.length() - 1000);
    }
  }

  @Test
  void privateFileKeepsItsPermissions() throws IOException {
    Path file = Files.writeString(source.resolve("diary.txt"), "text");
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rwx------"));
    runCommand(0, "put", file.toString(), INBOX);
    String stored =
        PosixFilePermissions.toString(
            Files.getPosixFilePermissions(disk.resolve("inbox/diary.txt")));

    KnownIssues.expectFailure(
        "stored permissions",
        () -> assertThat(stored).as("stored permissions").isEqualTo("rwx------"));
  }

  @Test
  void refusalsNameTheirCause() throws IOException {
    String file = Files.writeString(source.resolve("a.txt"), "text").toString();
    assertThat(runCommand(1, "put", file, "/Devices/nas"))
        .contains("only below /Devices/nas/store");
    assertThat(runCommand(1, "put", file, "/Devices/nas/store/Backups")).contains("reserved");
    assertThat(runCommand(1, "put", file + ".absent", INBOX)).contains("a.txt.absent");
    runCommand(2, "put", file);
    assertThat(disk.toFile().list()).containsExactly(".hometree");
  }

  @Test
  void deletedUploadIsListedRestoredAndDeleted() throws IOException {
    runCommand(0, "put", Files.writeString(source.resolve("a.txt"), "text").toString(), INBOX);
    for (String action : new String[] {"restore", "delete"}) {
      assertThat(device.getClient().send("DELETE", "/dav" + INBOX + "/a.txt", "").getStatus())
          .isEqualTo(204);
      String row = runCommand(0, "versions", "list", INBOX).lines().toList().getLast();
      assertThat(row).endsWith(INBOX + "/a.txt");
      String version = row.substring(0, row.indexOf(' '));
      if (action.equals("restore")) {
        runCommand(0, "versions", "restore", INBOX + "/a.txt", version);
        assertThat(runCommand(0, "cat", INBOX + "/a.txt")).isEqualTo("text");
      } else {
        runCommand(0, "versions", "delete", "--yes", INBOX + "/a.txt", version);
      }
    }
    assertThat(disk.resolve(".hometree/versions")).isEmptyDirectory();
  }

  private String runCommand(int expectedStatus, String... arguments) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    int status =
        Main.runCommand(
            new Terminal(output, output, false),
            Map.of("HOMETREE_HOME", device.home().toString()),
            arguments);
    assertThat(status).as(output.toString(UTF_8)).isEqualTo(expectedStatus);
    return output.toString(UTF_8);
  }
}
