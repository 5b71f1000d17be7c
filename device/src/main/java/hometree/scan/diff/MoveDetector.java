package hometree.scan.diff;

import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Id;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.scan.baseline.Baseline;
import hometree.scan.disk.FileName;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumePath;
import hometree.scan.identity.BackupNames;
import hometree.scan.identity.DiskDigests;
import hometree.scan.identity.EntryHistory;
import hometree.scan.record.Directory;
import hometree.scan.record.DiskEntry;
import hometree.scan.record.Records;
import hometree.tree.column.Digests;
import hometree.tree.column.Names;
import hometree.tree.identity.Edges;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Finds the record whose inode has moved to an entry, or has returned there after its deletion. */
final class MoveDetector {
  private static final int MAX_COMPARED_CHILDREN = 16;

  private final ScanContext context;

  /** New directories that repeat the identities of others: snapshots and bind mounts. */
  private final Set<VolumePath> clonePaths = new HashSet<>();

  private final UnindexedLinks links;
  private final EmptyPoolDirectories emptyDirectories;
  private final boolean isFirstCrawl;

  MoveDetector(ScanContext context, UnindexedLinks links, EmptyPoolDirectories emptyDirectories) {
    this.emptyDirectories = emptyDirectories;
    this.context = context;
    this.links = links;
    isFirstCrawl = context.baselines().find(context.volume()) == null;
  }

  /**
   * Returns the winners, deleted ones included, that have the identity and type of {@code entry}.
   */
  List<Revision> listWinners(DiskEntry entry) {
    List<Revision> winners = new ArrayList<>();
    for (Id id : links.findByIdentity(entry.status().identity())) {
      Revision winner = Records.findWinner(context.getSnapshot(), id);
      if (winner != null && winner.body().type() == entry.status().type()) {
        winners.add(winner);
      }
    }
    return winners;
  }

  /** Returns the record that moved to {@code entry}, or a deleted one that is back, or null. */
  @Nullable Revision findSource(DiskEntry entry) {
    if (entry.isBelowAny(clonePaths)) {
      return null;
    }
    List<Revision> winners = listWinners(entry);
    // Of several records with one identity, the likeliest is live and has kept its name or parent.
    ReplicaSnapshot snapshot = context.getSnapshot();
    winners.sort(
        Comparator.comparing((Revision winner) -> winner.body().deleted())
            .thenComparing(winner -> !hasName(winner, entry.name()))
            .thenComparing(winner -> !winner.body().parent().equals(entry.directory().findId()))
            .thenComparing(winner -> !Records.isComponentMember(snapshot, winner.key().subject()))
            .thenComparing(Comparator.reverseOrder()));
    boolean hasLiveRecord = winners.stream().anyMatch(winner -> !winner.body().deleted());
    for (Revision winner : winners) {
      Id id = winner.key().subject();
      boolean isFree =
          winner.body().deleted()
              ? (!hasLiveRecord || Records.isComponentMember(snapshot, id)) && canRevive(id, entry)
              : hasLeftPath(winner, entry);
      if (isFree
          && isSameInode(winner, entry.status(), () -> isMovePlausible(winner, entry))
          && !formsCycle(id, entry)) {
        return winner;
      }
    }
    // An entry that has moved since it was listed is itself the directory at the recorded path.
    if (isClone(entry) && isUnchanged(entry)) {
      clonePaths.add(entry.getPath());
    }
    return null;
  }

  /**
   * Returns the record of a directory that got a new identity by its move to {@code entry}, or
   * null.
   */
  @Nullable Revision findSourceInPool(DiskEntry entry) {
    if (isFirstCrawl
        || !entry.status().isDirectory()
        || !context.guard().getMounts().isInPool(entry.getPath())) {
      return null;
    }
    try {
      for (Id id : PoolDirectoryMoves.listCandidates(context, entry.getPath())) {
        if (context.batch().isPending(id)) {
          context.batch().commit();
        }
        Revision winner = Records.findLiveWinner(context.getSnapshot(), id);
        VolumePath oldPath = context.findPath(id);
        if (winner != null
            && oldPath != null
            && context.fileSystem().readStatus(oldPath) == null
            && resemblesRecord(winner, entry.getPath(), entry.status())
            && PoolDirectoryMoves.hasSameContent(context, id, entry.getPath())
            && !formsCycle(id, entry)) {
          return winner;
        }
      }
      Id empty = emptyDirectories.findSource(entry);
      return empty == null || context.batch().isPending(empty)
          ? null
          : Records.findLiveWinner(context.getSnapshot(), empty);
    } catch (IOException reportedByTheListing) {
      return null;
    }
  }

  /** Returns whether {@code entry} has not been written or renamed since it was read. */
  boolean isUnchanged(DiskEntry entry) {
    FileStatus current = context.tryReadStatus(entry.getPath());
    return current != null && entry.status().isUnchangedIn(current);
  }

