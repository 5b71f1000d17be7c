package hometree.api;

import static hometree.testing.Waiting.waitUntil;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import hometree.runtime.LoadSignal;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which requests make background work yield. */
class RequestLoadTest {
  @TempDir Path root;

  @Test
  void onlyARequestThatWaitsForTheDeviceIsLoad() throws IOException {
    Path disk = Files.createDirectory(root.resolve("disk"));
    try (RandomAccessFile file = new RandomAccessFile(disk.resolve("film").toFile(), "rw")) {
      file.setLength(1 << 28);
    }
    try (TestDevice device = TestDevice.createHousehold(root.resolve("nas"), "nas")) {
      device.addVolume(disk, "disk");
      TestClient client = device.getClient();
      LoadSignal load = device.node().getScheduler().getLoad();
      try (Socket phone = device.openSocket()) {
        String head =
            "POST /v1/offline/delta HTTP/1.1\r\nHost: %s\r\nAuthorization: %s\r\nContent-Type: application/json\r\nContent-Length: 9\r\n\r\n{"
                .formatted(
                    URI.create(client.baseUrl()).getAuthority(),
                    client.headers().get("Authorization"));
        phone.getOutputStream().write(head.getBytes(ISO_8859_1));
        waitUntil("the unfinished delta is load", load::isBusy);
      }

      client.get("/v1/list?path=/absent").assertProblem(404, "not_found");
      try (InputStream _ = client.openStream("/v1/events").body();
          InputStream _ = client.openStream("/v1/content?path=/Devices/nas/disk/film").body()) {
        waitUntil("an event stream and a paused download are no load", () -> !load.isBusy());
      }
      waitUntil("the download has ended", () -> !load.isBusy());
    }
  }
}
