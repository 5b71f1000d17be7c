package hometree.harness.checker.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import hometree.harness.Json;
import hometree.harness.process.ChildProcesses;
import hometree.harness.process.CommandResult;
import hometree.harness.process.ProductLauncher;
import hometree.testing.RequiresPrograms;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Tag("deadline")
@RequiresPrograms({"unshare", "ip", "nft", "chromium", "chromedriver", "certutil"})
class FleetIT {
  @Test
  void promisesHoldInHouseholdsThatShareRelays(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
    CommandResult result =
        runFleet(
            "--devices 8 --browsers 1 --seconds 14 --changes 1000 --interval-factor 10 --rounds 1",
            directory.resolve("fleet"));

    assertThat(result.exitCode()).as("%s%n%s", result.stderr(), result.stdout()).isZero();
    JsonNode figures = Json.decode(result.stdout().getBytes(UTF_8), JsonNode.class);
    // A run that observed nothing would pass too.
    for (String pointer :
        List.of(
            "/checked/writes that must survive",
            "/checked/listings through browser",
            "/checked/reads of remote files",
            "/relay_killed_during_reads/forwarded_bytes_total",
            "/seconds/large_read/count",
            "/quiet_household/together_all/count")) {
      assertThat(figures.at(pointer).asLong()).as(pointer).isPositive();
    }
    assertThat(figures.at("/checked/devices checked for isolation").asInt()).isEqualTo(8);
    assertThat(figures.at("/return/returning_device_count").asInt()).isEqualTo(3);
  }

  private static CommandResult runFleet(String options, Path directory) {
    List<String> command =
        new ArrayList<>(List.of(ProductLauncher.findScript().toString(), "check", "fleet"));
    command.addAll(List.of(options.split(" ", -1)));
    command.addAll(List.of("--directory", directory.toString()));
    return ChildProcesses.runCommand(new ProcessBuilder(command));
  }
}
