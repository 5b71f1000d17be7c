package hometree.scan.compare;

import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.Revision;
import hometree.replica.Replica;
import hometree.replica.Transaction;
import hometree.scan.read.LocalFiles;
import hometree.scan.read.LocalFiles.Storage;
import hometree.scan.read.LocalFiles.UnverifiedFile;
import hometree.tree.column.Digests;
import hometree.tree.copies.Fingerprint;
import hometree.tree.copies.VanishedFiles;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** What one step of a {@link CopyComparer} has found. Not thread-safe. */
final class ComparisonResults {
  private final ReplicaSnapshot snapshot;
  private final Map<RecordKey, Body> properties = new LinkedHashMap<>();
  private final List<UnverifiedFile> verifiedFiles = new ArrayList<>();
  private final Set<Id> verifiedCandidates = new HashSet<>();

  ComparisonResults(ReplicaSnapshot snapshot) {
    this.snapshot = snapshot;
  }

  int getCount() {
    return properties.size() + verifiedFiles.size();
  }

  void addDigest(Revision file, byte[] digest) {
    properties.put(
        new RecordKey(file.key().subject(), Fields.SHA256),
        Digests.encodeBody(file.contentVersion(), digest));
  }

  void addFingerprint(Revision file, Fingerprint fingerprint, Storage storage) {
    properties.put(
        new RecordKey(file.key().subject(), Fields.FINGERPRINT),
        fingerprint
            .withStorage(storage.inodeIdentity(), storage.isOnNetworkMount())
            .encodeBody(file.contentVersion()));
    addBirthTime(file, storage);
    addReturn(file.key().subject());
  }

  /** Removes the mark of a vanished {@code file}, which has been read again. */
  private void addReturn(Id file) {
    if (VanishedFiles.hasVanished(snapshot, findRow(file))) {
      RecordKey key = new RecordKey(file, Fields.VANISHED);
      properties.put(key, Objects.requireNonNull(snapshot.findWinner(key)).body().asDeleted());
    }
  }

  void addBirthTime(Revision file, Storage storage) {
    if (storage.driverBirthTime() != 0
        && storage.driverBirthTime()
            != Fingerprint.findBirthTime(snapshot, findRow(file.key().subject()))) {
      properties.put(
          new RecordKey(file.key().subject(), Fields.BIRTH_TIME),
          Fingerprint.encodeBirthTime(file.contentVersion(), storage.driverBirthTime()));
    }
  }

  void addWithdrawal(Revision file) {
    Revision fingerprint =
        snapshot.findWinner(new RecordKey(file.key().subject(), Fields.FINGERPRINT));
    if (fingerprint != null) {
      properties.put(fingerprint.key(), fingerprint.body().asDeleted());
    }
  }

  /** Adds a file that has its recorded digest. With {@code isCandidate}, it needs a fingerprint. */
  void addVerifiedFile(UnverifiedFile file, boolean isCandidate) {
    verifiedFiles.add(file);
    addReturn(file.id());
    if (isCandidate) {
      verifiedCandidates.add(file.id());
    }
  }

  List<Id> listDigestedFiles() {
    return properties.keySet().stream()
        .filter(key -> key.field().equals(Fields.SHA256))
        .map(RecordKey::subject)
        .toList();
  }

  /** Records the results that still hold, and returns the unfinished files to {@code queue}. */
  void commit(Replica replica, LocalFiles localFiles, ComparisonQueue queue) {
    localFiles.confirmVersions(verifiedFiles);
    for (UnverifiedFile file : verifiedFiles) {
      if (localFiles.findUnverified(file.id()) != null) {
        queue.deferRow(findRow(file.id()), /* hasFingerprint= */ false);
      } else if (verifiedCandidates.contains(file.id())) {
        queue.candidateRows.add(findRow(file.id()));
      }
    }
    if (!properties.isEmpty()) {
      for (Id file : replica.write(transaction -> writeProperties(transaction, localFiles))) {
        queue.deferRow(findRow(file), /* hasFingerprint= */ false);
      }
    }
  }

  /**
   * Returns the files that were skipped. Baselines change on the apply thread too, so no file that
   * has become unverified since it was hashed gets a fingerprint.
   */
  private List<Id> writeProperties(Transaction transaction, LocalFiles localFiles) {
    List<Id> skippedFiles = new ArrayList<>();
    properties.forEach((key, body) -> {
      boolean isUnverified = localFiles.findUnverified(key.subject()) != null;
      if (key.field().equals(Fields.FINGERPRINT) && body.deleted() != isUnverified) {
        skippedFiles.add(key.subject());
      } else if (!key.field().equals(Fields.VANISHED) || !isUnverified) {
        Digests.putIfCurrent(transaction, key, body);
      }
    });
    return skippedFiles;
  }

  private int findRow(Id file) {
    return snapshot.findRow(RecordKey.ofEntity(file));
  }
}
