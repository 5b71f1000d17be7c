package hometree.upload;

import hometree.scan.disk.FileName;
import hometree.scan.disk.VolumePath;
import hometree.scan.record.Records;
import hometree.tree.Entry;
import hometree.tree.TreeView;
import hometree.tree.column.Names;
import org.jspecify.annotations.Nullable;

/**
 * The tree ignores case and Unicode form, and a disk may not. This finds the spelling that the disk
 * has for a requested path, in one snapshot. Not thread-safe.
 */
final class Spellings {
  private final HostContext host;
  private final VolumeRecords records;
  private final TreeView view;
  private final @Nullable Entry volumeEntry;

  Spellings(HostContext host, VolumeRecords records) {
    this.host = host;
    this.records = records;
    view = host.tree().getBackgroundView();
    volumeEntry = view.findById(host.volume());
  }

  /** Returns {@code requested} with the spelling of each entry on it that is listed. */
  VolumePath resolvePath(VolumePath requested) {
    VolumePath path = VolumePath.ROOT;
    for (FileName name : requested.getNames()) {
      path = resolveName(path.resolve(name));
    }
    return path;
  }

  /** As {@link #resolvePath}, for the last name only. */
  VolumePath resolveName(VolumePath path) {
    Entry listed = volumeEntry == null ? null : view.find(volumeEntry.path() + "/" + path);
    VolumePath spelling =
        listed == null
            ? null
            : Records.findPath(view.getSnapshot(), host.volume(), listed.recordId());
    return spelling != null
            && !spelling.equals(path)
            && spelling.getParent().equals(path.getParent())
            && Names.foldText(spelling.toString()).equals(Names.foldText(path.toString()))
            && records.findEntry(path) == null
        ? spelling
        : path;
  }

  /**
   * Returns the shortest beginning of {@code requested} that is spelled otherwise, or all of it.
   */
  VolumePath findFirstDifference(VolumePath requested) {
    VolumePath path = VolumePath.ROOT;
    for (FileName name : requested.getNames()) {
      path = path.resolve(name);
      if (!resolveName(path).equals(path)) {
        break;
      }
    }
    return path;
  }
}
