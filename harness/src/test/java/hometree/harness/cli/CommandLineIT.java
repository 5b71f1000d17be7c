package hometree.harness.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import com.fasterxml.jackson.databind.JsonNode;
import hometree.harness.Concurrency;
import hometree.harness.Json;
import hometree.harness.process.ChildProcesses;
import hometree.harness.process.CommandResult;
import hometree.harness.process.DeviceProcess;
import hometree.harness.process.LocalHousehold;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Drives two devices through the launcher alone. */
class CommandLineIT {
  private static final String VOLUME = "/Devices/nas/media";
  private static final String ODD_NAME = "café 100% a+b&c.txt";

  @TempDir static Path directory;
  private static LocalHousehold household;
  private static DeviceProcess nas;
  private static DeviceProcess laptop;

  @BeforeAll
  static void startHousehold() throws IOException {
    Path documents = Files.createDirectories(directory.resolve("media/documents"));
    Files.writeString(documents.resolve(ODD_NAME), "odd");
    Files.writeString(documents.resolve("empty.txt"), "");
    Files.writeString(directory.resolve("media/photo.jpg"), "photo");
    Files.writeString(directory.resolve("media/uncached.bin"), "never read");
    household = LocalHousehold.start(directory, "nas", "laptop");
    nas = household.getDevice("nas");
    laptop = household.getDevice("laptop");
    runCommand(nas, "volume", "add", directory.resolve("media").toString(), "--name", "media");
    assertThat(nas.getClient().getStatus().fileCount()).isEqualTo(4);
    household.waitUntilConverged();
  }

  @AfterAll
  static void stopHousehold() {
    if (household != null) {
      household.close();
    }
  }

  @Test
  void deletesTheFolderThatThePromptNamed() throws IOException, InterruptedException {
    laptop.getClient().putFolder("/Draft", "");
    ProcessBuilder builder = laptop.buildCommand(List.of("folder", "delete", "/Draft"));
    String command = "'" + String.join("' '", builder.command()) + "'";
    Path output = directory.resolve("prompt.txt");
    Process process =
        builder
            .command("script", "-qec", command, "/dev/null")
            .redirectOutput(output.toFile())
            .start();
    try {
      Concurrency.waitUntil(
          () -> "the prompt",
          Duration.ofMinutes(1),
          Duration.ofMillis(25),
          () -> contentOf(output.toFile()).contains("[y/N]"));
      runCommand(laptop, "folder", "move", "/Draft", "/Final");
      laptop.getClient().putFolder("/Draft", "");
      process.outputWriter(UTF_8).append("y\n").flush();
      assertThat(process.waitFor(1, TimeUnit.MINUTES)).isTrue();
    } finally {
      process.destroyForcibly();
    }
    assertThat(runCommand(laptop, "ls")).contains("Draft").doesNotContain("Final");
    laptop.getClient().deleteFolder("/Draft");
  }

  @Test
  void listsAndCopiesTheFilesOfAnotherDevice() throws IOException {
    assertThat(runCommand(laptop, "ls", "Devices/nas/media/"))
        .isEqualTo("documents/\nphoto.jpg\nuncached.bin\n");
    assertThat(runCommand(laptop, "ls", "-l", VOLUME + "/photo.jpg")).contains("5 B", "nas");
    assertThat(runJsonCommand(laptop, "ls", "-R", VOLUME, "--json").findValuesAsText("path"))
        .hasSize(5)
        .contains(VOLUME + "/documents/" + ODD_NAME);
    assertThat(
            runJsonCommand(laptop, "tree", VOLUME, "--json")
                .at("/entries/0/entries/0/name")
                .asText())
        .isEqualTo(ODD_NAME);

    ProcessBuilder asciiLocale =
        laptop.buildCommand(List.of("cat", VOLUME + "/documents/" + ODD_NAME));
    asciiLocale.environment().put("LC_ALL", "C");
    assertThat(ChildProcesses.runCommand(asciiLocale).requireSuccess().stdout()).isEqualTo("odd");

    Path copy = directory.resolve("copy");
    runCommand(laptop, "get", VOLUME + "/documents", copy.toString());
    assertThat(copy.toFile().list()).containsExactlyInAnyOrder(ODD_NAME, "empty.txt");
    assertThat(copy.resolve(ODD_NAME)).hasContent("odd");
    assertThat(Files.getLastModifiedTime(copy.resolve(ODD_NAME)).toMillis())
        .isEqualTo(
            Files.getLastModifiedTime(directory.resolve("media/documents").resolve(ODD_NAME))
                .toMillis());
  }

