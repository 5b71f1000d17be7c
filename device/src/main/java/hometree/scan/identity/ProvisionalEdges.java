package hometree.scan.identity;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.replica.Transaction;
import hometree.scan.disk.FileName;
import hometree.scan.disk.FileStatus;
import hometree.tree.identity.Component;
import hometree.tree.identity.DirectorySample;
import hometree.tree.identity.Edges;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Withdraws the edges that later evidence refutes: the source is back with its volume, or the
 * target is the moved copy that a person had detached from the source. An edge stays if an edit
 * relies on it, so no record of an annotation changes.
 */
record ProvisionalEdges(MatchContext context, Consumer<Consumer<Transaction>> edits) {
  /** Returns whether a match of {@code source}, a member of {@code component}, can be refuted. */
  static boolean isRefutable(
      MatchContext context, Component component, Source source, Matches.Evidence evidence) {
    return MatchVetoes.isByLikeness(evidence)
        && (context.roles().retirementMillis().containsKey(source.volume())
            || component.hasRejectedEdge()
            // The target may be the first half of a move of another member.
            || (!context.snapshot().isLive(source.row())
                && !component.listLiveMembers().isEmpty()));
  }

  /**
   * Returns the edit that connects {@code target} to {@code source}, which has moved there, instead
   * of to a member that was deleted before {@code target} appeared; null if there is no such edge.
   * A concurrent detachment of {@code source} then takes {@code target} along.
   */
  static @Nullable Consumer<Transaction> findSourceReplacement(
      MatchContext context, Component component, Source source, Candidate target) {
    long appearanceMillis = target.localRecordMillis();
    if (context.snapshot().isLive(source.row())
        || context.computeLocalMillis(source.history().revisions().getLast()) >= appearanceMillis
        || source.localDeletionMillis() < appearanceMillis - EntryHistory.MOVE_WINDOW_MILLIS
        || source.hasCoexistedWith(target)) {
      return null;
    }
    List<Id> neighbors = component.listNeighbors(target.getId());
    if (neighbors.size() != 1
        || neighbors.contains(source.id())
        || !Edges.isProvisionalEdge(context.snapshot(), neighbors.getFirst(), target.getId())) {
      return null;
    }
    Source former =
        Source.findSource(context, context.snapshot().getTable().findRecord(neighbors.getFirst()));
    return former != null
            && former.localDeletionMillis() < appearanceMillis
            && former.localDeletionMillis() < source.localDeletionMillis()
        ? transaction ->
            Edges.replaceSource(
                transaction,
                former.id(),
                createEndpoint(source),
                source.history().revisions().getFirst().id(),
                createEndpoint(target))
        : null;
  }

  static void connectEntries(Transaction transaction, Source source, Candidate target) {
    Edges.connectProvisionally(
        transaction,
        createEndpoint(source),
        source.history().revisions().getFirst().id(),
        createEndpoint(target));
  }

  private static Edges.Endpoint createEndpoint(Source source) {
    return new Edges.Endpoint(source.id(), source.size(), source.modifiedMillis());
  }

  private static Edges.Endpoint createEndpoint(Candidate target) {
    Body body = target.getWinner().body();
    return new Edges.Endpoint(target.getId(), body.size(), body.modifiedMillis());
  }

  void reviewEdges(Component component) {
    ReplicaSnapshot snapshot = context.snapshot();
    withdrawRefutedEdges(component);
    for (Revision rejection : component.listRejectedEdges()) {
      withdrawRefutedEdges(Component.of(snapshot, rejection.body().parent()));
    }
    for (Revision withdrawal : component.listWithdrawnEdges()) {
      Id member = withdrawal.key().subject();
      Id other = withdrawal.body().parent();
      // The edit was concurrent with the withdrawal.
      Component separated = Component.of(snapshot, other);
      if ((component.storesEditOf(separated) || separated.storesEditOf(component))
          && (isHosted(member) || isHosted(other))
          && Edges.canConnect(snapshot, member, other)) {
        edits.accept(transaction -> Edges.connectEntries(transaction, member, other));
      }
    }
  }

  private void withdrawRefutedEdges(Component component) {
    for (Revision half : component.listProvisionalEdges()) {
      Id source = half.body().parent();
      Id target = half.key().subject();
      if (((isBackWithVolume(source, half.body().contentVersion(), target)
                  && !isSavedSinceMatch(component, source, target))
              || (component.hasRejectedEdge()
                  && component.listLiveMembers().size() == 1
                  && isMovedCopy(source, target)))
          && !component.hasEditAcrossEdge(source, target)) {
        edits.accept(transaction -> {
          if (!Component.of(transaction.getSnapshot(), source).hasEditAcrossEdge(source, target)) {
            Edges.withdrawEdge(transaction, source, target);
          }
        });
      }
    }
  }

