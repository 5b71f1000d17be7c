package hometree.scan.ignore;

import hometree.scan.disk.FileName;
import hometree.scan.disk.VolumePath;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Accepts the former path of a file that was moved below another directory, such as that of a
 * version, if the tree would list the file there. The ignore files that moved along count too.
 * Consecutive paths share the rules of their common ancestors. Not thread-safe.
 */
public final class DisplacedFileFilter implements Predicate<VolumePath> {
  /** One directory, at its former and its present path. */
  private record Level(
      VolumePath path, VolumePath newPath, IgnoreScope scope, IgnoreScope newScope) {}

  private final IgnoreRules rules;
  private final VolumePath newRoot;

  /** The listed ancestors of the last path, from the root downward. */
  private final List<Level> levels = new ArrayList<>();

  public DisplacedFileFilter(IgnoreRules rules, VolumePath newRoot) {
    this.rules = rules;
    this.newRoot = newRoot;
  }

  /** Refuses {@code file} if its rules cannot be read. */
  @Override
  public boolean test(VolumePath file) {
    try {
      if (levels.isEmpty()) {
        levels.add(loadLevel(null, VolumePath.ROOT, newRoot));
      }
      List<FileName> names = file.getParent().getNames();
      for (int depth = 1; depth <= names.size(); depth++) {
        Level parent = levels.get(depth - 1);
        FileName name = names.get(depth - 1);
        if (depth < levels.size() && levels.get(depth).path.getName().equals(name)) {
          continue;
        }
        levels.subList(depth, levels.size()).clear();
        if (!isListed(parent, name, true)) {
          return false;
        }
        levels.add(loadLevel(parent, parent.path.resolve(name), parent.newPath.resolve(name)));
      }
      return isListed(levels.get(names.size()), file.getName(), false);
    } catch (IOException | UncheckedIOException _) {
      return false;
    }
  }

  private Level loadLevel(@Nullable Level parent, VolumePath path, VolumePath newPath)
      throws IOException {
    return new Level(
        path,
        newPath,
        rules.createScope(
            parent == null ? null : parent.scope, path, DirectoryTraits.SIGNATURE_NAMES),
        rules.createScope(
            parent == null ? null : parent.newScope, newPath, DirectoryTraits.SIGNATURE_NAMES));
  }

  private static boolean isListed(Level directory, FileName name, boolean isDirectory) {
    return directory.scope.findReason(name, isDirectory, /* mayBeMountPoint= */ false) == null
        && !directory.newScope.isIgnoredByContent(name, isDirectory, directory.scope);
  }
}
