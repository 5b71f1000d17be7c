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
import hometree.scan.read.LocalFiles;
import hometree.upload.Outcome.Status;
import hometree.upload.Recorder.Expectation;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Carries out one operation that moves, copies, deletes or restores entries. The caller holds the
 * volume's lock. Not thread-safe.
 */
final class EntryEditor {
  /** A copy is staged whole before any of it is listed. */
  private static final int MAX_COPIED_ENTRIES = 10_000;

  /**
   * The destination of a move or copy.
   *
   * @param version the ID under which the entry that has the name is kept, or null if it is free
   * @param needsRemoval whether that entry must leave first, since only a file replaces a file
   */
  private record Target(VolumePath path, @Nullable String version, boolean needsRemoval) {
    Status getStatus() {
      return version == null ? Status.CREATED : Status.REPLACED;
    }

    @Nullable VolumePath findVersionPath() {
      return version == null || needsRemoval ? null : Versions.getPath(version, path);
    }
  }

  private final HostContext host;
  private final Versions versions;
  private final Quotas quotas;
  private final Uploader uploader;
  private final VolumeRecords records;
  private final Spellings spellings;
  private final UploadGuard guard;
  private final Recorder recorder;

  EntryEditor(
      HostContext host, Versions versions, Quotas quotas, Uploader uploader, Requester requester) {
    this.host = host;
    this.versions = versions;
    this.quotas = quotas;
    this.uploader = uploader;
    records = host.readRecords();
    spellings = new Spellings(host, records);
    guard = new UploadGuard(host, records, requester);
    recorder = new Recorder(host, versions);
  }

  Reply createDirectory(Operation.CreateDirectory creation) {
    VolumePath path = spellings.resolvePath(creation.path());
    BasicFileAttributes existing = host.disk().readAttributes(path);
    if (existing != null && !(creation.createsParents() && existing.isDirectory())) {
      throw new HometreeException(ErrorCode.ALREADY_EXISTS, "\"" + path + "\" already exists");
    }
    if (!creation.createsParents()) {
      host.requireParent(path);
    }
    host.requireListed(path, /* isDirectory= */ true);
    Expectation expectation =
        expectEntry(
            existing == null ? Status.CREATED : Status.UNCHANGED,
            path,
            requireAttributes(VolumePath.ROOT),
            null);
    try (Quotas.Reservation _ = existing == null ? reserveDirectory(path, path) : null) {
      applyChanges(List.of(new FileChange.CreateDirectory(path)), guard);
      return recordChanges(List.of(expectation));
    }
  }

  Reply deleteEntry(Operation.Delete deletion) {
    VolumePath path = deletion.path();
    guard.requireVersion(path, deletion.requiredVersion());
    Revision entry = requireSource(path);
    String version = versions.createId();
    applyChanges(List.of(createRemoval(path, version)), guard);
    finishVersion(version, path, entry.body().type() == RecordType.DIRECTORY);
    return recordChanges(List.of(expectAbsence(path)));
  }

  Reply moveEntry(Operation.Move move) {
    guard.requireVersion(move.source(), move.requiredVersion());
    Revision source = requireSource(move.source());
    VolumePath path = spellings.resolvePath(move.path());
    if (path.equals(move.source()) && !path.equals(move.path())) {
      // Only the spelling changes, which the caller does next.
      Outcome outcome = new Outcome(Status.CREATED, path, source.key().subject(), 0, null);
      return Reply.ofOutcomes(List.of(outcome), List.of(source.id()));
    }
    boolean isFile = source.body().type() == RecordType.FILE;
    String sha256 = isFile ? host.findVerifiedDigest(source) : null;
    Target target = checkTarget(move.source(), path, move.replaces(), isFile);
    requireOneDisk(move.source(), source, path);
    List<Expectation> expectations =
        List.of(
            expectEntry(target.getStatus(), path, requireAttributes(move.source()), sha256),
            expectAbsence(move.source()));
    replaceTarget(
        target, List.of(new FileChange.Move(move.source(), path, target.findVersionPath())));
    return recordChanges(expectations);
  }

