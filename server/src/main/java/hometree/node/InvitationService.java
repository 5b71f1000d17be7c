package hometree.node;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.index.Household;
import hometree.model.DeviceId;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Member;
import hometree.model.Sha256;
import hometree.node.Identity.KnownMember;
import hometree.replica.Replica;
import hometree.store.KeyValueStore.Mutation;
import hometree.store.LocalKey;
import hometree.transport.Transport;
import hometree.transport.membership.AdmissionChain;
import hometree.transport.membership.Claim;
import hometree.transport.membership.MembershipLog;
import hometree.transport.membership.Statement;
import hometree.transport.tls.DeviceKey;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Issues invitations and admits the devices that present them. Thread-safe. */
final class InvitationService {
  static final Duration MAX_LIFETIME = Duration.ofDays(7);
  static final int MAX_MEMBER_COUNT = 100;

  /** Includes retired devices, which stay on every heap and in the response to a join. */
  static final int MAX_ENROLMENT_COUNT = 1000;

  /** How long an expired invitation is kept, so that its refusal can name the cause. */
  private static final Duration RETENTION = Duration.ofDays(1);

  private static final String REMEDY = ": run \"hometree invite\" for a new one";

  /** By how much the clock may precede an invitation's creation, as after a small correction. */
  private static final Duration CLOCK_TOLERANCE = Duration.ofMinutes(1);

  /**
   * The stored state of one invitation, under a digest of its secret. It is valid from {@code
   * start} until just before {@code expiry}.
   */
  private record Grant(Instant start, Instant expiry, @Nullable DeviceId usedBy) {
    /** Version 0.2.0 stored no {@code start}. */
    static Grant decode(byte[] bytes) {
      ByteReader reader = new ByteReader(bytes);
      Instant expiry = Instant.ofEpochMilli(reader.readLong());
      DeviceId usedBy = bytes.length > 2 * Long.BYTES ? reader.readDeviceId() : null;
      Instant start =
          reader.hasRemaining()
              ? Instant.ofEpochMilli(reader.readLong())
              : expiry.minus(MAX_LIFETIME);
      return new Grant(start, expiry, usedBy);
    }

    byte[] encode() {
      ByteWriter writer = new ByteWriter().writeLong(expiry.toEpochMilli());
      return (usedBy == null ? writer : writer.writeDeviceId(usedBy))
          .writeLong(start.toEpochMilli())
          .toByteArray();
    }
  }

  private final Replica replica;
  private final Supplier<Identity> getIdentity;
  private final DeviceKey deviceKey;
  private final Transport transport;
  private final SessionGate gate;
  private final InstantSource clock;

  /**
   * By key in hexadecimal: the monotonic time at which each invitation that has not been closed
   * expires.
   */
  private final Map<String, Long> deadlineMillis = new HashMap<>();

  /** The hexadecimal keys of the invitations of earlier runs, whose use a rollback can undo. */
  private final Set<String> loadedKeys;

  private final boolean wasRollbackSuspectedAtStart;

  InvitationService(
      Replica replica,
      Supplier<Identity> getIdentity,
      DeviceKey deviceKey,
      Transport transport,
      SessionGate gate,
      InstantSource clock) {
    this.replica = replica;
    this.getIdentity = getIdentity;
    this.deviceKey = deviceKey;
    this.transport = transport;
    this.gate = gate;
    this.clock = clock;
    replica
        .getStore()
        .scan(
            startKey().toByteArray(),
            (key, value) -> {
              startDeadline(key, Grant.decode(value));
              return true;
            });
    loadedKeys = Set.copyOf(deadlineMillis.keySet());
    wasRollbackSuspectedAtStart = replica.getRollbackStatus().isSuspected();
  }

  synchronized String createInvitation(Duration lifetime) {
    if (!lifetime.isPositive() || lifetime.compareTo(MAX_LIFETIME) > 0) {
      throw new HometreeException(
          ErrorCode.INVALID_REQUEST,
          "an invitation's lifetime must be positive and at most %d days"
              .formatted(MAX_LIFETIME.toDays()));
    }
    UUID secret = UUID.randomUUID();
    Instant now = clock.instant();
    List<Mutation> mutations = new ArrayList<>();
    Grant grant = new Grant(now.minus(CLOCK_TOLERANCE), now.plus(lifetime), null);
    mutations.add(new Mutation(createKey(secret), grant.encode()));
    replica
        .getStore()
        .scan(
            startKey().toByteArray(),
            (key, value) -> {
              if (Grant.decode(value).expiry().plus(RETENTION).isBefore(now)) {
                mutations.add(new Mutation(key, null));
              }
              return true;
            });
    replica.getStore().write(mutations, true);
    startDeadline(createKey(secret), grant);
    return transport.createInvitation(secret).encode();
  }

