package hometree.harness.simulation;

import hometree.index.ReplicaSnapshot;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.tree.Entry;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * P2, for metadata: from its own state alone, a replica lists the winner of every live file exactly
 * once under {@code /Devices}, and no path twice.
 */
record TreeIsComplete(ReferenceModel model) implements Invariant {
  @Override
  public void check(SimulatedProcess process, ReplicaSnapshot snapshot) {
    if (process.indexDamage.isSuspect()) {
      return;
    }
    List<Id> expected = new ArrayList<>();
    for (RecordKey key : model.getRecordKeys()) {
      if (key.isEntity() && snapshot.covers(key.subject())) {
        Revision winner = model.computeState(key, snapshot::covers).winner();
        if (winner.body().type() == RecordType.FILE && !winner.body().deleted()) {
          expected.add(winner.id());
        }
      }
    }
    List<Id> actual = new ArrayList<>();
    Set<String> paths = new HashSet<>();
    for (Map.Entry<String, Entry> entry : new TreeWalk(process.tree.getView()).getEntries()) {
      require(
          paths.add(entry.getKey()), () -> process.machine + " lists " + entry.getKey() + " twice");
      if (entry.getKey().startsWith("/Devices/") && !entry.getValue().isDirectory()) {
        actual.add(entry.getValue().revision());
      }
    }
    Collections.sort(expected);
    Collections.sort(actual);
    require(
        expected.equals(actual),
        () -> process.machine + " lists the revisions " + actual + ", expected " + expected);
  }
}
