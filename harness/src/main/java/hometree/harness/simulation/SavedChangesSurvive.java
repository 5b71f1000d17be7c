package hometree.harness.simulation;

import hometree.index.ReplicaSnapshot;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import java.util.Objects;

/**
 * P1: a replica holds every change that it acknowledged, and each change that it holds is current,
 * superseded by an edit that had seen it, or kept as a loser.
 */
record SavedChangesSurvive(ReferenceModel model) implements Invariant {
  @Override
  public void check(SimulatedProcess process, ReplicaSnapshot snapshot) {
    for (Id change : process.machine.acknowledged) {
      require(
          snapshot.covers(change),
          () -> process.machine + " lost the acknowledged change " + change);
    }
    if (process.indexDamage.isSuspect()) {
      // Reading the records would report the damage for the replica.
      return;
    }
    for (RecordKey key : model.getRecordKeys()) {
      RecordState computed = model.computeState(key, snapshot::covers);
      RecordState expected = computed.leaves().isEmpty() ? null : computed;
      RecordState actual = snapshot.findState(key);
      require(
          Objects.equals(expected, actual),
          () -> process.machine + " has " + actual + ", expected " + expected);
    }
  }
}
