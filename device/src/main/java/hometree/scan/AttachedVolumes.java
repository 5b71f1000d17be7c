package hometree.scan;

import static hometree.model.ErrorCode.ALREADY_EXISTS;
import static hometree.model.ErrorCode.INVALID_PATH;
import static hometree.model.ErrorCode.NOT_FOUND;
import static hometree.model.ErrorCode.REPLICA_BEHIND;
import static hometree.model.ErrorCode.STORAGE_FAILURE;
import static java.util.Objects.requireNonNull;

import hometree.index.Household;
import hometree.index.ReplicaSnapshot;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.Volume;
import hometree.replica.Replica;
import hometree.runtime.DiskQueue;
import hometree.scan.baseline.BaselineTable;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.ScanEnvironment;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.disk.VolumeMount;
import hometree.scan.disk.VolumePath;
import hometree.scan.ignore.ExcludedDirectory;
import hometree.scan.ignore.IgnoreFile;
import hometree.scan.read.LocalFiles;
import hometree.scan.read.VerifiedFiles;
import hometree.scan.status.IgnoreOptions;
import hometree.scan.status.ScanStoppedException;
import hometree.scan.status.VolumeActivity;
import hometree.scan.status.VolumeStatus;
import hometree.scan.status.VolumeStatus.State;
import hometree.scan.volume.Attachment;
import hometree.scan.volume.AttachmentRecords;
import hometree.scan.volume.DriveBundles;
import hometree.scan.volume.DriveLocator;
import hometree.scan.volume.ManagedFlag;
import hometree.scan.volume.ReaddedVolumes;
import hometree.scan.volume.SharedClasses;
import hometree.scan.volume.VolumeMounts;
import hometree.scan.volume.VolumeNames;
import hometree.scan.volume.VolumeOverlaps;
import hometree.scan.volume.VolumeRegistrar;
import hometree.scan.volume.VolumeRetirement;
import hometree.store.KeyValueStore.Mutation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The {@link VolumeManager}: one {@link VolumeScanner} for each attachment. */
final class AttachedVolumes implements VolumeManager {
  /** Names both jobs of the locator's thread, so that a success of either ends a warning. */
  private static final String JOB_NAME = "locating volumes";

  private static final Duration RECONCILIATION_DELAY = Duration.ofSeconds(1);

  private final Replica replica;
  private final ScanEnvironment environment;
  private final ScanEnvironment.Scheduler locatorThread;
  private final Path stateDirectory;
  private final BooleanSupplier isRecovering;
  private final DriveBundles bundles;
  private final VolumeDisks disks;
  private final Map<Id, VolumeScanner> scanners = new ConcurrentHashMap<>();
  private final IdentityService identities;
  private final AttachmentRecords records;
  private final VolumeOverlaps overlaps;
  private final AtomicBoolean isReconciliationScheduled = new AtomicBoolean();
  private final Consumer<ReplicaSnapshot> commitListener;

  /** The recorded attachments that are not stored locally, and whose disk was not found. */
  private volatile List<Attachment> lostAttachments = List.of();

  AttachedVolumes(
      Replica replica,
      ScanEnvironment environment,
      Path stateDirectory,
      BooleanSupplier isRecovering,
      DriveBundles bundles,
      Function<Path, VolumeFileSystem> fileSystems) {
    this.replica = replica;
    this.environment = environment;
    locatorThread = environment.createScheduler("drive-locator");
    this.isRecovering = isRecovering;
    this.bundles = bundles;
    identities = new IdentityService(replica, environment, scanners, isRecovering);
    disks = new VolumeDisks(environment, fileSystems, identities::requestFullRound);
    this.stateDirectory = disks.resolveLinks(stateDirectory);
    records = new AttachmentRecords(replica);
    overlaps = new VolumeOverlaps(records);
    commitListener = _ -> scheduleReconciliation();
    for (Attachment attachment : Attachment.loadAll(replica.getStore())) {
      startScanner(attachment, disks.openDisk(attachment.root()));
    }
    identities.start();
    replica.addListener(commitListener);
    scheduleReconciliation();
  }

