package hometree.api.lan;

import static java.nio.charset.StandardCharsets.UTF_8;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.ErrorCode;
import hometree.model.Fields;
import hometree.model.HometreeException;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.node.StateDirectory;
import hometree.replica.Replica;
import java.io.IOException;
import java.nio.file.Files;
import java.security.GeneralSecurityException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps this device's certificate authority, whose key never leaves its state directory. Version
 * 0.3.0 replicated one authority with its key. Phones have installed that one, so a household keeps
 * it until it is replaced. Thread-safe.
 */
final class AuthorityStore {
  /** No version of this program existed then, so an earlier timestamp is that of an unset clock. */
  private static final long MIN_CREATION_MILLIS =
      Instant.parse("2025-01-01T00:00:00Z").toEpochMilli();

  static final String FILE_NAME = "lan-authority";

  private final Replica replica;
  private final StateDirectory directory;
  private @Nullable CertificateAuthority ownAuthority;

  AuthorityStore(Replica replica, StateDirectory directory) {
    this.replica = replica;
    this.directory = directory;
  }

  /**
   * Returns this device's own authority, or else the household's shared one.
   *
   * @throws HometreeException with {@code DAMAGED_DATA}
   */
  synchronized @Nullable CertificateAuthority findAuthority() {
    if (ownAuthority == null && Files.exists(directory.getPath().resolve(FILE_NAME))) {
      ownAuthority = parseAuthority(new String(directory.readFile(FILE_NAME), UTF_8).strip());
    }
    return ownAuthority != null
        ? ownAuthority
        : listRevisions(replica.getSnapshot()).stream()
            .map(revision -> parseAuthority(revision.body().decodeText()))
            .filter(CertificateAuthority::isShared)
            .findFirst()
            .orElse(null);
  }

  /** Creates an authority if there is none, as after the deletion of the shared one. */
  synchronized CertificateAuthority loadAuthority(List<String> names) {
    return Objects.requireNonNullElseGet(findAuthority(), () -> createAuthority(names));
  }

  /** Gives this device a new authority that also permits {@code names}. */
  synchronized CertificateAuthority createAuthority(List<String> names) {
    try {
      CertificateAuthority authority = CertificateAuthority.generate(names);
      directory.writeFile(FILE_NAME, authority.text().getBytes(UTF_8));
      ownAuthority = authority;
      return authority;
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalStateException("cannot create the certificate authority", e);
    }
  }

  /** Makes every member that uses a shared authority create its own. */
  void deleteSharedAuthorities() {
    replica.write(transaction -> {
      for (Revision revision : listRevisions(transaction.getSnapshot())) {
        transaction.putResolved(revision.key(), Body.ofTombstone(RecordType.PROPERTY));
      }
      return true;
    });
  }

  private static CertificateAuthority parseAuthority(String text) {
    try {
      return CertificateAuthority.parse(text);
    } catch (GeneralSecurityException e) {
      throw new HometreeException(
          ErrorCode.DAMAGED_DATA,
          "cannot read %s: restore it from a backup, or run \"hometree lan enable --new-authority\" and install the new certificate on each phone"
              .formatted(FILE_NAME),
          e);
    }
  }

  private static boolean isUsed(ReplicaSnapshot snapshot, Revision authority) {
    return snapshot.findWinner(createUseKey(authority)) != null;
  }

  private static RecordKey createUseKey(Revision authority) {
    return RecordKey.ofHousehold(Fields.LAN_PREFIX + "used:" + authority.key().field());
  }

  /** Returns the shared authorities: first one that has paired clients, and then the oldest. */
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
