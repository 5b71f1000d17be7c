package hometree.upload;

import hometree.content.ContentStream;
import hometree.runtime.Scheduler;
import java.io.IOException;
import java.util.concurrent.Semaphore;

/** Runs an {@link UploadSession} for each inbound stream, up to a limit. Thread-safe. */
final class UploadServer {
  private final UploadSession.Host host;
  private final Scheduler scheduler;
  private final Semaphore streamPermits;

  UploadServer(UploadSession.Host host, Scheduler scheduler, int maxStreamCount) {
    this.host = host;
    this.scheduler = scheduler;
    streamPermits = new Semaphore(maxStreamCount);
  }

  /** Returns when {@code stream} has ended. Beyond the limit, tells its member to wait. */
  void serveStream(ContentStream stream) throws IOException {
    UploadSession session = new UploadSession(new UploadChannel(stream), host, scheduler);
    if (!streamPermits.tryAcquire()) {
      session.refuse();
      return;
    }
    try {
      session.run();
    } finally {
      streamPermits.release();
    }
  }
}
