package hometree.scan.identity;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Fields;
import hometree.tree.identity.PinnedDirectories;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;

/** Tests whether an entry takes part in a component, without reading the component. */
public final class Members {
  private Members() {}

  /** Returns whether the entry {@code record} has, or had, an annotation, an edge or a pin. */
  public static boolean isMember(ReplicaSnapshot snapshot, int record) {
    RecordTable table = snapshot.getTable();
    IntList rows = new IntArrayList();
    if (record != RecordTable.NONE) {
      snapshot.forEachProperty(record, rows::add);
    }
    return !rows.isEmpty()
        && rows.intStream()
            .anyMatch(row -> isMembershipField(table.getField(table.getRecord(row))));
  }

  static boolean isMembershipField(String field) {
    return Fields.isAnnotation(field)
        || field.startsWith(Fields.EDGE_PREFIX)
        || field.equals(PinnedDirectories.FIELD);
  }
}
