package hometree.node;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.codec.MalformedDataException;
import hometree.index.Household;
import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.VersionVector;
import hometree.replica.Futures;
import hometree.replica.Replica;
import hometree.runtime.Job;
import hometree.runtime.Scheduler;
import hometree.runtime.WorkClass;
import hometree.scan.disk.MarkerDirectories;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.status.VolumeActivity;
import hometree.scan.status.VolumeStatus;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects the rollback of a snapshot of the state directory. Before a client's edit is
 * acknowledged, when access rights change and at a stop, it writes the replica's vector to {@code
 * .hometree/witness} on each fixed volume, and a start compares the store with that. Each disk has
 * a task of its own, because it may block. Thread-safe.
 */
final class RollbackWitness implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RollbackWitness.class);
  private static final String FILE_NAME = "witness";
  private static final int MAX_FILE_BYTES = 1 << 20;
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(1);

  /** Local clients do not wait longer for a disk that sleeps or blocks. */
  private static final Duration START_TIMEOUT = Duration.ofMillis(250);

  /** An acknowledgement does not wait longer for a disk that sleeps or blocks. */
  private static final Duration EDIT_TIMEOUT = Duration.ofMillis(25);

  private static final List<String> ACCESS_PREFIXES =
      List.of(
          Fields.LAN_PREFIX,
          Fields.MEMBER_PREFIX,
          Fields.STATEMENT_PREFIX,
          Fields.ATTACHMENT_PREFIX,
          Fields.EXCLUDED_DIRECTORIES);

  /** The replica had {@code vector} when its records about access had the hash {@code digest}. */
  private record Content(long digest, VersionVector vector, boolean hasOtherMembers) {
    static final Content NONE = new Content(0, VersionVector.EMPTY, false);
  }

  /** A write that covers the first {@code editCount} calls of {@link #recordEdit}. */
  private record Write(long editCount, long startNanos, CompletableFuture<Content> task) {}

  private final Replica replica;
  private final SessionGate gate;
  private final Supplier<List<VolumeActivity>> listVolumes;
  private final Executor executor;
  private final Job job;
  private final Consumer<ReplicaSnapshot> listener;
  private final Map<Id, CompletableFuture<Content>> firstReads = new ConcurrentHashMap<>();

  /** By volume: the latest task, whose result is what the file holds or could not be given. */
  private final Map<Id, CompletableFuture<Content>> tasks = new ConcurrentHashMap<>();

  private final Map<Id, Write> lastWrites = new ConcurrentHashMap<>();
  private final AtomicLong editCount = new AtomicLong();
  private volatile @Nullable Household seenHousehold;

  RollbackWitness(Replica replica, SessionGate gate, Supplier<List<VolumeActivity>> listVolumes) {
    this.replica = replica;
    this.gate = gate;
    this.listVolumes = listVolumes;
    Scheduler scheduler = replica.environment.scheduler();
    executor = scheduler.getExecutor(WorkClass.BLOCKING);
    for (VolumeActivity volume : listFixedVolumes()) {
      firstReads.put(volume.id(), startRead(volume));
    }
    tasks.putAll(firstReads);
    awaitTasks(START_TIMEOUT);
    job =
        scheduler.createJob(
            "witnessing access rights", WorkClass.BLOCKING, () -> updateFiles(false));
    job.startPolling();
    listener = this::handleSnapshot;
    replica.addListener(listener);
  }

  /** Returns whether the start has read the file of each volume that is not unavailable. */
  boolean hasReadFiles() {
    return firstReads.values().stream().allMatch(CompletableFuture::isDone)
        || listFixedVolumes().stream()
            .filter(volume -> volume.state() != VolumeStatus.State.UNAVAILABLE)
            .map(volume -> firstReads.get(volume.id()))
            .allMatch(read -> read == null || read.isDone());
  }

  /**
   * Writes the present vector to each disk, and waits for that. A disk that takes longer than
   * {@link #EDIT_TIMEOUT} gets it later, and delays no other edit meanwhile.
   */
  void recordEdit() {
    long requiredCount = editCount.incrementAndGet();
    long deadlineNanos = System.nanoTime() + EDIT_TIMEOUT.toNanos();
    // A disk that is busy with an earlier write needs a second round.
    for (int round = 0; round < 2; round++) {
      updateFiles(false);
      List<Write> writes = List.copyOf(lastWrites.values());
      writes.forEach(write -> awaitWrite(write, deadlineNanos));
      if (writes.stream().allMatch(write -> write.editCount >= requiredCount)) {
        return;
      }
    }
  }

  private static void awaitWrite(Write write, long deadlineNanos) {
    long nowNanos = System.nanoTime();
    long timeoutNanos =
        Math.min(deadlineNanos - nowNanos, write.startNanos + EDIT_TIMEOUT.toNanos() - nowNanos);
    awaitTask(write.task, Duration.ofNanos(timeoutNanos));
  }

  @Override
  public void close() {
    replica.removeListener(listener);
    job.close();
    awaitTasks(CLOSE_TIMEOUT);
    updateFiles(true);
    awaitTasks(CLOSE_TIMEOUT);
  }

  @SuppressWarnings("ReferenceEquality") // Snapshots share one instance until it changes.
  private void handleSnapshot(ReplicaSnapshot snapshot) {
    if (snapshot.getHousehold() != seenHousehold) {
      seenHousehold = snapshot.getHousehold();
      job.signal();
    }
  }

  private void awaitTasks(Duration timeout) {
    awaitTask(
        CompletableFuture.allOf(tasks.values().toArray(CompletableFuture<?>[]::new)), timeout);
  }

  private static void awaitTask(CompletableFuture<?> task, Duration timeout) {
    if (Futures.awaitCompletion(task, timeout)) {
      Futures.awaitResult(task);
    }
  }

  private synchronized void updateFiles(boolean isStopping) {
    // The files are the evidence for the next start too.
    if (replica.getRollbackStatus().isRestricted()) {
      return;
    }
    long coveredCount = editCount.get();
    ReplicaSnapshot snapshot = replica.getSnapshot();
    Content current =
        new Content(
            computeDigest(snapshot),
            snapshot.getVector(),
            snapshot.getHousehold().getActiveMembers().size() > 1);
    for (VolumeActivity volume : listFixedVolumes()) {
      CompletableFuture<Content> task = tasks.computeIfAbsent(volume.id(), _ -> startRead(volume));
      if (!task.isDone() || !isOwnDisk(volume, task.join())) {
        continue;
      }
      Content stored = task.join();
      Write last = lastWrites.get(volume.id());
      // The only member has no newer tree to wait for after a rollback.
      boolean lacksEdit =
          current.hasOtherMembers && coveredCount > (last == null ? 0 : last.editCount);
      if (stored.digest != current.digest
          || lacksEdit
          || !snapshot.covers(stored.vector)
          || (isStopping && !stored.equals(current))) {
        // The disk may have been mounted since the last read.
        CompletableFuture<Content> write =
            startRead(volume).thenApplyAsync(old -> writeFile(volume, old, current), executor);
        tasks.put(volume.id(), write);
        lastWrites.put(volume.id(), new Write(coveredCount, System.nanoTime(), write));
      }
    }
  }

  /** The scanner of a waiting volume may not have recognised its disk yet. */
  private static boolean isOwnDisk(VolumeActivity volume, Content stored) {
    return volume.state() == VolumeStatus.State.WAITING
        ? !stored.equals(Content.NONE)
        : volume.message() == null;
  }

  private CompletableFuture<Content> startRead(VolumeActivity volume) {
    return CompletableFuture.supplyAsync(
        () -> {
          Content content = readFile(getFile(volume));
          if (content.hasOtherMembers && !replica.getSnapshot().covers(content.vector)) {
            replica.getRollbackStatus().markHadOtherMembers();
          }
          gate.reportHeldChanges(content.vector);
          return content;
        },
        executor);
  }

  private Content readFile(Path file) {
    if (!Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS)) {
      return Content.NONE;
    }
    try (InputStream input = Files.newInputStream(file, LinkOption.NOFOLLOW_LINKS)) {
      ByteReader reader = ByteReader.ofChecksummed(input.readNBytes(MAX_FILE_BYTES));
      return reader.readDeviceId().equals(replica.getDeviceId())
          ? new Content(reader.readLong(), reader.readVector(), reader.readBoolean())
          : Content.NONE;
    } catch (IOException | MalformedDataException e) {
      LOG.debug("cannot read {}: {}", file, e.toString());
      return Content.NONE;
    }
  }

  /** A disk that is read-only or full is tried again with the next change. */
  private Content writeFile(VolumeActivity volume, Content old, Content content) {
    if (replica.getRollbackStatus().isRestricted()) {
      return old;
    }
    Path file = getFile(volume);
    byte[] bytes =
        new ByteWriter()
            .writeDeviceId(replica.getDeviceId())
            .writeLong(content.digest)
            .writeVector(content.vector)
            .writeBoolean(content.hasOtherMembers)
            .toChecksummedArray();
    try {
      if (Files.isDirectory(getDirectory(volume), LinkOption.NOFOLLOW_LINKS)) {
        MarkerDirectories.replaceFile(
            file, file.resolveSibling(FILE_NAME + ".new"), output -> output.write(bytes));
      }
    } catch (IOException e) {
      LOG.debug("cannot write {}: {}", file, e.toString());
    }
    return content;
  }

  private static long computeDigest(ReplicaSnapshot snapshot) {
    RecordTable table = snapshot.getTable();
    long[] digest = {0};
    IntConsumer addRow =
        row -> {
          if (ACCESS_PREFIXES.stream().anyMatch(table.getField(table.getRecord(row))::startsWith)) {
            Id revision = table.getRevisionId(row);
            digest[0] += HashCommon.murmurHash3(revision.stream() + revision.sequence());
          }
        };
    snapshot.forEachProperty(RecordTable.HOUSEHOLD_RECORD, addRow);
    for (Id volume : snapshot.getHousehold().volumes().keySet()) {
      snapshot.forEachProperty(table.findRecord(volume), addRow);
    }
    return digest[0];
  }

  private List<VolumeActivity> listFixedVolumes() {
    return listVolumes.get().stream().filter(volume -> !volume.portable()).toList();
  }

  private static Path getDirectory(VolumeActivity volume) {
    return volume.root().resolve(VolumeFileSystem.MARKER_DIRECTORY);
  }

  private static Path getFile(VolumeActivity volume) {
    return getDirectory(volume).resolve(FILE_NAME);
  }
}
