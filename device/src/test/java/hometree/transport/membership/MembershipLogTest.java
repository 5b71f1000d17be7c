package hometree.transport.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.codec.MalformedDataException;
import hometree.model.DeviceId;
import hometree.transport.membership.Claim.Admission;
import hometree.transport.membership.Claim.KeyChange;
import hometree.transport.membership.Claim.Order;
import hometree.transport.membership.Claim.Retirement;
import hometree.transport.tls.DeviceKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Seeded thefts, with the exchanges that the transport permits, in random order. */
class MembershipLogTest {
  private static final int SEED_COUNT = Integer.getInteger("seeds", 150);
  private static final List<DeviceKey> DEVICE_KEYS =
      Stream.generate(DeviceKey::generate).limit(12).toList();
  private static final DeviceKey RECOVERY_KEY = DeviceKey.generate();
  private static final DeviceKey OTHER_KEY = DeviceKey.generate();
  private static final DeviceId HOUSEHOLD = new DeviceId(1, 1);
  private static final MembershipLog TRUSTING =
      MembershipLog.EMPTY.trustFirstKey(RECOVERY_KEY.getDeviceId());

  private static final class Device {
    final DeviceKey key;
    final DeviceId id;
    final Set<DeviceId> enrolled = new HashSet<>();
    MembershipLog log = TRUSTING;
    boolean isHostile;

    Device(DeviceKey key) {
      this.key = key;
      id = key.getDeviceId();
    }

    Set<DeviceId> computeRetired() {
      return log.computeRetired(enrolled);
    }

    /** An unknown device stands for one that presents its admission chain. */
    boolean acceptsDevice(Device other) {
      return isHostile || !computeRetired().contains(other.id);
    }

    void addStatement(DeviceKey signer, Claim claim) {
      log = log.addStatements(HOUSEHOLD, List.of(Statement.signClaim(signer, HOUSEHOLD, claim)));
    }

    /** A thief runs a modified program, which holds whatever it signs. */
    void forgeStatement(DeviceKey signer, Claim claim) {
      Set<Statement> statements = new HashSet<>(log.statements());
      statements.add(Statement.signClaim(signer, HOUSEHOLD, claim));
      log = new MembershipLog(log.keys(), log.localOrder(), log.unsigned(), statements);
    }

    void receiveFrom(Device other) {
      enrolled.addAll(other.enrolled);
      if (!isHostile) {
        log =
            log.addUnsigned(other.log.unsigned()).addStatements(HOUSEHOLD, other.log.statements());
      }
    }
  }

  private static final class Theft {
    final Random random;
    final List<Device> devices = new ArrayList<>();
    final List<Device> honest;
    final Device sold;

    Theft(int seed) {
      random = new Random(seed);
      DEVICE_KEYS.stream().limit(7).map(Device::new).forEach(devices::add);
      devices.forEach(device -> devices.forEach(other -> device.enrolled.add(other.id)));
      devices.getFirst().isHostile = true;
      sold = devices.get(1);
      honest = List.copyOf(devices.subList(2, devices.size()));
    }

    <T> T selectItem(List<T> items) {
      return items.get(random.nextInt(items.size()));
    }

    void connectDevices(Device dialer, Device acceptor) {
      if (dialer.equals(sold) || acceptor.equals(sold) || !dialer.acceptsDevice(acceptor)) {
        return;
      }
      if (!acceptor.isHostile) {
        acceptor.log =
            acceptor.log.addStatements(
                HOUSEHOLD,
                dialer.log.statements().stream().filter(Statement::needsRecoveryKey).toList());
      }
      if (acceptor.acceptsDevice(dialer)) {
        acceptor.receiveFrom(dialer);
        dialer.receiveFrom(acceptor);
      }
    }

