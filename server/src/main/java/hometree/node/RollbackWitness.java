package hometree.node;

import hometree.codec.MalformedDataException;
import hometree.index.Household;
import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.DeviceId;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.replica.Futures;
import hometree.replica.Replica;
import hometree.replica.RollbackStatus;
import hometree.runtime.Job;
import hometree.runtime.Scheduler;
import hometree.runtime.WorkClass;
import hometree.scan.disk.MarkerDirectories;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.status.VolumeActivity;
import hometree.scan.status.VolumeStatus;
import hometree.transport.membership.RetirementNotice;
import hometree.transport.membership.Statement;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects the restore or rollback of the state directory. Before a client's edit is acknowledged,
 * when access rights change and at a stop, it writes a {@link Witness} to {@code .hometree/witness}
 * on each fixed volume, and after every commit to the {@link UserWitnessFile}. A start compares the
 * store with those. Each disk has a task of its own, because it may block. Thread-safe.
 */
final class RollbackWitness implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RollbackWitness.class);
  private static final String FILE_NAME = "witness";
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(1);

  /** Local clients do not wait longer for a disk that sleeps or blocks. */
  private static final Duration START_TIMEOUT = Duration.ofMillis(250);

  /** The acknowledgement of an edit does not wait longer for a disk that sleeps or blocks. */
  private static final Duration EDIT_TIMEOUT = Duration.ofSeconds(1);

  /** That of a change of access lets a disk spin up. It is below the 10 s that a join may take. */
  private static final Duration ACCESS_TIMEOUT = Duration.ofSeconds(8);

  private static final List<String> ACCESS_PREFIXES =
      List.of(
          Fields.LAN_PREFIX,
          Fields.MEMBER_PREFIX,
          Fields.STATEMENT_PREFIX,
          Fields.ATTACHMENT_PREFIX,
          Fields.EXCLUDED_DIRECTORIES);

  /** A task after which a file covers the first {@code editCount} edits. */
  private record Write(long editCount, long startNanos, CompletableFuture<?> task) {}

  private final Replica replica;
  private final SessionGate gate;
  private final DeviceRegistry devices;
  private final Supplier<List<VolumeActivity>> listVolumes;
  private final @Nullable UserWitnessFile userFile;
  private final Executor executor;
  private final Job job;
  private final Consumer<ReplicaSnapshot> listener;
  private final Map<Id, CompletableFuture<Witness>> firstReads = new ConcurrentHashMap<>();

  /** By volume: the latest task, whose result is what the file holds or could not be given. */
  private final Map<Id, CompletableFuture<Witness>> tasks = new ConcurrentHashMap<>();

  /** By volume, and under {@link Id#NONE} for {@link #userFile}. */
  private final Map<Id, Write> lastWrites = new ConcurrentHashMap<>();

  private final AtomicLong editCount = new AtomicLong();
  private volatile @Nullable Household seenHousehold;
  private volatile long lastDigest;

  RollbackWitness(
      Replica replica,
      SessionGate gate,
      DeviceRegistry devices,
      Supplier<List<VolumeActivity>> listVolumes,
      @Nullable UserWitnessFile userFile) {
    this.replica = replica;
    this.gate = gate;
    this.devices = devices;
    this.listVolumes = listVolumes;
    this.userFile = userFile;
    Scheduler scheduler = replica.environment.scheduler();
    executor = scheduler.getExecutor(WorkClass.BLOCKING);
    if (userFile != null) {
      applyWitness(Id.NONE, userFile.readWitness());
    }
    for (VolumeActivity volume : listFixedVolumes()) {
      CompletableFuture<Witness> read = startRead(volume);
      firstReads.put(volume.id(), read);
      lastWrites.put(volume.id(), new Write(0, System.nanoTime(), read));
    }
    tasks.putAll(firstReads);
    awaitTasks(START_TIMEOUT);
    lastDigest = computeDigest(replica.getSnapshot());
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
   * Returns what a request must run before its response. If this device has made a change or signed
   * a statement since this call, that writes the present state to each disk, and waits for it.
   */
  Runnable startRequest() {
    long commitCount = replica.getLocalCommitCount();
    Set<Statement> statements = getStatements();
    long digest = lastDigest;
    return () -> {
      if (replica.getLocalCommitCount() != commitCount || !getStatements().equals(statements)) {
        recordEdit(digest);
      }
    };
  }

  /** A disk that exceeds the timeout gets the edit later, and delays no other edit meanwhile. */
  private void recordEdit(long previousDigest) {
    long requiredCount = editCount.incrementAndGet();
    long startNanos = System.nanoTime();
    // A disk that is busy with an earlier task needs a second round.
    for (int round = 0; round < 2; round++) {
      updateFiles(false);
      boolean hasChangedAccess = lastDigest != previousDigest;
      long timeoutNanos = (hasChangedAccess ? ACCESS_TIMEOUT : EDIT_TIMEOUT).toNanos();
      List<Write> writes = List.copyOf(lastWrites.values());
      for (Write write : writes) {
        long nowNanos = System.nanoTime();
        long elapsedNanos = Math.max(nowNanos - startNanos, nowNanos - write.startNanos);
        awaitTask(write.task, Duration.ofNanos(timeoutNanos - elapsedNanos));
      }
      if (writes.stream().allMatch(write -> write.editCount >= requiredCount)) {
        return;
      }
    }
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
    if (userFile != null) {
      var _ = userFile.requestWrite(() -> createWitness(lastDigest), executor);
    }
    if (snapshot.getHousehold() != seenHousehold) {
      seenHousehold = snapshot.getHousehold();
      job.signal();
    }
  }

  private void awaitTasks(Duration timeout) {
    awaitTask(
        CompletableFuture.allOf(
            Stream.concat(tasks.values().stream(), lastWrites.values().stream().map(Write::task))
                .toArray(CompletableFuture<?>[]::new)),
        timeout);
  }

  private static void awaitTask(CompletableFuture<?> task, Duration timeout) {
    if (Futures.awaitCompletion(task, timeout)) {
      Futures.awaitResult(task);
    }
  }

  private synchronized void updateFiles(boolean isStopping) {
    long coveredCount = editCount.get();
    ReplicaSnapshot snapshot = replica.getSnapshot();
    long digest = computeDigest(snapshot);
    Write lastUserWrite = lastWrites.get(Id.NONE);
    if (userFile != null
        && (lastUserWrite == null
            || (lastUserWrite.task.isDone()
                && (coveredCount > lastUserWrite.editCount
                    || digest != lastDigest
                    || isStopping)))) {
      lastWrites.put(
          Id.NONE,
          new Write(
              coveredCount,
              System.nanoTime(),
              userFile.requestWrite(() -> createWitness(digest), executor)));
    }
    lastDigest = digest;
    Witness current = createWitness(digest);
    for (VolumeActivity volume : listFixedVolumes()) {
      CompletableFuture<Witness> task = tasks.computeIfAbsent(volume.id(), _ -> startRead(volume));
      if (!task.isDone() || !isOwnDisk(volume, task.join())) {
        continue;
      }
      Witness stored = task.join();
      Write last = lastWrites.get(volume.id());
      // The only member has no newer tree to wait for after a rollback.
      boolean lacksEdit =
          current.hasOtherMembers() && coveredCount > (last == null ? 0 : last.editCount);
      boolean namesWaivedChange =
          stored.vector().getEntries().stream()
              .anyMatch(id -> !replica.getSnapshot().covers(id) && !current.vector().covers(id));
      if (stored.digest() != digest
          || lacksEdit
          || namesWaivedChange
          || (isStopping && !stored.equals(current))) {
        // The disk may have been mounted since the last read.
        CompletableFuture<Witness> write =
            startRead(volume).thenApplyAsync(_ -> writeFile(volume, digest), executor);
        tasks.put(volume.id(), write);
        lastWrites.put(volume.id(), new Write(coveredCount, System.nanoTime(), write));
      }
    }
  }

  /**
   * It names a pending loss too, and so stays the evidence if the same backup is restored again.
   */
  private Witness createWitness(long digest) {
    RollbackStatus status = replica.getRollbackStatus();
    Set<DeviceId> members = status.listOtherMembers();
    return new Witness(
        digest,
        replica.getSnapshot().getVector().join(status.getLostChanges()),
        status.hasOtherMembers(),
        members,
        getStatements());
  }

  private Set<Statement> getStatements() {
    return devices.getIdentity().log().statements();
  }

  /** The scanner of a waiting volume may not have recognised its disk yet. */
  private static boolean isOwnDisk(VolumeActivity volume, Witness stored) {
    return volume.state() == VolumeStatus.State.WAITING
        ? !stored.equals(Witness.NONE)
        : volume.message() == null;
  }

  private CompletableFuture<Witness> startRead(VolumeActivity volume) {
    return CompletableFuture.supplyAsync(
        () -> {
          Witness witness = readFile(getFile(volume));
          applyWitness(volume.id(), witness);
          return witness;
        },
        executor);
  }

  /** Others may be able to write the file, so only signed statements are taken from it. */
  private void applyWitness(Id volume, Witness witness) {
    if (!witness.equals(Witness.NONE)) {
      if (!getStatements().containsAll(witness.statements())) {
        devices.applyRetirements(new RetirementNotice(Set.of(), Set.of(), witness.statements()));
      }
      gate.reportWitness(volume, witness);
    }
  }

  private Witness readFile(Path file) {
    if (!Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS)) {
      return Witness.NONE;
    }
    try (InputStream input = Files.newInputStream(file, LinkOption.NOFOLLOW_LINKS)) {
      return Witness.decode(replica.getDeviceId(), input.readNBytes(Witness.MAX_FILE_BYTES));
    } catch (IOException | MalformedDataException e) {
      LOG.debug("cannot read {}: {}", file, e.toString());
      return Witness.NONE;
    }
  }

  /** A disk that is read-only or full is tried again with the next change. */
  private Witness writeFile(VolumeActivity volume, long digest) {
    Witness witness = createWitness(digest);
    Path file = getFile(volume);
    byte[] bytes = witness.encode(replica.getDeviceId());
    try {
      if (Files.isDirectory(getDirectory(volume), LinkOption.NOFOLLOW_LINKS)) {
        MarkerDirectories.replaceFile(
            file, file.resolveSibling(FILE_NAME + ".new"), output -> output.write(bytes));
        gate.reportWitness(volume.id(), witness);
      }
    } catch (IOException e) {
      LOG.debug("cannot write {}: {}", file, e.toString());
    }
    return witness;
  }

  private long computeDigest(ReplicaSnapshot snapshot) {
    RecordTable table = snapshot.getTable();
    long[] digest = {getStatements().hashCode()};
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
