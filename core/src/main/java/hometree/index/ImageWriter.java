package hometree.index;

import static hometree.index.BlockVerifier.BLOCK_BYTES;

import hometree.codec.ByteWriter;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.zip.CRC32C;

/** Collects the manifest of an {@link IndexImage}, and stores the bytes that are new in it. */
final class ImageWriter {
  private static final int MAX_HEAP_BUFFER_BYTES = 64 << 10;

  /** The state that is not in pages. */
  final ByteWriter fields = new ByteWriter();

  private final ImageStore store;
  private final RecordTable table;
  private final BooleanSupplier shouldSync;
  private final Set<Long> pageIds = new HashSet<>();

  /** Per column: the checksums of its blocks. */
  private final List<ByteBuffer> checksums = new ArrayList<>();

  ImageWriter(ImageStore store, RecordTable table, BooleanSupplier shouldSync) {
    this.table = table;
    this.store = store;
    this.shouldSync = shouldSync;
  }

  /** Adds the {@code pages} of one column, the last of them up to {@code lastPageLength}. */
  void writePages(List<Page> pages, int lastPageLength) {
    fields.writeList(pages, (writer, page) -> writer.writeLong(page.getId()));
    if (pages.isEmpty()) {
      return;
    }
    int byteCount = pages.getFirst().getBuffer().capacity();
    fields.writeVarint(byteCount).writeVarint(lastPageLength);
    ByteBuffer columnChecksums =
        allocateBuffer(pages.size() * Math.ceilDiv(byteCount, BLOCK_BYTES) * Integer.BYTES)
            .order(ByteOrder.LITTLE_ENDIAN);
    for (int index = 0; index < pages.size(); index++) {
      Page page = pages.get(index);
      int length = index == pages.size() - 1 ? lastPageLength : byteCount;
      storePage(page, length);
      fields.writeBoolean(page.isSynced);
      if (!page.writeChecksums(columnChecksums, length)) {
        throw table.reportDamage(page);
      }
      pageIds.add(page.getId());
    }
    checksums.add(columnChecksums.flip());
  }

  /** The checksums take 0.4% of the index, which a small heap lacks just after a compaction. */
  private static ByteBuffer allocateBuffer(int byteCount) {
    return byteCount > MAX_HEAP_BUFFER_BYTES
        ? ByteBuffer.allocateDirect(byteCount)
        : ByteBuffer.allocate(byteCount);
  }

  private void storePage(Page page, int length) {
    boolean isLonger = !page.isStored || length > page.storedLength;
    if (isLonger || !page.isSynced) {
      boolean sync = shouldSync.getAsBoolean();
      if (isLonger || sync) {
        int end = Math.max(length, page.storedLength);
        store.writePage(page, page.storedLength, end, sync);
        page.storedLength = end;
        page.isStored = true;
        page.isSynced = sync;
      }
    }
  }

  /** May throw to abandon the image. */
  void checkCancelled() {
    var _ = shouldSync.getAsBoolean();
  }

  /** Throws if {@code page}, from which the caller has read a value for the image, is damaged. */
  void requireIntact(Page page) {
    if (!page.isIntact()) {
      throw table.reportDamage(page);
    }
  }

  /** Replaces the stored image with this one. */
  void commit() {
    table.getVerifier().requireIntact();
    byte[] header =
        new ByteWriter()
            .writeString(IndexImage.FORMAT)
            .writeVarint(store.getPageShift())
            .writeVarint(checksums.stream().mapToInt(ByteBuffer::limit).sum())
            .writeVarint(fields.getLength())
            .toByteArray();
    List<ByteBuffer> parts = new ArrayList<>(checksums);
    parts.addFirst(ByteBuffer.wrap(fields.getBuffer(), 0, fields.getLength()));
    parts.addFirst(ByteBuffer.wrap(header));
    CRC32C checksum = new CRC32C();
    parts.forEach(part -> checksum.update(part.duplicate()));
    parts.add(ByteBuffer.wrap(new ByteWriter().writeInt((int) checksum.getValue()).toByteArray()));
    store.writeManifest(parts, pageIds, shouldSync.getAsBoolean());
  }
}
