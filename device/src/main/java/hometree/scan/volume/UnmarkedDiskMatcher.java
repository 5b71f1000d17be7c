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
  private final List<FileName> rootNames = new ArrayList<>();
  private final List<Candidate> candidates = new ArrayList<>();

  /** Call it after {@link VolumeOrigins#recordMarkers}. */
  public UnmarkedDiskMatcher(Replica replica, Attachment attachment) {
    this.replica = replica;
    snapshot = replica.getSnapshot();
    volume = attachment.volume();
    attachment.root().forEach(name -> rootNames.add(FileName.of(name.toString())));
    List<String> origins = VolumeOrigins.listOrigins(snapshot, volume);
    for (Id other : VolumeRegistrar.listActiveVolumes(snapshot.getHousehold()).keySet()) {
      if (isUnmarked(other) && !isUnmarked(volume) && !origins.contains(other.toString())) {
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
    for (Candidate candidate : List.copyOf(candidates)) {
      if (listPaths(candidate, path).stream()
          .anyMatch(other -> hasFile(candidate, other, status))) {
        VolumeOrigins.addOrigins(
            replica, volume, new TreeSet<>(Set.of(candidate.volume().toString())));
        candidates.remove(candidate);
      }
    }
  }

  private boolean isUnmarked(Id id) {
    return VolumeOrigins.listOrigins(snapshot, id).contains(Id.NONE.toString());
  }

  /** Returns {@code path} relative to each ancestor that may be the root of {@code candidate}. */
  private List<VolumePath> listPaths(Candidate candidate, VolumePath path) {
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