  @Override
  public VolumeStatus addVolume(
      Path path,
      @Nullable String name,
      boolean portable,
      IgnoreOptions options,
      List<VolumePath> excludedPaths) {
    return attachVolume(path, name, portable, options, excludedPaths, /* isManaged= */ false);
  }

  @Override
  public VolumeStatus addManagedVolume(Path path, String name, boolean portable) {
    return attachVolume(
        path, name, portable, IgnoreOptions.INCLUDE_ALL, List.of(), /* isManaged= */ true);
  }

  @Override
  public @Nullable Path findManagedRoot(Id volume) {
    VolumeScanner scanner = scanners.get(volume);
    return scanner != null && !isRecovering.getAsBoolean() && scanner.isWritable()
        ? scanner.getAttachment().root()
        : null;
  }

  @Override
  public @Nullable Path findReadableManagedRoot(Id volume) {
    VolumeScanner scanner = scanners.get(volume);
    return scanner != null && !isRecovering.getAsBoolean() && scanner.hasManagedDisk()
        ? scanner.getAttachment().root()
        : null;
  }

  @Override
  public void checkDisk(Id volume) {
    VolumeScanner scanner = scanners.get(volume);
    if (scanner != null) {
      var _ = awaitCommand(scanner, scanner.recordPaths(List.of()));
    }
  }

  @Override
  public void recordPaths(Id volume, List<VolumePath> paths) {
    VolumeScanner scanner = getScanner(volume.toString());
    if (!awaitCommand(scanner, scanner.recordPaths(paths))) {
      throw new HometreeException(
          scanner.hasManagedDisk() ? STORAGE_FAILURE : ErrorCode.OWNER_UNREACHABLE,
          "the host cannot record the change now; try again, or see \"hometree status\" there");
    }
  }

  @Override
  public boolean isIgnored(Id volume, VolumePath path, boolean isDirectory) {
    VolumeScanner scanner = scanners.get(volume);
    return scanner != null && scanner.isIgnored(path, isDirectory);
  }

  @Override
  public boolean isUnmounted(Id volume, Id directory, VolumePath path) {
    VolumeScanner scanner = scanners.get(volume);
    return scanner != null && scanner.isUnmounted(directory, path);
  }

  @Override
  public Predicate<VolumePath> createDisplacedFileFilter(Id volume, VolumePath newRoot) {
    return getScanner(volume.toString()).createDisplacedFileFilter(newRoot);
  }

  private VolumeStatus attachVolume(
      Path path,
      @Nullable String name,
      boolean portable,
      IgnoreOptions options,
      List<VolumePath> excludedPaths,
      boolean isManaged) {
    requireRecovered();
    Path root = disks.resolveLinks(path);
    VolumeScanner repaired = isManaged ? restoreManagedFlag(root) : null;
    if (repaired != null) {
      return repaired.getStatus();
    }
    requireSeparate(root);
    VolumeDisks.Disk disk = disks.openDisk(root);
    VolumeFileSystem fileSystem = disk.sharedView();
    try {
      FileStatus status = fileSystem.readStatus(VolumePath.ROOT);
      if (status == null || !status.isDirectory()) {
        throw new HometreeException(
            INVALID_PATH, root + " is not a directory; check the path and mount its drive");
      }
      // Unlike the root's own status, this needs permission to enter the directory.
      fileSystem.readStatus(VolumePath.ROOT.resolve(IgnoreFile.NAME));
      requireUserFiles(root, fileSystem);
      List<ExcludedDirectory> excluded = ExcludedDirectory.readAll(fileSystem, excludedPaths);
      // The volume's own record may be in one of its bundles.
      bundles.importBundles(root);
      // The import can take minutes, so only the registration excludes other commands.
      synchronized (this) {
        requireSeparate(root);
        VolumeRegistrar registrar =
            new VolumeRegistrar(
                replica,
                fileSystem,
                status,
                Objects.requireNonNullElse(name, Objects.toString(path.getFileName(), "")),
                portable,
                isManaged);
        Id known = registrar.findKnownVolume(/* isNameChosen= */ name != null);
        Attachment attachment;
        if (known == null) {
          Id replaced = AttachmentRecords.findOriginalVolume(fileSystem, status);
          attachment = registrar.createVolume(root, options, excluded, this::isMounted);
          // Another host may have removed the volume of this disk, under another path.
          if (replaced != null && listRestorableVolumes().containsKey(replaced)) {
            VolumeRetirement.recordReplacedMarker(replica, replaced);
          }
        } else {
          requireAbsentElsewhere(known, root);
          attachment = registrar.adoptVolume(known, root, options, excluded);
        }
        forgetRemovedVolumes(root, fileSystem);
        stopScanner(attachment.volume());
        return startScanner(attachment, disk, status).getStatus();
      }
    } catch (IOException e) {
      throw createAccessFailure(isManaged ? "write in" : "read", root, e);
    }
  }

