package hometree.upload;

import hometree.managed.ChangeGuard;
import hometree.managed.FileChange;
import hometree.managed.ManagedDirectory;
import hometree.model.Body;
import hometree.model.ErrorCode;
import hometree.model.Fields;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.replica.Transaction;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumePath;
import hometree.scan.read.LocalFiles;
import hometree.scan.record.Records;
import hometree.tree.column.Digests;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns changes of the disk into acknowledgements. The scanner stays the only writer of a volume's
 * entries: it is asked to examine the changed paths at once, and each file's SHA-256 is then
 * recorded for the content version that it has found. The caller excludes other uploads meanwhile.
 * For one operation or group commit; not thread-safe.
 */
final class Recorder {
  private static final Duration TIMEOUT = Duration.ofSeconds(50);
  private static final Duration RETRY_DELAY = Duration.ofMillis(20);

  /**
   * What the records must show at {@code path}.
   *
   * @param attributes of the entry that the change has left there, or null if it has left none. Of
   *     a directory, only the type counts
   * @param sha256 of a file, if it is known
   * @param previous the entry that was recorded there before the change, if any
   */
  record Expectation(
      Outcome.Status status,
      VolumePath path,
      @Nullable BasicFileAttributes attributes,
      @Nullable String sha256,
      @Nullable Revision previous,
      CompletableFuture<Reply> reply) {}

  private final HostContext host;
  private final Versions versions;

  /** The paths that the scanner has examined since their change. */
  private final Set<VolumePath> scannedPaths = new HashSet<>();

  Recorder(HostContext host, Versions versions) {
    this.host = host;
    this.versions = versions;
  }

  /** Returns the paths of {@code changes} that the scanner lists. */
  static List<VolumePath> listScannedPaths(List<? extends FileChange> changes) {
    return changes.stream()
        .flatMap(change ->
            change instanceof FileChange.Move move
                ? Stream.of(move.path(), move.source())
                : Stream.of(change.path()))
        .filter(path -> !UploadPaths.isAtOrBelow(path, ManagedDirectory.METADATA))
        .toList();
  }

  /**
   * Returns {@code guard} with a last check, which undoes the changes if the host has no storage
   * for their records.
   */
  ChangeGuard extendGuard(ChangeGuard guard) {
    return new ChangeGuard() {
      @Override
      public void checkBefore(FileChange change) {
        guard.checkBefore(change);
      }

      @Override
      public void checkAfter(FileChange change) {
        guard.checkAfter(change);
      }

      @Override
      public void confirmChanges(List<? extends FileChange> changes) {
        scanChanges(changes);
      }
    };
  }

  private void scanChanges(List<? extends FileChange> changes) {
    // A version must count towards a quota before its file's record stops doing so.
    changes.forEach(versions::addUsage);
    List<VolumePath> paths = listScannedPaths(changes);
    try {
      scanPaths(paths);
      scannedPaths.addAll(paths);
    } catch (HometreeException e) {
      // An absent or blocked disk allows no reversal, so recordChanges reports it.
      if (e.getCode() == ErrorCode.STORAGE_FAILURE) {
        throw e;
      }
    }
  }

  private void scanPaths(List<VolumePath> paths) {
    if (!paths.isEmpty()) {
      host.volumes().recordPaths(host.volume(), paths);
    }
  }

  /** Completes the reply of each of {@code expectations}, normally or exceptionally. */
  void recordChanges(List<Expectation> expectations) {
    List<Expectation> pending = new ArrayList<>(expectations);
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    try {
      while (!pending.isEmpty()) {
        scanPaths(
            pending.stream()
                .map(Expectation::path)
                .filter(path -> !scannedPaths.contains(path))
                .toList());
        scannedPaths.clear();
        acknowledgeRecorded(pending);
        pending.removeIf(expectation -> expectation.reply().isDone() || failIfChanged(expectation));
        if (!pending.isEmpty()) {
          if (System.nanoTime() - deadlineNanos > 0) {
            throw new HometreeException(
                ErrorCode.OWNER_UNREACHABLE,
                "the volume's scanner has not recorded \"%s\" within %d s; try again"
                    .formatted(pending.getFirst().path(), TIMEOUT.toSeconds()));
          }
          LockSupport.parkNanos(RETRY_DELAY.toNanos());
        }
      }
    } catch (RuntimeException e) {
      RuntimeException failure =
          e instanceof HometreeException known ? ManagedDirectory.addUnknownOutcome(known) : e;
      pending.forEach(expectation -> expectation.reply().completeExceptionally(failure));
    }
  }