    void runAttack() {
      Device thief = selectItem(devices.stream().filter(device -> device.isHostile).toList());
      DeviceId victim = selectItem(honest).id;
      switch (random.nextInt(6)) {
        case 0 -> thief.log = thief.log.addUnsigned(List.of(victim));
        case 1 -> thief.forgeStatement(OTHER_KEY, new KeyChange(OTHER_KEY.getDeviceId()));
        case 2 ->
            thief.forgeStatement(OTHER_KEY, new Order(Set.of(thief.id), Set.of(victim), Set.of()));
        case 3 -> inviteAccomplice(thief);
        default -> thief.forgeStatement(thief.key, new Retirement(victim, random.nextInt(3)));
      }
    }

    void inviteAccomplice(Device thief) {
      if (devices.size() < DEVICE_KEYS.size()) {
        Device accomplice = new Device(DEVICE_KEYS.get(devices.size()));
        accomplice.isHostile = true;
        thief.forgeStatement(thief.key, new Admission(accomplice.id));
        thief.enrolled.add(accomplice.id);
        accomplice.enrolled.addAll(thief.enrolled);
        accomplice.log = thief.log;
        devices.add(accomplice);
      }
    }

    /** The person names each stranger that {@code issuer} lists, and the unsigned victims. */
    void issueOrder(Device issuer) {
      Set<DeviceId> strangers =
          devices.stream()
              .filter(device -> device.isHostile && issuer.enrolled.contains(device.id))
              .map(device -> device.id)
              .collect(Collectors.toSet());
      issuer.addStatement(
          RECOVERY_KEY, issuer.log.createOrder(issuer.enrolled, strangers, issuer.log.unsigned()));
    }

    void runSteps(int stepCount) {
      for (int step = 0; step < stepCount; step++) {
        if (random.nextInt(3) == 0) {
          runAttack();
        } else {
          connectDevices(selectItem(devices), selectItem(devices));
        }
      }
    }

    void connectAll() {
      for (int round = 0; round < 3; round++) {
        List<Device> shuffled = new ArrayList<>(devices);
        Collections.shuffle(shuffled, random);
        shuffled.forEach(dialer -> shuffled.forEach(acceptor -> connectDevices(dialer, acceptor)));
      }
    }
  }

  @Test
  void honestDevicesConvergeOnTheOrderWhateverTheThiefDoes() {
    long splitCount = IntStream.range(0, SEED_COUNT).filter(MembershipLogTest::runTheft).count();
    assertThat(splitCount).as("thefts that retired an honest device").isGreaterThan(SEED_COUNT / 2);
  }

  /** Returns whether the thief had retired an honest device before the order. */
  private static boolean runTheft(int seed) {
    Theft theft = new Theft(seed);
    theft.runSteps(30);
    Device seller = theft.selectItem(theft.honest);
    seller.addStatement(seller.key, new Retirement(theft.sold.id, 0));
    theft.runSteps(10);
    Set<DeviceId> honestIds =
        theft.honest.stream().map(device -> device.id).collect(Collectors.toSet());
    boolean wasSplit =
        theft.honest.stream()
            .anyMatch(device -> !Collections.disjoint(device.computeRetired(), honestIds));
    for (int orderCount = 1 + theft.random.nextInt(2); orderCount > 0; orderCount--) {
      theft.issueOrder(theft.selectItem(theft.honest));
      theft.runSteps(theft.random.nextInt(30));
    }
    theft.connectAll();

    Device first = theft.honest.getFirst();
    for (Device device : theft.honest) {
      Set<DeviceId> active = new HashSet<>(device.enrolled);
      active.removeAll(device.computeRetired());
      assertThat(active).as("seed %d", seed).isEqualTo(honestIds);
      assertThat(device.log).as("seed %d", seed).isEqualTo(first.log);
    }
    assertThat(first.log.keys()).containsExactly(RECOVERY_KEY.getDeviceId());
    return wasSplit;
  }

