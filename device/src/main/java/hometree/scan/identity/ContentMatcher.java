package hometree.scan.identity;

import static hometree.index.RecordTable.NONE;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.model.Volume;
import hometree.scan.disk.FileName;
import hometree.scan.disk.VolumePath;
import hometree.scan.identity.Matches.Evidence;
import hometree.tree.copies.InodeEvidence;
import hometree.tree.identity.Component;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Joins the deleted and the live files of one nonzero size. Each candidate matches only the sources
 * with which it shares the strongest evidence, so duplicates that move together stay apart.
 */
final class ContentMatcher {
  /** Bounds the work for thousands of annotated duplicates, which all match one candidate. */
  private static final int MAX_SOURCES_PER_CANDIDATE = 16;

  private final MatchContext context;
  private final long size;
  private final Matches matches;
  private final SizeSources sources;

  /** The minutes, on this device's clock, in which a source with a digest was deleted. */
  private final RoaringBitmap digestDeletionMinutes = new RoaringBitmap();

  private long earliestDigestDeletionMillis = Long.MAX_VALUE;
  private boolean isDigestPending;

  ContentMatcher(MatchContext context, long size, SizeSources sources, Matches matches) {
    this.context = context;
    this.size = size;
    this.matches = matches;
    this.sources = sources;
  }

  /** Returns whether a candidate that may be a moved source waits for its digest. */
  boolean isDigestPending() {
    return isDigestPending;
  }

  void matchCandidate(Candidate candidate) {
    String digest = context.findDigest(candidate.getId(), candidate.getWinner().contentVersion());
    if (digest == null && requestDigestIfDecisive(candidate)) {
      return;
    }
    List<Source> strongest =
        sources
            .streamByIdentity(context.disks().findIdentity(candidate.getId()))
            .filter(source ->
                InodeEvidence.mayShareDisk(context.snapshot(), source.volume(), candidate.volume()))
            .toList();
    for (Evidence evidence : EnumSet.range(Evidence.CONTENT_NAME_AND_DIRECTORY, Evidence.CONTENT)) {
      List<Source> matching =
          listMatchingSources(candidate, digest, evidence).stream()
              .filter(source -> !matches.hasLikelierOrigin(source, candidate))
              .toList();
      for (Source source : matching) {
        if (strongest.isEmpty()
            || (evidence != Evidence.CONTENT
                && !context.snapshot().isLive(source.row())
                && strongest.stream().allMatch(this::isUnmovedRetiredFile))
            || (evidence == Evidence.CONTENT_NAME_AND_DIRECTORY
                && strongest.stream().anyMatch(other -> mayBeHardLinkOf(source, other)))
            || strongest.stream()
                .anyMatch(other -> source.mayHaveMovedTo(other) || other.mayHaveMovedTo(source))) {
          matches.addMatch(source, candidate, evidence);
        }
      }
      strongest = strongest.isEmpty() ? selectAnnotated(matching) : strongest;
    }
  }

  /**
   * Returns whether {@code source} left with its volume, and continues no deleted file. It then
   * only stands for the candidate before its volume was added again, and rules out no earlier move.
   */
  private boolean isUnmovedRetiredFile(Source source) {
    ReplicaSnapshot snapshot = context.snapshot();
    return Component.of(snapshot, source.id()).streamMemberRows().allMatch(snapshot::isLive);
  }

  /** The inode of {@code other} does not rule out {@code source} if several entries have it. */
  private boolean mayBeHardLinkOf(Source source, Source other) {
    ReplicaSnapshot snapshot = context.snapshot();
    return source.identity() == AttachedDisks.UNKNOWN_IDENTITY
        && source.volume().equals(other.volume())
        && source.modifiedMillis() == other.modifiedMillis()
        && context.disks().listEntries(other.volume(), other.identity()).stream()
                .map(link -> snapshot.findRow(RecordKey.ofEntity(link)))
                .filter(row -> context.roles().isCandidate(snapshot, row))
                .count()
            > 1;
  }

  /** A source that has only a history must not displace one that has a value. */
  private List<Source> selectAnnotated(List<Source> matching) {
    return matching.stream().filter(source -> matches.getComponent(source).isAnnotated()).toList();
  }

  /** Must be called for each source before the first candidate is matched. */
  void addDeletionTime(Source source) {
    if (source.digest() == null) {
      return;
    }
    earliestDigestDeletionMillis = Math.min(earliestDigestDeletionMillis, source.deletionMillis());
    digestDeletionMinutes.add(toMinute(source.localDeletionMillis()));
  }

  private static int toMinute(long millis) {
    return Math.clamp(TimeUnit.MILLISECONDS.toMinutes(millis), 0, Integer.MAX_VALUE);
  }

  private boolean requestDigestIfDecisive(Candidate candidate) {
    Body body = candidate.getWinner().body();
    boolean mayBeMoved =
        candidate
                .history()
                .mayHaveAppearedSince(
                    earliestDigestDeletionMillis - EntryHistory.MOVE_WINDOW_MILLIS)
            || digestDeletionMinutes.intersects(
                toMinute(candidate.localRecordMillis() - EntryHistory.MOVE_WINDOW_MILLIS),
                toMinute(candidate.localRecordMillis() + EntryHistory.MOVE_WINDOW_MILLIS) + 1L);
    boolean isDecisive =
        body.size() == size
            && (mayBeMoved
                || candidate.history().listLiveRevisions().stream()
                    .map(revision -> List.of(new FileName(revision.body().data())))
                    .flatMap(key -> sources.streamByNames(key, body.modifiedMillis(), null))
                    .anyMatch(source ->
                        source.isDigestCurrent()
                            && source.hasModifiedMillis(body.modifiedMillis())))
            && !context.disks().isPlaceholder(candidate.getId());
    if (isDecisive) {
      context.disks().requestDigest(candidate.getId());
      isDigestPending |= mayBeMoved;
    }
    return isDecisive;
  }

