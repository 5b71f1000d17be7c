package hometree.node;

import hometree.index.Household;
import hometree.index.ReplicaSnapshot;
import hometree.model.DeviceId;
import hometree.model.ErrorCode;
import hometree.model.Fields;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.Revision;
import hometree.replica.Replica;
import hometree.sync.SyncEngine;
import hometree.sync.SyncStatus;
import hometree.transport.PeerState;
import hometree.transport.Transport;
import hometree.transport.address.Address;
import hometree.transport.membership.Claim;
import hometree.transport.membership.Membership;
import hometree.transport.membership.MembershipLog;
import hometree.transport.membership.RetirementNotice;
import hometree.transport.membership.Statement;
import hometree.transport.tls.DeviceKey;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** The household's devices: tells the transport who they are, lists and retires them. */
final class DeviceRegistry {
  private static final SyncStatus.Peer UNKNOWN_PEER = new SyncStatus.Peer(false, 0, 0, 0);
  private static final int MIN_ID_PREFIX_LENGTH = 8;
  private static final String RETIRED_MESSAGE =
      "this device is retired and saves no changes: to keep its unsynced edits, run \"hometree bundle export FILE\" here"
          + " and \"hometree bundle import --from-retired FILE\" on another device;"
          + " then move its state directory away and join again";

  private final Replica replica;
  private final SyncEngine engine;

  private final Transport transport;
  private final StateDirectory directory;
  private final DeviceKey deviceKey;
  private final MembershipRecorder recorder;

  /** Not the monitor, which the apply thread takes and must never find waiting for the disk. */
  private final Lock saveLock = new ReentrantLock();

  private @Nullable Household appliedHousehold;
  private volatile Identity identity;
  private Identity savedIdentity;

  /** That of {@link #identity}. */
  private volatile Membership membership;

  private volatile Set<String> revokedClients = Set.of();

  DeviceRegistry(
      Replica replica,
      SyncEngine engine,
      Identity identity,
      DeviceKey deviceKey,
      Transport transport,
      StateDirectory directory) {
    this.directory = directory;
    this.replica = replica;
    this.engine = engine;
    this.identity = identity;
    this.transport = transport;
    this.deviceKey = deviceKey;
    savedIdentity = identity;
    membership = identity.getMembership();
    recorder = new MembershipRecorder(replica);
  }

  Identity getIdentity() {
    return identity;
  }

  /** Returns whether this device has the record of its retirement, or a member has told it so. */
  boolean isRetired() {
    return membership.retired().contains(replica.getDeviceId()) || transport.isReportedRetired();
  }

  boolean isRetired(DeviceId device) {
    return membership.retired().contains(device)
        || replica.getSnapshot().getHousehold().retiredDevices().contains(device);
  }

  /** Throws {@code device_retired} if no member would accept a change of this device. */
  void requireActive() {
    if (isRetired()) {
      throw new HometreeException(ErrorCode.DEVICE_RETIRED, RETIRED_MESSAGE);
    }
  }

  /** Passes the membership of {@code snapshot} to the transport, if it has changed. */
  @SuppressWarnings("ReferenceEquality") // Snapshots share one instance until it changes.
  synchronized void applyMembership(ReplicaSnapshot snapshot) {
    Household household = snapshot.getHousehold();
    if (household != appliedHousehold) {
      appliedHousehold = household;
      setIdentity(identity.addTrustedDevices(listRetirementSources(snapshot)).mergeWith(snapshot));
    }
  }

  /** Refuses the retired devices of {@code notice} from now on, whether or not the store works. */
  synchronized void applyRetirements(RetirementNotice notice) {
    MembershipLog log =
        identity
            .log()
            .addUnsigned(notice.unsigned())
            .addStatements(identity.household(), notice.statements());
    if (!log.equals(identity.log())) {
      boolean hasNewRetirement = !membership.retired().containsAll(log.computeRetired(List.of()));
      List<DeviceId> trusted =
          notice.trusted().stream()
              .filter(device -> hasNewRetirement && !membership.active().containsKey(device))
              .toList();
      setIdentity(
          identity.addTrustedDevices(trusted).withLog(log).mergeWith(replica.getSnapshot()));
    }
  }

  /** Applies a person's decision at once, and saves it also where no record can be written. */
  void updateLog(UnaryOperator<MembershipLog> update) {
    synchronized (this) {
      setIdentity(identity.withLog(update.apply(identity.log())).mergeWith(replica.getSnapshot()));
    }
    try {
      if (!isRetired()) {
        recorder.writeRecords(identity);
      }
    } catch (HometreeException e) {
      if (e.getCode() != ErrorCode.STORAGE_FAILURE) {
        throw e;
      }
    }
    saveIdentity();
  }

