package hometree.cli.command;

import static hometree.testing.Waiting.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.api.TestDevice;
import hometree.cli.output.Terminal;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands for a stolen device against real devices. */
class RecoveryKeyCommandTest {
  private final Path root;
  private final String keyFile;
  @AutoClose private final TestDevice nas;
  @AutoClose private final TestDevice laptop;

  RecoveryKeyCommandTest(@TempDir Path root) {
    this.root = root;
    keyFile = root.resolve("key").toString();
    nas = TestDevice.createHousehold(root.resolve("nas"), "nas");
    laptop = nas.enrolDevice(root.resolve("laptop"), "laptop");
  }

  @Test
  void keyIsCreatedConfirmedAndUsed() {
    runCommand(laptop, 0, "recovery-key", "create", keyFile);
    waitUntil(
        "status asks", () -> nas.node().getStatus().warnings().toString().contains("confirm"));
    assertThat(runCommand(nas, 0, "recovery-key", "confirm")).contains("trusts the recovery key");
    runCommand(laptop, 0, "device", "retire", "nas");

    assertThat(runCommand(nas, 0, "device", "retire", "laptop", "--recovery-key", keyFile))
        .contains("All active devices: nas\n");
    assertThat(runCommand(nas, 1, "device", "reinstate", "laptop", "--recovery-key", keyFile))
        .contains("expelled for good");
    assertThat(nas.node().isRetired()).isFalse();
  }

  @Test
  void refusalsNameTheCauseAndLeaveNoKey() throws IOException {
    Path disk = Files.createDirectory(root.resolve("disk"));
    nas.addVolume(disk, "disk");
    assertThat(runCommand(nas, 1, "recovery-key", "create", disk + "/key")).contains("volume");
    assertThat(runCommand(nas, 1, "recovery-key", "confirm")).contains("fingerprint");
    runCommand(nas, 0, "recovery-key", "create", keyFile);
    assertThat(runCommand(nas, 1, "recovery-key", "create", keyFile)).contains("exists");

    Path second = root.resolve("second");
    assertThat(runCommand(nas, 1, "recovery-key", "create", second.toString()))
        .contains("--replace");
    assertThat(second).doesNotExist();
    runCommand(nas, 0, "recovery-key", "create", second.toString(), "--replace", keyFile);
    assertThat(runCommand(nas, 1, "device", "retire", "laptop", "--recovery-key", keyFile))
        .contains("this device trusts");
    String letter = Files.writeString(root.resolve("letter"), "Dear all").toString();
    assertThat(runCommand(nas, 1, "device", "retire", "laptop", "--recovery-key", letter))
        .contains("not a complete recovery key");
    assertThat(runCommand(nas, 0, "device", "list")).doesNotContain("retired");
  }

  private String runCommand(TestDevice device, int expectedStatus, String... arguments) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    Map<String, String> environment =
        Map.of("HOMETREE_HOME", device.home().toString(), "HOME", root.toString());
    int exitStatus = Main.runCommand(new Terminal(output, output, false), environment, arguments);
    assertThat(exitStatus).as(output.toString(UTF_8)).isEqualTo(expectedStatus);
    return output.toString(UTF_8);
  }
}
