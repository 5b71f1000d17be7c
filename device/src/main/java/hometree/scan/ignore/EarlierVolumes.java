package hometree.scan.ignore;

import hometree.index.Household;
import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Id;
import hometree.model.Volume;
import hometree.scan.disk.FileName;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.disk.VolumePath;
import hometree.scan.ignore.DirectoryFingerprint.Match;
import hometree.scan.ignore.ExclusionList.Content;
import hometree.scan.ignore.ExclusionList.Target;
import hometree.scan.ignore.LocalExclusions.OtherList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** Finds the directories of a volume that the household has excluded from another volume. */
record EarlierVolumes(
    ReplicaSnapshot snapshot, Id volume, VolumeFileSystem fileSystem, LocalExclusions local) {
  private static final FileName LOST_AND_FOUND = FileName.of("lost+found");

  /** A volume that {@code isNew} may be the disk of an earlier one, at any other mount point. */
  List<InheritedList> listInheritedLists(boolean isNew) {
    List<InheritedList> lists = new ArrayList<>();
    Set<ExcludedDirectory> sampled = new HashSet<>();
    for (OtherList other : local.listOtherLists()) {
      // Another disk may be mounted where the other volume was, so the fingerprints must match.
      lists.add(
          InheritedList.rebaseContent(other.content(), other.rootNames(), local.getRootNames())
              .filterTargets(target -> target.fingerprint().isInPlace(fileSystem)));
      if (isNew) {
        other.content().targets().stream()
            .filter(target -> !target.fingerprint().sample().isEmpty())
            .forEach(target -> sampled.add(target.directory()));
        lists.add(relocateContent(other.volume(), other.content(), other.rootNames(), sampled));
      }
    }
    Map<Id, Volume> volumes = isNew ? snapshot.getHousehold().volumes() : Map.of();
    for (Id other : volumes.keySet()) {
      List<Target> targets =
          ExcludedDirectory.listAll(snapshot, other).stream().map(Target::of).toList();
      if (!other.equals(volume) && !targets.isEmpty()) {
        Id revision = ExcludedDirectory.findRevision(snapshot, other);
        lists.add(
            relocateContent(other, new Content(other, revision, targets), List.of(), sampled));
      }
    }
    return lists;
  }

  /**
   * Returns what counts of the list of another volume that lies in this one's root. A new volume
   * may be that volume, added again. Otherwise a copying program has put the list there.
   */
  InheritedList selectFromRoot(Content content, boolean isNew) {
    return new InheritedList(content.revision(), content.targets())
        .filterTargets(target -> isNew || hasOriginal(target.fingerprint()));
  }

  /** For the directories in {@code sampled}, only a target with a sample decides about copies. */
  private InheritedList relocateContent(
      Id other, Content content, List<FileName> otherRoot, Set<ExcludedDirectory> sampled) {
    boolean isReplacement = replacesVolume(other);
    if (isReplacement && !isUnrelatedRoot(other, content)) {
      return new InheritedList(content.revision(), content.targets());
    }
    List<Target> targets = new ArrayList<>();
    for (Target target : content.targets()) {
      boolean isSampledElsewhere =
          target.fingerprint().sample().isEmpty() && sampled.contains(target.directory());
      // A new disk can come with files of its own, and with any part of the former ones.
      if (isReplacement
          && (fileSystem.tryReadStatus(target.fingerprint().path()) == null
              || (!isSampledElsewhere
                  && target.fingerprint().mayHavePartialCopyInPlace(fileSystem)))) {
        targets.add(target);
        continue;
      }
      List<FileName> names = new ArrayList<>(otherRoot);
      names.addAll(target.fingerprint().path().getNames());
      IntStream.range(0, names.size())
          .mapToObj(start -> target.fingerprint().withPath(VolumePath.ofSuffix(names, start)))
          .filter(fingerprint ->
              hasOriginal(fingerprint)
                  || (snapshot.getHousehold().retiredVolumes().contains(other)
                      && fingerprint.isInPlace(fileSystem)))
          .forEach(fingerprint -> targets.add(Target.of(fingerprint)));
    }
    return new InheritedList(content.revision(), targets);
  }

  /** Returns whether {@code other} was removed, and this volume has taken its path in the tree. */
  private boolean replacesVolume(Id other) {
    Household household = snapshot.getHousehold();
    Volume earlier = household.volumes().get(other);
    Volume current = household.volumes().get(volume);
    return earlier != null
        && current != null
        && household.retiredVolumes().contains(other)
        && earlier.name().equals(current.name())
        && (earlier.host().equals(current.host()) || (earlier.portable() && current.portable()));
  }

  /**
   * Returns whether this volume's root has entries of its own, and none that {@code other} listed
   * in its root.
   */
  private boolean isUnrelatedRoot(Id other, Content content) {
    Set<FileName> names = new HashSet<>();
    try {
      fileSystem.listDirectory(VolumePath.ROOT, (name, _) -> names.add(name));
    } catch (IOException _) {
      return false;
    }
    names.removeIf(name -> name.toString().startsWith(".") || name.equals(LOST_AND_FOUND));
    for (Target target : content.targets()) {
      names.remove(target.directory().path().getNames().getFirst());
      names.remove(target.fingerprint().path().getNames().getFirst());
    }
    RecordTable table = snapshot.getTable();
    Set<FileName> earlierNames = new HashSet<>();
    snapshot.forEachChild(
        table.findRecord(other), row -> earlierNames.add(new FileName(table.readData(row))));
    return !names.isEmpty() && !earlierNames.isEmpty() && Collections.disjoint(names, earlierNames);
  }

  /** Returns whether the directory itself is at its path, and not merely a copy of it. */
  private boolean hasOriginal(DirectoryFingerprint fingerprint) {
    FileStatus status = fileSystem.tryReadStatus(fingerprint.path());
    return status != null
        && fingerprint.hasSameInode(status)
        && fingerprint.compareDirectory(fileSystem, fingerprint.path(), status) == Match.SAME;
  }
}