  /** Tells the connected peers at once. {@link #saveKnownMembers} saves it if it can. */
  synchronized void announceRevocations(List<String> clientIds) {
    List<Statement> statements =
        clientIds.stream()
            .map(id ->
                Statement.signClaim(
                    deviceKey, identity.household(), new Claim.ClientRevocation(id)))
            .toList();
    setIdentity(identity.withLog(identity.log().addStatements(identity.household(), statements)));
  }

  Set<String> getRevokedClients() {
    return revokedClients;
  }

  private void setIdentity(Identity received) {
    Identity next =
        received.withLog(
            received.log().retainOrdersOf(identity.log(), deviceKey, received.household()));
    boolean hasNewOrder = !next.log().computeOrder().equals(identity.log().computeOrder());
    identity = next;
    membership = next.getMembership();
    revokedClients = next.log().collectRevokedClients();
    engine.setKnownMembers(membership.active().keySet());
    transport.setMembership(membership);
    if (hasNewOrder) {
      transport.forgetRefusals();
    }
  }

  /**
   * Returns the admitted devices that held the new retirements of {@code snapshot} before this
   * device. A retirement must not end their admission: they may be the only source of their own
   * member records. {@link #applyRetirements} usually comes first, but a connected peer announces a
   * new record before it sends its notice.
   */
  private List<DeviceId> listRetirementSources(ReplicaSnapshot snapshot) {
    Set<DeviceId> admitted = transport.getAdmittedDevices();
    List<Id> retirements =
        snapshot.getHousehold().retiredDevices().stream()
            .filter(device -> !membership.retired().contains(device))
            .map(device -> Retirements.getRevisionId(snapshot, device))
            .toList();
    return admitted.isEmpty() || retirements.isEmpty()
        ? List.of()
        : engine.listHolders(retirements).stream().filter(admitted::contains).toList();
  }

  /** Returns the members and retirements, those known only from the enrolment included. */
  Membership getMembership() {
    return identity.mergeWith(replica.getSnapshot()).getMembership();
  }

  /** Updates the identity file if the members have changed. */
  void saveKnownMembers() {
    try {
      saveIdentity();
    } catch (HometreeException e) {
      // The store or a peer holds the same facts, and the next call tries again.
      LoggerFactory.getLogger(DeviceRegistry.class).debug("cannot save the known members", e);
    }
  }

  private void saveIdentity() {
    saveLock.lock();
    try {
      Identity current = identity;
      MembershipLog log = current.log();
      if (!log.equals(savedIdentity.log())) {
        try {
          current.saveUsingReserve(directory);
        } catch (HometreeException e) {
          appendToRevocationLog(log);
          if (!log.localOrder().equals(savedIdentity.log().localOrder())
              || !log.keys().equals(savedIdentity.log().keys())) {
            throw e;
          }
          return;
        }
      } else if (!current.equals(savedIdentity)) {
        current.save(directory);
      }
      savedIdentity = current;
    } finally {
      saveLock.unlock();
    }
  }

  private void appendToRevocationLog(MembershipLog log) {
    RevocationLog revocations = directory.getRevocationLog();
    log.unsigned().stream()
        .filter(device -> !savedIdentity.log().unsigned().contains(device))
        .forEach(device -> revocations.addId(RevocationLog.Kind.DEVICE, device.toString()));
    log.statements().stream()
        .filter(statement -> !savedIdentity.log().statements().contains(statement))
        .map(statement -> Base64.getEncoder().encodeToString(statement.encode()))
        .forEach(text -> revocations.addId(RevocationLog.Kind.STATEMENT, text));
  }

  DeviceState getState() {
    return DeviceState.of(engine, replica.getRollbackStatus(), isRetired());
  }

  /** See {@link MembershipRecorder#repairRecords}. */
  void recordMissingRetirements() {
    if (!getState().allows(Capability.RECORD) || engine.getStatus().missingChanges() > 0) {
      recorder.postponeRepairs();
    } else {
      recorder.repairRecords(identity);
    }
  }

  /**
   * Writes this device's member record if its peers lack it, as after its inviter lost the
   * enrolment. Call it periodically.
   */
  void restoreOwnMemberRecord(byte[] publicKey) {
    if (engine.isRecovering()
        || replica.getSnapshot().getHousehold().members().containsKey(replica.getDeviceId())) {
      return;
    }
    try {
      replica.write(transaction -> {
        Enroller.putMember(transaction, Enroller.createMember(publicKey, identity.name()));
        return true;
      });
    } catch (HometreeException e) {
      // The replica reports the storage error, and the next call tries again.
      LoggerFactory.getLogger(DeviceRegistry.class).debug("cannot write the member record", e);
    }
  }

  List<DeviceStatus> listDevices() {
    Household household = replica.getSnapshot().getHousehold();
    Map<DeviceId, String> names = new HashMap<>();
    transport.getAdmittedDevices().forEach(device -> names.put(device, device.toString()));
    membership.retired().forEach(device -> names.put(device, device.toString()));
    names.put(replica.getDeviceId(), identity.name());
    identity.knownMembers().forEach(member -> names.put(member.id(), member.name()));
    household.members().values().forEach(member -> names.put(member.id(), member.name()));
    return names.entrySet().stream()
        .map(entry -> describeDevice(entry.getKey(), entry.getValue()))
        .sorted(Comparator.comparing(DeviceStatus::name).thenComparing(DeviceStatus::id))
        .toList();
  }

