package hometree.node;

import hometree.content.ContentService;
import hometree.content.ContentStream;
import hometree.content.VolumeReport;
import hometree.model.DeviceId;
import hometree.replica.Replica;
import hometree.sync.PeerSession;
import hometree.sync.SyncEngine;
import hometree.transport.TransportHandler;
import hometree.transport.channel.Link;
import hometree.transport.membership.RetirementNotice;
import hometree.upload.UploadService;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Routes each connection to the service for its purpose. */
record PeerHandler(
    Replica replica,
    SyncEngine engine,
    SessionGate gate,
    ContentService content,
    UploadService uploads,
    InvitationService invitations,
    DeviceRegistry devices)
    implements TransportHandler {
  private static final Logger LOG = LoggerFactory.getLogger(PeerHandler.class);

  @Override
  public Receiver openSession(Link link) {
    PeerSession session = engine.connect(link.getDevice(), link);
    LOG.info("connected to {}", getDeviceName(link));
    return new Receiver() {
      @Override
      public void receive(byte[] frame) {
        session.receive(frame);
      }

      @Override
      public void close() {
        session.close();
        LOG.info("disconnected from {}: {}", getDeviceName(link), link.getCloseReason());
      }
    };
  }

  @Override
  public void handleRetirements(RetirementNotice notice) {
    devices.applyRetirements(notice);
  }

  @Override
  public boolean isBacklogOnSlowLink() {
    return engine.isBacklogOnSlowLink();
  }

  @Override
  public Set<DeviceId> listAwaitedMembers() {
    return engine.listAwaitedMembers();
  }

  @Override
  public Set<DeviceId> listStalledPeers() {
    return engine.getStalledPeers();
  }

  @Override
  public VolumeReport reportVolumes() {
    return content.reportVolumes();
  }

  @Override
  public void serveContent(DeviceId device, ContentStream stream) {
    content.serveStream(device, stream);
  }

  @Override
  public void serveUploads(DeviceId device, ContentStream stream) {
    uploads.serveStream(device, stream);
  }

  @Override
  public byte[] answerJoin(byte[] publicKey, byte[] request) {
    Runnable awaitWitnesses = gate.startWrite();
    byte[] answer =
        invitations.admitDevice(publicKey, JoinMessages.Request.decode(request)).encode();
    awaitWitnesses.run();
    return answer;
  }

  private String getDeviceName(Link link) {
    return replica.getSnapshot().getHousehold().getDeviceName(link.getDevice());
  }
}
