package hometree.transport.membership;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.model.DeviceId;
import hometree.model.HometreeException;
import hometree.store.KeyValueStore;
import hometree.store.LocalKey;
import hometree.transport.address.Address;
import hometree.transport.address.MappingScope;
import hometree.transport.address.RelayUrl;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** What the transport remembers across restarts. Thread-safe. */
public final class TransportStore {
  private static final byte[] PAUSED_KEY = LocalKey.SYNC_PAUSED.getKey();
  private static final byte[] PORT_KEY = LocalKey.PEER_PORT.getKey();

  private static final byte[] RETIREMENT_KEY = LocalKey.OWN_RETIREMENT.getKey();

  private static final byte[] MANUAL_ADDRESSES_KEY = LocalKey.MANUAL_ADDRESSES.getKey();
  private static final byte[] INVITATION_RELAYS_KEY = LocalKey.INVITATION_RELAYS.getKey();

  private static final byte[] MAPPING_KEY = LocalKey.PORT_MAPPING.getKey();
  private static final byte[] LEASES_KEY = LocalKey.PORT_LEASES.getKey();

  /** An address that a person has given for a device. */
  private record ManualAddress(DeviceId device, Address address) {}

  /** When a device was last connected, and where it could be reached then. */
  private record Contact(Instant time, List<Address> addresses) {}

  private final KeyValueStore store;
  private final Set<DeviceId> retirementReporters = ConcurrentHashMap.newKeySet();
  private final Map<DeviceId, Contact> contacts = new ConcurrentHashMap<>();
  private volatile List<ManualAddress> manualAddresses;
  private volatile boolean hasUnsavedVerdicts;

  public TransportStore(KeyValueStore store) {
    this.store = store;
    byte[] reporters = store.get(RETIREMENT_KEY);
    if (reporters != null) {
      retirementReporters.addAll(new ByteReader(reporters).readList(ByteReader::readDeviceId));
    }
    manualAddresses =
        readList(
            MANUAL_ADDRESSES_KEY,
            reader -> new ManualAddress(reader.readDeviceId(), Address.read(reader)));
    byte[] prefix = startContactKey().toByteArray();
    store.scan(
        prefix,
        (key, value) -> {
          ByteReader reader = new ByteReader(value);
          contacts.put(
              new ByteReader(key, prefix.length, key.length).readDeviceId(),
              new Contact(Instant.ofEpochMilli(reader.readLong()), reader.readList(Address::read)));
          return true;
        });
  }

  public static boolean isOwnKey(byte[] key) {
    return Stream.of(
            PAUSED_KEY,
            PORT_KEY,
            RETIREMENT_KEY,
            MANUAL_ADDRESSES_KEY,
            INVITATION_RELAYS_KEY,
            MAPPING_KEY,
            LEASES_KEY,
            startContactKey().toByteArray())
        .anyMatch(prefix -> KeyValueStore.hasPrefix(key, prefix));
  }

  public boolean readPaused() {
    return store.get(PAUSED_KEY) != null;
  }

  public void writePaused(boolean paused) {
    if (paused != readPaused()) {
      store.putDurably(PAUSED_KEY, paused ? new byte[0] : null);
    }
  }

  @SuppressWarnings("EnumOrdinal") // The enum states that its ordinals are stored.
  public MappingScope readMappingScope() {
    byte[] value = store.get(MAPPING_KEY);
    return MappingScope.values()[value == null ? 0 : value[0]];
  }

  @SuppressWarnings("EnumOrdinal")
  public void writeMappingScope(MappingScope scope) {
    store.putDurably(MAPPING_KEY, new byte[] {(byte) scope.ordinal()});
  }

  public <T> List<T> readLeases(Function<ByteReader, T> leaseReader) {
    return readList(LEASES_KEY, leaseReader);
  }

  /** Writes durably if {@code leases} have changed. A full disk must not end the port mapping. */
  public <T> void writeLeases(List<T> leases, BiConsumer<ByteWriter, T> leaseWriter) {
    byte[] value = new ByteWriter().writeList(leases, leaseWriter).toByteArray();
    try {
      if (!Arrays.equals(value, store.get(LEASES_KEY))) {
        store.putDurably(LEASES_KEY, value);
      }
    } catch (HometreeException e) {
      LoggerFactory.getLogger(TransportStore.class).debug("cannot save the port mappings", e);
    }
  }

  /** Returns the port of the previous run, or 0. */
  public int readPort() {
    byte[] value = store.get(PORT_KEY);
    return value == null ? 0 : new ByteReader(value).readInt();
  }

