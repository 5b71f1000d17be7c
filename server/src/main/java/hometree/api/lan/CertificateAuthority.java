package hometree.api.lan;

import hometree.model.Sha256;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Date;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.ASN1OctetString;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.GeneralSubtree;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.asn1.x509.NameConstraintValidatorException;
import org.bouncycastle.asn1.x509.NameConstraints;
import org.bouncycastle.asn1.x509.PKIXNameConstraintValidator;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;
import org.jspecify.annotations.Nullable;

/**
 * A certificate authority whose name constraints permit only private names and addresses, so that
 * its key cannot impersonate a public site. It uses P-256, because browsers refuse Ed25519.
 *
 * @param text the certificate and the private key in Base64, separated by a space
 */
record CertificateAuthority(String text, X509Certificate certificate, PrivateKey key) {
  private static final List<String> PRIVATE_HOSTS =
      List.of(
          "local",
          "lan",
          "home",
          "home.arpa",
          "internal",
          "localhost",
          "10.0.0.0/8",
          "100.64.0.0/10",
          "127.0.0.0/8",
          "172.16.0.0/12",
          "192.168.0.0/16",
          "fc00::/7",
          "::1/128");

  /** An authority's validity is fixed, because the clock of its creator may be wrong. */
  private static final Instant AUTHORITY_START = Instant.parse("2020-01-01T00:00:00Z");

  private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(80 * 365);

  /** Apple's systems refuse a server certificate that is valid for more than 825 days. */
  private static final Duration SERVER_VALIDITY = Duration.ofDays(365);

  private static final Duration CLOCK_TOLERANCE = Duration.ofDays(2);