  @Test
  void resultIsIndependentOfTheOrderOfArrival() {
    List<DeviceId> ids = DEVICE_KEYS.stream().map(DeviceKey::getDeviceId).toList();
    for (int seed = 0; seed < SEED_COUNT / 3; seed++) {
      Random random = new Random(seed);
      List<Statement> statements = createStatements(random, ids);
      Set<Set<DeviceId>> results = new HashSet<>();
      for (int run = 0; run < 3; run++) {
        Collections.shuffle(statements, random);
        MembershipLog log = TRUSTING;
        for (int count = 1; count <= statements.size(); count++) {
          log = log.addStatements(HOUSEHOLD, statements.subList(0, count));
        }
        results.add(log.computeRetired(ids));
        assertThat(MembershipLog.read(new ByteReader(log.write(new ByteWriter()).toByteArray())))
            .isEqualTo(log);
      }
      assertThat(results).as("seed %d", seed).hasSize(1);
    }
  }

  private static List<Statement> createStatements(Random random, List<DeviceId> ids) {
    List<Statement> statements = new ArrayList<>();
    for (int index = 0; index < 16; index++) {
      DeviceKey signer = DEVICE_KEYS.get(random.nextInt(ids.size()));
      DeviceId device = ids.get(random.nextInt(ids.size()));
      statements.add(
          switch (random.nextInt(8)) {
            case 0 -> sign(RECOVERY_KEY, new KeyChange(OTHER_KEY.getDeviceId()));
            case 1, 2 ->
                sign(
                    random.nextBoolean() ? RECOVERY_KEY : OTHER_KEY,
                    new Order(
                        Set.copyOf(ids.subList(0, random.nextInt(8))),
                        Set.of(device),
                        statements.stream()
                            .limit(1)
                            .map(Statement::getId)
                            .collect(Collectors.toSet())));
            case 3, 4, 5 -> sign(signer, new Admission(device));
            default -> sign(signer, new Retirement(device, 0));
          });
    }
    return statements;
  }

  @Test
  void replacedKeyCanNeitherOrderNorNameAnotherSuccessor() {
    DeviceId device = DEVICE_KEYS.getFirst().getDeviceId();
    MembershipLog log =
        TRUSTING
            .addStatements(
                HOUSEHOLD, List.of(sign(RECOVERY_KEY, new KeyChange(OTHER_KEY.getDeviceId()))))
            .addStatements(
                HOUSEHOLD,
                List.of(
                    sign(RECOVERY_KEY, new KeyChange(device)),
                    sign(RECOVERY_KEY, new Order(Set.of(), Set.of(device), Set.of()))));

    assertThat(log.findTrustedKey()).isEqualTo(OTHER_KEY.getDeviceId());
    assertThat(log.computeRetired(List.of(device))).isEmpty();
  }

  @Test
  void orderOfAReplacedKeyCountsOnlyWhileItsEndorserIsActive() {
    DeviceKey ownerKey = DEVICE_KEYS.getFirst();
    DeviceKey thiefKey = DEVICE_KEYS.getLast();
    DeviceId owner = ownerKey.getDeviceId();
    DeviceId thief = thiefKey.getDeviceId();
    List<DeviceId> enrolled = List.of(owner, thief);
    MembershipLog replaced =
        TRUSTING.addStatements(
            HOUSEHOLD, List.of(sign(RECOVERY_KEY, new KeyChange(OTHER_KEY.getDeviceId()))));
    Statement retirement = replaced.signRetirement(ownerKey, HOUSEHOLD, thief);
    Statement forged =
        sign(RECOVERY_KEY, new Order(Set.of(thief), Set.of(owner), Set.of(retirement.getId())));
    MembershipLog attacked =
        replaced
            .addStatements(
                HOUSEHOLD, List.of(forged, sign(thiefKey, new Claim.Endorsement(forged.getId()))))
            .retainOrdersOf(replaced, ownerKey, HOUSEHOLD);
    assertThat(attacked.computeRetired(enrolled)).containsExactly(owner);

    Statement order = sign(OTHER_KEY, attacked.createOrder(enrolled, Set.of(thief), Set.of()));
    for (Statement response : List.of(retirement, order)) {
      assertThat(attacked.addStatements(HOUSEHOLD, List.of(response)).computeRetired(enrolled))
          .containsExactly(thief);
    }
  }

