package hometree.scan.diff;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;

import hometree.model.Id;
import hometree.model.Revision;
import hometree.scan.baseline.Baseline;
import hometree.scan.diff.DisplacedEntries.FoundEntry;
import hometree.scan.diff.DisplacedEntries.SizeAndTime;
import hometree.scan.disk.FileName;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumePath;
import hometree.scan.identity.DiskDigests;
import hometree.scan.ignore.IgnoreRules;
import hometree.scan.record.Records;
import hometree.tree.column.Digests;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the moved entries whose inode numbers are unknown, as after a new mount of exFAT through
 * FUSE, on a drive's next host or after a reinstallation. It precedes a full pass, and only gives
 * each record the identity of its entry, by which that pass follows the move.
 *
 * <p>A file is identified by its size and mtime, if those are unique among the displaced records
 * and among the unrecorded files, or are so together with its name. A directory is identified by
 * most of its files. See {@code journal/moves-without-inodes.md}.
 */
final class SizeAndTimeSearch {
  private record DirectoryMove(Id directory, VolumePath target) {}

  private final ScanContext context;
  private final IgnoreRules rules;
  private final FileStatus root;
  private final DisplacedEntries displaced;
  private final Set<DirectoryMove> nominatedMoves = new LinkedHashSet<>();

  SizeAndTimeSearch(ScanContext context, IgnoreRules rules, FileStatus root) {
    this.context = context;
    this.rules = rules;
    this.root = root;
    displaced = new DisplacedEntries(context, rules, root);
  }

  /** Does the next short step, and returns whether the search has ended. */
  boolean advance() {
    if (displaced.listNextDirectory()) {
      return false;
    }
    Map.Entry<SizeAndTime, List<Revision>> group = displaced.records.pollFirstEntry();
    if (group != null) {
      matchFiles(group.getValue(), displaced.files.getOrDefault(group.getKey(), List.of()));
      return false;
    }
    matchDirectories();
    context.batch().commit();
    return true;
  }

  private void matchFiles(List<Revision> records, List<FoundEntry> allFiles) {
    List<FoundEntry> files =
        allFiles.stream()
            .filter(file -> !rules.isIgnored(file.path().getParent(), file.path().getName(), false))
            .toList();
    if (records.size() == 1 && files.size() == 1) {
      matchFile(records.getFirst(), files.getFirst());
      return;
    }
    Map<FileName, List<Revision>> recordsByName =
        records.stream().collect(groupingBy(record -> new FileName(record.body().data())));
    Map<FileName, List<FoundEntry>> filesByName =
        files.stream().collect(groupingBy(file -> file.path().getName()));
    for (Revision record : records) {
      FileName name = new FileName(record.body().data());
      List<FoundEntry> namesakes = filesByName.getOrDefault(name, List.of());
      if (namesakes.size() == 1 && recordsByName.getOrDefault(name, List.of()).size() == 1) {
        matchFile(record, namesakes.getFirst());
      }
    }
  }

  private void matchFile(Revision record, FoundEntry file) {
    if (hasOtherDigest(record, file)) {
      return;
    }
    adoptIdentity(record.key().subject(), file.status());
    Revision directory = Records.findLiveWinner(context.getSnapshot(), record.body().parent());
    VolumePath target = file.path().getParent();
    while (directory != null
        && directory.body().type().isDiskEntry()
        && !target.isRoot()
        && !target.equals(context.findPath(directory.key().subject()))
        && nominatedMoves.add(new DirectoryMove(directory.key().subject(), target))) {
      directory = Records.findLiveWinner(context.getSnapshot(), directory.body().parent());
      target = target.getParent();
    }
  }

  /** Reads only an annotated file with a new name, because the whole scan waits for it. */
  private boolean hasOtherDigest(Revision record, FoundEntry file) {
    Id id = record.key().subject();
    byte[] digest = Digests.findDigest(context.getSnapshot(), id, record.contentVersion());
    try {
      return digest != null
          && Records.isComponentMember(context.getSnapshot(), id)
          && !Arrays.equals(record.body().data(), file.path().getName().bytes())
          && !file.status().placeholder()
          && !Arrays.equals(digest, DiskDigests.computeDigest(context.fileSystem(), file.path()));
    } catch (IOException e) {
      return true;
    }
  }

  private void matchDirectories() {
    Map<Id, VolumePath> targets = selectDirectoryMoves();
    Set<VolumePath> targetPaths = new HashSet<>(targets.values());
    targets.forEach((id, target) -> {
      FileStatus status = context.tryReadStatus(target);
      if (status != null) {
        adoptIdentity(id, status);
      }
    });
    displaced.presentDirectories.forEach((id, found) -> {
      Baseline baseline = context.baselines().find(id);
      if (baseline != null
          && baseline.isFromEarlierMount(root)
          && !found.path().isWithinAny(targetPaths)) {
        adoptIdentity(id, found.status());
      }
    });
  }

  /**
   * A directory whose files have moved stays at its path, unless that is vacant or another
   * directory has moved there. Nor does it displace a directory that stays.
   */
  private Map<Id, VolumePath> selectDirectoryMoves() {
    Map<Id, VolumePath> targets = new LinkedHashMap<>();
    Set<VolumePath> takenPaths = new HashSet<>();
    for (DirectoryMove move : nominatedMoves) {
      if (!targets.containsKey(move.directory())
          && displaced.isIdentityUnknown(move.directory())
          && hasSameContent(move)
          && takenPaths.add(move.target())) {
        targets.put(move.directory(), move.target());
      }
    }
    Map<VolumePath, Id> occupants =
        displaced.presentDirectories.entrySet().stream()
            .collect(
                toMap(entry -> entry.getValue().path(), Map.Entry::getKey, (first, _) -> first));
    boolean hasChanged = true;
    while (hasChanged) {
      Set<VolumePath> targetPaths = new HashSet<>(targets.values());
      Set<Id> movedIds = new HashSet<>(targets.keySet());
      hasChanged =
          targets
              .entrySet()
              .removeIf(move -> {
                FoundEntry source = displaced.presentDirectories.get(move.getKey());
                Id occupant = occupants.get(move.getValue());
                return (source != null && !targetPaths.contains(source.path()))
                    || (occupant != null && !movedIds.contains(occupant));
              });
    }
    return targets;
  }

  private boolean hasSameContent(DirectoryMove move) {
    try {
      return PoolDirectoryMoves.hasSameContent(context, move.directory(), move.target());
    } catch (IOException reportedByThePass) {
      return false;
    }
  }

  private void adoptIdentity(Id id, FileStatus status) {
    Baseline previous = context.baselines().find(id);
    int writeFlag = previous == null ? 0 : previous.flags() & Baseline.WRITTEN;
    int flags = status.isDirectory() ? 0 : Baseline.UNVERIFIED | writeFlag;
    context.batch().putBaseline(id, Baseline.of(status, flags));
    context.batch().commitIfDue();
  }
}
