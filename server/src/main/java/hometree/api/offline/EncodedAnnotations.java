package hometree.api.offline;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.index.ChangeFeed;
import hometree.model.Id;
import hometree.tree.Annotations;
import hometree.tree.records.RecordView;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The result of {@link AnnotationEncoder} for one entry. Immutable. */
final class EncodedAnnotations {
  final int row;
  final Id id;
  final byte[] bytes;
  final int hash;

  /** A phone that had all of these revisions probably has {@link #bytes}; the checksum decides. */
  private final List<Id> sourceRevisions;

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

  boolean hasChangeIn(ChangeFeed changes) {
    for (Id revision : sourceRevisions) {
      if (changes.contains(revision)) {
        return true;
      }
    }
    return false;
  }

  /** Returns null if {@code row} has nothing to store. */
  static @Nullable EncodedAnnotations encodeRow(RecordView view, int row) {
    Annotations details = view.findAnnotations(row);
    int[] copies = view.listAnnotatedCopies(row);
    if (details == null
        || (details.revisions().isEmpty() && details.conflicts().isEmpty() && copies.length == 0)) {
      return null;
    }
    List<Id> sources = new ArrayList<>(details.revisions().values());
    details.conflicts().forEach(conflict -> sources.add(conflict.revision()));
    if (!details.conflicts().isEmpty()) {
      sources.add(view.getState().table.getRevisionId(row));
    }
    Id id = view.getId(row);
    List<Id> copyIds = new ArrayList<>(copies.length);
    for (int copy : copies) {
      copyIds.add(view.getId(copy));
      view.forEachPropertyRevision(copy, sources::add);
    }
    byte[] bytes = AnnotationEncoder.encodeAnnotations(details, copyIds);
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    int hash = BlockEncoder.mixHash((int) checksum.getValue(), (int) id.sequence());
    return new EncodedAnnotations(row, id, bytes, hash, sources);
  }
}