  /**
   * Makes each expiry final, so that no later change of the clock reverts it. Call it periodically.
   */
  synchronized void closeExpiredInvitations() {
    for (String hexKey : List.copyOf(deadlineMillis.keySet())) {
      byte[] key = HexFormat.of().parseHex(hexKey);
      byte[] value = replica.getStore().get(key);
      if (value != null) {
        Grant grant = Grant.decode(value);
        if (!isExpired(key, grant)) {
          continue;
        }
        replica
            .getStore()
            .putDurably(key, new Grant(grant.expiry(), grant.expiry(), grant.usedBy()).encode());
      }
      deadlineMillis.remove(hexKey);
    }
  }

  private void startDeadline(byte[] key, Grant grant) {
    if (grant.start().isBefore(grant.expiry())) {
      long remainingMillis = grant.expiry().toEpochMilli() - clock.millis();
      deadlineMillis.put(
          HexFormat.of().formatHex(key),
          replica.environment.getMonotonicMillis() + remainingMillis);
    }
  }

  /** Such an invitation may have been used since the backup, which no peer can tell. */
  private boolean isFromBackup(byte[] key) {
    return (wasRollbackSuspectedAtStart || replica.getRollbackStatus().isProven())
        && loadedKeys.contains(HexFormat.of().formatHex(key));
  }

  /** Tests both clocks: the monotonic one stops during sleep, and the other can be set back. */
  private boolean isExpired(byte[] key, Grant grant) {
    Instant now = clock.instant();
    return isFromBackup(key)
        || now.isBefore(grant.start())
        || !now.isBefore(grant.expiry())
        || replica.environment.getMonotonicMillis()
            >= deadlineMillis.getOrDefault(HexFormat.of().formatHex(key), Long.MIN_VALUE);
  }

  /**
   * Enrols the holder of {@code publicKey} and uses up its invitation, in one durable write. The
   * same device may repeat its request, because the response can be lost.
   */
  synchronized JoinMessages.Response admitDevice(byte[] publicKey, JoinMessages.Request request) {
    byte[] key = createKey(request.secret());
    readUsableGrant(key, DeviceId.fromPublicKey(publicKey));
    Member member = Enroller.createMember(publicKey, DeviceNames.normalizeName(request.name()));
    requireReadyInviter();
    // A peer may have revealed a rollback during that wait.
    Grant grant = readUsableGrant(key, member.id());
    Household household = replica.getSnapshot().getHousehold();
    if (household.getActiveMembers().size() >= MAX_MEMBER_COUNT
        && !household.isActive(member.id())) {
      throw new HometreeException(
          ErrorCode.LIMIT_EXCEEDED,
          "the household has %d devices, which is the limit: retire one first"
              .formatted(MAX_MEMBER_COUNT));
    }
    if (household.members().size() >= MAX_ENROLMENT_COUNT && !household.isActive(member.id())) {
      throw new HometreeException(
          ErrorCode.LIMIT_EXCEEDED,
          "the household has had %d devices, retired ones included, which is the limit"
              .formatted(MAX_ENROLMENT_COUNT));
    }
    DeviceNames.requireNoPortableVolume(household, member.name());
    List<Member> renamed = renameMembersWithSameName(household, member);
    Statement admission =
        Statement.signClaim(
            deviceKey, getIdentity.get().household(), new Claim.Admission(member.id()));
    replica.write(transaction -> {
      MembershipRecords.putStatement(transaction, admission);
      renamed.forEach(existing -> Enroller.putMember(transaction, existing));
      Enroller.putMember(transaction, member);
      transaction.putLocal(
          new Mutation(key, new Grant(grant.start(), grant.expiry(), member.id()).encode()));
      return true;
    });
    List<String> notices =
        renamed.stream()
            .map(existing ->
                ("the earlier device \"%s\" is now called \"%2$s\""
                        + (household.isActive(existing.id())
                            ? "; if it will not return, run \"hometree device retire %2$s\""
                            : ""))
                    .formatted(member.name(), existing.name()))
            .toList();
    return new JoinMessages.Response(createIdentity(member), notices);
  }

