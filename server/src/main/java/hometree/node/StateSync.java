package hometree.node;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import hometree.store.DirectorySync;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/**
 * Makes durable the files without which a start cannot reach the saved edits. A restore is a plain
 * copy, so they may exist only in the page cache when the first edit is acknowledged.
 */
final class StateSync {
  private StateSync() {}

  /** Must precede opening the store: closing any descriptor of a file releases its locks. */
  static void syncRequiredFiles(StateDirectory state) throws IOException {
    for (Path directory : List.of(state.getStorePath(), state.getMirrorPath(), state.getPath())) {
      if (Files.isDirectory(directory)) {
        try (Stream<Path> entries = Files.list(directory)) {
          entries
              .filter(entry -> Files.isRegularFile(entry, NOFOLLOW_LINKS))
              .filter(file -> !file.endsWith(StateLock.FILE_NAME))
              .forEach(StateSync::syncEntry);
        }
        syncEntry(directory);
      }
    }
    Path parent = state.getPath().getParent();
    if (parent != null && Files.isReadable(parent)) {
      syncEntry(parent);
    }
  }

  /** A failure is only logged, because a device starts on a full disk and with damaged files. */
  private static void syncEntry(Path entry) {
    try {
      if (Files.isDirectory(entry)) {
        DirectorySync.syncDirectory(entry);
      } else {
        DirectorySync.syncFile(entry);
      }
    } catch (IOException e) {
      LoggerFactory.getLogger(StateSync.class).warn("cannot sync {}: {}", entry, e.toString());
    }
  }
}
