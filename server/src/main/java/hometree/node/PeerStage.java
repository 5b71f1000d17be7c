package hometree.node;

import hometree.content.MeteredLink;
import hometree.platform.Platform;
import hometree.replica.Replica;
import hometree.sync.SyncEngine;
import hometree.transport.Transport;
import hometree.transport.TransportOptions;
import hometree.transport.tls.DeviceKey;
import java.time.InstantSource;

/** The second stage of a start: replication and membership. Nothing listens or dials yet. */
record PeerStage(
    SyncEngine engine,
    SessionGate gate,
    Transport transport,
    DeviceRegistry devices,
    RecoveryService recovery,
    RouteSettings routes,
    PauseSwitch pause,
    MeteredLink meteredLink,
    InvitationService invitations) {

  static PeerStage open(StorageStage storage, TransportOptions options, Resources resources) {
    Replica replica = storage.replica();
    Identity identity = storage.identity();
    DeviceKey key = storage.key();
    SyncEngine engine = new SyncEngine(replica);
    SessionGate gate =
        new SessionGate(replica, engine, identity.household(), SessionGate.DEFAULT_TIMEOUT);
    Transport transport =
        resources.add(
            new Transport(
                storage.tls(),
                identity.household(),
                identity.admissions(),
                storage.store(),
                options,
                Platform.detectPlatform()::findDefaultGateway));
    DeviceRegistry devices =
        new DeviceRegistry(replica, engine, identity, key, transport, storage.directory());
    RecoveryService recovery = new RecoveryService(replica, devices, key);
    RouteSettings routes = new RouteSettings(replica, transport, devices);
    PauseSwitch pause = new PauseSwitch(transport, storage.directory());
    MeteredLink meteredLink =
        new MeteredLink(storage.store(), Platform.detectPlatform()::isNetworkMetered);
    InvitationService invitations =
        new InvitationService(
            replica, devices::getIdentity, key, transport, gate, InstantSource.system());
    resources.add(() -> {
      invitations.closeExpiredInvitations();
      storage.restoreDetector().close();
    });
    replica.setChangeGuard(devices::requireActive);
    replica.addListener(devices::applyMembership);
    devices.applyMembership(replica.getSnapshot());
    return new PeerStage(
        engine, gate, transport, devices, recovery, routes, pause, meteredLink, invitations);
  }

  /** Returns whether the current {@link DeviceState} has {@code capability}. Never waits. */
  boolean allows(Capability capability) {
    return devices.getState().allows(capability);
  }
}
