package hometree.harness;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import hometree.harness.process.ChildProcesses;
import hometree.harness.process.CommandResult;
import hometree.harness.process.ProductLauncher;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code demo} and {@code bench} at small sizes, as a user does. */
class CommandsIT {
  @TempDir Path directory;

  @Test
  void demoShowsTheMainJobAndLeavesNothingBehind() throws IOException {
    assertThat(runDemo("--devices 3 --files 500", 3))
        .contains("Photos 2019", "Recent work", "250 g flour", "is unreachable")
        .contains("All 3 devices had the same tree", "Add blueberries", "export HOMETREE_HOME=");
  }

  @Test
  void demoThroughRelaysSurvivesTheLossOfOne() throws IOException {
    assertThat(runDemo("--devices 2 --files 100 --relays 2", 4))
        .contains("All 2 devices had the same tree", "went through a relay")
        .contains("each laptop had read an uncached file");
  }

  /** Returns the output up to the prompt, after checking that nothing outlasts the demo. */
  private String runDemo(String options, int expectedProcessCount) throws IOException {
    Process demo =
        ChildProcesses.startProcess(
            buildCommand("demo " + options + " --home", directory.toString())
                .redirectErrorStream(true));
    StringBuilder output = new StringBuilder();
    List<ProcessHandle> devices;
    try (BufferedReader reader = demo.inputReader(UTF_8)) {
      reader.lines().takeWhile(line -> !line.contains("Ctrl-C")).forEach(output::append);
      devices = demo.children().toList();
    } finally {
      demo.destroy();
    }

    assertThat(ChildProcesses.waitForExit(demo, Duration.ofMinutes(1))).isTrue();
    assertThat(devices)
        .as("%s", output)
        .hasSize(expectedProcessCount)
        .noneMatch(ProcessHandle::isAlive);
    assertThat(directory).isEmptyDirectory();
    return output.toString();
  }

  @Test
  void benchPrintsOneVerifiedResult() {
    CommandResult result =
        ChildProcesses.runCommand(
            buildCommand(
                "bench t1,t2 --devices 3 --files 5000 --changes 1000 --rounds 1 --directory",
                directory.toString()));

    assertThat(result.exitCode()).as(result.stderr()).isZero();
    JsonNode figures = Json.decode(result.stdout().getBytes(UTF_8), JsonNode.class);
    assertThat(figures.get("verified").asBoolean()).isTrue();
    assertThat(figures.at("/verification/file_count").asInt()).isGreaterThan(5_000);
    assertThat(figures.at("/t1/rounds/0/backlog_bytes").asLong()).isGreaterThan(1_000);
    assertThat(figures.at("/t2/median_seconds").asDouble()).isPositive();
  }

  @Test
  void sizeOutsideTheLimitsIsAUsageError() {
    CommandResult result = ChildProcesses.runCommand(buildCommand("demo --devices", "1"));

    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.stderr()).contains("--devices must be from 2 to 32, but is 1");
  }

  private static ProcessBuilder buildCommand(String words, String lastArgument) {
    List<String> command = new ArrayList<>(List.of(ProductLauncher.findScript().toString()));
    command.addAll(List.of(words.split(" ", -1)));
    command.add(lastArgument);
    return new ProcessBuilder(command);
  }
}
