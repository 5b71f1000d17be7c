package hometree.scan.diff;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.codec.MalformedDataException;
import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.scan.record.Records;
import hometree.tree.identity.Anchor;
import hometree.tree.identity.Component;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ref.WeakReference;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the latest deletions of annotated files on the volume's own disk, where a restore of the
 * state directory does not undo them. Nothing else tells a reused path from a save before a sync.
 */
final class DeletionLog {
  private record Deletion(Id file, Id revision, long timestamp) {
    static Deletion read(ByteReader reader) {
      return new Deletion(reader.readId(), reader.readId(), reader.readLong());
    }

    static void write(ByteWriter writer, Deletion deletion) {
      writer.writeId(deletion.file).writeId(deletion.revision).writeLong(deletion.timestamp);
    }
  }

  private static final Logger logger = LoggerFactory.getLogger(DeletionLog.class);

  private static final String FILE_NAME = "deletions";
  private static final int MAX_DELETION_COUNT = 100_000;

  /** A deletion has at most 34 bytes. */
  private static final int MAX_FILE_BYTES = 40 * MAX_DELETION_COUNT;

  private final ScanContext context;
  private WeakReference<RecordTable> examinedTable = new WeakReference<>(null);
  private int examinedRowCount;
  private List<Deletion> currentDeletions = List.of();
  private Set<Id> loggedFiles = Set.of();
  private List<Deletion> storedDeletions = List.of();

  DeletionLog(ScanContext context) {
    this.context = context;
  }

  /** Repeats the stored deletions that the replica lacks, where their paths have been reused. */
  void repairReusedPaths() {
    storedDeletions = readDeletions();
    for (Deletion deletion : storedDeletions) {
      if (!context.getSnapshot().covers(deletion.revision)) {
        ReusedPathRepair.repairLostDeletion(context, deletion.file, deletion.timestamp);
      }
    }
  }

  /**
   * Stores the replica's deletions if they have changed. It must follow {@link #repairReusedPaths}.
   */
  void writeDeletions() {
    updateCurrentDeletions(context.getSnapshot());
    if (currentDeletions.equals(storedDeletions)) {
      return;
    }
    try {
      byte[] content =
          new ByteWriter().writeList(currentDeletions, Deletion::write).toChecksummedArray();
      context
          .fileSystem()
          .getMetadataFiles()
          .replaceFile(FILE_NAME, output -> output.write(content));
      storedDeletions = currentDeletions;
    } catch (IOException e) {
      logger.debug("cannot write the deletion log of volume {}", context.volume(), e);
    }
  }

  private List<Deletion> readDeletions() {
    try (InputStream input = context.fileSystem().getMetadataFiles().openFile(FILE_NAME)) {
      // A log that cannot be replaced may name a file that has returned since.
      byte[] content =
          context.fileSystem().canReplaceMarker() ? input.readNBytes(MAX_FILE_BYTES) : null;
      return content == null
          ? List.of()
          : ByteReader.ofChecksummed(content).readList(Deletion::read);
    } catch (IOException | MalformedDataException e) {
      logger.debug("cannot read the deletion log of volume {}", context.volume(), e);
      return List.of();
    }
  }

  private void updateCurrentDeletions(ReplicaSnapshot snapshot) {
    RecordTable table = snapshot.getTable();
    int firstRow = examinedTable.refersTo(table) ? examinedRowCount : 0;
    examinedTable = new WeakReference<>(table);
    examinedRowCount = snapshot.getRowCount();
    if (IntStream.range(firstRow, examinedRowCount).noneMatch(row -> mayChangeLog(table, row))) {
      return;
    }
    Stream<Id> newFiles =
        IntStream.range(firstRow, examinedRowCount)
            .filter(row -> isCompleteDeletion(table, row))
            .mapToObj(row -> Records.getId(table, row));
    TreeSet<Deletion> latest =
        new TreeSet<>(
            Comparator.comparingLong(Deletion::timestamp).thenComparing(Deletion::revision));
    Stream.concat(currentDeletions.stream().map(Deletion::file), newFiles)
        .map(file -> snapshot.findWinner(RecordKey.ofEntity(file)))
        .filter(Objects::nonNull)
        .filter(winner -> isDeletionWithoutSuccessor(snapshot, winner))
        .map(winner -> new Deletion(winner.key().subject(), winner.id(), winner.timestamp()))
        .forEach(deletion -> {
          if (latest.add(deletion) && latest.size() > MAX_DELETION_COUNT) {
            latest.removeFirst();
          }
        });
    currentDeletions = List.copyOf(latest);
    loggedFiles = latest.stream().map(Deletion::file).collect(Collectors.toSet());
  }

  private boolean mayChangeLog(RecordTable table, int row) {
    return table.getType(row) == RecordType.PROPERTY
        ? table.getField(table.getRecord(row)).startsWith(Fields.EDGE_PREFIX)
        : isCompleteDeletion(table, row)
            || (!loggedFiles.isEmpty() && loggedFiles.contains(Records.getId(table, row)));
  }

  /** The deletion of a file without annotations has no name. */
  private static boolean isCompleteDeletion(RecordTable table, int row) {
    return table.isDeleted(row)
        && table.getType(row) == RecordType.FILE
        && table.readData(row).length > 0;
  }

  /** A successor may be the file at the same path, as after a slow save. */
  private boolean isDeletionWithoutSuccessor(ReplicaSnapshot snapshot, Revision winner) {
    Id file = winner.key().subject();
    Anchor anchor = winner.body().deleted() ? Anchor.findStored(snapshot, file) : null;
    return anchor != null
        && anchor.getVolume().equals(context.volume())
        && Component.of(snapshot, file).listLiveMembers().isEmpty();
  }
}
