package hometree.platform.macos;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import hometree.platform.LocalAccount;
import hometree.platform.LocalAccount.Kind;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/** Finds the user ID of a TCP socket in the table that netstat(1) reads, without privilege. */
final class MacOsSocketOwners {
  private static final String TABLE_NAME = "net.inet.tcp.pcblist_n";
  private static final long FIRST_PERSONAL_UID = 500;
  private static final long NOT_FOUND = -1;

  /** Each socket has an {@code xinpcb_n}, then an {@code xsocket_n} and other structures. */
  private static final int KIND_INPCB = 0x10;

  private static final int KIND_SOCKET = 0x1;
  private static final int REMOTE_PORT_OFFSET = 16;
  private static final int LOCAL_PORT_OFFSET = 18;
  private static final int LOCAL_ADDRESS_END = 80;
  private static final int REMOTE_ADDRESS_END = 64;
  private static final int UID_OFFSET = 64;

  private MacOsSocketOwners() {}

  static @Nullable LocalAccount findClientAccount(
      InetSocketAddress server, InetSocketAddress client) {
    try (Arena arena = Arena.ofConfined()) {
      long name = arena.allocateFrom(TABLE_NAME).address();
      MemorySegment length = arena.allocate(JAVA_LONG);
      Libc.sysctlbyname.invoke(TABLE_NAME, name, 0, length.address());
      // Sockets are opened between the two calls.
      MemorySegment table = arena.allocate(2 * length.get(JAVA_LONG, 0), Long.BYTES);
      length.set(JAVA_LONG, 0, table.byteSize());
      Libc.sysctlbyname.invoke(TABLE_NAME, name, table.address(), length.address());
      return findClientAccount(
          table.asSlice(0, length.get(JAVA_LONG, 0)).asByteBuffer(),
          Integer.toUnsignedLong(Libc.geteuid.invokeOnce()),
          server,
          client);
    } catch (IOException e) {
      // A client can cause a shortage of memory.
      return LocalAccount.UNKNOWN;
    }
  }

  /** Returns null if {@code table} does not even attribute the listener to {@code ownUid}. */
  static @Nullable LocalAccount findClientAccount(
      ByteBuffer table, long ownUid, InetSocketAddress server, InetSocketAddress client) {
    table.order(ByteOrder.LITTLE_ENDIAN);
    long clientUid = findUid(table, client, server);
    if (findUid(table, server, null) != ownUid) {
      return null;
    }
    if (clientUid == NOT_FOUND) {
      return LocalAccount.UNKNOWN;
    }
    if (clientUid == ownUid || clientUid == 0) {
      return new LocalAccount(clientUid, Kind.OWN);
    }
    return new LocalAccount(clientUid, clientUid < FIRST_PERSONAL_UID ? Kind.SERVICE : Kind.OTHER);
  }

  /** A {@code remote} of null selects the listener. */
  private static long findUid(
      ByteBuffer table, InetSocketAddress local, @Nullable InetSocketAddress remote) {
    boolean isMatch = false;
    // The header begins with its length too, and its second field is no kind.
    for (int offset = 0; offset + Long.BYTES <= table.limit(); ) {
      int length = table.getInt(offset);
      int kind = offset == 0 ? 0 : table.getInt(offset + Integer.BYTES);
      if (length < Long.BYTES || length > table.limit() - offset) {
        break;
      }
      ByteBuffer structure = table.slice(offset, length);
      if (kind == KIND_INPCB && length >= LOCAL_ADDRESS_END) {
        isMatch =
            hasEndpoint(structure, LOCAL_PORT_OFFSET, LOCAL_ADDRESS_END, local)
                && (remote == null
                    ? structure.getShort(REMOTE_PORT_OFFSET) == 0
                    : hasEndpoint(structure, REMOTE_PORT_OFFSET, REMOTE_ADDRESS_END, remote));
      } else if (kind == KIND_SOCKET && isMatch && length >= UID_OFFSET + Integer.BYTES) {
        return Integer.toUnsignedLong(table.getInt(offset + UID_OFFSET));
      }
      offset += Math.ceilDiv(length, Long.BYTES) * Long.BYTES;
    }
    return NOT_FOUND;
  }

  /** An IPv4 address is the end of its 16 bytes. */
  private static boolean hasEndpoint(
      ByteBuffer inpcb, int portOffset, int addressEnd, InetSocketAddress endpoint) {
    byte[] address = endpoint.getAddress().getAddress();
    return inpcb.getShort(portOffset) == (short) endpoint.getPort()
        && inpcb
            .slice(addressEnd - address.length, address.length)
            .equals(ByteBuffer.wrap(address));
  }
}
