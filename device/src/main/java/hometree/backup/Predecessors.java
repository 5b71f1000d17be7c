package hometree.backup;

import hometree.index.ReplicaSnapshot;
import hometree.model.RecordKey;
import hometree.model.Revision;
import hometree.scan.record.RecordedPermissions;
import hometree.tree.copies.Fingerprint;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds, for a file that lacks a copy, the versions of other files whose position it has taken. A
 * file gets a new ID when it moves to another volume or is deleted and written again, and a virtual
 * folder can list another of several equal files. Thread-safe.
 */
record Predecessors(BackupContext context, CatalogIndex index, String backupId) {
  /** The {@code copy} of {@code history}, which last had that content in {@code span}. */
  record Version(FileHistory history, Span span, Copy copy) {
    /** Returns the keys by which {@link CatalogIndex#findVersions} finds this. */
    Stream<String> streamKeys() {
      return history.streamOpenSpans().findAny().isPresent()
          ? Stream.of(toDigestKey(copy.sha256()))
          : Stream.of(
              toDigestKey(copy.sha256()),
              toPathKey(span),
              toNameKey(span, copy.size()),
              toTimeKey(copy.size(), copy.modifiedMillis()));
    }
  }

  /**
   * The {@code version} whose bytes the file of {@code revision} can take.
   *
   * @param copy those bytes, as the file's content or else as its last good version
   */
  record Match(Revision revision, Version version, Copy copy) {
    boolean isEqual() {
      return copy.version().equals(revision.contentVersion());
    }
  }

  /** Returns the intact copies of {@code history} whose content the source no longer has. */
  static Stream<Version> streamVersions(FileHistory history) {
    return history
        .streamVersions()
        .filter(copy -> !copy.isDamaged())
        .flatMap(copy ->
            history.spans().reversed().stream()
                .filter(span -> span.version().equals(copy.version()))
                .limit(1)
                .map(span -> new Version(history, span, copy)));
  }

  /** As {@link FileHistory#findBestCopy}, but a duplicate that is not yet made counts. */
  @Nullable Copy findBestCopy(FileHistory history, Span span) {
    Match match = span.isOpen() ? findMatch(history) : null;
    return match != null ? match.copy : history.findBestCopy(span);
  }

  /**
   * Returns a version with the digest of the listed file of {@code history}. If there is none and
   * the file has no copy at all, returns the latest with its path, or its name, size and mtime.
   */
  @Nullable Match findMatch(FileHistory history) {
    if (!history.needsCopy()) {
      return null;
    }
    ReplicaSnapshot snapshot = context.replica().getSnapshot();
    Revision revision = snapshot.findWinner(RecordKey.ofEntity(history.file()));
    Span span = history.streamOpenSpans().findFirst().orElse(null);
    if (revision == null || span == null || !span.version().equals(revision.contentVersion())) {
      return null;
    }
    List<Version> equals = findEqualVersions(snapshot, history, span);
    if (!equals.isEmpty() || history.findNewestIntactCopy() != null) {
      return equals.isEmpty() ? null : createMatch(revision, equals.getFirst(), true);
    }
    SpanVisibility visibility =
        new SpanVisibility(context, backupId, context.replica().getDeviceId());
    return Stream.concat(
            index.findVersions(toNameKey(span, revision.body().size())).stream()
                .filter(each -> each.copy.modifiedMillis() == revision.body().modifiedMillis()),
            history.spans().reversed().stream()
                .flatMap(each -> index.findVersions(toPathKey(each)).stream()))
        .filter(each -> visibility.isShared(each.history, each.span))
        .findFirst()
        .map(version -> createMatch(revision, version, false))
        .orElse(null);
  }

  /**
   * Adds each file that may have the content or the last good version that {@code history} lacks.
   */
  void addPossibleFiles(FileHistory history, IdSet files) {
    ReplicaSnapshot snapshot = context.replica().getSnapshot();
    List<Version> versions = new ArrayList<>();
    for (Span span : history.isDirectory() ? List.<Span>of() : history.spans()) {
      if (history.hasIntactCopy(span.version())) {
        continue;
      }
      versions.addAll(findEqualVersions(snapshot, history, span));
      if (history.findBestCopy(span) == null
          && (span.isOpen() || history.findNewestIntactCopy() == null)) {
        versions.addAll(index.findVersions(toPathKey(span)));
        Revision revision = snapshot.findWinner(RecordKey.ofEntity(history.file()));
        if (revision != null && revision.contentVersion().equals(span.version())) {
          long size = revision.body().size();
          versions.addAll(index.findVersions(toNameKey(span, size)));
          versions.addAll(index.findVersions(toTimeKey(size, revision.body().modifiedMillis())));
        }
      }
    }
    versions.stream()
        .map(version -> version.history.file())
        .filter(file -> !file.equals(history.file()))
        .forEach(files::addId);
  }

  private Match createMatch(Revision revision, Version version, boolean isEqual) {
    Copy copy = version.copy;
    long modifiedMillis = isEqual ? revision.body().modifiedMillis() : copy.modifiedMillis();
    int permissions =
        RecordedPermissions.findPermissions(
            context.replica().getSnapshot(),
            version.history.file(),
            copy.version(),
            copy.permissions());
    // Only a file that kept its mtime is likely to have kept its permissions.
    return new Match(
        revision,
        version,
        copy.withAttributes(
            isEqual ? revision.contentVersion() : copy.version(),
            modifiedMillis,
            modifiedMillis == copy.modifiedMillis() ? permissions : permissions & 0700));
  }

  private List<Version> findEqualVersions(
      ReplicaSnapshot snapshot, FileHistory history, Span span) {
    byte[] sha256 = Fingerprint.findSha256(snapshot, history.file(), span.version());
    return sha256 == null
        ? List.of()
        : index.findVersions(toDigestKey(HexFormat.of().formatHex(sha256)));
  }

  private static String toDigestKey(String sha256) {
    return "digest " + sha256;
  }

  private static String toPathKey(Span span) {
    return "path " + span.path();
  }

  private static String toNameKey(Span span, long size) {
    return "name " + size + " " + span.path().substring(span.path().lastIndexOf('/') + 1);
  }

  private static String toTimeKey(long size, long modifiedMillis) {
    return "time " + size + " " + modifiedMillis;
  }
}
