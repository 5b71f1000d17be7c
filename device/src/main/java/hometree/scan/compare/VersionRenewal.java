package hometree.scan.compare;

import hometree.index.ReplicaSnapshot;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.replica.Replica;
import hometree.scan.read.LocalFiles;
import hometree.scan.read.LocalFiles.UnverifiedFile;
import hometree.scan.record.Records;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;

/**
 * Gives nominated files that are unverified and have no digest the new content versions that
 * reading them would. It precedes all hashing and reads no byte, so that the tree stops changing
 * soon after a scan, however long the comparison takes.
 */
final class VersionRenewal {
  private static final int MAX_FILES_PER_COMMIT = 4096;

  private VersionRenewal() {}

  /**
   * Renews the first of the renewable rows of {@code queue}, and queues them for a fingerprint.
   *
   * @return a snapshot that has the new revisions
   */
  static ReplicaSnapshot renewNextBatch(
      Replica replica, ReplicaSnapshot snapshot, LocalFiles localFiles, ComparisonQueue queue) {
    RoaringBitmap rows = queue.renewableRows.limit(MAX_FILES_PER_COMMIT);
    queue.renewableRows.andNot(rows);
    Map<Id, List<UnverifiedFile>> filesByVolume = new LinkedHashMap<>();
    for (int row : rows) {
      UnverifiedFile file =
          snapshot.isLive(row)
              ? localFiles.findUnverified(Records.getId(snapshot.getTable(), row))
              : null;
      if (file != null) {
        filesByVolume.computeIfAbsent(file.volume(), _ -> new ArrayList<>()).add(file);
      }
    }
    List<UnverifiedFile> files = new ArrayList<>();
    filesByVolume.values().forEach(each -> files.addAll(selectReadable(localFiles, each)));
    if (files.isEmpty()) {
      return snapshot;
    }
    localFiles.renewVersions(files);
    ReplicaSnapshot current = replica.getSnapshot();
    for (UnverifiedFile file : files) {
      int row = Records.findRow(current, file.id());
      if (row >= snapshot.getRowCount()) {
        queue.candidateRows.add(row);
        if (queue.improbableRows.contains(Records.findRow(snapshot, file.id()))) {
          queue.improbableRows.add(row);
        }
      }
    }
    return current;
  }

  /** {@code files} are on one volume. The job of any other reports its failure and defers it. */
  private static List<UnverifiedFile> selectReadable(
      LocalFiles localFiles, List<UnverifiedFile> files) {
    LocalFiles.StorageProbe probe = localFiles.createStorageProbe();
    List<UnverifiedFile> readable = new ArrayList<>();
    return localFiles.runOnDisk(
            files.getFirst().id(),
            List.of(() ->
                files.stream().filter(file -> isReadable(probe, file)).forEach(readable::add)))
        ? readable
        : List.of();
  }

  private static boolean isReadable(LocalFiles.StorageProbe probe, UnverifiedFile file) {
    try {
      return !probe.readStorage(file.id()).isPlaceholder();
    } catch (HometreeException e) {
      return false;
    }
  }
}
