package hometree.upload;

import hometree.managed.ChangeGuard;
import hometree.managed.FileChange;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.replica.Futures;
import hometree.scan.disk.VolumePath;
import hometree.tree.column.Names;
import hometree.upload.Operation.OnConflict;
import hometree.upload.Outcome.Status;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashMap;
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
      Requester requester,
      CompletableFuture<Reply> reply) {
    static PendingFile ofAddition(FileOffer offer, @Nullable Transfer content) {
      return new PendingFile(
          offer,
          content,
          OnConflict.ADD_SUFFIX,
          Id.NONE,
          Requester.ALWAYS,
          new CompletableFuture<>());
    }
  }

  /** What becomes of one file. */
  private sealed interface Plan {
    PendingFile file();

    ChangeGuard guard();
  }

  /** The disk already has the content, which needs only to be durable. */
  private record Reuse(PendingFile file, BasicFileAttributes attributes) implements Plan {
    @Override
    public ChangeGuard guard() {
      return ChangeGuard.NONE;
    }
  }

  /** {@code version} is the ID under which the replaced file is kept, if there is one. */
  private record Storage(
      PendingFile file,
      ChangeGuard guard,
      @Nullable Revision previous,
      @Nullable String version,
      boolean isRepeat)
      implements Plan {}

  /** Applies each file's own checks. */
  private record GroupGuard(Map<FileChange, Plan> plans) implements ChangeGuard {
    @Override
    public void checkBefore(FileChange change) {
      Objects.requireNonNull(plans.get(change)).guard().checkBefore(change);
    }

    @Override
    public void checkAfter(FileChange change) {
      Objects.requireNonNull(plans.get(change)).guard().checkAfter(change);
    }
  }

  private final HostContext host;
  private final Versions versions;
  private final Lock lock;
  private final Queue<PendingFile> queue = new ConcurrentLinkedQueue<>();

  FileCommitter(HostContext host, Versions versions, Lock lock) {
    this.host = host;
    this.versions = versions;
    this.lock = lock;
  }

  Reply commitFile(PendingFile file) {
    commitFiles(List.of(file));
    return Futures.awaitResult(file.reply());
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

  /**
   * Leaves a second file of one name, or a second spelling of one directory, for the next group,
   * which then sees the first.
   */
  private List<PendingFile> takeGroup() {
    List<PendingFile> group = new ArrayList<>();
    Set<String> paths = new HashSet<>();
    Map<String, VolumePath> directories = new HashMap<>();
    for (var files = queue.iterator(); files.hasNext(); ) {
      PendingFile file = files.next();
      VolumePath path = file.offer().path();
      if (claimSpelling(directories, path.getParent()) && paths.add(foldPath(path))) {
        group.add(file);
        files.remove();
      }
    }
    return group;
  }

  private static boolean claimSpelling(Map<String, VolumePath> spellings, VolumePath directory) {
    return directory.isRoot()
        || (claimSpelling(spellings, directory.getParent())
            && spellings.computeIfAbsent(foldPath(directory), _ -> directory).equals(directory));
  }

  private void commitGroup(List<PendingFile> group) {
    try {
      FileNames names = new FileNames(host);
      Set<String> claimedPaths = new HashSet<>();
      Map<FileChange, Plan> plans = new LinkedHashMap<>();
      // A replacement cannot avoid its name, so it claims that first.
      for (PendingFile file : group) {
        if (file.onConflict() != OnConflict.ADD_SUFFIX) {
          claimedPaths.add(foldPath(file.offer().path()));
        }
      }
      for (PendingFile file : group) {
        try {
          if (file.onConflict() == OnConflict.ADD_SUFFIX) {
            planAddition(file, names, claimedPaths, plans);
          } else {
            planReplacement(file, names, plans);
          }
        } catch (HometreeException e) {
          file.reply().completeExceptionally(e);
        }
      }
      Recorder recorder = new Recorder(host, versions);
      for (FileChange.Failure failure :
          host.disk()
              .applyChanges(
                  List.copyOf(plans.keySet()), recorder.extendGuard(new GroupGuard(plans)))) {
        versions.clearUsage();
        retryOrFail(Objects.requireNonNull(plans.remove(failure.change())), failure);
      }
      List<Recorder.Expectation> expectations = new ArrayList<>();
      plans.forEach((change, plan) -> expectations.add(finishChange(change.path(), plan)));
      recorder.recordChanges(expectations);
    } catch (RuntimeException | Error e) {
      group.forEach(file -> file.reply().completeExceptionally(e));
    }
  }

  private void planAddition(
      PendingFile file, FileNames names, Set<String> claimedPaths, Map<FileChange, Plan> plans) {
    FileOffer offer = file.offer();
    FileNames.Candidates candidates =
        names.listCandidates(offer, path -> claimedPaths.contains(foldPath(path)));
    FileNames.ExistingFile equal =
        names.findEqualFile(candidates, Objects.requireNonNull(offer.sha256()));
    if (equal != null && !claimedPaths.contains(foldPath(equal.path()))) {
      host.requireListed(equal.path());
      if (plans.putIfAbsent(new FileChange.Sync(equal.path()), new Reuse(file, equal.attributes()))
          != null) {
        queue.add(file);
      }
    } else if (file.content() == null) {
      Outcome missing = Outcome.ofPending(Status.INCOMPLETE, offer.path(), 0);
      file.reply().complete(Reply.ofOutcomes(List.of(missing), List.of()));
    } else {
      claimedPaths.add(foldPath(candidates.freePath()));
      planStorage(
          new Storage(
              file, new UploadGuard(host, names.records, file.requester()), null, null, false),
          candidates.freePath(),
          plans);
    }
  }

  private void planReplacement(PendingFile file, FileNames names, Map<FileChange, Plan> plans) {
    VolumePath path = names.spellings.resolvePath(file.offer().path());
    BasicFileAttributes existing = host.disk().readAttributes(path);
    Revision previous = names.records.findEntry(path);
    host.requireParent(path);
    if (existing != null && file.onConflict() == OnConflict.REFUSE) {
      throw UploadGuard.createConditionFailure(path);
    }
    UploadGuard guard = new UploadGuard(host, names.records, file.requester());
    guard.requireVersion(path, file.requiredVersion());
    String version = existing == null ? null : versions.createId();
    boolean isRepeat =
        previous != null
            && previous.body().type() == RecordType.FILE
            && Objects.equals(file.offer().sha256(), host.findVerifiedDigest(previous));
    planStorage(new Storage(file, guard, previous, version, isRepeat), path, plans);
  }

  private static void planStorage(Storage plan, VolumePath path, Map<FileChange, Plan> plans) {
    Transfer content = Objects.requireNonNull(plan.file().content());
    content.getReservation().expectRecord(path, plan.previous());
    String version = plan.version();
    plans.put(
        new FileChange.Put(
            content.getFile(), path, version == null ? null : Versions.getPath(version, path)),
        plan);
  }

  /** A file whose free name another program has taken meanwhile is planned again. */
  private void retryOrFail(Plan plan, FileChange.Failure failure) {
    HometreeException cause = failure.cause();
    try {
      if (cause.getCode() == ErrorCode.ALREADY_EXISTS
          && plan instanceof Storage storage
          && storage.version() == null
          && host.disk().readAttributes(failure.change().path()) != null) {
        queue.add(plan.file());
        return;
      }
    } catch (HometreeException e) {
      cause = e;
    }
    plan.file().reply().completeExceptionally(cause);
  }

  /** The change is durable, so nothing here may fail it. */
  private Recorder.Expectation finishChange(VolumePath path, Plan plan) {
    PendingFile file = plan.file();
    String sha256 = Objects.requireNonNull(file.offer().sha256());
    return switch (plan) {
      case Reuse reuse ->
          new Recorder.Expectation(
              Status.UNCHANGED, path, reuse.attributes(), sha256, null, file.reply());
      case Storage storage -> {
        String version = storage.version();
        if (version != null && storage.isRepeat()) {
          deleteEqualVersion(version, path, sha256);
        }
        yield new Recorder.Expectation(
            version == null ? Status.CREATED : Status.REPLACED,
            path,
            Objects.requireNonNull(file.content()).getFile().getCommittedAttributes(),
            sha256,
            storage.previous(),
            file.reply());
      }
    };
  }

  /** The version may hold what a program on the host has saved since the plan was made. */
  private void deleteEqualVersion(String version, VolumePath path, String sha256) {
    try {
      if (sha256.equals(host.hashFile(Versions.getPath(version, path)))) {
        versions.deleteVersion(version, path);
      }
    } catch (HometreeException kept) {
      // A redundant version loses nothing.
    }
  }

  private static String foldPath(VolumePath path) {
    return Names.foldText(path.toString());
  }
}
