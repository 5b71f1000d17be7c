package hometree.index;

import hometree.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/** Collects the manifest of an {@link IndexImage}, and stores the bytes that are new in it. */
final class ImageWriter {
  /** The state that is not in pages. */
  final ByteWriter fields = new ByteWriter();

  private final ImageStore store;
  private final RecordTable table;
  private final BooleanSupplier shouldSync;
  private final List<Page> pages = new ArrayList<>();

  ImageWriter(ImageStore store, RecordTable table, BooleanSupplier shouldSync) {
    this.table = table;
    this.store = store;
    this.shouldSync = shouldSync;
  }

  /** Adds the first {@code length} bytes of {@code page} to the image. */
  void writePage(Page page, int length) {
    if (!page.isStored || length > page.storedLength) {
      store.writePage(page, page.storedLength, length, shouldSync.getAsBoolean());
      page.storedChecksum =
          page.findPrefixChecksum(length).orElseThrow(() -> table.reportDamage(page));
      page.storedLength = length;
      page.isStored = true;
    }
    pages.add(page);
  }

  /** Throws if {@code page}, from which the caller has read a value for the image, is damaged. */
  void requireIntact(Page page) {
    if (!page.isIntact()) {
      throw table.reportDamage(page);
    }
  }

  /** Replaces the stored image with this one. */
  void commit() {
    byte[] manifest =
        new ByteWriter()
            .writeString(IndexImage.BUILD_ID)
            .writeVarint(store.getPageShift())
            .writeList(
                pages,
                (writer, page) ->
                    writer
                        .writeLong(page.getId())
                        .writeVarint(page.getBuffer().capacity())
                        .writeVarint(page.storedLength)
                        .writeInt(page.storedChecksum))
            .writeRaw(fields.getBuffer(), 0, fields.getLength())
            .toChecksummedArray();
    store.writeManifest(
        manifest,
        pages.stream().map(Page::getId).collect(Collectors.toSet()),
        shouldSync.getAsBoolean());
  }
}
