package hometree.platform.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;

/** The serial number that formatting gives a FAT or exFAT disk, and that no copy of files keeps. */
final class FatSerials {
  private static final int BOOT_SECTOR_BYTES = 512;

  /** A format's name is at {@code nameOffset} of the boot sector. */
  private record Layout(int nameOffset, int serialOffset) {}

  private static final Map<String, Layout> LAYOUTS_BY_NAME =
      Map.of("EXFAT", new Layout(3, 100), "FAT32", new Layout(82, 67), "FAT1", new Layout(54, 39));

  private FatSerials() {}

  /** Returns the serial on Linux's {@code blockDevice}, which is MAJOR:MINOR, or 0. */
  static int readSerial(String blockDevice) throws IOException {
    long published = UdevDatabase.readSerial(blockDevice);
    if (published != 0) {
      // Every other format has a longer UUID.
      return published >>> Integer.SIZE == 0 ? Integer.reverseBytes((int) published) : 0;
    }
    // A container or a NAS may have no udev, and permission to read the block device.
    Path link = Path.of("/sys/dev/block", blockDevice);
    Path device =
        Files.isSymbolicLink(link)
            ? Path.of("/dev").resolve(Files.readSymbolicLink(link).getFileName())
            : null;
    if (device == null || !Files.isReadable(device)) {
      return 0;
    }
    try (InputStream input = Files.newInputStream(device)) {
      return parseSerial(input.readNBytes(BOOT_SECTOR_BYTES));
    } catch (IOException forbiddenByTheContainer) {
      return 0;
    }
  }

  /** Returns the serial in {@code bootSector}, or 0 for another format. */
  static int parseSerial(byte[] bootSector) {
    byte[] sector = Arrays.copyOf(bootSector, BOOT_SECTOR_BYTES);
    String text = new String(sector, ISO_8859_1);
    return LAYOUTS_BY_NAME.entrySet().stream()
        .filter(layout -> text.startsWith(layout.getKey(), layout.getValue().nameOffset()))
        .map(layout -> ByteBuffer.wrap(sector).getInt(layout.getValue().serialOffset()))
        .map(Integer::reverseBytes)
        .findAny()
        .orElse(0);
  }
}
