package hometree.scan.identity;

import static hometree.index.RecordTable.NONE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.replica.Transaction;
import hometree.scan.disk.FileName;
import hometree.tree.identity.DirectorySample;
import hometree.tree.identity.DirectorySample.SampledFile;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The SHA-256 of the smallest file in a directory's sample. It tells a copy that lost the mtimes
 * from another directory whose files only have the same names and sizes.
 *
 * @param names the path from the directory to the file
 */
record SampledDigest(List<FileName> names, long size, String digest) {
  /** Holds the file's size and mtime, and as text its digest followed by its path. */
  private static final String FIELD = "sample_digest";

  private static final int DIGEST_LENGTH = 64;

  /** Returns the digest for the stored sample of {@code directory}, or null. */
  static @Nullable SampledDigest findStored(ReplicaSnapshot snapshot, Id directory) {
    SampledFile file = selectFile(snapshot, directory);
    Revision stored = snapshot.findWinner(new RecordKey(directory, FIELD));
    if (file == null || stored == null || stored.body().decodeText().length() < DIGEST_LENGTH) {
      return null;
    }
    String digest = stored.body().decodeText().substring(0, DIGEST_LENGTH);
    return stored.body().equals(createBody(file, digest))
        ? new SampledDigest(listNames(file), file.size(), digest)
        : null;
  }

  /** Records the digest for the hosted directory in {@code row}, or requests it. */
  static void updateDigest(
      MatchContext context, ChildIndex children, int row, Consumer<Consumer<Transaction>> edits) {
    ReplicaSnapshot snapshot = context.snapshot();
    Id directory = snapshot.getTable().getRecordId(snapshot.getTable().getRecord(row));
    SampledFile file = selectFile(snapshot, directory);
    Candidate live =
        file == null
            ? null
            : context.findCandidate(children.findDescendant(row, listNames(file)), RecordType.FILE);
    if (file == null
        || live == null
        || live.getWinner().body().size() != file.size()
        || live.getWinner().body().modifiedMillis() != file.modifiedMillis()) {
      return;
    }
    String digest = context.findOrRequestDigest(live);
    SampledDigest stored = findStored(snapshot, directory);
    if (digest != null && (stored == null || !stored.digest.equals(digest))) {
      edits.accept(transaction ->
          transaction.putResolved(new RecordKey(directory, FIELD), createBody(file, digest)));
    }
  }

  /**
   * Returns whether the directory in {@code row} has no sampled file of {@code source} with its
   * mtime, and has the hashed one with its size but other bytes, or bytes that are not hashed yet.
   */
  static boolean isRefuted(MatchContext context, ChildIndex children, Source source, int row) {
    ReplicaSnapshot snapshot = context.snapshot();
    SampledDigest expected = findStored(snapshot, source.id());
    Candidate file =
        expected == null
            ? null
            : context.findCandidate(children.findDescendant(row, expected.names), RecordType.FILE);
    return expected != null
        && file != null
        && file.getWinner().body().size() == expected.size
        // A file that was saved may have had the content.
        && !file.history().hasReappeared()
        && DirectorySample.readStored(snapshot, source.id()).files().stream()
            .noneMatch(sampled -> {
              int other = children.findDescendant(row, listNames(sampled));
              return other != NONE
                  && Source.isSameTime(
                      snapshot.getTable().getModifiedMillis(other), sampled.modifiedMillis());
            })
        && !expected.digest.equals(context.findOrRequestDigest(file))
        && !context.disks().isPlaceholder(file.getId());
  }

  private static @Nullable SampledFile selectFile(ReplicaSnapshot snapshot, Id directory) {
    return DirectorySample.readStored(snapshot, directory).files().stream()
        .min(Comparator.comparingLong(SampledFile::size))
        .orElse(null);
  }

  private static Body createBody(SampledFile file, String digest) {
    byte[] text =
        (digest + listNames(file).stream().map(FileName::toString).collect(joining("/")))
            .getBytes(UTF_8);
    return new Body(
        RecordType.PROPERTY,
        false,
        Id.NONE,
        text,
        file.size(),
        file.modifiedMillis(),
        Body.NO_DATE,
        Id.NONE);
  }

  private static List<FileName> listNames(SampledFile file) {
    return file.names().stream().map(FileName::new).toList();
  }
}
