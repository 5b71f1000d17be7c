package hometree.scan.diff;

import hometree.index.ReplicaSnapshot;
import hometree.model.Id;
import hometree.model.RecordType;
import hometree.scan.disk.FileName;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumePath;
import hometree.scan.ignore.SharedEntries;
import hometree.scan.record.PathResolver;
import hometree.scan.record.Records;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers the questions of the ignore rules from the newest snapshot. */
record RecordedEntries(ScanContext context) implements SharedEntries {
  private static final int MAX_COMPARED_ENTRIES = 16;

  @Override
  public boolean isEmpty() {
    ReplicaSnapshot snapshot = context.getSnapshot();
    return !snapshot.covers(context.volume())
        || Records.listChildRows(snapshot, context.volume()).isEmpty();
  }

  @Override
  public boolean listsDirectory(VolumePath path, FileStatus status) {
    ReplicaSnapshot snapshot = context.getSnapshot();
    return Stream.concat(
            Stream.ofNullable(findDirectory(snapshot, path)), streamRecords(snapshot, status))
        .anyMatch(directory -> hasRecordedEntries(snapshot, directory, path));
  }

  @Override
  public boolean listsFile(VolumePath path) {
    FileStatus status = context.fileSystem().tryReadStatus(path);
    return status != null
        && streamRecords(context.getSnapshot(), status)
            .map(context::findPath)
            .anyMatch(recorded -> path.equals(recorded) || !hasInode(recorded, status));
  }

  private boolean hasInode(@Nullable VolumePath path, FileStatus expected) {
    FileStatus status = path == null ? null : context.fileSystem().tryReadStatus(path);
    return status != null && status.identity() == expected.identity();
  }

  /** Returns the live records of an inode. A number that may have been reused has none. */
  private Stream<Id> streamRecords(ReplicaSnapshot snapshot, FileStatus status) {
    return status.hasUniqueIdentity()
        ? context.baselines().findByIdentity(status.identity()).stream()
            .filter(id -> !Records.isDeleted(snapshot, id))
        : Stream.empty();
  }

  private boolean hasRecordedEntries(ReplicaSnapshot snapshot, Id directory, VolumePath path) {
    IntList rows = Records.listChildRows(snapshot, directory);
    return rows.isEmpty()
        ? isEmptyOnDisk(path)
        : rows.intStream()
            .limit(MAX_COMPARED_ENTRIES)
            .mapToObj(row -> new FileName(snapshot.getTable().readWinner(row).body().data()))
            .anyMatch(name ->
                name.isValid() && context.fileSystem().tryReadStatus(path.resolve(name)) != null);
  }

  @Override
  public boolean hasRecord(VolumePath path, FileStatus status) {
    ReplicaSnapshot snapshot = context.getSnapshot();
    return findDirectory(snapshot, path) != null
        || context.baselines().findByIdentity(status.identity()).stream()
            .anyMatch(id -> !Records.isDeleted(snapshot, id));
  }

  private @Nullable Id findDirectory(ReplicaSnapshot snapshot, VolumePath path) {
    return new PathResolver(snapshot, context.volume()).findRecord(path, RecordType.DIRECTORY);
  }

  private boolean isEmptyOnDisk(VolumePath path) {
    AtomicBoolean isEmpty = new AtomicBoolean(true);
    try {
      context.fileSystem().listDirectory(path, (_, _) -> isEmpty.set(false));
    } catch (IOException _) {
      return false;
    }
    return isEmpty.get();
  }
}
