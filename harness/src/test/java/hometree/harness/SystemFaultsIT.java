package hometree.harness;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import hometree.harness.client.ApiResponse;
import hometree.harness.client.Edit;
import hometree.harness.process.ChildProcesses;
import hometree.harness.process.DeviceProcess;
import hometree.harness.process.DeviceSpec;
import hometree.harness.process.IndexDamage;
import hometree.harness.process.LocalHousehold;
import hometree.testing.RequiresPrograms;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A running device with failing system calls, a damaged index, or a FAT drive. */
class SystemFaultsIT {
  private static final String VOLUME = "/Devices/nas/disk/";

  @TempDir Path directory;
  private Path disk;
  private DeviceProcess nas;

  @BeforeEach
  void createVolumeRoot() throws IOException {
    disk = Files.createDirectory(directory.resolve("disk"));
  }

  @Test
  @RequiresPrograms("gcc")
  void failedFsyncIsReportedAsUnknownAndLosesNoAcknowledgedEdit() throws IOException {
    Path trigger = directory.resolve("trigger");
    try (LocalHousehold _ = startDevice(preloadFaults("FSYNC_FAILURE_TRIGGER=" + trigger))) {
      nas.getClient().putFolder("/Before", "");
      List<String> refusedNotes = new ArrayList<>();
      // If a write of the scanner fails first, the edit is refused before it reaches the disk.
      while (!failEdit(trigger, "attempt " + refusedNotes.size()).contains("outcome is unknown")) {
        refusedNotes.add("attempt " + refusedNotes.size());
        assertThat(refusedNotes).hasSizeLessThan(10);
      }
      nas.kill();
      nas.start();
      nas.waitUntilReady();
      nas.getClient().sendGet("/v1/list?path=/Before").requireSuccess();
      assertThat(readNote("trip/b.txt")).isEqualTo("after");
      String details = nas.getClient().statPath(VOLUME + "trip/b.txt").toString();
      assertThat(refusedNotes).noneMatch(details::contains);
      assertThat(readNote("trip")).isEmpty();
      nas.runCommand("verify").requireSuccess();
    }
  }

  @Test
  @RequiresPrograms("gcc")
  void notesFollowTheirFilesWithoutStatx() throws IOException {
    try (LocalHousehold _ = startDevice(preloadFaults("WITHOUT_STATX=1"))) {
      assertThat(Path.of("/proc", String.valueOf(nas.getProcessId()), "maps"))
          .content()
          .contains("faults.so");
      assertNotesFollowFiles();
    }
  }

  @Test
  @RequiresPrograms({"mkfs.exfat", "mount.exfat-fuse"})
  void notesFollowTheirFilesOnExfat() throws IOException {
    String mountCommand = "mount -t exfat-fuse -o loop image disk";
    assumeTrue(Files.isWritable(Path.of("/dev/loop-control")), "mounting an image needs root");
    runScript("truncate -s 64M image && mkfs.exfat image && " + mountCommand);
    try (LocalHousehold _ = startDevice(List.of())) {
      assertNotesFollowFiles();
      String id = readId("tour/c.txt");
      // The disk is busy while a pass of the scanner runs.
      runScript("for _ in {1..50}; do umount disk && exit; sleep 0.1; done; exit 1");
      nas.runCommand("volume", "rescan");
      assertThat(readId("tour/c.txt")).isEqualTo(id);
      runScript(mountCommand);
      nas.getClient().rescanVolumes();
      assertThat(readId("tour/c.txt")).isEqualTo(id);
      assertThat(readContent("tour/c.txt")).isEqualTo("FIRST");
      assertThat(readNote("tour/b.txt")).isEqualTo("trip/b.txt");
    } finally {
      runScript("umount --lazy disk");
    }
  }

  @Test
  void flippedBitInANameIsNeverListed() throws IOException {
    try (LocalHousehold _ = startDevice(List.of())) {
      nas.waitUntilScanned(Duration.ofSeconds(60));
      String request = "/v1/list?path=" + VOLUME + "trip";
      String answer;
      int flipCount = 0;
      // The scrubber can repair the damage before the request arrives.
      do {
        IndexDamage.flipBit(nas, "b.txt");
        answer = new String(nas.getClient().sendGet(request).getBody(), UTF_8);
        assertThat(answer).doesNotContain("c.txt");
      } while (answer.contains("\"name\":\"b.txt\"") && ++flipCount < 3);

      assertThat(answer).containsAnyOf("damaged_data", "replica_behind");
      nas.waitUntilReady();
      assertThat(nas.getClient().sendGet(request).requireSuccess().getBody())
          .asString(UTF_8)
          .contains("b.txt");
    }
  }

