package hometree.platform;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hometree.media.thumbnail.MediaProgram;
import hometree.model.HometreeException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LimitedProgramRunnerTest {
  @TempDir Path directory;

  @Test
  void programIsEndedAtTimeout() {
    assertThatThrownBy(() -> runScript("exec sleep 600", Duration.ofSeconds(1)))
        .hasMessage("vips did not finish within 1 s");
  }

  @Test
  void programCannotAllocateBeyondLimit() throws IOException {
    runScript("dd if=/dev/null of=output bs=100M", Duration.ofMinutes(1));
    assertThat(directory.resolve("output")).exists();
    assertThatThrownBy(() -> runScript("dd if=/dev/null of=output bs=1500M", Duration.ofMinutes(1)))
        .hasMessage("vips exited with status 1");
  }

  @Test
  void killedProgramIsNotADecodingFailure() {
    assertThatThrownBy(() -> runScript("kill -9 $$", Duration.ofMinutes(1)))
        .isInstanceOf(HometreeException.class)
        .hasMessage("vips was terminated with status 137; try again");
  }

  private void runScript(String script, Duration timeout) throws IOException {
    Path program = Files.writeString(directory.resolve("vips"), "#!/bin/sh\n" + script);
    Files.setPosixFilePermissions(program, PosixFilePermissions.fromString("rwx------"));
    new LimitedProgramRunner(directory.toString(), timeout)
        .runProgram(MediaProgram.VIPS, List.of(), directory);
  }
}