  /** Returns whether moving {@code id} to {@code entry} would make it its own ancestor. */
  private boolean formsCycle(Id id, DiskEntry entry) {
    Id ancestor = entry.status().isDirectory() ? findNearestId(entry.directory()) : null;
    for (int depth = 0; ancestor != null && depth < VolumePath.MAX_DEPTH; depth++) {
      if (ancestor.equals(id)) {
        return true;
      }
      Directory pendingParent = context.batch().findPendingParent(ancestor);
      if (pendingParent != null) {
        ancestor = findNearestId(pendingParent);
      } else {
        Revision winner = Records.findWinner(context.getSnapshot(), ancestor);
        ancestor = winner == null ? null : winner.body().parent();
      }
    }
    return false;
  }

  /** A directory has no hard links, so a second one with its identity is a clone. */
  private boolean isClone(DiskEntry entry) {
    return entry.status().isDirectory()
        && entry.status().hasUniqueIdentity()
        && context.baselines().findByIdentity(entry.status().identity()).stream()
            .map(context::openDirectory)
            .anyMatch(original -> original != null && !original.getPath().equals(entry.getPath()));
  }

  /** A save that a scan took for a deletion must not leave the ID with the backup. */
  private boolean canRevive(Id id, DiskEntry entry) {
    Baseline baseline = context.baselines().find(id);
    if (baseline != null && baseline.isFromEarlierMount(entry.status())) {
      return false;
    }
    ReplicaSnapshot snapshot = context.getSnapshot();
    Revision last =
        EntryHistory.findLastObservation(snapshot.getTable(), Records.findRow(snapshot, id));
    FileName name = last == null ? entry.name() : new FileName(last.body().data());
    boolean isBackup =
        entry.status().type() == RecordType.FILE
            && BackupNames.isBackupOf(entry.name().bytes(), name.bytes())
            && name.isValid()
            && context.tryReadStatus(entry.directory().getPath().resolve(name)) != null;
    return !isBackup && Edges.findAliasTarget(snapshot, id) == null;
  }

  private boolean hasLeftPath(Revision winner, DiskEntry entry) {
    VolumePath oldPath = context.findPath(winner.key().subject());
    if (oldPath == null) {
      return true;
    }
    try {
      FileStatus oldPathStatus = readOldPathStatus(oldPath, entry);
      if (oldPathStatus == null) {
        return true;
      }
      boolean isSibling = winner.body().parent().equals(entry.directory().findId());
      if (oldPathStatus.identity() == entry.status().identity()) {
        // A hard link, unless the file system ignores case and only the case has changed.
        return isSibling
            && differsOnlyInCase(oldPath.getName(), entry.name())
            && !isListed(oldPath);
      }
      // Some editors save by renaming the original to a backup name. The ID stays with the name.
      boolean isBackup =
          oldPathStatus.type() == RecordType.FILE
              && entry.status().type() == RecordType.FILE
              && ((isSibling && BackupNames.isBackupOf(entry.name().bytes(), winner.body().data()))
                  || TemporaryFiles.hasBackup(context, oldPath, entry.status().identity()));
      return !isBackup
          && (oldPathStatus.hasUniqueIdentity()
              || !resemblesRecord(winner, oldPath, oldPathStatus)
              || isMoveProvenByDigest(winner, oldPath, oldPathStatus, entry));
    } catch (IOException e) {
      return false;
    }
  }

  /**
   * Returns whether {@code entry} has the content of the annotated {@code winner} and {@code
   * oldPath} has not. Nothing else tells a swap of files with equal sizes and mtimes from inode
   * numbers that a mount has invented.
   */
  private boolean isMoveProvenByDigest(
      Revision winner, VolumePath oldPath, FileStatus oldPathStatus, DiskEntry entry)
      throws IOException {
    Id id = winner.key().subject();
    byte[] digest = Digests.findDigest(context.getSnapshot(), id, winner.contentVersion());
    return digest != null
        && Records.isComponentMember(context.getSnapshot(), id)
        && hasSizeAndTime(winner.body(), entry.status())
        && !oldPathStatus.placeholder()
        && !entry.status().placeholder()
        && Arrays.equals(digest, DiskDigests.computeDigest(context.fileSystem(), entry.getPath()))
        && !Arrays.equals(digest, DiskDigests.computeDigest(context.fileSystem(), oldPath));
  }

  /** An inode that seems to be at both paths may have moved between the two readings. */
  private @Nullable FileStatus readOldPathStatus(VolumePath oldPath, DiskEntry entry)
      throws IOException {
    FileStatus status = context.fileSystem().readStatus(oldPath);
    return status != null && status.identity() == entry.status().identity() && isUnchanged(entry)
        ? context.fileSystem().readStatus(oldPath)
        : status;
  }

  /**
   * Returns whether {@code status}, which has the identity of {@code winner}, is its inode. {@code
   * contentTest} decides if there is neither a birth time nor a generation.
   */
  boolean isSameInode(Revision winner, FileStatus status, Supplier<Boolean> contentTest) {
    return status.hasUniqueIdentity()
        || Optional.ofNullable(context.baselines().find(winner.key().subject()))
            .flatMap(baseline -> baseline.compareGeneration(status))
            .orElseGet(contentTest);
  }

