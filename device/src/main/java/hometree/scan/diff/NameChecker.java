package hometree.scan.diff;

import static java.util.Objects.requireNonNull;

import hometree.model.Id;
import hometree.model.Revision;
import hometree.scan.diff.Findings.Listing;
import hometree.scan.diff.Findings.Recheck;
import hometree.scan.disk.FileName;
import hometree.scan.disk.VolumePath;
import hometree.scan.ignore.IgnoreRules;
import hometree.scan.record.Directory;
import hometree.scan.record.PathResolver;
import hometree.scan.record.Records;
import hometree.scan.watch.DirtyPaths.Scope;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Examines single names on the scanner's own thread, so that a save never queues behind a crawl. A
 * directory among them is listed recursively even if it looks unchanged: it may have moved away and
 * back, and meanwhile notifications about its content named the wrong path.
 */
final class NameChecker {

  private final ScanContext context;
  private final Findings findings;
  private final EntryMatcher matcher;
  private final IgnoreRules rules;
  private final Map<Id, Set<FileName>> queuedNames = new LinkedHashMap<>();

  NameChecker(ScanContext context, Findings findings, EntryMatcher matcher, IgnoreRules rules) {
    this.context = context;
    this.findings = findings;
    this.matcher = matcher;
    this.rules = rules;
  }

  /** Examines notified paths, first recording their ancestors that no crawl has reached yet. */
  void checkScopes(Map<VolumePath, Scope> scopes) {
    Map<VolumePath, Integer> resolvedCounts = new HashMap<>();
    Collection<VolumePath> pending = scopes.keySet();
    // A name that a crawl is creating is contested, so its creations need no fsync of their own.
    context.batch().commitRevisions();
    while (!pending.isEmpty()) {
      PathResolver resolver = new PathResolver(context.getSnapshot(), context.volume());
      List<VolumePath> unresolved = new ArrayList<>();
      for (VolumePath path : pending) {
        List<FileName> names = path.getNames();
        PathResolver.Prefix prefix = resolver.resolvePrefix(names);
        if (prefix.nameCount() == names.size()) {
          queueScope(prefix.directory(), requireNonNull(scopes.get(path)));
        } else if (prefix.nameCount() > resolvedCounts.getOrDefault(path, -1)) {
          resolvedCounts.put(path, prefix.nameCount());
          queueNames(prefix.directory(), List.of(names.get(prefix.nameCount())));
          unresolved.add(path);
        }
      }
      checkQueuedNames();
      context.batch().commit();
      pending = unresolved;
    }
  }

  /** Examines the name that the record {@code id} has. */
  void checkRecord(Id id) {
    context.batch().commit();
    queueRecord(id);
    checkQueuedNames();
  }

  /** Examines what changed under the pass: its rechecks and its stale directories. */
  void checkFindings() {
    context.batch().commit();
    for (Recheck recheck : findings.rechecks) {
      queueNames(recheck.directory().getCommittedId(), List.of(recheck.name()));
    }
    findings.staleDirectories.forEach(directory -> queueListing(directory.getCommittedId(), true));
    findings.rechecks.clear();
    findings.staleDirectories.clear();
    checkQueuedNames();
  }

  /** Leaves the rechecks and the stale directories to the next pass. */
  void deferFindings() {
    context.batch().commit();
    for (Recheck recheck : findings.rechecks) {
      deferPath(recheck.directory(), path -> path.resolve(recheck.name()));
    }
    findings.staleDirectories.forEach(directory -> deferPath(directory, path -> path));
    findings.rechecks.clear();
    findings.staleDirectories.clear();
  }

  private void deferPath(Directory directory, UnaryOperator<VolumePath> selectEntry) {
    VolumePath path = context.findPath(directory.getCommittedId());
    if (path != null) {
      context.dirtyPaths().onEntryChanged(selectEntry.apply(path));
    }
  }

  private void queueScope(Id directory, Scope scope) {
    if (scope.needsListing()) {
      queueListing(directory, false);
    }
    if (!scope.getNames().isEmpty()) {
      queueNames(directory, scope.getNames());
    }
  }

  private void queueListing(Id id, boolean recursive) {
    Directory directory = context.openDirectory(id);
    if (directory == null) {
      queueRecord(id);
    } else {
      findings.listings.push(new Listing(directory, recursive));
    }
  }

  private void queueRecord(Id id) {
    Revision winner = Records.findLiveWinner(context.getSnapshot(), id);
    if (winner != null && context.findPath(id) != null) {
      queueNames(winner.body().parent(), List.of(new FileName(winner.body().data())));
    }
  }

  private void queueNames(Id directory, Collection<FileName> names) {
    queuedNames.computeIfAbsent(directory, _ -> new HashSet<>()).addAll(names);
  }

  /** A directory that is not where its record says is looked for in its parent, and so on up. */
  private void checkQueuedNames() {
    // Each directory of a deleted chain would otherwise be examined once for each descendant.
    Set<Id> absentIds = new HashSet<>();
    while (!queuedNames.isEmpty()) {
      Map<Id, Set<FileName>> round = new LinkedHashMap<>(queuedNames);
      queuedNames.clear();
      round.keySet().removeIf(absentIds::contains);
      round.forEach((id, names) -> checkNames(id, names, absentIds));
    }
  }

  private void checkNames(Id id, Set<FileName> names, Set<Id> absentIds) {
    Directory directory = context.openDirectory(id);
    if (directory == null) {
      absentIds.add(id);
      queueRecord(id);
      return;
    }
    new DirectoryComparison(context, findings, matcher, new Listing(directory, true))
        .compareNames(names, rules);
    context.batch().commitIfDue();
  }
}
