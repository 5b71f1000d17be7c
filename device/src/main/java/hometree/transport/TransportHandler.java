package hometree.transport;

import hometree.content.ContentStream;
import hometree.content.VolumeReport;
import hometree.model.DeviceId;
import hometree.transport.channel.Link;
import hometree.transport.membership.RetirementNotice;
import java.util.Set;

/** Serves the connections that a {@link Transport} has authorized, each on a thread of its own. */
public interface TransportHandler {
  /** Receives the frames of one link, on the link's reader thread. */
  interface Receiver {
    void receive(byte[] frame);

    /** Called once, after the last frame. */
    void close();
  }

  Receiver openSession(Link link);

  /** Called on a link's reader thread. */
  void handleRetirements(RetirementNotice notice);

  /** Returns whether this device's link limits a replication backlog. Never blocks. */
  boolean isBacklogOnSlowLink();

  /** Returns the members to which this device needs a link of its own. Never blocks. */
  default Set<DeviceId> listAwaitedMembers() {
    return Set.of();
  }

  /** Returns the neighbors that pass no changes on. Never blocks. */
  default Set<DeviceId> listStalledPeers() {
    return Set.of();
  }

  /** Called on a link's reader thread. Never blocks. */
  VolumeReport reportVolumes();

  /** Serves a member's content requests until {@code stream} ends. */
  void serveContent(DeviceId device, ContentStream stream);

  /** Serves a member's operations on managed volumes until {@code stream} ends. */
  default void serveUploads(DeviceId device, ContentStream stream) {
    stream.close();
  }

  /**
   * Answers a non-member that holds the private key of {@code publicKey}.
   *
   * @throws hometree.model.HometreeException to refuse; the non-member sees its code and message
   */
  byte[] answerJoin(byte[] publicKey, byte[] request);
}
