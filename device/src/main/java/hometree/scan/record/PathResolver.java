package hometree.scan.record;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Id;
import hometree.model.RecordType;
import hometree.scan.disk.FileName;
import hometree.scan.disk.VolumePath;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds the records of paths on one volume, in one snapshot. */
public final class PathResolver {
  /** The deepest recorded directory on a path, and how many names of the path lead to it. */
  public record Prefix(Id directory, int nameCount) {}

  private final ReplicaSnapshot snapshot;
  private final Id volume;
  private final Map<Id, KnownEntries> directories = new HashMap<>();

  public PathResolver(ReplicaSnapshot snapshot, Id volume) {
    this.snapshot = snapshot;
    this.volume = volume;
  }

  public Prefix resolvePrefix(List<FileName> names) {
    return resolvePrefix(volume, names);
  }

  public Prefix resolvePrefix(Id start, List<FileName> names) {
    Id directory = start;
    int count = 0;
    for (; count < names.size(); count++) {
      Id child = findChild(directory, names.get(count), RecordType.DIRECTORY);
      if (child == null) {
        break;
      }
      directory = child;
    }
    return new Prefix(directory, count);
  }

  public @Nullable Id findRecord(VolumePath path, RecordType type) {
    List<FileName> names = path.getParent().getNames();
    Prefix parent = resolvePrefix(names);
    return parent.nameCount() < names.size()
        ? null
        : findChild(parent.directory(), path.getName(), type);
  }

  private @Nullable Id findChild(Id directory, FileName name, RecordType type) {
    KnownEntries known = directories.get(directory);
    if (known == null) {
      known = KnownEntries.ofNames(snapshot, directory, List.of(name));
    }
    if (known.isComplete()) {
      directories.put(directory, known);
    }
    int row = known.claimRow(name, type);
    return row == RecordTable.NONE ? null : Records.getId(known.getTable(), row);
  }
}
