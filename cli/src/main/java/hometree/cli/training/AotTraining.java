package hometree.cli.training;

import hometree.cli.client.ApiClient;
import hometree.cli.client.ApiMountSource;
import hometree.cli.command.CommandContext;
import hometree.cli.command.Main;
import hometree.cli.output.Terminal;
import hometree.mount.DirectoryHandle;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * The workload from which the AOT caches are made: the frequent commands, in one process, against a
 * throwaway device. Its argument is the directory to index. See {@code
 * scripts/train-aot-caches.sh}.
 */
final class AotTraining {
  private static final String FILE = "/Devices/training/volume/photo.jpg";

  private AotTraining() {}

  public static void main(String[] arguments) throws IOException {
    Path directory = Files.createDirectories(Path.of(arguments[0]));
    Files.writeString(directory.resolve("photo.jpg"), "content");
    // Only the last and slowest table of media types is searched for this extension.
    Files.writeString(directory.resolve("data.unknown"), "content");
    List<List<String>> commands =
        List.of(
            List.of("volume", "add", directory.toString(), "--name", "volume"),
            List.of("folder", "create", "/Photos", "--rule", "ext:jpg,heic", "--group-by", "year"),
            List.of("folder", "create", "/Pictures", "--rule", "ext:jpg,heic -kind:code"),
            List.of("tag", "add", FILE, "tag"),
            List.of("set", FILE, "rating=5"),
            List.of("ls", "-lR", "/"),
            List.of("ls", "--json", "/Devices"),
            List.of("tree"),
            List.of("find", "tag:tag", "-ext:png"),
            List.of("stat", FILE),
            List.of("history", FILE),
            List.of("cat", FILE),
            List.of("cat", "/Devices/training/volume/data.unknown"),
            List.of("get", FILE, directory.resolve("copy.jpg").toString()),
            List.of("volume", "rescan"),
            List.of("conflicts"),
            List.of("status"),
            List.of("--help"));
    Terminal terminal = new Terminal(OutputStream.nullOutputStream(), System.err, false);
    for (List<String> command : commands) {
      Main.runCommand(terminal, System.getenv(), command.toArray(String[]::new));
    }
    // The build cannot rely on FUSE, so the mount is trained without its kernel side.
    Path home = new CommandContext(terminal, System.getenv()).getHome();
    ApiMountSource source = new ApiMountSource(ApiClient.create(home, null, false));
    source.findEntry("/missing");
    source.findEntry(FILE);
    DirectoryHandle listing = new DirectoryHandle(source, "/Pictures");
    listing.rewindListing();
    listing.findEntry(0);
  }
}
