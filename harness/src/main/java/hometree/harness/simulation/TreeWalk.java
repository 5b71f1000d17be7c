package hometree.harness.simulation;

import hometree.harness.InvariantViolation;
import hometree.tree.Entry;
import hometree.tree.TreeView;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Every entry of a tree with its path, in listing order. */
final class TreeWalk {
  /** The workload has fewer containers than this, so a deeper path is a cycle. */
  private static final int MAX_PATH_LENGTH = 20_000;

  private final List<Map.Entry<String, Entry>> entries = new ArrayList<>();

  TreeWalk(TreeView view) {
    visitChildren(view, "");
  }

  List<Map.Entry<String, Entry>> getEntries() {
    return entries;
  }

  private void visitChildren(TreeView view, String path) {
    if (path.length() > MAX_PATH_LENGTH) {
      throw new InvariantViolation("TreeIsComplete", "the tree has a cycle at " + path);
    }
    view.iterate(path.isEmpty() ? "/" : path, 0)
        .forEachRemaining(entry -> {
          String childPath = path + "/" + entry.name();
          entries.add(Map.entry(childPath, entry));
          if (entry.isDirectory()) {
            visitChildren(view, childPath);
          }
        });
  }
}
