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
import hometree.tree.identity.Component;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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
  private final Map<Long, List<Source>> sourcesByIdentity = new HashMap<>();

  /** By name, and by directory name and name. */
  private final Map<List<FileName>, List<Source>> sourcesByNames = new HashMap<>();

  private final Map<String, List<Source>> sourcesByDigest = new HashMap<>();

  /** The sources that were deleted too soon after a write to be hashed, by their mtime. */
  private final Map<Long, List<Source>> unhashedSourcesByTime = new HashMap<>();

  private final NavigableSet<Long> localDigestDeletionMillis = new TreeSet<>();
  private long earliestDigestDeletionMillis = Long.MAX_VALUE;
  private boolean isDigestPending;

  ContentMatcher(MatchContext context, long size, List<Source> sources, Matches matches) {
    this.context = context;
    this.size = size;
    this.matches = matches;
    sources.stream()
        .sorted(Comparator.comparingLong(Source::deletionMillis).reversed())
        .forEach(this::indexSource);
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
        sourcesByIdentity.getOrDefault(context.disks().findIdentity(candidate.getId()), List.of());
    for (Evidence evidence : EnumSet.range(Evidence.CONTENT_NAME_AND_DIRECTORY, Evidence.CONTENT)) {
      List<Source> sources =
          listMatchingSources(candidate, digest, evidence).stream()
              .filter(source -> !matches.hasLikelierOrigin(source, candidate))
              .toList();
      for (Source source : sources) {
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
      strongest = strongest.isEmpty() ? selectAnnotated(sources) : strongest;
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
        && context.disks().listEntries(other.identity()).stream()
                .map(link -> snapshot.findRow(RecordKey.ofEntity(link)))
                .filter(row -> context.roles().isCandidate(snapshot, row))
                .count()
            > 1;
  }

  /** A source that has only a history must not displace one that has a value. */
  private List<Source> selectAnnotated(List<Source> sources) {
    return sources.stream()
        .filter(source -> Component.of(context.snapshot(), source.id()).isAnnotated())
        .toList();
  }

  private void indexSource(Source source) {
    VolumePath path = source.path();
    addSource(sourcesByNames, List.of(path.getName()), source);
    addSource(sourcesByNames, List.of(path.getParent().getName(), path.getName()), source);
    if (source.identity() != AttachedDisks.UNKNOWN_IDENTITY) {
      addSource(sourcesByIdentity, source.identity(), source);
    }
    if (source.digest() != null) {
      addSource(sourcesByDigest, source.digest(), source);
      earliestDigestDeletionMillis = source.deletionMillis();
      localDigestDeletionMillis.add(source.localDeletionMillis());
    }
    // Whole seconds are too coarse to identify a file under another name.
    if (!source.isDigestCurrent()
        && source.modifiedMillis() % 1000 != 0
        && source.modifiedMillis() >= source.deletionMillis() - EntryHistory.MOVE_WINDOW_MILLIS) {
      addSource(unhashedSourcesByTime, source.modifiedMillis(), source);
    }
  }

  private boolean requestDigestIfDecisive(Candidate candidate) {
    Body body = candidate.getWinner().body();
    boolean mayBeMoved =
        candidate
                .history()
                .mayHaveAppearedSince(
                    earliestDigestDeletionMillis - EntryHistory.MOVE_WINDOW_MILLIS)
            || !localDigestDeletionMillis
                .subSet(
                    candidate.localRecordMillis() - EntryHistory.MOVE_WINDOW_MILLIS,
                    true,
                    candidate.localRecordMillis() + EntryHistory.MOVE_WINDOW_MILLIS,
                    true)
                .isEmpty();
    boolean isDecisive =
        body.size() == size
            && (mayBeMoved
                || candidate.history().listLiveRevisions().stream()
                    .map(revision -> List.of(new FileName(revision.body().data())))
                    .flatMap(key -> sourcesByNames.getOrDefault(key, List.of()).stream())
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
          unhashedSourcesByTime
              .getOrDefault(candidate.getWinner().body().modifiedMillis(), List.of())
              .stream()
              // Files that a program creates together can share a size and an mtime.
              .filter(source ->
                  source.history().hasReappeared() && !source.volume().equals(candidate.volume()));
      return Stream.concat(sourcesByDigest.getOrDefault(digest, List.of()).stream(), unhashed)
          .filter(source -> !source.hasCoexistedWith(candidate))
          .limit(MAX_SOURCES_PER_CANDIDATE)
          .toList();
    }
    Map<Id, Source> sources = new TreeMap<>();
    for (Revision revision : candidate.history().listLiveRevisions()) {
      Body body = revision.body();
      FileName name = new FileName(body.data());
      List<FileName> key =
          evidence == Evidence.CONTENT_AND_NAME
              ? List.of(name)
              : List.of(readDirectoryName(body.parent()), name);
      sourcesByNames.getOrDefault(key, List.of()).stream()
          .filter(source -> hasSameContent(source, candidate, revision, digest))
          .limit(MAX_SOURCES_PER_CANDIDATE)
          .forEach(source -> sources.put(source.id(), source));
    }
    return List.copyOf(sources.values());
  }

  private boolean hasSameContent(
      Source source, Candidate candidate, Revision revision, @Nullable String digest) {
    Body body = revision.body();
    boolean hasSameTime = source.hasModifiedMillis(body.modifiedMillis());
    Body current = candidate.getWinner().body();
    boolean isCurrentContent =
        body.size() == current.size() && body.modifiedMillis() == current.modifiedMillis();
    if (source.digest() == null || digest == null || !isCurrentContent) {
      return body.size() == size
          && hasSameTime
          && (isCurrentContent
              || candidate
                  .history()
                  .streamLiveRevisionsSince(computeEarliestMoveMillis(source))
                  .anyMatch(revision::equals));
    }
    return digest.equals(source.digest())
        ? hasSameTime || !source.hasCoexistedWith(candidate)
        : !source.isDigestCurrent() && body.size() == size && hasSameTime;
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
    long lastReadMillis =
        digest == null ? Long.MIN_VALUE : Math.min(digest.timestamp(), source.deletionMillis());
    long lagMillis = Math.max(0, source.localDeletionMillis() - source.deletionMillis());
    return Math.max(lastReadMillis, Math.min(findLastSeenMillis(source), source.deletionMillis()))
        + lagMillis;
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

  private static <K> void addSource(Map<K, List<Source>> sourcesByKey, K key, Source source) {
    sourcesByKey.computeIfAbsent(key, _ -> new ArrayList<>(1)).add(source);
  }
}
