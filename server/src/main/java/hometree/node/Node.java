package hometree.node;

import hometree.backup.BackupContext;
import hometree.backup.BackupService;
import hometree.content.ContentService;
import hometree.content.MeteredLink;
import hometree.content.cache.ExcludedContentEvictor;
import hometree.content.pin.PinHold;
import hometree.content.pin.PinManager;
import hometree.index.FileImageStore;
import hometree.index.OffHeapPageAllocator;
import hometree.index.ReplicaSnapshot;
import hometree.managed.ManagedVolumes;
import hometree.model.DeviceId;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.node.bundle.BundleService;
import hometree.node.bundle.PortableDrives;
import hometree.platform.Platform;
import hometree.replica.Environment;
import hometree.replica.Futures;
import hometree.replica.Replica;
import hometree.runtime.ApplyThread;
import hometree.runtime.DiskQueue;
import hometree.runtime.Job;
import hometree.runtime.Scheduler;
import hometree.runtime.WorkClass;
import hometree.scan.SystemEnvironment;
import hometree.scan.VolumeManager;
import hometree.store.KeyValueStore;
import hometree.store.log.ColumnCompression;
import hometree.sync.SyncEngine;
import hometree.sync.SyncStatus;
import hometree.transport.Transport;
import hometree.transport.TransportOptions;
import hometree.transport.tls.DeviceKey;
import hometree.transport.tls.Tls;
import hometree.tree.service.Tree;
import hometree.upload.UploadService;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** A running device. Thread-safe. Failures are {@link hometree.model.HometreeException}s. */
public final class Node implements AutoCloseable {
  public static final Duration DEFAULT_INVITATION_LIFETIME = Duration.ofHours(1);

  /** How long peers have at most, after a start, to report that this disk was rolled back. */
  private static final Duration STARTUP_GRACE = Duration.ofSeconds(1);

  /** What {@link #close} closes, the most recently opened first. */
  private final Deque<AutoCloseable> resources;

  private final Scheduler scheduler = Scheduler.ofSystem();
  private final StateDirectory directory;
  private volatile List<String> storeWarnings = List.of();
  private final Replica replica;
  private final RestoreDetector restoreDetector;
  private final SyncEngine engine;
  private final SessionGate gate;
  private final Transport transport;
  private final DeviceRegistry devices;
  private final RouteSettings routes;
  private final RecoveryService recovery;
  private final PauseSwitch pause;
  private final MeteredLink meteredLink;
  private final InvitationService invitations;
  private final Tree tree;
  private final BundleService bundles;
  private final PortableDrives drives;
  private final VolumeManager volumes;
  private final ManagedVolumes managedVolumes;
  private final UploadService uploads;
  private final ComparerJob comparer;
  private final ContentService content;
  private final ExcludedContentEvictor evictor;
  private final PinManager pins;
  private final BackupService backups;

