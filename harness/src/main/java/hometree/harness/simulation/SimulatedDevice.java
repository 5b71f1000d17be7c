package hometree.harness.simulation;

import hometree.harness.identity.DeviceClient;
import hometree.harness.identity.DeviceClient.CopyReport;
import hometree.harness.identity.DeviceState;
import hometree.harness.identity.DeviceState.Leaf;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.runtime.DiskQueue;
import hometree.scan.VolumeManager;
import hometree.scan.compare.CopyComparer;
import hometree.tree.Edit;
import hometree.tree.Entry;
import hometree.tree.TreeEditor;
import hometree.tree.TreeView;
import hometree.tree.identity.Side;
import hometree.tree.report.Copies;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One process with its scanners, as a client reaches it. */
final class SimulatedDevice implements DeviceClient {
  /** The parent of every volume's root. Nothing reads it from the real file system. */
  static final Path MOUNT_DIRECTORY = Path.of("/simulated");

  /** The refusals that a fault, or a change after the client's last read, explains. */
  private static final Set<ErrorCode> EXPECTED_CODES =
      Set.of(
          ErrorCode.STORAGE_FAILURE,
          ErrorCode.REPLICA_BEHIND,
          ErrorCode.EDIT_CONFLICT,
          ErrorCode.NOT_FOUND);

  private static final long COMPARISON_INTERVAL_MICROS = 250 * EventQueue.MILLISECOND;

  final SimulatedProcess process;
  final VolumeManager volumes;

  private final CopyComparer comparer;

  SimulatedDevice(World world, SimulatedProcess process, SimulatedDisks disks) {
    this.process = process;
    volumes =
        VolumeManager.open(
            process.replica,
            new SimulatedScanEnvironment(world, process, disks.blocker),
            MOUNT_DIRECTORY.resolve("state"),
            process.engine::isRecovering,
            new SimulatedSegments(process, disks.segments, world.counters),
            root ->
                new SimulatedVolume(
                    root.getFileName().toString(),
                    disks.getFileSystem(root.getFileName().toString()),
                    disks,
                    process,
                    world.random));
    comparer =
        new CopyComparer(
            process.replica,
            process.tree::getView,
            volumes.getLocalFiles(),
            () -> process.engine.isRecovering() || volumes.isScanning(),
            () -> world.getMonotonicNanos() / 1_000_000);
    volumes.setDigestRequester(comparer::requestDigest);
    scheduleComparison();
    new ReadsMatchContentVersions(world, process, volumes.getLocalFiles(), disks).scheduleRead();
  }

  boolean isServing() {
    return process.isAlive() && !process.isFrozen() && !process.engine.isRecovering();
  }

  /** Returns whether {@code request} succeeded. Only a fault may make it fail. */
  boolean tryRequest(Runnable request) {
    if (!isServing()) {
      return false;
    }
    try {
      process.runBlockingTask(request);
      return process.isAlive();
    } catch (RuntimeException e) {
      if (process.indexDamage.explainsFailure(e)
          || (e instanceof HometreeException refusal
              && EXPECTED_CODES.contains(refusal.getCode()))) {
        return false;
      }
      throw e;
    }
  }

  @Override
  public @Nullable DeviceState readState() {
    if (isServing()) {
      process.finishQueuedCommits();
    }
    return isServing() && !process.indexDamage.isSuspect()
        ? DeviceStateReader.readState(process.tree.getView())
        : null;
  }

  @Override
  public CopyReport locateCopies(String id) {
    TreeView view = process.tree.getView();
    Copies copies = Copies.locateFile(view, view.resolveId(id));
    return new CopyReport(
        copies.files().stream()
            .map(Entry::path)
            .map(String::valueOf)
            .map(DeviceState::toVolumePath)
            .toList(),
        copies.deviceCount());
  }

  @Override
  public void createAlbum() {
    process.runBlockingTask(() -> getEditor().putFolder(ALBUM_PATH, "", List.of()));
  }

  @Override
  public boolean writeField(String id, String field, @Nullable String value, @Nullable Leaf base) {
    List<Id> ids = List.of(Id.parse(id));
    if (field.equals(DeviceState.LINK_FIELD)) {
      return tryRequest(
          value == null
              ? () -> getEditor().removeLinks(ALBUM_PATH, ids)
              : () -> getEditor().addLinks(ALBUM_PATH, ids));
    }
    boolean isTag = field.startsWith(DeviceState.TAG_PREFIX);
    List<String> tags =
        isTag ? List.of(field.substring(DeviceState.TAG_PREFIX.length())) : List.of();
    Edit edit =
        new Edit(
            ids.getFirst(),
            isTag ? Map.of() : Map.of(field, Objects.requireNonNullElse(value, "")),
            value == null ? List.of() : tags,
            value == null ? tags : List.of(),
            Map.of(field, base == null ? Id.NONE : Id.parse(base.revision())));
    return tryRequest(() -> getEditor().applyEdits(List.of(edit)));
  }

  @Override
  public boolean resolveConflict(Leaf kept, List<Leaf> discarded) {
    return tryRequest(() ->
        getEditor()
            .resolveConflict(
                Id.parse(kept.revision()),
                discarded.stream().map(leaf -> Id.parse(leaf.revision())).toList()));
  }

  @Override
  public boolean attachMissing(String missingId, String liveId) {
    return tryRequest(() -> getEditor().attachMissing(Id.parse(missingId), Id.parse(liveId)));
  }

  @Override
  public boolean dismissMissing(String missingId) {
    return tryRequest(() -> getEditor().dismissMissing(List.of(Id.parse(missingId))));
  }

  @Override
  public boolean detachEntry(String id, String side) {
    return !process.tree.getView().describeComponent(Id.parse(id)).members().isEmpty()
        && tryRequest(() -> getEditor().detachEntry(Id.parse(id), Map.of(), Side.parse(side)));
  }

  @Override
  public boolean isSynchronous() {
    return true;
  }

  @Override
  public boolean mayHoldRevision(String revision) {
    return process.replica.getSnapshot().covers(Id.parse(revision));
  }

  private void scheduleComparison() {
    process.schedule(
        COMPARISON_INTERVAL_MICROS,
        () -> {
          process.runBlockingTask(() ->
              process
                  .replica
                  .getJobMonitor()
                  .runJob(
                      "comparing files",
                      () -> DiskQueue.callWithoutBlockedDisks(comparer::runStep)));
          scheduleComparison();
        });
  }

  private TreeEditor getEditor() {
    return process.tree.getEditor();
  }
}
