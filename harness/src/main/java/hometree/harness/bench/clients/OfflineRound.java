package hometree.harness.bench.clients;

import com.fasterxml.jackson.databind.JsonNode;
import hometree.harness.Json;
import hometree.harness.Stopwatch;
import hometree.harness.process.CommandResult;
import hometree.harness.process.DeviceProcess;
import hometree.harness.process.MountProcess;
import hometree.harness.web.Browser;
import hometree.harness.web.ChromiumBrowser;
import hometree.harness.workload.StandardFolders;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;

/** One round of the features that need no other device, on the laptop while it is cut off. */
record OfflineRound(
    DeviceProcess laptop,
    SampleFiles files,
    LargestDirectory largest,
    Path workDirectory,
    FeatureTimes times) {
  private static final int EXIT_CONTENT_UNAVAILABLE = 3;

  /** {@code roundIndex} varies the rules, so that no round finds another's results in a cache. */
  void timeFeatures(int roundIndex) throws IOException {
    timeListings(roundIndex);
    timeEdits(roundIndex);
    timeReports();
    timeMount();
    timeWebDav();
    timeWebPage(roundIndex);
  }

  private void timeListings(int roundIndex) {
    String listing =
        times.timeCommand("ls_100_entries", laptop, "ls", "-l", files.getSmallDirectoryPath());
    FeatureTimes.requireEqual(
        "the line count of ls", SampleFiles.SMALL_FILE_COUNT, listing.lines().count());
    times.timeCommand(
        "ls_first_200_photos", laptop, "ls", "-l", "--limit", "200", StandardFolders.ALL_PHOTOS);
    largest.verifyListing(
        times.timeCommand("ls_largest", laptop, "ls", "-l", largest.treePath()), 0);
    times.timeCommand("tree", laptop, "tree", "-L", "3", "/Devices");
    times.timeCommand(
        "find_first_200", laptop, "find", "--limit", "200", "name:*" + (10 + roundIndex) + "*");
    times.timeCommand("stat", laptop, "stat", files.getSmallFilePath());
    times.timeCommand("status", laptop, "status");
    CommandResult refusal =
        times.timeProcess(
            "cat_refused", laptop.buildCommand(List.of("cat", files.getSmallFilePath())));
    FeatureTimes.requireEqual("the exit code of cat", EXIT_CONTENT_UNAVAILABLE, refusal.exitCode());
  }

  private void timeEdits(int roundIndex) {
    String folder = "/Large files " + roundIndex;
    times.timeCommand(
        "tag_add", laptop, "tag", "add", files.getSmallFilePath(), "round-" + roundIndex);
    times.timeCommand("history", laptop, "history", files.getSmallFilePath());
    times.timeCommand("conflicts", laptop, "conflicts");
    times.timeCommand(
        "folder_create",
        laptop,
        "folder",
        "create",
        folder,
        "--rule",
        "size:>" + (1_000_000 + roundIndex),
        "--group-by",
        "year");
    times.timeCommand("ls_new_folder", laptop, "ls", "-l", folder);
    laptop.getClient().deleteFolder(folder);
  }

  private void timeReports() {
    times.timeCommand("du", laptop, "du");
    times.timeCommand("whereis", laptop, "whereis", files.getSmallFilePath());
    times.timeCommand("duplicates", laptop, "duplicates");
    times.timeCommand("find_single_copies", laptop, "find", "--limit", "200", "copies:1");
  }

  private void timeMount() {
    Stopwatch stopwatch = new Stopwatch();
    try (MountProcess mount = new MountProcess(laptop, workDirectory.resolve("mount"))) {
      times.recordMillis("mount_start", stopwatch.getSeconds() * 1000);
      for (String feature : List.of("mount_ls_largest_first", "mount_ls_largest_again")) {
        largest.verifyListing(
            times.timeProgram(feature, "ls", "-lA", mount.getLocalPath(largest.treePath())), 1);
      }
      times.timeProgram(
          "mount_ls_100_entries", "ls", "-l", mount.getLocalPath(files.getSmallDirectoryPath()));
      CommandResult refusal =
          times.timeProcess(
              "mount_read_refused",
              new ProcessBuilder("cat", mount.getLocalPath(files.getSmallFilePath())));
      FeatureTimes.requireEqual("the exit code of cat", 1, refusal.exitCode());
    }
  }

  private void timeWebDav() throws IOException {
    WebDavClient share = new WebDavClient(laptop);
    times.timeProgram(
        "rclone_lsjson_100_entries",
        share.buildRcloneCommand("lsjson", files.getSmallDirectoryPath()));
    largest.verifyListing(
        times.timeProgram(
            "rclone_lsjson_largest", share.buildRcloneCommand("lsjson", largest.treePath())),
        2);
    times.timeProgram("propfind_largest", share.buildPropfindCommand(largest.treePath()));
  }

  private void timeWebPage(int roundIndex) throws IOException {
    try (Browser browser = new ChromiumBrowser(workDirectory);
        InputStream resource =
            Objects.requireNonNull(OfflineRound.class.getResourceAsStream("web-page.js"))) {
      Stopwatch stopwatch = new Stopwatch();
      browser.signIn(laptop);
      times.recordMillis("web_sign_in", stopwatch.getSeconds() * 1000);
      String script = new String(resource.readAllBytes(), StandardCharsets.UTF_8);
      for (JsonNode time :
          Json.toTree(browser.evaluateScript(script, StandardFolders.ALL_PHOTOS, roundIndex))) {
        times.recordMillis("web_" + time.path("feature").asText(), time.path("millis").asDouble());
      }
    }
  }
}
