package hometree.platform.linux;

import static hometree.platform.disk.Syscall.O_CLOEXEC;
import static hometree.platform.disk.Syscall.closeDescriptor;

import hometree.platform.LocalAccount;
import hometree.platform.LocalAccount.Kind;
import hometree.platform.disk.NativeBuffer;
import hometree.platform.disk.Syscall;
import java.net.Inet4Address;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Finds the user ID of a TCP socket with one query of {@code sock_diag(7)}, without privilege. */
final class SocketOwners {
  private static final int AF_NETLINK = 16;
  private static final byte AF_INET = 2;
  private static final byte AF_INET6 = 10;
  private static final int SOCK_RAW = 3;
  private static final int NETLINK_SOCK_DIAG = 4;
  private static final short SOCK_DIAG_BY_FAMILY = 20;
  private static final short NLM_F_REQUEST = 1;
  private static final byte IPPROTO_TCP = 6;
  private static final int ALL_STATES = -1;
  private static final long NO_COOKIE = -1;
  private static final int EAFNOSUPPORT = 97;
  private static final int EPROTONOSUPPORT = 93;
  private static final int EACCES = 13;

  /**
   * Sizes and offsets of {@code nlmsghdr} with {@code inet_diag_req_v2} or {@code inet_diag_msg}.
   */
  private static final int REQUEST_BYTES = 72;

  private static final int REQUEST_SOURCE_OFFSET = 28;
  private static final int REQUEST_DESTINATION_OFFSET = 44;
  private static final int REQUEST_COOKIE_OFFSET = 64;
  private static final int REPLY_BYTES = 88;
  private static final int REPLY_TYPE_OFFSET = 4;
  private static final int REPLY_DESTINATION_PORT_OFFSET = 22;
  private static final int REPLY_UID_OFFSET = 80;
  private static final int REPLY_INODE_OFFSET = 84;

  /** The default {@code UID_MIN} of {@code login.defs(5)}. */
  private static final long FIRST_PERSONAL_UID = 1000;

  private static final long NOT_FOUND = -1;

  private SocketOwners() {}

  /** Returns null if the kernel or a sandbox does not even report the server's own socket. */
  static @Nullable LocalAccount findClientAccount(
      InetSocketAddress server, InetSocketAddress client) {
    long socket = Syscall.SOCKET.invoke(AF_NETLINK, SOCK_RAW | O_CLOEXEC, NETLINK_SOCK_DIAG, 0, 0);
    if (socket < 0) {
      // A client can cause a shortage of descriptors.
      boolean isUnsupported =
          socket == -EAFNOSUPPORT
              || socket == -EPROTONOSUPPORT
              || socket == -EACCES
              || socket == -Syscall.EPERM;
      return isUnsupported ? null : LocalAccount.UNKNOWN;
    }
    try {
      long clientUid = queryUid(socket, client, server);
      // The listener's socket outlasts a connection that the client resets.
      long serverUid = queryUid(socket, server, new InetSocketAddress(server.getAddress(), 0));
      if (serverUid == NOT_FOUND) {
        return null;
      }
      if (clientUid == NOT_FOUND) {
        return LocalAccount.UNKNOWN;
      }
      if (clientUid == serverUid || clientUid == 0) {
        return new LocalAccount(clientUid, Kind.OWN);
      }
      return new LocalAccount(
          clientUid, clientUid < FIRST_PERSONAL_UID ? Kind.SERVICE : Kind.OTHER);
    } finally {
      closeDescriptor(socket);
    }
  }

  /** A socket that no process holds has the inode 0, and reports the user ID 0. */
  private static long queryUid(long socket, InetSocketAddress local, InetSocketAddress remote) {
    try (NativeBuffer request = NativeBuffer.allocate(REQUEST_BYTES);
        NativeBuffer reply = NativeBuffer.allocate(REPLY_BYTES)) {
      request
          .bytes()
          .putInt(REQUEST_BYTES)
          .putShort(SOCK_DIAG_BY_FAMILY)
          .putShort(NLM_F_REQUEST)
          .putLong(0)
          .put(local.getAddress() instanceof Inet4Address ? AF_INET : AF_INET6)
          .put(IPPROTO_TCP)
          .putShort((short) 0)
          .putInt(ALL_STATES)
          .putShort(toNetworkOrder(local))
          .putShort(toNetworkOrder(remote))
          .put(REQUEST_SOURCE_OFFSET, local.getAddress().getAddress())
          .put(REQUEST_DESTINATION_OFFSET, remote.getAddress().getAddress())
          .putLong(REQUEST_COOKIE_OFFSET, NO_COOKIE);
      ByteBuffer message = reply.bytes();
      boolean isFound =
          Syscall.WRITE.invoke(socket, request.address(), REQUEST_BYTES, 0, 0) == REQUEST_BYTES
              && Syscall.READ.invoke(socket, reply.address(), REPLY_BYTES, 0, 0) == REPLY_BYTES
              && message.getShort(REPLY_TYPE_OFFSET) == SOCK_DIAG_BY_FAMILY
              && message.getShort(REPLY_DESTINATION_PORT_OFFSET) == toNetworkOrder(remote)
              && message.getInt(REPLY_INODE_OFFSET) != 0;
      return isFound ? Integer.toUnsignedLong(message.getInt(REPLY_UID_OFFSET)) : NOT_FOUND;
    }
  }

  /** Both supported processors are little-endian. */
  private static short toNetworkOrder(InetSocketAddress address) {
    return Short.reverseBytes((short) address.getPort());
  }
}