  /**
   * Creates an authority for the private hosts, {@code names}, and the subdomains of those with a
   * dot.
   */
  static CertificateAuthority generate(List<String> names)
      throws GeneralSecurityException, IOException {
    KeyPair keys = generateKeyPair();
    X500Principal subject =
        new X500Principal("CN=hometree household %08x".formatted(new SecureRandom().nextInt()));
    GeneralSubtree[] permitted =
        encodeSubtrees(
            Stream.concat(PRIVATE_HOSTS.stream(), names.stream())
                .distinct()
                .toArray(String[]::new));
    X509v3CertificateBuilder builder =
        startCertificate(subject, subject, keys.getPublic(), AUTHORITY_START, AUTHORITY_VALIDITY)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(1))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign))
            .addExtension(
                Extension.nameConstraints,
                true,
                new NameConstraints(permitted, encodeExcludedSubtrees(names)));
    Base64.Encoder encoder = Base64.getEncoder();
    return parse(
        encoder.encodeToString(signCertificate(builder, keys.getPrivate()).getEncoded())
            + " "
            + encoder.encodeToString(keys.getPrivate().getEncoded()));
  }

  /** A host name such as "cloud" would also permit the top-level domain. Returns null for none. */
  private static GeneralSubtree @Nullable [] encodeExcludedSubtrees(List<String> names) {
    GeneralSubtree[] excluded =
        names.stream()
            .filter(name -> name.matches("[^.:]+") && !PRIVATE_HOSTS.contains(name))
            .map(name -> "." + name)
            .filter(suffix ->
                Stream.concat(PRIVATE_HOSTS.stream(), names.stream())
                    .noneMatch(name -> name.endsWith(suffix)))
            .map(suffix -> new GeneralSubtree(encodeHost(suffix)))
            .toArray(GeneralSubtree[]::new);
    return excluded.length == 0 ? null : excluded;
  }

  static CertificateAuthority parse(String text) throws GeneralSecurityException {
    try {
      return new CertificateAuthority(
          text,
          parseCertificate(text.split(" ", 2)[0]).orElseThrow(CertificateException::new),
          KeyFactory.getInstance("EC")
              .generatePrivate(new PKCS8EncodedKeySpec(decodePart(text, 1))));
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      throw new GeneralSecurityException("the private key is missing or is not Base64", e);
    }
  }

  /** Returns nothing if {@code base64} is malformed. */
  static Optional<X509Certificate> parseCertificate(String base64) {
    try {
      return Optional.of(
          (X509Certificate)
              CertificateFactory.getInstance("X.509")
                  .generateCertificate(
                      new ByteArrayInputStream(Base64.getDecoder().decode(base64))));
    } catch (CertificateException | IllegalArgumentException _) {
      return Optional.empty();
    }
  }

  static KeyPair generateKeyPair() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  /** Returns the certificate in DER. */
  byte[] encodeCertificate() {
    return decodePart(text, 0);
  }

  /** Returns the certificate in Base64. */
  String getEncodedCertificate() {
    return text.split(" ", 2)[0];
  }

  /** Returns whether every member has the key. Such an authority allows no intermediate. */
  boolean isShared() {
    return !isOfOneDevice(certificate);
  }

  private static boolean isOfOneDevice(X509Certificate certificate) {
    return certificate.getBasicConstraints() > 0;
  }

  /** Returns the SHA-256 digest of the certificate, as browsers show it. */
  String getFingerprint() {
    return HexFormat.ofDelimiter(":")
        .withUpperCase()
        .formatHex(Sha256.computeDigest(encodeCertificate()));
  }

  /** Returns whether the name constraints permit the name or IP address {@code host}. */
  boolean permitsHost(String host) {
    PKIXNameConstraintValidator validator = new PKIXNameConstraintValidator();
    NameConstraints constraints = getNameConstraints();
    validator.intersectPermittedSubtree(constraints.getPermittedSubtrees());
    Stream.ofNullable(constraints.getExcludedSubtrees())
        .flatMap(Stream::of)
        .forEach(validator::addExcludedSubtree);
    try {
      validator.checkPermitted(encodeHost(host));
      validator.checkExcluded(encodeHost(host));
      return true;
    } catch (NameConstraintValidatorException _) {
      return false;
    }
  }

  /** Returns whether {@code name}, a host name, can resolve outside a local network. */
  static boolean isPublicName(String name) {
    return name.contains(".")
        && PRIVATE_HOSTS.stream().noneMatch(suffix -> ("." + name).endsWith("." + suffix));
  }

  /** Certifies the permitted ones of {@code hosts}: any other would invalidate the certificate. */
  X509Certificate issueCertificate(PublicKey serverKey, List<String> hosts)
      throws GeneralSecurityException, IOException {
    GeneralName[] names =
        hosts.stream()
            .filter(this::permitsHost)
            .distinct()
            .map(CertificateAuthority::encodeHost)
            .toArray(GeneralName[]::new);
    X500Principal subject = new X500Principal("O=hometree");
    Instant start = Instant.now().minus(CLOCK_TOLERANCE);
    return signAsIssuer(
        startCertificate(
                certificate.getSubjectX500Principal(), subject, serverKey, start, SERVER_VALIDITY)
            .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature)));
  }

  /**
   * Makes the authority {@code encodedSubject} an intermediate of this one for exactly {@code
   * host}. The argument and the result are certificates in Base64.
   */
  String issueCrossCertificate(String encodedSubject, String host)
      throws GeneralSecurityException, IOException {
    X509Certificate subject =
        parseCertificate(encodedSubject)
            .filter(CertificateAuthority::isOfOneDevice)
            .orElseThrow(() -> new CertificateException("the authority is malformed or shared"));
    boolean isAddress = IPAddress.isValidIPv4(host);
    // A type of name that has no permitted subtree is unconstrained.
    NameConstraints constraints =
        isAddress
            ? new NameConstraints(encodeSubtrees(host + "/32", "invalid"), null)
            : new NameConstraints(encodeSubtrees(host, "0.0.0.0/32"), encodeSubtrees("." + host));
    X509v3CertificateBuilder builder =
        startCertificate(
                certificate.getSubjectX500Principal(),
                subject.getSubjectX500Principal(),
                subject.getPublicKey(),
                AUTHORITY_START,
                AUTHORITY_VALIDITY)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign))
            .addExtension(Extension.nameConstraints, true, constraints);
    return Base64.getEncoder().encodeToString(signAsIssuer(builder).getEncoded());
  }

  private X509Certificate signAsIssuer(X509v3CertificateBuilder builder)
      throws GeneralSecurityException, IOException {
    return signCertificate(
        builder.addExtension(
            Extension.authorityKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(certificate.getPublicKey())),
        key);
  }

  private static GeneralSubtree[] encodeSubtrees(String... hosts) {
    return Stream.of(hosts)
        .map(host -> new GeneralSubtree(encodeHost(host)))
        .toArray(GeneralSubtree[]::new);
  }

  @Override
  public String toString() {
    return "CertificateAuthority[" + getFingerprint() + "]";
  }

  private NameConstraints getNameConstraints() {
    byte[] extension = certificate.getExtensionValue(Extension.nameConstraints.getId());
    return NameConstraints.getInstance(ASN1OctetString.getInstance(extension).getOctets());
  }

  private static byte[] decodePart(String text, int index) {
    return Base64.getDecoder().decode(text.split(" ", 2)[index]);
  }

  private static GeneralName encodeHost(String host) {
    boolean isAddress = IPAddress.isValid(host) || IPAddress.isValidWithNetMask(host);
    return new GeneralName(isAddress ? GeneralName.iPAddress : GeneralName.dNSName, host);
  }

  private static X509v3CertificateBuilder startCertificate(
      X500Principal issuer, X500Principal subject, PublicKey key, Instant start, Duration validity)
      throws GeneralSecurityException, IOException {
    BigInteger serialNumber = new BigInteger(127, new SecureRandom()).add(BigInteger.ONE);
    return new JcaX509v3CertificateBuilder(
            issuer, serialNumber, Date.from(start), Date.from(start.plus(validity)), subject, key)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key))
        .addExtension(
            Extension.extendedKeyUsage, false, new ExtendedKeyUsage(KeyPurposeId.id_kp_serverAuth));
  }

  private static X509Certificate signCertificate(X509v3CertificateBuilder builder, PrivateKey key)
      throws GeneralSecurityException {
    try {
      return new JcaX509CertificateConverter()
          .getCertificate(builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key)));
    } catch (OperatorCreationException e) {
      throw new GeneralSecurityException(e);
    }
  }
}