  /**
   * Sets {@code note} while fsync fails, waits until writes succeed again, and returns the error.
   */
  private String failEdit(Path trigger, String note) throws IOException {
    nas.getClient().rescanVolumes();
    Files.createFile(trigger);
    ApiResponse response = setNote("trip/b.txt", note);
    assertThat(response.getStatusCode()).isEqualTo(507);
    String error = new String(response.getBody(), UTF_8);
    assertThat(error).contains("storage_failure");
    assertThat(setNote("trip", "refused").getStatusCode()).isEqualTo(507);
    nas.getClient().sendGet("/v1/list?path=/Before").requireSuccess();
    assertThat(readContent("trip/a.txt")).isEqualTo("first");
    Files.delete(trigger);
    Concurrency.waitUntil(
        "an edit is saved",
        Duration.ofSeconds(60),
        () -> setNote("trip/b.txt", "after").getStatusCode() == 200);
    return error;
  }

  private void assertNotesFollowFiles() throws IOException {
    for (String path : List.of("trip", "trip/a.txt", "trip/b.txt")) {
      setNote(path, path).requireSuccess();
    }
    String directoryId = readId("trip");
    for (int index = 0; index < 5; index++) {
      Files.writeString(disk.resolve("trip/" + index), "x".repeat(10 + index));
      nas.getClient().rescanVolumes();
      assertThat(readId("trip")).isEqualTo(directoryId);
    }
    Files.move(disk.resolve("trip/a.txt"), disk.resolve("trip/c.txt"));
    Files.move(
        Files.writeString(disk.resolve("trip/b.tmp"), "saved"),
        disk.resolve("trip/b.txt"),
        StandardCopyOption.REPLACE_EXISTING);
    nas.getClient().rescanVolumes();
    nas.stop();
    Files.move(disk.resolve("trip"), disk.resolve("tour"));
    nas.start();
    nas.waitUntilReady();
    nas.getClient().rescanVolumes();
    assertThat(readNote("tour")).isEqualTo("trip");
    assertThat(readNote("tour/c.txt")).isEqualTo("trip/a.txt");
    assertThat(readNote("tour/b.txt")).isEqualTo("trip/b.txt");
    assertThat(readNote("tour/0")).isEmpty();
    assertThat(readContent("tour/c.txt")).isEqualTo("first");
    String revision = nas.getClient().statPath(VOLUME + "tour/c.txt").path("revision").asText();
    Files.writeString(disk.resolve("tour/c.txt"), "FIRST");
    assertThat(readContent("tour/c.txt")).isEqualTo("FIRST");
    assertThat(nas.getClient().statPath(VOLUME + "tour/c.txt").path("revision").asText())
        .isNotEqualTo(revision);
  }

  private LocalHousehold startDevice(List<String> commandPrefix) throws IOException {
    Files.writeString(Files.createDirectory(disk.resolve("trip")).resolve("a.txt"), "first");
    Files.writeString(disk.resolve("trip/b.txt"), "second");
    LocalHousehold household =
        LocalHousehold.start(
            directory.resolve("homes"),
            List.of(
                DeviceSpec.ofName("nas")
                    .withJavaOptions(List.of("-Xmx256m"))
                    .withCommandPrefix(commandPrefix)));
    try {
      nas = household.getDevice("nas");
      nas.getClient().addVolume(disk, "disk");
      nas.getClient().rescanVolumes();
      return household;
    } catch (RuntimeException e) {
      household.close();
      throw e;
    }
  }

  /**
   * Returns the command prefix that loads {@code system-faults.c} with the variable {@code
   * assignment}.
   */
  private List<String> preloadFaults(String assignment) throws IOException {
    try (InputStream source = SystemFaultsIT.class.getResourceAsStream("system-faults.c")) {
      Files.copy(source, directory.resolve("faults.c"));
    }
    runScript("gcc -shared -fPIC -o faults.so faults.c");
    return List.of("env", "LD_PRELOAD=" + directory.resolve("faults.so"), assignment);
  }

  private ApiResponse setNote(String path, String note) {
    return nas.getClient()
        .sendRequest(
            "POST",
            "/v1/edits",
            Map.of("edits", List.of(Edit.setField(readId(path), "note", note))));
  }

  private String readId(String path) {
    return nas.getClient().statPath(VOLUME + path).path("id").asText();
  }

  private String readNote(String path) {
    return nas.getClient().statPath(VOLUME + path).at("/attributes/note").asText("");
  }

  private String readContent(String path) {
    return new String(
        nas.getClient().sendGet("/v1/content?path=" + VOLUME + path).requireSuccess().getBody(),
        UTF_8);
  }

  private void runScript(String script) {
    ChildProcesses.runCommand(
            new ProcessBuilder("bash", "-c", script).directory(directory.toFile()))
        .requireSuccess();
  }
}
