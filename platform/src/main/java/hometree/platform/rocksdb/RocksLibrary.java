package hometree.platform.rocksdb;

import hometree.store.LibraryCache;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.rocksdb.RocksDB;
import org.rocksdb.util.Environment;
import org.slf4j.LoggerFactory;

/**
 * Loads RocksDB's native library from a copy in the user's cache directory. RocksDB's own loader
 * inflates 17 MB into a temporary file at every start, which a killed process leaves behind and a
 * full disk refuses.
 */
final class RocksLibrary {
  private static boolean loaded;

  private RocksLibrary() {}

  static synchronized void load() {
    if (loaded) {
      return;
    }
    try {
      RocksDB.loadLibrary(List.of(extractLibrary().toString()));
    } catch (IOException | UnsatisfiedLinkError e) {
      // A service account may have no writable home directory, or one that is mounted noexec.
      LoggerFactory.getLogger(RocksLibrary.class)
          .warn(
              "cannot cache the RocksDB library ({}): set XDG_CACHE_HOME for faster starts",
              e + "");
      RocksDB.loadLibrary();
    }
    loaded = true;
  }

  /** Returns the directory that holds the library, which is named after its checksum. */
  private static Path extractLibrary() throws IOException {
    String resourceName = "/" + Environment.getJniLibraryFileName("rocksdb");
    // This is the name that RocksDB.loadLibrary(List) expects.
    String fileName = Environment.getJniLibraryFileName("rocksdbjni");
    return Objects.requireNonNull(
        LibraryCache.extractLibrary(RocksDB.class, resourceName, "rocksdb-", fileName).getParent());
  }
}
