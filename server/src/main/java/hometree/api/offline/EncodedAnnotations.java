package hometree.api.offline;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.model.Id;
import hometree.tree.EntryDetails;
import hometree.tree.records.RecordView;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The result of {@link AnnotationEncoder} for one entry. Immutable. */
final class EncodedAnnotations {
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
    for (int copy : copies) {
      view.forEachPropertyRevision(copy, sources::add);
    }
    Id id = details.entry().recordId();
    byte[] bytes =
        AnnotationEncoder.encodeDetails(
            details, IntStream.of(copies).mapToObj(view::getId).toList());
    int hash = (int) id.sequence();
    for (byte value : bytes) {
      hash = SegmentEncoder.mixHash(hash, value & 0xff);
    }
    return new EncodedAnnotations(row, id, bytes, hash, sources);
  }
}
