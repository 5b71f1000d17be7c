package hometree.scan.identity;

import hometree.index.ReplicaSnapshot;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.scan.disk.VolumePath;
import hometree.tree.identity.Anchor;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the restored backup of a deleted file: a file with a content that the deleted one had
 * earlier, at the path at which it had that content. The history of its anchor retains both.
 */
final class RestoredContentMatcher {
  private final MatchContext context;
  private final ReplicaSnapshot snapshot;
  private final ChangeTracker tracker;
  private final ChildIndex children;

  RestoredContentMatcher(MatchContext context, ChangeTracker tracker) {
    this.context = context;
    this.snapshot = context.snapshot();
    this.tracker = tracker;
    this.children = new ChildIndex(snapshot);
  }

  void matchSource(Source source, Matches matches) {
    if (!context.roles().hostedVolumes().contains(source.volume())) {
      return;
    }
    int volumeRow = snapshot.findRow(RecordKey.ofEntity(source.volume()));
    for (Anchor anchor : listEarlierAnchors(source)) {
      VolumePath path = Source.parsePath(anchor.getPath());
      if (path == null) {
        continue;
      }
      tracker.addSourceSize(
          snapshot, snapshot.getTable().getRecord(source.row()), anchor.getSize());
      // The rename of an ancestor writes no anchor.
      Stream.of(path, source.path().getParent().resolve(path.getName()))
          .distinct()
          .map(position -> children.findDescendant(volumeRow, position.getNames()))
          .flatMap(row -> Stream.ofNullable(context.findCandidate(row, RecordType.FILE)))
          .filter(candidate -> hasContent(candidate, source, anchor))
          .forEach(
              candidate -> matches.addMatch(source, candidate, Matches.Evidence.LATER_CONTENT));
    }
  }

  /**
   * Returns the anchors from before the last content, for which {@link ContentMatcher} decides. A
   * later one describes another file, which a scan took for a save until it corrected that.
   */
  private List<Anchor> listEarlierAnchors(Source source) {
    return streamRevisions(source.id(), Fields.ANCHOR)
        .sorted()
        .map(revision -> new Anchor(revision.body()))
        .takeWhile(anchor ->
            anchor.getSize() != source.size()
                || anchor.getModifiedMillis() != source.modifiedMillis())
        .filter(anchor -> anchor.getSize() > 0)
        .distinct()
        .toList();
  }

  private boolean hasContent(Candidate candidate, Source source, Anchor anchor) {
    Revision winner = candidate.getWinner();
    if (winner.body().size() != anchor.getSize()) {
      return false;
    }
    String expectedDigest = findRetainedDigest(source.id(), anchor.getContentVersion());
    if (expectedDigest == null || context.disks().isPlaceholder(candidate.getId())) {
      return Source.isSameTime(winner.body().modifiedMillis(), anchor.getModifiedMillis());
    }
    String digest = context.findOrRequestDigest(candidate);
    if (digest == null) {
      tracker.markAwaitingDigest(snapshot.getTable().getRecord(source.row()));
    }
    return expectedDigest.equals(digest);
  }

  private @Nullable String findRetainedDigest(Id file, Id contentVersion) {
    return streamRevisions(file, Fields.SHA256)
        .filter(digest -> digest.body().contentVersion().equals(contentVersion))
        .map(digest -> HexFormat.of().formatHex(digest.body().data()))
        .findFirst()
        .orElse(null);
  }

  private Stream<Revision> streamRevisions(Id subject, String field) {
    RecordState state = snapshot.findState(new RecordKey(subject, field));
    return state == null
        ? Stream.empty()
        : Stream.concat(state.leaves().stream(), state.history().stream())
            .filter(revision -> !revision.body().deleted());
  }
}
