package hometree.upload;

import hometree.managed.FileChange;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.replica.Futures;
import hometree.scan.disk.VolumePath;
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
import org.jspecify.annotations.Nullable;

/**
 * Carries out one operation that moves, copies, deletes or restores entries. The caller holds the
 * volume's lock. Not thread-safe.
 */
final class EntryEditor {
  /** A copy is staged whole before any of it is listed. */
  private static final int MAX_COPIED_ENTRIES = 10_000;

  private final HostContext host;
  private final Versions versions;
  private final Quotas quotas;
  private final Uploader uploader;
  private final VolumeRecords records;

  EntryEditor(HostContext host, Versions versions, Quotas quotas, Uploader uploader) {
    this.host = host;
    this.versions = versions;
    this.quotas = quotas;
    this.uploader = uploader;
    records = host.readRecords();
  }

  Reply createDirectory(Operation.CreateDirectory creation) {
    VolumePath path = creation.path();
    BasicFileAttributes existing = host.disk().readAttributes(path);
    if (existing != null && !(creation.createsParents() && existing.isDirectory())) {
      throw new HometreeException(ErrorCode.ALREADY_EXISTS, "\"" + path + "\" already exists");
    }
    if (!creation.createsParents()) {
      host.requireParent(path);
    }
    host.requireListed(path);
    try (Quotas.Reservation _ = existing == null ? reserveDirectory(path, path) : null) {
      host.disk().applyChange(new FileChange.CreateDirectory(path));
      return recordChanges(
          List.of(expectEntry(existing == null ? Status.CREATED : Status.UNCHANGED, path, null)));
    }
  }

  Reply deleteEntry(VolumePath path) {
    requireSource(path);
    moveToVersions(path);
    return recordChanges(List.of(expectEntry(Status.DELETED, path, null)));
  }

  Reply moveEntry(Operation.Move move) {
    Revision source = requireSource(move.source());
    boolean isFile = source.body().type() == RecordType.FILE;
    String sha256 = isFile ? host.findVerifiedDigest(source) : null;
    BasicFileAttributes replaced = checkTarget(move.source(), move.path(), move.replaces());
    String version = makeRoom(move.path(), replaced, isFile);
    host.disk()
        .applyChange(
            new FileChange.Move(move.source(), move.path(), findVersionPath(version, move.path())));
    addUsage(version, move.path());
    if (host.volumes().isIgnored(host.volume(), move.path())) {
      // The new name makes its directory look like a state directory.
      host.disk().applyChange(new FileChange.Move(move.path(), move.source(), null));
      throw HostContext.createIgnoredFailure(move.path());
    }
    return recordChanges(
        List.of(
            expectEntry(replaced == null ? Status.CREATED : Status.REPLACED, move.path(), sha256),
            expectEntry(Status.DELETED, move.source(), null)));
  }

