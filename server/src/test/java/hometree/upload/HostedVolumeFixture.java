package hometree.upload;

import static hometree.testing.Waiting.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;

import hometree.api.TestDevice;
import hometree.managed.ManagedDirectory;
import hometree.model.Id;
import hometree.node.Node;
import hometree.scan.disk.VolumePath;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The operations of a host with a real scanner, on a {@link FaultyDisk}. */
@Timeout(600)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class HostedVolumeFixture {
  /** The body of each write, unless a test gives another. */
  static final String UPLOADED = "uploaded";

  Path root;
  FaultyDisk disk;
  HostContext host;
  private TestDevice device;
  private HostedVolume volume;

  @BeforeAll
  void startHost(@TempDir Path temporary) throws IOException {
    root = Files.createDirectory(temporary.resolve("store"));
    Path staleFile = Files.createDirectories(root.resolve(".hometree/staging")).resolve("stale");
    Files.createFile(staleFile);
    device = TestDevice.createHousehold(temporary.resolve("nas"), "nas");
    String request = "{'path':'%s','name':'store','managed':true}".formatted(root);
    Id id =
        Id.parse(
            device
                .getClient()
                .sendJson("POST", "/v1/volumes", request)
                .requireJson()
                .path("id")
                .asText());
    // The device's hourly cleanup would delete the files that the ManagedDirectory below stages.
    waitUntil("the device has cleaned the staging directory", () -> Files.notExists(staleFile));
    device
        .getClient()
        .send("PUT", "/v1/uploads?directory=/Devices/nas/store&name=first", "text")
        .requireJson();
    disk = new FaultyDisk(root);
    Node node = device.node();
    host =
        new HostContext(
            id,
            new ManagedDirectory(id, () -> root, disk, Runnable::run),
            node.getReplica(),
            node.getTree(),
            node.getVolumeManager());
    volume = new HostedVolume(host);
  }

  @AfterAll
  void stopHost() throws IOException {
    disk.close();
    device.close();
  }

  static Operation createWrite(String path, Operation.OnConflict onConflict, Id version) {
    FileOffer file =
        new FileOffer(VolumePath.parse(path), FileOffer.UNKNOWN_SIZE, 1_563_105_600_000L, null);
    return new Operation.Write(file, onConflict, Operation.Write.WHOLE_FILE, version);
  }

  static Operation createMove(String source, String target) {
    return new Operation.Move(VolumePath.parse(source), VolumePath.parse(target), true, Id.NONE);
  }

  Reply execute(Operation operation) {
    return execute(operation, Requester.ALWAYS);
  }

  Reply execute(Operation operation, Requester requester) {
    try {
      return volume.execute(
          new Uploader(host.volume(), VolumePath.ROOT, Uploader.NO_QUOTA),
          operation,
          new ByteArrayInputStream(UPLOADED.getBytes(UTF_8)),
          requester);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Makes {@code contentsByPath} all the files and versions of the volume, and records them. */
  void resetVolume(Map<String, String> contentsByPath) throws IOException {
    disk.interceptor = _ -> {};
    deleteTree(root.resolve(".hometree/versions"));
    for (String name : List.of(root.toFile().list())) {
      if (!name.equals(".hometree")) {
        deleteTree(root.resolve(name));
      }
    }
    for (Map.Entry<String, String> file : contentsByPath.entrySet()) {
      Path path = root.resolve(file.getKey());
      Files.createDirectories(path.getParent());
      Files.writeString(path, file.getValue());
    }
    host.volumes().rescanAll();
    disk.syncAll();
  }

  private static void deleteTree(Path top) throws IOException {
    if (Files.exists(top)) {
      try (Stream<Path> paths = Files.walk(top)) {
        for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(path);
        }
      }
    }
  }
}
