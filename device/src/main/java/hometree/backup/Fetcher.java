package hometree.backup;

import hometree.content.Availability;
import hometree.content.ChunkReader;
import hometree.content.MeteredLink;
import hometree.content.OpenedFile;
import hometree.content.cache.ChunkRun;
import hometree.managed.StagedFile;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.Revision;
import hometree.model.Volume;
import hometree.runtime.Pacer;
import hometree.runtime.WorkClass;
import hometree.tree.Entry;
import hometree.tree.copies.Fingerprint;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Downloads the files that a backup lacks into staged files. Each source volume has its own queue
 * and threads, so one that is slow or blocks delays only its own files. Thread-safe.
 */
final class Fetcher implements AutoCloseable {
  /**
   * The staged bytes of the file of {@code revision}, whose copy has no paths yet.
   *
   * @param formerEnding null for the content of {@code revision}; else when that of its predecessor
   *     ended
   */
  record Download(
      Revision revision, Copy copy, StagedFile file, Retention.@Nullable Time formerEnding) {}

  private static final int THREADS_PER_VOLUME = 8;
  private static final int MAX_WAITING_DOWNLOADS = 2048;

  /** Left free, so that the catalog can still be written. */
  static final long RESERVED_BYTES = 4 << 20;

  /** A file with this many copies of the last day, such as a log, is copied once an hour. */
  private static final int MAX_PROMPT_COPIES = 16;

  /** Bounds the work of {@link #noteNewVersions} by that of the changes. */
  private static final int RETRIES_PER_NEW_VERSION = 100;

  private static final Duration MIN_RETRY_DELAY = Duration.ofSeconds(1);
  private static final Duration MAX_RETRY_DELAY = Duration.ofMinutes(10);

  /** One file then asks a metered owner whether it still is. */
  private static final Duration METERED_PROBE_INTERVAL = Duration.ofSeconds(3);

  /** A file that was saved once during its download may just need another. */
  private static final int MAX_UNREPORTED_RESTARTS = 1;

  private static final class VolumeQueue {
    final IdSet pending = new IdSet();
    final IdSet failed = new IdSet();
    int threadCount;
    boolean isOnline;
    Duration retryDelay = MIN_RETRY_DELAY;
    long retryNanos;
    long newVersionCount;
    String problem = "";

    /** The files whose downloads have ended because they changed, with the number of times. */
    final Map<Id, Integer> restartCounts = new HashMap<>();

    /** The files that wait for an hour, or that change faster than they are read. */
    final Map<Id, String> delayReasons = new HashMap<>();

    /** Whether the files would cross this device's link, if it is metered. */
    boolean isRemote;

    /** Null unless the owner has refused because its link is metered. */
    @Nullable String ownerHoldReason;

    long probeNanos;
  }

  private final BackupContext context;
  private final CopyStore store;
  private final Predecessors predecessors;
  private final Runnable onProgress;
  private final Pacer pacer;

  // Guarded by this.
  private final Map<Id, VolumeQueue> queues = new HashMap<>();
  private final List<Download> downloads = new ArrayList<>();

  /** The files from the start of their download until {@link #finishDownloads}. */
  private final Set<Id> activeFiles = new HashSet<>();

  private final Set<Id> repeatedFiles = new HashSet<>();
  private volatile long usableBytes;
  private volatile boolean isClosed;

  Fetcher(BackupContext context, CopyStore store, Predecessors predecessors, Runnable onProgress) {
    this.predecessors = predecessors;
    this.context = context;
    this.store = store;
    this.onProgress = onProgress;
    pacer = context.scheduler().createPacer(() -> isClosed);
  }

  synchronized void addFile(FileHistory history) {
    queues.computeIfAbsent(history.volume(), _ -> new VolumeQueue()).pending.addId(history.file());
  }