  /** Returns whether more than an identity suggests that {@code path} holds {@code winner}. */
  boolean resemblesRecord(Revision winner, VolumePath path, FileStatus status) {
    Body body = winner.body();
    if (!status.isDirectory() || body.type() != RecordType.DIRECTORY) {
      return body.isCompactTombstone() || hasSizeAndTime(body, status);
    }
    ReplicaSnapshot snapshot = context.getSnapshot();
    IntList rows = Records.listChildRows(snapshot, winner.key().subject());
    if (rows.isEmpty()) {
      return hasName(winner, path.getName()) || hasSizeAndTime(body, status);
    }
    return matchesHalfOfChildren(snapshot, rows, child -> containsChild(path, child.body()));
  }

  /**
   * Returns whether {@code entry} is {@code winner}, and has not only reused its inode number. A
   * rename keeps the inodes of a directory's children. If they differ, both directories must
   * consist mostly of the same files, because an unrelated one may hold copies of some.
   */
  private boolean isMovePlausible(Revision winner, DiskEntry entry) {
    VolumePath path = entry.getPath();
    if (!resemblesRecord(winner, path, entry.status())) {
      return false;
    }
    Id id = winner.key().subject();
    ReplicaSnapshot snapshot = context.getSnapshot();
    try {
      return !entry.status().isDirectory()
          || matchesHalfOfChildren(
              snapshot, Records.listChildRows(snapshot, id), child -> containsInode(path, child))
          || PoolDirectoryMoves.hasSameContent(context, id, path);
    } catch (IOException reportedByTheListing) {
      return false;
    }
  }

  /**
   * Returns whether {@code entry} has half of the children of {@code directory}, under any names.
   */
  boolean containsRenamedFiles(Revision directory, DiskEntry entry) {
    ReplicaSnapshot snapshot = context.getSnapshot();
    IntList rows = Records.listChildRows(snapshot, directory.key().subject());
    return !rows.isEmpty()
        && matchesHalfOfChildren(
            snapshot, rows, child -> containsVersion(entry.getPath(), child.body()));
  }

  private boolean containsVersion(VolumePath directory, Body file) {
    AtomicBoolean isFound = new AtomicBoolean();
    try {
      context
          .fileSystem()
          .listDirectory(
              directory,
              (_, status) -> {
                if (!status.isDirectory() && hasSizeAndTime(file, status)) {
                  isFound.set(true);
                }
              });
    } catch (IOException reportedByTheListing) {
      return false;
    }
    return isFound.get();
  }

  private static boolean matchesHalfOfChildren(
      ReplicaSnapshot snapshot, IntList rows, Predicate<Revision> childTest) {
    int comparedCount = Math.min(rows.size(), MAX_COMPARED_CHILDREN);
    long presentCount =
        rows.intStream()
            .limit(comparedCount)
            .filter(row -> childTest.test(snapshot.getTable().readWinner(row)))
            .count();
    return presentCount * 2 >= comparedCount;
  }

  /** As {@link #containsChild}, but rejects a copy of {@code child} if its inode is known. */
  private boolean containsInode(VolumePath directory, Revision child) {
    Baseline baseline = context.baselines().find(child.key().subject());
    if (baseline == null || !baseline.isBoundTo(child.id())) {
      return containsChild(directory, child.body());
    }
    FileStatus status = readChildStatus(directory, child.body());
    return status != null && isSibling(child.body(), status);
  }

  private @Nullable FileStatus readChildStatus(VolumePath directory, Body child) {
    FileName name = new FileName(child.data());
    return name.isValid() ? context.tryReadStatus(directory.resolve(name)) : null;
  }

  private boolean containsChild(VolumePath directory, Body child) {
    FileStatus status = readChildStatus(directory, child);
    return status != null
        && status.type() == child.type()
        && (status.isDirectory() || hasSizeAndTime(child, status) || isSibling(child, status));
  }

  /** Returns whether {@code status} is that of another recorded file beside {@code child}. */
  private boolean isSibling(Body child, FileStatus status) {
    return context.baselines().findByIdentity(status.identity()).stream()
        .map(id -> Records.findLiveWinner(context.getSnapshot(), id))
        .anyMatch(winner -> winner != null && winner.body().parent().equals(child.parent()));
  }

  private boolean isListed(VolumePath path) throws IOException {
    List<FileName> matches = new ArrayList<>();
    context
        .fileSystem()
        .listDirectory(
            path.getParent(),
            (name, _) -> {
              if (name.equals(path.getName())) {
                matches.add(name);
              }
            });
    return !matches.isEmpty();
  }

  static boolean hasSizeAndTime(Body body, FileStatus status) {
    return body.size() == status.size() && body.modifiedMillis() == status.modifiedMillis();
  }

  private static boolean hasName(Revision winner, FileName name) {
    return Arrays.equals(winner.body().data(), name.bytes());
  }

  private static @Nullable Id findNearestId(Directory directory) {
    Directory nearest = directory;
    while (nearest.findId() == null && nearest.getParent() != null) {
      nearest = nearest.getParent();
    }
    return nearest.findId();
  }

  private static boolean differsOnlyInCase(FileName first, FileName second) {
    return Names.foldText(first.toString()).equals(Names.foldText(second.toString()));
  }
}
