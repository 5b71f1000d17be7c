package hometree.content.peer;

import hometree.content.Availability;
import hometree.content.ContentPeers;
import hometree.content.ListedFile;
import hometree.content.Sources;
import hometree.content.VolumeReport;
import hometree.content.cache.ContentKey;
import hometree.index.Household;
import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.DeviceId;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.Member;
import hometree.model.RecordKey;
import hometree.model.Volume;
import hometree.replica.Replica;
import hometree.runtime.SystemTaskRunner;
import hometree.scan.read.LocalFiles;
import hometree.scan.status.ScanProgress;
import hometree.tree.copies.BackupCopies;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Knows which devices and volumes are reachable, and explains those that are not. Thread-safe. */
public final class Reachability {
  private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(2);
  private static final Duration MAX_PROGRESS_AGE = Duration.ofSeconds(10);

  /** What a host last said about its volumes. Unplugging a drive writes no record. */
  private static final class HostState {
    final AtomicLong refreshDueNanos = new AtomicLong(System.nanoTime());
    volatile VolumeReport report = VolumeReport.EMPTY;
    volatile long reportNanos;

    /** The start of the timeout after which a read was last refused, or null if none was. */
    volatile @Nullable Long unansweredSinceNanos;
  }

  private final Replica replica;
  private final LocalFiles localFiles;
  private final ContentPeers peers;
  private final ConnectionPool pool;
  private final Map<DeviceId, HostState> hosts = new ConcurrentHashMap<>();

  public Reachability(
      Replica replica, LocalFiles localFiles, ContentPeers peers, ConnectionPool pool) {
    this.replica = replica;
    this.localFiles = localFiles;
    this.peers = peers;
    this.pool = pool;
  }

  /** Never blocks: it asks the host in the background, and only while someone is listing. */
  public Availability getVolumeAvailability(Id volume, DeviceId host) {
    if (volume.isNone() ? host.equals(replica.getDeviceId()) : localFiles.isAvailable(volume)) {
      return Availability.LOCAL;
    }
    if (!peers.isReachable(host)) {
      return Availability.OFFLINE;
    }
    HostState state = pollHost(host);
    return state.report.absentVolumes().contains(volume) || isSilentSinceRefusal(host, state)
        ? Availability.OFFLINE
        : Availability.ONLINE;
  }

  /** Returns the best availability among the current backups of {@code key}. Never blocks. */
  public Availability getBackupAvailability(ContentKey key) {
    ReplicaSnapshot snapshot = replica.getSnapshot();
    int row =
        key.file().isNone() ? RecordTable.NONE : snapshot.findRow(RecordKey.ofEntity(key.file()));
    Set<Id> volumes =
        row == RecordTable.NONE ? Set.of() : BackupCopies.findCurrentVolumes(snapshot, row);
    if (volumes.isEmpty()
        || !snapshot.getTable().readWinner(row).contentVersion().equals(key.version())) {
      return Availability.OFFLINE;
    }
    Availability best =
        Collections.min(
            volumes.stream()
                .map(id ->
                    getVolumeAvailability(
                        id,
                        Objects.requireNonNull(snapshot.getHousehold().volumes().get(id)).host()))
                .toList());
    return best == Availability.LOCAL ? Availability.CACHED : best;
  }

  /** Returns whether the owner of {@code file} also hosts a current backup of it. */
  boolean isBackedUpByOwner(ListedFile file) {
    ReplicaSnapshot snapshot = replica.getSnapshot();
    int row = snapshot.findRow(RecordKey.ofEntity(file.getKey().file()));
    return row != RecordTable.NONE
        && BackupCopies.findCurrentVolumes(snapshot, row).stream()
            .map(id -> Objects.requireNonNull(snapshot.getHousehold().volumes().get(id)).host())
            .anyMatch(file.volume().host()::equals);
  }

  private boolean isSilentSinceRefusal(DeviceId host, HostState state) {
    Long sinceNanos = state.unansweredSinceNanos;
    if (sinceNanos == null) {
      return false;
    }
    if (peers.getReplyAge(host).compareTo(Duration.ofNanos(System.nanoTime() - sinceNanos)) >= 0) {
      return true;
    }
    state.unansweredSinceNanos = null;
    return false;
  }

  /** Never blocks, so the first call after a pause returns null. */
  public @Nullable ScanProgress findRemoteScan(Id volume, DeviceId host) {
    if (!peers.isReachable(host)) {
      return null;
    }
    HostState state = pollHost(host);
    if (System.nanoTime() - state.reportNanos > MAX_PROGRESS_AGE.toNanos()) {
      return null;
    }
    return state.report.runningScans().stream()
        .filter(scan -> scan.volume().equals(volume))
        .findAny()
        .orElse(null);
  }

