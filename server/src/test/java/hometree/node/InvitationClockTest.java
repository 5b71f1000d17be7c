package hometree.node;

import static hometree.node.TestHousehold.assertRefused;
import static java.nio.charset.StandardCharsets.US_ASCII;

import hometree.codec.ByteWriter;
import hometree.model.DeviceId;
import hometree.model.ErrorCode;
import hometree.model.Sha256;
import hometree.store.KeySpace;
import hometree.sync.SyncEngine;
import hometree.transport.Transport;
import hometree.transport.TransportOptions;
import hometree.transport.membership.AdmissionChain;
import hometree.transport.membership.Invitation;
import hometree.transport.membership.MembershipLog;
import hometree.transport.tls.DeviceKey;
import hometree.transport.tls.Tls;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * The inviter is not ready, so a usable invitation gets {@code REPLICA_BEHIND} and stays unused.
 */
class InvitationClockTest extends ManualClockFixture {
  private final DeviceId household = deviceKey.getDeviceId();
  private final Transport transport =
      new Transport(
          new Tls(deviceKey),
          household,
          AdmissionChain.EMPTY,
          replica.getStore(),
          TransportOptions.ofLoopback(),
          Optional::empty);
  private final SessionGate gate =
      new SessionGate(replica, new SyncEngine(replica), household, Duration.ZERO);
  private InvitationService invitations = openService();

  @AfterEach
  void closeTransport() {
    transport.close();
  }

  @Test
  void invitationFromAWrongClockExpiresWithItsCorrection() {
    Instant wrongTime = now;
    UUID secret = createSecret();
    now = now.minus(Duration.ofDays(2));
    invitations = openService();
    assertExpired(secret);

    invitations.closeExpiredInvitations();
    now = wrongTime;
    invitations = openService();
    assertExpired(secret);
  }

  @Test
  void clockThatIsSetBackDoesNotExtendAnInvitation() {
    UUID secret = createSecret();
    now = now.minusSeconds(5);
    assertUsable(secret);

    monotonicNanos += Duration.ofMinutes(61).toNanos();
    assertExpired(secret);
  }

  @Test
  void readsAnInvitationThatHasOnlyAnExpiry() {
    UUID secret = createSecret();
    byte[] key =
        KeySpace.NODE
            .startKey()
            .writeByte('i')
            .writeBytes(Sha256.computeDigest(secret.toString().getBytes(US_ASCII)))
            .toByteArray();
    replica
        .getStore()
        .putDurably(
            key, new ByteWriter().writeLong(now.plusSeconds(60).toEpochMilli()).toByteArray());
    invitations = openService();
    assertUsable(secret);

    now = now.minus(Duration.ofDays(8));
    assertExpired(secret);
  }

  private InvitationService openService() {
    Identity identity =
        new Identity(household, "nas", AdmissionChain.EMPTY, List.of(), MembershipLog.EMPTY);
    return new InvitationService(replica, () -> identity, deviceKey, transport, gate, () -> now);
  }

  private UUID createSecret() {
    return Invitation.parse(invitations.createInvitation(Duration.ofHours(1))).secret();
  }

  private void assertUsable(UUID secret) {
    assertRefused(ErrorCode.REPLICA_BEHIND, "same code", () -> presentSecret(secret));
  }

  private void assertExpired(UUID secret) {
    assertRefused(ErrorCode.INVALID_INVITATION, "expired", () -> presentSecret(secret));
  }

  private void presentSecret(UUID secret) {
    invitations.admitDevice(
        DeviceKey.generate().getPublicKey(), new JoinMessages.Request(secret, "laptop"));
  }
}
