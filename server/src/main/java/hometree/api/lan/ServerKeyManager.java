package hometree.api.lan;

import static java.nio.charset.StandardCharsets.US_ASCII;

import hometree.http.HttpListener;
import java.io.IOException;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.ExtendedSSLSession;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedKeyManager;
import org.jspecify.annotations.Nullable;

/**
 * Gives each handshake a certificate for the current hosts, authority and date. For a host that
 * other members have cross-signed, it names only that host, as their name constraints require. Its
 * key is never stored. Thread-safe.
 */
final class ServerKeyManager extends X509ExtendedKeyManager {
  private record Inputs(X509Certificate issuer, List<String> hosts, Instant day) {}

  private final Supplier<CertificateAuthority> getAuthority;
  private final Supplier<List<String>> listHosts;
  private final Function<String, List<X509Certificate>> listCrossCertificates;
  private final InstantSource clock;
  private final KeyPair keys = CertificateAuthority.generateKeyPair();
  private final Map<Inputs, X509Certificate> certificates = new HashMap<>();

  ServerKeyManager(
      Supplier<CertificateAuthority> getAuthority,
      Supplier<List<String>> listHosts,
      Function<String, List<X509Certificate>> listCrossCertificates,
      InstantSource clock)
      throws GeneralSecurityException {
    this.getAuthority = getAuthority;
    this.listHosts = listHosts;
    this.listCrossCertificates = listCrossCertificates;
    this.clock = clock;
  }

  SSLContext createContext() throws GeneralSecurityException {
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(new KeyManager[] {this}, null, null);
    return context;
  }

  /** The alias is the host that the client has asked for. */
  @Override
  public synchronized X509Certificate[] getCertificateChain(String alias) {
    CertificateAuthority authority = getAuthority.get();
    List<String> hosts = Stream.concat(listHosts.get().stream(), Stream.of("localhost")).toList();
    List<X509Certificate> crossCertificates =
        hosts.contains(alias) ? listCrossCertificates.apply(alias) : List.of();
    Inputs inputs =
        new Inputs(
            authority.certificate(),
            crossCertificates.isEmpty() ? hosts : List.of(alias),
            clock.instant().truncatedTo(ChronoUnit.DAYS));
    certificates.keySet().removeIf(other -> !other.day().equals(inputs.day()));
    X509Certificate certificate =
        certificates.computeIfAbsent(inputs, _ -> issueCertificate(authority, inputs.hosts()));
    return Stream.concat(
            Stream.of(certificate),
            crossCertificates.isEmpty() ? Stream.of(inputs.issuer()) : crossCertificates.stream())
        .toArray(X509Certificate[]::new);
  }

  private X509Certificate issueCertificate(CertificateAuthority authority, List<String> hosts) {
    try {
      return authority.issueCertificate(keys.getPublic(), hosts);
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalStateException("cannot issue a certificate for " + hosts, e);
    }
  }

  @Override
  public PrivateKey getPrivateKey(String alias) {
    return keys.getPrivate();
  }

  @Override
  public @Nullable String chooseEngineServerAlias(
      String keyType, Principal[] issuers, SSLEngine engine) {
    return keyType.equals(keys.getPublic().getAlgorithm()) ? findRequestedHost(engine) : null;
  }

  /** A client sends no server name for an IP address. */
  private static String findRequestedHost(SSLEngine engine) {
    return ((ExtendedSSLSession) engine.getHandshakeSession())
        .getRequestedServerNames().stream()
            .map(name -> new String(name.getEncoded(), US_ASCII).toLowerCase(Locale.ROOT))
            .findFirst()
            .orElseGet(() -> HttpListener.getLocalHost(engine));
  }

  // Jetty uses only an engine in server mode, which calls none of the following.

  @Override
  public @Nullable String chooseServerAlias(String keyType, Principal[] issuers, Socket socket) {
    return null;
  }

  @Override
  public @Nullable String chooseClientAlias(String[] keyTypes, Principal[] issuers, Socket socket) {
    return null;
  }

  @Override
  public String[] getServerAliases(String keyType, Principal[] issuers) {
    return new String[0];
  }

  @Override
  public String[] getClientAliases(String keyType, Principal[] issuers) {
    return new String[0];
  }
}
