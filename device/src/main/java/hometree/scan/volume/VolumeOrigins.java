package hometree.scan.volume;

import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.Revision;
import hometree.replica.Replica;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.disk.VolumePath;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Records which volumes may share a disk whose inode numbers cannot show that. */
public final class VolumeOrigins {
  private VolumeOrigins() {}

  /**
   * Adds the volumes whose markers enclose {@code directory} to the {@link Fields#ORIGIN} of {@code
   * volume}. It must precede the fingerprints of that directory's files.
   */
  public static void recordMarkers(
      Replica replica, Id volume, VolumeFileSystem fileSystem, VolumePath directory)
      throws IOException {
    Set<String> origins = new TreeSet<>();
    for (byte[] content : fileSystem.readEnclosingMarkers(directory)) {
      Marker marker = Marker.parseContent(content);
      if (marker != null) {
        origins.add(marker.volume().toString());
      }
    }
    if (origins.isEmpty()) {
      origins.add(Id.NONE.toString());
    }
    origins.remove(volume.toString());
    RecordKey key = new RecordKey(volume, Fields.ORIGIN);
    Revision property = replica.getSnapshot().findWinner(key);
    List<String> recorded =
        property == null ? List.of() : List.of(property.body().decodeText().split(" ", -1));
    if (!recorded.containsAll(origins)) {
      origins.addAll(recorded);
      replica.write(transaction -> transaction.put(key, Body.ofText(String.join(" ", origins))));
    }
  }
}
