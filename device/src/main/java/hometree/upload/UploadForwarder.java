package hometree.upload;

import hometree.content.Deadline;
import hometree.content.peer.ContentThrottle;
import hometree.content.peer.Protocol;
import hometree.content.peer.StreamQueue;
import hometree.model.DeviceId;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.runtime.Scheduler;
import hometree.runtime.WorkClass;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/**
 * Takes operations to other devices, and reuses their streams for a few seconds. An operation for
 * which a host has no room waits. Thread-safe.
 */
final class UploadForwarder {
  private static final Duration OPEN_TIMEOUT = Duration.ofMillis(2500);

  private final UploadService.Dialer dialer;
  private final ContentThrottle throttle;
  private final Executor executor;
  private final Map<DeviceId, StreamQueue<UploadChannel>> queues = new ConcurrentHashMap<>();

  UploadForwarder(UploadService.Dialer dialer, ContentThrottle throttle, Scheduler scheduler) {
    this.dialer = dialer;
    this.throttle = throttle;
    executor = scheduler.getExecutor(WorkClass.BLOCKING);
  }

  /** Throws {@link ForwardedCall.StreamException}, or {@link IOException} if {@code body} fails. */
  Reply forwardRequest(
      DeviceId host, UploadCodec.Request request, InputStream body, Requester requester)
      throws IOException {
    byte[] payload = UploadCodec.encodeRequest(request);
    StreamQueue<UploadChannel> queue =
        queues.computeIfAbsent(host, _ -> new StreamQueue<>(0, UploadChannel::close));
    Deadline deadline = Deadline.after(Protocol.BUSY_TIMEOUT);
    for (boolean isRepeated = false; ; isRepeated = true) {
      UploadChannel idle = queue.awaitTurn(isRepeated, () -> checkQueue(queue, deadline));
      if (idle != null && idle.getStream().isSuperseded()) {
        idle.close();
        continue;
      }
      UploadChannel channel = idle != null ? idle : openChannel(host, queue);
      ForwardedCall call =
          new ForwardedCall(
              channel,
              requester,
              () -> {
                queue.recordReceipt();
                if (idle == null) {
                  queue.recordAdmission();
                }
              });
      boolean isKept = false;
      try {
        Reply reply = call.execute(payload, body, throttle, executor);
        isKept = queue.offerIdle(channel);
        return reply;
      } catch (ForwardedCall.StreamException e) {
        if (call.isHostBusy()) {
          queue.recordSaturation();
        } else if (idle == null || call.isReceived()) {
          throw e;
        } else {
          queue.closeIdle(); // Each of them could take as long to fail.
        }
      } finally {
        if (!isKept) {
          channel.close();
        }
      }
    }
  }

  private static void checkQueue(StreamQueue<UploadChannel> queue, Deadline deadline) {
    if (deadline.hasPassed() && queue.getReceiptAge().compareTo(Protocol.BUSY_TIMEOUT) >= 0) {
      throw new HometreeException(
          ErrorCode.TOO_MANY_REQUESTS,
          "other uploads have taken all streams of the volume's host for a minute; upload fewer"
              + " files at once");
    }
  }

  private UploadChannel openChannel(DeviceId host, StreamQueue<UploadChannel> queue) {
    try {
      return new UploadChannel(dialer.openUploadStream(host, OPEN_TIMEOUT));
    } catch (IOException e) {
      throw new ForwardedCall.StreamException(e);
    } finally {
      queue.endDial();
    }
  }
}
