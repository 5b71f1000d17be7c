package hometree.backup;

import hometree.index.Household;
import hometree.model.Body;
import hometree.model.DeviceId;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.RecordType;
import hometree.replica.Futures;
import hometree.scan.ignore.ReservedNames;
import hometree.scan.volume.ManagedFlag;
import hometree.tree.Entry;
import hometree.tree.TreeView;
import hometree.tree.name.TreePaths;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Defines, reports and restores backups, on any device. Thread-safe. Failures are {@link
 * HometreeException}s.
 */
public final class BackupService implements AutoCloseable {
  /**
   * Entries that are read from {@code volume}.
   *
   * @param nextCursor null on the last page
   * @param warnings why the restored path may have had other entries than all pages list
   */
  public record RestorePage(
      Id volume, List<RestoredFile> files, @Nullable String nextCursor, List<String> warnings) {}

  /** {@code subdirectory} is one name below {@code Backups}, or empty. */
  private record Target(Id volume, String subdirectory) {}

  public static final int MAX_BACKUP_COUNT = 200;

  private final BackupContext context;
  private final BackupHost host;
  private final BackupAdopter adopter;
  private final DeletedCopySweeper sweeper;
  private final RestorePlans restorePlans = new RestorePlans();

  /** Starts the backups that this device hosts. */
  public BackupService(BackupContext context) {
    this.context = context;
    host = new BackupHost(context);
    adopter = new BackupAdopter(context);
    sweeper = new DeletedCopySweeper(context);
    context.content().getBackupTransfers().serveBackups(host);
  }

  /**
   * Backs up {@code path} to the managed volume of {@code target}, or resumes that backup.
   *
   * @param keepDays null keeps the retention of an existing backup
   */
  public BackupStatus addBackup(String path, String target, @Nullable Integer keepDays) {
    TreeView view = context.tree().getView();
    Entry source = view.resolveId(view.resolve(path).id());
    if (!source.isDirectory()) {
      throw new HometreeException(
          ErrorCode.NOT_A_DIRECTORY,
          path + " is a file: back up its directory, or a folder that links it");
    }
    var _ = new SourceFiles(view, source); // Refuses a rule that the backup would change.
    Target resolved = resolveTarget(view, target);
    Backup created = Backup.create(resolved.volume(), source, resolved.subdirectory());
    // A backup follows its path to a directory that has replaced its source.
    Backup existing =
        Backup.listAll(view.getSnapshot()).stream()
            .filter(each -> each.volume().equals(created.volume()) && each.hasSource(view, source))
            .max(Comparator.comparing(each -> each.id().equals(created.id())))
            .orElse(null);
    if (existing == null && Backup.listAll(view.getSnapshot()).size() >= MAX_BACKUP_COUNT) {
      throw new HometreeException(
          ErrorCode.LIMIT_EXCEEDED,
          "a household has at most %d backups".formatted(MAX_BACKUP_COUNT));
    }
    int currentDays =
        existing == null
            ? 0
            : Math.max(
                existing.keepDays(), HostReport.read(view.getSnapshot(), existing).keepDays());
    int days =
        keepDays != null ? keepDays : existing == null ? Backup.DEFAULT_KEEP_DAYS : currentDays;
    Backup backup = (existing == null ? created : existing).withSettings(days, false);
    if (days < currentDays) {
      getHostedWorker(backup, "shorten its retention")
          .runCommand(open -> {
            writeDefinition(backup);
            open.setKeepDays(days);
            return true;
          });
    } else {
      writeDefinition(backup);
    }
    return BackupStatus.describeBackup(context.tree().getView(), context, backup);
  }

  /** Returns the backups of {@code path} on the volume of {@code target}; null selects any. */
  public List<BackupStatus> listBackups(@Nullable String path, @Nullable String target) {
    TreeView view = context.tree().getView();
    DeviceId self = context.replica().getDeviceId();
    return selectBackups(view, path, target).stream()
        .filter(
            backup -> path != null || host.isHostOf(backup) || !backup.isSourceWithheld(view, self))
        .map(backup -> BackupStatus.describeBackup(view, context, backup))
        .toList();
  }

  /**
   * Stops one backup. Its copies stay unless {@code deletesCopies}, which only its host may ask.
   */
  public void removeBackup(String path, @Nullable String target, boolean deletesCopies) {
    List<Backup> backups = selectBackups(context.tree().getView(), path, target);
    if (backups.size() > 1) {
      throw new HometreeException(
          ErrorCode.INVALID_REQUEST,
          "%s has %d backups: name the volume of one with --to".formatted(path, backups.size()));
    }
    Backup backup = backups.getFirst();
    BackupWorker worker = deletesCopies ? getHostedWorker(backup, "delete its copies") : null;
    writeDefinition(backup.withSettings(backup.keepDays(), true));
    if (worker != null) {
      worker.runCommandInsteadOfPlan(open -> {
        open.deleteCopies();
        worker.closeBackup();
        return context
            .replica()
            .write(transaction -> {
              transaction.putResolved(
                  HostReport.getKey(backup), Body.ofTombstone(RecordType.PROPERTY));
              return transaction.putResolved(
                  backup.getKey(), Body.ofTombstone(RecordType.PROPERTY));
            });
      });
    }
  }

