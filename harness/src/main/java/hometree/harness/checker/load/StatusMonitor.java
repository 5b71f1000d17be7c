package hometree.harness.checker.load;

import com.fasterxml.jackson.databind.JsonNode;
import hometree.harness.Concurrency;
import hometree.harness.checker.history.Event;
import hometree.harness.checker.history.Event.Fault;
import hometree.harness.checker.history.Event.StatusChange;
import hometree.harness.client.ApiResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/** Records a device's exits, state transfers and status changes. Polling can miss a short one. */
final class StatusMonitor {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** A power loss can end the device a moment before it ends this process. */
  private static final Duration EXIT_DELAY = Duration.ofSeconds(1);

  private final CheckedDevice device;
  private final Instant loadEnd;
  private volatile boolean isStopped;
  private volatile long lastChangeMicros;
  private boolean wasTransferring;
  private List<String> previousValues = List.of();

  StatusMonitor(CheckedDevice device, Instant loadEnd) {
    this.device = device;
    this.loadEnd = loadEnd;
  }

  /** Returns when the state, tree digest or session token was last seen to change. Thread-safe. */
  long getLastChangeMicros() {
    return lastChangeMicros;
  }

  /** Makes the next poll the last. Thread-safe. */
  void stopPolling() {
    isStopped = true;
  }

  void pollUntilStopped() {
    while (!isStopped) {
      pollStatus();
      Concurrency.sleep(POLL_INTERVAL);
    }
    pollStatus();
  }

  private void pollStatus() {
    if (!device.getProcess().isRunning()) {
      Concurrency.sleep(EXIT_DELAY);
      device.restartIfExited();
    }
    ApiResponse response =
        device.tryRequests(
            "status", false, () -> device.getClient().sendGet("/v1/status").requireSuccess());
    if (response == null) {
      return;
    }
    JsonNode status = response.parseJson();
    long micros = Event.getCurrentMicros();
    boolean isTransferring = status.hasNonNull("transfer");
    if (isTransferring && !wasTransferring) {
      device.recorder.recordEvent(
          new Fault(device.index, Fault.STATE_TRANSFER, false, micros, micros));
    }
    wasTransferring = isTransferring;
    String state = status.required("state").asText();
    boolean isUnderLoad = Instant.now().isBefore(loadEnd);
    String treeDigest = isUnderLoad ? "" : status.required("tree_digest").asText();
    // The token also moves with conflicts and histories, which the digest leaves out.
    List<String> values =
        List.of(state, treeDigest, isUnderLoad ? "" : CheckedDevice.getToken(response));
    if (!values.equals(previousValues)) {
      device.recorder.recordEvent(new StatusChange(device.index, state, treeDigest, micros));
      lastChangeMicros = micros;
    }
    previousValues = values;
  }
}
