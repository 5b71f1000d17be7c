package hometree.node;

import hometree.index.ReplicaSnapshot;
import hometree.model.DeviceId;
import hometree.replica.Replica;
import hometree.transport.membership.Membership;
import hometree.transport.membership.MembershipLog;
import hometree.transport.membership.Statement;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Makes the records follow the membership of the identity file, as after a retirement on a full
 * disk or an order of the recovery key. The tree reads only the records. Thread-safe.
 */
final class MembershipRecorder {
  private final Replica replica;

  /** The statements and devices whose records differed at the previous {@link #repairRecords}. */
  private Set<Object> previousDifferences = Set.of();

  /** Each is corrected once per log, so that two devices that disagree do not alternate forever. */
  private final Set<DeviceId> correctedDevices = new HashSet<>();

  private MembershipLog correctedLog = MembershipLog.EMPTY;

  MembershipRecorder(Replica replica) {
    this.replica = replica;
  }

  /** Writes what no connected peer has supplied since the previous call. Call it periodically. */
  synchronized void repairRecords(Identity identity) {
    Set<Object> previous = previousDifferences;
    Set<Object> current = new HashSet<>();
    previousDifferences = current;
    writeDifferences(
        identity, difference -> current.add(difference) && previous.contains(difference));
  }

  /** Forgets the previous {@link #repairRecords}, while the replica is behind. */
  synchronized void postponeRepairs() {
    previousDifferences = Set.of();
  }

  /** Writes every difference now. */
  synchronized void writeRecords(Identity identity) {
    correctedDevices.clear();
    writeDifferences(identity, _ -> true);
  }

  private void writeDifferences(Identity identity, Predicate<Object> isDue) {
    MembershipLog log = identity.log();
    if (!log.equals(correctedLog)) {
      correctedLog = log;
      correctedDevices.clear();
    }
    ReplicaSnapshot snapshot = replica.getSnapshot();
    Membership membership = identity.getMembership();
    Set<DeviceId> recorded = snapshot.getHousehold().retiredDevices();
    List<Statement> statements =
        log.statements().stream()
            .filter(statement -> !MembershipRecords.hasStatement(snapshot, statement))
            .filter(isDue)
            .toList();
    Set<DeviceId> devices =
        Stream.concat(
                membership.retired().stream().filter(device -> !recorded.contains(device)),
                recorded.stream().filter(membership.active()::containsKey))
            .filter(device -> !correctedDevices.contains(device))
            .filter(isDue)
            .collect(Collectors.toSet());
    if (statements.isEmpty() && devices.isEmpty()) {
      return;
    }
    replica.write(transaction -> {
      statements.forEach(statement -> MembershipRecords.putStatement(transaction, statement));
      for (DeviceId device : devices) {
        if (membership.active().containsKey(device)) {
          Retirements.putReversal(transaction, device);
        } else if (log.unsigned().contains(device)) {
          Retirements.putRetirement(transaction, device, membership.active().keySet());
        } else {
          Retirements.putDerivedRetirement(transaction, device, membership.active().keySet());
        }
      }
      return true;
    });
    correctedDevices.addAll(devices);
  }
}