  /** Renames {@code from} to {@code to}, which differs only in case or Unicode form. */
  Reply respellEntry(VolumePath from, VolumePath to) {
    Revision entry = requireEntry(from);
    String sha256 = entry.body().type() == RecordType.FILE ? host.findVerifiedDigest(entry) : null;
    Expectation expectation = expectEntry(Status.CREATED, to, requireAttributes(from), sha256);
    applyChanges(List.of(new FileChange.Move(from, to, null)), guard);
    return recordChanges(List.of(expectation, expectAbsence(from)));
  }

  /** Copies the listed entries, so nothing that the volume excludes. */
  Reply copyEntry(Operation.Copy copy) {
    guard.requireVersion(copy.source(), copy.requiredVersion());
    Revision source = requireEntry(copy.source());
    VolumePath top = spellings.resolvePath(copy.path());
    Target target =
        checkTarget(copy.source(), top, copy.replaces(), source.body().type() == RecordType.FILE);
    BasicFileAttributes directoryAttributes = requireAttributes(VolumePath.ROOT);
    List<Runnable> releases = new ArrayList<>();
    try {
      Map<VolumePath, String> digests = new HashMap<>();
      List<FileChange> changes = new ArrayList<>();
      for (int row : listCopiedRows(copy, source)) {
        Revision entry = records.snapshot.getTable().readWinner(row);
        VolumePath path =
            UploadPaths.rebasePath(
                Objects.requireNonNull(records.findPath(row)), copy.source(), top);
        UploadPaths.requireWritable(uploader, path);
        if (entry.body().type() == RecordType.DIRECTORY) {
          releases.add(reserveDirectory(top, path)::close);
          changes.add(new FileChange.CreateDirectory(path));
        } else if (entry.body().type() == RecordType.FILE) {
          Transfer file = LocalCopies.stageCopy(host, quotas, uploader, entry, top);
          releases.add(file::close);
          file.getReservation().expectRecord(path, records.findEntry(path));
          FileOffer offer = new FileOffer(path, 0, entry.body().modifiedMillis(), null);
          digests.put(path, Objects.requireNonNull(file.finishFile(offer).sha256()));
          changes.add(
              new FileChange.Put(
                  file.getFile(), path, path.equals(top) ? target.findVersionPath() : null));
        }
      }
      replaceTarget(target, changes);
      return recordChanges(
          changes.stream()
              .map(change ->
                  expectEntry(
                      target.getStatus(),
                      change.path(),
                      change instanceof FileChange.Put put
                          ? put.file().getCommittedAttributes()
                          : directoryAttributes,
                      digests.get(change.path())))
              .toList());
    } finally {
      releases.forEach(Runnable::run);
    }
  }

  /** What has a restored file's name becomes a version in turn. */
  Reply restoreVersion(Operation.RestoreVersion restoration) {
    List<Version> files = versions.requireFiles(restoration.version(), restoration.path());
    String displaced = versions.createId();
    List<FileChange> moves = new ArrayList<>();
    List<Expectation> expectations = new ArrayList<>();
    for (Version file : files) {
      VolumePath source = Versions.getPath(file.id(), file.path());
      VolumePath path = spellings.resolvePath(file.path());
      BasicFileAttributes current = host.disk().readAttributes(path);
      if (current != null && !current.isRegularFile()) {
        throw new HometreeException(
            ErrorCode.ALREADY_EXISTS,
            "\"%s\" is no longer a file, so nothing was restored; move it away".formatted(path));
      }
      moves.add(new FileChange.Move(source, path, Versions.getPath(displaced, file.path())));
      expectations.add(
          expectEntry(Status.CREATED, path, requireAttributes(source), host.hashFile(source)));
    }
    applyChanges(
        moves,
        new ChangeGuard() {
          @Override
          public void checkBefore(FileChange change) {
            guard.requireMounted(change.path());
            guard.requireConnected();
          }
        });
    versions.deleteEmptyDirectories(restoration.version(), restoration.path());
    // A deleted directory has also taken its unlisted files along, which get no record.
    for (Expectation expectation : expectations) {
      if (host.isFileIgnored(expectation.path())) {
        Outcome outcome = Outcome.ofPending(Status.CREATED, expectation.path(), 0);
        expectation.reply().complete(Reply.ofOutcomes(List.of(outcome), List.of()));
      }
    }
    return recordChanges(expectations);
  }

