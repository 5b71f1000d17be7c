package hometree.content.pin;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.store.KeyValueStore;
import hometree.store.LocalKey;
import hometree.tree.Entry;
import hometree.tree.TreeView;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One pin.
 *
 * @param entryId the {@link Entry#id} that the pin follows through renames, or empty if unknown
 * @param path the last known path, which applies while {@code entryId} does not exist
 * @param thumbnailsOnly whether the thumbnails of photos and videos are kept instead of the files
 */
record Pin(String entryId, String path, boolean thumbnailsOnly) {
  private static final byte[] KEY = LocalKey.PINS.getKey();

  /** Version 0.1.0 stored record IDs, which devices and groups lack. */
  private static final byte[] RECORD_PINS_KEY = LocalKey.PINS_OF_FORMAT_1.getKey();

  static List<Pin> loadAll(KeyValueStore store, Supplier<TreeView> views) {
    byte[] value = store.get(KEY);
    if (value != null) {
      return new ByteReader(value)
          .readList(
              reader -> new Pin(reader.readString(), reader.readString(), reader.readByte() != 0));
    }
    byte[] recordPins = store.get(RECORD_PINS_KEY);
    if (recordPins == null) {
      return List.of();
    }
    List<Pin> pins =
        new ByteReader(recordPins).readList(reader -> convertRecordPin(reader, views.get()));
    try {
      saveAll(store, pins);
    } catch (HometreeException e) {
      // A device starts on a full disk too, and converts the pins again at its next start.
    }
    return pins;
  }

  static void saveAll(KeyValueStore store, List<Pin> pins) {
    ByteWriter value =
        new ByteWriter()
            .writeList(
                pins,
                (writer, pin) ->
                    writer
                        .writeString(pin.entryId)
                        .writeString(pin.path)
                        .writeByte(pin.thumbnailsOnly ? 1 : 0));
    store.putDurably(KEY, value.toByteArray());
  }

  private static Pin convertRecordPin(ByteReader reader, TreeView view) {
    Id target = reader.readId();
    String path = reader.readString();
    if (!target.isNone()) {
      return new Pin(target.toString(), path, false);
    }
    Entry entry = view.find(path);
    return new Pin(entry == null ? "" : entry.id(), path, false);
  }

  /** Returns the pinned entry, or whatever has replaced it at its path, or null. */
  @Nullable Entry findEntry(TreeView view) {
    try {
      return entryId.isEmpty() ? view.find(path) : view.resolveId(entryId);
    } catch (HometreeException e) {
      if (e.getCode() != ErrorCode.NOT_FOUND) {
        throw e;
      }
      return view.find(path);
    }
  }

  /**
   * Returns this pin with the ID and path of {@link #findEntry}, so that it follows its renames.
   */
  Pin resolveTarget(TreeView view) {
    Entry entry = findEntry(view);
    return entry == null ? this : new Pin(entry.id(), getCurrentPath(entry), thumbnailsOnly);
  }

  String getCurrentPath(Entry entry) {
    String currentPath = entry.path();
    return currentPath != null ? currentPath : path;
  }
}
