package hometree.tree.report;

import hometree.tree.Entry;
import hometree.tree.EntryType;
import hometree.tree.TreeView;
import java.util.List;

/**
 * The regular files below one path. A file with several names, as hard links and virtual folders
 * give it, counts once in {@code total} and once in each child that shows it.
 *
 * @param uncompared the files in {@code total} that may share storage with another one in it, until
 *     their owners have compared them
 * @param childCount the number of children, of which {@code children} holds the largest
 */
public record DiskUsage(Total total, Total uncompared, int childCount, List<Child> children) {
  public record Total(long byteCount, long fileCount) {}

  public record Child(Entry entry, Total total) {}

  /** Measures {@code path} and returns its {@code limit} largest children, largest first. */
  public static DiskUsage measurePath(TreeView view, String path, int limit) {
    Entry entry = view.resolve(path);
    if (!entry.isDirectory()) {
      Total total = entry.type() == EntryType.FILE ? new Total(entry.size(), 1) : new Total(0, 0);
      return new DiskUsage(total, new Total(0, 0), 0, List.of());
    }
    return UsageMeter.measurePath(view, path, limit);
  }
}