  private void acknowledgeRecorded(List<Expectation> pending) {
    VolumeRecords records = host.readRecords();
    Map<Expectation, Revision> hashedFiles = new LinkedHashMap<>();
    for (Expectation expectation : pending) {
      Revision entry = records.findEntry(expectation.path());
      Revision previous = expectation.previous();
      if (expectation.attributes() == null) {
        if (entry == null) {
          Revision deletion =
              previous == null
                  ? null
                  : Records.findWinner(records.snapshot, previous.key().subject());
          completeReply(expectation, null, deletion == null ? List.of() : List.of(deletion.id()));
        }
      } else if (entry != null && describesEntry(entry.body(), expectation.attributes())) {
        if (expectation.attributes().isDirectory()) {
          completeReply(expectation, entry, List.of(entry.id()));
        } else if (previous != null && previous.contentVersion().equals(entry.contentVersion())) {
          // Without stable inodes, a replacement of equal size and mtime looks unchanged.
          host.getLocalFiles().rejectVersion(entry.key().subject(), entry.contentVersion());
        } else if (expectation.sha256() == null) {
          completeReply(expectation, entry, List.of(entry.id()));
        } else {
          hashedFiles.put(expectation, entry);
        }
      }
    }
    if (!hashedFiles.isEmpty()) {
      recordDigests(hashedFiles);
    }
  }

  private void recordDigests(Map<Expectation, Revision> files) {
    // A rename changes the ctime, which would make the next read renew the content version.
    LocalFiles localFiles = host.getLocalFiles();
    localFiles.confirmVersions(
        files.values().stream()
            .map(file -> localFiles.findUnverified(file.key().subject()))
            .filter(Objects::nonNull)
            .toList());
    Map<Expectation, Id> digests =
        host.replica()
            .write(transaction -> {
              Map<Expectation, Id> revisions = new LinkedHashMap<>();
              files.forEach((expectation, file) ->
                  revisions.put(expectation, writeDigest(transaction, expectation, file)));
              return revisions;
            });
    digests.forEach((expectation, digest) -> {
      Revision file = Objects.requireNonNull(files.get(expectation));
      if (!digest.isNone()) {
        completeReply(expectation, file, List.of(file.id(), digest));
      }
    });
  }

  /** Returns the revision that holds the digest, or NONE if the file has changed again. */
  private static Id writeDigest(Transaction transaction, Expectation expectation, Revision file) {
    RecordKey key = new RecordKey(file.key().subject(), Fields.SHA256);
    Body body =
        Digests.encodeBody(file.contentVersion(), HexFormat.of().parseHex(expectation.sha256()));
    Revision recorded = transaction.getSnapshot().findWinner(key);
    return recorded != null && recorded.body().equals(body)
        ? recorded.id()
        : Digests.putIfCurrent(transaction, key, body);
  }

  private static void completeReply(
      Expectation expectation, @Nullable Revision entry, List<Id> revisions) {
    Outcome outcome =
        new Outcome(
            expectation.status(),
            expectation.path(),
            entry == null ? Id.NONE : entry.key().subject(),
            entry == null ? 0 : entry.body().size(),
            expectation.sha256());
    expectation.reply().complete(Reply.ofOutcomes(List.of(outcome), revisions));
  }

  /** A scanner keeps the recorded mtime if a file system with coarse times may have rounded it. */
  private static boolean describesEntry(Body body, BasicFileAttributes attributes) {
    if (attributes.isDirectory()) {
      return body.type() != RecordType.FILE;
    }
    long modifiedMillis = attributes.lastModifiedTime().toMillis();
    long toleranceMillis = modifiedMillis % 1000 == 0 ? FileStatus.FAT_MTIME_STEP_MILLIS - 1 : 0;
    return body.type() == RecordType.FILE
        && body.size() == attributes.size()
        && Math.abs(body.modifiedMillis() - modifiedMillis) <= toleranceMillis;
  }

  /** Returns whether another program has changed the entry, so that no record can ever match. */
  private boolean failIfChanged(Expectation expectation) {
    BasicFileAttributes expected = expectation.attributes();
    BasicFileAttributes current;
    try {
      current = host.disk().readAttributes(expectation.path());
    } catch (HometreeException undecided) {
      // The change is durable. A disk that keeps failing also fails the scanner's next pass.
      return false;
    }
    boolean isUnchanged =
        (expected == null || current == null)
            ? (expected == null && current == null)
            : expected.isDirectory()
                ? current.isDirectory()
                : (current.size() == expected.size()
                    && current.lastModifiedTime().equals(expected.lastModifiedTime()));
    return !isUnchanged
        && expectation
            .reply()
            .completeExceptionally(
                new HometreeException(
                    ErrorCode.EDIT_CONFLICT,
                    "another program on the host has changed \"%s\" meanwhile; try again"
                        .formatted(expectation.path())));
  }
}