  /** Returns the scanner of the managed volume at {@code root} if it has lacked its flag's file. */
  private @Nullable VolumeScanner restoreManagedFlag(Path root) {
    for (VolumeScanner scanner : listActiveScanners()) {
      if (scanner.getAttachment().root().equals(root)
          && ManagedFlag.isManaged(replica.getSnapshot(), scanner.getAttachment().volume())
          && !ManagedFlag.hasFile(scanner.getFileSystem())
          && awaitCommand(scanner, scanner.probe())) {
        try {
          ManagedFlag.restoreFile(scanner.getFileSystem());
        } catch (IOException e) {
          throw createAccessFailure("write in", root, e);
        }
        return scanner;
      }
    }
    return null;
  }

  private static HometreeException createAccessFailure(
      String action, Path root, IOException cause) {
    return new HometreeException(
        INVALID_PATH,
        "cannot %s %s: %s; check its permissions"
            .formatted(action, root, ScanStoppedException.describeFailure(cause)),
        cause);
  }

  @Override
  public void recoverFromDrive(Path path) {
    if (isRecovering.getAsBoolean()) {
      bundles.importBundles(disks.resolveLinks(path));
    }
  }

  @Override
  public synchronized VolumeStatus updateOptions(
      String volume, UnaryOperator<IgnoreOptions> update) {
    reconcileAttachments();
    Attachment old = getScanner(volume).getAttachment();
    Attachment updated = new Attachment(old.volume(), old.root(), update.apply(old.options()));
    Volume recorded = requireNonNull(getHousehold().volumes().get(old.volume()));
    boolean isHost = recorded.host().equals(replica.getDeviceId());
    replica.write(transaction -> {
      SharedClasses.updateLimit(transaction, old.volume(), update, isHost);
      return records.writeAttachment(transaction, updated);
    });
    return restartScanner(updated).getStatus();
  }

  @Override
  public @Nullable String findRecordingProblem(Id volume) {
    VolumeScanner scanner = scanners.get(volume);
    return scanner == null ? null : scanner.findRecordingProblem();
  }

  @Override
  public List<VolumeStatus> listVolumes() {
    return listActiveScanners().stream()
        .map(VolumeScanner::getStatus)
        .sorted(Comparator.comparing(VolumeStatus::name))
        .toList();
  }

  @Override
  public List<VolumeActivity> listActivities() {
    return listActiveScanners().stream().map(VolumeScanner::describeActivity).toList();
  }

