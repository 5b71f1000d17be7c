package hometree.api.offline;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.model.Id;
import hometree.tree.EntryDetails;
import hometree.tree.RevisionInfo;
import hometree.tree.records.RecordView;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The annotations of one entry with their history, and its conflicts. {@code
 * web/offline/annotation-segment.js} reads them. Immutable.
 */
final class EncodedAnnotations {
  /** The row has the current version, and a phone keeps no earlier one. */
  private static final Set<String> ENTITY_FIELDS = Set.of("file", "directory", "symlink");

  final int row;
  final Id id;
  final byte[] bytes;
  final int hash;

  /** A phone that had all of these revisions probably has {@link #bytes}; the checksum decides. */
  final List<Id> sourceRevisions;

  private EncodedAnnotations(int row, Id id, byte[] bytes, int hash, List<Id> sourceRevisions) {
    this.row = row;
    this.id = id;
    this.bytes = bytes;
    this.hash = hash;
    this.sourceRevisions = sourceRevisions;
  }

  /** Reverses {@link #writeTo}. */
  static EncodedAnnotations readFrom(ByteReader input) {
    return new EncodedAnnotations(
        input.readInt(),
        input.readId(),
        input.readBytes(),
        input.readInt(),
        input.readList(ByteReader::readId));
  }

  /** Writes the form in which a device retains this: as objects, it would slow the collector. */
  void writeTo(ByteWriter output) {
    output.writeInt(row).writeId(id).writeBytes(bytes).writeInt(hash);
    output.writeList(sourceRevisions, ByteWriter::writeId);
  }

  /** Returns null if {@code row} has nothing to store. */
  static @Nullable EncodedAnnotations encodeRow(RecordView view, int row) {
    EntryDetails details = view.findDetails(row);
    int[] copies = view.listAnnotatedCopies(row);
    if (details == null
        || (details.revisions().isEmpty() && details.conflicts().isEmpty() && copies.length == 0)) {
      return null;
    }
    List<Id> sources = new ArrayList<>(details.revisions().values());
    details.conflicts().forEach(conflict -> sources.add(conflict.revision()));
    if (!details.conflicts().isEmpty()) {
      sources.add(details.entry().revision());
    }
    ByteWriter output = new ByteWriter();
    writeMap(output, details.attributes(), ByteWriter::writeString);
    output.writeList(details.tags(), ByteWriter::writeString);
    writeMap(output, details.linkFolderIds(), ByteWriter::writeId);
    output.writeVarint(copies.length);
    for (int copy : copies) {
      output.writeId(view.getId(copy));
      view.forEachPropertyRevision(copy, sources::add);
    }
    writeMap(output, details.revisions(), ByteWriter::writeId);
    output.writeList(details.conflicts(), EncodedAnnotations::writeRevision);
    output.writeList(
        details.history().stream().filter(each -> !ENTITY_FIELDS.contains(each.field())).toList(),
        EncodedAnnotations::writeRevision);
    Id id = details.entry().recordId();
    byte[] bytes = output.toByteArray();
    int hash = (int) id.sequence();
    for (byte value : bytes) {
      hash = SegmentEncoder.mixHash(hash, value & 0xff);
    }
    return new EncodedAnnotations(row, id, bytes, hash, sources);
  }

  private static <T> void writeMap(
      ByteWriter output, Map<String, T> map, BiConsumer<ByteWriter, T> valueWriter) {
    output.writeVarint(map.size());
    (map.size() < 2 ? map : new TreeMap<>(map))
        .forEach((key, value) -> valueWriter.accept(output.writeString(key), value));
  }

  private static void writeRevision(ByteWriter output, RevisionInfo revision) {
    String value = revision.value();
    output.writeString(revision.field()).writeId(revision.revision());
    output.writeBoolean(value != null).writeString(value == null ? "" : value);
    // The high bytes come first, because they repeat.
    output.writeString(revision.device()).writeLong(revision.timestampMillis());
  }
}
