package hometree.backup;

import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.tree.Entry;
import hometree.tree.TreeView;
import hometree.tree.column.Names;
import hometree.tree.name.TreePaths;
import java.util.ArrayList;
import java.util.List;

/**
 * A restored path as a catalog has it: with names on disk, where the tree adds suffixes.
 *
 * @param path relative to the source
 * @param exactNames see {@link RestoreQuery.ListEntries}
 * @param file the only one of its namesakes in a virtual folder that is meant, or {@link Id#NONE}
 */
record CatalogPath(String path, List<String> exactNames, Id file) {
  /** {@code innerPath} is the end of {@code treePath}. A name that the tree lacks is unchanged. */
  static CatalogPath resolve(TreeView view, String treePath, String innerPath) {
    List<String> treeNames = TreePaths.splitPath(treePath);
    List<String> names = new ArrayList<>();
    List<String> exactNames = new ArrayList<>();
    Id file = Id.NONE;
    for (int index = treeNames.size() - TreePaths.splitPath(innerPath).size();
        index < treeNames.size();
        index++) {
      String parentPath = "/" + String.join("/", treeNames.subList(0, index));
      Entry entry = view.find(TreePaths.joinPath(parentPath, treeNames.get(index)));
      Revision winner =
          entry == null || entry.recordId().isNone()
              ? null
              : view.getSnapshot().findWinner(RecordKey.ofEntity(entry.recordId()));
      String diskName =
          winner != null
                  && (winner.body().type() == RecordType.FILE
                      || winner.body().type() == RecordType.DIRECTORY)
              ? Names.decodeName(winner.body().data())
              : null;
      if (entry == null || diskName == null || diskName.equals(entry.name())) {
        names.add(treeNames.get(index));
        exactNames.add("");
        continue;
      }
      names.add(diskName);
      exactNames.add(diskName);
      // Without its suffix, the name may mean a namesake that the folder no longer has.
      boolean hasSuffix = !Names.foldText(treeNames.get(index)).equals(Names.foldText(diskName));
      if (hasSuffix && !entry.isDirectory() && view.resolve(parentPath).volume().isNone()) {
        file = entry.recordId();
      }
    }
    return new CatalogPath(String.join("/", names), exactNames, file);
  }
}