  /** Lets the versions of the selected backups on this device expire again. */
  public void acceptLosses(@Nullable String path, @Nullable String target) {
    for (Backup backup : selectHostedBackups(path, target, "accept its changes")) {
      host.getWorker(backup)
          .runCommand(open -> {
            open.acceptLosses();
            return open.advanceBackup(backup);
          });
    }
  }

  /** Reads every copy of the selected backups on this device, and returns when that has ended. */
  public void verifyCopies(@Nullable String path, @Nullable String target) {
    for (Backup backup : selectHostedBackups(path, target, "verify it")) {
      BackupWorker worker = host.getWorker(backup);
      CompletableFuture<Boolean> end = new CompletableFuture<>();
      worker.runCommand(open -> {
        open.scrubber.startSweep(end);
        return true;
      });
      var _ = Futures.awaitResult(end);
      worker.runCommand(open -> open.advanceBackup(backup));
    }
  }

  /**
   * Returns a page of the entries at or below {@code path} at {@code millis}.
   *
   * @param millis {@link Long#MAX_VALUE} for the present
   */
  public RestorePage listRestoredFiles(
      String path, @Nullable String target, long millis, @Nullable String cursor) {
    return cursor != null
        ? restorePlans.readPage(cursor)
        : restorePlans.readFirstPage(
            new RestorePlan(
                context, selectBackups(context.tree().getView(), null, target), path, millis));
  }

  @Override
  public void close() {
    sweeper.close();
    adopter.close();
    host.close();
  }

  /** The part of {@code target} below its volume need not exist. */
  private static Target resolveTarget(TreeView view, String target) {
    List<String> names = TreePaths.splitPath(target);
    int depth = 0;
    Entry root = view.resolve(TreePaths.ROOT);
    while (root.volume().isNone() && depth < names.size()) {
      root = view.resolve("/" + String.join("/", names.subList(0, ++depth)));
    }
    if (root.volume().isNone() || !ManagedFlag.isManaged(view.getSnapshot(), root.volume())) {
      throw new HometreeException(
          ErrorCode.INVALID_PATH,
          "%s is not in a managed volume: add one with `hometree volume add PATH --name NAME --managed`"
              .formatted(target));
    }
    if (depth < names.size()
        && ReservedNames.BACKUPS.toString().equalsIgnoreCase(names.get(depth))) {
      depth++;
    }
    return new Target(root.volume(), String.join(" ", names.subList(depth, names.size())));
  }

  private static List<Backup> selectBackups(
      TreeView view, @Nullable String path, @Nullable String target) {
    Household household = view.getSnapshot().getHousehold();
    List<Backup> live = Backup.listAll(view.getSnapshot());
    // A backup whose volume was removed shows until it is stopped or replaced.
    List<Backup> orphans =
        Backup.listOrphans(view.getSnapshot()).stream()
            .filter(orphan ->
                !orphan.isStopped()
                    && (target == null
                        || target.equals(
                            Objects.requireNonNull(household.volumes().get(orphan.volume()))
                                .name()))
                    && live.stream()
                        .noneMatch(
                            each -> !each.isStopped() && each.sourceId().equals(orphan.sourceId())))
            .toList();
    Id volume =
        target == null ? null : orphans.isEmpty() ? resolveTarget(view, target).volume() : Id.NONE;
    List<Backup> backups =
        Stream.concat(
                live.stream().filter(backup -> volume == null || backup.volume().equals(volume)),
                orphans.stream())
            .filter(backup -> path == null || backup.hasSourcePath(view, path))
            .toList();
    if (path != null && backups.isEmpty()) {
      throw new HometreeException(
          ErrorCode.NOT_FOUND, path + " is not the source of a backup: see `hometree backup list`");
    }
    return backups;
  }

  private List<Backup> selectHostedBackups(
      @Nullable String path, @Nullable String target, String action) {
    List<Backup> backups = selectBackups(context.tree().getView(), path, target);
    if (backups.isEmpty()) {
      throw new HometreeException(
          ErrorCode.NOT_FOUND, "there is no backup: see `hometree backup add`");
    }
    List<Backup> hosted = backups.stream().filter(host::isHostOf).toList();
    if (hosted.isEmpty()) {
      throw createHostRefusal(backups.getFirst(), action);
    }
    return hosted;
  }

  private BackupWorker getHostedWorker(Backup backup, String action) {
    if (!host.isHostOf(backup)) {
      throw createHostRefusal(backup, action);
    }
    return host.getWorker(backup);
  }

  private HometreeException createHostRefusal(Backup backup, String action) {
    if (backup.isOrphan(context.replica().getSnapshot())) {
      return new HometreeException(
          ErrorCode.OWNER_UNREACHABLE, backup.sourcePath() + ": " + backup.describeRemovedVolume());
    }
    Household household = context.replica().getSnapshot().getHousehold();
    return new HometreeException(
        ErrorCode.FORBIDDEN,
        "only the host of the backup of %s can %s: run this on device \"%s\""
            .formatted(
                backup.sourcePath(),
                action,
                household.getDeviceName(
                    Objects.requireNonNull(household.volumes().get(backup.volume())).host())));
  }

  private void writeDefinition(Backup backup) {
    context
        .replica()
        .write(transaction -> transaction.putResolved(backup.getKey(), backup.encodeBody()));
  }
}
