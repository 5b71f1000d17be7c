package hometree.scan.identity;

import hometree.index.ReplicaSnapshot;
import hometree.model.Id;
import hometree.replica.Transaction;
import hometree.tree.identity.Component;
import hometree.tree.identity.Edges;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Collects the matches of one round, and selects those that become edges. */
final class Matches {
  /** A file with thousands of copies passes its annotations only to the most likely ones. */
  private static final int MAX_MATCHES_PER_SOURCE = 16;

  /**
   * Rotating backups would add a member every day. A component of this size grows only when it has
   * no live member, which leaves the rest of {@link Component#MAX_MEMBERS} for moves.
   */
  private static final int LARGE_COMPONENT_MEMBERS = Component.MAX_MEMBERS / 4;

  /** Each match holds the histories of two entries. */
  private static final int MAX_PENDING_MATCHES = 2048;

  /** What a source and a candidate share, strongest first. */
  enum Evidence {
    INODE,
    CONTENT_NAME_AND_DIRECTORY,
    CONTENT_AND_NAME,
    CONTENT,
    /** An earlier content of a file, or a directory's files under another name and much later. */
    LATER_CONTENT,
    SIZE_AND_MTIME,
    PATH,
    NAME
  }

  private record Match(Source source, Candidate candidate, Evidence evidence) {}

  private static final Comparator<Match> MOST_LIKELY_FIRST =
      Comparator.comparing((Match match) -> match.source().hasCoexistedWith(match.candidate()))
          .thenComparing(Match::evidence)
          .thenComparing(match -> match.candidate().getId());

  /** A detachment of the member that has moved must find the edge to the target on its side. */
  private static final Comparator<List<Match>> LAST_DELETED_FIRST =
      Comparator.comparingLong(
              (List<Match> matches) -> matches.getFirst().source().localDeletionMillis())
          .reversed();

  private final MatchContext context;
  private final Map<Id, List<Match>> matchesBySource = new TreeMap<>();
  private final Map<Id, List<Match>> detachedMatchesByCandidate = new TreeMap<>();
  private final MembersBySize membersBySize;
  private final DuplicateMembers duplicates;
  private int pendingCount;
  private @Nullable Component lastComponent;

  Matches(MatchContext context, ChangeTracker tracker) {
    this.context = context;
    this.membersBySize = new MembersBySize(context.snapshot(), tracker);
    this.duplicates = new DuplicateMembers(context, tracker);
  }

  /**
   * Returns whether {@code candidate} likelier stems from an entry that differs from {@code
   * source}.
   */
  boolean hasLikelierOrigin(Source source, Candidate candidate) {
    Component component = getComponent(source);
    return MatchVetoes.yieldsToDetachedCopy(context, component, source, candidate)
        || duplicates.hasLikelierOrigin(component, source, candidate);
  }

  /** The sources that match one candidate are mostly the members of one component. */
  Component getComponent(Source source) {
    if (lastComponent == null || !lastComponent.containsMember(source.id())) {
      lastComponent = Component.of(context.snapshot(), source.id());
    }
    return lastComponent;
  }

  void addMatch(Source source, Candidate candidate, Evidence evidence) {
    List<Match> matches = matchesBySource.computeIfAbsent(source.id(), _ -> new ArrayList<>());
    if (matches.stream().noneMatch(match -> match.candidate().row() == candidate.row())) {
      matches.add(new Match(source, candidate, evidence));
      pendingCount++;
    }
    matches.sort(MOST_LIKELY_FIRST);
    if (matches.size() > MAX_MATCHES_PER_SOURCE) {
      matches.removeLast();
      pendingCount--;
    }
  }

  /** Bounds the heap. Call it only after all matches of a candidate, which compete. */
  void drainEdgesIfFull(Consumer<Consumer<Transaction>> edits) {
    if (pendingCount >= MAX_PENDING_MATCHES) {
      drainEdges(edits);
    }
  }

  /** Passes one edge for each pair of a component and a candidate to {@code edits}. */
  void drainEdges(Consumer<Consumer<Transaction>> edits) {
    ReplicaSnapshot snapshot = context.snapshot();
    Set<List<Id>> connectedPairs = new HashSet<>();
    List<Consumer<Transaction>> edges = new ArrayList<>();
    for (List<Match> matches :
        matchesBySource.values().stream().sorted(LAST_DELETED_FIRST).toList()) {
      Id source = matches.getFirst().source().id();
      Component component = Component.of(snapshot, source);
      for (Match match : matches) {
        Id candidate = match.candidate().getId();
        if (component.containsMember(candidate)) {
          Consumer<Transaction> replacement =
              ProvisionalEdges.findSourceReplacement(
                  context, component, match.source(), match.candidate());
          if (replacement != null
              && connectedPairs.add(List.of(component.listMembers().getFirst(), candidate))) {
            edges.add(replacement);
          }
        } else if (isAdmissible(component, match)
            && Edges.canConnect(snapshot, source, candidate)
            && connectedPairs.add(List.of(component.listMembers().getFirst(), candidate))) {
          Consumer<Transaction> edge =
              ProvisionalEdges.isRefutable(context, component, match.source(), match.evidence())
                  ? transaction ->
                      ProvisionalEdges.connectEntries(
                          transaction, match.source(), match.candidate())
                  : transaction -> Edges.connectEntries(transaction, source, candidate);
          edges.add(component.hasRejectedEdge() ? guardEdge(edge, component, match) : edge);
        }
      }
    }
    matchesBySource.clear();
    pendingCount = 0;
    edges.forEach(edits);
  }

  /**
   * Returns an edit that skips {@code edge} if a source that is detached from {@code component} is
   * as likely an origin of the candidate. The edges of one transaction do not see each other, so
   * together they would connect the two sources again.
   */
  private Consumer<Transaction> guardEdge(
      Consumer<Transaction> edge, Component component, Match match) {
    List<Match> competitors =
        detachedMatchesByCandidate.computeIfAbsent(
            match.candidate().getId(), _ -> new ArrayList<>());
    competitors.add(match);
    return transaction -> {
      if (competitors.stream()
          .filter(other -> MOST_LIKELY_FIRST.compare(other, match) <= 0)
          .map(other -> other.source().id())
          .filter(other -> !component.containsMember(other))
          .noneMatch(other -> component.isDetachedFrom(Component.of(context.snapshot(), other)))) {
        edge.accept(transaction);
      }
    };
  }

  private boolean isAdmissible(Component component, Match match) {
    boolean isBackup =
        BackupNames.isBackupName(match.candidate().getName().bytes())
            && !BackupNames.isBackupName(match.source().path().getName().bytes());
    boolean isLastResort =
        isBackup
            || !component.isAnnotated()
            || match.evidence() == Evidence.LATER_CONTENT
            || component.getMemberCount() >= LARGE_COMPONENT_MEMBERS;
    return (!isLastResort
            || component
                .streamMemberRows()
                .allMatch(
                    row -> context.roles().findDeletionMillis(context.snapshot(), row) != null))
        && !MatchVetoes.isVetoed(
            context, component, match.source(), match.candidate(), match.evidence())
        && !(MatchVetoes.isByLikeness(match.evidence())
            && hasLikelierOrigin(match.source(), match.candidate()))
        && (component.isAnnotated() || !mayRemoveValueOfDuplicate(component, match.source()));
  }

  /** The candidate may be the target of a duplicate's move, whose edge is not written yet. */
  private boolean mayRemoveValueOfDuplicate(Component component, Source source) {
    return component.readAnnotations().keySet().stream()
        .anyMatch(field -> membersBySize.hasValueAtEqualSize(source, field));
  }
}
