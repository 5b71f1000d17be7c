package hometree.scan.compare;

import hometree.index.ReplicaSnapshot;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.Revision;
import hometree.replica.Replica;
import hometree.scan.read.LocalFiles;
import hometree.scan.read.LocalFiles.Storage;
import hometree.scan.read.LocalFiles.UnverifiedFile;
import hometree.tree.column.Digests;
import hometree.tree.copies.Fingerprint;
import hometree.tree.copies.VanishedFiles;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides what to read of a queued file, and reads it. It shares no mutable state with its
 * comparer, which can therefore abandon it on a blocked disk. Not thread-safe.
 */
final class HashingJobs {
  private static final Logger LOG = LoggerFactory.getLogger(HashingJobs.class);

  /** A file of this size is hashed in one read, so its job is never left unfinished. */
  static final int BUFFER_BYTES = 256 << 10;

  /** What reading one file has led to. */
  sealed interface Outcome {}

  /** {@code recorder} adds the file's results, if any. */
  record Completion(Consumer<ComparisonResults> recorder) implements Outcome {}

  record Failure() implements Outcome {}

  /** Unfinished hashing of {@code file}, whose digest goes to {@code onDigest}. */
  record Job(Revision file, FileHasher hasher, BiConsumer<ComparisonResults, byte[]> onDigest)
      implements Outcome {}

  private static final Outcome NO_RESULT = new Completion(_ -> {});

