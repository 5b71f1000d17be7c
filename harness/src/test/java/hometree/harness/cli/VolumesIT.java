package hometree.harness.cli;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.harness.process.ChildProcesses;
import hometree.harness.process.CommandResult;
import hometree.harness.process.DeviceProcess;
import hometree.harness.process.LocalHousehold;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class VolumesIT {
  @TempDir Path directory;

  @Test
  void homeDirectoriesAreAddedEditedRemovedAndRestored() throws IOException {
    try (LocalHousehold household = LocalHousehold.start(directory, "nas", "laptop")) {
      for (DeviceProcess device : household.getDevices()) {
        Path home = Files.createDirectory(directory.resolve("files-" + device.getName()));
        for (String name : List.of(".bash_history", "download.part", "photo.jpg")) {
          Files.writeString(home.resolve(name), device.getName() + " " + name);
        }
        assertThat(runCommand(device, "volume", "add", home.toString(), "--name", "home"))
            .contains("application state): .bash_history", "(laptop, nas) and every paired phone");
      }
      DeviceProcess nas = household.getDevice("nas");
      DeviceProcess laptop = household.getDevice("laptop");
      runCommand(nas, "volume", "edit", "home", "--include-clutter", "--include-credentials");
      runCommand(nas, "volume", "edit", "home", "--no-include-credentials");
      household.waitUntilConverged();
      assertThat(runCommand(laptop, "ls", "/Devices/nas/home"))
          .isEqualTo("download.part\nphoto.jpg\n");

      assertThat(laptop.runCommand("volume", "remove", "home").stderr())
          .contains("nas/home", "laptop/home");
      assertThat(removeOnTerminal(laptop, "\n").stdout()).contains("[y/N]", "cancelled");
      assertThat(laptop.getClient().getStatus().fileCount()).isEqualTo(3);
      removeOnTerminal(laptop, "y\n").requireSuccess();
      assertThat(laptop.getClient().getStatus().fileCount()).isEqualTo(1);
      assertThat(runCommand(laptop, "find", "photo")).doesNotContain("/nas/");
      household.waitUntilConverged();
      runCommand(laptop, "volume", "restore", "home");
      household.waitUntilConverged();
      assertThat(runCommand(laptop, "find", "photo")).contains("/Devices/nas/home/photo.jpg");
      assertThat(runCommand(laptop, "cat", "/Devices/nas/home/photo.jpg"))
          .isEqualTo("nas photo.jpg");

      Files.move(directory.resolve("files-nas"), directory.resolve("unplugged"));
      for (String command : List.of("rescan", "accept")) {
        CommandResult result = nas.runCommand("volume", command, "home");
        assertThat(result.exitCode()).isNotZero();
        assertThat(result.stderr()).contains("cannot scan", "is missing");
      }
    }
  }

  private CommandResult removeOnTerminal(DeviceProcess device, String answer) throws IOException {
    ProcessBuilder builder = device.buildCommand(List.of("volume", "remove", "nas/home"));
    String command = "'" + String.join("' '", builder.command()) + "'";
    return ChildProcesses.runCommand(
        builder
            .command("script", "-qec", command, "/dev/null")
            .redirectInput(Files.writeString(directory.resolve("answer"), answer).toFile()));
  }

  private static String runCommand(DeviceProcess device, String... arguments) {
    return device.runCommand(arguments).requireSuccess().stdout();
  }
}
