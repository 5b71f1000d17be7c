package hometree.store;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.InputStream;
import java.net.JarURLConnection;
import java.net.URL;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;

/** The user's directory for unpacked native libraries. */
public final class LibraryCache {
  private LibraryCache() {}

  /**
   * Returns a copy of the library {@code resourceName} in the jar of {@code owner}. The copy is
   * written once, so later starts need no free space.
   *
   * @param directoryPrefix starts the name of the copy's directory, which ends in its checksum
   */
  public static synchronized Path extractLibrary(
      Class<?> owner, String resourceName, String directoryPrefix, String fileName)
      throws IOException {
    URL resource = owner.getResource(resourceName);
    if (resource == null || !(resource.openConnection() instanceof JarURLConnection connection)) {
      throw new IOException(resourceName + " is not in a jar on the class path");
    }
    Path directory =
        selectDirectory(connection)
            .resolve(directoryPrefix + Long.toHexString(connection.getJarEntry().getCrc()));
    Path library = directory.resolve(fileName);
    if (Files.exists(library)) {
      return library;
    }
    Files.createDirectories(directory);
    try (FileChannel lockChannel = FileChannel.open(directory.resolve("lock"), CREATE, WRITE);
        var _ = lockChannel.lock()) {
      if (!Files.exists(library)) {
        Path partial = directory.resolve("partial");
        try (InputStream input = connection.getInputStream();
            FileChannel output = FileChannel.open(partial, CREATE, WRITE, TRUNCATE_EXISTING)) {
          input.transferTo(Channels.newOutputStream(output));
          output.force(true);
        }
        Files.move(partial, library);
      }
    }
    return library;
  }

  /**
   * The JVM loads no library from a path outside the system's code page, which a jar's path fits.
   */
  private static Path selectDirectory(JarURLConnection connection) throws IOException {
    Path directory = getDirectory();
    return Charset.forName(System.getProperty("sun.jnu.encoding"))
            .newEncoder()
            .canEncode(directory.toString())
        ? directory
        : Path.of(connection.getJarFile().getName()).resolveSibling("native");
  }

  private static Path getDirectory() throws IOException {
    String configured = System.getenv("XDG_CACHE_HOME");
    // The JVM takes user.home from the password database, which a service account or sudo
    // overrides.
    String home = System.getenv().getOrDefault("HOME", System.getProperty("user.home"));
    Path root =
        configured == null || configured.isEmpty() ? Path.of(home, ".cache") : Path.of(configured);
    if (!root.isAbsolute()) {
      throw new IOException("the cache directory " + root + " is not an absolute path");
    }
    return root.resolve("hometree");
  }
}
