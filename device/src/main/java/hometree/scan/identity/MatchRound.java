package hometree.scan.identity;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.replica.Transaction;
import hometree.scan.disk.FileStatus;
import hometree.scan.identity.Matches.Evidence;
import hometree.tree.identity.Anchor;
import hometree.tree.identity.Component;
import hometree.tree.identity.DirectorySample;
import hometree.tree.identity.Edges;
import hometree.tree.identity.MisplacedEdits;
import hometree.tree.identity.PinnedDirectories;
import java.util.Arrays;
import java.util.Comparator;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.longlong.Roaring64Bitmap;

/**
 * Derives, from one snapshot, the evidence that hosted members lack and the edges that inodes and
 * contents support.
 */
final class MatchRound {
  /** The files of a missing file's size are hashed for its suggestions if they are this few. */
  private static final int MAX_HASHED_SUGGESTIONS = 16;

  private final MatchContext context;
  private final ReplicaSnapshot snapshot;
  private final ChangeTracker tracker;
  private final Consumer<Consumer<Transaction>> edits;
  private final ChildIndex children;
  private final Matches matches;
  private final DirectoryMatcher directoryMatcher;
  private final ReplacedContentMatcher replacedContentMatcher;
  private final KeptOriginalMatcher keptOriginalMatcher;
  private final RestoredContentMatcher restoredContentMatcher;
  private final Roaring64Bitmap affectedSizes = new Roaring64Bitmap();
  private final RoaringBitmap pathSources;

  /** The round updates {@code pathSources}, the sources that remain to be matched by path. */
  MatchRound(
      MatchContext context,
      ChangeTracker tracker,
      PathRefusals refusals,
      RoaringBitmap pathSources,
      Consumer<Consumer<Transaction>> edits) {
    this.pathSources = pathSources;
    this.context = context;
    this.snapshot = context.snapshot();
    this.tracker = tracker;
    this.edits = edits;
    this.children = new ChildIndex(snapshot);
    this.matches = new Matches(context, tracker);
    this.replacedContentMatcher = new ReplacedContentMatcher(context, tracker, matches);
    this.keptOriginalMatcher = new KeptOriginalMatcher(context, tracker, refusals);
    this.restoredContentMatcher = new RestoredContentMatcher(context, tracker);
    this.directoryMatcher = new DirectoryMatcher(context, tracker);
  }

  void examineComponents(RoaringBitmap members) {
    members.forEach((int record) -> indexDirectory(record));
    RoaringBitmap visitedRecords = new RoaringBitmap();
    for (int record : members) {
      if (!visitedRecords.contains(record)) {
        Component component = Component.ofRecord(snapshot, record);
        component
            .streamMemberRows()
            .map(snapshot.getTable()::getRecord)
            .forEach(visitedRecords::add);
        if (component.isAnnotated()) {
          component.streamMemberRows().sorted().forEach(this::examineMember);
        } else if (!component.readAnnotations().isEmpty()
            || component.listMembers().stream()
                .anyMatch(id -> PinnedDirectories.hasMarker(snapshot, id))) {
          // A pin, or the history of the removed values, follows a move too.
          component
              .streamMemberRows()
              .sorted()
              .map(snapshot.getTable()::getRecord)
              .forEach(this::examineSource);
        }
        matches.drainEdges(edits);
        new ProvisionalEdges(context, edits).reviewEdges(component);
        if (MisplacedEdits.hasMisplacedEdit(snapshot, component)) {
          Id member = snapshot.getTable().getRecordId(record);
          edits.accept(transaction -> MisplacedEdits.moveEdits(transaction, member));
        }
        // Also without annotations: a device that has not seen their removal writes no sample.
        component.streamMemberRows().sorted().forEach(this::updateSample);
      }
    }
    affectedSizes.forEach(this::matchFilesOfSize);
  }

  /** The match of a directory depends on the other sources of its round. */
  private void indexDirectory(int record) {
    int row = snapshot.findRow(record);
    Source source =
        (row != RecordTable.NONE && snapshot.getTable().getType(row) == RecordType.DIRECTORY)
            ? Source.findSource(context, record)
            : null;
    if (source != null
        && Edges.findAliasTarget(snapshot, source.id()) == null
        && Component.ofRecord(snapshot, record).isAnnotated()) {
      tracker.addSource(snapshot, source);
    }
  }

  private void examineMember(int row) {
    int record = snapshot.getTable().getRecord(row);
    if (snapshot.getTable().getType(row) == RecordType.FILE) {
      replacedContentMatcher.matchMember(row);
      keptOriginalMatcher.matchMember(row, matches);
    }
    if (context.roles().isCandidate(snapshot, row)) {
      updateEvidence(snapshot.getTable().readWinner(row));
      Id volume = VolumeRoles.findVolume(snapshot, record);
      connectDisplacedLinks(volume, row);
      recordObservedLinks(volume, row);
    } else {
      examineSource(record);
    }
  }

