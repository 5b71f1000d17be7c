package hometree.platform.linux;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/**
 * Gives directories ASCII paths below {@code /proc/self/fd}. Each descriptor stays open until the
 * process ends. Thread-safe.
 */
final class DirectoryAliases {
  private static final Map<Path, Path> ALIASES = new HashMap<>();

  private DirectoryAliases() {}

  static synchronized Path getAlias(Path directory) throws IOException {
    Path alias = ALIASES.get(directory);
    if (alias == null || !Files.isSameFile(alias, directory)) {
      alias = Path.of("/proc/self/fd/" + LinuxPageMemory.openFile(directory));
      ALIASES.put(directory, alias);
    }
    return alias;
  }
}