  private final Replica replica;
  private final ReplicaSnapshot snapshot;
  private final LocalFiles localFiles;
  private final LocalFiles.StorageProbe probe;
  private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);

  HashingJobs(
      Replica replica,
      ReplicaSnapshot snapshot,
      LocalFiles localFiles,
      LocalFiles.StorageProbe probe) {
    this.replica = replica;
    this.snapshot = snapshot;
    this.localFiles = localFiles;
    this.probe = probe;
  }

  /** With {@code isImprobable}, a fingerprint omits the digest. */
  Outcome readFile(Purpose purpose, int row, boolean isImprobable, BooleanSupplier isExpired) {
    if (!snapshot.isLive(row)) {
      return NO_RESULT;
    }
    Revision file = snapshot.getTable().readWinner(row);
    Outcome outcome = startJob(purpose, file, row, isImprobable, isExpired);
    Revision renewed =
        outcome instanceof Failure && purpose == Purpose.FINGERPRINT ? findRenewal(file) : null;
    return renewed == null ? outcome : startJob(purpose, renewed, row, isImprobable, isExpired);
  }

  /** Returns {@code job} if {@code isExpired} comes before its end. */
  Outcome continueJob(Job job, BooleanSupplier isExpired) {
    try {
      byte[] digest = job.hasher().continueHashing(localFiles, buffer, isExpired);
      return digest == null ? job : new Completion(output -> job.onDigest().accept(output, digest));
    } catch (HometreeException e) {
      return reportFailure(job.file(), e);
    }
  }

  /**
   * A read records a change that no scan has seen. With the same size and mtime the file is still a
   * candidate, so it need not wait for the next search.
   */
  private @Nullable Revision findRenewal(Revision file) {
    Revision current = replica.getSnapshot().findWinner(file.key());
    return current != null
            && !current.body().deleted()
            && !current.contentVersion().equals(file.contentVersion())
            && current.body().size() == file.body().size()
            && current.body().modifiedMillis() == file.body().modifiedMillis()
        ? current
        : null;
  }

  private Outcome startJob(
      Purpose purpose, Revision file, int row, boolean isImprobable, BooleanSupplier isExpired) {
    try {
      Outcome outcome = createJob(purpose, file, row, isImprobable);
      return outcome instanceof Job job ? continueJob(job, isExpired) : outcome;
    } catch (HometreeException e) {
      return reportFailure(file, e);
    }
  }

  private static Failure reportFailure(Revision file, HometreeException cause) {
    LOG.debug("cannot hash file {}: {}", file.key().subject(), cause.getMessage());
    return new Failure();
  }

  /** Returns no job if the result is already recorded, or if reading would download the file. */
  private Outcome createJob(Purpose purpose, Revision file, int row, boolean isImprobable) {
    Id id = file.key().subject();
    Fingerprint recorded = Fingerprint.findCurrent(snapshot, row);
    Fingerprint withdrawn = Fingerprint.findWithdrawn(snapshot, row);
    UnverifiedFile unverified = localFiles.findUnverified(id);
    Predicate<byte[]> isExpected =
        unverified == null ? null : Fingerprint.findDigestTest(snapshot, id, file.contentVersion());
    boolean isNeeded =
        switch (purpose) {
          case WITHDRAWAL -> false;
          case REQUESTED_DIGEST -> Digests.findDigest(snapshot, id, file.contentVersion()) == null;
          case FINGERPRINT -> recorded == null;
          case STORAGE_CHECK -> recorded != null && unverified == null;
          case VERIFICATION ->
              isExpected != null || withdrawn != null || VanishedFiles.hasVanished(snapshot, row);
          case CONFIRMATION -> recorded != null && !recorded.hasDigest();
        };
    Storage storage = isNeeded ? probe.readStorage(id) : null;
    if (storage == null || storage.isPlaceholder()) {
      return NO_RESULT;
    }
    // A fingerprint's timestamp says when the file was verified, so a correction hashes it too.
    if (purpose == Purpose.STORAGE_CHECK && hasStorage(Objects.requireNonNull(recorded), storage)) {
      return new Completion(output -> output.addBirthTime(file, storage));
    }
    if (isExpected != null && unverified != null) {
      return new Job(
          file,
          FileHasher.ofUnverifiedFile(file, unverified),
          createVerifier(
              localFiles,
              isExpected,
              file,
              (output, digest) -> {
                output.addVerifiedFile(unverified, purpose == Purpose.FINGERPRINT);
                if (withdrawn != null) {
                  output.addFingerprint(file, withdrawn, storage);
                }
                if (purpose == Purpose.REQUESTED_DIGEST) {
                  output.addDigest(file, digest);
                }
              }));
    }
    if (purpose == Purpose.REQUESTED_DIGEST) {
      return new Job(
          file, FileHasher.ofWholeFile(file), (output, digest) -> output.addDigest(file, digest));
    }
    if (recorded != null && (purpose != Purpose.STORAGE_CHECK || recorded.hasDigest())) {
      return createFingerprintJob(
          file, storage, FileHasher.ofWholeFile(file), recorded::withDigest);
    }
    return file.body().size() <= Fingerprint.MAX_UNSAMPLED_BYTES
        ? createFingerprintJob(
            file,
            storage,
            FileHasher.ofWholeFile(file),
            isImprobable ? Fingerprint::ofSamples : Fingerprint::ofWholeFile)
        : createFingerprintJob(file, storage, FileHasher.ofSamples(file), Fingerprint::ofSamples);
  }

  /** Static, so that a suspended job retains no snapshot. */
  private static BiConsumer<ComparisonResults, byte[]> createVerifier(
      LocalFiles localFiles,
      Predicate<byte[]> isExpected,
      Revision file,
      BiConsumer<ComparisonResults, byte[]> onExpectedDigest) {
    return (output, digest) -> {
      if (isExpected.test(digest)) {
        onExpectedDigest.accept(output, digest);
      } else {
        localFiles.rejectVersion(file.key().subject(), file.contentVersion());
      }
    };
  }

  private static boolean hasStorage(Fingerprint recorded, Storage storage) {
    Fingerprint current = recorded.withStorage(storage.inodeIdentity(), storage.isOnNetworkMount());
    return current.inodeHash() == recorded.inodeHash()
        && current.isOnNetworkMount() == recorded.isOnNetworkMount();
  }

  private static Job createFingerprintJob(
      Revision file, Storage storage, FileHasher hasher, Function<byte[], Fingerprint> factory) {
    return new Job(
        file,
        hasher,
        (output, digest) -> output.addFingerprint(file, factory.apply(digest), storage));
  }
}