  private void examineSource(int record) {
    Source source = Source.findSource(context, record);
    if (source == null) {
      return;
    }
    Id aliasTarget = Edges.findAliasTarget(snapshot, source.id());
    if (aliasTarget != null) {
      if (context.roles().hostedVolumes().contains(source.volume())
          && Edges.canConnect(snapshot, source.id(), aliasTarget)) {
        edits.accept(transaction -> Edges.connectEntries(transaction, source.id(), aliasTarget));
      }
      return;
    }
    tracker.addSource(snapshot, source);
    Component component = Component.ofRecord(snapshot, record);
    if (component.hasRejectedEdge()
        || component.hasRemoval()
        || context.hasClockSkew(source.history().revisions().getFirst())) {
      // The vetoes and the window of a move need the time of the arrival when a candidate appears.
      context.arrivals().recordArrival(context, source);
    }
    matchInode(source);
    if (source.type() == RecordType.DIRECTORY) {
      directoryMatcher.matchDirectory(source, matches);
      markSampleIfEmptied(source);
    } else if (source.type() == RecordType.FILE) {
      restoredContentMatcher.matchSource(source, matches);
      if (source.size() > 0) {
        affectedSizes.addLong(source.size());
      }
    }
    if (context.roles().hostedVolumes().contains(source.volume())) {
      pathSources.add(record);
    }
  }

  /** One scan may record that the sampled files have left {@code source}, and its deletion. */
  private void markSampleIfEmptied(Source source) {
    RecordState stored = snapshot.findState(new RecordKey(source.id(), Fields.SAMPLE));
    if (stored != null
        && !stored.winner().body().deleted()
        && stored.conflicts().isEmpty()
        && context.roles().hostedVolumes().contains(source.volume())
        && directoryMatcher.isEmptied(source, stored.winner())) {
      edits.accept(transaction -> DirectorySample.markEmptied(transaction, stored.winner()));
    }
  }

  private void matchInode(Source source) {
    for (Id entry : context.disks().listEntries(source.volume(), source.identity())) {
      Candidate candidate =
          context.findCandidate(snapshot.findRow(RecordKey.ofEntity(entry)), source.type());
      if (candidate != null) {
        matches.addMatch(source, candidate, Evidence.INODE);
      }
    }
  }

  /**
   * A new hard link takes the ID of a file that the scan does not find at its recorded path, as
   * when its directory has moved. The inode then turns up again at its former position.
   */
  private void connectDisplacedLinks(Id volume, int row) {
    RecordTable table = snapshot.getTable();
    Id id = table.getRecordId(table.getRecord(row));
    long identity = context.disks().findIdentity(id);
    for (Id other : context.disks().listEntries(volume, identity)) {
      Candidate link =
          other.equals(id)
              ? null
              : context.findCandidate(snapshot.findRow(RecordKey.ofEntity(other)), RecordType.FILE);
      if (link != null
          && EntryHistory.readFrom(table, row).hasVacatedPositionFor(link.history())
          && !isReplacedOnDisk(id, identity)
          && Edges.canConnect(snapshot, id, other)) {
        edits.accept(transaction -> Edges.connectEntries(transaction, id, other));
      }
    }
  }

  private void recordObservedLinks(Id volume, int row) {
    Id id = snapshot.getTable().getRecordId(snapshot.getTable().getRecord(row));
    long identity = context.disks().findIdentity(id);
    context.disks().listEntries(volume, identity).stream()
        .filter(other -> !other.equals(id))
        .map(other -> snapshot.findRow(RecordKey.ofEntity(other)))
        .flatMap(other -> Stream.ofNullable(context.findCandidate(other, RecordType.FILE)))
        .map(Candidate::history)
        .filter(EntryHistory::isCreationRetained)
        .max(Comparator.comparingLong(EntryHistory::getCreationMillis))
        .filter(link -> !ObservedLinks.isObservedLink(context.arrivals().store(), id, link))
        .ifPresent(link -> {
          FileStatus status = context.disks().readStatus(id);
          if (status != null && status.identity() == identity) {
            edits.accept(ObservedLinks.createEdit(id, link));
          }
        });
  }

  /** A scan commits the backup of a saved file while {@code file} still has the backup's inode. */
  private boolean isReplacedOnDisk(Id file, long identity) {
    FileStatus status = context.disks().readStatus(file);
    return status != null && status.identity() != identity;
  }

