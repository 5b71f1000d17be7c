package hometree.relay;

import hometree.model.DeviceId;
import hometree.transport.tls.DeviceKey;
import java.io.IOException;
import java.security.SecureRandom;
import java.security.cert.CertificateEncodingException;
import java.util.Vector;
import java.util.function.Consumer;
import org.bouncycastle.crypto.params.AsymmetricKeyParameter;
import org.bouncycastle.crypto.util.PrivateKeyFactory;
import org.bouncycastle.tls.AbstractTlsServer;
import org.bouncycastle.tls.AlertDescription;
import org.bouncycastle.tls.Certificate;
import org.bouncycastle.tls.CertificateEntry;
import org.bouncycastle.tls.CertificateRequest;
import org.bouncycastle.tls.CipherSuite;
import org.bouncycastle.tls.NamedGroup;
import org.bouncycastle.tls.ProtocolVersion;
import org.bouncycastle.tls.SignatureAndHashAlgorithm;
import org.bouncycastle.tls.TlsCredentials;
import org.bouncycastle.tls.TlsFatalAlert;
import org.bouncycastle.tls.TlsServerProtocol;
import org.bouncycastle.tls.TlsUtils;
import org.bouncycastle.tls.crypto.TlsCertificate;
import org.bouncycastle.tls.crypto.TlsCryptoParameters;
import org.bouncycastle.tls.crypto.impl.bc.BcDefaultTlsCredentialedSigner;
import org.bouncycastle.tls.crypto.impl.bc.BcTlsCertificate;
import org.bouncycastle.tls.crypto.impl.bc.BcTlsCrypto;
import org.bouncycastle.tls.crypto.impl.bc.BcTlsRawKeyCertificate;

/**
 * The relay's side of mutual TLS 1.3, on Bouncy Castle, whose handshakes and idle sessions cost
 * less than the JDK's. See {@code journal/relay.md}. Thread-safe.
 */
final class RelayTls {
  /** A device's largest message, its certificate, has about 300 bytes. */
  static final int MAX_HANDSHAKE_MESSAGE_BYTES = 4096;

  private final BcTlsCrypto crypto = new KeyOnlyCrypto();
  private final AsymmetricKeyParameter privateKey;
  private final Certificate certificate;

  RelayTls(DeviceKey key) {
    try {
      privateKey = PrivateKeyFactory.createKey(key.getPrivateKey().getEncoded());
      CertificateEntry entry =
          new CertificateEntry(
              new BcTlsCertificate(crypto, key.getCertificate().getEncoded()), null);
      certificate = new Certificate(TlsUtils.EMPTY_BYTES, new CertificateEntry[] {entry});
    } catch (IOException | CertificateEncodingException e) {
      throw new IllegalStateException("cannot convert the relay's key", e);
    }
  }

  /**
   * Returns a non-blocking session that awaits a client's hello.
   *
   * @param deviceListener gets the client's ID once it has proved its key, before any data
   */
  TlsServerProtocol startSession(Consumer<DeviceId> deviceListener) throws IOException {
    TlsServerProtocol session = new CompactSession();
    session.accept(new Server(deviceListener));
    return session;
  }

  /** Keeps only the public key of a client's certificate, whose parsed form takes 2.6 KB. */
  private static final class KeyOnlyCrypto extends BcTlsCrypto {
    KeyOnlyCrypto() {
      super(new SecureRandom());
    }

    @Override
    public TlsCertificate createCertificate(short type, byte[] encoding) throws IOException {
      return new BcTlsRawKeyCertificate(
          this, BcTlsCertificate.parseCertificate(encoding).getSubjectPublicKeyInfo());
    }
  }

  private static final class CompactSession extends TlsServerProtocol {
    @Override
    protected void cleanupHandshake() {
      super.cleanupHandshake();
      outputBuffer.getBuffer().shrink();
    }
  }

  private final class Server extends AbstractTlsServer {
    private final Consumer<DeviceId> deviceListener;

    Server(Consumer<DeviceId> deviceListener) {
      super(crypto);
      this.deviceListener = deviceListener;
    }

    @Override
    protected ProtocolVersion[] getSupportedVersions() {
      return ProtocolVersion.TLSv13.only();
    }

    /** In plain Java, AES is not constant-time, and its GCM tables take 8 KB for each session. */
    @Override
    protected int[] getSupportedCipherSuites() {
      return new int[] {CipherSuite.TLS_CHACHA20_POLY1305_SHA256};
    }

    @Override
    public int[] getSupportedGroups() {
      return new int[] {NamedGroup.x25519};
    }

    @Override
    public int getMaxHandshakeMessageSize() {
      return MAX_HANDSHAKE_MESSAGE_BYTES;
    }

    @Override
    public boolean shouldCheckSigAlgOfPeerCerts() {
      return false;
    }

    @Override
    public TlsCredentials getCredentials() {
      return new BcDefaultTlsCredentialedSigner(
          new TlsCryptoParameters(context),
          crypto,
          privateKey,
          certificate,
          SignatureAndHashAlgorithm.ed25519);
    }

    @Override
    public CertificateRequest getCertificateRequest() throws IOException {
      Vector<?> algorithms = TlsUtils.vectorOfOne(SignatureAndHashAlgorithm.ed25519);
      return new CertificateRequest(TlsUtils.EMPTY_BYTES, algorithms, null, null);
    }

    @Override
    public void notifyClientCertificate(Certificate clientCertificate) throws IOException {
      if (clientCertificate.isEmpty()) {
        throw new TlsFatalAlert(AlertDescription.certificate_required);
      }
    }

    @Override
    public void notifyHandshakeComplete() throws IOException {
      Certificate chain = context.getSecurityParametersConnection().getPeerCertificate();
      deviceListener.accept(DeviceId.fromPublicKey(chain.getCertificateAt(0).getEncoded()));
      clientExtensions.clear();
    }
  }
}
