package hometree.node;

import hometree.index.Household;
import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.DeviceId;
import hometree.model.ErrorCode;
import hometree.model.Fields;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.replica.Replica;
import hometree.replica.Transaction;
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
import java.util.stream.Stream;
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

  /**
   * Adds the relay to the household, and prefers this URL to earlier ones with the same key. Their
   * tokens stay in use, because a device that is away knows no other.
   */
  public void addRelay(RelayUrl relay) {
    replica.write(transaction -> {
      Map<String, RelayUrl> relays = readRelays(transaction.getSnapshot());
      RelayUrl previous = relays.get(getField(relay));
      if (listUrls(relays).size() >= MAX_RELAY_COUNT
          && relays.values().stream().noneMatch(other -> hasSameToken(other, relay))) {
        throw new HometreeException(
            ErrorCode.LIMIT_EXCEEDED,
            "a household has at most %d relays: remove one first".formatted(MAX_RELAY_COUNT));
      }
      if (previous != null && !relays.containsKey(getTokenField(previous))) {
        writeField(transaction, getTokenField(previous), previous.encode());
      }
      writeField(transaction, getTokenField(relay), relay.encode());
      return writeField(transaction, getField(relay), relay.encode());
    });
    applyRelays();
  }

  /** Removes the token of this URL, or the relay at {@code HOST:PORT}, from the household. */
  public void removeRelay(String urlOrAddress) {
    RelayUrl url = urlOrAddress.contains("/") ? RelayUrl.parse(urlOrAddress) : null;
    replica.write(transaction -> {
      Map<String, RelayUrl> relays = readRelays(transaction.getSnapshot());
      // A URL whose token the household has never had stands for its relay.
      boolean isToken = url != null && hasHadToken(transaction.getSnapshot(), url);
      relays
          .values()
          .removeIf(relay ->
              url == null
                  ? !relay.address().toString().equalsIgnoreCase(urlOrAddress.strip())
                  : !(isToken ? hasSameToken(relay, url) : relay.key().equals(url.key())));
      if (relays.isEmpty()) {
        throw new HometreeException(
            ErrorCode.NOT_FOUND, "the household has no such relay: see \"hometree relay list\"");
      }
      relays.keySet().forEach(field -> writeField(transaction, field, ""));
      return true;
    });
    applyRelays();
  }

  @SuppressWarnings("ReferenceEquality") // Snapshots share one instance until it changes.
  private synchronized void applyRelays() {
    ReplicaSnapshot snapshot = replica.getSnapshot();
    if (snapshot.getHousehold() != appliedHousehold) {
      appliedHousehold = snapshot.getHousehold();
      transport.getRelays().setRelays(listUrls(readRelays(snapshot)));
    }
  }

  /** Returns each URL once. A relay's field sorts before those of its tokens. */
  private static List<RelayUrl> listUrls(Map<String, RelayUrl> relays) {
    return relays.values().stream().distinct().toList();
  }

  /**
   * Returns the URLs by field, each with the address of its relay's preferred one. A relay of this
   * device's invitation counts for as long as it has no record.
   */
  private Map<String, RelayUrl> readRelays(ReplicaSnapshot snapshot) {
    Map<String, RelayUrl> relays = new TreeMap<>();
    invitationRelays.forEach(relay -> relays.putIfAbsent(getField(relay), relay));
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
    relays.replaceAll((_, url) ->
        new RelayUrl(relays.getOrDefault(getField(url), url).address(), url.key(), url.token()));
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

  private static String getTokenField(RelayUrl relay) {
    return getField(relay) + ":" + relay.token().computeFingerprint();
  }

  /** Version 0.4.0 wrote no field for a token, so one that it replaced is only in the history. */
  private static boolean hasHadToken(ReplicaSnapshot snapshot, RelayUrl url) {
    return Stream.of(getTokenField(url), getField(url))
        .flatMap(field -> Stream.ofNullable(snapshot.findState(RecordKey.ofHousehold(field))))
        .flatMap(RecordState::streamRevisions)
        .flatMap(revision -> parseRelay(revision.body().decodeText()).stream())
        .anyMatch(earlier -> hasSameToken(earlier, url));
  }

  private static boolean hasSameToken(RelayUrl first, RelayUrl second) {
    return getTokenField(first).equals(getTokenField(second));
  }

  private static Id writeField(Transaction transaction, String field, String text) {
    return transaction.putResolved(RecordKey.ofHousehold(field), Body.ofText(text));
  }
}
