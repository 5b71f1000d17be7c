package hometree.node;

import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.DeviceId;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.replica.Transaction;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The retirement records. Each lists the devices that its writer trusted, because it invalidates
 * their admissions by the retired device and can arrive before their member records.
 */
final class Retirements {
  private static final Pattern DEVICE_ID = Pattern.compile("[0-9a-f]{32}");

  private Retirements() {}

  static void putRetirement(
      Transaction transaction, DeviceId device, Collection<DeviceId> trustedDevices) {
    String text =
        trustedDevices.stream().sorted().map(DeviceId::toString).collect(Collectors.joining(" "));
    PresencePublisher.putReachedDate(transaction);
    transaction.put(createKey(device), Body.ofText(text));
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

  private static RecordKey createKey(DeviceId device) {
    return RecordKey.ofHousehold(Fields.RETIRED_PREFIX + device);
  }
}