  public void writePort(int port) {
    if (port != readPort()) {
      writeHint(PORT_KEY, new ByteWriter().writeInt(port));
    }
  }

  public List<Address> getAddresses(DeviceId device) {
    Contact contact = contacts.get(device);
    return contact == null ? List.of() : contact.addresses();
  }

  public List<Address> getManualAddresses(DeviceId device) {
    return manualAddresses.stream()
        .filter(entry -> entry.device().equals(device))
        .map(ManualAddress::address)
        .toList();
  }

  /** Durably replaces the addresses that a person has given for {@code device}. */
  public synchronized void writeManualAddresses(DeviceId device, List<Address> addresses) {
    List<ManualAddress> entries =
        Stream.concat(
                manualAddresses.stream().filter(entry -> !entry.device().equals(device)),
                addresses.stream().map(address -> new ManualAddress(device, address)))
            .toList();
    store.putDurably(
        MANUAL_ADDRESSES_KEY,
        new ByteWriter()
            .writeList(
                entries,
                (writer, entry) ->
                    Address.write(writer.writeDeviceId(entry.device()), entry.address()))
            .toByteArray());
    manualAddresses = entries;
  }

  /** Stops dialing {@code address} only because it has once worked. */
  public void forgetAddress(DeviceId device, Address address) {
    Contact contact = contacts.get(device);
    if (contact != null) {
      List<Address> remaining = new ArrayList<>(contact.addresses());
      remaining.remove(address);
      writeContact(device, new Contact(contact.time(), remaining));
    }
  }

  /** Returns the relays of the invitation, which serve until their records have arrived. */
  public List<RelayUrl> readInvitationRelays() {
    return readList(INVITATION_RELAYS_KEY, RelayUrl::read);
  }

  public void writeInvitationRelays(List<RelayUrl> relays) {
    store.putDurably(
        INVITATION_RELAYS_KEY, new ByteWriter().writeList(relays, RelayUrl::write).toByteArray());
  }

  private <T> List<T> readList(byte[] key, Function<ByteReader, T> itemReader) {
    byte[] value = store.get(key);
    return value == null ? List.of() : new ByteReader(value).readList(itemReader);
  }

  public @Nullable Instant findLastSeen(DeviceId device) {
    Contact contact = contacts.get(device);
    return contact == null ? null : contact.time();
  }

  /** Records that {@code device} is connected now and can be reached at {@code addresses}. */
  public void recordContact(DeviceId device, List<Address> addresses) {
    writeContact(device, new Contact(Instant.now(), addresses));
  }

  private void writeContact(DeviceId device, Contact contact) {
    contacts.put(device, contact);
    writeHint(
        startContactKey().writeDeviceId(device).toByteArray(),
        new ByteWriter()
            .writeLong(contact.time().toEpochMilli())
            .writeList(contact.addresses(), Address::write));
  }

  /** Returns the devices whose latest answer was that this device is retired. */
  public Set<DeviceId> getRetirementReporters() {
    return Set.copyOf(retirementReporters);
  }

  public synchronized void recordVerdict(DeviceId device, boolean reportsRetirement) {
    if (reportsRetirement ? retirementReporters.add(device) : retirementReporters.remove(device)) {
      hasUnsavedVerdicts = true;
      saveVerdicts();
    }
  }

  /** Never blocks; {@link #saveVerdicts} makes it durable. */
  public void forgetVerdicts() {
    retirementReporters.clear();
    hasUnsavedVerdicts = true;
  }

  /** Makes the verdicts durable unless they are. Call it periodically, to repeat a failed write. */
  public synchronized void saveVerdicts() {
    try {
      if (hasUnsavedVerdicts) {
        store.putDurably(
            RETIREMENT_KEY,
            new ByteWriter()
                .writeList(retirementReporters, ByteWriter::writeDeviceId)
                .toByteArray());
        hasUnsavedVerdicts = false;
      }
    } catch (HometreeException e) {
      LoggerFactory.getLogger(TransportStore.class).debug("cannot save the verdicts", e);
    }
  }

  /** Writes a value that the next connection supplies again, so a full disk is no error. */
  private void writeHint(byte[] key, ByteWriter value) {
    try {
      store.write(List.of(new KeyValueStore.Mutation(key, value.toByteArray())), false);
    } catch (HometreeException e) {
      LoggerFactory.getLogger(TransportStore.class).debug("cannot save an address", e);
    }
  }

  private static ByteWriter startContactKey() {
    return LocalKey.PEER_ADDRESSES.startKey();
  }
}
