package hometree.scan.disk;

import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;

/**
 * Replaces {@link Path#toUri}, which reads the status of its path and so blocks on a mount that
 * does not answer.
 */
public final class FileUris {
  private static final String FILE_SCHEME = "file://";

  /** A lookup below it fails at once. */
  private static final String ABSENT_DIRECTORY = "/hometree-nonexistent";

  private FileUris() {}

  /** Returns the URI of {@code path}, without accessing its disk. */
  public static String encodePath(Path path) {
    Path absolute = path.toAbsolutePath();
    if (!absolute.getFileSystem().getSeparator().equals("/")) {
      return encodeWindowsPath(absolute.toString());
    }
    if (absolute.getNameCount() == 0) {
      return FILE_SCHEME + "/";
    }
    // Only toUri keeps the bytes of a name that the JVM cannot decode.
    Path unreachable =
        Path.of(ABSENT_DIRECTORY).resolve(absolute.subpath(0, absolute.getNameCount()));
    return FILE_SCHEME
        + unreachable.toUri().toASCIIString().substring((FILE_SCHEME + ABSENT_DIRECTORY).length());
  }

  static String encodeWindowsPath(String path) {
    String text = path.replace('\\', '/');
    int serverEnd = text.startsWith("//") ? text.indexOf('/', 2) : 0;
    try {
      return (serverEnd == 0
              ? new URI("file", "", "/" + text, null, null)
              : new URI(
                  "file", text.substring(2, serverEnd), text.substring(serverEnd), null, null))
          .toString();
    } catch (URISyntaxException e) {
      throw new IllegalArgumentException("path has no URI: " + path, e);
    }
  }
}