  /** Reserves the directory {@code path}, and the missing parents of its ancestor {@code top}. */
  private Quotas.Reservation reserveDirectory(VolumePath top, VolumePath path) {
    Quotas.Reservation reservation = quotas.reserveEntry(uploader, top, 0);
    reservation.expectRecord(path, records.findEntry(path));
    return reservation;
  }

  private IntList listCopiedRows(Operation.Copy copy, Revision source) {
    IntList rows = IntArrayList.of(records.snapshot.findRow(source.key()));
    if (copy.isRecursive()) {
      records.forEachDescendant(copy.source(), rows::add);
    }
    if (rows.size() > MAX_COPIED_ENTRIES) {
      throw new HometreeException(
          ErrorCode.LIMIT_EXCEEDED,
          "\"%s\" has %d entries, and one request copies at most %d; copy its parts"
              .formatted(copy.source(), rows.size(), MAX_COPIED_ENTRIES));
    }
    return rows;
  }

  private Revision requireEntry(VolumePath path) {
    Revision entry = records.findEntry(path);
    if (entry == null) {
      throw new HometreeException(ErrorCode.NOT_FOUND, "\"" + path + "\" does not exist");
    }
    return entry;
  }

  /** A paired client must not remove or reveal entries that the volume does not list. */
  private Revision requireSource(VolumePath path) {
    Revision entry = requireEntry(path);
    if (uploader.isLimited() && entry.body().type() == RecordType.DIRECTORY) {
      DiskWalk.forEachEntry(
          host.disk(),
          path,
          (descendant, attributes) -> {
            if (!attributes.isSymbolicLink() && records.findEntry(descendant) == null) {
              throw new HometreeException(
                  ErrorCode.FORBIDDEN,
                  "\"%s\" holds entries that are not listed; change it on its host"
                      .formatted(path));
            }
          });
    }
    return entry;
  }

  private Target checkTarget(VolumePath source, VolumePath path, boolean replaces, boolean isFile) {
    if (UploadPaths.isAtOrBelow(path, source) || UploadPaths.isAtOrBelow(source, path)) {
      throw new HometreeException(
          ErrorCode.FORBIDDEN,
          "\"%s\" and \"%s\" overlap; choose another destination".formatted(source, path));
    }
    host.requireParent(path);
    host.requireListed(path, /* isDirectory= */ !isFile);
    BasicFileAttributes replaced = host.disk().readAttributes(path);
    if (replaced != null && !replaces) {
      throw new HometreeException(
          ErrorCode.PRECONDITION_FAILED,
          "\"" + path + "\" exists, and the request forbids replacing it");
    }
    if (replaced != null && records.findEntry(path) == null) {
      throw new HometreeException(
          ErrorCode.ALREADY_EXISTS,
          "the name of \"" + path + "\" is taken on the host's disk; choose another");
    }
    if (replaced == null) {
      return new Target(path, null, /* needsRemoval= */ false);
    }
    requireSource(path);
    return new Target(path, versions.createId(), !(isFile && replaced.isRegularFile()));
  }

