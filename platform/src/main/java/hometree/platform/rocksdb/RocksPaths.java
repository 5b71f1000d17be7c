package hometree.platform.rocksdb;

import hometree.platform.Platform;
import java.io.IOException;
import java.nio.file.Path;

/**
 * Converts paths for RocksDB's JNI binding. It encodes them as modified UTF-8, in which a character
 * above U+FFFF has other bytes than in the file system.
 */
final class RocksPaths {
  private RocksPaths() {}

  /** Returns a path of the same file without such characters. */
  static String formatPath(Path path) throws IOException {
    for (Path ancestor = path; ancestor != null; ancestor = ancestor.getParent()) {
      if (String.valueOf(ancestor.getFileName())
          .codePoints()
          .anyMatch(Character::isSupplementaryCodePoint)) {
        return Platform.detectPlatform()
            .getAsciiAlias(ancestor)
            .resolve(ancestor.relativize(path))
            .toString();
      }
    }
    return path.toString();
  }
}
