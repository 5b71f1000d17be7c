package hometree.tree;

import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.Revision;
import java.util.Arrays;
import java.util.Comparator;

/** Lists the deleted virtual folders of one state. */
final class DeletedFolders {
  private DeletedFolders() {}

  /** Returns the folders, the last deleted first. */
  static PageSource<DeletedFolder> openSource(TreeState state) {
    int[] rows =
        state.folders.listDeletedIds().stream()
            .map(id -> state.snapshot.findRow(RecordKey.ofEntity(id)))
            .sorted(Comparator.comparing(state.table::readWinner).reversed())
            .mapToInt(Integer::intValue)
            .toArray();
    return new RowListSource<>(
        rows, page -> Arrays.stream(page).mapToObj(row -> describeFolder(state, row)).toList());
  }

  private static DeletedFolder describeFolder(TreeState state, int row) {
    Revision deletion = state.table.readWinner(row);
    Id id = deletion.key().subject();
    return new DeletedFolder(
        id,
        state.folders.getLastPath(id),
        state.household.getDeviceName(state.snapshot.getAuthor(deletion.id())),
        deletion.timestamp());
  }
}