  private void matchFilesOfSize(long size) {
    RoaringBitmap records = tracker.findCandidateRecords(snapshot, size);
    SizeSources sources =
        new SizeSources(
            context, tracker.takeScratchMap(snapshot, ChangeTracker.ScratchIndex.SOURCES_OF_SIZE));
    ContentMatcher matcher = new ContentMatcher(context, size, sources, matches);
    RenameMatcher renameMatcher = new RenameMatcher(context, tracker, records);
    sources.indexRecords(
        size,
        tracker.findSourceRecords(size),
        source -> {
          matcher.addDeletionTime(source);
          renameMatcher.matchSource(source, matches);
          matches.drainEdgesIfFull(edits);
        });
    boolean needsSuggestions =
        records.getCardinality() <= MAX_HASHED_SUGGESTIONS
            && !records.isEmpty()
            && sources.streamAll().anyMatch(this::isMissingWithDigest);
    for (int record : records) {
      Candidate candidate = context.findCandidate(snapshot.findRow(record), RecordType.FILE);
      if (candidate != null) {
        matcher.matchCandidate(candidate);
        matches.drainEdgesIfFull(edits);
        if (needsSuggestions && candidate.getWinner().body().size() == size) {
          var _ = context.findOrRequestDigest(candidate);
        }
      }
    }
    matches.drainEdges(edits);
    if (matcher.isDigestPending()) {
      // The digest's record makes these sources affected again.
      sources
          .streamRecords()
          .forEach(record -> {
            pathSources.remove(record);
            tracker.markAwaitingDigest(record);
          });
    }
  }

  private boolean isMissingWithDigest(Source source) {
    Component component = Component.of(snapshot, source.id());
    return source.isDigestCurrent()
        && component.isAnnotated()
        && component.listLiveMembers().isEmpty();
  }

  private void updateEvidence(Revision entry) {
    Id id = entry.key().subject();
    Anchor anchor = Anchor.describeEntry(snapshot, id);
    if (anchor != null && !isAnchorCurrent(id, anchor)) {
      edits.accept(transaction -> anchor.writeTo(transaction, id));
    }
    long identity = context.disks().findIdentity(id);
    // A restored device has the inodes from before the last saves, until it has scanned.
    boolean isOutdated =
        entry.body().type() == RecordType.FILE && context.disks().isIdentityOutdated(entry);
    if (identity != AttachedDisks.UNKNOWN_IDENTITY
        && !isOutdated
        && identity != InodeRecords.findIdentity(snapshot, id)) {
      edits.accept(transaction -> InodeRecords.writeIdentity(transaction, entry, identity));
    }
    if (entry.body().type() == RecordType.FILE
        && entry.body().size() > 0
        && context.findDigest(id, entry.contentVersion()) == null) {
      context.disks().requestDigest(id);
      tracker.markAwaitingDigest(snapshot.getTable().findRecord(id));
    }
  }

  private void updateSample(int row) {
    RecordTable table = snapshot.getTable();
    if (table.getType(row) == RecordType.DIRECTORY && context.roles().isCandidate(snapshot, row)) {
      Id id = table.getRecordId(table.getRecord(row));
      SampledDigest.updateDigest(context, children, row, edits);
      DirectorySample sample = DirectorySample.sampleDirectory(snapshot, id);
      RecordState stored = snapshot.findState(new RecordKey(id, Fields.SAMPLE));
      if (sample.supersedes(stored)) {
        // A scan moves the files out of a directory that is gone before it deletes its record.
        if (stored == null || context.disks().readStatus(id) != null) {
          edits.accept(transaction -> sample.writeTo(transaction, id));
        } else {
          // An ancestor may have been renamed, which gives this directory no new row.
          tracker.markAwaitingDigest(table.getRecord(row));
        }
      } else if (sample.files().isEmpty()
          && stored != null
          && stored.leaves().stream().anyMatch(leaf -> !leaf.body().deleted())
          // A running scan may be about to delete the directory too.
          && !context.disks().isScanning()) {
        edits.accept(transaction -> DirectorySample.markEmptied(transaction, stored.winner()));
      }
    }
  }

  /** Ignores the names of ancestors, which the records retain: renaming one stays one change. */
  private boolean isAnchorCurrent(Id id, Anchor expected) {
    RecordState state = snapshot.findState(new RecordKey(id, Fields.ANCHOR));
    if (state == null || !state.conflicts().isEmpty()) {
      return false;
    }
    Anchor stored = new Anchor(state.winner().body());
    return stored.getContentVersion().equals(expected.getContentVersion())
        && Arrays.equals(stored.getName(), expected.getName());
  }
}