  private Grant readUsableGrant(byte[] key, DeviceId device) {
    byte[] value = replica.getStore().get(key);
    if (value == null) {
      throw createRefusal("the inviting device does not know this invitation" + REMEDY);
    }
    Grant grant = Grant.decode(value);
    if (grant.usedBy() != null && !grant.usedBy().equals(device)) {
      throw createRefusal("the invitation has already been used" + REMEDY);
    }
    if (clock.instant().isAfter(grant.expiry())) {
      throw createRefusal("the invitation expired at " + grant.expiry() + REMEDY);
    }
    if (isExpired(key, grant)) {
      throw createRefusal(
          "the invitation expired when the inviting device's clock changed or it was restored"
              + REMEDY);
    }
    return grant;
  }

  private void requireReadyInviter() {
    try {
      gate.awaitWitnesses();
      gate.awaitReadable(null, false);
    } catch (HometreeException e) {
      throw new HometreeException(
          ErrorCode.REPLICA_BEHIND,
          "the inviting device is still catching up: try the same code again when it is ready",
          e);
    }
    if (!replica.getSnapshot().getHousehold().isActive(replica.getDeviceId())
        || transport.isReportedRetired()) {
      throw createRefusal("the inviting device is not an active member: invite from another one");
    }
  }

  /**
   * Frees the name of {@code member}. A wiped device cannot be told from one that sleeps, so the
   * earlier device is renamed, which loses nothing, and not retired, which is final. A retired one
   * is renamed too, because the tree lists it for as long as it has a volume.
   */
  private List<Member> renameMembersWithSameName(Household household, Member member) {
    List<Member> renamed = new ArrayList<>();
    int suffixNumber = 0;
    for (Member existing : DeviceNames.findMembers(household, member.name())) {
      if (existing.id().equals(member.id()) && !existing.id().equals(replica.getDeviceId())) {
        continue; // A repeated join, whose process may be registered with a relay.
      }
      if (existing.id().equals(replica.getDeviceId()) || transport.isReachable(existing.id())) {
        throw new HometreeException(
            ErrorCode.ALREADY_EXISTS,
            "a running device is already called \"%s\": use the same code with another --name"
                .formatted(existing.name()));
      }
      String name;
      do {
        suffixNumber++;
        name = existing.name() + "-old" + (suffixNumber == 1 ? "" : "-" + suffixNumber);
      } while (!DeviceNames.findMembers(household, name).isEmpty());
      renamed.add(new Member(existing.id(), name, existing.publicKey()));
    }
    return renamed;
  }

  private Identity createIdentity(Member member) {
    Identity identity = getIdentity.get().mergeWith(replica.getSnapshot());
    // This device's own presence record can lag behind its addresses.
    List<KnownMember> members =
        identity.knownMembers().stream()
            .map(other ->
                other.id().equals(replica.getDeviceId())
                    ? new KnownMember(other.id(), other.name(), transport.getAddresses())
                    : other)
            .toList();
    AdmissionChain admissions =
        identity.admissions().admitDevice(deviceKey, identity.household(), member.id());
    MembershipLog log = identity.log();
    return new Identity(
        identity.household(),
        member.name(),
        admissions,
        members,
        new MembershipLog(
            log.keys(), log.localOrder(), log.unsigned(), Set.copyOf(log.selectForHandshake())));
  }

  private static HometreeException createRefusal(String message) {
    return new HometreeException(ErrorCode.INVALID_INVITATION, message);
  }

  /** A key holds only a digest, so neither the store nor a look-up's timing reveals a secret. */
  private static byte[] createKey(UUID secret) {
    byte[] bytes = secret.toString().getBytes(StandardCharsets.US_ASCII);
    byte[] digest = Sha256.computeDigest(bytes);
    return startKey().writeBytes(digest).toByteArray();
  }

  private static ByteWriter startKey() {
    return LocalKey.INVITATION.startKey();
  }
}
