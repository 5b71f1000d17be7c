package hometree.scan.diff;

import static hometree.index.RecordTable.NONE;

import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Id;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.scan.baseline.Baseline;
import hometree.scan.disk.FileName;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumePath;
import hometree.scan.ignore.IgnoreRules;
import hometree.scan.record.PathResolver;
import hometree.scan.record.Records;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Rewrites a losing revision that describes a later state of a portable drive than the winner does.
 * Timestamps do not order the scans of unsynced hosts, and {@link ForkRepair} would merge an
 * outdated winner with an unrelated file that has taken its name.
 */
final class OutdatedWinnerRepair {
  private OutdatedWinnerRepair() {}

  /**
   * Prefers the leaves whose path, size and mtime are those of a file on the attached drive, unless
   * {@code rules} exclude that file or a winner already describes it.
   */
  static void restoreLeavesOnDisk(ScanContext context, IgnoreRules rules) {
    context.batch().commit();
    PathResolver resolver = new PathResolver(context.getSnapshot(), context.volume());
    restoreLeaves(
        context,
        leaves ->
            leaves.stream()
                .filter(leaf -> matchesDisk(context, leaf))
                .findFirst()
                .filter(leaf -> needsRecord(context, rules, resolver, leaf.body())));
  }

  /** A copy at the former path of a renamed file matches that file's outdated {@code body} too. */
  private static boolean needsRecord(
      ScanContext context, IgnoreRules rules, PathResolver resolver, Body body) {
    VolumePath directory = context.findPath(body.parent());
    if (directory == null) {
      return false;
    }
    VolumePath path = directory.resolve(new FileName(body.data()));
    Id record = resolver.findRecord(path, RecordType.FILE);
    Revision winner = record == null ? null : Records.findLiveWinner(context.getSnapshot(), record);
    if (winner != null
        && winner.body().size() == body.size()
        && winner.body().modifiedMillis() == body.modifiedMillis()) {
      return false;
    }
    try {
      return !rules.isFileExcluded(path);
    } catch (IOException e) {
      // The pass reports the unusable ignore file, and does not scan its directory.
      return false;
    }
  }

  /** {@code selector} receives the leaves of each conflicted entry, winner first. */
  private static void restoreLeaves(
      ScanContext context, Function<List<Revision>, Optional<Revision>> selector) {
    context.batch().commit();
    ReplicaSnapshot snapshot = context.getSnapshot();
    for (int row = snapshot.nextConflictedRow(0);
        row != NONE;
        row = snapshot.nextConflictedRow(row + 1)) {
      if (!snapshot.getTable().getType(row).isDiskEntry()) {
        continue;
      }
      List<Revision> leaves = snapshot.getTable().readLeaves(row);
      if (leaves.stream().anyMatch(leaf -> context.findPath(leaf.body().parent()) != null)) {
        selector
            .apply(leaves)
            .filter(leaf -> !leaf.id().equals(leaves.getFirst().id()))
            .ifPresent(leaf -> rewriteLeaf(context, leaf));
      }
    }
    context.batch().commit();
  }

  private static void rewriteLeaf(ScanContext context, Revision leaf) {
    Body body = Records.carryBody(leaf, leaf.body().parent(), leaf.body().takenSeconds());
    findBoundBaseline(context, leaf)
        .ifPresentOrElse(
            baseline -> context.batch().reviseRecord(leaf.key().subject(), body, baseline),
            () -> context.batch().putResolved(leaf.key(), body));
    context.batch().commitIfDue();
  }

  private static Optional<Baseline> findBoundBaseline(ScanContext context, Revision leaf) {
    return Optional.ofNullable(context.baselines().find(leaf.key().subject()))
        .filter(baseline -> baseline.isBoundTo(leaf.id()));
  }

  static boolean matchesDisk(ScanContext context, Revision leaf) {
    Body body = leaf.body();
    FileName name = new FileName(body.data());
    if (body.deleted() || body.type() != RecordType.FILE || !name.isValid()) {
      return false;
    }
    VolumePath directory = context.findPath(body.parent());
    FileStatus status = directory == null ? null : context.tryReadStatus(directory.resolve(name));
    return status != null
        && status.type() == RecordType.FILE
        && status.size() == body.size()
        && status.modifiedMillis() == body.modifiedMillis();
  }
}
