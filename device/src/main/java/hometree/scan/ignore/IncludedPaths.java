package hometree.scan.ignore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.replica.Transaction;
import hometree.scan.disk.FileName;
import hometree.scan.disk.VolumePath;
import hometree.scan.ignore.ExclusionList.Location;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * Records where a directory has moved while it was excluded. No scan has followed its entries, so
 * only this tells them from their copies once their inodes have changed.
 */
public final class IncludedPaths {
  private IncludedPaths() {}

  /** Records the moves among {@code locations}, whose causes leave the list of {@code volume}. */
  public static void recordMoves(Transaction transaction, Id volume, List<Location> locations) {
    locations.stream()
        .filter(location ->
            location.isFound() && !location.current().path().equals(location.cause().path()))
        .collect(groupingBy(location -> createKey(volume, location.cause().path())))
        .forEach((key, moves) -> {
          ByteWriter writer =
              new ByteWriter()
                  .writeList(
                      moves,
                      (item, move) -> DirectoryFingerprint.writePath(item, move.current().path()));
          transaction.putResolved(key, Body.of(RecordType.PROPERTY, Id.NONE, writer.toByteArray()));
        });
  }

  /**
   * Returns whether the entry that was excluded from {@code formerPath} at {@code exclusionMillis}
   * has since been included at {@code path}.
   */
  public static boolean hasMovedTo(
      ReplicaSnapshot snapshot,
      Id volume,
      VolumePath formerPath,
      long exclusionMillis,
      VolumePath path) {
    List<FileName> names = formerPath.getNames();
    for (int depth = 1; depth <= names.size(); depth++) {
      Revision moves =
          snapshot.findWinner(createKey(volume, VolumePath.ofSuffix(names.subList(0, depth), 0)));
      if (moves != null && moves.timestamp() >= exclusionMillis) {
        List<FileName> suffix = names.subList(depth, names.size());
        if (new ByteReader(moves.body().data())
            .readList(DirectoryFingerprint::readPath).stream()
                .map(directory -> Stream.concat(directory.getNames().stream(), suffix.stream()))
                .anyMatch(moved -> moved.toList().equals(path.getNames()))) {
          return true;
        }
      }
    }
    return false;
  }

  private static RecordKey createKey(Id volume, VolumePath directory) {
    UUID pathHash = UUID.nameUUIDFromBytes(directory.toString().getBytes(UTF_8));
    return new RecordKey(volume, Fields.INCLUDED_PATHS_PREFIX + pathHash);
  }
}
