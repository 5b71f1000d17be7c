package hometree.index;

import hometree.codec.ByteReader;
import hometree.codec.MalformedDataException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Returns what an {@link ImageWriter} stored, in the order of writing. A synced page of a large
 * image is verified like any other: when it is read, and by the scrubber.
 */
final class ImageReader {
  /** Verifying this much takes a few milliseconds, and spares the first requests a refusal. */
  private static final long MAX_SMALL_BYTES = 16 << 20;

  final ByteReader fields;

  private final ImageStore store;
  private final ByteBuffer checksums;
  private final List<Page> pages = new ArrayList<>();

  /** Throws {@link MalformedDataException} if the manifest is damaged or has another format. */
  ImageReader(ImageStore store, byte[] manifest) {
    this.store = store;
    ByteReader header = ByteReader.ofChecksummed(manifest);
    if (!header.readString().equals(IndexImage.FORMAT)) {
      throw new MalformedDataException("the image has another format than " + IndexImage.FORMAT);
    }
    if (header.readVarint() != store.getPageShift()) {
      throw new MalformedDataException("the image has the page size of another heap limit");
    }
    int end = manifest.length - Integer.BYTES;
    int checksumsStart = end - header.readCount(end);
    int fieldsStart = checksumsStart - header.readCount(checksumsStart);
    fields = new ByteReader(manifest, fieldsStart, checksumsStart);
    checksums =
        ByteBuffer.wrap(manifest, checksumsStart, end - checksumsStart)
            .order(ByteOrder.LITTLE_ENDIAN);
  }

  /** Returns the pages of one {@link ImageWriter#writePages}. */
  Page[] readPages() {
    List<Long> ids = fields.readList(ByteReader::readLong);
    if (ids.isEmpty()) {
      return new Page[0];
    }
    int byteCount = fields.readCount(Integer.MAX_VALUE);
    int lastPageLength = fields.readCount(byteCount);
    Page[] columnPages = store.readPages(ids, byteCount, lastPageLength).toArray(Page[]::new);
    for (int index = 0; index < columnPages.length; index++) {
      Page page = columnPages[index];
      page.isStored = true;
      page.isSynced = fields.readBoolean();
      page.storedLength = index == columnPages.length - 1 ? lastPageLength : byteCount;
      if (!page.readChecksums(checksums, page.storedLength)) {
        throw new MalformedDataException(page.describeDamage());
      }
      if (page.storedLength == byteCount) {
        page.isSealed = true;
        store.finishPage(page);
      }
      pages.add(page);
    }
    return columnPages;
  }

  /**
   * Verifies the pages that a power loss may have changed, those that are not mapped, and all of a
   * small image. Returns whether it is small.
   */
  boolean verifyPages() {
    fields.expectEnd();
    boolean isSmall = pages.stream().mapToLong(page -> page.storedLength).sum() <= MAX_SMALL_BYTES;
    pages.parallelStream()
        .filter(page -> (isSmall || !page.isSynced || !page.isSealed) && !page.isIntact())
        .findAny()
        .ifPresent(page -> {
          throw new MalformedDataException(page.describeDamage());
        });
    return isSmall;
  }

  Set<Long> getPageIds() {
    return pages.stream().map(Page::getId).collect(Collectors.toSet());
  }
}