  @Override
  public List<String> listWarnings() {
    Household household = getHousehold();
    List<String> warnings = new ArrayList<>();
    for (Attachment attachment : lostAttachments) {
      Volume volume = household.volumes().get(attachment.volume());
      if (volume != null && !scanners.containsKey(attachment.volume())) {
        warnings.add(
            ("volume \"%s\" is not scanned or served, because this device was restored and has not"
                    + " recognised it at %s: run `hometree volume add` for it again")
                .formatted(volume.name(), attachment.root()));
      }
    }
    for (VolumeScanner scanner : listActiveScanners()) {
      if (scanner.getDiskQueue().getMonitor().isBlocked()) {
        warnings.add(
            "volume \"%s\" is unavailable: %s"
                .formatted(scanner.getStatus().name(), scanner.describeBlockedDisk()));
      }
    }
    return warnings;
  }

  @Override
  public boolean isScanning() {
    return scanners.values().stream().anyMatch(VolumeScanner::isScanDue);
  }

  @Override
  public List<VolumeStatus> rescanAll() {
    reconcileAttachments();
    followMovedDrives();
    return DiskQueue.callWithoutBlockedDisks(() -> {
      rescan(listActiveScanners(), false);
      return listVolumes();
    });
  }

  @Override
  public VolumeStatus rescanVolume(String volume) {
    reconcileAttachments();
    followMovedDrives();
    return rescanScanner(getScanner(volume), false);
  }

  @Override
  public VolumeStatus acceptVolume(String volume) {
    return rescanScanner(getScanner(volume), true);
  }

  @Override
  public synchronized void removeVolume(String volume) {
    requireRecovered();
    Id id = resolveVolume(volume);
    VolumeScanner scanner = scanners.get(id);
    Volume record = VolumeRegistrar.listActiveVolumes(getHousehold()).get(id);
    // Removing a second copy must not retire the volume that another device scans.
    boolean retires =
        record != null
            && (scanner == null
                || record.host().equals(replica.getDeviceId())
                || getHousehold().retiredDevices().contains(record.host())
                || (record.portable() && lacksMarker(scanner)));
    if (retires) {
      VolumeRetirement.retireVolume(replica, id, true);
    }
    if (scanner != null && retires) {
      // The scanner waits for a restoration, after which its baselines show what has changed.
      restartScanner(scanner.getAttachment());
    } else if (scanner != null) {
      detachVolume(scanner.getAttachment());
    }
  }

  @Override
  public synchronized void restoreVolume(String volume) {
    requireRecovered();
    Id id =
        new VolumeNames(getHousehold(), listRestorableVolumes())
            .requireUnique(volume, "restorable volume");
    VolumeRetirement.restoreVolume(replica, id);
    VolumeScanner scanner = scanners.get(id);
    if (scanner != null) {
      restartScanner(scanner.getAttachment());
    }
  }

  @Override
  public Map<Id, Volume> listRestorableVolumes() {
    ReplicaSnapshot snapshot = replica.getSnapshot();
    Map<Id, Volume> volumes = VolumeRetirement.listRestorableVolumes(snapshot);
    for (Id id : snapshot.getHousehold().retiredVolumes()) {
      VolumeScanner scanner =
          VolumeRetirement.hasReplacedMarker(snapshot, id) ? scanners.get(id) : null;
      // Without a new marker at, above or below the root, the addition was that of a copy.
      if (scanner != null && isMounted(id) && !overlapsActiveVolume(scanner.getFileSystem())) {
        volumes.computeIfAbsent(id, snapshot.getHousehold().volumes()::get);
      }
    }
    return volumes;
  }

  @Override
  public Id resolveVolume(String volume) {
    return listActiveScanners().stream()
        .map(scanner -> scanner.getAttachment())
        .filter(attachment ->
            volume.equals(attachment.volume().toString())
                || volume.equals(attachment.root().toString()))
        .map(Attachment::volume)
        .findFirst()
        .orElseGet(() -> getActiveNames().requireUnique(volume, "volume"));
  }

  @Override
  public LocalFiles getLocalFiles() {
    return new VerifiedFiles(replica, environment, scanners);
  }

  @Override
  public boolean isMatching() {
    return identities.isBehind();
  }

