package hometree.transport.tls;

import hometree.model.DeviceId;
import hometree.transport.address.Address;
import hometree.transport.channel.Connection;
import hometree.transport.channel.MeteredSocket;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509ExtendedKeyManager;
import javax.net.ssl.X509ExtendedTrustManager;
import org.jspecify.annotations.Nullable;

/**
 * Mutual TLS 1.3 with one device's key. A handshake proves only that the other side holds the
 * private key of its certificate. The caller pins that key, through {@link Connection#getDevice},
 * before it sends or serves anything; a trust manager cannot, because resumed sessions bypass it.
 */
public final class Tls {
  private static final int WARM_UP_FLIGHT_COUNT = 12;
  private static final int SESSION_CACHE_SIZE = 256;

  /** Devices use the first, and a relay the second. */
  private static final List<String> CIPHER_SUITES =
      List.of("TLS_AES_128_GCM_SHA256", "TLS_CHACHA20_POLY1305_SHA256");

  private final DeviceKey key;
  private final SSLContext context;

  public Tls(DeviceKey key) {
    this.key = key;
    try {
      context = SSLContext.getInstance("TLSv1.3");
      context.init(
          new KeyManager[] {new SingleKeyManager(key)},
          new TrustManager[] {new DeferredTrustManager()},
          null);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
    context.getServerSessionContext().setSessionCacheSize(SESSION_CACHE_SIZE);
    context.getClientSessionContext().setSessionCacheSize(SESSION_CACHE_SIZE);
  }

  public DeviceKey getKey() {
    return key;
  }

  /** Runs one handshake in memory, so that the first real one finds its classes loaded. */
  public void warmUp() {
    SSLEngine client = createEngine(true);
    SSLEngine server = createEngine(false);
    int bufferBytes = 2 * client.getSession().getPacketBufferSize();
    ByteBuffer toServer = ByteBuffer.allocate(bufferBytes);
    ByteBuffer toClient = ByteBuffer.allocate(bufferBytes);
    ByteBuffer plaintext = ByteBuffer.allocate(bufferBytes);
    try {
      for (int i = 0; i < WARM_UP_FLIGHT_COUNT; i++) {
        advanceHandshake(client, toClient, toServer, plaintext);
        advanceHandshake(server, toServer, toClient, plaintext);
      }
    } catch (SSLException e) {
      throw new IllegalStateException("the device key cannot complete a TLS handshake", e);
    }
  }

  /** Runs the handshake over {@code socket}; a client names the address for session resumption. */
  public Connection performHandshake(MeteredSocket socket, @Nullable Address serverAddress)
      throws IOException {
    SSLSocket secured =
        (SSLSocket)
            (serverAddress == null
                ? context.getSocketFactory().createSocket(socket, null, true)
                : context
                    .getSocketFactory()
                    .createSocket(
                        socket, socket.getInetAddress().getHostAddress(), socket.getPort(), true));
    return startHandshake(socket, secured, serverAddress);
  }

  /**
   * Runs a client's handshake over a socket that a member or a relay forwards to {@code server}.
   */
  public Connection performForwardedHandshake(MeteredSocket socket, DeviceId server)
      throws IOException {
    Socket secured = context.getSocketFactory().createSocket(socket, server.toString(), 1, true);
    return startHandshake(socket, (SSLSocket) secured, null);
  }

  private static Connection startHandshake(
      MeteredSocket socket, SSLSocket secured, @Nullable Address serverAddress) throws IOException {
    secured.setSSLParameters(createParameters());
    secured.startHandshake();
    return new Connection(socket, secured, serverAddress);
  }

  private SSLEngine createEngine(boolean client) {
    SSLEngine engine = context.createSSLEngine();
    engine.setUseClientMode(client);
    engine.setSSLParameters(createParameters());
    return engine;
  }

  private static void advanceHandshake(
      SSLEngine engine, ByteBuffer input, ByteBuffer output, ByteBuffer plaintext)
      throws SSLException {
    engine.unwrap(input.flip(), plaintext.clear());
    input.compact();
    for (Runnable task; (task = engine.getDelegatedTask()) != null; ) {
      task.run();
    }
    engine.wrap(ByteBuffer.allocate(1), output);
  }

  /** One key exchange: every further key share costs a key generation per dial. */
  private static SSLParameters createParameters() {
    SSLParameters parameters =
        new SSLParameters(CIPHER_SUITES.toArray(String[]::new), new String[] {"TLSv1.3"});
    parameters.setNamedGroups(new String[] {"x25519"});
    parameters.setSignatureSchemes(new String[] {"ed25519"});
    parameters.setNeedClientAuth(true);
    return parameters;
  }

  private static final class SingleKeyManager extends X509ExtendedKeyManager {
    private static final String ALIAS = "device";

    private final DeviceKey key;

    SingleKeyManager(DeviceKey key) {
      this.key = key;
    }

    @Override
    public String[] getClientAliases(String keyType, Principal[] issuers) {
      return new String[] {ALIAS};
    }

    @Override
    public String[] getServerAliases(String keyType, Principal[] issuers) {
      return new String[] {ALIAS};
    }

    @Override
    public String chooseClientAlias(String[] keyTypes, Principal[] issuers, Socket socket) {
      return ALIAS;
    }

    @Override
    public String chooseServerAlias(String keyType, Principal[] issuers, Socket socket) {
      return ALIAS;
    }

    @Override
    public String chooseEngineClientAlias(String[] types, Principal[] issuers, SSLEngine engine) {
      return ALIAS;
    }

    @Override
    public String chooseEngineServerAlias(String type, Principal[] issuers, SSLEngine engine) {
      return ALIAS;
    }

    @Override
    public X509Certificate[] getCertificateChain(String alias) {
      return new X509Certificate[] {key.getCertificate()};
    }

    @Override
    public PrivateKey getPrivateKey(String alias) {
      return key.getPrivateKey();
    }
  }

  /** Accepts every certificate: its key is pinned after the handshake, as the class describes. */
  private static final class DeferredTrustManager extends X509ExtendedTrustManager {
    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType) {}

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket) {}

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine) {}

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType) {}

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket) {}

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine) {}

    @Override
    public X509Certificate[] getAcceptedIssuers() {
      return new X509Certificate[0];
    }
  }
}
