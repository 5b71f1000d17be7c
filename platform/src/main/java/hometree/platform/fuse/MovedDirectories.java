package hometree.platform.fuse;

import static java.nio.charset.StandardCharsets.UTF_8;

import hometree.mount.DirectoryPaths;
import hometree.mount.NodeTable;
import hometree.mount.NodeTable.Node;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CancellationException;

/**
 * Tells the kernel the new parent of a directory, from which it resolves ".." without a request.
 * FUSE has no notification for that: a lookup of the new path must return the directory's node.
 */
record MovedDirectories(Path mountPoint, NodeTable nodes, DirectoryPaths paths) {
  private static final Duration LOOKUP_TIMEOUT = Duration.ofSeconds(3);

  /** The kernel may have another node for the new path, and sends no lookup until that expires. */
  private static final Duration RETRY_DELAY =
      Duration.ofMillis(Math.round(2000 * EntryParameters.TIMEOUT_SECONDS));

  /** Call it before the reply to a request that has found the current path of {@code directory}. */
  void updateParent(Node directory) {
    try {
      if (paths.hasLeftParent(directory)
          && tryLookUp(directory)
          && paths.hasLeftParent(directory)) {
        Thread.sleep(RETRY_DELAY);
        var _ = tryLookUp(directory);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CancellationException("the mount is closing");
    }
  }

  /** Uses another process, because one that waits for its own mount cannot be killed. */
  private boolean tryLookUp(Node directory) throws IOException, InterruptedException {
    nodes.restoreNode(directory);
    Process process =
        new ProcessBuilder("/bin/sh", "-c", "test -d \"$(cat)\"")
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    try {
      // Unlike an argument, the input keeps every character in any locale.
      try (Writer input = process.outputWriter(UTF_8)) {
        input.write(mountPoint + directory.getPath() + "/");
      }
      return process.waitFor(LOOKUP_TIMEOUT) && process.exitValue() == 0;
    } finally {
      process.destroyForcibly();
    }
  }
}
