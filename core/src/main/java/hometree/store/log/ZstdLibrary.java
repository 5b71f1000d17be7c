package hometree.store.log;

import com.github.luben.zstd.util.Native;
import hometree.store.LibraryCache;
import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.file.Path;
import org.slf4j.LoggerFactory;

/**
 * Loads zstd's native library from a copy in the user's cache directory. Its own loader writes a
 * temporary file at every start, which fails on a full disk or one that is mounted noexec.
 */
final class ZstdLibrary {
  private static final String PATH_PROPERTY = "ZstdNativePath";

  private ZstdLibrary() {}

  static void loadLibrary() {
    if (System.getProperty(PATH_PROPERTY) != null) {
      return;
    }
    try {
      System.setProperty(PATH_PROPERTY, extractLibrary().toString());
      Native.load();
    } catch (IOException | ReflectiveOperationException | LinkageError e) {
      System.clearProperty(PATH_PROPERTY);
      LoggerFactory.getLogger(ZstdLibrary.class)
          .debug("cannot cache the zstd library: {}", e.toString());
      loadFromSharedMemory();
    }
  }

  /** Unpacks the library to a temporary file in memory, which zstd-jni deletes after loading it. */
  private static void loadFromSharedMemory() {
    String directory = System.getProperty("hometree.sharedMemoryDirectory");
    if (directory == null) {
      return;
    }
    try {
      Native.load(Path.of(directory).toFile());
    } catch (LinkageError e) {
      LoggerFactory.getLogger(ZstdLibrary.class)
          .debug("zstd will use the temporary directory: {}", e.toString());
    }
  }

  private static Path extractLibrary() throws IOException, ReflectiveOperationException {
    // zstd-jni has no public method that names its library for this platform.
    Method nameGetter = Native.class.getDeclaredMethod("resourceName");
    nameGetter.setAccessible(true);
    String resourceName = (String) nameGetter.invoke(null);
    String fileName = resourceName.substring(resourceName.lastIndexOf('/') + 1);
    return LibraryCache.extractLibrary(Native.class, resourceName, "zstd-", fileName);
  }
}
