package hometree.content.pin;

import hometree.content.ContentService;
import hometree.content.cache.ContentCache;
import hometree.content.cache.ContentKey;
import java.util.List;
import java.util.function.BooleanSupplier;

/** What a pin keeps of each of its files. Every {@code key} is that of the original file. */
sealed interface PinStore {
  static List<PinStore> listAll(ContentService content) {
    return List.of(new Originals(content), new Thumbnails(content));
  }

  ContentCache getCache();

  /** Returns the key of the entry in {@link #getCache}, or an estimate of it if there is none. */
  ContentKey getStoredKey(ContentKey key);

  /** Fetches and durably stores the entry of {@code key}, unless {@code isCancelled} ends it. */
  void copyPinned(ContentKey key, BooleanSupplier isCancelled);

  /** See {@link ContentService#confirmPinned}. */
  void confirmPinned(ContentKey key, BooleanSupplier isCancelled);

  record Originals(ContentService content) implements PinStore {
    @Override
    public ContentCache getCache() {
      return content.getCache();
    }

    @Override
    public ContentKey getStoredKey(ContentKey key) {
      return key;
    }

    @Override
    public void copyPinned(ContentKey key, BooleanSupplier isCancelled) {
      content.copyPinned(key, isCancelled);
    }

    @Override
    public void confirmPinned(ContentKey key, BooleanSupplier isCancelled) {
      content.confirmPinned(key, isCancelled);
    }
  }

  record Thumbnails(ContentService content) implements PinStore {
    private static final long ESTIMATED_BYTES = 20_000;

    @Override
    public ContentCache getCache() {
      return content.getThumbnailCache();
    }

    @Override
    public ContentKey getStoredKey(ContentKey key) {
      ContentKey stored = getCache().findComplete(key.version());
      return stored != null ? stored : new ContentKey(key.file(), key.version(), ESTIMATED_BYTES);
    }

    @Override
    public void copyPinned(ContentKey key, BooleanSupplier isCancelled) {
      content.copyPinnedThumbnail(key);
    }

    @Override
    public void confirmPinned(ContentKey key, BooleanSupplier isCancelled) {
      content.confirmPinnedThumbnail(key);
    }
  }
}