  /** Earlier revisions count too: the candidate may have changed before the annotation arrived. */
  private List<Source> listMatchingSources(
      Candidate candidate, @Nullable String digest, Evidence evidence) {
    if (evidence == Evidence.CONTENT) {
      Stream<Source> unhashed =
          sources
              .streamUnhashedByTime(candidate.getWinner().body().modifiedMillis())
              // Files that a program creates together can share a size and an mtime.
              .filter(source ->
                  source.history().hasReappeared() && !source.volume().equals(candidate.volume()));
      return Stream.concat(sources.streamByDigest(digest), unhashed)
          .filter(source -> !source.hasCoexistedWith(candidate))
          .limit(MAX_SOURCES_PER_CANDIDATE)
          .toList();
    }
    Map<Id, Source> matching = new TreeMap<>();
    EntryHistory history =
        candidate.history().isCreationRetained()
            ? candidate.history()
            : WriteTimes.correctTimestamps(
                context.snapshot(),
                EntryHistory.readWithRows(context.snapshot().getTable(), candidate.row()));
    for (Revision revision : history.listLiveRevisions()) {
      Body body = revision.body();
      FileName name = new FileName(body.data());
      List<FileName> key =
          evidence == Evidence.CONTENT_AND_NAME
              ? List.of(name)
              : List.of(readDirectoryName(body.parent()), name);
      sources
          .streamByNames(
              key, body.modifiedMillis(), hasCurrentContent(candidate, body) ? digest : null)
          .filter(source -> hasSameContent(source, candidate, history, revision, digest))
          .limit(MAX_SOURCES_PER_CANDIDATE)
          .forEach(source -> matching.put(source.id(), source));
    }
    return List.copyOf(matching.values());
  }

  private boolean hasSameContent(
      Source source,
      Candidate candidate,
      EntryHistory history,
      Revision revision,
      @Nullable String digest) {
    Body body = revision.body();
    boolean hasSameTime = source.hasModifiedMillis(body.modifiedMillis());
    boolean isCurrentContent = hasCurrentContent(candidate, body);
    if (source.digest() == null || digest == null || !isCurrentContent) {
      return body.size() == size
          && hasSameTime
          && (isCurrentContent
              || history
                  .streamLiveRevisionsSince(computeEarliestMoveMillis(source))
                  .anyMatch(revision::equals));
    }
    return digest.equals(source.digest())
        ? hasSameTime || !source.hasCoexistedWith(candidate)
        : !source.isDigestCurrent() && body.size() == size && hasSameTime;
  }

  private static boolean hasCurrentContent(Candidate candidate, Body body) {
    Body current = candidate.getWinner().body();
    return body.size() == current.size() && body.modifiedMillis() == current.modifiedMillis();
  }

  private FileName readDirectoryName(Id directory) {
    RecordTable table = context.snapshot().getTable();
    int row = context.snapshot().findRow(table.findRecord(directory));
    return row == NONE || table.getType(row) != RecordType.DIRECTORY
        ? VolumePath.ROOT.getName()
        : new FileName(table.readData(row));
  }

  /**
   * Returns the earliest time at which {@code source} may have been moved. A copy that was
   * rewritten before it is another file. A retirement may follow the move at any time.
   */
  private long computeEarliestMoveMillis(Source source) {
    Revision digest = context.snapshot().findWinner(new RecordKey(source.id(), Fields.SHA256));
    long lastSeenMillis =
        Math.max(digest == null ? Long.MIN_VALUE : digest.timestamp(), findLastSeenMillis(source));
    if (lastSeenMillis == Long.MIN_VALUE) {
      return lastSeenMillis;
    }
    long leadMillis = Math.max(0, context.getSkewMillis(source.history().revisions().getFirst()));
    long lagMillis = Math.max(0, source.localDeletionMillis() - source.deletionMillis());
    return Math.min(lastSeenMillis - leadMillis, source.deletionMillis()) + lagMillis;
  }

  /** Returns a time at which {@code source} still existed, or {@code Long.MIN_VALUE}. */
  private long findLastSeenMillis(Source source) {
    ReplicaSnapshot snapshot = context.snapshot();
    if (snapshot.isLive(source.row())) {
      Volume volume = snapshot.getHousehold().volumes().get(source.volume());
      Revision lastScan =
          volume == null
              ? null
              : snapshot.findWinner(
                  new RecordKey(source.volume(), Fields.SCAN_POSITION_PREFIX + volume.host()));
      return lastScan == null
          ? Long.MIN_VALUE
          : lastScan.timestamp() - DirectoryMatcher.MAX_SCAN_DELAY_MILLIS;
    }
    long scanDelayStartMillis = source.deletionMillis() - DirectoryMatcher.MAX_SCAN_DELAY_MILLIS;
    Revision lastSeen = snapshot.findWinner(new RecordKey(source.id(), Fields.LAST_SEEN));
    long skewMillis =
        context.roles().hostedVolumes().contains(source.volume())
            ? 0
            : EntryHistory.MOVE_WINDOW_MILLIS;
    return lastSeen == null
        ? scanDelayStartMillis
        : Math.max(scanDelayStartMillis, lastSeen.body().modifiedMillis() - skewMillis);
  }
}
