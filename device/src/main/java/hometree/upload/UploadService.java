package hometree.upload;

import hometree.content.ContentPeers;
import hometree.content.ContentStream;
import hometree.content.peer.ContentServer;
import hometree.content.peer.ContentThrottle;
import hometree.index.Household;
import hometree.managed.ManagedDirectory;
import hometree.managed.ManagedVolumes;
import hometree.model.DeviceId;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.Volume;
import hometree.replica.Replica;
import hometree.runtime.Job;
import hometree.runtime.Scheduler;
import hometree.runtime.WorkClass;
import hometree.scan.VolumeManager;
import hometree.tree.service.Tree;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs operations on any managed volume of the household, here or on its host. Thread-safe. */
public final class UploadService implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(UploadService.class);
  private static final Duration EXPIRY_INTERVAL = Duration.ofHours(1);

  /** Opens a stream, over any route, that the other device passes to {@link #serveStream}. */
  @FunctionalInterface
  public interface Dialer {
    ContentStream openUploadStream(DeviceId device, Duration timeout) throws IOException;
  }

  private final Replica replica;
  private final Tree tree;
  private final VolumeManager volumes;
  private final ManagedVolumes managedVolumes;
  private final UploadServer server;
  private final UploadForwarder forwarder;
  private final Job expiry;
  private final Map<Id, HostedVolume> hostedVolumes = new ConcurrentHashMap<>();

  public UploadService(
      Replica replica,
      Tree tree,
      VolumeManager volumes,
      ManagedVolumes managedVolumes,
      ContentPeers peers,
      Dialer dialer,
      Scheduler scheduler) {
    this.replica = replica;
    this.tree = tree;
    this.volumes = volumes;
    this.managedVolumes = managedVolumes;
    server = new UploadServer(this::executeLocally, scheduler, ContentServer.MAX_STREAM_COUNT);
    forwarder =
        new UploadForwarder(dialer, new ContentThrottle(peers, System::nanoTime), scheduler);
    expiry =
        scheduler.createJob(
            "discarding interrupted uploads",
            WorkClass.BLOCKING,
            () -> hostedVolumes.values().forEach(HostedVolume::expireState));
    expiry.repeatEvery(EXPIRY_INTERVAL);
  }

  /**
   * Returns the host's reply. Whatever that acknowledges is durable on the host, with its records.
   *
   * @param body the content of an {@link Operation.Write}; otherwise unread
   * @throws IOException only if {@code body} fails
   * @throws HometreeException for a refusal. After {@code OWNER_UNREACHABLE} and {@code
   *     STORAGE_FAILURE} the operation may have taken effect, but never for a part of a file
   */
  public Reply execute(
      Uploader uploader, Operation operation, InputStream body, Requester requester)
      throws IOException {
    Household household = replica.getSnapshot().getHousehold();
    Volume volume = household.volumes().get(uploader.volume());
    if (volume == null || volume.host().equals(replica.getDeviceId())) {
      return executeLocally(uploader, operation, body, requester);
    }
    String hostName = household.getDeviceName(volume.host());
    if (operation instanceof Operation.DeleteVersion) {
      throw new HometreeException(
          ErrorCode.FORBIDDEN,
          "only the volume's host deletes versions; do this on device \"%s\"".formatted(hostName));
    }
    try {
      return forwarder.forwardRequest(
          volume.host(), new UploadCodec.Request(uploader, operation), body, requester);
    } catch (ForwardedCall.StreamException e) {
      throw new HometreeException(
          ErrorCode.OWNER_UNREACHABLE,
          "device \"%s\", which has the managed volume \"%s\", is unreachable; connect it and try again"
              .formatted(hostName, volume.name()),
          e);
    }
  }

  /** Answers the operations of the member {@code device} until {@code stream} ends. */
  public void serveStream(DeviceId device, ContentStream stream) {
    try {
      server.serveStream(stream);
    } catch (IOException e) {
      LOG.debug("an upload stream from device {} ended: {}", device, e.toString());
    }
  }

  @Override
  public void close() {
    expiry.close();
  }

  private Reply executeLocally(
      Uploader uploader, Operation operation, InputStream body, Requester requester)
      throws IOException {
    if (managedVolumes.findDirectory(uploader.volume()) == null) {
      // The scanner may not have seen the drive since it was added or plugged in.
      volumes.checkDisk(uploader.volume());
    }
    ManagedDirectory disk = managedVolumes.findReadableDirectory(uploader.volume());
    if (disk == null) {
      throw new HometreeException(
          ErrorCode.OWNER_UNREACHABLE,
          "device \"%s\" cannot write in the managed volume now; attach its drive, or see \"hometree status\" there"
              .formatted(
                  replica.getSnapshot().getHousehold().getDeviceName(replica.getDeviceId())));
    }
    if (managedVolumes.findDirectory(uploader.volume()) == null
        && !(operation instanceof Operation.ListVersions
            || operation instanceof Operation.DeleteVersion)) {
      throw new HometreeException(
          ErrorCode.STORAGE_FAILURE,
          "the host cannot record changes of the managed volume, so nothing was changed; free space there, or see \"hometree status\" there");
    }
    return hostedVolumes
        .computeIfAbsent(
            uploader.volume(),
            id -> new HostedVolume(new HostContext(id, disk, replica, tree, volumes)))
        .execute(uploader, operation, body, requester);
  }
}