  @Override
  public void setDigestRequester(Consumer<Id> requester) {
    identities.setDigestRequester(requester);
  }

  @Override
  public void close() {
    replica.removeListener(commitListener);
    locatorThread.close();
    stopServices();
  }

  private synchronized void stopServices() {
    identities.close();
    scanners.keySet().forEach(this::stopScanner);
  }

  private VolumeStatus rescanScanner(VolumeScanner scanner, boolean acceptsDisk) {
    rescan(List.of(scanner), acceptsDisk);
    return scanners.getOrDefault(scanner.getAttachment().volume(), scanner).getStatus();
  }

  private void rescan(List<VolumeScanner> targets, boolean acceptsDisk) {
    requireRecovered();
    runCommands(targets, scanner -> scanner.rescan(acceptsDisk));
    for (VolumeScanner scanner : targets) {
      // A closed scanner fails its commands before its state says so.
      if (scanner.isClosed() || scanner.getState() == State.FAILED) {
        List<VolumeScanner> current = listCurrentScanners(targets);
        // A moved drive or new options have replaced the scanner.
        if (current.size() == targets.size() && !current.contains(scanner)) {
          rescan(current, acceptsDisk);
          return;
        }
      }
      if (scanner.getState() == State.FAILED) {
        throw new HometreeException(
            STORAGE_FAILURE,
            "cannot scan " + scanner.getAttachment().root() + ": " + scanner.getMessage());
      }
    }
    requireRecovered();
    identities.matchAfterRescan();
    runCommands(targets, VolumeScanner::flushBundle);
  }

  /** Starts {@code command} on all {@code targets}, and waits for those whose disks answer. */
  private void runCommands(
      List<VolumeScanner> targets, Function<VolumeScanner, CompletableFuture<Boolean>> command) {
    List<CompletableFuture<Boolean>> results = targets.stream().map(command).toList();
    for (int index = 0; index < targets.size(); index++) {
      var _ = awaitCommand(targets.get(index), results.get(index));
    }
  }

  /** Returns {@code result}, or false if the disk of {@code scanner} blocks it. */
  private boolean awaitCommand(VolumeScanner scanner, CompletableFuture<Boolean> result) {
    try {
      scanner.getDiskQueue().awaitCompletion(result);
      return environment.awaitResult(result);
    } catch (DiskQueue.DiskTimeoutException e) {
      return false;
    }
  }

  /** Returns the scanners of the volumes of {@code previous}, after any restart in progress. */
  private synchronized List<VolumeScanner> listCurrentScanners(List<VolumeScanner> previous) {
    return previous.stream()
        .map(scanner -> scanners.get(scanner.getAttachment().volume()))
        .filter(Objects::nonNull)
        .toList();
  }

  private VolumeScanner startScanner(Attachment attachment, VolumeDisks.Disk disk) {
    return startScanner(attachment, disk, null);
  }

  private VolumeScanner startScanner(
      Attachment attachment, VolumeDisks.Disk disk, @Nullable FileStatus addedRoot) {
    Path root = attachment.root();
    VolumePath excluded =
        stateDirectory.startsWith(root)
            ? VolumePath.parse(root.relativize(stateDirectory).toString())
            : null;
    VolumeScanner scanner =
        new VolumeScanner(
            replica,
            environment,
            identities,
            attachment,
            disk,
            excluded,
            () -> isRecovering.getAsBoolean() || records.isOutdated(attachment),
            bundles,
            () ->
                locatorThread.execute(
                    () -> replica.getJobMonitor().runJob(JOB_NAME, this::followMovedDrives)));
    scanners.put(attachment.volume(), scanner);
    scanner.start(addedRoot);
    return scanner;
  }

  private VolumeScanner replaceAttachment(Attachment attachment) {
    replica.getStore().write(List.of(attachment.encodeInsertion()), true);
    return restartScanner(attachment);
  }