  /** Copies the listed entries, so nothing that the volume excludes. */
  Reply copyEntry(Operation.Copy copy) {
    Revision source = requireEntry(copy.source());
    BasicFileAttributes replaced = checkTarget(copy.source(), copy.path(), copy.replaces());
    List<Runnable> releases = new ArrayList<>();
    try {
      Map<VolumePath, String> digests = new HashMap<>();
      List<FileChange> changes = new ArrayList<>();
      for (int row : listCopiedRows(copy, source)) {
        Revision entry = records.snapshot.getTable().readWinner(row);
        VolumePath path =
            UploadPaths.rebasePath(
                Objects.requireNonNull(records.findPath(row)), copy.source(), copy.path());
        UploadPaths.requireWritable(uploader, path);
        if (entry.body().type() == RecordType.DIRECTORY) {
          releases.add(reserveDirectory(copy.path(), path)::close);
          changes.add(new FileChange.CreateDirectory(path));
        } else if (entry.body().type() == RecordType.FILE) {
          Transfer file = LocalCopies.stageCopy(host, quotas, uploader, entry, copy.path());
          releases.add(file::close);
          file.getReservation().expectRecord(path, records.findEntry(path));
          FileOffer offer = new FileOffer(path, 0, entry.body().modifiedMillis(), null);
          digests.put(path, Objects.requireNonNull(file.finishFile(offer).sha256()));
          changes.add(new FileChange.Put(file.getFile(), path, null));
        }
      }
      String version = makeRoom(copy.path(), replaced, source.body().type() == RecordType.FILE);
      if (changes.getFirst() instanceof FileChange.Put put) {
        changes.set(
            0, new FileChange.Put(put.file(), put.path(), findVersionPath(version, put.path())));
      }
      applyChanges(changes);
      addUsage(version, copy.path());
      Status status = replaced == null ? Status.CREATED : Status.REPLACED;
      return recordChanges(
          changes.stream()
              .map(change -> expectEntry(status, change.path(), digests.get(change.path())))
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
    for (Version file : files) {
      host.requireListed(file.path());
      moves.add(
          new FileChange.Move(
              Versions.getPath(file.id(), file.path()),
              file.path(),
              Versions.getPath(displaced, file.path())));
    }
    applyChanges(moves);
    versions.deleteEmptyDirectories(restoration.version(), restoration.path());
    return recordChanges(
        files.stream()
            .map(file -> expectEntry(Status.CREATED, file.path(), host.hashFile(file.path())))
            .toList());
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

  /** Returns the attributes of the entry that a move or copy to {@code path} replaces, or null. */
  private @Nullable BasicFileAttributes checkTarget(
      VolumePath source, VolumePath path, boolean replaces) {
    if (UploadPaths.isAtOrBelow(path, source) || UploadPaths.isAtOrBelow(source, path)) {
      throw new HometreeException(
          ErrorCode.FORBIDDEN,
          "\"%s\" and \"%s\" overlap; choose another destination".formatted(source, path));
    }
    host.requireParent(path);
    host.requireListed(path);
    BasicFileAttributes replaced = host.disk().readAttributes(path);
    if (replaced != null && !replaces) {
      throw new HometreeException(
          ErrorCode.PRECONDITION_FAILED,
          "\"" + path + "\" exists, and the request forbids replacing it");
    }
    // A file system that ignores case finds the source under its new spelling.
    if (replaced != null && records.findEntry(path) == null) {
      throw new HometreeException(
          ErrorCode.ALREADY_EXISTS,
          "the name of \"" + path + "\" is taken on the host's disk; choose another");
    }
    return replaced;
  }

  /**
   * Returns the ID under which a file that replaces a file keeps it, or null. Any other entry at
   * {@code path} is deleted first, since no rename can replace it.
   */
  private @Nullable String makeRoom(
      VolumePath path, @Nullable BasicFileAttributes replaced, boolean isFile) {
    if (replaced == null) {
      return null;
    }
    if (isFile && replaced.isRegularFile()) {
      return versions.createId();
    }
    deleteEntry(path);
    return null;
  }

  private void moveToVersions(VolumePath path) {
    String version = versions.createId();
    host.disk().applyChange(new FileChange.Move(path, Versions.getPath(version, path), null));
    versions.addUsage(version, path);
  }

  private static @Nullable VolumePath findVersionPath(@Nullable String version, VolumePath path) {
    return version == null ? null : Versions.getPath(version, path);
  }

  private void addUsage(@Nullable String version, VolumePath path) {
    if (version != null) {
      versions.addUsage(version, path);
    }
  }

  private void applyChanges(List<FileChange> changes) {
    List<FileChange.Failure> failures = host.disk().applyChanges(changes);
    if (!failures.isEmpty()) {
      throw failures.getFirst().cause();
    }
  }

  private Expectation expectEntry(Status status, VolumePath path, @Nullable String sha256) {
    return new Expectation(
        status,
        path,
        status == Status.DELETED ? null : host.disk().readAttributes(path),
        sha256,
        records.findEntry(path),
        new CompletableFuture<>());
  }

  private Reply recordChanges(List<Expectation> expectations) {
    new Recorder(host).recordChanges(expectations);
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
