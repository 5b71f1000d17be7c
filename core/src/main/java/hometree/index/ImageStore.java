package hometree.index;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An allocator that also stores one {@link IndexImage}: a manifest and the pages that it names.
 * Nothing that it returns is trusted without a checksum. Thread-safe. Failures are {@link
 * hometree.model.HometreeException}s.
 */
public interface ImageStore extends PageAllocator {
  /** Returns a page with an ID that no other page has. */
  @Override
  Page allocateColumnPage(int byteCount);

  /** Stores the bytes of {@code page} from {@code start} to {@code end}. */
  void writePage(Page page, int start, int end, boolean sync);

  /**
   * Returns the stored pages of one column, each of {@code byteCount} bytes, of which the last has
   * {@code lastPageLength} stored. Writes to their buffers are not stored.
   */
  List<Page> readPages(List<Long> ids, int byteCount, int lastPageLength);

  /**
   * Replaces the manifest with {@code parts}, then deletes the pages that are not in {@code
   * pageIds}.
   */
  void writeManifest(List<ByteBuffer> parts, Set<Long> pageIds, boolean sync);

  byte @Nullable [] readManifest();

  /**
   * Deletes every stored page that is not in {@code pageIds}. Called before any page is written.
   */
  void retainPages(Set<Long> pageIds);

  void deleteManifest();
}