  private VolumeScanner restartScanner(Attachment attachment) {
    // The volume stays listed meanwhile.
    requireNonNull(scanners.get(attachment.volume())).close();
    return startScanner(attachment, disks.openDisk(attachment.root()));
  }

  private void detachVolume(Attachment attachment) {
    stopScanner(attachment.volume());
    List<Mutation> deletions = BaselineTable.listDeletions(replica.getStore(), attachment.volume());
    deletions.addAll(VolumeMounts.listDeletions(replica.getStore(), attachment.volume()));
    boolean isDetached = false;
    try {
      isDetached =
          replica.write(transaction -> {
            deletions.forEach(transaction::putLocal);
            records.deleteAttachment(transaction, attachment);
            return true;
          });
    } finally {
      if (!isDetached) {
        startScanner(attachment, disks.openDisk(attachment.root()));
      }
    }
  }

  private void scheduleReconciliation() {
    if (isReconciliationScheduled.compareAndSet(false, true)) {
      locatorThread.schedule(
          RECONCILIATION_DELAY,
          () -> replica.getJobMonitor().runJob(JOB_NAME, this::runReconciliation));
    }
  }

  private void runReconciliation() {
    isReconciliationScheduled.set(false);
    boolean isComplete = false;
    try {
      isComplete = reconcileAttachments();
    } finally {
      if (!isComplete) {
        scheduleReconciliation();
      }
    }
  }

  /**
   * Repeats the changes of attachments that a restore has undone. Returns false if the replica is
   * recovering or a volume's disk was not found.
   */
  private boolean reconcileAttachments() {
    return DiskQueue.callWithoutBlockedDisks(this::applyRecordedAttachments);
  }

  private synchronized boolean applyRecordedAttachments() {
    if (isRecovering.getAsBoolean()) {
      return false;
    }
    for (VolumeScanner scanner : List.copyOf(scanners.values())) {
      Attachment restricted = records.restrictAttachment(scanner.getAttachment());
      if (restricted == null) {
        detachVolume(scanner.getAttachment());
      } else if (!restricted.equals(scanner.getAttachment())) {
        replaceAttachment(restricted);
      } else {
        records.submitIfAbsent(restricted);
      }
    }
    for (Id volume : VolumeRegistrar.listActiveVolumes(getHousehold()).keySet()) {
      // Another device restored it while this one added an overlapping volume.
      if (!scanners.containsKey(volume) && VolumeRetirement.hasOwnFinalRemoval(replica, volume)) {
        VolumeRetirement.retireVolume(replica, volume, false);
      }
    }
    boolean isComplete = true;
    for (VolumeScanner scanner : listActiveScanners()) {
      // The root of a portable drive changes without its record; see followMovedDrives.
      isComplete &= scanner.isPortable() || followRecordedRoot(scanner);
    }
    return reattachVolumes() && isComplete;
  }

  /** Returns false if another root is recorded for {@code scanner} and no root holds its disk. */
  private boolean followRecordedRoot(VolumeScanner scanner) {
    Attachment old = scanner.getAttachment();
    List<Path> roots = records.listOtherRoots(old);
    if (roots.isEmpty()
        || DriveLocator.holdsDrive(replica, old.volume(), scanner.getFileSystem())) {
      return true;
    }
    for (Path root : roots) {
      if (listActiveScanners().stream()
              .noneMatch(other -> !other.equals(scanner) && isNested(root, other))
          && DriveLocator.holdsDrive(replica, old.volume(), disks.openSharedView(root))) {
        Attachment moved = new Attachment(old.volume(), root, old.options());
        restartScanner(replica.write(transaction -> records.writeAttachment(transaction, moved)));
        return true;
      }
    }
    return false;
  }

