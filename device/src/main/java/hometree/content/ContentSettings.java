package hometree.content;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.store.KeyValueStore;
import hometree.store.LocalKey;

/**
 * The disk limits of this device. Free disk space bounds both further.
 *
 * @param cacheBytes the capacity for content that is not pinned
 * @param pinBudgetBytes the limit for pinned content, or {@link #UNLIMITED}
 */
public record ContentSettings(long cacheBytes, long pinBudgetBytes) {
  public static final long UNLIMITED = Long.MAX_VALUE;
  public static final ContentSettings DEFAULT = new ContentSettings(5_000_000_000L, UNLIMITED);

  private static final byte[] KEY = LocalKey.CACHE_SETTINGS.getKey();

  public ContentSettings {
    if (cacheBytes < 0 || pinBudgetBytes < 0) {
      throw new HometreeException(
          ErrorCode.INVALID_REQUEST,
          "cache size %d and pin budget %d must not be negative"
              .formatted(cacheBytes, pinBudgetBytes));
    }
  }

  static ContentSettings loadFrom(KeyValueStore store) {
    byte[] value = store.get(KEY);
    if (value == null) {
      return DEFAULT;
    }
    ByteReader reader = new ByteReader(value);
    return new ContentSettings(reader.readVarint(), reader.readVarint());
  }

  void saveTo(KeyValueStore store) {
    store.putDurably(
        KEY, new ByteWriter().writeVarint(cacheBytes).writeVarint(pinBudgetBytes).toByteArray());
  }
}
