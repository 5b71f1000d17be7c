package hometree.node;

import hometree.codec.ByteReader;
import hometree.codec.MalformedDataException;
import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.DeviceId;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.replica.Transaction;
import hometree.transport.membership.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** The replicated copies of the membership's statements, by which bundles carry them too. */
final class MembershipRecords {
  private MembershipRecords() {}

  static void putStatement(Transaction transaction, Statement statement) {
    if (transaction.findState(createKey(statement)) == null) {
      transaction.put(
          createKey(statement), Body.of(RecordType.PROPERTY, Id.NONE, statement.encode()));
    }
  }

  static boolean hasStatement(ReplicaSnapshot snapshot, Statement statement) {
    return snapshot.findWinner(createKey(statement)) != null;
  }

  /** Returns the device that has recorded {@code statement}, or null. */
  static @Nullable DeviceId findAuthor(ReplicaSnapshot snapshot, Statement statement) {
    Revision winner = snapshot.findWinner(createKey(statement));
    return winner == null ? null : snapshot.getAuthor(winner.id());
  }

  /** Returns the recorded statements, unverified. */
  static List<Statement> readStatements(ReplicaSnapshot snapshot) {
    RecordTable table = snapshot.getTable();
    List<Statement> statements = new ArrayList<>();
    snapshot.forEachProperty(
        RecordTable.HOUSEHOLD_RECORD,
        row -> {
          String field = table.getField(table.getRecord(row));
          if (field.startsWith(Fields.STATEMENT_PREFIX)) {
            RecordState state = snapshot.findState(RecordKey.ofHousehold(field));
            for (Revision leaf : Objects.requireNonNull(state).leaves()) {
              try {
                statements.add(Statement.read(new ByteReader(leaf.body().data())));
              } catch (MalformedDataException e) {
                LoggerFactory.getLogger(MembershipRecords.class).debug("ignoring {}", field, e);
              }
            }
          }
        });
    return statements;
  }

  private static RecordKey createKey(Statement statement) {
    return RecordKey.ofHousehold(Fields.STATEMENT_PREFIX + statement.getId());
  }
}