  /** Retries the files of absent volumes, whose {@link Predecessors} the new versions may be. */
  synchronized void noteNewVersions(long count) {
    for (VolumeQueue queue : queues.values()) {
      queue.newVersionCount += count;
      if (!queue.isOnline
          && queue.newVersionCount * RETRIES_PER_NEW_VERSION >= queue.failed.getCount()) {
        queue.failed.moveTo(queue.pending);
        queue.newVersionCount = 0;
      }
    }
  }

  /** Returns whether any file is waiting, also one that has failed. */
  synchronized boolean hasFiles() {
    return !queues.isEmpty() || !activeFiles.isEmpty();
  }

  /** Returns why a file of a reachable volume has failed or is held, or the empty string. */
  synchronized String getProblem() {
    return queues.values().stream()
        .map(queue ->
            isHeld(queue)
                ? MeteredLink.HOLD_REASON
                : Objects.requireNonNullElse(queue.ownerHoldReason, queue.problem))
        .filter(text -> !text.isEmpty())
        .findFirst()
        .orElseGet(this::describeDelay);
  }

  /** Returns why a file is delayed, unless others are still being copied. */
  private String describeDelay() {
    Map<Id, String> reasons = new TreeMap<>();
    for (VolumeQueue queue : queues.values()) {
      queue.restartCounts.keySet().removeIf(file -> !needsCopy(file));
      queue.delayReasons.keySet().removeIf(file -> !needsCopy(file));
      if (queue.pending.getCount()
          > queue.delayReasons.keySet().stream().filter(queue.pending::containsId).count()) {
        return "";
      }
      reasons.putAll(queue.delayReasons);
    }
    return reasons.keySet().containsAll(activeFiles)
        ? reasons.values().stream().findFirst().orElse("")
        : "";
  }

  private boolean needsCopy(Id file) {
    FileHistory history = store.catalog.index.findHistory(file);
    return history != null && history.needsCopy();
  }

  private synchronized boolean isHeld(VolumeQueue queue) {
    return queue.isRemote && context.isMetered().getAsBoolean();
  }

  private boolean canTakeFile(VolumeQueue queue) {
    return !isHeld(queue)
        && (queue.ownerHoldReason == null
            || context.scheduler().getMonotonicNanos() - queue.probeNanos >= 0);
  }

  /** Starts the threads that are missing, and retries the files whose delay has passed. */
  void startDownloads() {
    boolean hasWork;
    synchronized (this) {
      queues
          .values()
          .removeIf(
              queue -> queue.threadCount == 0 && queue.pending.isEmpty() && queue.failed.isEmpty());
      hasWork =
          queues.values().stream().anyMatch(queue -> !queue.pending.isEmpty() || isRetryDue(queue));
    }
    if (hasWork) {
      usableBytes = store.getDirectory().readUsableBytes();
    }
    Map<Id, Volume> volumes = context.replica().getSnapshot().getHousehold().volumes();
    synchronized (this) {
      queues.forEach((id, queue) -> {
        Volume volume = volumes.get(id);
        boolean isOnline = volume != null && !context.content().isOffline(id, volume.host());
        boolean hasReturned = isOnline && !queue.isOnline;
        if (!queue.failed.isEmpty() && (hasReturned || isRetryDue(queue))) {
          queue.failed.moveTo(queue.pending);
          queue.retryDelay =
              hasReturned
                  ? MIN_RETRY_DELAY
                  : Collections.min(List.of(queue.retryDelay.multipliedBy(2), MAX_RETRY_DELAY));
        }
        queue.isOnline = isOnline;
        if (!isOnline) {
          queue.problem = "";
          queue.ownerHoldReason = null;
        }
        queue.isRemote = volume != null && !volume.host().equals(context.replica().getDeviceId());
        int maxCount = isOnline && queue.ownerHoldReason == null ? THREADS_PER_VOLUME : 1;
        for (long count = canTakeFile(queue) ? Math.min(maxCount, queue.pending.getCount()) : 0;
            queue.threadCount < count; ) {
          queue.threadCount++;
          context.scheduler().getExecutor(WorkClass.BLOCKING).execute(() -> runQueue(queue));
        }
      });
    }
  }

