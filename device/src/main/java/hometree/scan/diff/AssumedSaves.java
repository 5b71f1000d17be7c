package hometree.scan.diff;

import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.model.Revision;
import hometree.scan.baseline.Baseline;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumePath;
import hometree.scan.identity.BackupNames;
import hometree.scan.identity.EntryHistory;
import hometree.scan.identity.ObservedLinks;
import hometree.scan.identity.PathRefusals;
import hometree.scan.record.Records;
import hometree.tree.identity.Anchor;
import hometree.tree.identity.Component;
import hometree.tree.identity.Edges;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The recent replacements that kept their ID because the old inode was not found. If a scan of any
 * volume of this device then finds that inode, the entry had moved and its name was reused.
 */
public final class AssumedSaves {
  private static final int MAX_SAVES = 1024;
  private static final long CHECK_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

  /** Longer than the interval of the rescans that cover unwatched directories. */
  private static final long RETENTION_NANOS = Duration.ofMinutes(30).toNanos();

  /**
   * One replacement.
   *
   * @param links the entries that shared the old inode before: hard links and snapshots
   * @param annotations the revisions of the entry's annotations before the replacement
   */
  private record Save(
      Revision replaced,
      Baseline baseline,
      List<Id> links,
      List<Id> annotations,
      long savedMillis,
      long savedNanos) {}

  private final Deque<Save> saves = new ArrayDeque<>();
  private @Nullable Long checkedNanos;

  void addSave(ScanContext context, Revision replaced, FileStatus status) {
    Baseline baseline = context.baselines().find(replaced.key().subject());
    if (baseline == null
        || baseline.identity() == status.identity()
        || !status.hasUniqueIdentity()) {
      return;
    }
    if (saves.size() == MAX_SAVES) {
      saves.removeFirst();
    }
    // The scanner of another volume may have seen the target of a move first.
    long moveStartMillis = computeEarliestMoveMillis(context);
    List<Id> links =
        streamLiveEntries(context, baseline.identity())
            .filter(id ->
                context.findPath(id) != null
                    || readHistory(context, id).getCreationMillis() < moveStartMillis)
            .toList();
    saves.add(
        new Save(
            replaced,
            baseline,
            links,
            listAnnotations(context.getSnapshot(), replaced.key().subject()).stream()
                .map(Revision::id)
                .toList(),
            context.environment().getWallClockMillis(),
            context.environment().getMonotonicNanos()));
  }

  /** Corrects the saves that have turned out to be moves, at most twice a second. */
  void correctSavesIfDue(ScanContext context) {
    long nowNanos = context.environment().getMonotonicNanos();
    if (saves.isEmpty()
        || (checkedNanos != null && nowNanos - checkedNanos < CHECK_INTERVAL_NANOS)) {
      return;
    }
    checkedNanos = nowNanos;
    for (int count = saves.size(); count > 0; count--) {
      Save save = saves.removeFirst();
      Id target = findMoveTarget(context, save);
      if (target != null) {
        correctSave(context, save, target);
      } else if (nowNanos - save.savedNanos() < RETENTION_NANOS) {
        saves.add(save);
      }
    }
  }

  /** An inode cannot have left this volume before its records were last known to be current. */
  private static long computeEarliestMoveMillis(ScanContext context) {
    long nowMillis = context.environment().getWallClockMillis();
    long windowStartMillis = nowMillis - EntryHistory.MOVE_WINDOW_MILLIS;
    long lastSeenMillis = context.report().getLastSeenMillis();
    return lastSeenMillis > nowMillis
        ? windowStartMillis
        : Math.max(windowStartMillis, lastSeenMillis);
  }

  private static @Nullable Id findMoveTarget(ScanContext context, Save save) {
    List<Id> entries = streamLiveEntries(context, save.baseline().identity()).toList();
    // Not part of save.links: after a start, another volume's entries can appear later.
    if (entries.size() != 1
        || save.links().contains(entries.getFirst())
        || ObservedLinks.isObservedLink(
            context.replica().getStore(),
            save.replaced().key().subject(),
            readHistory(context, entries.getFirst()))) {
      return null;
    }
    Body body =
        Objects.requireNonNull(Records.findWinner(context.getSnapshot(), entries.getFirst()))
            .body();
    long parentIdentity = context.identities().getDisks().findIdentity(body.parent());
    boolean isInClonedDirectory = streamLiveEntries(context, parentIdentity).count() > 1;
    return isInClonedDirectory || BackupNames.isBackupName(body.data()) ? null : entries.getFirst();
  }

