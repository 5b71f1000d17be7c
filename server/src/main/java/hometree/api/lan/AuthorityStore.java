package hometree.api.lan;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.replica.Replica;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Replicates the household's certificate authority, so that a phone installs one certificate for
 * all devices. A device that creates one before it has synced must not replace the one that phones
 * trust, so one that has paired clients applies, and otherwise the oldest. Thread-safe.
 */
final class AuthorityStore {
  /** No version of this program existed then, so an earlier timestamp is that of an unset clock. */
  private static final long MIN_CREATION_MILLIS =
      Instant.parse("2025-01-01T00:00:00Z").toEpochMilli();

  private final Replica replica;

  AuthorityStore(Replica replica) {
    this.replica = replica;
  }

  @Nullable CertificateAuthority findAuthority() {
    List<Revision> revisions = listRevisions(replica.getSnapshot());
    try {
      return revisions.isEmpty()
          ? null
          : CertificateAuthority.parse(revisions.getFirst().body().decodeText());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot parse the certificate authority", e);
    }
  }

  /** Deletes every known authority, and creates one that also permits {@code names}. */
  CertificateAuthority replaceAuthority(List<String> names) {
    try {
      CertificateAuthority authority = CertificateAuthority.generate(names);
      return replica.write(transaction -> {
        for (Revision revision : listRevisions(transaction.getSnapshot())) {
          transaction.putResolved(revision.key(), Body.ofTombstone(RecordType.PROPERTY));
        }
        transaction.put(
            RecordKey.ofHousehold(Fields.AUTHORITY_PREFIX + authority.getFingerprint()),
            Body.ofText(authority.text()));
        return authority;
      });
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalStateException("cannot create the certificate authority", e);
    }
  }

  /** Returns whether {@link #markAsUsed} has nothing to record. */
  boolean isMarkedAsUsed() {
    ReplicaSnapshot snapshot = replica.getSnapshot();
    return listRevisions(snapshot).stream().limit(1).allMatch(first -> isUsed(snapshot, first));
  }

  /** Records that the current authority has paired clients. */
  void markAsUsed() {
    replica.write(transaction -> {
      listRevisions(transaction.getSnapshot()).stream()
          .findFirst()
          .ifPresent(first -> transaction.put(createUseKey(first), Body.ofText("")));
      return true;
    });
  }

  private static boolean isUsed(ReplicaSnapshot snapshot, Revision authority) {
    return snapshot.findWinner(createUseKey(authority)) != null;
  }

  private static RecordKey createUseKey(Revision authority) {
    return RecordKey.ofHousehold(Fields.LAN_PREFIX + "used:" + authority.key().field());
  }

  private static List<Revision> listRevisions(ReplicaSnapshot snapshot) {
    RecordTable table = snapshot.getTable();
    List<Revision> revisions = new ArrayList<>();
    snapshot.forEachProperty(
        RecordTable.HOUSEHOLD_RECORD,
        row -> {
          if (table.getField(table.getRecord(row)).startsWith(Fields.AUTHORITY_PREFIX)
              && !table.isDeleted(row)) {
            revisions.add(table.readWinner(row));
          }
        });
    revisions.sort(
        Comparator.comparing((Revision revision) -> !isUsed(snapshot, revision))
            .thenComparing(revision -> revision.timestamp() < MIN_CREATION_MILLIS)
            .thenComparing(Comparator.naturalOrder()));
    return revisions;
  }
}