  synchronized List<Download> takeDownloads() {
    List<Download> taken = List.copyOf(downloads);
    downloads.clear();
    return taken;
  }

  /** Releases {@code taken}, and retries later those that the catalog still lacks. */
  void finishDownloads(List<Download> taken, String problem) {
    for (Download download : taken) {
      download.file().close();
      Id file = download.revision().key().subject();
      FileHistory history = store.catalog.index.findHistory(file);
      synchronized (this) {
        activeFiles.remove(file);
        boolean isRepeated = repeatedFiles.remove(file);
        if (history != null && history.needsCopy()) {
          addFile(history);
          if (!isRepeated) {
            VolumeQueue queue = Objects.requireNonNull(queues.get(history.volume()));
            queue.pending.removeId(file);
            recordFailure(queue, file, problem);
          }
        }
      }
    }
  }

  @Override
  public void close() {
    isClosed = true;
    takeDownloads().forEach(download -> download.file().close());
  }

  private boolean isRetryDue(VolumeQueue queue) {
    return queue.pending.isEmpty()
        && context.scheduler().getMonotonicNanos() - queue.retryNanos >= 0;
  }

  private void runQueue(VolumeQueue queue) {
    pacer.startSlice();
    try {
      for (Id file = takeFile(queue); file != null; file = takeFile(queue)) {
        Download download = null;
        String problem = null;
        try {
          FileHistory history = store.catalog.index.findHistory(file);
          if (history != null && history.needsCopy()) {
            problem = "";
            download = obtainCopy(history, queue);
          }
        } catch (HometreeException e) {
          problem =
              isOutdated(e) || isMeteredHold(e) ? "" : describeFile(file) + ": " + e.getMessage();
          if (isMeteredHold(e)) {
            holdFile(queue, file);
          } else {
            clearOwnerHold(queue);
          }
          if (e.getCode() == ErrorCode.REVISION_CHANGED
              && countRestart(queue, file) > MAX_UNREPORTED_RESTARTS) {
            recordDelay(
                queue, file, "it changes while it is read; close the program that writes it");
          }
        } finally {
          recordOutcome(queue, file, download, problem);
        }
        pacer.yieldIfDue();
      }
    } finally {
      synchronized (this) {
        queue.threadCount--;
      }
      onProgress.run();
    }
  }

  private synchronized @Nullable Id takeFile(VolumeQueue queue) {
    while (!isClosed
        && canTakeFile(queue)
        && downloads.size() < MAX_WAITING_DOWNLOADS
        && !queue.pending.isEmpty()) {
      Id file = queue.pending.takeFirst();
      if (activeFiles.add(file)) {
        return file;
      }
      repeatedFiles.add(file);
    }
    return null;
  }

  /** Without {@code download} and {@code problem}, the file needs no copy. */
  private synchronized void recordOutcome(
      VolumeQueue queue, Id file, @Nullable Download download, @Nullable String problem) {
    if (download != null && !isClosed) {
      downloads.add(download);
      queue.restartCounts.remove(file);
      queue.delayReasons.remove(file);
      if (queue.failed.isEmpty()) {
        queue.problem = "";
      }
      onProgress.run();
      return;
    }
    if (download != null) {
      download.file().close();
    }
    activeFiles.remove(file);
    if (repeatedFiles.remove(file)) {
      queue.pending.addId(file);
    } else if (problem != null) {
      recordFailure(queue, file, problem);
    }
  }

  /** Keeps {@code file} pending, and notes which end of its transfer is metered. */
  private void holdFile(VolumeQueue queue, Id file) {
    Entry entry = context.tree().getBackgroundView().findById(file);
    synchronized (this) {
      repeatedFiles.add(file);
      if (!isHeld(queue) && entry != null) {
        queue.ownerHoldReason =
            "on device \"%s\", %s".formatted(entry.device(), MeteredLink.HOLD_REASON);
        queue.probeNanos =
            context.scheduler().getMonotonicNanos() + METERED_PROBE_INTERVAL.toNanos();
      }
    }
  }

