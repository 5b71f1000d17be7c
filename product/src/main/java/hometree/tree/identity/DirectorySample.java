package hometree.tree.identity;

import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.model.RecordType;
import hometree.replication.Transaction;
import hometree.store.ByteReader;
import hometree.store.ByteWriter;
import hometree.store.MalformedDataException;
import hometree.store.index.RecordTable;
import hometree.store.index.ReplicaSnapshot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * A few files below an annotated directory, by which a copy of it is recognized. The files of a
 * deleted directory leave only bare tombstones.
 */
public record DirectorySample(List<SampledFile> files) {
  private static final int MAX_FILES = 8;
  private static final int MAX_DIRECTORIES = 64;

  /** With {@link #MAX_FILES} and names of 255 bytes, this stays below the limit of a body. */
  private static final int MAX_DEPTH = 8;

  /**
   * One file of a sample.
   *
   * @param names the raw names from the sampled directory to the file
   */
  public record SampledFile(List<byte[]> names, long size) {
    private boolean isSameAs(SampledFile other) {
      return size == other.size && Arrays.deepEquals(names.toArray(), other.names.toArray());
    }
  }

  private record PendingDirectory(int record, List<byte[]> names) {}

  /** Returns the stored sample of {@code directory}; empty if it has none or a malformed one. */
  public static DirectorySample readStored(ReplicaSnapshot snapshot, Id directory) {
    return decodeSample(snapshot.findState(new RecordKey(directory, Fields.SAMPLE)));
  }

  /** Samples the oldest non-empty files of the highest levels of {@code directory}. */
  public static DirectorySample sampleDirectory(ReplicaSnapshot snapshot, Id directory) {
    RecordTable table = snapshot.getTable();
    List<SampledFile> files = new ArrayList<>();
    List<PendingDirectory> pending = new ArrayList<>();
    if (table.findRecord(directory) != RecordTable.NONE) {
      pending.add(new PendingDirectory(table.findRecord(directory), List.of()));
    }
    for (int index = 0; index < pending.size() && files.size() < MAX_FILES; index++) {
      PendingDirectory parent = pending.get(index);
      RoaringBitmap records = new RoaringBitmap();
      snapshot.forEachChild(parent.record(), row -> records.add(table.getRecord(row)));
      for (var iterator = records.getIntIterator();
          iterator.hasNext() && files.size() < MAX_FILES; ) {
        int row = snapshot.findRow(iterator.next());
        List<byte[]> names = new ArrayList<>(parent.names());
        names.add(table.readData(row));
        if (table.getType(row) == RecordType.FILE && table.getSize(row) > 0) {
          files.add(new SampledFile(names, table.getSize(row)));
        } else if (table.getType(row) == RecordType.DIRECTORY
            && pending.size() < MAX_DIRECTORIES
            && names.size() < MAX_DEPTH) {
          pending.add(new PendingDirectory(table.getRecord(row), names));
        }
      }
    }
    return new DirectorySample(files);
  }

  public boolean containsAll(DirectorySample other) {
    return other.files.stream().allMatch(file -> files.stream().anyMatch(file::isSameAs));
  }

  /**
   * Stores this sample unless the stored one contains it. A sample thus outlasts a move between
   * disks, which empties the directory before it deletes it.
   */
  public void writeTo(Transaction transaction, Id directory) {
    RecordKey key = new RecordKey(directory, Fields.SAMPLE);
    if (!decodeSample(transaction.findState(key)).containsAll(this)) {
      ByteWriter writer = new ByteWriter();
      writer.writeList(
          files,
          (target, file) ->
              target.writeList(file.names(), ByteWriter::writeBytes).writeVarint(file.size()));
      transaction.putResolved(key, Body.of(RecordType.PROPERTY, Id.NONE, writer.toByteArray()));
    }
  }

  private static DirectorySample decodeSample(@Nullable RecordState state) {
    if (state == null || state.winner().body().deleted()) {
      return new DirectorySample(List.of());
    }
    try {
      return new DirectorySample(
          new ByteReader(state.winner().body().data())
              .readList(reader ->
                  new SampledFile(reader.readList(ByteReader::readBytes), reader.readVarint())));
    } catch (MalformedDataException e) {
      return new DirectorySample(List.of());
    }
  }
}
