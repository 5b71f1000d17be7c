package hometree.harness;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import hometree.harness.process.CommandResult;
import hometree.harness.process.DeviceProcess;
import hometree.harness.process.LocalHousehold;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code du}, {@code duplicates} and {@code whereis} against two processes. */
class ReportsIT {
  @TempDir Path directory;

  @Test
  void countsOnlyComparedCopiesAndReadsThroughThem() throws IOException {
    try (LocalHousehold household = LocalHousehold.start(directory, "nas", "laptop")) {
      Path nasFiles = Files.createDirectory(directory.resolve("nas-files"));
      Path laptopFiles = Files.createDirectory(directory.resolve("laptop-files"));
      Path original = Files.writeString(nasFiles.resolve("same.txt"), "0123456789");
      Files.copy(original, laptopFiles.resolve("renamed.txt"), StandardCopyOption.COPY_ATTRIBUTES);
      Files.writeString(laptopFiles.resolve("differs.txt"), "lap");
      Files.createLink(
          nasFiles.resolve("linked.txt"),
          Files.writeString(nasFiles.resolve("differs.txt"), "nas"));
      DeviceProcess laptop = household.getDevice("laptop");
      household.getDevice("nas").getClient().addVolume(nasFiles, "home");
      laptop.getClient().addVolume(laptopFiles, "home");
      household.waitUntilConverged();

      assertThat(runJson(laptop, "duplicates", "--verify", "--json").findValuesAsText("match"))
          .containsExactly("confirmed");
      laptop.getClient().pauseSync();
      assertThat(laptop.runCommand("du").requireSuccess().stdout())
          .containsPattern("13 B +2 +nas/")
          .containsPattern("26 B +4 +total");
      CommandResult unverified = laptop.runCommand("duplicates", "--verify");
      assertThat(unverified.exitCode()).as(unverified.stderr()).isEqualTo(3);
      JsonNode duplicates = runJson(laptop, "duplicates", "-kind:photo", "--json");
      assertThat(duplicates.findValuesAsText("match")).containsExactly("confirmed");
      assertThat(duplicates.path("redundant_bytes").asLong()).isEqualTo(10);
      assertThat(laptop.runCommand("find", "copies:1").requireSuccess().stdout())
          .contains("/Devices/nas/home/linked.txt", "/Devices/laptop/home/differs.txt")
          .doesNotContain("same.txt", "renamed.txt");
      assertThat(
              laptop
                  .runCommand("whereis", "/Devices/nas/home/differs.txt")
                  .requireSuccess()
                  .stdout())
          .contains("1 file of 3 B on 1 device")
          .containsPattern("no copy \\(shared storage\\) +/Devices/nas/home/linked.txt");

      assertThat(laptop.runCommand("cat", "/Devices/nas/home/same.txt").requireSuccess().stdout())
          .isEqualTo("0123456789");
      CommandResult refused = laptop.runCommand("cat", "/Devices/nas/home/differs.txt");
      assertThat(refused.exitCode()).as(refused.stderr()).isEqualTo(3);
    }
  }

  private static JsonNode runJson(DeviceProcess device, String... arguments) {
    String output = device.runCommand(arguments).requireSuccess().stdout();
    return Json.decode(output.getBytes(UTF_8), JsonNode.class);
  }
}
