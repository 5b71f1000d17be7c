package hometree.node;

import hometree.backup.BackupService;
import hometree.content.ContentService;
import hometree.content.MeteredLink;
import hometree.content.cache.ExcludedContentEvictor;
import hometree.content.pin.PinManager;
import hometree.index.ReplicaSnapshot;
import hometree.managed.ManagedVolumes;
import hometree.model.DeviceId;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.node.bundle.BundleService;
import hometree.replica.Futures;
import hometree.replica.Replica;
import hometree.runtime.DiskQueue;
import hometree.runtime.Scheduler;
import hometree.scan.VolumeManager;
import hometree.store.KeyValueStore;
import hometree.sync.SyncStatus;
import hometree.transport.TransportOptions;
import hometree.tree.service.Tree;
import hometree.upload.UploadService;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * A running device, and the order of its stages. Thread-safe. Failures are {@link
 * hometree.model.HometreeException}s.
 */
public final class Node implements AutoCloseable {
  public static final Duration DEFAULT_INVITATION_LIFETIME = Duration.ofHours(1);

  private final Scheduler scheduler = Scheduler.ofSystem();
  private final Resources resources;
  private final StorageStage storage;
  private final PeerStage peers;
  private final VolumeStage volumes;
  private final ContentStage content;
  private final NodeJobs jobs;

  private Node(
      Path home,
      @Nullable Path userStateDirectory,
      TransportOptions options,
      boolean isDamageSuspected,
      Resources resources) {
    this.resources = resources;
    storage = StorageStage.open(home, isDamageSuspected, scheduler, resources);
    peers = PeerStage.open(storage, options, resources);
    LegacyAnchors.writeAnchorsOnce(storage.replica(), peers.engine());
    volumes = VolumeStage.open(storage, peers, userStateDirectory, scheduler, resources);
    content = ContentStage.open(storage, peers, volumes, scheduler, resources);
    jobs = new NodeJobs(storage, peers, volumes, content, scheduler, resources);
    jobs.start();
  }

  /** Creates a household whose only member is a new device with its state in {@code home}. */
  public static Enrolment init(Path home, String name) {
    return init(home, name, () -> {});
  }

  /** Runs {@code preCommitHook} as the last step before {@code home} holds the device. */
  public static Enrolment init(Path home, String name, Runnable preCommitHook) {
    return Enroller.createHousehold(home, name, preCommitHook);
  }

  /** Enrols a new device with its state in {@code home}. The inviter must be running. */
  public static Enrolment join(Path home, String code, String name) {
    return join(home, code, name, () -> {});
  }

  /** Runs {@code preCommitHook} as the last step before {@code home} holds the device. */
  public static Enrolment join(Path home, String code, String name, Runnable preCommitHook) {
    return Enroller.joinHousehold(home, code, name, preCommitHook);
  }

  /** Locks {@code home}, loads the replica and starts syncing and scanning. */
  public static Node start(Path home, TransportOptions options) {
    return start(home, options, false);
  }

  /**
   * As the other form. A start reads only what it needs of a large store and of its index, unless
   * {@code isDamageSuspected}: it then verifies the store and rebuilds the index.
   */
  public static Node start(Path home, TransportOptions options, boolean isDamageSuspected) {
    return start(home, null, options, isDamageSuspected);
  }

  /**
   * As the other forms. {@code userStateDirectory} is outside {@code home}, and gets the evidence
   * by which a start tells a restore of {@code home} from a move.
   */
  public static Node start(
      Path home,
      @Nullable Path userStateDirectory,
      TransportOptions options,
      boolean isDamageSuspected) {
    Resources resources = new Resources();
    Path manifest = StateDirectory.getIndexManifestPath(home);
    try {
      return new Node(home, userStateDirectory, options, isDamageSuspected, resources);
    } catch (RuntimeException | InternalError e) {
      boolean hadImage = Files.exists(manifest);
      resources.close();
      // The error is SIGBUS. Closing deletes the image if a read has found damage in it.
      boolean isDamaged =
          e instanceof InternalError
              || (e instanceof HometreeException failure
                  && failure.getCode() == ErrorCode.DAMAGED_DATA)
              || (hadImage && Files.notExists(manifest));
      if (isDamageSuspected || !isDamaged) {
        throw e;
      }
      LoggerFactory.getLogger(Node.class).warn("starting again to repair damage: {}", e.toString());
      return start(home, userStateDirectory, options, true);
    }
  }

  /** Returns the state directory, which only its owner can read. */
  public StateDirectory getStateDirectory() {
    return storage.directory();
  }

  /** Returns the store, for device-local settings under a {@code LocalKey}. */
  public KeyValueStore getStore() {
    return storage.replica().getStore();
  }

  public Replica getReplica() {
    return storage.replica();
  }

  public SessionGate getSessionGate() {
    return peers.gate();
  }

  public Tree getTree() {
    return volumes.tree();
  }

  public VolumeManager getVolumeManager() {
    return volumes.manager();
  }

  public UploadService getUploadService() {
    return volumes.uploads();
  }

  public ManagedVolumes getManagedVolumes() {
    return volumes.managedVolumes();
  }

  public ExcludedContentEvictor getEvictor() {
    return content.evictor();
  }

  public ContentService getContentService() {
    return content.service();
  }

