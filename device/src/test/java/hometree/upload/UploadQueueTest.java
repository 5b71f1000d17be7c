package hometree.upload;

import static hometree.testing.Waiting.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.content.ContentHousehold.SocketStream;
import hometree.content.ContentStream;
import hometree.content.ContentTestBase;
import hometree.content.peer.ContentThrottle;
import hometree.model.Id;
import hometree.runtime.Scheduler;
import hometree.scan.disk.VolumePath;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Forwards more uploads at once than their host has streams. */
@Timeout(180)
class UploadQueueTest extends ContentTestBase {
  private static final int MAX_STREAM_COUNT = 2;
  private static final int UPLOAD_COUNT = 10;

  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final Scheduler scheduler = Scheduler.ofSystem();
  private final CompletableFuture<Boolean> isHostReleased = new CompletableFuture<>();
  private final Queue<String> storedBodies = new ConcurrentLinkedQueue<>();
  private final AtomicInteger endedStreamCount = new AtomicInteger();
  private final UploadServer server =
      new UploadServer((_, _, body, _) -> storeBody(body), scheduler, MAX_STREAM_COUNT);

  @AfterEach
  void stopThreads() {
    isHostReleased.complete(true);
    executor.shutdown();
  }

  @Test
  void uploadsBeyondTheLimitWaitAndArriveOnce() throws Exception {
    UploadForwarder forwarder =
        new UploadForwarder(
            (_, _) -> openStream(), new ContentThrottle(laptop, System::nanoTime), scheduler);
    List<String> bodies = IntStream.range(0, UPLOAD_COUNT).mapToObj(Integer::toString).toList();

    List<Future<Reply>> replies =
        bodies.stream().map(body -> executor.submit(() -> forwardBody(forwarder, body))).toList();
    waitUntil("the host has refused a stream", () -> endedStreamCount.get() > 0);
    isHostReleased.complete(true);

    for (Future<Reply> reply : replies) {
      assertThat(reply.get()).isEqualTo(Reply.EMPTY);
    }
    assertThat(storedBodies).containsExactlyInAnyOrderElementsOf(bodies);
  }

  private Reply forwardBody(UploadForwarder forwarder, String body) throws IOException {
    UploadCodec.Request request =
        new UploadCodec.Request(
            new Uploader(new Id(1, 1), VolumePath.ROOT, 0),
            new Operation.CreateDirectory(VolumePath.ROOT, false));
    return forwarder.forwardRequest(
        nas.replica.getDeviceId(),
        request,
        new ByteArrayInputStream(body.getBytes(UTF_8)),
        Requester.ALWAYS);
  }

  private Reply storeBody(InputStream body) throws IOException {
    var _ = isHostReleased.join();
    storedBodies.add(new String(body.readAllBytes(), UTF_8));
    return Reply.EMPTY;
  }

  private ContentStream openStream() throws IOException {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Socket socket = new Socket(listener.getInetAddress(), listener.getLocalPort());
      ContentStream accepted = new SocketStream(listener.accept());
      var _ =
          executor.submit(() -> {
            try {
              server.serveStream(accepted);
              return true;
            } finally {
              endedStreamCount.incrementAndGet();
            }
          });
      return new SocketStream(socket);
    }
  }
}
