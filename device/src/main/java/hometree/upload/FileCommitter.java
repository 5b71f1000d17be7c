package hometree.upload;

import hometree.managed.FileChange;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.scan.disk.VolumePath;
import hometree.tree.column.Names;
import hometree.upload.Operation.OnConflict;
import hometree.upload.Outcome.Status;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.Lock;
import org.jspecify.annotations.Nullable;

/**
 * Gives staged files their names and records, by group commit: whichever request holds the volume's
 * lock commits every file that is waiting. Thread-safe.
 */
final class FileCommitter {
  /**
   * A file with its size and SHA-256 in {@code offer}.
   *
   * @param content null for a file that the host is expected to have under one of its names
   */
  record PendingFile(
      FileOffer offer,
      @Nullable Transfer content,
      OnConflict onConflict,
      Id requiredVersion,
      CompletableFuture<Reply> reply) {
    static PendingFile ofAddition(FileOffer offer, @Nullable Transfer content) {
      return new PendingFile(
          offer, content, OnConflict.ADD_SUFFIX, Id.NONE, new CompletableFuture<>());
    }
  }

  /** {@code version} is the ID under which the replaced file is kept, if there is one. */
  private record Plan(
      PendingFile file, @Nullable Revision previous, @Nullable String version, boolean isRepeat) {}

  private final HostContext host;
  private final Versions versions;
  private final Recorder recorder;
  private final Lock lock;
  private final Queue<PendingFile> queue = new ConcurrentLinkedQueue<>();

  FileCommitter(HostContext host, Versions versions, Lock lock) {
    this.host = host;
    this.versions = versions;
    this.lock = lock;
    recorder = new Recorder(host);
  }

  /** Returns once the reply of each of {@code files} is complete. */
  void commitFiles(List<PendingFile> files) {
    queue.addAll(files);
    while (!files.stream().allMatch(file -> file.reply().isDone())) {
      lock.lock();
      try {
        if (!files.stream().allMatch(file -> file.reply().isDone())) {
          commitGroup(takeGroup());
        }
      } finally {
        lock.unlock();
      }
    }
  }

  /** Leaves a second file of one name for the next group, which then sees the first. */
  private List<PendingFile> takeGroup() {
    List<PendingFile> group = new ArrayList<>();
    Set<String> paths = new HashSet<>();
    for (var files = queue.iterator(); files.hasNext(); ) {
      PendingFile file = files.next();
      if (paths.add(foldPath(file.offer().path()))) {
        group.add(file);
        files.remove();
      }
    }
    return group;
  }

  private void commitGroup(List<PendingFile> group) {
    try {
      FileNames names = new FileNames(host);
      Set<String> claimedPaths = new HashSet<>();
      Map<FileChange.Put, Plan> plans = new LinkedHashMap<>();
      List<Recorder.Expectation> expectations = new ArrayList<>();
      // A replacement cannot avoid its name, so it claims that first.
      for (PendingFile file : group) {
        if (file.onConflict() != OnConflict.ADD_SUFFIX) {
          claimedPaths.add(foldPath(file.offer().path()));
        }
      }
      for (PendingFile file : group) {
        try {
          if (file.onConflict() == OnConflict.ADD_SUFFIX) {
            planAddition(file, names, claimedPaths, plans, expectations);
          } else {
            planReplacement(file, names.records, plans);
          }
        } catch (HometreeException e) {
          file.reply().completeExceptionally(e);
        }
      }
      plans.forEach((put, plan) ->
          Objects.requireNonNull(plan.file().content())
              .getReservation()
              .expectRecord(put.path(), names.records.findEntry(put.path())));
      for (FileChange.Failure failure : host.disk().applyChanges(List.copyOf(plans.keySet()))) {
        Objects.requireNonNull(plans.remove(failure.change()))
            .file()
            .reply()
            .completeExceptionally(failure.cause());
      }
      plans.forEach((put, plan) -> finishChange(put, plan, expectations));
      recorder.recordChanges(expectations);
    } catch (RuntimeException | Error e) {
      group.forEach(file -> file.reply().completeExceptionally(e));
    }
  }

