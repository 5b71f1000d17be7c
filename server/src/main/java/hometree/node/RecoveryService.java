package hometree.node;

import hometree.index.ReplicaSnapshot;
import hometree.model.DeviceId;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.replica.Replica;
import hometree.transport.membership.Claim;
import hometree.transport.membership.Claim.KeyChange;
import hometree.transport.membership.Claim.Order;
import hometree.transport.membership.MembershipLog;
import hometree.transport.membership.RecoveryKeyFile;
import hometree.transport.membership.Statement;
import hometree.transport.tls.DeviceKey;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Installs the household's recovery key, and issues the orders that expel a stolen device. A key is
 * passed as the text of its file, and is never stored. Works on a retired or recovering device too.
 * Thread-safe.
 */
public final class RecoveryService {
  /** The devices that an order has made active again, and all that are active now. */
  public record Outcome(List<DeviceStatus> reinstated, List<DeviceStatus> active) {}

  /** A key that the device named {@code announcer} has created, and this one does not trust. */
  public record Announcement(DeviceId fingerprint, String announcer, boolean isAnnouncerRetired) {}

  private final Replica replica;
  private final DeviceRegistry devices;
  private final DeviceKey deviceKey;

  RecoveryService(Replica replica, DeviceRegistry devices, DeviceKey deviceKey) {
    this.replica = replica;
    this.devices = devices;
    this.deviceKey = deviceKey;
  }

  /** Returns the text of a new key. Nothing trusts it before {@link #installKey}. */
  public static String generateKey() {
    return RecoveryKeyFile.formatKey(DeviceKey.generate());
  }

  public @Nullable DeviceId findTrustedKey() {
    return devices.getIdentity().log().findTrustedKey();
  }

  /**
   * Returns the first keys that this device has never trusted, and that its own has not replaced.
   */
  public List<Announcement> listAnnouncements() {
    ReplicaSnapshot snapshot = replica.getSnapshot();
    Identity identity = devices.getIdentity();
    List<Announcement> announcements = new ArrayList<>();
    List<Statement> statements = MembershipRecords.readStatements(snapshot);
    List<DeviceId> knownKeys = new ArrayList<>(identity.log().keys());
    for (int index = 0; index < knownKeys.size(); index++) {
      KeyChange change = new KeyChange(knownKeys.get(index));
      statements.stream()
          .filter(statement -> statement.getClaim().equals(change))
          .map(Statement::getSigner)
          .filter(signer -> !knownKeys.contains(signer))
          .forEachOrdered(knownKeys::add);
    }
    for (Statement statement : statements) {
      DeviceId author = MembershipRecords.findAuthor(snapshot, statement);
      if (statement.getClaim().equals(new KeyChange(statement.getSigner()))
          && author != null
          && !knownKeys.contains(statement.getSigner())) {
        String name = snapshot.getHousehold().getDeviceName(author);
        boolean isRetired = devices.getMembership().retired().contains(author);
        announcements.add(new Announcement(statement.getSigner(), name, isRetired));
      }
    }
    return announcements.stream().distinct().toList();
  }

  /**
   * Trusts {@code keyText} and announces it. {@code oldKeyText} is required if a key is trusted.
   */
  public synchronized DeviceId installKey(String keyText, @Nullable String oldKeyText) {
    DeviceKey key = RecoveryKeyFile.parseKey(keyText);
    List<Statement> statements = signReplacement(key.getDeviceId(), oldKeyText);
    Order order = devices.getIdentity().log().computeFinalOrder();
    if (!order.members().isEmpty()) {
      statements.add(signClaim(key, order));
    }
    boolean isFirst = findTrustedKey() == null;
    if (isFirst) {
      // The announcement comes first, so that a refusal installs no key.
      Statement announcement = signClaim(key, new KeyChange(key.getDeviceId()));
      replica.write(transaction -> {
        MembershipRecords.putStatement(transaction, announcement);
        return true;
      });
    }
    updateLog(key.getDeviceId(), statements);
    return key.getDeviceId();
  }

  /**
   * Trusts the key {@code fingerprint}, or if that is null the only announced one.
   *
   * @param oldKeyText required if another key is trusted and has signed a statement
   */
  public synchronized DeviceId confirmKey(
      @Nullable DeviceId fingerprint, @Nullable String oldKeyText) {
    DeviceId key = fingerprint != null ? fingerprint : getOnlyCandidate();
    if (devices.getIdentity().log().keys().contains(key)) {
      return key;
    }
    if (fingerprint != null && oldKeyText == null && hasOnlyTypedKey()) {
      devices.updateLog(log -> log.clearKeys().trustFirstKey(key));
    } else {
      updateLog(key, signReplacement(key, oldKeyText));
    }
    return key;
  }

  /** A fingerprint that has signed nothing may be mistyped, and then no file can replace it. */
  private boolean hasOnlyTypedKey() {
    MembershipLog log = devices.getIdentity().log();
    return log.keys().size() == 1
        && Stream.concat(
                log.statements().stream(),
                MembershipRecords.readStatements(replica.getSnapshot()).stream())
            .noneMatch(statement -> log.keys().contains(statement.getSigner()));
  }

  /**
   * Retires the devices {@code names} for good, and reverses the retirements that they made.
   *
   * @param keyText null to act on this device only
   */
  public synchronized Outcome expelDevices(List<String> names, @Nullable String keyText) {
    Set<DeviceId> expelled =
        names.stream().map(devices::findOtherDevice).collect(Collectors.toSet());
    Set<DeviceId> reinstated =
        new HashSet<>(Retirements.listUnsignedBy(replica.getSnapshot(), expelled));
    return issueOrder(expelled, reinstated, keyText);
  }

