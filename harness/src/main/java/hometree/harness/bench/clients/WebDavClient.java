package hometree.harness.bench.clients;

import hometree.harness.Json;
import hometree.harness.client.ApiClient;
import hometree.harness.client.Endpoint;
import hometree.harness.process.ChildProcesses;
import hometree.harness.process.DeviceProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;

/** Builds the commands of rclone and curl for a device's WebDAV share. */
final class WebDavClient {
  private final Endpoint endpoint;
  private final String obscuredToken;

  WebDavClient(DeviceProcess device) throws IOException {
    endpoint =
        Json.decode(
            Files.readAllBytes(device.getHomeDirectory().resolve("api.json")), Endpoint.class);
    obscuredToken =
        ChildProcesses.runCommand(
                new ProcessBuilder("rclone", "--config=", "obscure", "--", endpoint.token()))
            .requireSuccess()
            .stdout()
            .strip();
  }

  /** Returns {@code rclone verb SHARE/treePath arguments}. */
  String[] buildRcloneCommand(String verb, String treePath, String... arguments) {
    List<String> command = new ArrayList<>(List.of("rclone", verb, ":webdav:" + treePath));
    command.addAll(List.of(arguments));
    command.addAll(
        List.of(
            "--config=",
            "--retries=1",
            "--webdav-url=" + endpoint.url() + "/dav/",
            "--webdav-user=bench",
            "--webdav-pass=" + obscuredToken));
    return command.toArray(String[]::new);
  }

  /** Returns a PROPFIND of {@code treePath} with curl, which discards the response. */
  String[] buildPropfindCommand(String treePath) {
    String url =
        endpoint.url()
            + "/dav"
            + ApiClient.encodeParameter(treePath).replace("%2F", "/").replace("+", "%20");
    return new String[] {
      "curl",
      "-sSf",
      "-o",
      "/dev/null",
      "-X",
      "PROPFIND",
      "-H",
      "Depth: 1",
      "-u",
      "bench:" + endpoint.token(),
      url
    };
  }
}