  private Node(
      Path home,
      TransportOptions options,
      boolean isDamageSuspected,
      Deque<AutoCloseable> resources) {
    this.resources = resources;
    directory = registerForClose(StateDirectory.open(home));
    Identity identity = Identity.load(directory);
    Executor background = scheduler.getExecutor(WorkClass.REPLICATION);

    CompletableFuture<DeviceKey> key =
        CompletableFuture.supplyAsync(() -> Identity.loadKey(directory), background);
    CompletableFuture<Tls> tls = key.thenApplyAsync(Tls::new, background);
    var _ = tls.thenAcceptAsync(Tls::warmUp, background);

    KeyValueStore store =
        registerForClose(
            StoreOpener.openStore(
                directory,
                Futures.awaitResult(key).getDeviceId(),
                this::updateStoreWarnings,
                isDamageSuspected));
    updateStoreWarnings();

    FileImageStore images =
        new FileImageStore(
            directory.getIndexPath(),
            new OffHeapPageAllocator(directory.getPath()),
            Platform.detectPlatform().getPageMemory(),
            scheduler.createExecutor(WorkClass.BLOCKING, 1));
    if (isDamageSuspected) {
      images.deleteManifest();
    }
    Environment environment =
        Environment.ofSystem(
            registerForClose(new ApplyThread(images::deleteManifest)), scheduler, images);
    replica = Replica.open(store, Futures.awaitResult(key).getDeviceId(), environment);
    registerForClose(replica::closeIndexImage);
    background.execute(ColumnCompression::warmUp);
    restoreDetector = new RestoreDetector(directory.getPath(), replica.getRollbackStatus());
    restoreDetector.renewFile();
    engine = new SyncEngine(replica);
    gate = new SessionGate(replica, engine, identity.household(), SessionGate.DEFAULT_TIMEOUT);
    transport =
        registerForClose(
            new Transport(
                Futures.awaitResult(tls),
                identity.household(),
                identity.admissions(),
                store,
                options));
    devices =
        new DeviceRegistry(
            replica, engine, identity, Futures.awaitResult(key), transport, directory);
    recovery = new RecoveryService(replica, devices, Futures.awaitResult(key));
    routes = new RouteSettings(replica, transport, devices);
    pause = new PauseSwitch(transport, directory);
    meteredLink = new MeteredLink(store, Platform.detectPlatform()::isNetworkMetered);
    invitations =
        new InvitationService(
            replica,
            devices::getIdentity,
            Futures.awaitResult(key),
            transport,
            gate,
            InstantSource.system());
    registerForClose(() -> {
      invitations.closeExpiredInvitations();
      restoreDetector.close();
    });
    replica.setChangeGuard(devices::requireActive);
    replica.addListener(devices::applyMembership);
    devices.applyMembership(replica.getSnapshot());

    LegacyAnchors.writeAnchorsOnce(replica, engine);
    tree = registerForClose(Tree.start(replica));
    // The rescans of a start would take half of the processors from the first page.
    CompletableFuture<?> firstView =
        CompletableFuture.runAsync(tree::prepareView, scheduler.getExecutor(WorkClass.BLOCKING));

    bundles =
        new BundleService(
            replica,
            engine,
            Futures.awaitResult(key),
            identity.household(),
            identity.admissions(),
            devices::getMembership);
    drives = new PortableDrives(replica, bundles);
    volumes =
        registerForClose(
            VolumeManager.open(
                replica,
                new SystemEnvironment(scheduler, firstView),
                directory.getPath(),
                () -> !allows(Capability.SCAN),
                drives,
                Platform.detectPlatform()::openVolume));
    managedVolumes =
        registerForClose(
            new ManagedVolumes(volumes, Platform.detectPlatform()::openDirectory, scheduler));
    uploads =
        registerForClose(
            new UploadService(
                replica,
                tree,
                volumes,
                managedVolumes,
                transport,
                transport::openUploadStream,
                scheduler));
    RollbackWitness witness =
        registerForClose(new RollbackWitness(replica, gate, volumes::listActivities));
    gate.setWitness(witness);
    comparer =
        registerForClose(
            new ComparerJob(
                scheduler,
                replica,
                tree,
                volumes.getLocalFiles(),
                () -> !allows(Capability.SCAN) || volumes.isScanning()));
    volumes.setDigestRequester(comparer::requestDigest);
    Path cacheDirectory = directory.getCachePath();
    content =
        registerForClose(
            ContentService.create(
                replica,
                tree,
                volumes.getLocalFiles(),
                transport,
                cacheDirectory,
                Platform.detectPlatform().getProgramRunner()));

    registerForClose(content.startCacheSync(scheduler));
    evictor = registerForClose(content.startEvictor(scheduler));
    pins =
        registerForClose(
            PinManager.start(
                scheduler,
                replica,
                tree::getBackgroundView,
                content,
                () -> !allows(Capability.EVICT),
                new PinHold(meteredLink, volumes.getLocalFiles())));
    backups =
        registerForClose(
            new BackupService(
                new BackupContext(
                    replica,
                    tree,
                    content,
                    managedVolumes::findDirectory,
                    file -> !evictor.selectWithdrawn(List.of(file)).isEmpty(),
                    () -> allows(Capability.RECORD),
                    meteredLink::isMetered,
                    scheduler,
                    InstantSource.system())));
    startSyncing(Futures.awaitResult(key).getPublicKey());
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
    Deque<AutoCloseable> resources = new ConcurrentLinkedDeque<>();
    Path manifest = StateDirectory.getIndexManifestPath(home);
    try {
      return new Node(home, options, isDamageSuspected, resources);
    } catch (RuntimeException | InternalError e) {
      boolean hadImage = Files.exists(manifest);
      closeAll(resources);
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
      return start(home, options, true);
    }
  }

  /** Returns the state directory, which only its owner can read. */
  public StateDirectory getStateDirectory() {
    return directory;
  }

  /** Returns the store, for device-local settings under a {@code LocalKey}. */
  public KeyValueStore getStore() {
    return replica.getStore();
  }

  public Replica getReplica() {
    return replica;
  }

