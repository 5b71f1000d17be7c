package hometree.backup;

import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.tree.Entry;
import hometree.tree.TreeView;
import hometree.tree.column.Names;
import hometree.tree.name.TreePaths;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One backup and its relation to a restored path.
 *
 * @param innerPath the restored path relative to the source, if it is below that
 * @param outerPath the source relative to the restored path, with a final slash, if it is below
 */
record RestorePart(Backup backup, String innerPath, String outerPath) {
  /**
   * Returns null unless the source of {@code backup} is at, above or below {@code path}. The path
   * at which it was added counts only while no other entry had that path.
   */
  static @Nullable RestorePart match(TreeView view, Backup backup, String path, long millis) {
    RestorePart current = match(backup, backup.getCurrentPath(view), path);
    RestorePart former = match(backup, backup.sourcePath(), path);
    if (former == null || (current != null && current.outerPath.isEmpty())) {
      return current;
    }
    boolean isFormerValid;
    if (former.outerPath.isEmpty()) {
      Entry successor = view.find(backup.sourcePath());
      isFormerValid = successor == null || millis < findSinceMillis(view, successor);
    } else {
      isFormerValid = millis < findSinceMillis(view, backup.findSource(view));
    }
    return isFormerValid ? former : current;
  }

  /** Returns whether {@code path}, which is relative to the restored one, is in the source. */
  boolean contains(String path) {
    return Names.foldText(path + "/").startsWith(Names.foldText(outerPath));
  }

  static List<String> foldPath(String path) {
    return TreePaths.splitPath(path).stream().map(Names::foldText).toList();
  }

  private static @Nullable RestorePart match(Backup backup, String sourcePath, String path) {
    List<String> names = TreePaths.splitPath(path);
    List<String> source = TreePaths.splitPath(sourcePath);
    int depth = Math.min(names.size(), source.size());
    return foldPath(sourcePath).subList(0, depth).equals(foldPath(path).subList(0, depth))
        ? new RestorePart(
            backup,
            String.join("/", names.subList(depth, names.size())),
            source.stream().skip(depth).map(name -> name + "/").collect(Collectors.joining()))
        : null;
  }

  /** Returns since when {@code entry} has had its name and parent. */
  private static long findSinceMillis(TreeView view, @Nullable Entry entry) {
    RecordState state =
        entry == null || entry.recordId().isNone()
            ? null
            : view.getSnapshot().findState(RecordKey.ofEntity(entry.recordId()));
    return state == null ? Long.MIN_VALUE : SourceFiles.findFirstEqualRevision(state).timestamp();
  }
}
