package hometree.node.bundle;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * The layout of a bundle file, and the primitives that its writer and reader share.
 *
 * <pre>
 * "hometree-bundle\n", version (1 byte)
 * length (4 bytes, big-endian), {@link BundleHeader}
 * for each part: length, AES-256-GCM ciphertext; the nonce is the part's index
 * the exporter's Ed25519 signature of the SHA-256 digest of all the above
 * </pre>
 *
 * <p>The file key is random and used for one file. Every recipient knows it, so only the signature
 * shows who wrote the parts.
 */
final class BundleFormat {
  static final byte[] MAGIC = "hometree-bundle\n".getBytes(StandardCharsets.US_ASCII);
  static final int VERSION = 6;

  /** Earlier versions have the same layout, and a subset of the encodings and records. */
  static final int MIN_VERSION = 1;

  static final String KEY_CONTEXT = "bundle key 1";
  static final String SIGNATURE_CONTEXT = "bundle 1";
  static final int FILE_KEY_BYTES = 32;
  static final int TAG_BYTES = 16;
  static final int MAX_HEADER_BYTES = 64 << 10;
  static final int MAX_PART_BYTES = 16 << 20;

  private static final int NONCE_BYTES = 12;

  private BundleFormat() {}

  static byte[] encryptPart(byte[] fileKey, int index, byte[] part) {
    try {
      return createCipher(Cipher.ENCRYPT_MODE, fileKey, index).doFinal(part);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  static byte[] decryptPart(byte[] fileKey, int index, byte[] ciphertext)
      throws AEADBadTagException {
    try {
      return createCipher(Cipher.DECRYPT_MODE, fileKey, index).doFinal(ciphertext);
    } catch (AEADBadTagException e) {
      throw e;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private static Cipher createCipher(int mode, byte[] fileKey, int index)
      throws GeneralSecurityException {
    byte[] nonce = ByteBuffer.allocate(NONCE_BYTES).putInt(index).array();
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(
        mode, new SecretKeySpec(fileKey, "AES"), new GCMParameterSpec(TAG_BYTES * 8, nonce));
    return cipher;
  }
}