  DeviceStatus retireDevice(String nameOrId) {
    DeviceId device = findOtherDevice(nameOrId);
    requireActive();
    DeviceId household = identity.household();
    String name = findDevice(nameOrId).name();
    updateLog(log ->
        log.addStatements(household, List.of(log.signRetirement(deviceKey, household, device))));
    DeviceStatus status = describeDevice(device, name);
    if (!status.retired()) {
      throw new HometreeException(
          ErrorCode.LIMIT_EXCEEDED,
          "the household holds too many retirements: repeat the command with --recovery-key for the device that made them");
    }
    return status;
  }

  DeviceId findOtherDevice(String nameOrId) {
    DeviceStatus device = findDevice(nameOrId);
    if (device.local()) {
      throw new HometreeException(
          ErrorCode.INVALID_REQUEST,
          "a device cannot retire itself: retire \"%s\" from another device"
              .formatted(device.name()));
    }
    return device.id();
  }

  /** Returns one line for each condition of {@code devices} that needs the user's attention. */
  List<String> findWarnings(List<DeviceStatus> devices) {
    List<String> warnings = new ArrayList<>(transport.listWarnings());
    for (DeviceStatus device : devices) {
      if (device.local() && device.retired()) {
        warnings.add(RETIRED_MESSAGE);
      }
      if (device.cloned()) {
        warnings.add(
            "two copies of device \"%s\" are running: stop one, and join it as a new device"
                .formatted(device.name()));
      }
      if (!device.retired() && transport.getPeerState(device.id()).refusesThisDevice()) {
        warnings.add("device \"%s\" %s".formatted(device.name(), device.lastError()));
      }
      device.findClockWarning().ifPresent(warnings::add);
    }
    Revision zone = replica.getSnapshot().findWinner(RecordKey.ofHousehold(Fields.TIME_ZONE));
    if (zone != null
        && !zone.body().decodeText().equals(replica.getSnapshot().getHousehold().timeZone().id())) {
      warnings.add(
          "this device does not know the household's time zone \"%s\" and uses UTC: connect a device that does"
              .formatted(zone.body().decodeText()));
    }
    return warnings;
  }

  /** Also finds a device without a member record, so that every peer can be retired. */
  DeviceStatus findDevice(String nameOrId) {
    List<DeviceStatus> devices = listDevices();
    List<DeviceStatus> matches =
        devices.stream()
            .filter(device -> !device.retired() && DeviceNames.isSameName(device.name(), nameOrId))
            .toList();
    if (matches.isEmpty()) {
      matches =
          devices.stream()
              .filter(device ->
                  DeviceNames.isSameName(device.name(), nameOrId)
                      || hasIdPrefix(device.id(), nameOrId.strip()))
              .toList();
    }
    if (matches.isEmpty()) {
      throw new HometreeException(
          ErrorCode.NOT_FOUND,
          "no device has the name or ID \"%s\": see \"hometree device list\"".formatted(nameOrId));
    }
    if (matches.size() > 1) {
      throw new HometreeException(
          ErrorCode.INVALID_REQUEST,
          "\"%s\" matches several devices: give one of the IDs %s"
              .formatted(nameOrId, matches.stream().map(DeviceStatus::id).toList()));
    }
    return matches.getFirst();
  }

  private static boolean hasIdPrefix(DeviceId device, String prefix) {
    return prefix.length() >= MIN_ID_PREFIX_LENGTH
        && device.toString().regionMatches(true, 0, prefix, 0, prefix.length());
  }

  private DeviceStatus describeDevice(DeviceId device, String name) {
    boolean local = device.equals(replica.getDeviceId());
    PeerState link = transport.getPeerState(device);
    SyncStatus sync = engine.getStatus();
    SyncStatus.Peer peer = sync.peers().getOrDefault(device, UNKNOWN_PEER);
    List<Address> addresses =
        local ? transport.getAddresses() : membership.active().getOrDefault(device, List.of());
    return new DeviceStatus(
        device,
        name,
        local,
        local ? isRetired() : membership.retired().contains(device),
        link.connected(),
        local ? sync.isCloneSuspected() : link.cloned(),
        addresses.stream().map(Address::toString).toList(),
        link.sentBytes(),
        link.receivedBytes(),
        link.lastSeen(),
        peer.changesAhead(),
        peer.changesBehind(),
        peer.clockSkewMillis(),
        link.lastError(),
        link.route() == null
            ? null
            : link.route().describe(replica.getSnapshot().getHousehold()::getDeviceName),
        transport.getManualAddresses(device).stream().map(Address::toString).toList());
  }
}
