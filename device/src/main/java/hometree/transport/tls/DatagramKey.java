package hometree.transport.tls;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts the datagrams that accompany one link. A datagram is the key's ID, a random nonce, and
 * the AES-GCM ciphertext. Thread-safe.
 */
public final class DatagramKey {
  private static final int KEY_BYTES = 16;
  private static final int NONCE_BYTES = 12;
  private static final int TAG_BYTES = 16;
  private static final int HEADER_BYTES = Long.BYTES + NONCE_BYTES;
  public static final int OVERHEAD_BYTES = HEADER_BYTES + TAG_BYTES;

  private static final SecureRandom RANDOM = new SecureRandom();

  private final long id;
  private final SecretKeySpec key;

  /** Derives the key from {@code secret}, which the link's ends have exchanged inside TLS. */
  public DatagramKey(byte[] secret) {
    try {
      byte[] digest = MessageDigest.getInstance("SHA-256").digest(secret);
      key = new SecretKeySpec(digest, 0, KEY_BYTES, "AES");
      id = ByteBuffer.wrap(digest).getLong(KEY_BYTES);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  public byte[] encrypt(byte[] plaintext) {
    byte[] nonce = new byte[NONCE_BYTES];
    RANDOM.nextBytes(nonce);
    byte[] datagram =
        ByteBuffer.allocate(plaintext.length + OVERHEAD_BYTES).putLong(id).put(nonce).array();
    try {
      createCipher(Cipher.ENCRYPT_MODE, datagram)
          .doFinal(plaintext, 0, plaintext.length, datagram, HEADER_BYTES);
      return datagram;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Returns null unless {@code datagram} is a result of {@link #encrypt} with this key. */
  public byte @Nullable [] decrypt(byte[] datagram) {
    if (datagram.length < OVERHEAD_BYTES || ByteBuffer.wrap(datagram).getLong() != id) {
      return null;
    }
    try {
      return createCipher(Cipher.DECRYPT_MODE, datagram)
          .doFinal(datagram, HEADER_BYTES, datagram.length - HEADER_BYTES);
    } catch (AEADBadTagException e) {
      return null;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private Cipher createCipher(int mode, byte[] datagram) throws GeneralSecurityException {
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(
        mode, key, new GCMParameterSpec(TAG_BYTES * Byte.SIZE, datagram, Long.BYTES, NONCE_BYTES));
    return cipher;
  }
}
