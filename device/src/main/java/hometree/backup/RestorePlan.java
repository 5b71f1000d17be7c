package hometree.backup;

import hometree.content.ContentService;
import hometree.index.Household;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.tree.TreeView;
import hometree.tree.column.Names;
import hometree.tree.name.TreePaths;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The backups from which one path is restored. */
final class RestorePlan {
  /**
   * One backup and its relation to the restored path.
   *
   * @param innerPath the restored path relative to the source, if it is below that
   * @param outerPath the source relative to the restored path, with a final slash, if it is below
   */
  record Part(Backup backup, String innerPath, String outerPath) {}

  private final List<Part> parts = new ArrayList<>();

  /** Prefers, among the backups that contain {@code path}, a reachable, running and near one. */
  RestorePlan(TreeView view, ContentService content, List<Backup> backups, String path) {
    List<String> names = TreePaths.splitPath(path);
    List<String> folded = foldPath(path);
    Household household = view.getSnapshot().getHousehold();
    for (Backup backup : backups) {
      for (String sourcePath : List.of(backup.getCurrentPath(view), backup.sourcePath())) {
        List<String> source = TreePaths.splitPath(sourcePath);
        int depth = Math.min(names.size(), source.size());
        if (foldPath(sourcePath).subList(0, depth).equals(folded.subList(0, depth))) {
          String outerPath =
              source.stream().skip(depth).map(name -> name + "/").collect(Collectors.joining());
          parts.add(
              new Part(backup, String.join("/", names.subList(depth, names.size())), outerPath));
          break;
        }
      }
    }
    if (parts.isEmpty()) {
      throw new HometreeException(
          ErrorCode.NOT_FOUND, "no backup contains %s: see `hometree backup list`".formatted(path));
    }
    Predicate<Backup> isOffline =
        backup ->
            content.isOffline(
                backup.volume(),
                Objects.requireNonNull(household.volumes().get(backup.volume())).host());
    parts.sort(
        Comparator.comparingInt((Part part) -> part.outerPath().length())
            .thenComparing(part -> isOffline.test(part.backup()))
            .thenComparing(part -> part.backup().isStopped())
            .thenComparingInt(part -> part.innerPath().length()));
  }

  static List<String> foldPath(String path) {
    return TreePaths.splitPath(path).stream().map(Names::foldText).toList();
  }

  /** Returns the part of the backup {@code backupId}, or the first one for null. */
  Part findPart(@Nullable String backupId) {
    return parts.stream()
        .filter(part -> backupId == null || part.backup().id().equals(backupId))
        .findFirst()
        .orElseThrow(() ->
            new HometreeException(
                ErrorCode.CURSOR_EXPIRED, "the backup of this cursor is gone; start again"));
  }

  /** Returns the next part that {@code part} and those before it do not contain, or null. */
  @Nullable Part findNextPart(Part part) {
    List<Part> earlier = parts.subList(0, parts.indexOf(part) + 1);
    return parts.stream()
        .skip(earlier.size())
        .filter(next ->
            earlier.stream().noneMatch(other -> next.outerPath().startsWith(other.outerPath())))
        .findFirst()
        .orElse(null);
  }
}