  /**
   * Reads the disk, because the entry may have left it, or been replaced, while its volume was
   * removed.
   */
  private boolean isBackWithVolume(Id source, Id matchedRevision, Id target) {
    ReplicaSnapshot snapshot = context.snapshot();
    int row = snapshot.findRow(RecordKey.ofEntity(source));
    Candidate entry =
        context.roles().isCandidate(snapshot, row) ? Candidate.readFrom(context, row) : null;
    if (entry == null || entry.history().hasDeletionSince(matchedRevision)) {
      return false;
    }
    Body body = entry.getWinner().body();
    FileStatus status = context.disks().readStatus(source);
    return status != null
        && body.type() == status.type()
        && (status.isDirectory()
            ? hasFileOf(entry, target)
            : Edges.readEndpoint(snapshot, source, target)
                .equals(new Edges.Endpoint(source, status.size(), status.modifiedMillis())));
  }

  /** A new directory that has taken the name of {@code source} has its ID, but not its files. */
  private boolean hasFileOf(Candidate source, Id target) {
    ReplicaSnapshot snapshot = context.snapshot();
    ChildIndex children = new ChildIndex(snapshot);
    List<DirectorySample.SampledFile> files =
        Stream.of(
                DirectorySample.sampleDirectory(snapshot, target),
                DirectorySample.readStored(snapshot, target))
            .flatMap(sample -> sample.files().stream())
            .toList();
    RecordTable table = snapshot.getTable();
    // A file that was renamed while the volume was removed still has its size and mtime.
    Stream<DirectorySample.SampledFile> renamedFiles =
        DirectorySample.sampleDirectory(snapshot, source.getId()).files().stream()
            .filter(own ->
                files.stream()
                    .anyMatch(file ->
                        file.size() == own.size()
                            && file.modifiedMillis() == own.modifiedMillis()));
    return files.isEmpty()
        || Stream.of(
                files.stream(),
                renamedFiles,
                files.stream().flatMap(file -> streamSiblings(children, target, file)))
            .flatMap(stream -> stream)
            .anyMatch(file -> {
              int row =
                  children.findDescendant(
                      source.row(), file.names().stream().map(FileName::new).toList());
              FileStatus status =
                  row == RecordTable.NONE
                      ? null
                      : context.disks().readStatus(table.getRecordId(table.getRecord(row)));
              return status != null && status.size() == file.size();
            });
  }

  /** A sample has one file of each subdirectory, which may be the one that was saved. */
  private Stream<DirectorySample.SampledFile> streamSiblings(
      ChildIndex children, Id directory, DirectorySample.SampledFile file) {
    ReplicaSnapshot snapshot = context.snapshot();
    List<byte[]> parentNames = file.names().subList(0, Math.max(0, file.names().size() - 1));
    int row =
        children.findDescendant(
            snapshot.findRow(RecordKey.ofEntity(directory)),
            parentNames.stream().map(FileName::new).toList());
    return row == RecordTable.NONE
        ? Stream.empty()
        : DirectorySample.sampleDirectory(
                snapshot, snapshot.getTable().readWinner(row).key().subject())
            .files()
            .stream()
            .map(sibling ->
                new DirectorySample.SampledFile(
                    Stream.concat(parentNames.stream(), sibling.names().stream()).toList(),
                    sibling.size(),
                    sibling.modifiedMillis()));
  }

  /** A file that was saved while it had the annotations is their next version, and no copy. */
  private boolean isSavedSinceMatch(Component component, Id source, Id target) {
    ReplicaSnapshot snapshot = context.snapshot();
    Edges.Endpoint matched = Edges.readEndpoint(snapshot, target, source);
    Revision winner = snapshot.findWinner(RecordKey.ofEntity(target));
    if (winner == null || winner.body().type() != RecordType.FILE) {
      return false;
    }
    // The successor of a deleted target may have got its new mtime from a move.
    return winner.body().deleted()
        ? component
            .streamMemberRows()
            .anyMatch(
                row -> snapshot.isLive(row) && snapshot.getTable().getSize(row) != matched.size())
        : !matched.equals(
            new Edges.Endpoint(target, winner.body().size(), winner.body().modifiedMillis()));
  }

  private boolean isMovedCopy(Id sourceId, Id target) {
    ReplicaSnapshot snapshot = context.snapshot();
    Source source = Source.findSource(context, snapshot.getTable().findRecord(sourceId));
    Candidate candidate =
        source == null
            ? null
            : context.findCandidate(snapshot.findRow(RecordKey.ofEntity(target)), source.type());
    return source != null
        && candidate != null
        && MatchVetoes.isMoveOfDetachedCopy(context, source, candidate);
  }

  private boolean isHosted(Id entry) {
    ReplicaSnapshot snapshot = context.snapshot();
    Id volume = VolumeRoles.findVolume(snapshot, snapshot.getTable().findRecord(entry));
    return context.roles().hostedVolumes().contains(volume);
  }
}
