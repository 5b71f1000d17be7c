package hometree.harness.simulation;

import hometree.codec.BodyCodec;
import hometree.harness.Counters;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Change;
import hometree.model.DeviceId;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Revision;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The revisions of the entries of a volume with a marker are totally ordered: of any two that a
 * replica shows, the writer of the later one held the earlier one. A device that waits may only
 * renew a content version, and in no state does such a revision win against another kind. A
 * salvaged copy has the author, timestamp and value of its original, and is checked as that
 * revision.
 */
final class MarkedVolumesHaveOneWriter implements Invariant {
  /** The writer of {@code later} lacked {@code earlier}, which is harmless only if that is lost. */
  private record Fork(String volume, Id earlier, Id later) {}

  private final ReferenceModel model;
  private final SimulatedDisks disks;
  private final Counters counters;
  private final Set<Id> shownChanges = new HashSet<>();
  private final Map<Id, List<Id>> revisionsByVolume = new HashMap<>();
  private final Map<Id, DeviceId> authors = new HashMap<>();
  private final Map<Id, List<Id>> salvagedCopies = new HashMap<>();
  private final Set<RecordKey> renewedKeys = new HashSet<>();
  private final List<Fork> forks = new ArrayList<>();

  MarkedVolumesHaveOneWriter(World world, SimulatedDisks disks) {
    this.model = world.model;
    this.counters = world.counters;
    this.disks = disks;
  }

  /** The first state that shows a revision is that of its writer, or of a drive's next host. */
  @Override
  public void check(SimulatedProcess process, ReplicaSnapshot snapshot) {
    if (shownChanges.size() < model.getChanges().size()) {
      for (Change change : model.getChanges()) {
        Revision revision = change.revision();
        if (!shownChanges.contains(revision.id()) && snapshot.covers(revision.id())) {
          shownChanges.add(revision.id());
          authors.put(revision.id(), snapshot.getAuthor(revision.id()));
          if (revision.body().type().isDiskEntry()) {
            addRevision(snapshot, revision);
          }
        }
      }
    }
    for (Fork fork : forks) {
      require(
          !isShown(snapshot, fork.earlier()) || !isShown(snapshot, fork.later()),
          () -> process.machine + " shows " + fork);
    }
    for (RecordKey key : renewedKeys) {
      List<Revision> leaves = model.computeState(key, snapshot::covers).leaves();
      require(
          leaves.stream().allMatch(this::isRenewal) || !isRenewal(leaves.getFirst()),
          () -> process.machine + " shows a renewal as the winner of " + leaves);
    }
  }

  private boolean isShown(ReplicaSnapshot snapshot, Id revision) {
    return snapshot.covers(revision)
        || salvagedCopies.getOrDefault(revision, List.of()).stream().anyMatch(snapshot::covers);
  }

  private void addRevision(ReplicaSnapshot snapshot, Revision revision) {
    Revision volume = model.getChange(revision.key().subject()).revision();
    while (volume.body().type().isDiskEntry() && !volume.body().parent().isNone()) {
      volume = model.getChange(volume.body().parent()).revision();
    }
    // A salvage creates deleted substitutes, which describe nothing on a disk.
    if (volume.body().type() != RecordType.VOLUME
        || model.getChange(revision.key().subject()).revision().body().deleted()) {
      return;
    }
    String name = BodyCodec.decodeVolume(volume.body()).name();
    List<Id> originals = listSalvagedOriginals(snapshot, revision);
    if (isRenewal(revision)) {
      renewedKeys.add(revision.key());
      counters.increment("renewals by waiting devices");
    } else if (!originals.isEmpty()) {
      originals.forEach(original ->
          salvagedCopies.computeIfAbsent(original, _ -> new ArrayList<>()).add(revision.id()));
      counters.increment("salvaged revisions of disk entries");
    } else if (!disks.getFileSystem(name).isReadOnly) {
      List<Id> earlierRevisions =
          revisionsByVolume.computeIfAbsent(volume.id(), _ -> new ArrayList<>());
      earlierRevisions.stream()
          .filter(earlier -> !isShown(snapshot, earlier))
          .forEach(earlier -> forks.add(new Fork(name, earlier, revision.id())));
      earlierRevisions.add(revision.id());
      List<Revision> leaves = model.computeState(revision.key(), snapshot::covers).leaves();
      require(
          leaves.stream().skip(1).allMatch(this::isRenewal),
          () -> name + " has the concurrent revisions " + leaves);
      counters.increment("revisions of marked volumes");
    }
  }

  /** Returns the revisions that {@code revision} repeats and {@code snapshot} lacks. */
  private List<Id> listSalvagedOriginals(ReplicaSnapshot snapshot, Revision revision) {
    Body body = revision.body();
    return model.getChanges().stream()
        .map(Change::revision)
        .filter(original ->
            original.timestamp() == revision.timestamp()
                && !snapshot.covers(original.id())
                && original.body().type() == body.type()
                && original.body().deleted() == body.deleted()
                && original.body().size() == body.size()
                && Arrays.equals(original.body().data(), body.data())
                && snapshot.getAuthor(revision.id()).equals(authors.get(original.id())))
        .map(Revision::id)
        // A salvage precedes every scan. A later scan can repeat a lost revision exactly.
        .filter(original ->
            forks.stream()
                .noneMatch(
                    fork -> fork.earlier().equals(original) && snapshot.covers(fork.later())))
        .toList();
  }

  /** Returns whether {@code revision} differs from a parent only in its content version. */
  private boolean isRenewal(Revision revision) {
    Body body = revision.body();
    return model.getChange(revision.id()).parents().stream()
        .map(parent -> model.getChange(parent).revision())
        .filter(parent -> parent.timestamp() == revision.timestamp())
        .map(Revision::body)
        .anyMatch(parent -> body.equals(parent.withNewContentVersion()));
  }
}
