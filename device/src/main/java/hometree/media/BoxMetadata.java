package hometree.media;

import com.drew.lang.SequentialByteArrayReader;
import com.drew.lang.SequentialReader;
import com.drew.metadata.heif.boxes.Box;
import com.drew.metadata.heif.boxes.ItemInfoBox;
import com.drew.metadata.heif.boxes.ItemLocationBox;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;

/** Finds the metadata blocks among the boxes of a HEIF, AVIF or CR3 file. */
final class BoxMetadata {
  private static final int UUID_BYTES = 16;
  private static final String CANON_UUID = "85c0b687820f11e08111f4ce462b6a48";
  private static final String XMP_UUID = "be7acfcb97a942e89c71999491e3afac";

  private BoxMetadata() {}

  static void addHeifBlocks(MediaSource file, MetadataBlocks blocks) throws IOException {
    Map<String, MediaSource> tables = new HashMap<>();
    MediaBox.Visitor tableCollector =
        box -> {
          if (box.type().equals("iinf") || box.type().equals("iloc")) {
            tables.putIfAbsent(box.type(), box.payload());
          }
        };
    MediaBox.forEachBox(
        file,
        box -> {
          if (box.type().equals("meta") && tables.isEmpty()) {
            MediaBox.forEachBox(box.payload().slice(Integer.BYTES), tableCollector);
          }
        });
    MediaSource itemTable = tables.get("iinf");
    MediaSource locationTable = tables.get("iloc");
    if (itemTable == null || locationTable == null) {
      return;
    }
    SequentialReader itemReader = openBox(itemTable);
    ItemInfoBox items = new ItemInfoBox(itemReader, new Box(itemReader));
    SequentialReader locationReader = openBox(locationTable);
    for (var extent : new ItemLocationBox(locationReader, new Box(locationReader)).getExtents()) {
      var item = items.getEntry(extent.getItemId());
      MediaSource data = file.slice(extent.getOffset(), extent.getOffset() + extent.getLength());
      String type = item == null || data.getSize() < Integer.BYTES ? null : item.getItemType();
      if ("Exif".equals(type)) {
        blocks.addExif(data.slice(Integer.BYTES + data.readUnsignedInt(0)));
      } else if ("mime".equals(type)) {
        blocks.addXmp(data);
      }
    }
  }

  static void addCr3Blocks(MediaSource container, MetadataBlocks blocks) throws IOException {
    MediaBox.forEachBox(
        container,
        box -> {
          if (box.type().equals("moov")) {
            MediaBox.forEachBox(box.payload(), child -> addUuidBlocks(child, blocks));
          } else {
            addUuidBlocks(box, blocks);
          }
        });
  }

  private static void addUuidBlocks(MediaBox box, MetadataBlocks blocks) throws IOException {
    if (!box.type().equals("uuid")) {
      return;
    }
    MediaSource data = box.payload().slice(UUID_BYTES);
    String uuid = HexFormat.of().formatHex(box.payload().readBytes(0, UUID_BYTES));
    if (uuid.equals(XMP_UUID)) {
      blocks.addXmp(data);
    } else if (uuid.equals(CANON_UUID)) {
      MediaBox.forEachBox(
          data,
          child -> {
            if (child.type().equals("CMT1") || child.type().equals("CMT2")) {
              blocks.addExif(child.payload());
            }
          });
    }
  }

  /** Returns a reader of an untyped box whose length is that of the bytes read from payload. */
  private static SequentialReader openBox(MediaSource payload) throws IOException {
    byte[] bytes = payload.readBytes(0, MediaMetadata.MAX_BLOCK_BYTES);
    int length = Long.BYTES + bytes.length;
    return new SequentialByteArrayReader(
        ByteBuffer.allocate(length).putInt(length).putInt(0).put(bytes).array());
  }
}
