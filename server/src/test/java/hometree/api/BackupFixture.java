package hometree.api;

import static hometree.api.TestClient.encodeValue;
import static hometree.testing.Waiting.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A laptop with the volume "docs", and a NAS with the managed volume "vault". */
abstract class BackupFixture {
  static final String DOCS = "/Devices/laptop/docs";
  static final String VAULT = "/Devices/nas/vault";

  @TempDir Path root;
  TestDevice laptop;
  TestDevice nas;
  private long modifiedSeconds = 1_600_000_000;

  @BeforeEach
  void startDevices() throws IOException {
    laptop = TestDevice.createHousehold(root.resolve("laptop"), "laptop");
    nas = laptop.enrolDevice(root.resolve("nas"), "nas");
    laptop.addVolume(Files.createDirectory(root.resolve("docs")), "docs");
    nas.node()
        .getVolumeManager()
        .addManagedVolume(Files.createDirectory(root.resolve("vault")), "vault", false);
    waitUntil(
        "the laptop lists the vault", () -> laptop.node().getTree().getView().find(VAULT) != null);
  }

  @AfterEach
  void stopDevices() {
    laptop.close();
    nas.close();
  }

  void writeFile(String path, String content) throws IOException {
    Path staged = Files.writeString(root.resolve("staged"), content);
    Files.setLastModifiedTime(staged, FileTime.from(++modifiedSeconds, TimeUnit.SECONDS));
    Path file = root.resolve("docs").resolve(path);
    Files.createDirectories(file.getParent());
    Files.move(staged, file, StandardCopyOption.REPLACE_EXISTING, StandardCopyOption.ATOMIC_MOVE);
  }

  /** Returns once the NAS lists the laptop's disk as it is. */
  void syncDisk() {
    laptop.getClient().send("POST", "/v1/volumes/rescan", "").requireJson();
    var vector = laptop.node().getReplica().getSnapshot().getVector();
    waitUntil("the NAS has caught up", () -> nas.node().getReplica().getSnapshot().covers(vector));
  }

  void addBackup(String path) {
    syncDisk();
    sendRequest(laptop, "PUT", "?to=" + VAULT + "&path=" + encodeValue(path)).requireJson();
    waitForCopies();
  }

  void waitForCopies() {
    syncDisk();
    waitUntil(
        "the backup is current", () -> getBackup(nas).path("state").asText().equals("current"));
  }

  static TestClient.Reply sendRequest(TestDevice device, String method, String suffix) {
    return device.getClient().send(method, "/v1/backups" + suffix, "");
  }

  static JsonNode getBackup(TestDevice device) {
    return sendRequest(device, "GET", "").requireJson().path("backups").path(0);
  }

  /** Returns the content of each restored file, after its state unless that is exact. */
  static Map<String, String> restoreFiles(TestDevice device, String path, @Nullable Instant time) {
    Map<String, String> contents = new TreeMap<>();
    for (JsonNode page : listRestorePages(device, path, time)) {
      for (JsonNode entry : page.path("entries")) {
        String state = entry.path("state").asText();
        contents.merge(
            entry.path("path").asText(),
            (state.equals("exact") ? "" : state + " ") + readCopy(device, page, entry),
            (first, second) -> Stream.of(first, second).sorted().collect(Collectors.joining("|")));
      }
    }
    return contents;
  }

  static List<JsonNode> listRestorePages(TestDevice device, String path, @Nullable Instant time) {
    String query = "/files?path=" + encodeValue(path) + (time == null ? "" : "&before=" + time);
    List<JsonNode> pages =
        new ArrayList<>(List.of(sendRequest(device, "GET", query).requireJson()));
    while (pages.getLast().hasNonNull("next_cursor")) {
      String cursor = pages.getLast().path("next_cursor").asText();
      pages.add(sendRequest(device, "GET", query + "&cursor=" + cursor).requireJson());
    }
    return pages;
  }

  /** Returns the content of {@code entry} of {@code page}, or the empty string without a copy. */
  static String readCopy(TestDevice device, JsonNode page, JsonNode entry) {
    String query =
        "/content?volume=%s&id=%s&version=%s&size=%s"
            .formatted(
                page.path("volume").asText(),
                entry.path("id").asText(),
                entry.path("version").asText(),
                entry.path("size").asText());
    return entry.has("version") ? sendRequest(device, "GET", query).getText() : "";
  }

  /** Returns a time after every earlier revision and before every later one. */
  static Instant markTime() {
    long millis = System.currentTimeMillis() + 20;
    waitUntil("the clock has advanced", () -> System.currentTimeMillis() > millis + 1);
    return Instant.ofEpochMilli(millis);
  }

  Path getBackupDirectory() throws IOException {
    try (Stream<Path> directories = Files.list(root.resolve("vault/Backups"))) {
      return directories.findAny().orElseThrow();
    }
  }

  static Map<String, String> readFiles(Path directory) throws IOException {
    Map<String, String> contents = new TreeMap<>();
    try (Stream<Path> files = Files.exists(directory) ? Files.walk(directory) : Stream.empty()) {
      for (Path file :
          files
              .filter(Files::isRegularFile)
              .filter(each -> !each.startsWith(directory.resolve(".hometree")))
              .toList()) {
        contents.put(directory.relativize(file).toString(), Files.readString(file));
      }
    }
    return contents;
  }
}