  /**
   * Reverses the known retirements of the device {@code name}.
   *
   * @param keyText null to act on this device only
   */
  public synchronized Outcome reinstateDevice(String name, @Nullable String keyText) {
    DeviceStatus device = devices.findDevice(name);
    if (devices.getIdentity().log().computeOrder().expelled().contains(device.id())) {
      throw new HometreeException(
          ErrorCode.INVALID_REQUEST,
          "device \"%s\" was expelled for good: move its state directory away and join again"
              .formatted(device.name()));
    }
    // An order names the statements that it reverses, and none is sent to the device it retires.
    if (keyText != null
        && device.retired()
        && !devices.getMembership().retired().contains(device.id())) {
      throw new HometreeException(
          ErrorCode.INVALID_REQUEST,
          "device \"%s\" has not received its own retirement and cannot reverse it: run this command on another device"
              .formatted(device.name()));
    }
    return issueOrder(Set.of(), Set.of(device.id()), keyText);
  }

  List<String> findWarnings() {
    boolean isFirst = findTrustedKey() == null;
    List<String> warnings =
        listAnnouncements().stream()
            .filter(announcement -> !announcement.isAnnouncerRetired())
            .map(announcement ->
                "device \"%s\" has created the recovery key %s: if it is yours, run \"hometree recovery-key confirm%s\" here; if not, retire that device"
                    .formatted(
                        announcement.announcer(),
                        announcement.fingerprint(),
                        isFirst ? "" : " --replace OLD_FILE"))
            .collect(Collectors.toCollection(ArrayList::new));
    for (DeviceId device : devices.getIdentity().log().computeUnrepeatedOrder().expelled()) {
      warnings.add(
          "the recovery key was replaced on a device that had not received the expulsion of \"%s\": on the device that made it, repeat \"hometree device retire %s --recovery-key FILE\" with the new key"
              .formatted(replica.getSnapshot().getHousehold().getDeviceName(device), device));
    }
    return warnings;
  }

  private Outcome issueOrder(
      Set<DeviceId> expelled, Set<DeviceId> reinstated, @Nullable String keyText) {
    DeviceKey key = keyText == null ? null : parseTrustedKey(keyText);
    List<DeviceStatus> before = devices.listDevices();
    Identity identity = devices.getIdentity();
    Order order =
        identity
            .log()
            .createOrder(before.stream().map(DeviceStatus::id).toList(), expelled, reinstated);
    // A device that does not trust the key still honours an ordinary retirement.
    List<Statement> statements =
        expelled.stream()
            .map(device -> identity.log().signRetirement(deviceKey, identity.household(), device))
            .collect(Collectors.toCollection(ArrayList::new));
    if (key == null) {
      devices.updateLog(
          log -> log.addLocalOrder(order).addStatements(identity.household(), statements));
    } else {
      statements.add(signClaim(key, order));
      updateLog(key.getDeviceId(), statements);
    }
    Set<DeviceId> retiredBefore =
        before.stream()
            .filter(DeviceStatus::retired)
            .map(DeviceStatus::id)
            .collect(Collectors.toSet());
    List<DeviceStatus> active =
        devices.listDevices().stream().filter(device -> !device.retired()).toList();
    return new Outcome(
        active.stream().filter(device -> retiredBefore.contains(device.id())).toList(), active);
  }

  private void updateLog(DeviceId firstKey, List<Statement> statements) {
    DeviceId household = devices.getIdentity().household();
    devices.updateLog(log -> log.trustFirstKey(firstKey).addStatements(household, statements));
  }

  private List<Statement> signReplacement(DeviceId newKey, @Nullable String oldKeyText) {
    MembershipLog log = devices.getIdentity().log();
    List<Statement> statements = new ArrayList<>();
    if (log.findTrustedKey() != null) {
      if (oldKeyText == null || log.keys().contains(newKey)) {
        throw new HometreeException(
            ErrorCode.ALREADY_EXISTS,
            "this device trusts the recovery key %s: replacing it needs a new key, and --replace with the file of that one"
                .formatted(log.findTrustedKey()));
      }
      statements.add(signClaim(parseTrustedKey(oldKeyText), new KeyChange(newKey)));
    }
    return statements;
  }

  /** A person who presents a key to a device that trusts none confirms it there. */
  private DeviceKey parseTrustedKey(String keyText) {
    DeviceKey key = RecoveryKeyFile.parseKey(keyText);
    DeviceId trusted = findTrustedKey();
    if (trusted != null && !trusted.equals(key.getDeviceId())) {
      throw new HometreeException(
          ErrorCode.FORBIDDEN,
          "the file holds the recovery key %s, but this device trusts %s: give the file of that key"
              .formatted(key.getDeviceId(), trusted));
    }
    return key;
  }

  private DeviceId getOnlyCandidate() {
    List<Announcement> announcements = listAnnouncements();
    DeviceId trusted = findTrustedKey();
    if (announcements.size() == 1) {
      return announcements.getFirst().fingerprint();
    }
    if (announcements.isEmpty() && trusted != null) {
      return trusted;
    }
    throw new HometreeException(
        announcements.isEmpty() ? ErrorCode.NOT_FOUND : ErrorCode.INVALID_REQUEST,
        "%d recovery keys have been announced to this device: give the fingerprint from the first line of the key's file"
            .formatted(announcements.size()));
  }

  private Statement signClaim(DeviceKey key, Claim claim) {
    return Statement.signClaim(key, devices.getIdentity().household(), claim);
  }
}
