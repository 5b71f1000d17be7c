package hometree.platform.linux;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Optional;

/** Reads the main IPv4 routing table, whose addresses are hexadecimal in the host's byte order. */
final class LinuxRouteTable {
  private static final String ZERO_ADDRESS = "00000000";
  private static final int GATEWAY_COLUMN = 2;
  private static final int METRIC_COLUMN = 6;
  private static final int MASK_COLUMN = 7;

  private LinuxRouteTable() {}

  static Optional<InetAddress> findDefaultGateway() throws IOException {
    String table = Files.readString(Path.of("/proc/net/route"), ISO_8859_1);
    return parseDefaultGateway(table, ByteOrder.nativeOrder());
  }

  static Optional<InetAddress> parseDefaultGateway(String table, ByteOrder byteOrder) {
    return table
        .lines()
        .skip(1)
        .map(line -> line.split("\\s+", -1))
        .filter(row ->
            row[MASK_COLUMN].equals(ZERO_ADDRESS) && !row[GATEWAY_COLUMN].equals(ZERO_ADDRESS))
        .min(
            Comparator.comparingLong(
                row -> Integer.toUnsignedLong((int) Long.parseLong(row[METRIC_COLUMN]))))
        .map(row -> Integer.parseUnsignedInt(row[GATEWAY_COLUMN], 16))
        .map(value -> byteOrder.equals(ByteOrder.BIG_ENDIAN) ? value : Integer.reverseBytes(value))
        .map(value -> InetAddress.ofLiteral(Integer.toUnsignedString(value)));
  }
}
