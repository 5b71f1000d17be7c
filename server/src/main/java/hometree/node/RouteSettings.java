package hometree.node;

import hometree.index.Household;
import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.DeviceId;
import hometree.model.ErrorCode;
import hometree.model.Fields;
import hometree.model.HometreeException;
import hometree.model.RecordKey;
import hometree.replica.Replica;
import hometree.transport.Transport;
import hometree.transport.address.Address;
import hometree.transport.address.RelayUrl;
import hometree.transport.mapping.PortMapping;
import hometree.transport.relay.RelayPool;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The routes that people configure: the household's relays, which replicate, and addresses of
 * members, which stay on this device. Thread-safe.
 */
public final class RouteSettings {
  private static final int MAX_RELAY_COUNT = 32;
  private static final int MAX_ADDRESS_COUNT = 8;

  private final Replica replica;
  private final Transport transport;
  private final DeviceRegistry devices;
  private final List<RelayUrl> invitationRelays;

  /** Not the monitor, which the apply thread takes and must never find waiting for the disk. */
  private final Object addressLock = new Object();

  private @Nullable Household appliedHousehold;

  RouteSettings(Replica replica, Transport transport, DeviceRegistry devices) {
    this.replica = replica;
    this.transport = transport;
    this.devices = devices;
    invitationRelays = transport.readInvitationRelays();
    replica.addListener(_ -> applyRelays());
    applyRelays();
  }

  /** Makes this device dial the member at {@code address}, or publish that if it is the member. */
  public void addAddress(String nameOrId, Address address) {
    synchronized (addressLock) {
      DeviceId device = devices.findDevice(nameOrId).id();
      List<Address> addresses = new ArrayList<>(transport.getManualAddresses(device));
      addresses.remove(address);
      addresses.addFirst(address.requireDialable());
      if (addresses.size() > MAX_ADDRESS_COUNT) {
        throw new HometreeException(
            ErrorCode.LIMIT_EXCEEDED,
            "a device can be given at most %d addresses: remove one first"
                .formatted(MAX_ADDRESS_COUNT));
      }
      transport.setManualAddresses(device, addresses);
    }
  }

  public void removeAddress(String nameOrId, Address address) {
    synchronized (addressLock) {
      DeviceId device = devices.findDevice(nameOrId).id();
      List<Address> addresses = new ArrayList<>(transport.getManualAddresses(device));
      if (!addresses.remove(address)) {
        throw new HometreeException(
            ErrorCode.NOT_FOUND,
            "%s was not added for \"%s\" on this device: its added addresses are %s"
                .formatted(address, nameOrId, addresses));
      }
      transport.setManualAddresses(device, addresses);
    }
  }

  public PortMapping getPortMapping() {
    return transport.getPortMapping();
  }

  public List<RelayPool.RelayStatus> listRelays() {
    return transport.getRelays().listRelays();
  }

  /** Adds the relay to the household, in place of an earlier URL with the same key. */
  public void addRelay(RelayUrl relay) {
    replica.write(transaction -> {
      Map<String, RelayUrl> relays = readRelays(transaction.getSnapshot());
      if (relays.size() >= MAX_RELAY_COUNT && !relays.containsKey(getField(relay))) {
        throw new HometreeException(
            ErrorCode.LIMIT_EXCEEDED,
            "a household has at most %d relays: remove one first".formatted(MAX_RELAY_COUNT));
      }
      return transaction.putResolved(
          RecordKey.ofHousehold(getField(relay)), Body.ofText(relay.encode()));
    });
    applyRelays();
  }

  /** Removes the relay with this URL or {@code HOST:PORT} from the household. */
  public void removeRelay(String urlOrAddress) {
    Optional<DeviceId> key =
        urlOrAddress.contains("/")
            ? Optional.of(RelayUrl.parse(urlOrAddress).key())
            : Optional.empty();
    replica.write(transaction -> {
      List<RelayUrl> matches =
          readRelays(transaction.getSnapshot()).values().stream()
              .filter(relay ->
                  key.map(relay.key()::equals)
                      .orElseGet(
                          () -> relay.address().toString().equalsIgnoreCase(urlOrAddress.strip())))
              .toList();
      if (matches.isEmpty()) {
        throw new HometreeException(
            ErrorCode.NOT_FOUND, "the household has no such relay: see \"hometree relay list\"");
      }
      matches.forEach(relay ->
          transaction.putResolved(RecordKey.ofHousehold(getField(relay)), Body.ofText("")));
      return true;
    });
    applyRelays();
  }

  @SuppressWarnings("ReferenceEquality") // Snapshots share one instance until it changes.
  private synchronized void applyRelays() {
    ReplicaSnapshot snapshot = replica.getSnapshot();
    if (snapshot.getHousehold() != appliedHousehold) {
      appliedHousehold = snapshot.getHousehold();
      transport.getRelays().setRelays(readRelays(snapshot).values());
    }
  }

  /** A relay of this device's invitation counts for as long as it has no record. */
  private Map<String, RelayUrl> readRelays(ReplicaSnapshot snapshot) {
    Map<String, RelayUrl> relays = new TreeMap<>();
    invitationRelays.forEach(relay -> relays.put(getField(relay), relay));
    RecordTable table = snapshot.getTable();
    snapshot.forEachProperty(
        RecordTable.HOUSEHOLD_RECORD,
        row -> {
          String field = table.getField(table.getRecord(row));
          if (field.startsWith(Fields.RELAY_PREFIX)) {
            relays.remove(field);
            parseRelay(table.readWinner(row).body().decodeText())
                .ifPresent(relay -> relays.put(field, relay));
          }
        });
    return relays;
  }

  private static Optional<RelayUrl> parseRelay(String text) {
    try {
      return text.isEmpty() ? Optional.empty() : Optional.of(RelayUrl.parse(text));
    } catch (HometreeException e) {
      // A newer version may have written it; the other relays must stay in use.
      LoggerFactory.getLogger(RouteSettings.class).warn("skipping an {}", e.getMessage());
      return Optional.empty();
    }
  }

  private static String getField(RelayUrl relay) {
    return Fields.RELAY_PREFIX + relay.key();
  }
}