  /** Returns whether every recorded attachment has a scanner afterwards. */
  private boolean reattachVolumes() {
    List<Attachment> lost = new ArrayList<>();
    for (Map.Entry<Id, Volume> volume :
        VolumeRegistrar.listActiveVolumes(getHousehold()).entrySet()) {
      boolean mayBeHere =
          volume.getValue().portable() || volume.getValue().host().equals(replica.getDeviceId());
      Attachment recorded =
          mayBeHere && !scanners.containsKey(volume.getKey())
              ? records.findAttachment(volume.getKey())
              : null;
      if (recorded != null && !tryReattach(recorded) && !retireIfReadded(recorded)) {
        lost.add(recorded);
      }
    }
    lostAttachments = lost;
    return lost.isEmpty();
  }

  /**
   * Requires the marker, so that no record makes this device share a directory that was not added.
   */
  private boolean tryReattach(Attachment attachment) {
    VolumeDisks.Disk disk = disks.openDisk(attachment.root());
    if (listActiveScanners().stream().anyMatch(other -> isNested(attachment.root(), other))
        || !AttachmentRecords.hasMarker(disk.sharedView(), attachment.volume())) {
      return false;
    }
    replica.getStore().write(List.of(attachment.encodeInsertion()), true);
    startScanner(attachment, disk);
    return true;
  }

  /** Returns whether another volume has the directory of {@code lost}. Its annotations follow. */
  private boolean retireIfReadded(Attachment lost) {
    boolean isReplaced =
        listActiveScanners().stream()
            .anyMatch(scanner ->
                ReaddedVolumes.isReplacedBy(
                    replica.getSnapshot(), lost, scanner.getAttachment(), scanner.getBaselines()));
    if (isReplaced) {
      VolumeRetirement.retireVolume(replica, lost.volume(), false);
    }
    return isReplaced;
  }

  /** Restoring a volume that overlaps {@code root} would list its files twice. */
  private void forgetRemovedVolumes(Path root, VolumeFileSystem fileSystem) {
    for (Id id : getHousehold().retiredVolumes()) {
      VolumeScanner scanner = scanners.get(id);
      if (scanner != null
          && (root.equals(scanner.getAttachment().root()) || isNested(root, scanner))) {
        VolumeRetirement.retireVolume(replica, id, false);
        detachVolume(scanner.getAttachment());
      }
    }
    // A drive has another path on each host. Its marker may be a copy's, so this can be undone.
    VolumeRetirement.listRestorableVolumes(replica.getSnapshot())
        .forEach((id, volume) -> {
          if (volume.portable() && overlaps.overlapsRoot(id, fileSystem)) {
            VolumeRetirement.recordReplacedMarker(replica, id);
          }
        });
  }

  private boolean overlapsActiveVolume(VolumeFileSystem fileSystem) {
    return VolumeRegistrar.listActiveVolumes(getHousehold()).keySet().stream()
        .anyMatch(volume -> overlaps.overlapsRoot(volume, fileSystem));
  }

  private synchronized void followMovedDrives() {
    List<VolumeScanner> active = listActiveScanners();
    for (VolumeScanner scanner : active) {
      if (scanner.isPortable()) {
        Attachment old = scanner.getAttachment();
        listNewRoots(scanner).stream()
            .filter(root ->
                active.stream().noneMatch(other -> !other.equals(scanner) && isNested(root, other)))
            .findFirst()
            .map(root -> new Attachment(old.volume(), root, old.options()))
            .ifPresent(moved -> {
              replaceAttachment(moved);
              if (!isRecovering.getAsBoolean()) {
                records.submitRootIfNew(moved);
              }
            });
      }
    }
  }

  /** A drive that blocks has not left its path, so no copy of it is taken in its stead. */
  private List<Path> listNewRoots(VolumeScanner scanner) {
    List<Path> roots =
        DiskQueue.callWithoutBlockedDisks(() ->
            DriveLocator.listNewRoots(
                replica,
                scanner.getAttachment().volume(),
                scanner.getFileSystem(),
                disks::openSharedView));
    return scanner.getDiskQueue().getMonitor().isBlocked() ? List.of() : roots;
  }

