package hometree.scan.volume;

import hometree.index.ReplicaSnapshot;
import hometree.model.Id;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.replica.Replica;
import hometree.scan.disk.FileName;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumePath;
import hometree.scan.record.PathResolver;
import hometree.scan.record.Records;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Connects a volume without inode numbers with each such volume that could not be marked and whose
 * files it has at their paths. That may be this disk while it was read-only. Not thread-safe.
 */
public final class UnmarkedDiskMatcher {
  private record Candidate(Id volume, List<List<String>> roots, PathResolver resolver) {}

  private final Replica replica;
  private final ReplicaSnapshot snapshot;
  private final Id volume;
  private final List<List<FileName>> roots;
  private final List<Candidate> candidates = new ArrayList<>();

  /** Call it after {@link VolumeOrigins#recordMarkers}. */
  public UnmarkedDiskMatcher(Replica replica, Attachment attachment) {
    this(
        replica,
        attachment.volume(),
        List.of(Attachment.decodeRootNames(attachment.encodeValue())));
  }

  private UnmarkedDiskMatcher(Replica replica, Id volume, List<List<String>> roots) {
    this.replica = replica;
    snapshot = replica.getSnapshot();
    this.volume = volume;
    this.roots =
        roots.stream()
            .map(root -> root.stream().map(FileName::of).filter(FileName::isValid).toList())
            .toList();
    List<String> origins = VolumeOrigins.listOrigins(snapshot, volume);
    for (Id other : VolumeRegistrar.listActiveVolumes(snapshot.getHousehold()).keySet()) {
      if (VolumeOrigins.isUnmarked(snapshot, other)
          && !VolumeOrigins.isUnmarked(snapshot, volume)
          && !origins.contains(other.toString())) {
        candidates.add(
            new Candidate(
                other,
                new AttachmentRecords(replica).listRoots(other),
                new PathResolver(snapshot, other)));
      }
    }
  }

  /**
   * Records the volumes that may list the file at {@code path}. It must precede its fingerprint.
   */
  public void recordOrigins(VolumePath path, FileStatus status) {
    for (Id other : takeMatches(path, status)) {
      VolumeOrigins.addOrigins(replica, volume, new TreeSet<>(Set.of(other.toString())));
    }
  }

  /** Returns a matcher for a volume that need not be attached to this device. */
  static UnmarkedDiskMatcher ofRecordedRoots(Replica replica, Id volume) {
    return new UnmarkedDiskMatcher(
        replica, volume, new AttachmentRecords(replica).listRoots(volume));
  }

  /** Returns the volumes that may list the file at {@code path}, except those returned before. */
  List<Id> takeMatches(VolumePath path, FileStatus status) {
    List<Candidate> matches =
        candidates.stream()
            .filter(candidate ->
                roots.stream()
                    .flatMap(rootNames -> listPaths(candidate, rootNames, path).stream())
                    .anyMatch(other -> hasFile(candidate, other, status)))
            .toList();
    candidates.removeAll(matches);
    return matches.stream().map(Candidate::volume).toList();
  }

  /** Returns {@code path} relative to each ancestor that may be the root of {@code candidate}. */
  private static List<VolumePath> listPaths(
      Candidate candidate, List<FileName> rootNames, VolumePath path) {
    List<FileName> names = new ArrayList<>(rootNames);
    names.addAll(path.getNames());
    List<VolumePath> paths = new ArrayList<>();
    for (int start = 0; start < names.size(); start++) {
      if (start <= rootNames.size()
          || hasRootSuffix(candidate, names.subList(rootNames.size(), start))) {
        paths.add(VolumePath.ofSuffix(names, start));
      }
    }
    return paths;
  }

  private static boolean hasRootSuffix(Candidate candidate, List<FileName> names) {
    List<String> suffix = names.stream().map(FileName::toString).toList();
    return candidate.roots().stream()
        .anyMatch(root -> Collections.indexOfSubList(root.reversed(), suffix.reversed()) == 0);
  }

  private boolean hasFile(Candidate candidate, VolumePath path, FileStatus status) {
    Id id = candidate.resolver().findRecord(path, RecordType.FILE);
    Revision file = id == null ? null : Records.findLiveWinner(snapshot, id);
    return file != null && RecordedFiles.matchesFile(file.body(), status);
  }
}