  /** No rename leads from one file system to another. */
  private void requireOneDisk(VolumePath sourcePath, Revision source, VolumePath path) {
    Revision parent = records.findEntry(path.getParent());
    LocalFiles files = host.getLocalFiles();
    if (parent != null
        && !Objects.equals(
            files.findMountDirectory(source.key().subject()),
            files.findMountDirectory(parent.key().subject()))) {
      throw new HometreeException(
          ErrorCode.FORBIDDEN,
          "\"%s\" and \"%s\" are on different disks of the host; copy it instead"
              .formatted(sourcePath, path));
    }
  }

  /** Applies {@code changes}, of which the first creates {@code target}, or changes nothing. */
  private void replaceTarget(Target target, List<FileChange> changes) {
    String version = target.version();
    if (version == null || !target.needsRemoval()) {
      applyChanges(changes, guard);
    } else {
      guard.checkBefore(changes.getFirst());
      applyAfterRemoval(createRemoval(target.path(), version), changes);
    }
    if (version != null) {
      finishVersion(version, target.path(), target.needsRemoval());
    }
  }

  /** Records the removal in between, so that the new entries do not continue the old records. */
  private void applyAfterRemoval(FileChange.Move removal, List<FileChange> changes) {
    Expectation absence = expectAbsence(removal.source());
    ChangeGuard recordingGuard =
        new ChangeGuard() {
          @Override
          public void checkBefore(FileChange change) {
            guard.checkBefore(change);
          }

          @Override
          public void checkAfter(FileChange change) {
            guard.checkAfter(change);
            if (change.equals(removal)) {
              recordChanges(List.of(absence));
            }
          }
        };
    applyChanges(Stream.concat(Stream.of(removal), changes.stream()).toList(), recordingGuard);
  }

  /**
   * Applies all of {@code changes} or none. The scanner may have recorded a state between a change
   * and its reversal, so a refusal waits until it has examined their paths again.
   */
  private void applyChanges(List<FileChange> changes, ChangeGuard changeGuard) {
    try {
      host.disk().applyAllOrNone(changes, recorder.extendGuard(changeGuard));
    } catch (HometreeException refusal) {
      versions.clearUsage();
      try {
        host.volumes().recordPaths(host.volume(), Recorder.listScannedPaths(changes));
      } catch (HometreeException scanFailure) {
        refusal.addSuppressed(scanFailure);
      }
      throw refusal;
    }
  }

  private static FileChange.Move createRemoval(VolumePath path, String version) {
    return new FileChange.Move(path, Versions.getPath(version, path), null);
  }

  /** Only files are versions: an empty directory would use quota that no command can free. */
  private void finishVersion(String version, VolumePath path, boolean mayBeDirectory) {
    if (mayBeDirectory) {
      versions.deleteEmptyDirectories(version, path);
    }
  }

  private BasicFileAttributes requireAttributes(VolumePath path) {
    BasicFileAttributes attributes = host.disk().readAttributes(path);
    if (attributes == null) {
      throw new HometreeException(ErrorCode.NOT_FOUND, "\"" + path + "\" does not exist");
    }
    return attributes;
  }

  /** Reads no disk, so that no failure can refuse a change that has been made. */
  private Expectation expectEntry(
      Status status,
      VolumePath path,
      @Nullable BasicFileAttributes attributes,
      @Nullable String sha256) {
    return new Expectation(
        status, path, attributes, sha256, records.findEntry(path), new CompletableFuture<>());
  }

  private Expectation expectAbsence(VolumePath path) {
    return expectEntry(Status.DELETED, path, null, null);
  }

  private Reply recordChanges(List<Expectation> expectations) {
    recorder.recordChanges(
        expectations.stream().filter(expectation -> !expectation.reply().isDone()).toList());
    List<Outcome> outcomes = new ArrayList<>();
    List<Id> revisions = new ArrayList<>();
    for (Expectation expectation : expectations) {
      Reply reply = Futures.awaitResult(expectation.reply());
      outcomes.addAll(reply.outcomes());
      revisions.addAll(reply.revisions());
    }
    return Reply.ofOutcomes(outcomes, revisions);
  }
}
