package hometree.harness.checker.load;

import com.fasterxml.jackson.databind.JsonNode;
import hometree.codec.ByteReader;
import hometree.harness.Concurrency;
import hometree.harness.checker.history.Event;
import hometree.harness.checker.history.Event.FoldSample;
import hometree.harness.checker.history.Event.StatusSample;
import hometree.harness.client.ApiResponse;
import hometree.harness.client.PageQuery;
import hometree.harness.process.LocalHousehold;
import hometree.model.Id;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;

/** Records, after the load, what a device holds and folds while the household compares copies. */
final class FoldMonitor {
  private static final Duration STATUS_INTERVAL = Duration.ofMillis(500);
  private static final Duration SEARCH_INTERVAL = Duration.ofSeconds(5);

  /** A token's format version and household precede its version vector. */
  private static final int TOKEN_HEADER_BYTES = 5;

  private final CheckedDevice device;
  private final Instant loadEnd;
  private final Instant end;

  FoldMonitor(CheckedDevice device, Instant loadEnd, Instant end) {
    this.device = device;
    this.loadEnd = loadEnd;
    this.end = end;
  }

  void recordStatuses() {
    repeatFrom(loadEnd, STATUS_INTERVAL, this::recordStatus);
  }

  /** Starts at the earliest deadline, so that the searches delay no recovery. */
  void recordFolds() {
    repeatFrom(loadEnd.plus(LocalHousehold.CONVERGENCE_TIMEOUT), SEARCH_INTERVAL, this::recordFold);
  }

  private void repeatFrom(Instant start, Duration interval, Runnable step) {
    Concurrency.sleepUntil(start);
    while (Instant.now().isBefore(end)) {
      step.run();
      Concurrency.sleep(interval);
    }
  }

  private void recordStatus() {
    ApiResponse response =
        device.tryRequests(
            "status", false, () -> device.getClient().sendGet("/v1/status").requireSuccess());
    if (response != null) {
      JsonNode status = response.parseJson();
      device.recorder.recordEvent(
          new StatusSample(
              device.index,
              status.required("comparing").asBoolean(),
              status.required("file_count").asLong(),
              decodeVector(CheckedDevice.getToken(response)),
              Event.getCurrentMicros()));
    }
  }

  private static List<String> decodeVector(String token) {
    byte[] bytes = Base64.getUrlDecoder().decode(token);
    ByteReader reader = new ByteReader(bytes);
    for (int index = 0; index < TOKEN_HEADER_BYTES; index++) {
      reader.readByte();
    }
    return reader.readVector().getEntries().stream().map(Id::toString).toList();
  }

  private void recordFold() {
    long startMicros = Event.getCurrentMicros();
    String target = PageQuery.ofRule("size:>=0").withLimit(1).toRequestTarget();
    ApiResponse response =
        device.tryRequests(
            "final", false, () -> device.getClient().sendGet(target).requireSuccess());
    if (response != null) {
      long resultCount = response.parseJson().required("total_count").asLong();
      device.recorder.recordEvent(
          new FoldSample(device.index, resultCount, startMicros, Event.getCurrentMicros()));
    }
  }
}