  @Test
  void commandsDoNotConnectToThePortOfAKilledDevice(@TempDir Path otherDirectory)
      throws IOException {
    try (LocalHousehold other = LocalHousehold.start(otherDirectory, "desktop")) {
      DeviceProcess device = other.getDevice("desktop");
      int port =
          URI.create(runJsonCommand(device, "webdav", "--json").path("url").asText()).getPort();
      device.kill();

      try (ServerSocketChannel mockListener = ServerSocketChannel.open()) {
        mockListener.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
        mockListener.configureBlocking(false);
        assertThat(device.runCommand("ls").stderr()).contains("is not running");
        assertThat(device.runCommand("open", "--no-browser").stderr()).contains("is not running");
        assertThat(mockListener.accept()).isNull();
      }
    }
  }

  @Test
  void editsFoldersAndTags() {
    runCommand(laptop, "tag", "add", VOLUME + "/photo.jpg", "holiday", "beach");
    runCommand(laptop, "tag", "remove", VOLUME + "/photo.jpg", "beach");
    assertThat(runCommand(laptop, "find", "tag:holiday", "-tag:beach"))
        .isEqualTo(VOLUME + "/photo.jpg\n");

    runCommand(laptop, "folder", "create", "/Draft", "--rule", "tag:holiday", "--group-by", "year");
    runCommand(laptop, "folder", "edit", "/Draft", "--group-by", "");
    runCommand(laptop, "folder", "move", "/Draft", "/Holiday");
    runCommand(laptop, "folder", "link", "/Holiday", VOLUME + "/documents/empty.txt");
    assertThat(runCommand(laptop, "ls", "/Holiday")).isEqualTo("empty.txt\nphoto.jpg\n");
    runCommand(laptop, "folder", "unlink", "/Holiday", "/Holiday/empty.txt");
    assertThat(runCommand(laptop, "ls", "/Holiday")).isEqualTo("photo.jpg\n");
    runCommand(laptop, "folder", "delete", "/Holiday");

    CommandResult invalidRule = laptop.runCommand("folder", "create", "/Bad", "--rule", "kind:(");
    assertThat(invalidRule.exitCode()).isEqualTo(2);
    assertThat(invalidRule.stderr()).hasLineCount(1).contains("column");
    assertThat(runCommand(laptop, "ls")).isEqualTo("Devices/\n");
  }

  @Test
  void refusesUncachedContentAndResolvesConflictsAfterAPartition() {
    String file = VOLUME + "/uncached.bin";
    runCommand(laptop, "sync", "pause");
    CommandResult refused = laptop.runCommand("cat", file);
    runCommand(laptop, "set", file, "note=from the laptop", "rating=4");
    runCommand(nas, "set", file, "note=from the nas");
    runCommand(laptop, "sync", "resume");
    assertThat(refused.exitCode()).isEqualTo(3);
    assertThat(refused.stderr()).hasLineCount(1).contains("nas");

    runCommand(laptop, "sync", "wait");
    JsonNode loser = runJsonCommand(laptop, "conflicts", "--json").at("/entries/0/losers/0");
    runCommand(laptop, "conflicts", "resolve", loser.path("revision").asText());
    assertThat(runCommand(laptop, "conflicts")).isEqualTo("No conflicts.\n");
    assertThat(runJsonCommand(laptop, "stat", file, "--json").at("/attributes/note"))
        .isEqualTo(loser.path("value"));
    assertThat(runCommand(laptop, "history", file)).contains("from the laptop", "from the nas");
  }

  @Test
  void reportsStateAndRefusesASecondServe() {
    assertThat(runCommand(nas, "status")).contains("ready", "laptop", "media");
    assertThat(runCommand(nas, "device", "list")).contains("this device", "laptop");
    assertThat(runCommand(nas, "verify")).contains("agree");
    assertThat(runCommand(nas, "open", "--no-browser"))
        .containsPattern("^http://(\\w+\\.localhost|127\\.0\\.0\\.1):");
    assertThat(nas.getHomeDirectory().resolve("logs/hometree.0.log")).exists();

    CommandResult secondServe =
        nas.runCommand("serve", "--listen", "127.0.0.1:0", "--no-discovery");
    assertThat(secondServe.exitCode()).isEqualTo(1);
    assertThat(secondServe.stderr()).hasLineCount(1).contains("in use");
  }

  private static String runCommand(DeviceProcess device, String... arguments) {
    return device.runCommand(arguments).requireSuccess().stdout();
  }

  private static JsonNode runJsonCommand(DeviceProcess device, String... arguments) {
    return Json.decode(runCommand(device, arguments).getBytes(UTF_8), JsonNode.class);
  }
}
