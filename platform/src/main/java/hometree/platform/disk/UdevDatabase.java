package hometree.platform.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The UUIDs of file systems, which udev publishes for users who cannot read block devices. */
final class UdevDatabase {
  private static final Path DIRECTORY = Path.of("/run/udev/data");
  private static final Pattern UUID_LINE =
      Pattern.compile("(?m)^E:ID_FS_UUID=((?:\\p{XDigit}{2}-?){1,32})$");

  private UdevDatabase() {}

  /** Returns the serial of the file system on {@code blockDevice}, which is MAJOR:MINOR, or 0. */
  static long readSerial(String blockDevice) throws IOException {
    try {
      return parseSerial(Files.readString(DIRECTORY.resolve("b" + blockDevice), ISO_8859_1));
    } catch (NoSuchFileException e) {
      return 0;
    }
  }

  /** Folds the UUID in {@code entry} to 64 bits, as ext4 does for {@code f_fsid}. */
  static long parseSerial(String entry) {
    Matcher line = UUID_LINE.matcher(entry);
    byte[] uuid =
        line.find() ? HexFormat.of().parseHex(line.group(1).replace("-", "")) : new byte[0];
    long serial = 0;
    for (int index = 0; index < uuid.length; index++) {
      serial ^= Byte.toUnsignedLong(uuid[index]) << (index % Long.BYTES * Byte.SIZE);
    }
    return serial;
  }
}
