package hometree.tree.identity;

import static hometree.index.RecordTable.NONE;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.codec.MalformedDataException;
import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.replica.Transaction;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A few files below an annotated directory, by which a copy of it is recognized. The files of a
 * deleted directory leave only bare tombstones.
 *
 * @param files each is, or is below, another child of the directory
 */
public record DirectorySample(List<SampledFile> files) {
  private static final int MAX_FILES = 8;

  /** Also bounds the depth: with names of 255 bytes, a sample fits into a body. */
  private static final int MAX_DIRECTORIES_PER_FILE = 12;

  /**
   * One file of a sample.
   *
   * @param names the raw names from the sampled directory to the file
   */
  public record SampledFile(List<byte[]> names, long size, long modifiedMillis) {
    /** Returns the ancestor from which {@code fileRow} has these names, or NONE. */
    public int findDirectoryRow(ReplicaSnapshot snapshot, int fileRow) {
      int row = fileRow;
      for (byte[] name : names.reversed()) {
        if (row == NONE || !Arrays.equals(snapshot.getTable().readData(row), name)) {
          return NONE;
        }
        row = snapshot.findRow(snapshot.getTable().getParentRecord(row));
      }
      return row;
    }
  }

  /** Returns the stored sample of {@code directory}; empty if it has none or a malformed one. */
  public static DirectorySample readStored(ReplicaSnapshot snapshot, Id directory) {
    Revision winner = snapshot.findWinner(new RecordKey(directory, Fields.SAMPLE));
    return winner == null ? new DirectorySample(List.of()) : decodeSample(winner);
  }

  /** Also returns the conflicts: the winner may be from a device that had an outdated listing. */
  public static List<DirectorySample> listStored(ReplicaSnapshot snapshot, Id directory) {
    RecordState state = snapshot.findState(new RecordKey(directory, Fields.SAMPLE));
    return state == null
        ? List.of()
        : state.leaves().stream().map(DirectorySample::decodeSample).toList();
  }

  /** Decodes a revision of {@link Fields#SAMPLE}, also one that {@link #markEmptied} wrote. */
  public static DirectorySample decodeSample(Revision revision) {
    try {
      return new DirectorySample(
          new ByteReader(revision.body().data())
              .readList(reader ->
                  new SampledFile(
                      reader.readList(ByteReader::readBytes),
                      reader.readVarint(),
                      reader.readSignedVarint())));
    } catch (MalformedDataException e) {
      return new DirectorySample(List.of());
    }
  }

  /** Samples the non-empty files in {@code directory}, then one of each subdirectory. */
  public static DirectorySample sampleDirectory(ReplicaSnapshot snapshot, Id directory) {
    int record = snapshot.getTable().findRecord(directory);
    if (record == NONE) {
      return new DirectorySample(List.of());
    }
    IntStream nestedFiles =
        streamChildren(snapshot, record, RecordType.DIRECTORY)
            .map(child -> findFileBelow(snapshot, child))
            .filter(file -> file != NONE);
    return new DirectorySample(
        IntStream.concat(streamChildren(snapshot, record, RecordType.FILE), nestedFiles)
            .limit(MAX_FILES)
            .mapToObj(file -> describeFile(snapshot, record, file))
            .toList());
  }

  /**
   * Returns whether this should replace {@code stored}, the state of {@link Fields#SAMPLE}. An
   * empty sample replaces none, because a move between disks empties a directory before deleting
   * it.
   */
  public boolean supersedes(@Nullable RecordState stored) {
    return !files.isEmpty()
        && (stored == null
            || !stored.conflicts().isEmpty()
            || !stored.winner().body().equals(encodeBody()));
  }

  /** Returns whether the directory may have more children than this sample shows. */
  public boolean isFull() {
    return files.size() == MAX_FILES;
  }

  /** Stores this sample if it {@link #supersedes} that of {@code directory}. */
  public void writeTo(Transaction transaction, Id directory) {
    RecordKey key = new RecordKey(directory, Fields.SAMPLE);
    if (supersedes(transaction.findState(key))) {
      transaction.putResolved(key, encodeBody());
    }
  }

  /**
   * Records that a live directory has lost all files of {@code stored}, its sample. The revision is
   * a deletion that retains the files, which may be in the target of an unfinished move.
   */
  public static void markEmptied(Transaction transaction, Revision stored) {
    long nowMillis = transaction.getWallClockMillis();
    // The timestamp is raised above that of stored, so the body holds the time if they differ.
    long bodyMillis = stored.timestamp() > nowMillis ? nowMillis : 0;
    transaction.putResolved(
        stored.key(),
        new Body(
            RecordType.PROPERTY,
            true,
            Id.NONE,
            stored.body().data(),
            0,
            bodyMillis,
            Body.NO_DATE,
            Id.NONE));
  }

  /** Returns when {@link #markEmptied} wrote {@code sample}. */
  public static long getEmptiedMillis(Revision sample) {
    return sample.body().modifiedMillis() != 0
        ? sample.body().modifiedMillis()
        : sample.timestamp();
  }

  private Body encodeBody() {
    ByteWriter writer = new ByteWriter();
    writer.writeList(
        files,
        (target, file) ->
            target
                .writeList(file.names(), ByteWriter::writeBytes)
                .writeVarint(file.size())
                .writeSignedVarint(file.modifiedMillis()));
    return Body.of(RecordType.PROPERTY, Id.NONE, writer.toByteArray());
  }

  /** Returns the records of the subdirectories or non-empty files that have the smallest IDs. */
  private static IntStream streamChildren(
      ReplicaSnapshot snapshot, int directory, RecordType type) {
    RecordTable table = snapshot.getTable();
    NavigableSet<Id> ids = new TreeSet<>();
    snapshot.forEachChild(
        directory,
        row -> {
          if (table.getType(row) == type
              && (type == RecordType.DIRECTORY || table.getSize(row) > 0)) {
            ids.add(table.getRecordId(table.getRecord(row)));
            if (ids.size() > MAX_FILES) {
              ids.removeLast();
            }
          }
        });
    return ids.stream().mapToInt(table::findRecord);
  }

  private static int findFileBelow(ReplicaSnapshot snapshot, int directory) {
    IntList directories = IntArrayList.of(directory);
    for (int index = 0; index < Math.min(directories.size(), MAX_DIRECTORIES_PER_FILE); index++) {
      int file =
          streamChildren(snapshot, directories.getInt(index), RecordType.FILE)
              .findFirst()
              .orElse(NONE);
      if (file != NONE) {
        return file;
      }
      streamChildren(snapshot, directories.getInt(index), RecordType.DIRECTORY)
          .forEach(directories::add);
    }
    return NONE;
  }

  private static SampledFile describeFile(ReplicaSnapshot snapshot, int directory, int file) {
    RecordTable table = snapshot.getTable();
    List<byte[]> names = new ArrayList<>();
    // Unlike the getters of single columns, readWinner rejects a damaged row.
    for (int record = file;
        record != directory;
        record = table.getParentRecord(snapshot.findRow(record))) {
      names.addFirst(table.readWinner(snapshot.findRow(record)).body().data());
    }
    Body body = table.readWinner(snapshot.findRow(file)).body();
    return new SampledFile(names, body.size(), body.modifiedMillis());
  }
}
