package hometree.transport.tls;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.codec.MalformedDataException;
import hometree.model.DeviceId;
import java.io.ByteArrayInputStream;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;

/** A device's private key and its self-signed certificate, of which only the public key matters. */
public final class DeviceKey {
  static final String ALGORITHM = "Ed25519";

  private final PrivateKey privateKey;
  private final X509Certificate certificate;

  private DeviceKey(PrivateKey privateKey, byte[] certificate) throws GeneralSecurityException {
    this.privateKey = privateKey;
    this.certificate =
        (X509Certificate)
            CertificateFactory.getInstance("X.509")
                .generateCertificate(new ByteArrayInputStream(certificate));
  }

  public static DeviceKey generate() {
    try {
      KeyPair keyPair = KeyPairGenerator.getInstance(ALGORITHM).generateKeyPair();
      return new DeviceKey(keyPair.getPrivate(), SelfSignedCertificates.encode(keyPair));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Decodes the result of {@link #encode}. */
  public static DeviceKey decode(byte[] encoded) {
    ByteReader reader = ByteReader.ofChecksummed(encoded);
    try {
      PKCS8EncodedKeySpec keySpec = new PKCS8EncodedKeySpec(reader.readBytes());
      return new DeviceKey(
          KeyFactory.getInstance(ALGORITHM).generatePrivate(keySpec), reader.readBytes());
    } catch (GeneralSecurityException e) {
      throw new MalformedDataException("invalid device key: " + e.getMessage());
    }
  }

  /** Returns the checksummed PKCS #8 key and DER certificate. The result is secret. */
  public byte[] encode() {
    try {
      return new ByteWriter()
          .writeBytes(privateKey.getEncoded())
          .writeBytes(certificate.getEncoded())
          .toChecksummedArray();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Returns the X.509 encoding of the public key. */
  public byte[] getPublicKey() {
    return certificate.getPublicKey().getEncoded();
  }

  public DeviceId getDeviceId() {
    return DeviceId.fromPublicKey(getPublicKey());
  }

  public PrivateKey getPrivateKey() {
    return privateKey;
  }

  public X509Certificate getCertificate() {
    return certificate;
  }
}