  /**
   * Annotations written since {@code save} are meant for the entry that has the name now, so they
   * keep the ID there. A component cannot be divided: with earlier ones too, both entries share
   * all.
   */
  private static void correctSave(ScanContext context, Save save, Id target) {
    context.batch().commit();
    ReplicaSnapshot snapshot = context.getSnapshot();
    Id id = save.replaced().key().subject();
    VolumePath path = context.findPath(id);
    if (path == null || Records.isDeleted(snapshot, id)) {
      return;
    }
    List<Revision> annotations = listAnnotations(snapshot, id);
    long laterCount =
        annotations.stream()
            .filter(leaf ->
                !save.annotations().contains(leaf.id())
                    && (leaf.timestamp() >= save.savedMillis()
                        || isOriginOfReplacement(snapshot, leaf.key().subject(), save.replaced())))
            .count();
    if (laterCount == 0) {
      moveId(context, save, path, target);
    } else if (laterCount < annotations.size() || hasAnchorOf(snapshot, save.replaced())) {
      context.replica().write(transaction -> Edges.connectEntries(transaction, id, target));
    }
  }

  /**
   * Returns whether {@code member} is another entry that matches only the successor of {@code
   * replaced}.
   */
  private static boolean isOriginOfReplacement(
      ReplicaSnapshot snapshot, Id member, Revision replaced) {
    Anchor anchor = Anchor.findLatest(snapshot, member);
    Revision replacement = Objects.requireNonNull(snapshot.findWinner(replaced.key()));
    return !member.equals(replaced.key().subject())
        && anchor != null
        && anchor.getSize() == replacement.body().size()
        && (anchor.getSize() != replaced.body().size()
            || (anchor.getModifiedMillis() == replacement.body().modifiedMillis()
                && anchor.getModifiedMillis() != replaced.body().modifiedMillis()));
  }

  private static List<Revision> listAnnotations(ReplicaSnapshot snapshot, Id id) {
    return Component.of(snapshot, id).readAnnotations().values().stream()
        .flatMap(state -> state.leaves().stream())
        .toList();
  }

  /** Returns whether the entry was annotated on a device that listed it as {@code replaced}. */
  private static boolean hasAnchorOf(ReplicaSnapshot snapshot, Revision replaced) {
    RecordState anchors =
        snapshot.findState(new RecordKey(replaced.key().subject(), Fields.ANCHOR));
    return anchors != null
        && Stream.concat(anchors.leaves().stream(), anchors.history().stream())
            .map(Revision::body)
            .anyMatch(anchor ->
                anchor.size() == replaced.body().size()
                    && anchor.modifiedMillis() == replaced.body().modifiedMillis());
  }

  /**
   * Within a volume, restores the baseline, so that the next pass moves the record. Otherwise
   * deletes the record, so that an edge leads to {@code target}. The reused name gets a new ID.
   */
  private static void moveId(ScanContext context, Save save, VolumePath path, Id target) {
    ReplicaSnapshot snapshot = context.getSnapshot();
    Id id = save.replaced().key().subject();
    VolumePath targetPath = context.findPath(target);
    if (targetPath != null && targetPath.getParent().isWithinAny(Set.of(path))) {
      moveIdBelowItsPath(context, save, path, target);
      return;
    }
    for (int row : Records.listChildRows(snapshot, id).toIntArray()) {
      MissingEntries.deleteSubtree(context, Records.getId(snapshot.getTable(), row));
    }
    Body replaced = save.replaced().body();
    Body restored = Records.carryBody(save.replaced(), replaced.parent(), replaced.takenSeconds());
    if (targetPath != null) {
      MissingEntries.deleteSubtree(context, target);
      context.batch().putBaseline(id, save.baseline());
      context.dirtyPaths().onEntryChanged(targetPath);
    } else {
      // The last revision before the deletion must describe the entry that moved.
      context.batch().reviseRecord(id, restored, save.baseline());
      context.batch().deleteRecord(id, restored.asDeleted());
    }
    context.batch().commit();
    context.dirtyPaths().onEntryChanged(path);
  }

  /**
   * No pass moves a live record below its own {@code path}: it would assume the same save again.
   * The record is therefore deleted, for the next pass to revive.
   */
  private static void moveIdBelowItsPath(
      ScanContext context, Save save, VolumePath path, Id target) {
    Id id = save.replaced().key().subject();
    MissingEntries.deleteSubtree(context, id);
    context.batch().putBaseline(id, save.baseline());
    // With an identity that no inode has, target is not revived.
    long unusedIdentity = ~save.baseline().identity();
    context.batch().putBaseline(target, new Baseline(unusedIdentity, 0, 0, Baseline.UNVERIFIED));
    context.batch().commit();
    Id deletion = Objects.requireNonNull(Records.findWinner(context.getSnapshot(), id)).id();
    context
        .replica()
        .write(transaction -> {
          PathRefusals.refuseAllCandidates(transaction, deletion);
          return deletion;
        });
    context.dirtyPaths().onEntryChanged(path);
  }

  private static Stream<Id> streamLiveEntries(ScanContext context, long identity) {
    return context.identities().getDisks().listEntries(context.volume(), identity).stream()
        .filter(id -> !Records.isDeleted(context.getSnapshot(), id));
  }

  private static EntryHistory readHistory(ScanContext context, Id id) {
    ReplicaSnapshot snapshot = context.getSnapshot();
    return EntryHistory.readFrom(snapshot.getTable(), Records.findRow(snapshot, id));
  }
}
