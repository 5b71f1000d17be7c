package hometree.platform.windows;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import hometree.platform.LocalAccount;
import hometree.platform.LocalAccount.Kind;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.net.Inet4Address;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Finds the account of the process that has a TCP socket. Windows hides the account of another
 * user's process, so that is {@link LocalAccount#UNKNOWN}.
 */
final class WindowsSocketOwners {
  /** The offsets in MIB_TCPROW_OWNER_PID or MIB_TCP6ROW_OWNER_PID, which end in the process ID. */
  private record RowLayout(
      int family, int size, int localAddress, int localPort, int remoteAddress, int remotePort) {}

  private static final RowLayout IPV4 = new RowLayout(2, 24, 4, 8, 12, 16);
  private static final RowLayout IPV6 = new RowLayout(23, 56, 0, 20, 24, 44);
  private static final int OWNER_PID_ALL = 5;
  private static final int ERROR_INSUFFICIENT_BUFFER = 122;
  private static final int QUERY_LIMITED_INFORMATION = 0x1000;
  private static final int TOKEN_QUERY = 0x8;
  private static final int SC_MANAGER_CONNECT = 0x1;
  private static final int SERVICE_QUERY_STATUS = 0x4;
  private static final int SERVICE_STATUS_BYTES = 36;
  private static final int SERVICE_PROCESS_OFFSET = 28;

  /** The service through which Explorer uses WebDAV. */
  private static final String WEBDAV_SERVICE = "WebClient";

  private WindowsSocketOwners() {}

  static LocalAccount findClientAccount(InetSocketAddress server, InetSocketAddress client) {
    try (Arena arena = Arena.ofConfined()) {
      int processId = findProcessId(arena, client, server);
      if (processId != 0 && isOfOwnUser(arena, processId)) {
        return new LocalAccount(0, Kind.OWN);
      }
      if (processId != 0 && processId == readServiceProcessId(arena)) {
        return new LocalAccount(1, Kind.SERVICE);
      }
      return LocalAccount.UNKNOWN;
    }
  }

  /** Returns 0 if no process has the socket. */
  private static int findProcessId(Arena arena, InetSocketAddress local, InetSocketAddress remote) {
    RowLayout layout = local.getAddress() instanceof Inet4Address ? IPV4 : IPV6;
    MemorySegment size = arena.allocateFrom(JAVA_INT, 16 << 10);
    MemorySegment buffer;
    int status;
    do {
      buffer = arena.allocate(size.get(JAVA_INT, 0), Integer.BYTES);
      status =
          (int)
              Win32.GetExtendedTcpTable.invoke(
                      buffer.address(), size.address(), 0, layout.family(), OWNER_PID_ALL)
                  .value();
    } while (status == ERROR_INSUFFICIENT_BUFFER);
    ByteBuffer table = buffer.asByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
    for (int index = 0; status == 0 && index < table.getInt(0); index++) {
      int offset = Integer.BYTES + index * layout.size();
      ByteBuffer row = table.slice(offset, layout.size());
      if (hasEndpoint(row, layout.localAddress(), layout.localPort(), local)
          && hasEndpoint(row, layout.remoteAddress(), layout.remotePort(), remote)) {
        return table.getInt(offset + layout.size() - Integer.BYTES);
      }
    }
    return 0;
  }

  private static boolean hasEndpoint(
      ByteBuffer row, int addressOffset, int portOffset, InetSocketAddress endpoint) {
    byte[] address = endpoint.getAddress().getAddress();
    return row.getShort(portOffset) == (short) endpoint.getPort()
        && row.slice(addressOffset, address.length).equals(ByteBuffer.wrap(address));
  }

  private static boolean isOfOwnUser(Arena arena, int processId) {
    MemorySegment output = arena.allocate(JAVA_LONG);
    try (Handle process =
        new Handle(
            Win32.OpenProcess.invoke(QUERY_LIMITED_INFORMATION, 0, processId)
                .requireHandle(processId))) {
      Win32.OpenProcessToken.invoke(process.value(), TOKEN_QUERY, output.address())
          .requireTrue(processId);
      try (Handle token = new Handle(output.get(JAVA_LONG, 0))) {
        return AccessControl.readUserSid(arena, token.value())
            .equals(AccessControl.readUserSid(arena, AccessControl.CURRENT_PROCESS_TOKEN));
      }
    } catch (IOException denied) {
      return false;
    }
  }

  /** Returns 0 if {@link #WEBDAV_SERVICE} does not run. A call with a null handle only fails. */
  private static int readServiceProcessId(Arena arena) {
    long manager = Win32.OpenSCManagerW.invoke(0, 0, SC_MANAGER_CONNECT).value();
    long service =
        Win32.OpenServiceW.invoke(
                manager, Win32.allocateString(arena, WEBDAV_SERVICE), SERVICE_QUERY_STATUS)
            .value();
    MemorySegment status = arena.allocate(SERVICE_STATUS_BYTES, Integer.BYTES);
    if (service != 0) {
      Win32.QueryServiceStatusEx.invoke(
          service, 0, status.address(), SERVICE_STATUS_BYTES, arena.allocate(JAVA_INT).address());
      Win32.CloseServiceHandle.invoke(service);
    }
    Win32.CloseServiceHandle.invoke(manager);
    return status.get(JAVA_INT, SERVICE_PROCESS_OFFSET);
  }
}
