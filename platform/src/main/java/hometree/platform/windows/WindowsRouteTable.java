package hometree.platform.windows;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Comparator;
import java.util.Optional;
import java.util.stream.IntStream;

/** Reads the IPv4 routing table: a count, and a MIB_IPFORWARDROW for each route. */
final class WindowsRouteTable {
  private static final int TABLE_BYTES = 1 << 20;
  private static final int ROW_BYTES = 56;
  private static final int MASK_OFFSET = 4;
  private static final int NEXT_HOP_OFFSET = 12;
  private static final int TYPE_OFFSET = 20;
  private static final int METRIC_OFFSET = 36;

  /** The next hop is a router, and not the destination itself. */
  private static final int TYPE_INDIRECT = 4;

  private WindowsRouteTable() {}

  static Optional<InetAddress> findDefaultGateway() throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment table = arena.allocate(TABLE_BYTES, Integer.BYTES);
      long sizeAddress = arena.allocateFrom(JAVA_INT, TABLE_BYTES).address();
      int status = (int) Win32.GetIpForwardTable.invoke(table.address(), sizeAddress, 0).value();
      if (status != 0) {
        throw new IOException("cannot read the routing table (Windows error " + status + ")");
      }
      return parseDefaultGateway(table.asByteBuffer().order(ByteOrder.LITTLE_ENDIAN));
    }
  }

  static Optional<InetAddress> parseDefaultGateway(ByteBuffer table) {
    return IntStream.range(0, table.getInt(0))
        .mapToObj(index -> Integer.BYTES + index * ROW_BYTES)
        .filter(offset ->
            table.getInt(offset + MASK_OFFSET) == 0
                && table.getInt(offset + TYPE_OFFSET) == TYPE_INDIRECT)
        .min(Comparator.comparingInt(offset -> table.getInt(offset + METRIC_OFFSET)))
        .map(offset -> Integer.reverseBytes(table.getInt(offset + NEXT_HOP_OFFSET)))
        .map(value -> InetAddress.ofLiteral(Integer.toUnsignedString(value)));
  }
}
