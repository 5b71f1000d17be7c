package hometree.api.offline;

import hometree.codec.ByteWriter;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.tree.Annotations;
import hometree.tree.RevisionInfo;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Encodes the annotations of one entry with their history, and its conflicts. A text, an ID or a
 * stream is 0 and its value when it first occurs, and later its number, from 1. {@code
 * web/offline/annotation-segment.js} reads them.
 */
final class AnnotationEncoder {
  /** The row has the current version, and a phone keeps no earlier one. */
  private static final Set<String> ENTITY_FIELDS = Set.of("file", "directory", "symlink");

  private static final int NO_VALUE = 0;
  private static final int TEXT_VALUE = 1;

  /** The value is the field without {@link Fields#TAG_PREFIX}. */
  private static final int TAG_VALUE = 2;

  private final ByteWriter output = new ByteWriter();
  private final Object2IntOpenHashMap<Object> numbersByValue = new Object2IntOpenHashMap<>();

  private AnnotationEncoder() {}

  static byte[] encodeAnnotations(Annotations details, List<Id> copyIds) {
    AnnotationEncoder encoder = new AnnotationEncoder();
    encoder.writeMap(details.attributes(), encoder::writeText);
    encoder.writeList(details.tags(), tag -> encoder.writeText(Fields.TAG_PREFIX + tag));
    encoder.writeMap(details.linkFolderIds(), encoder::writeId);
    encoder.writeList(copyIds, encoder::writeId);
    encoder.writeMap(details.revisions(), encoder::writeId);
    encoder.writeList(details.conflicts(), encoder::writeRevision);
    List<RevisionInfo> history = new ArrayList<>(details.history());
    history.removeIf(each -> ENTITY_FIELDS.contains(each.field()));
    encoder.writeList(history, encoder::writeRevision);
    return encoder.output.toByteArray();
  }

  private void writeRevision(RevisionInfo revision) {
    String value = revision.value();
    writeText(revision.field());
    writeId(revision.revision());
    writeText(revision.device());
    // The high bytes come first, because they repeat.
    output.writeLong(revision.timestampMillis());
    if (value == null) {
      output.writeVarint(NO_VALUE);
    } else if (revision.field().equals(Fields.TAG_PREFIX + value)) {
      output.writeVarint(TAG_VALUE);
    } else {
      output.writeVarint(TEXT_VALUE);
      writeText(value);
    }
  }

  private <T> void writeList(List<T> items, Consumer<T> writeItem) {
    output.writeVarint(items.size());
    items.forEach(writeItem);
  }

  private <T> void writeMap(Map<String, T> map, Consumer<T> writeValue) {
    output.writeVarint(map.size());
    (map.size() < 2 ? map : new TreeMap<>(map))
        .forEach((key, value) -> {
          writeText(key);
          writeValue.accept(value);
        });
  }

  private void writeText(String text) {
    writeShared(text, () -> output.writeString(text));
  }

  private void writeId(Id id) {
    writeShared(
        id,
        () -> {
          writeShared(id.stream(), () -> output.writeLong(id.stream()));
          output.writeVarint(id.sequence());
        });
  }

  private void writeShared(Object value, Runnable writeValue) {
    int number = numbersByValue.getInt(value);
    output.writeVarint(number);
    if (number == 0) {
      writeValue.run();
      numbersByValue.put(value, numbersByValue.size() + 1);
    }
  }
}
