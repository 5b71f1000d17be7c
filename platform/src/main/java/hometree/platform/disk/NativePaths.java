package hometree.platform.disk;

import hometree.scan.disk.FileName;
import hometree.scan.disk.FileUris;
import java.io.ByteArrayOutputStream;
import java.net.URI;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;

/** Converts between paths and raw names through URIs, since strings lose bytes in any locale. */
public final class NativePaths {
  private static final HexFormat PERCENT_ENCODING = HexFormat.of().withPrefix("%");

  private NativePaths() {}

  static Path resolve(Path directory, FileName name) {
    String text = name.toString();
    if (isAscii(text)) {
      return directory.resolve(text);
    }
    String parent = FileUris.encodePath(directory);
    String separator = parent.endsWith("/") ? "" : "/";
    return Path.of(URI.create(parent + separator + PERCENT_ENCODING.formatHex(name.bytes())));
  }

  public static Path resolve(Path directory, List<FileName> names) {
    Path path = directory;
    for (FileName name : names) {
      path = resolve(path, name);
    }
    return path;
  }

  public static FileName getName(Path path) {
    String text = String.valueOf(path.getFileName());
    if (isAscii(text)) {
      return FileName.of(text);
    }
    byte[] bytes = getBytes(path);
    int start = bytes.length;
    while (bytes[start - 1] != '/') {
      start--;
    }
    return new FileName(Arrays.copyOfRange(bytes, start, bytes.length));
  }

  /** Returns the absolute path as the operating system sees it, without a trailing separator. */
  public static byte[] getBytes(Path path) {
    String encoded = URI.create(FileUris.encodePath(path)).getRawPath();
    int end = encoded.length() - (encoded.length() > 1 && encoded.endsWith("/") ? 1 : 0);
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    int index = 0;
    while (index < end) {
      boolean isEscape = encoded.charAt(index) == '%';
      bytes.write(
          isEscape
              ? HexFormat.fromHexDigits(encoded, index + 1, index + 3)
              : encoded.charAt(index));
      index += isEscape ? 3 : 1;
    }
    return bytes.toByteArray();
  }

  private static boolean isAscii(String text) {
    return text.chars().allMatch(character -> character < 0x80);
  }
}
