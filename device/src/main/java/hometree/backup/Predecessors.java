package hometree.backup;

import hometree.index.ReplicaSnapshot;
import hometree.model.RecordKey;
import hometree.model.Revision;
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
   * @param isEqual whether they are its content, and not just its last good version
   */
  record Match(Revision revision, Version version, boolean isEqual) {}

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

  /**
   * Returns a version with the digest of the listed file of {@code history}. If there is none and
   * the file has no copy at all, returns the latest with its path, or its name, size and mtime.
   */
  @Nullable Match findMatch(FileHistory history) {
    ReplicaSnapshot snapshot = context.replica().getSnapshot();
    Revision revision = snapshot.findWinner(RecordKey.ofEntity(history.file()));
    Span span = history.streamOpenSpans().findFirst().orElse(null);
    if (revision == null || span == null || !span.version().equals(revision.contentVersion())) {
      return null;
    }
    List<Version> equals = findEqualVersions(snapshot, history, span);
    if (!equals.isEmpty() || history.findNewestIntactCopy() != null) {
      return equals.isEmpty() ? null : new Match(revision, equals.getFirst(), true);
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
        .map(version -> new Match(revision, version, false))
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