  private synchronized void clearOwnerHold(VolumeQueue queue) {
    queue.ownerHoldReason = null;
  }

  private synchronized int countRestart(VolumeQueue queue, Id file) {
    return queue.restartCounts.merge(file, 1, Integer::sum);
  }

  private void recordDelay(VolumeQueue queue, Id file, String cause) {
    String reason = describeFile(file) + " now: " + cause;
    synchronized (this) {
      queue.delayReasons.put(file, reason);
    }
  }

  private static boolean isMeteredHold(HometreeException failure) {
    return failure.getCode() == ErrorCode.FORBIDDEN
        && String.valueOf(failure.getMessage()).contains(MeteredLink.HOLD_REASON);
  }

  private void recordFailure(VolumeQueue queue, Id file, String problem) {
    queue.failed.addId(file);
    queue.retryNanos =
        context.scheduler().getMonotonicNanos()
            + (queue.isOnline ? queue.retryDelay : MAX_RETRY_DELAY).toNanos();
    if (queue.isOnline
        && !problem.isEmpty()
        && (queue.problem.isEmpty() || queue.failed.getCount() == 1)) {
      queue.problem = problem;
    }
  }

  /** Returns whether a change or a deletion is about to be listed. */
  private static boolean isOutdated(HometreeException failure) {
    return failure.getCode() == ErrorCode.REVISION_CHANGED
        || failure.getCode() == ErrorCode.NOT_FOUND;
  }

  /** Reads the file from its owner, or else from a predecessor's copy. */
  private @Nullable Download obtainCopy(FileHistory history, VolumeQueue queue) {
    if (isCopiedOften(history)) {
      recordDelay(
          queue,
          history.file(),
          "it was copied %d times within a day, so its next copy follows an hour after the last"
              .formatted(MAX_PROMPT_COPIES));
      return null;
    }
    try {
      return isReadable(history, queue)
          ? fetchFile(history.file(), queue)
          : inheritCopy(history, queue);
    } catch (HometreeException e) {
      Download inherited = isOutdated(e) || isMeteredHold(e) ? null : inheritCopy(history, queue);
      if (inherited == null) {
        throw e;
      }
      return inherited;
    }
  }

  private boolean isCopiedOften(FileHistory history) {
    long nowMillis = context.clock().millis();
    List<Long> ages =
        history.copies().stream()
            .filter(copy -> !copy.isDamaged())
            .map(copy -> Math.abs(nowMillis - copy.copiedMillis()))
            .filter(age -> age < Retention.DAY_MILLIS)
            .toList();
    return ages.size() >= MAX_PROMPT_COPIES
        && Collections.min(ages) < Duration.ofHours(1).toMillis();
  }

  private boolean isReadable(FileHistory history, VolumeQueue queue) {
    if (isOnline(queue)) {
      return true;
    }
    Entry entry = context.tree().getBackgroundView().findById(history.file());
    return entry != null && context.content().getAvailability(entry) != Availability.OFFLINE;
  }

  private synchronized boolean isOnline(VolumeQueue queue) {
    return queue.isOnline;
  }

  private String describeFile(Id file) {
    Entry entry = context.tree().getBackgroundView().findById(file);
    return "cannot copy " + (entry == null ? file : entry.path());
  }

  private Download fetchFile(Id file, VolumeQueue queue) {
    OpenedFile source = context.content().getBackupTransfers().openOriginal(file, isOnline(queue));
    clearOwnerHold(queue);
    try (ChunkReader reader = source.reader()) {
      Revision revision = source.revision();
      Download download =
          stageContent(
              queue,
              reader,
              revision,
              revision.contentVersion(),
              revision.body().size(),
              revision.body().modifiedMillis(),
              null);
      byte[] recorded =
          Fingerprint.findSha256(context.replica().getSnapshot(), file, download.copy().version());
      if (recorded != null
          && !HexFormat.of().formatHex(recorded).equals(download.copy().sha256())) {
        download.file().close();
        // The owner gives the file a new content version if it agrees.
        var _ = context.content().verifyDigest(file, "it");
        throw new HometreeException(
            ErrorCode.DAMAGED_DATA, "its bytes differ from its recorded SHA-256");
      }
      return download;
    }
  }