  public SessionGate getSessionGate() {
    return gate;
  }

  public Tree getTree() {
    return tree;
  }

  public VolumeManager getVolumeManager() {
    return volumes;
  }

  public UploadService getUploadService() {
    return uploads;
  }

  public ManagedVolumes getManagedVolumes() {
    return managedVolumes;
  }

  public ExcludedContentEvictor getEvictor() {
    return evictor;
  }

  public ContentService getContentService() {
    return content;
  }

  public BundleService getBundleService() {
    return bundles;
  }

  public MeteredLink getMeteredLink() {
    return meteredLink;
  }

  public RouteSettings getRouteSettings() {
    return routes;
  }

  public RecoveryService getRecoveryService() {
    return recovery;
  }

  public BackupService getBackupService() {
    return backups;
  }

  public PinManager getPinManager() {
    return pins;
  }

  /** Never waits. */
  public NodeStatus getStatus() {
    // Read before the snapshot, so that "ready" and "not scanning" are true of that snapshot.
    boolean recovering = !allows(Capability.SERVE);
    boolean scanning = volumes.isScanning();
    ReplicaSnapshot snapshot = replica.getSnapshot();
    List<DeviceStatus> all = devices.listDevices();
    DeviceStatus local = all.stream().filter(DeviceStatus::local).findAny().orElseThrow();
    List<String> warnings = new ArrayList<>(devices.findWarnings(all));
    if (replica.getRollbackStatus().isRestricted()) {
      warnings.add(SessionGate.SUSPECTED_ROLLBACK_MESSAGE);
    }
    warnings.addAll(recovery.findWarnings());
    warnings.addAll(gate.findWarnings());
    warnings.addAll(storeWarnings);
    warnings.addAll(replica.getJobMonitor().listFailures());
    warnings.addAll(volumes.listWarnings());
    warnings.addAll(drives.findWarnings(volumes.listVolumes()));
    if (Stream.of(replica.getCommitPacer().getCommitDelay(), content.getDiskDelay())
        .anyMatch(delay -> delay.compareTo(DiskQueue.BLOCKED_THRESHOLD) >= 0)) {
      warnings.addFirst(
          "the disk of %s does not answer, so edits, scans and sync wait; check that disk"
              .formatted(directory.getPath()));
    }
    String storageError = replica.getStorageError();
    if (storageError != null) {
      warnings.addFirst(storageError);
    }
    return new NodeStatus(
        local.id(),
        local.name(),
        recovering,
        transport.isPaused(),
        scanning,
        volumes.isMatching() || !comparer.isIdle(),
        countFiles(snapshot),
        snapshot.getDigest(),
        local.addresses(),
        all.stream().filter(device -> !device.local() && !device.retired()).toList(),
        warnings);
  }

  /** Returns the progress of replication: missing changes and any state transfer. */
  public SyncStatus getSyncStatus() {
    return engine.getStatus();
  }

  /** Like {@link #getSyncStatus}, after a round trip to each connected peer. */
  public SyncStatus probePeers() {
    return Futures.awaitResult(engine.probePeers());
  }

  /** Returns whether the current {@link DeviceState} has {@code capability}. Never waits. */
  public boolean allows(Capability capability) {
    return devices.getState().allows(capability);
  }

  /** Returns whether this device knows that it is retired, and therefore refuses changes. */
  public boolean isRetired() {
    return devices.isRetired();
  }

  /** Also knows a retirement that a full disk has kept from the records. */
  public boolean isRetired(DeviceId device) {
    return devices.isRetired(device);
  }

  public Scheduler getScheduler() {
    return scheduler;
  }

  /** Returns every member by name, this device and retired ones included. */
  public List<DeviceStatus> listDevices() {
    return devices.listDevices();
  }

  /**
   * Retires the device with this name or ID, and returns its status. It also works during recovery,
   * which may be waiting for that device.
   */
  public DeviceStatus retireDevice(String nameOrId) {
    return devices.retireDevice(nameOrId);
  }

  /** Tells every member that {@code clientIds} are revoked, without needing any disk. */
  public void announceRevocations(List<String> clientIds) {
    devices.announceRevocations(clientIds);
  }

  /** Returns the IDs that any member has passed to {@link #announceRevocations}. */
  public Set<String> getRevokedClients() {
    return devices.getRevokedClients();
  }

  /** Returns a code that enrols one device within {@code lifetime}. */
  public String createInvitation(Duration lifetime) {
    devices.requireActive();
    return invitations.createInvitation(lifetime);
  }

