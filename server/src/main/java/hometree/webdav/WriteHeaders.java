package hometree.webdav;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import java.math.BigDecimal;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses the headers of WebDAV writes, as clients really send them. */
final class WriteHeaders {
  private static final Pattern SECONDS = Pattern.compile("[0-9]{1,10}([.,][0-9]{0,30})?");
  private static final Pattern DESTINATION =
      Pattern.compile(
          "(?s)(?:(?i:https?)://[^/]*)?(?:/b/[^/]+)?(" + WebDavEndpoints.PREFIX + "/.*)");

  private WriteHeaders() {}

  /** Returns {@code X-OC-Mtime} in milliseconds, or null if it is absent, invalid or zero. */
  static @Nullable Long parseMtime(@Nullable String header) {
    if (header == null || !SECONDS.matcher(header.strip()).matches()) {
      return null;
    }
    long millis = new BigDecimal(header.strip().replace(',', '.')).movePointRight(3).longValue();
    return millis == 0 ? null : millis;
  }

  /** Returns the names in {@code Destination}. Its host is ignored, since a proxy may change it. */
  static List<String> parseDestination(@Nullable String header) {
    Matcher match = DESTINATION.matcher(decodeUtf8(String.valueOf(header)));
    List<String> names =
        match.matches() ? WebDavEndpoints.decodeSegments(match.group(1)) : List.of();
    if (names.isEmpty()
        || names.stream().anyMatch(name -> name.contains("/") || name.equals("."))) {
      throw new HometreeException(
          ErrorCode.INVALID_REQUEST,
          "Destination is \"%s\"; expected the address of an entry below /dav/".formatted(header));
    }
    return names;
  }

  /** Jetty reads a header as ISO 8859-1, but clients that omit percent-encoding send UTF-8. */
  private static String decodeUtf8(String header) {
    try {
      return UTF_8
          .newDecoder()
          .decode(ISO_8859_1.newEncoder().encode(CharBuffer.wrap(header)))
          .toString();
    } catch (CharacterCodingException e) {
      return header;
    }
  }
}