  private void planAddition(
      PendingFile file,
      FileNames names,
      Set<String> claimedPaths,
      Map<FileChange.Put, Plan> plans,
      List<Recorder.Expectation> expectations) {
    FileOffer offer = file.offer();
    String sha256 = Objects.requireNonNull(offer.sha256());
    FileNames.Candidates candidates =
        names.listCandidates(offer, path -> claimedPaths.contains(foldPath(path)));
    FileNames.ExistingFile equal = names.findEqualFile(candidates, sha256);
    if (equal != null && !isReplacedBy(plans, equal.path())) {
      host.requireListed(equal.path());
      if (!names.hasRecordedDigest(equal.path())) {
        host.disk().syncFile(equal.path());
      }
      expectations.add(
          new Recorder.Expectation(
              Status.UNCHANGED, equal.path(), equal.attributes(), sha256, null, file.reply()));
    } else if (file.content() == null) {
      Outcome missing = Outcome.ofPending(Status.INCOMPLETE, offer.path(), 0);
      file.reply().complete(Reply.ofOutcomes(List.of(missing), List.of()));
    } else {
      claimedPaths.add(foldPath(candidates.freePath()));
      plans.put(
          new FileChange.Put(file.content().getFile(), candidates.freePath(), null),
          new Plan(file, null, null, false));
    }
  }

  private static boolean isReplacedBy(Map<FileChange.Put, Plan> plans, VolumePath path) {
    return plans.keySet().stream().anyMatch(put -> put.path().equals(path));
  }

  private void planReplacement(
      PendingFile file, VolumeRecords records, Map<FileChange.Put, Plan> plans) {
    VolumePath path = file.offer().path();
    BasicFileAttributes existing = host.disk().readAttributes(path);
    Revision previous = records.findEntry(path);
    host.requireParent(path);
    if ((existing != null && file.onConflict() == OnConflict.REFUSE)
        || (!file.requiredVersion().isNone()
            && (previous == null || !previous.contentVersion().equals(file.requiredVersion())))) {
      throw new HometreeException(
          ErrorCode.PRECONDITION_FAILED,
          "\"%s\" is not in the state that the request's condition names".formatted(path));
    }
    String version = existing == null ? null : versions.createId();
    boolean isRepeat =
        previous != null
            && previous.body().type() == RecordType.FILE
            && Objects.equals(file.offer().sha256(), host.findVerifiedDigest(previous));
    plans.put(
        new FileChange.Put(
            Objects.requireNonNull(file.content()).getFile(),
            path,
            version == null ? null : Versions.getPath(version, path)),
        new Plan(file, previous, version, isRepeat));
  }

  private void finishChange(
      FileChange.Put put, Plan plan, List<Recorder.Expectation> expectations) {
    VolumePath path = put.path();
    String version = plan.version();
    if (host.volumes().isIgnored(host.volume(), path)) {
      // Its content makes its directory look like a state directory.
      host.disk().applyChange(new FileChange.Delete(path));
      if (version != null) {
        host.disk().applyChange(new FileChange.Move(Versions.getPath(version, path), path, null));
      }
      plan.file().reply().completeExceptionally(HostContext.createIgnoredFailure(path));
      return;
    }
    if (version != null && plan.isRepeat()) {
      versions.deleteVersion(version, path);
    } else if (version != null) {
      versions.addUsage(version, path);
    }
    expectations.add(
        new Recorder.Expectation(
            version == null ? Status.CREATED : Status.REPLACED,
            path,
            put.file().getCommittedAttributes(),
            plan.file().offer().sha256(),
            plan.previous(),
            plan.file().reply()));
  }

  private static String foldPath(VolumePath path) {
    return Names.foldText(path.toString());
  }
}
