package hometree.api.offline;

import hometree.model.Sha256;
import java.lang.ref.SoftReference;
import java.util.Arrays;
import java.util.Base64;
import java.util.Objects;
import java.util.function.Supplier;

/**
 * Bytes that a phone stores, and fetches again when their digest differs. They are kept while the
 * heap has room, so that phones share one encoding. Immutable.
 */
final class Part {
  private static final int DIGEST_BYTES = 12;

  private final String digest;
  private final SoftReference<byte[]> cachedBytes;

  Part(byte[] bytes) {
    digest =
        Base64.getEncoder()
            .encodeToString(Arrays.copyOf(Sha256.computeDigest(bytes), DIGEST_BYTES));
    cachedBytes = new SoftReference<>(bytes);
  }

  String getDigest() {
    return digest;
  }

  /** {@code encodeAgain} must return the bytes of the constructor. */
  byte[] loadBytes(Supplier<byte[]> encodeAgain) {
    return Objects.requireNonNullElseGet(cachedBytes.get(), encodeAgain);
  }
}
