package hometree.harness.identity;

import hometree.harness.identity.DeviceState.Leaf;
import hometree.harness.identity.DeviceState.ListedEntry;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** A2: no restart, rescan, move or repair changes a value or brings back a superseded one. */
final class AnnotationsNeverRevert implements IdentityInvariant {
  private record Ranking(AnnotationWrite winner, AnnotationWrite loser) {}

  private final AnnotationLog log;
  private final Set<Ranking> rankings = new HashSet<>();

  AnnotationsNeverRevert(AnnotationLog log) {
    this.log = log;
  }

  @Override
  public void checkState(int device, DeviceState state) {
    Set<AnnotationWrite> superseded = new HashSet<>();
    for (AnnotationWrite write : log.getWrites()) {
      if (write.holders.get(device)) {
        superseded.addAll(write.supersededWrites);
      }
    }
    for (ListedEntry entry : state.listAllEntries()) {
      entry
          .fields()
          .forEach((field, leaves) -> {
            for (Leaf leaf : leaves) {
              List<AnnotationWrite> related = log.listSources(entry, field, leaf);
              List<AnnotationWrite> sources =
                  related.isEmpty() ? log.listWrites(field, leaf.value()) : related;
              require(
                  leaf.value() == null || sources.isEmpty() || !superseded.containsAll(sources),
                  () -> "device " + device + " shows the superseded " + sources + " on " + entry);
            }
            checkWinner(device, entry, field);
          });
    }
  }

  /** Of two conflicting writes, the same one wins on every device and at every time. */
  private void checkWinner(int device, ListedEntry entry, String field) {
    List<Leaf> leaves = entry.getLeaves(field);
    AnnotationWrite winner = log.findSource(field, leaves.getFirst());
    for (Leaf leaf : leaves.subList(1, leaves.size())) {
      AnnotationWrite loser = log.findSource(field, leaf);
      if (winner != null && loser != null) {
        rankings.add(new Ranking(winner, loser));
        require(
            !rankings.contains(new Ranking(loser, winner)),
            () ->
                "device "
                    + device
                    + " shows "
                    + entry
                    + ", but "
                    + winner
                    + " had lost to "
                    + loser);
      }
    }
  }
}