  /**
   * Returns whether {@code host} has reported {@code volume} as absent after {@code sinceNanos}.
   */
  boolean isReportedAbsent(Id volume, DeviceId host, long sinceNanos) {
    HostState state = pollHost(host);
    return state.reportNanos - sinceNanos > 0 && state.report.absentVolumes().contains(volume);
  }

  /** Returns the last known state of {@code host}, and refreshes it in the background if due. */
  private HostState pollHost(DeviceId host) {
    HostState state = hosts.computeIfAbsent(host, _ -> new HostState());
    long nowNanos = System.nanoTime();
    long dueNanos = state.refreshDueNanos.get();
    if (nowNanos - dueNanos >= 0
        && state.refreshDueNanos.compareAndSet(dueNanos, nowNanos + REFRESH_INTERVAL.toNanos())) {
      SystemTaskRunner.NETWORK_EXECUTOR.execute(() -> refreshHost(host, state));
    }
    return state;
  }

  /** Returns whether {@code volume} is attached to this device, without asking any peer. */
  public boolean isAttached(Id volume) {
    return localFiles.isAvailable(volume);
  }

  public Sources getSources() {
    List<Id> volumes =
        replica.getSnapshot().getHousehold().volumes().entrySet().stream()
            .filter(entry ->
                getVolumeAvailability(entry.getKey(), entry.getValue().host())
                    != Availability.OFFLINE)
            .map(Map.Entry::getKey)
            .toList();
    return new Sources(listReachableDevices(), volumes);
  }

  List<DeviceId> listReachableDevices() {
    return replica.getSnapshot().getHousehold().getActiveMembers().stream()
        .map(Member::id)
        .filter(peers::isReachable)
        .toList();
  }

  /**
   * Returns the error for an uncached file, naming the device or drive that is needed. A silent
   * owner is offline from now until it answers.
   *
   * @param ownerRefusal the cause and remedy that the owner gave, or null if it did not answer
   */
  HometreeException createRefusal(ListedFile file, @Nullable String ownerRefusal) {
    Volume volume = file.volume();
    String host = replica.getSnapshot().getHousehold().getDeviceName(volume.host());
    if (ownerRefusal == null
        && peers.isReachable(volume.host())
        && !pool.isResponsive(volume.host())) {
      hosts.computeIfAbsent(volume.host(), _ -> new HostState()).unansweredSinceNanos =
          System.nanoTime() - Protocol.REFUSAL_TIMEOUT.toNanos();
    }
    String message;
    if (ownerRefusal != null || volume.host().equals(replica.getDeviceId())) {
      message =
          "the file is not cached and device \"%s\" cannot read it: %s"
              .formatted(host, ownerRefusal != null ? ownerRefusal : file.describeDetachedVolume());
    } else {
      message =
          "device \"%s\"%s is unreachable%s and the file is not cached; %s%s"
              .formatted(
                  host,
                  volume.portable() ? ", which last had drive \"" + volume.name() + "\"," : "",
                  describeLastSeen(volume.host()),
                  volume.portable()
                      ? "attach the drive to a connected device"
                      : "connect that device",
                  describeIndirectRoute(volume.host()));
    }
    return new HometreeException(ErrorCode.OWNER_UNREACHABLE, message);
  }

  private String describeIndirectRoute(DeviceId device) {
    Household household = replica.getSnapshot().getHousehold();
    List<String> routes = peers.describeRoutes(device, household::getDeviceName);
    return routes.isEmpty() || routes.contains("direct")
        ? ""
        : " (it does not answer " + routes.getFirst() + ")";
  }

  private String describeLastSeen(DeviceId device) {
    Instant lastSeen = peers.findLastSeen(device);
    if (lastSeen == null) {
      return "";
    }
    Duration age = Duration.between(lastSeen, Instant.now());
    if (age.toDays() > 1) {
      return " (last seen " + age.toDays() + " days ago)";
    }
    if (age.toHours() > 1) {
      return " (last seen " + age.toHours() + " hours ago)";
    }
    return age.toMinutes() > 1
        ? " (last seen " + age.toMinutes() + " minutes ago)"
        : " (last seen moments ago)";
  }

  private void refreshHost(DeviceId host, HostState state) {
    if (state.unansweredSinceNanos != null) {
      peers.sendPing(host); // Another route may answer.
    }
    peers.requestVolumeReport(
        host,
        report -> {
          state.report = report;
          state.reportNanos = System.nanoTime();
        });
  }
}
