package hometree.harness.checker.load;

import com.fasterxml.jackson.databind.JsonNode;
import hometree.harness.Concurrency;
import hometree.harness.HarnessException;
import hometree.harness.Json;
import hometree.harness.checker.history.Event;
import hometree.harness.client.ApiClient;
import java.io.ByteArrayOutputStream;
import java.io.UncheckedIOException;
import java.net.http.HttpResponse.BodySubscribers;
import java.net.http.HttpResponse.ResponseInfo;
import java.net.http.HttpTimeoutException;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** The part of a response that arrived, even if the connection then failed. */
final class Download {
  private final ByteArrayOutputStream body = new ByteArrayOutputStream();
  private final long startMicros = Event.getCurrentMicros();
  private long endMicros;
  private volatile @Nullable ResponseInfo head;
  private volatile long firstByteMicros;
  private volatile long progressMicros;
  private @Nullable UncheckedIOException transportFailure;

  private Download() {}

  /** The client's own timeout ends with the headers, so this one covers the body too. */
  static Download fetch(ApiClient client, String target) {
    Download download = new Download();
    Thread thread = Thread.startVirtualThread(() -> download.receiveResponse(client, target));
    try {
      if (!thread.join(CheckedDevice.REQUEST_TIMEOUT)) {
        thread.interrupt();
        thread.join();
      }
    } catch (InterruptedException e) {
      throw Concurrency.restoreInterrupt(e);
    }
    download.endMicros = Event.getCurrentMicros();
    return download;
  }

  private void receiveResponse(ApiClient client, String target) {
    try {
      client.sendRequest(
          "GET",
          target,
          null,
          received -> {
            head = received;
            return BodySubscribers.ofByteArrayConsumer(chunk -> chunk.ifPresent(this::appendChunk));
          });
    } catch (UncheckedIOException e) {
      transportFailure = e;
    } catch (HarnessException interrupted) {
      transportFailure = new UncheckedIOException(new HttpTimeoutException("the body stalled"));
    }
  }

  private void appendChunk(byte[] chunk) {
    body.writeBytes(chunk);
    if (chunk.length > 0 && hasContent()) {
      progressMicros = Event.getCurrentMicros();
      if (firstByteMicros == 0) {
        firstByteMicros = progressMicros;
      }
    }
  }

  long getStartMicros() {
    return startMicros;
  }

  long getEndMicros() {
    return endMicros;
  }

  /** Returns when the first bytes of file content arrived, or 0. */
  long getFirstByteMicros() {
    return firstByteMicros;
  }

  /** Returns when the last bytes of file content arrived, or 0. */
  long getProgressMicros() {
    return progressMicros;
  }

  boolean hasContent() {
    return getStatusCode() / 100 == 2;
  }

  boolean isPartial() {
    return getStatusCode() == 206;
  }

  byte[] getBody() {
    return body.toByteArray();
  }

  /** Returns the value of a header, or an empty string. */
  String getHeader(String name) {
    ResponseInfo current = head;
    return current == null ? "" : current.headers().firstValue(name).orElse("");
  }

  /** Returns null if all of the content arrived. */
  @Nullable String findFailureCode() {
    if (transportFailure != null) {
      return CheckedDevice.getFailureCode(transportFailure);
    }
    return hasContent() ? null : Json.decode(getBody(), JsonNode.class).path("code").asText();
  }

  String describeFailure() {
    return transportFailure == null
        ? body.toString(StandardCharsets.UTF_8)
        : String.valueOf(transportFailure.getCause());
  }

  private int getStatusCode() {
    ResponseInfo current = head;
    return current == null ? 0 : current.statusCode();
  }
}
