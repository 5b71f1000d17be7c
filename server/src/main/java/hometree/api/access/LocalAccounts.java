package hometree.api.access;

import hometree.http.Route;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.platform.LocalAccount;
import hometree.platform.Platform;
import hometree.store.KeyValueStore;
import hometree.store.LocalKey;
import java.net.InetSocketAddress;
import java.util.Optional;
import org.eclipse.jetty.server.ConnectionMetaData;
import org.jspecify.annotations.Nullable;

/**
 * Makes a browser's cookie and the WebDAV password useless to another account of this machine,
 * which can collect both by binding the port of a stopped device. An account is admitted once it
 * redeems a sign-in link, which cannot leak that way. Thread-safe.
 */
public final class LocalAccounts {
  private static final String ATTRIBUTE = LocalAccounts.class.getName();

  private final KeyValueStore store;

  public LocalAccounts(KeyValueStore store) {
    this.store = store;
  }

  /** Admits the account of {@code connection}, if that arrived on the loopback listener. */
  public void admitAccount(ConnectionMetaData connection) {
    LocalAccount account = findAccount(connection);
    if (account != null
        && account.kind() != LocalAccount.Kind.OWN
        && !account.equals(LocalAccount.UNKNOWN)) {
      store.putDurably(createKey(account), new byte[0]);
    }
  }

  /** Throws {@code forbidden} unless the account of {@code connection} may use {@code role}. */
  void requireAdmitted(ConnectionMetaData connection, Route.Role role) {
    LocalAccount account = findAccount(connection);
    if (account != null
        && account.kind() != LocalAccount.Kind.OWN
        && !(account.kind() == LocalAccount.Kind.SERVICE && role == Route.Role.READER)
        && store.get(createKey(account)) == null) {
      throw new HometreeException(
          ErrorCode.FORBIDDEN,
          "the connection belongs to another account of this computer (user ID %d): open a link from \"hometree open --no-browser\" there once, or use \"hometree lan pair\""
              .formatted(account.id()));
    }
  }

  /**
   * Throws {@code forbidden} unless {@code connection} is of this process's account, as far as is
   * known.
   */
  public static void requireOwnAccount(ConnectionMetaData connection) {
    LocalAccount account = findAccount(connection);
    if (connection.isSecure() || (account != null && account.kind() != LocalAccount.Kind.OWN)) {
      throw new HometreeException(
          ErrorCode.FORBIDDEN, "only the account that runs hometree on this computer can do this");
    }
  }

  private static @Nullable LocalAccount findAccount(ConnectionMetaData connection) {
    if (connection.getAttribute(ATTRIBUTE) instanceof Optional<?> known) {
      return (LocalAccount) known.orElse(null);
    }
    LocalAccount account =
        connection.isSecure()
            ? null
            : Platform.detectPlatform()
                .findClientAccount(
                    (InetSocketAddress) connection.getLocalSocketAddress(),
                    (InetSocketAddress) connection.getRemoteSocketAddress());
    connection.setAttribute(ATTRIBUTE, Optional.ofNullable(account));
    return account;
  }

  private static byte[] createKey(LocalAccount account) {
    return LocalKey.LOCAL_ACCOUNT.startKey().writeLong(account.id()).toByteArray();
  }
}
