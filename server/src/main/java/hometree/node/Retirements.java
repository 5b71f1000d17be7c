package hometree.node;

import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.DeviceId;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.Revision;
import hometree.replica.Transaction;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The retirement records. Each lists the devices that its writer trusted, because it invalidates
 * their admissions by the retired device and can arrive before their member records.
 */
final class Retirements {
  private static final Pattern DEVICE_ID = Pattern.compile("[0-9a-f]{32}");

  private static final String DERIVED_PREFIX = "derived ";

  private Retirements() {}

  /** Records a retirement for which there is no statement. The record itself then causes it. */
  static void putRetirement(
      Transaction transaction, DeviceId device, Collection<DeviceId> trustedDevices) {
    putRecord(transaction, device, "", trustedDevices);
  }

  /** Records a retirement that follows from statements, and ends when they are reversed. */
  static void putDerivedRetirement(
      Transaction transaction, DeviceId device, Collection<DeviceId> trustedDevices) {
    putRecord(transaction, device, DERIVED_PREFIX, trustedDevices);
  }

  static void putReversal(Transaction transaction, DeviceId device) {
    transaction.putResolved(createKey(device), Body.ofText(Fields.REINSTATED));
  }

  /** Returns the retired devices that have a record of {@link #putRetirement}. */
  static List<DeviceId> listUnsigned(ReplicaSnapshot snapshot) {
    return snapshot.getHousehold().retiredDevices().stream()
        .filter(device -> streamUnsigned(snapshot, device).findAny().isPresent())
        .toList();
  }

  /** Returns those of {@link #listUnsigned} that only {@code authors} have retired. */
  static List<DeviceId> listUnsignedBy(ReplicaSnapshot snapshot, Set<DeviceId> authors) {
    return listUnsigned(snapshot).stream()
        .filter(device ->
            streamUnsigned(snapshot, device)
                .allMatch(leaf -> authors.contains(snapshot.getAuthor(leaf.id()))))
        .toList();
  }

  /** Returns the devices that any retirement lists, those that are retired by now included. */
  static List<DeviceId> readTrustedDevices(ReplicaSnapshot snapshot) {
    return snapshot.getHousehold().retiredDevices().stream()
        .map(device -> Objects.requireNonNull(snapshot.findState(createKey(device))))
        .flatMap(state -> state.leaves().stream())
        .flatMap(leaf -> DEVICE_ID.matcher(leaf.body().decodeText()).results())
        .map(match -> DeviceId.parse(match.group()))
        .toList();
  }

  static Id getRevisionId(ReplicaSnapshot snapshot, DeviceId retiredDevice) {
    return Objects.requireNonNull(snapshot.findWinner(createKey(retiredDevice))).id();
  }

  private static void putRecord(
      Transaction transaction, DeviceId device, String prefix, Collection<DeviceId> trusted) {
    String text =
        trusted.stream().sorted().map(DeviceId::toString).collect(Collectors.joining(" "));
    PresencePublisher.putReachedDate(transaction);
    transaction.putResolved(createKey(device), Body.ofText(prefix + text));
  }

  private static Stream<Revision> streamUnsigned(ReplicaSnapshot snapshot, DeviceId device) {
    return Objects.requireNonNull(snapshot.findState(createKey(device))).leaves().stream()
        .filter(leaf -> !leaf.body().decodeText().startsWith(DERIVED_PREFIX))
        .filter(leaf -> !leaf.body().decodeText().equals(Fields.REINSTATED));
  }

  private static RecordKey createKey(DeviceId device) {
    return RecordKey.ofHousehold(Fields.RETIRED_PREFIX + device);
  }
}