  public BundleService getBundleService() {
    return volumes.bundles();
  }

  public MeteredLink getMeteredLink() {
    return peers.meteredLink();
  }

  public RouteSettings getRouteSettings() {
    return peers.routes();
  }

  public RecoveryService getRecoveryService() {
    return peers.recovery();
  }

  public BackupService getBackupService() {
    return content.backups();
  }

  public PinManager getPinManager() {
    return content.pins();
  }

  DeviceRegistry getDeviceRegistry() {
    return peers.devices();
  }

  /** Never waits. */
  public NodeStatus getStatus() {
    // Read before the snapshot, so that "ready" and "not scanning" are true of that snapshot.
    boolean recovering = !allows(Capability.SERVE);
    boolean scanning = volumes.manager().isScanning();
    ReplicaSnapshot snapshot = storage.replica().getSnapshot();
    List<DeviceStatus> all = peers.devices().listDevices();
    DeviceStatus local = all.stream().filter(DeviceStatus::local).findAny().orElseThrow();
    List<String> warnings = new ArrayList<>(peers.devices().findWarnings(all));
    if (storage.replica().getRollbackStatus().isRestricted()) {
      warnings.add(peers.gate().describeRestriction());
    }
    warnings.addAll(peers.recovery().findWarnings());
    warnings.addAll(peers.gate().findWarnings());
    warnings.addAll(storage.warnings().get());
    warnings.addAll(storage.replica().getJobMonitor().listFailures());
    warnings.addAll(volumes.manager().listWarnings());
    warnings.addAll(volumes.drives().findWarnings(volumes.manager().listVolumes()));
    if (Stream.of(
            storage.replica().getCommitPacer().getCommitDelay(), content.service().getDiskDelay())
        .anyMatch(delay -> delay.compareTo(DiskQueue.BLOCKED_THRESHOLD) >= 0)) {
      warnings.addFirst(
          "the disk of %s does not answer, so edits, scans and sync wait; check that disk"
              .formatted(storage.directory().getPath()));
    }
    String storageError = storage.replica().getStorageError();
    if (storageError != null) {
      warnings.addFirst(storageError);
    }
    return new NodeStatus(
        local.id(),
        local.name(),
        recovering,
        peers.transport().isPaused(),
        scanning,
        volumes.manager().isMatching() || !volumes.comparer().isIdle(),
        countFiles(snapshot),
        snapshot.getDigest(),
        local.addresses(),
        all.stream().filter(device -> !device.local() && !device.retired()).toList(),
        warnings);
  }

  /** Returns the progress of replication: missing changes and any state transfer. */
  public SyncStatus getSyncStatus() {
    return peers.engine().getStatus();
  }

  /** Returns whether a part of a peer's backlog is still to be applied. */
  public boolean isReceivingBacklog() {
    return peers.engine().isReceivingBacklog();
  }

  /** Like {@link #getSyncStatus}, after a round trip to each connected peer. */
  public SyncStatus probePeers() {
    return Futures.awaitResult(peers.engine().probePeers());
  }

  /** Returns whether the current {@link DeviceState} has {@code capability}. Never waits. */
  public boolean allows(Capability capability) {
    return peers.allows(capability);
  }

  /** Returns whether this device knows that it is retired, and therefore refuses changes. */
  public boolean isRetired() {
    return peers.devices().isRetired();
  }

  /** Also knows a retirement that a full disk has kept from the records. */
  public boolean isRetired(DeviceId device) {
    return peers.devices().isRetired(device);
  }

  public Scheduler getScheduler() {
    return scheduler;
  }

  /** Returns every member by name, this device and retired ones included. */
  public List<DeviceStatus> listDevices() {
    return peers.devices().listDevices();
  }

  /**
   * Retires the device with this name or ID, and returns its status. It also works during recovery,
   * which may be waiting for that device.
   */
  public DeviceStatus retireDevice(String nameOrId) {
    return peers.devices().retireDevice(nameOrId);
  }

  /** Tells every member that {@code clientIds} are revoked, without needing any disk. */
  public void announceRevocations(List<String> clientIds) {
    peers.devices().announceRevocations(clientIds);
  }

  /** Returns the IDs that any member has passed to {@link #announceRevocations}. */
  public Set<String> getRevokedClients() {
    return peers.devices().getRevokedClients();
  }

  /** Returns a code that enrols one device within {@code lifetime}. */
  public String createInvitation(Duration lifetime) {
    peers.devices().requireActive();
    return peers.invitations().createInvitation(lifetime);
  }

  /** See {@link SessionGate#acceptStale}. It also accepts a restored state directory. */
  public void acceptStale(@Nullable String requestToken) {
    peers.gate().acceptStale(requestToken);
    jobs.saveRestoreOutcome();
  }

  /** Stops or resumes all peer traffic. The setting survives a restart. */
  public void setPaused(boolean paused) {
    peers.pause().setPaused(paused);
  }

  /** Stops all work, closes the store and releases the lock. Idempotent. */
  @Override
  public void close() {
    resources.close();
  }

  /** The snapshot also counts retired volumes; only then is the tree, which may wait, asked. */
  private long countFiles(ReplicaSnapshot snapshot) {
    return snapshot.getHousehold().retiredVolumes().isEmpty()
        ? snapshot.getFileCount()
        : volumes.tree().getView().getFileCount();
  }
}
