package hometree.index;

import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Stores the link arrays of a table in its image, so that a start need not compute them. Each image
 * appends the pages that have changed to a column, which is replaced once half of it is outdated.
 * Confined to the thread that reads or writes an image.
 */
final class LinkLog {
  /**
   * An array as of one snapshot.
   *
   * @param limit the snapshot's number of rows or records, whichever the values are
   * @param findPrevious returns the value that a value from {@code limit} on has replaced
   */
  record Source(LinkArray array, int limit, IntUnaryOperator findPrevious) {}

  private final PageAllocator allocator;
  private final BlockVerifier verifier;
  private @Nullable PackedColumn column;

  LinkLog(PageAllocator allocator, BlockVerifier verifier) {
    this.allocator = allocator;
    this.verifier = verifier;
  }

  void writeTo(ImageWriter image, List<Source> sources) {
    long valueCount = sources.stream().mapToLong(source -> source.array.countStoredValues()).sum();
    PackedColumn target =
        column == null || column.getCount() > 2 * valueCount
            ? new PackedColumn(allocator, verifier)
            : column;
    column = target;
    List<StoredLinks> stored =
        sources.stream()
            .map(source -> source.array.storePages(source, target, image::checkCancelled))
            .toList();
    image.fields.writeVarint(target.getCount());
    target.writeTo(image, target.getCount());
    stored.forEach(links -> links.writeTo(image.fields));
  }

  /** Fills the empty arrays of {@code sources}, which must be those that were written. */
  void readFrom(ImageReader image, List<Source> sources) {
    PackedColumn stored = new PackedColumn(allocator, verifier);
    stored.readFrom(image, image.fields.readCount(Integer.MAX_VALUE));
    column = stored;
    for (Source source : sources) {
      source.array.adoptPages(StoredLinks.readFrom(image.fields, stored, source.limit));
    }
  }
}
