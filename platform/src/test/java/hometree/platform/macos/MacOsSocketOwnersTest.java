package hometree.platform.macos;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.platform.LocalAccount;
import hometree.platform.LocalAccount.Kind;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The tables follow Darwin's {@code in_pcb.h} and {@code socketvar.h}, packed to 4 bytes. */
class MacOsSocketOwnersTest {
  private static final int OWN_UID = 501;
  private static final int SERVER_PORT = 7300;
  private static final int CLIENT_PORT = 50_000;
  private static final InetAddress LOOPBACK = InetAddress.ofLiteral("127.0.0.1");

  @ParameterizedTest
  @CsvSource({"501, OWN", "0, OWN", "70, SERVICE", "502, OTHER"})
  void clientIsClassifiedByTheOwnerOfItsEnd(int clientUid, Kind expectedKind) {
    assertThat(findAccount(createTable(OWN_UID, clientUid), CLIENT_PORT))
        .isEqualTo(new LocalAccount(clientUid, expectedKind));
  }

  @Test
  void closedClientIsUnknown() {
    assertThat(findAccount(createTable(OWN_UID, OWN_UID), CLIENT_PORT + 1))
        .isEqualTo(LocalAccount.UNKNOWN);
  }

  @Test
  void tableThatMisattributesTheListenerIsNotUsed() {
    assertThat(findAccount(createTable(0, 502), CLIENT_PORT)).isNull();
  }

  @Test
  void damagedOrTruncatedTableNeverMakesAnotherUserTheOwner() {
    Random random = new Random(1);
    for (int round = 0; round < 10_000; round++) {
      ByteBuffer table = createTable(OWN_UID, 0x7f7f7f7f);
      table.put(random.nextInt(table.limit()), (byte) random.nextInt(2, 256));
      table.limit(random.nextBoolean() ? table.limit() : random.nextInt(table.limit()));
      LocalAccount account = findAccount(table, CLIENT_PORT);
      assertThat(account == null || account.kind() == Kind.OTHER).as("round %d", round).isTrue();
    }
  }

  private static @Nullable LocalAccount findAccount(ByteBuffer table, int clientPort) {
    return MacOsSocketOwners.findClientAccount(
        table,
        OWN_UID,
        new InetSocketAddress(LOOPBACK, SERVER_PORT),
        new InetSocketAddress(LOOPBACK, clientPort));
  }

  private static ByteBuffer createTable(int serverUid, int clientUid) {
    ByteBuffer table = ByteBuffer.allocate(1024).order(ByteOrder.LITTLE_ENDIAN);
    table.putInt(24).putInt(3).putLong(0).putLong(0);
    putSocket(table, SERVER_PORT, CLIENT_PORT, serverUid);
    putSocket(table, SERVER_PORT, 0, serverUid);
    putSocket(table, CLIENT_PORT, SERVER_PORT, clientUid);
    return table.putInt(24).putInt(3).putLong(0).putLong(0).flip();
  }

  private static void putSocket(ByteBuffer table, int localPort, int remotePort, int uid) {
    // xi_len, xi_kind, xi_inpp, inp_fport and inp_lport.
    table.putInt(104).putInt(0x10).putLong(0);
    table.putShort(Short.reverseBytes((short) remotePort));
    table.putShort(Short.reverseBytes((short) localPort));
    // inp_ppcb, inp_gencnt, inp_flags, inp_flow, and inp_vflag to inp_ip_p with padding.
    table.putLong(0).putLong(0).putInt(0).putInt(0).putInt(1);
    table.put(new byte[12]).put(remotePort == 0 ? new byte[4] : LOOPBACK.getAddress());
    table.put(new byte[12]).put(LOOPBACK.getAddress()).put(new byte[24]);
    // xso_len, xso_kind, xso_so, so_type, so_options, so_linger with so_state, and so_pcb.
    table.putInt(76).putInt(0x1).putLong(0).putInt(1).putInt(0).putInt(0).putLong(0);
    // xso_protocol, xso_family, so_qlen to so_error with padding, so_pgid and so_oobmark.
    table.putInt(6).putInt(2).put(new byte[12]).putInt(0).putInt(0);
    // so_uid, so_last_pid, so_e_pid, and padding to 8 bytes.
    table.putInt(uid).putInt(0).putInt(0).putInt(0);
  }
}
