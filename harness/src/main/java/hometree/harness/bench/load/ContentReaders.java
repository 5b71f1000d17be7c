package hometree.harness.bench.load;

import hometree.harness.Concurrency;
import hometree.harness.bench.household.BenchDevice;
import hometree.harness.client.ApiClient;
import hometree.harness.workload.VolumeModel;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** Closed-loop readers of random remote files, which saturate the links between the devices. */
public final class ContentReaders implements AutoCloseable {
  private static final int MAX_SAMPLED_FILES = 20_000;
  private static final int BUFFER_BYTES = 64 << 10;
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  private volatile boolean isClosed;

  /** Starts {@code threadCount} threads that read the files of {@code owner} on {@code reader}. */
  public void addReaders(BenchDevice reader, BenchDevice owner, int threadCount) {
    VolumeModel model = owner.volume().getModel();
    List<String> paths = new ArrayList<>();
    model.forEachFile(file -> {
      if (paths.size() < MAX_SAMPLED_FILES) {
        paths.add(owner.plan().getTreePath() + model.getFilePath(file));
      }
    });
    for (int index = 0; index < threadCount; index++) {
      Thread.ofVirtual()
          .start(() -> {
            while (!isClosed) {
              String path = paths.get(ThreadLocalRandom.current().nextInt(paths.size()));
              if (!tryReadFile(reader.getClient(), path)) {
                Concurrency.sleep(RETRY_DELAY);
              }
            }
          });
    }
  }

  @Override
  public void close() {
    isClosed = true;
  }

  /** Returns false if the reader or the owner is down or recovering. */
  private boolean tryReadFile(ApiClient client, String path) {
    try {
      HttpResponse<InputStream> response =
          client.sendRequest(
              "GET",
              "/v1/content?path=" + ApiClient.encodeParameter(path),
              null,
              BodyHandlers.ofInputStream());
      try (InputStream body = response.body()) {
        byte[] buffer = new byte[BUFFER_BYTES];
        int length = 0;
        while (length >= 0 && !isClosed) {
          length = body.read(buffer);
        }
      }
      return response.statusCode() == 200;
    } catch (IOException | UncheckedIOException e) {
      return false;
    }
  }
}
