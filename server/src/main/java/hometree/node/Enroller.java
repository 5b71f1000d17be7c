package hometree.node;

import hometree.codec.BodyCodec;
import hometree.codec.ZoneOffsets;
import hometree.model.Body;
import hometree.model.DeviceId;
import hometree.model.Fields;
import hometree.model.Member;
import hometree.model.RecordKey;
import hometree.platform.rocksdb.RocksKeyValueStore;
import hometree.replica.Replica;
import hometree.replica.Transaction;
import hometree.store.KeyValueStore;
import hometree.sync.SyncEngine;
import hometree.transport.JoinExchange;
import hometree.transport.membership.AdmissionChain;
import hometree.transport.membership.Invitation;
import hometree.transport.membership.MembershipLog;
import hometree.transport.membership.TransportStore;
import hometree.transport.tls.DeviceKey;
import hometree.transport.tls.Tls;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/** Creates the state of a new device. An interrupted or refused attempt can be repeated. */
final class Enroller {
  private Enroller() {}

  static Enrolment createHousehold(Path home, String requestedName, Runnable preCommitHook) {
    String name = DeviceNames.normalizeName(requestedName);
    try (StateDirectory directory = StateDirectory.create(home)) {
      DeviceKey key = Identity.loadOrCreateKey(directory);
      DeviceId device = key.getDeviceId();
      saveState(
          directory,
          new Identity(device, name, AdmissionChain.EMPTY, List.of(), MembershipLog.EMPTY),
          store ->
              Replica.openStandalone(store, device)
                  .write(transaction -> {
                    putMember(transaction, createMember(key.getPublicKey(), name));
                    String zoneId = ZoneId.systemDefault().getId();
                    transaction.put(
                        RecordKey.ofHousehold(Fields.ZONE_OFFSETS),
                        Objects.requireNonNull(ZoneOffsets.findLocal(zoneId)).encode());
                    return transaction.put(
                        RecordKey.ofHousehold(Fields.TIME_ZONE), Body.ofText(zoneId));
                  }),
          preCommitHook);
      return new Enrolment(device, name, List.of());
    }
  }

  static Enrolment joinHousehold(
      Path home, String code, String requestedName, Runnable preCommitHook) {
    String name = DeviceNames.normalizeName(requestedName);
    Invitation invitation = Invitation.parse(code);
    try (StateDirectory directory = StateDirectory.create(home)) {
      DeviceKey key = Identity.loadOrCreateKey(directory);
      byte[] request = new JoinMessages.Request(invitation.secret(), name).encode();
      JoinMessages.Response response =
          JoinMessages.Response.decode(JoinExchange.sendRequest(new Tls(key), invitation, request));
      saveState(
          directory,
          response.identity(),
          store -> {
            SyncEngine.markNew(store);
            new TransportStore(store).writeInvitationRelays(invitation.relays());
          },
          preCommitHook);
      return new Enrolment(key.getDeviceId(), response.identity().name(), response.notices());
    }
  }

  static Member createMember(byte[] publicKey, String name) {
    return new Member(
        DeviceId.fromPublicKey(publicKey), name, Base64.getEncoder().encodeToString(publicKey));
  }

  static void putMember(Transaction transaction, Member member) {
    transaction.put(getMemberKey(member.id()), BodyCodec.encodeMember(member));
  }

  static RecordKey getMemberKey(DeviceId device) {
    return RecordKey.ofHousehold(Fields.MEMBER_PREFIX + device);
  }

  private static void saveState(
      StateDirectory directory,
      Identity identity,
      Consumer<KeyValueStore> storeInitializer,
      Runnable preCommitHook) {
    try {
      // Usually left by an interrupted attempt, possibly for another household, but they may hold
      // data.
      for (Path copy : List.of(directory.getStorePath(), directory.getMirrorPath())) {
        if (Files.exists(copy)) {
          directory.moveFile(copy, copy.getFileName() + ".abandoned-" + System.currentTimeMillis());
        }
      }
    } catch (IOException e) {
      throw StateDirectory.createFailure(directory.getPath(), e);
    }
    try (KeyValueStore store = RocksKeyValueStore.open(directory.getStorePath())) {
      storeInitializer.accept(store);
    }
    identity.save(directory);
    preCommitHook.run();
    directory.markInitialized();
  }
}