  private void stopScanner(Id volume) {
    VolumeScanner scanner = scanners.remove(volume);
    if (scanner != null) {
      scanner.close();
    }
  }

  private List<VolumeScanner> listActiveScanners() {
    return scanners.values().stream()
        .filter(
            scanner -> !getHousehold().retiredVolumes().contains(scanner.getAttachment().volume()))
        .toList();
  }

  private VolumeScanner getScanner(String volume) {
    List<Id> attached =
        getActiveNames().listMatches(volume).stream().filter(scanners::containsKey).toList();
    Id id = attached.size() == 1 ? attached.getFirst() : resolveVolume(volume);
    VolumeScanner scanner = scanners.get(id);
    if (scanner == null) {
      throw new HometreeException(
          NOT_FOUND, "volume \"" + volume + "\" is attached to another device; rescan it there");
    }
    return scanner;
  }

  private VolumeNames getActiveNames() {
    return new VolumeNames(getHousehold(), VolumeRegistrar.listActiveVolumes(getHousehold()));
  }

  private void requireUserFiles(Path root, VolumeFileSystem fileSystem) {
    if (root.startsWith(stateDirectory)) {
      throw new HometreeException(
          INVALID_PATH, root + " is in hometree's state directory; choose another directory");
    }
    VolumeMount mount = fileSystem.listMounts().get(VolumePath.ROOT);
    if (mount != null && mount.kind() == VolumeMount.Kind.HOMETREE) {
      throw new HometreeException(
          INVALID_PATH,
          root + " is in a mount of the household's tree; choose a directory on a disk");
    }
  }

  private static boolean isNested(Path root, VolumeScanner scanner) {
    Path other = scanner.getAttachment().root();
    return root.startsWith(other) != other.startsWith(root);
  }

  /** Drives may take turns at one mount point, so an absent volume does not occupy its path. */
  private void requireSeparate(Path root) {
    for (VolumeScanner scanner : listActiveScanners()) {
      Path other = scanner.getAttachment().root();
      if (root.equals(other) ? isPresent(scanner) : isNested(root, scanner)) {
        throw new HometreeException(
            ALREADY_EXISTS,
            "%s overlaps volume \"%s\" at %s; a file can be in only one volume"
                .formatted(root, scanner.getStatus().name(), other));
      }
    }
  }

  private void requireAbsentElsewhere(Id volume, Path root) {
    VolumeScanner scanner = scanners.get(volume);
    if (scanner != null && !scanner.getAttachment().root().equals(root) && isPresent(scanner)) {
      throw new HometreeException(
          ALREADY_EXISTS,
          "%s is a copy of the volume at %s; delete its file %s to add it as a new volume"
              .formatted(root, scanner.getAttachment().root(), VolumeRegistrar.MARKER_FILE));
    }
  }

  private boolean isMounted(Id volume) {
    VolumeScanner scanner = scanners.get(volume);
    return scanner != null
        && DiskQueue.callWithoutBlockedDisks(
            () -> AttachmentRecords.hasMarker(scanner.getFileSystem(), volume));
  }

  /** A disk that blocks may have the marker. */
  private boolean lacksMarker(VolumeScanner scanner) {
    return !isMounted(scanner.getAttachment().volume())
        && !scanner.getDiskQueue().getMonitor().isBlocked();
  }

  /** A disk that blocks counts as present, so that no other takes its path or its volume. */
  private boolean isPresent(VolumeScanner scanner) {
    return DiskQueue.callWithoutBlockedDisks(() -> awaitCommand(scanner, scanner.probe()))
        || scanner.getDiskQueue().getMonitor().isBlocked();
  }

  private void requireRecovered() {
    if (isRecovering.getAsBoolean()) {
      throw new HometreeException(
          REPLICA_BEHIND,
          "this device is catching up with its peers; wait, or run `hometree sync accept-stale`");
    }
  }

  private Household getHousehold() {
    return replica.getSnapshot().getHousehold();
  }
}
