package hometree.node;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.codec.MalformedDataException;
import hometree.index.Household;
import hometree.index.ReplicaSnapshot;
import hometree.model.DeviceId;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Member;
import hometree.model.Presence;
import hometree.transport.address.Address;
import hometree.transport.membership.AdmissionChain;
import hometree.transport.membership.Membership;
import hometree.transport.membership.MembershipLog;
import hometree.transport.membership.Statement;
import hometree.transport.tls.DeviceKey;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.slf4j.LoggerFactory;

/**
 * The household and whom to trust in it, as last known. It is kept outside the store, so that a new
 * device, or one with a damaged store, can reach its peers before it holds their member records.
 *
 * @param household the ID of the device that created the household
 * @param admissions this device's chain
 * @param knownMembers the members that nobody has retired, in ID order. An order may omit some
 */
record Identity(
    DeviceId household,
    String name,
    AdmissionChain admissions,
    List<KnownMember> knownMembers,
    MembershipLog log) {

  record KnownMember(DeviceId id, String name, List<Address> addresses) {}

  private static final String IDENTITY_FILE = "identity";
  private static final String KEY_FILE = "device.key";

  static Identity load(StateDirectory directory) {
    Identity stored =
        decodeFile(directory, IDENTITY_FILE, bytes -> read(ByteReader.ofChecksummed(bytes)));
    RevocationLog revocations = directory.getRevocationLog();
    return stored.withLog(
        stored
            .log
            .addUnsigned(
                revocations.readIds(RevocationLog.Kind.DEVICE).stream()
                    .map(DeviceId::parse)
                    .toList())
            .addStatements(
                stored.household,
                revocations.readIds(RevocationLog.Kind.STATEMENT).stream()
                    .map(text -> Statement.read(new ByteReader(Base64.getDecoder().decode(text))))
                    .toList()));
  }

  static DeviceKey loadKey(StateDirectory directory) {
    return decodeFile(directory, KEY_FILE, DeviceKey::decode);
  }

  /** Reuses the key of an interrupted enrolment, which the inviter may have admitted already. */
  static DeviceKey loadOrCreateKey(StateDirectory directory) {
    if (Files.exists(directory.getPath().resolve(KEY_FILE))) {
      return loadKey(directory);
    }
    DeviceKey key = DeviceKey.generate();
    directory.writeFile(KEY_FILE, key.encode());
    return key;
  }

  static Identity read(ByteReader reader) {
    return new Identity(
        reader.readDeviceId(),
        reader.readString(),
        AdmissionChain.read(reader),
        reader.readList(item ->
            new KnownMember(item.readDeviceId(), item.readString(), item.readList(Address::read))),
        MembershipLog.read(reader));
  }

  ByteWriter write(ByteWriter writer) {
    admissions
        .write(writer.writeDeviceId(household).writeString(name))
        .writeList(
            knownMembers,
            (item, member) ->
                item.writeDeviceId(member.id())
                    .writeString(member.name())
                    .writeList(member.addresses(), Address::write));
    return log.write(writer);
  }

  void save(StateDirectory directory) {
    directory.writeFile(IDENTITY_FILE, write(new ByteWriter()).toChecksummedArray());
  }

  /** Like {@link #save}, on a full disk too. */
  void saveUsingReserve(StateDirectory directory) {
    directory.writeFileUsingReserve(IDENTITY_FILE, write(new ByteWriter()).toChecksummedArray());
  }

  /**
   * Returns this identity with the members, addresses and retirements of {@code snapshot} added.
   */
  Identity mergeWith(ReplicaSnapshot snapshot) {
    Household records = snapshot.getHousehold();
    MembershipLog merged =
        log.addUnsigned(Retirements.listUnsigned(snapshot))
            .addStatements(household, MembershipRecords.readStatements(snapshot));
    Map<DeviceId, KnownMember> members = new TreeMap<>();
    knownMembers.forEach(member -> members.put(member.id(), member));
    for (Member member : records.members().values()) {
      Presence presence = records.presences().get(member.id());
      KnownMember known = members.get(member.id());
      List<Address> earlierAddresses = known == null ? List.of() : known.addresses();
      List<Address> addresses =
          presence == null ? earlierAddresses : parseAddresses(presence.addresses());
      members.put(member.id(), new KnownMember(member.id(), member.name(), addresses));
    }
    for (DeviceId device : Retirements.readTrustedDevices(snapshot)) {
      members.putIfAbsent(device, new KnownMember(device, device.toString(), List.of()));
    }
    for (DeviceId device : merged.computeOrder().members()) {
      members.putIfAbsent(device, new KnownMember(device, device.toString(), List.of()));
    }
    return new Identity(household, name, admissions, List.copyOf(members.values()), log)
        .withLog(merged);
  }

  /** Returns this identity with {@code devices} as members whose records have not arrived. */
  Identity addTrustedDevices(List<DeviceId> devices) {
    List<KnownMember> members = new ArrayList<>(knownMembers);
    devices.stream()
        .filter(device -> knownMembers.stream().noneMatch(member -> member.id().equals(device)))
        .forEach(device -> members.add(new KnownMember(device, device.toString(), List.of())));
    return new Identity(household, name, admissions, List.copyOf(members), log);
  }

  /** Returns this identity with {@code next}, and without the members that it retires. */
  Identity withLog(MembershipLog next) {
    Set<DeviceId> retired = next.computeRetired(List.of());
    List<KnownMember> members =
        knownMembers.stream().filter(member -> !retired.contains(member.id())).toList();
    return new Identity(household, name, admissions, members, next);
  }

  Membership getMembership() {
    Set<DeviceId> retired = log.computeRetired(knownMembers.stream().map(KnownMember::id).toList());
    return new Membership(
        knownMembers.stream()
            .filter(member -> !retired.contains(member.id()))
            .collect(Collectors.toMap(KnownMember::id, KnownMember::addresses)),
        retired,
        log);
  }

  private static List<Address> parseAddresses(List<String> texts) {
    List<Address> addresses = new ArrayList<>();
    for (String text : texts) {
      try {
        addresses.add(Address.parse(text));
      } catch (HometreeException e) {
        LoggerFactory.getLogger(Identity.class).debug("ignoring a published address", e);
      }
    }
    return addresses;
  }

  private static <T> T decodeFile(
      StateDirectory directory, String name, Function<byte[], T> decoder) {
    try {
      return decoder.apply(directory.readFile(name));
    } catch (MalformedDataException e) {
      throw new HometreeException(
          ErrorCode.DAMAGED_DATA,
          "%s is damaged (%s): restore it from a backup, or move the state directory away and join again"
              .formatted(directory.getPath().resolve(name), e.getMessage()),
          e);
    }
  }
}