  /** See {@link SessionGate#acceptStale}. It also accepts a restored state directory. */
  public void acceptStale(@Nullable String requestToken) {
    gate.acceptStale(requestToken);
    saveRestoreOutcome();
  }

  /** Stops or resumes all peer traffic. The setting survives a restart. */
  public void setPaused(boolean paused) {
    pause.setPaused(paused);
  }

  /** Stops all work, closes the store and releases the lock. Idempotent. */
  @Override
  public synchronized void close() {
    closeAll(resources);
  }

  /** The snapshot also counts retired volumes; only then is the tree, which may wait, asked. */
  private long countFiles(ReplicaSnapshot snapshot) {
    return snapshot.getHousehold().retiredVolumes().isEmpty()
        ? snapshot.getFileCount()
        : tree.getView().getFileCount();
  }

  /** A backup's invitations must be closed durably before the evidence of the restore is gone. */
  private void saveRestoreOutcome() {
    invitations.closeExpiredInvitations();
    restoreDetector.renewFile();
  }

  private void updateStoreWarnings() {
    storeWarnings = StoreOpener.findWarnings(directory);
  }

  private void startSyncing(byte[] publicKey) {
    // Peers must be gone before the services that answer them close.
    registerForClose(devices::saveKnownMembers);
    registerForClose(transport);
    var _ =
        transport
            .start(new PeerHandler(replica, engine, content, uploads, invitations, devices))
            .orTimeout(STARTUP_GRACE.toMillis(), TimeUnit.MILLISECONDS)
            .whenComplete((_, _) -> engine.endStartupGrace());
    registerForClose(engine.startTimer());
    Job meteredCheck = registerForClose(meteredLink.startChecks(scheduler));
    try {
      registerForClose(
          Platform.detectPlatform()
              .watchRoutes(() -> {
                transport.handleRouteChange();
                meteredCheck.signalAfter(MeteredLink.SETTLE_DELAY);
              }));
    } catch (IOException e) {
      LoggerFactory.getLogger(Node.class)
          .info("routes are polled, because their notifications are denied: {}", e.getMessage());
    }
    repeatJob(
        "releasing a replaced index", Scheduler.POLL_INTERVAL, new ReplacedIndexCollector(replica));
    PresencePublisher presence = new PresencePublisher(replica);
    repeatJob(
        "publishing this device's addresses",
        Scheduler.POLL_INTERVAL,
        () -> {
          directory.restoreReserve();
          pause.createMissingFile();
          comparer.signal();
          transport.refresh();
          presence.publishIfChanged(transport.getAddresses());
          devices.restoreOwnMemberRecord(publicKey);
          updateStoreWarnings();
        });
    repeatJob(
        "saving members and retirements",
        Scheduler.POLL_INTERVAL,
        () -> {
          devices.saveKnownMembers();
          devices.recordMissingRetirements();
        });
    repeatJob("closing expired invitations", Scheduler.POLL_INTERVAL, this::saveRestoreOutcome);
    runAfterCommits("publishing the time zone", new ZonePublisher(replica)::publishOffsets);
    runAfterCommits("converting folder edits of version 0.1.0", tree::convertLegacyFolderEdits);
  }

  private void repeatJob(String name, Duration interval, Runnable work) {
    registerForClose(scheduler.createJob(name, WorkClass.BLOCKING, work)).repeatEvery(interval);
  }

  /** Runs {@code work} soon after commits, once the replica is complete and accepts changes. */
  private void runAfterCommits(String name, Runnable work) {
    Job job =
        scheduler.createJob(
            name,
            WorkClass.MAINTENANCE,
            () -> {
              DeviceState state = devices.getState();
              if (state == DeviceState.RECOVERING) {
                throw new CancellationException("the replica is recovering");
              }
              if (state.allows(Capability.RECORD)) {
                work.run();
              }
            });
    registerForClose(job).signalAfter(Scheduler.POLL_INTERVAL);
    replica.addListener(_ -> job.signalAfter(Scheduler.POLL_INTERVAL));
  }

  private <T extends AutoCloseable> T registerForClose(T resource) {
    resources.push(resource);
    return resource;
  }

  private static void closeAll(Deque<AutoCloseable> resources) {
    while (!resources.isEmpty()) {
      AutoCloseable resource = resources.pop();
      try {
        resource.close();
      } catch (Exception e) {
        LoggerFactory.getLogger(Node.class).warn("cannot close {}", resource, e);
      }
    }
  }
}