  /** Duplicates the copy, so that each history expires and is verified on its own. */
  private @Nullable Download inheritCopy(FileHistory history, VolumeQueue queue) {
    Predecessors.Match match = predecessors.findMatch(history);
    if (match == null) {
      return null;
    }
    Copy source = match.copy();
    try (CopyReader reader = store.openCopy(source, source.permissions(), () -> {})) {
      if (reader == null) {
        return null;
      }
      Download download =
          stageContent(
              queue,
              reader,
              match.revision(),
              source.version(),
              source.size(),
              source.modifiedMillis(),
              match.isEqual() ? null : match.version().span().ending());
      if (!download.copy().sha256().equals(source.sha256())) {
        download.file().close();
        return null;
      }
      return download;
    }
  }

  private Download stageContent(
      VolumeQueue queue,
      ChunkReader reader,
      Revision revision,
      Id version,
      long size,
      long modifiedMillis,
      Retention.@Nullable Time formerEnding) {
    requireSpace(size);
    StagedFile staged = store.getDirectory().stageFile();
    try {
      int[] checksums = copyBlocks(queue, reader, size, staged);
      String sha256 = HexFormat.of().formatHex(staged.finish(modifiedMillis));
      return new Download(
          revision,
          new Copy(
              version,
              size,
              modifiedMillis,
              reader.getPermissions(),
              sha256,
              checksums,
              context.clock().millis(),
              "",
              "",
              false),
          staged,
          formerEnding);
    } catch (RuntimeException e) {
      staged.close();
      throw e;
    }
  }

  /** Asks the disk only when the bytes since the last answer may have used up the space. */
  private void requireSpace(long size) {
    long remaining;
    synchronized (this) {
      usableBytes = usableBytes - size;
      remaining = usableBytes;
    }
    if (remaining < RESERVED_BYTES) {
      long usable = store.getDirectory().readUsableBytes();
      usableBytes = usable - size;
      if (usable - size < RESERVED_BYTES) {
        throw new HometreeException(
            ErrorCode.STORAGE_FAILURE,
            "it has %d bytes, and the managed volume's disk is full; free space there"
                .formatted(size));
      }
    }
  }

  private int[] copyBlocks(VolumeQueue queue, ChunkReader reader, long size, StagedFile staged) {
    int[] checksums = new int[Math.toIntExact(Math.ceilDiv(size, Copy.BLOCK_BYTES))];
    CRC32C checksum = new CRC32C();
    for (long position = 0; position < size; ) {
      pacer.yieldIfDue();
      if (isClosed) {
        throw new HometreeException(ErrorCode.OWNER_UNREACHABLE, "the backup has stopped");
      }
      if (isHeld(queue)) {
        throw new HometreeException(ErrorCode.FORBIDDEN, MeteredLink.HOLD_REASON);
      }
      ChunkRun run = reader.read(position, ChunkRun.alignUp(size));
      staged.write(
          ByteBuffer.wrap(
              run.data(), (int) (position - run.position()), (int) (run.getEnd() - position)));
      while (position < run.getEnd()) {
        int count =
            (int) Math.min(run.getEnd() - position, Copy.BLOCK_BYTES - position % Copy.BLOCK_BYTES);
        checksum.update(run.data(), (int) (position - run.position()), count);
        checksums[(int) (position / Copy.BLOCK_BYTES)] = (int) checksum.getValue();
        position += count;
        if (position % Copy.BLOCK_BYTES == 0) {
          checksum.reset();
        }
      }
    }
    return checksums;
  }
}
