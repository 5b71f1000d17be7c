package hometree.transport.membership;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.model.DeviceId;
import hometree.transport.membership.Claim.Admission;
import hometree.transport.membership.Claim.ClientRevocation;
import hometree.transport.membership.Claim.Endorsement;
import hometree.transport.membership.Claim.KeyChange;
import hometree.transport.membership.Claim.Order;
import hometree.transport.membership.Claim.Retirement;
import hometree.transport.tls.DeviceKey;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides who is retired, from the verified statements that a device has received. Devices that
 * trust the same recovery key and have exchanged their statements agree, whatever the order of
 * arrival. Immutable. See {@code journal/recovery-key.md}.
 *
 * @param keys the recovery keys that this device has trusted, the current one last
 * @param localOrder what a person has ordered on this device without the key, and the orders that
 *     were in force here when a device that lacked them replaced the key
 * @param unsigned the devices that versions without statements have retired
 */
public record MembershipLog(
    List<DeviceId> keys, Order localOrder, Set<DeviceId> unsigned, Set<Statement> statements) {
  public static final MembershipLog EMPTY =
      new MembershipLog(List.of(), Order.EMPTY, Set.of(), Set.of());

  /** Four for each device that a household can enrol. An order frees those of a flooding member. */
  static final int MAX_STATEMENT_COUNT = 4000;

  /** Half of a handshake frame. */
  private static final int MAX_HANDSHAKE_BYTES = 32 << 10;

  /**
   * Reads what {@link #write} has written. A state directory of format 4 ends after the first list.
   */
  public static MembershipLog read(ByteReader reader) {
    Set<DeviceId> unsigned = Set.copyOf(reader.readList(ByteReader::readDeviceId));
    return reader.hasRemaining()
        ? new MembershipLog(
            reader.readList(ByteReader::readDeviceId),
            Order.read(reader),
            unsigned,
            Set.copyOf(reader.readList(Statement::read)))
        : EMPTY.addUnsigned(unsigned);
  }

  public ByteWriter write(ByteWriter writer) {
    writer
        .writeList(unsigned, ByteWriter::writeDeviceId)
        .writeList(keys, ByteWriter::writeDeviceId);
    return localOrder.write(writer).writeList(statements, Statement::write);
  }

  public @Nullable DeviceId findTrustedKey() {
    return keys.isEmpty() ? null : keys.getLast();
  }

  /** Trusts {@code key} unless one is trusted. Only a person on this device may cause that. */
  public MembershipLog trustFirstKey(DeviceId key) {
    return keys.isEmpty()
        ? new MembershipLog(List.of(key), localOrder, unsigned, statements)
        : this;
  }

  /** Returns this log without a trusted key. Only a person on this device may cause that. */
  public MembershipLog clearKeys() {
    return new MembershipLog(List.of(), localOrder, unsigned, statements);
  }

  public MembershipLog addLocalOrder(Order order) {
    return new MembershipLog(keys, localOrder.uniteWith(order), unsigned, statements);
  }

  public MembershipLog addUnsigned(Collection<DeviceId> devices) {
    return new MembershipLog(keys, localOrder, concatenate(unsigned, devices), statements);
  }

  /**
   * Adds those of {@code offered} that count and are validly signed, and drops the statements that
   * no longer count. Each sender offers all that it has, so one that counts only later comes again.
   */
  public MembershipLog addStatements(DeviceId household, Collection<Statement> offered) {
    List<Statement> pending =
        offered.stream()
            .filter(statement -> !statements.contains(statement))
            .sorted(Comparator.comparing(Statement::getId))
            .collect(Collectors.toCollection(ArrayList::new));
    Set<Statement> accepted = new HashSet<>(statements);
    List<DeviceId> newKeys = new ArrayList<>(keys);
    for (int index = keys.size() - 1; index >= 0 && index < newKeys.size(); index++) {
      DeviceId key = newKeys.get(index);
      pending.stream()
          .filter(statement -> statement.getSigner().equals(key))
          .filter(statement ->
              statement.getClaim() instanceof KeyChange(DeviceId next) && !newKeys.contains(next))
          .filter(statement -> statement.hasValidSignature(household))
          .findFirst()
          .ifPresent(change -> {
            newKeys.add(((KeyChange) change.getClaim()).key());
            accepted.add(change);
          });
    }
    MembershipLog log = new MembershipLog(List.copyOf(newKeys), localOrder, unsigned, accepted);
    accepted.addAll(takeValid(pending, log::isCurrentOrder, household));
    List<Statement> admitted;
    do {
      admitted = takeValid(pending, log.createSignerFilter(), household);
    } while (accepted.addAll(admitted));
    accepted.addAll(takeValid(pending, log.createEndorsementFilter(Set.of()), household));
    accepted.retainAll(log.selectRelevant());
    // Those that were held come first, so that a flood displaces nothing.
    Set<Statement> bounded =
        accepted.stream()
            .sorted(
                Comparator.comparing((Statement statement) -> !log.isSignedByKeyInForce(statement))
                    .thenComparing(statement -> !statements.contains(statement)))
            .limit(MAX_STATEMENT_COUNT)
            .collect(Collectors.toUnmodifiableSet());
    return new MembershipLog(log.keys, localOrder, unsigned, bounded);
  }

  /** Returns whether it holds more than admissions, which the records deliver soon enough. */
  public boolean hasRetirements() {
    return !unsigned.isEmpty()
        || statements.stream().anyMatch(statement -> !(statement.getClaim() instanceof Admission));
  }

  /** Returns the union of the orders in force. */
  public Order computeOrder() {
    return computeOrderWithout(Set.of());
  }

  /** Returns the union of the orders that rest on no other device's endorsement. */
  public Order computeFinalOrder() {
    return uniteOrders(localOrder, this::isCurrentOrder);
  }

  /** Returns the union of the orders in force that the trusted key has yet to repeat. */
  public Order computeUnrepeatedOrder() {
    return uniteOrders(Order.EMPTY, createEndorsementFilter(Set.of()));
  }

  /**
   * Keeps the orders of {@code earlier} in force if a new key has not repeated them, and endorses
   * them as {@code key} for the devices that never held them.
   */
  public MembershipLog retainOrdersOf(MembershipLog earlier, DeviceKey key, DeviceId household) {
    Order held = earlier.uniteOrders(Order.EMPTY, earlier::isCurrentOrder);
    if (uniteOrders(Order.EMPTY, this::isCurrentOrder).includesOrder(held)) {
      return this;
    }
    List<Statement> retained = new ArrayList<>();
    for (Statement order : earlier.statements.stream().filter(earlier::isCurrentOrder).toList()) {
      retained.add(order);
      retained.add(Statement.signClaim(key, household, new Endorsement(order.getId())));
    }
    return addLocalOrder(held).addStatements(household, retained);
  }

  /** Returns the retired devices, with those of {@code enrolled} that the order in force omits. */
  public Set<DeviceId> computeRetired(Collection<DeviceId> enrolled) {
    return computeRetired(computeOrder(), enrolled);
  }

  private Set<DeviceId> computeRetired(Order order, Collection<DeviceId> enrolled) {
    Predicate<DeviceId> isRecognised = createMemberFilter(order);
    Set<DeviceId> retired = new HashSet<>(order.expelled());
    unsigned.stream().filter(device -> !order.members().contains(device)).forEach(retired::add);
    enrolled.stream().filter(isRecognised.negate()).forEach(retired::add);
    streamRetirements(order).map(MembershipLog::getRetiredDevice).forEach(retired::add);
    return Set.copyOf(retired);
  }

  /** Returns the retirements that count under {@code order}. */
  private Stream<Statement> streamRetirements(Order order) {
    Predicate<DeviceId> isRecognised = createMemberFilter(order);
    return statements.stream()
        .filter(statement ->
            statement.getClaim() instanceof Retirement
                && isRecognised.test(statement.getSigner())
                && !order.reversed().contains(statement.getId()));
  }

  private static DeviceId getRetiredDevice(Statement retirement) {
    return ((Retirement) retirement.getClaim()).device();
  }

  /**
   * Returns the retirements of {@code device} that count here, for its refusal. The notice is empty
   * if only an order retires the device, or if they do not fit into a handshake.
   */
  public RetirementNotice collectRetirementsOf(DeviceId device) {
    Order order = computeOrder();
    RetirementNotice notice =
        new RetirementNotice(
            unsigned.contains(device) && !order.members().contains(device)
                ? Set.of(device)
                : Set.of(),
            Set.of(),
            streamRetirements(order)
                .filter(statement -> getRetiredDevice(statement).equals(device))
                .toList());
    return notice.encode().length <= MAX_HANDSHAKE_BYTES ? notice : RetirementNotice.EMPTY;
  }

  /**
   * Returns whether the trusted key has reversed all of {@code retirements}, which another device
   * has returned from {@link #collectRetirementsOf}. A signer outside {@code retired} may have
   * joined since the order, so its statement counts unless the order names it.
   */
  public boolean hasReversed(RetirementNotice retirements, Set<DeviceId> retired) {
    Order order = uniteOrders(Order.EMPTY, this::isCurrentOrder);
    Predicate<DeviceId> isRecognised = createMemberFilter(order);
    return !(retirements.unsigned().isEmpty() && retirements.statements().isEmpty())
        && order.members().containsAll(retirements.unsigned())
        && retirements.statements().stream()
            .allMatch(statement ->
                order.reversed().contains(statement.getId())
                    || (retired.contains(statement.getSigner())
                        && !isRecognised.test(statement.getSigner())));
  }

  public Set<String> collectRevokedClients() {
    return statements.stream()
        .map(Statement::getClaim)
        .filter(ClientRevocation.class::isInstance)
        .map(claim -> ((ClientRevocation) claim).clientId())
        .collect(Collectors.toUnmodifiableSet());
  }

  /** Returns a retirement of {@code device} that no order has reversed. */
  public Statement signRetirement(DeviceKey key, DeviceId household, DeviceId device) {
    Set<UUID> reversed = computeOrder().reversed();
    for (int attempt = 0; ; attempt++) {
      Statement statement = Statement.signClaim(key, household, new Retirement(device, attempt));
      if (!reversed.contains(statement.getId())) {
        return statement;
      }
    }
  }

  /**
   * Returns an order that includes the final ones.
   *
   * @param enrolled every device that the issuer knows of
   * @param reinstated the devices whose known retirements it reverses, whoever made them
   */
  public Order createOrder(
      Collection<DeviceId> enrolled, Set<DeviceId> expelled, Set<DeviceId> reinstated) {
    Predicate<DeviceId> isRecognised = createMemberFilter(computeOrderWithout(expelled));
    Set<DeviceId> members = new HashSet<>(enrolled);
    Set<UUID> reversed = new HashSet<>();
    for (Statement statement : statements) {
      if (statement.getClaim() instanceof Admission(DeviceId device)) {
        members.add(device);
      } else if (statement.getClaim() instanceof Retirement retirement
          && reinstated.contains(retirement.device())) {
        reversed.add(statement.getId());
      }
    }
    members.removeIf(device -> unsigned.contains(device) || !isRecognised.test(device));
    members.addAll(reinstated);
    return computeFinalOrder().uniteWith(new Order(members, expelled, reversed));
  }

  /** Returns the statements that fit into a handshake: the key's, then retirements, then others. */
  public List<Statement> selectForHandshake() {
    List<Statement> selected = new ArrayList<>();
    int byteCount = 0;
    for (Statement statement :
        statements.stream()
            .sorted(
                Comparator.comparing((Statement other) -> !other.needsRecoveryKey())
                    .thenComparing(other -> !(other.getClaim() instanceof Endorsement))
                    .thenComparing(other -> !(other.getClaim() instanceof Retirement)))
            .toList()) {
      byteCount += statement.encode().length;
      if (byteCount <= MAX_HANDSHAKE_BYTES) {
        selected.add(statement);
      }
    }
    return selected;
  }

  private boolean isCurrentOrder(Statement statement) {
    return statement.getClaim() instanceof Order && statement.getSigner().equals(findTrustedKey());
  }

  private boolean isSignedByKeyInForce(Statement statement) {
    return statement.getClaim() instanceof KeyChange || isCurrentOrder(statement);
  }

  private boolean isReplacedKeysOrder(Statement statement) {
    return statement.getClaim() instanceof Order
        && keys.contains(statement.getSigner())
        && !isCurrentOrder(statement);
  }

  private Order computeOrderWithout(Set<DeviceId> endorsers) {
    return uniteOrders(computeFinalOrder(), createEndorsementFilter(endorsers));
  }

  private Order uniteOrders(Order initial, Predicate<Statement> filter) {
    return statements.stream()
        .filter(filter)
        .map(statement -> (Order) statement.getClaim())
        .reduce(initial, Order::uniteWith);
  }

  /**
   * Accepts the orders of replaced keys that a device outside {@code ignoredSigners} endorses. It
   * must be active without such orders, so that a replaced key gives a thief nothing that lasts.
   */
  private Predicate<Statement> createEndorsementFilter(Set<DeviceId> ignoredSigners) {
    List<Statement> endorsements =
        statements.stream().filter(each -> each.getClaim() instanceof Endorsement).toList();
    if (endorsements.isEmpty()) {
      return _ -> false;
    }
    Set<DeviceId> retired =
        computeRetired(
            computeFinalOrder(), endorsements.stream().map(Statement::getSigner).toList());
    Set<Claim> valid =
        endorsements.stream()
            .filter(each ->
                !retired.contains(each.getSigner()) && !ignoredSigners.contains(each.getSigner()))
            .map(Statement::getClaim)
            .collect(Collectors.toSet());
    return order -> isReplacedKeysOrder(order) && valid.contains(new Endorsement(order.getId()));
  }

  /** Accepts the statements of devices whose signer may make them. */
  private Predicate<Statement> createSignerFilter() {
    Predicate<DeviceId> isRecognised = createMemberFilter(computeFinalOrder());
    return statement -> !statement.needsRecoveryKey() && isRecognised.test(statement.getSigner());
  }

  /** Accepts every device if there is no order, and else its members and their invitees. */
  private Predicate<DeviceId> createMemberFilter(Order order) {
    if (order.equals(Order.EMPTY)) {
      return _ -> true;
    }
    Set<DeviceId> recognised = new HashSet<>(order.members());
    for (boolean hasGrown = true; hasGrown; ) {
      hasGrown = false;
      for (Statement statement : statements) {
        if (statement.getClaim() instanceof Admission(DeviceId device)
            && recognised.contains(statement.getSigner())
            && !order.expelled().contains(device)) {
          hasGrown |= recognised.add(device);
        }
      }
    }
    return recognised::contains;
  }

  private Set<Statement> selectRelevant() {
    List<Statement> orders = statements.stream().filter(this::isCurrentOrder).toList();
    Order repeated = uniteOrders(Order.EMPTY, this::isCurrentOrder);
    Predicate<Statement> isUnrepeated =
        createEndorsementFilter(Set.of())
            .and(order -> !repeated.includesOrder((Order) order.getClaim()));
    return Stream.concat(
            orders.stream()
                .filter(order -> orders.stream().noneMatch(other -> supersedes(other, order))),
            statements.stream()
                .filter(
                    createSignerFilter()
                        .or(other -> other.getClaim() instanceof KeyChange)
                        .or(isUnrepeated)))
        .collect(Collectors.toSet());
  }

  private static boolean supersedes(Statement later, Statement earlier) {
    return !later.equals(earlier)
        && ((Order) later.getClaim()).includesOrder((Order) earlier.getClaim());
  }

  /**
   * Removes from {@code pending} what {@code filter} accepts, and returns what is validly signed.
   */
  private static List<Statement> takeValid(
      List<Statement> pending, Predicate<Statement> filter, DeviceId household) {
    List<Statement> taken = pending.stream().filter(filter).toList();
    pending.removeIf(filter);
    return taken.stream().filter(statement -> statement.hasValidSignature(household)).toList();
  }

  private static <T> Set<T> concatenate(Collection<T> first, Collection<T> second) {
    return Stream.concat(first.stream(), second.stream()).collect(Collectors.toUnmodifiableSet());
  }
}