  @Test
  void refusalCountsUnlessTheKeyHasReversedAllOfItsGrounds() {
    DeviceId owner = DEVICE_KEYS.getFirst().getDeviceId();
    DeviceKey thief = DEVICE_KEYS.get(1);
    DeviceKey member = DEVICE_KEYS.get(2);
    Statement theft = sign(thief, new Retirement(owner, 0));
    Statement mistake = sign(member, new Retirement(owner, 0));
    Set<DeviceId> retired = Set.of(thief.getDeviceId());
    Order order = new Order(Set.of(owner, member.getDeviceId()), retired, Set.of(mistake.getId()));
    MembershipLog ordered = TRUSTING.addStatements(HOUSEHOLD, List.of(sign(RECOVERY_KEY, order)));
    MembershipLog refuser =
        MembershipLog.EMPTY
            .addUnsigned(List.of(owner))
            .addStatements(HOUSEHOLD, List.of(theft, mistake));
    RetirementNotice grounds = refuser.collectRetirementsOf(owner);

    assertThat(grounds.statements()).containsExactlyInAnyOrder(theft, mistake);
    assertThat(ordered.hasReversed(grounds, retired)).isTrue();
    assertThat(TRUSTING.hasReversed(grounds, retired)).isFalse();
    assertThat(TRUSTING.addLocalOrder(order).hasReversed(grounds, retired)).isFalse();
    assertThat(ordered.hasReversed(RetirementNotice.EMPTY, retired)).isFalse();
    DeviceKey laterMember = DEVICE_KEYS.get(3);
    for (DeviceKey signer : List.of(member, laterMember)) {
      MembershipLog later =
          refuser.addStatements(HOUSEHOLD, List.of(sign(signer, new Retirement(owner, 1))));
      assertThat(ordered.hasReversed(later.collectRetirementsOf(owner), retired)).isFalse();
    }
  }

  @Test
  void damagedOrForeignStatementIsRefused() {
    Order order = new Order(Set.of(new DeviceId(2, 2)), Set.of(new DeviceId(3, 3)), Set.of());
    List<Statement> offered =
        new ArrayList<>(List.of(Statement.signClaim(RECOVERY_KEY, new DeviceId(9, 9), order)));
    Random random = new Random(1);
    for (int index = 0; index < 300; index++) {
      byte[] bytes = sign(RECOVERY_KEY, order).encode();
      bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(8));
      try {
        offered.add(Statement.read(new ByteReader(bytes)));
      } catch (MalformedDataException expected) {
        // The only exception that a peer's bytes may cause.
      }
    }

    assertThat(offered).hasSizeGreaterThan(200);
    assertThat(TRUSTING.addStatements(HOUSEHOLD, offered)).isEqualTo(TRUSTING);
  }

  @Test
  void keyFileSurvivesEditorsAndDetectsTypingErrors() {
    String text = RecoveryKeyFile.formatKey(RECOVERY_KEY);
    assertThat(RecoveryKeyFile.parseKey("\ufeff" + text.replace("\n", " \r\n")).getDeviceId())
        .isEqualTo(RECOVERY_KEY.getDeviceId());
    Random random = new Random(1);
    for (int index = 0; index < 200; index++) {
      int offset = text.length() - 20 - random.nextInt(300);
      char typed = text.charAt(offset) == 'A' ? 'B' : 'A';
      String damaged = text.substring(0, offset) + typed + text.substring(offset + 1);
      assertThatThrownBy(() -> RecoveryKeyFile.parseKey(damaged))
          .hasMessageContaining("not a complete recovery key");
    }
  }

  private static Statement sign(DeviceKey key, Claim claim) {
    return Statement.signClaim(key, HOUSEHOLD, claim);
  }
}
