package hometree.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import hometree.cli.client.ApiRequest;
import hometree.cli.output.CommandException;
import hometree.cli.output.Formats;
import hometree.cli.output.ProgressBar;
import hometree.model.ErrorCode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "sync", description = "Control the exchange of changes with other devices.")
final class SyncCommand {
  private final CommandContext context;

  SyncCommand(CommandContext context) {
    this.context = context;
  }

  @Command(name = "pause", description = "Stop all peer traffic, also after a restart.")
  void pauseSync() {
    sendAction("pause", "Sync is paused until \"hometree sync resume\".");
  }

  @Command(name = "resume", description = "Resume peer traffic.")
  void resumeSync() {
    sendAction("resume", "Sync has resumed. \"hometree sync wait\" shows its progress.");
  }

  @Command(
      name = "metered",
      description = "Hold pins, backups and thumbnails ahead of use. Metadata and reads continue.")
  void setMetered(
      @Parameters(
              paramLabel = "on|off|auto",
              arity = "0..1",
              description = "auto follows the operating system. Without a mode, show the setting.")
          @Nullable String mode) {
    String path = "/v1/sync/metered";
    JsonNode result =
        context
            .getClient()
            .sendRequest(
                mode == null
                    ? ApiRequest.get(path)
                    : new ApiRequest("PUT", path).withParameter("mode", mode));
    context.printResult(
        result,
        "The mode is %s: %s."
            .formatted(
                result.path("mode").asText(),
                result.path("metered").asBoolean()
                    ? "pins, backups and thumbnails ahead of use are held"
                    : "nothing is held"));
  }

  @Command(
      name = "accept-stale",
      description = "Use the data at hand although this device has not caught up.")
  void acceptStale() {
    sendAction("accept-stale", "This device now answers from the data that it has.");
  }

  @Command(
      name = "wait",
      description =
          "Show progress until this device and its connected peers hold the same changes.")
  void waitForSync(
      @Option(
              names = "--timeout",
              paramLabel = "SECONDS",
              defaultValue = "60",
              description = "Fail after this long without progress (default: 60).")
          long timeoutSeconds) {
    long maxPendingCount = 0;
    List<Long> lastCounts = List.of();
    Duration lastProgressTime = Duration.ZERO;
    try (ProgressBar progress = new ProgressBar(context.getTerminal())) {
      while (true) {
        JsonNode status = context.getClient().sendRequest(ApiRequest.get("/v1/status"));
        if (status.path("paused").asBoolean()) {
          throw new CommandException("sync is paused: run \"hometree sync resume\"");
        }
        long pendingCount = status.path("pending_changes").asLong();
        int connectedCount = 0;
        for (JsonNode peer : status.path("peers")) {
          if (peer.path("connected").asBoolean()) {
            connectedCount++;
            pendingCount += peer.path("changes_behind").asLong();
          }
        }
        boolean isolated = connectedCount == 0 && !status.path("peers").isEmpty();
        if (pendingCount == 0
            && !isolated
            && status.path("state").asText().equals("ready")
            && confirmSync(connectedCount, status.path("peers").size())) {
          progress.close();
          context.printResult(
              status,
              "In sync with %d of %s: %s."
                  .formatted(
                      connectedCount,
                      Formats.formatCount(status.path("peers").size(), "peer"),
                      Formats.formatCount(status.path("file_count").asLong(), "file")));
          return;
        }
        maxPendingCount = Math.max(maxPendingCount, pendingCount);
        // A state transfer is applied in one step, so only its byte count moves.
        long transferSize = status.path("transfer").path("total_bytes").asLong();
        long receivedSize = status.path("transfer").path("received_bytes").asLong();
        String description =
            isolated
                ? "no peer is connected"
                : Formats.formatCount(pendingCount, "change") + " to exchange";
        if (transferSize > 0) {
          progress.showProgress(
              receivedSize,
              transferSize,
              "receiving " + Formats.formatSize(transferSize) + " of records");
        } else {
          progress.showProgress(maxPendingCount - pendingCount, maxPendingCount, description);
        }
        if (!lastCounts.equals(List.of(pendingCount, receivedSize))) {
          lastCounts = List.of(pendingCount, receivedSize);
          lastProgressTime = progress.getElapsedTime();
        } else if (progress.getElapsedTime().minus(lastProgressTime).toSeconds()
            >= timeoutSeconds) {
          throw new CommandException(
              "no progress for %d s (%s): see \"hometree status\""
                  .formatted(timeoutSeconds, description));
        }
        LockSupport.parkNanos(ProgressBar.REDRAW_INTERVAL.toNanos());
      }
    }
  }

  /**
   * The status may predate a suspend or a recent edit, and ignores the session, so this asks the
   * peers.
   */
  private boolean confirmSync(int connectedCount, int peerCount) {
    try {
      JsonNode result = context.getClient().sendRequest(ApiRequest.post("/v1/sync/check"));
      return result.path("connected_peers").asInt() == connectedCount
          && result.path("changes_to_exchange").asLong() == 0;
    } catch (CommandException e) {
      if (!e.hasCode(ErrorCode.REPLICA_BEHIND)) {
        throw e;
      }
      if (!context
          .getClient()
          .sendRequest(ApiRequest.get("/v1/status"))
          .path("state")
          .asText()
          .equals("ready")) {
        return false;
      }
      throw new CommandException(
          ("this device was restored and lacks changes that earlier commands have seen, and so do its connected peers (%d of %d):"
                  + " connect a device that has them, or run \"hometree sync accept-stale\" to continue without them")
              .formatted(connectedCount, peerCount),
          e);
    }
  }

  private void sendAction(String action, String summary) {
    context.printResult(
        context.getClient().sendRequest(ApiRequest.post("/v1/sync/" + action)), summary);
  }
}
