package hometree.http;

import java.net.URLConnection;
import java.util.Locale;
import java.util.Map;
import org.eclipse.jetty.http.MimeTypes;

/** Chooses media types by file name extension. */
public final class MediaTypes {
  private static final String PLAIN_TEXT = "text/plain; charset=utf-8";

  /** Every library below lacks these, or gives them to another format. */
  private static final Map<String, String> EXTRA_TYPES =
      Map.of("mts", "video/mp2t", "m2ts", "video/mp2t", "webmanifest", "application/manifest+json");

  private MediaTypes() {}

  public static String getMediaType(String fileName) {
    int dotIndex = fileName.lastIndexOf('.');
    String extension =
        dotIndex < 0 ? "" : fileName.substring(dotIndex + 1).toLowerCase(Locale.ROOT);
    String type = extension.matches("[a-z0-9]+") ? findType(extension) : "application/octet-stream";
    return type.startsWith("text/") ? type + "; charset=utf-8" : type;
  }

  /** Tika's table is complete, but is slow to load and prefers unregistered names like x-flac. */
  private static String findType(String extension) {
    String name = "file." + extension;
    String type = EXTRA_TYPES.getOrDefault(extension, MimeTypes.DEFAULTS.getMimeByExtension(name));
    type = type == null ? URLConnection.guessContentTypeFromName(name) : type;
    return type == null ? findTikaType(name) : type;
  }

  @SuppressWarnings("deprecation") // Its replacement needs a stream or a parser configuration.
  private static String findTikaType(String name) {
    return org.apache.tika.mime.MimeTypes.getDefaultMimeTypes().getMimeType(name).getName();
  }

  /**
   * Returns the type of a user's file. Scripts and style sheets are plain text, because they share
   * the web page's origin and its content security policy would otherwise let it load them.
   */
  public static String getUserContentType(String fileName) {
    String type = getMediaType(fileName);
    boolean isActive =
        type.contains("javascript") || type.contains("ecmascript") || type.startsWith("text/css");
    return isActive ? PLAIN_TEXT : type;
  }
}
