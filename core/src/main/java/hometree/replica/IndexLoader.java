package hometree.replica;

import hometree.codec.ByteReader;
import hometree.codec.MalformedDataException;
import hometree.index.ChangeRows;
import hometree.index.IndexWriter;
import hometree.index.PageAllocator;
import hometree.index.ReplicaSnapshot;
import hometree.model.Id;
import hometree.model.RecordState;
import hometree.model.StreamHeader;
import hometree.model.VersionVector;
import hometree.store.log.Batch;
import hometree.store.log.ChangeLog;
import hometree.store.log.CheckpointStore;
import hometree.store.log.ChunkCodec;
import hometree.store.log.Installation;
import hometree.store.log.Manifest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Brings an index up to the stored checkpoints and log. Thread-safe; each index is confined. */
public final class IndexLoader {
  /** A stored chunk cannot be read; the index that it was being merged into is unusable. */
  public static final class DamagedInstallationException extends RuntimeException {
    private static final long serialVersionUID = 1;

    final long installationId;

    DamagedInstallationException(long installationId, MalformedDataException cause) {
      super("checkpoint " + installationId + " is damaged: " + cause.getMessage(), cause);
      this.installationId = installationId;
    }
  }

  /** {@code orphaned} cannot be applied, because something before each of them is missing. */
  record Result(long appliedBatchCount, BatchQueue orphaned) {}

  private final ChangeLog log;
  private final CheckpointStore checkpoints;
  private final Executor executor;
  private final Runnable onRedundantDamage;
  private final SubjectRange subjects;

  /** {@code onRedundantDamage} runs for each damaged log entry whose changes an index has. */
  IndexLoader(
      ChangeLog log, CheckpointStore checkpoints, Executor executor, Runnable onRedundantDamage) {
    this(log, checkpoints, executor, onRedundantDamage, SubjectRange.ALL);
  }

  private IndexLoader(
      ChangeLog log,
      CheckpointStore checkpoints,
      Executor executor,
      Runnable onRedundantDamage,
      SubjectRange subjects) {
    this.subjects = subjects;
    this.log = log;
    this.checkpoints = checkpoints;
    this.executor = executor;
    this.onRedundantDamage = onRedundantDamage;
  }

  /**
   * Returns a loader that advances an index as this one does, with only the records of {@code
   * range}.
   */
  IndexLoader restrictSubjects(SubjectRange range) {
    return new IndexLoader(log, checkpoints, executor, onRedundantDamage, range);
  }

  /**
   * Applies every stored change that {@code isIncluded} accepts and {@code index} lacks.
   *
   * @param damageHandler receives the last ID of each log entry that fails its checksum
   * @throws DamagedInstallationException if a chunk is damaged
   */
  Result load(
      IndexWriter index,
      Predicate<Id> isIncluded,
      BiConsumer<Id, MalformedDataException> damageHandler) {
    return load(
        index,
        log::forEachEntry,
        isIncluded,
        damageHandler,
        installation -> merge(index, installation),
        batches -> applyBatches(index, batches));
  }

  /**
   * Applies every stored change that {@code index} lacks, without reading the batches that it has.
   *
   * @return the number of batches applied
   * @throws MalformedDataException if one of those changes is damaged or cannot be applied
   */
  long loadIntact(IndexWriter index) {
    // If the log continues the index, it has fewer revisions than the chunks that they are in.
    Result result =
        load(
            index,
            action -> log.forEachEntryAfter(index::getSequence, action),
            _ -> true,
            IndexLoader::rethrowDamage,
            _ -> {},
            batches -> applyBatches(index, batches));
    if (!checkpoints.getCommitted().stream()
        .allMatch(item -> index.covers(item.getLastManifest().vector()))) {
      result = load(index, _ -> true, IndexLoader::rethrowDamage);
    }
    if (!result.orphaned.isEmpty()) {
      throw new MalformedDataException("the log has a gap");
    }
    return result.appliedBatchCount;
  }

  /**
   * Returns whether the last change of each stream of {@code vector} is stored. It reads no other.
   */
  boolean hasLastChanges(VersionVector vector) {
    List<Installation> installations = checkpoints.getCommitted();
    return vector.getEntries().stream()
        .allMatch(last ->
            installations.stream().anyMatch(item -> item.getLastManifest().vector().covers(last))
                || log.hasEntry(last));
  }

  /**
   * Verifies the checksum of everything that loading {@code snapshot} would read, without decoding.
   *
   * @return the number of its batches beyond the checkpoints
   * @throws MalformedDataException if that load would leave out a change
   */
  long scanStore(ReplicaSnapshot snapshot, Runnable yieldIfDue) {
    IndexWriter positions = new IndexWriter(PageAllocator.HEAP);
    Result result =
        load(
            positions,
            action -> log.forEachEntry(action.andThen((_, _) -> yieldIfDue.run())),
            snapshot::covers,
            IndexLoader::rethrowDamage,
            installation -> {
              verifyChunks(installation, yieldIfDue);
              skipInstallation(positions, installation);
            },
            batches -> batches.forEach(batch -> skipBatch(positions, batch)));
    if (!positions.covers(snapshot.getVector())) {
      throw new MalformedDataException("the index holds changes that the store lacks");
    }
    return result.appliedBatchCount;
  }

  private Result load(
      IndexWriter index,
      Consumer<BiConsumer<Id, byte[]>> logEntries,
      Predicate<Id> isIncluded,
      BiConsumer<Id, MalformedDataException> damageHandler,
      Consumer<Installation> merger,
      Consumer<List<Batch>> applier) {
    List<Installation> installations = new ArrayList<>(checkpoints.getCommitted());
    installations.removeIf(
        item -> !item.getLastManifest().vector().getEntries().stream().allMatch(isIncluded));
    // The newest checkpoint usually covers the others, which are then skipped.
    installations.sort(
        Comparator.comparingLong(item -> -item.getLastManifest().vector().countChanges()));
    mergeApplicable(index, installations, merger);
    BatchQueue queue = new BatchQueue();
    logEntries.accept((last, bytes) -> {
      try {
        if (!index.covers(last) && isIncluded.test(last)) {
          Batch batch = new Batch(bytes);
          queue.add(
              queue.getByteCount() < MemoryLimits.MAX_REPLAY_BYTES
                  ? batch
                  : log.createReference(batch));
        } else if (index.covers(last) && !isIntact(bytes)) {
          onRedundantDamage.run();
        }
      } catch (MalformedDataException e) {
        damageHandler.accept(last, e);
      }
    });
    long appliedBatchCount = 0;
    do {
      List<Batch> applicable = queue.takeApplicable(index::getSequence, Long.MAX_VALUE);
      appliedBatchCount += applicable.size();
      applier.accept(applicable);
    } while (mergeApplicable(index, installations, merger));
    return new Result(appliedBatchCount, queue);
  }

  void applyBatches(IndexWriter index, List<Batch> batches) {
    declareStreams(index, batches);
    Prefetcher.forEachDecoded(
        batches,
        batch -> decodeBatch(index, batch),
        (batch, rows) -> applyBatch(index, batch, rows),
        executor);
  }

  private ChangeRows decodeBatch(IndexWriter index, Batch batch) {
    if (!subjects.equals(SubjectRange.ALL)) {
      return index.prepareChanges(
          batch.decodeChanges().stream()
              .filter(change -> subjects.contains(change.revision().key().subject()))
              .toList());
    }
    ChangeRows rows = index.createChangeRows(batch.getChangeCount());
    batch.forEachChange(rows::addChange);
    return rows;
  }

  static void declareStreams(IndexWriter index, List<Batch> batches) {
    batches.stream().map(Batch::getStreamHeader).filter(Objects::nonNull).forEach(index::addStream);
  }

  static boolean isIntact(byte[] batch) {
    try {
      ByteReader.ofChecksummed(batch);
      return true;
    } catch (MalformedDataException e) {
      return false;
    }
  }

  static void applyBatch(IndexWriter index, Batch batch, ChangeRows rows) {
    index.applyChanges(rows);
    index.advanceStream(batch.getLast());
  }

  /**
   * Joins {@code installation}, whose dependencies {@code index} must cover, with {@code index}.
   *
   * @throws DamagedInstallationException if a chunk is damaged
   */
  void merge(IndexWriter index, Installation installation) {
    try {
      for (Installation.Stage stage : installation.stages()) {
        stage.manifest().streams().forEach(index::addStream);
        List<Integer> chunks =
            stage.storedChunks().stream()
                .filter(chunk -> subjects.overlapsChunk(stage.manifest(), chunk))
                .filter(chunk -> !index.covers(stage.manifest().chunks().get(chunk).mentioned()))
                .boxed()
                .toList();
        mergeChunks(index, stage.manifest(), chunks, () -> {});
      }
    } catch (MalformedDataException e) {
      throw new DamagedInstallationException(installation.id(), e);
    }
    installation.getLastManifest().vector().getEntries().forEach(index::advanceStream);
  }

  /**
   * Merges stored {@code chunks}, whose streams must be declared. It does not advance the vector of
   * {@code index}, which so keeps describing what was seen before the first chunk.
   *
   * @param checkCancelled runs between chunks, and may throw to abandon the work
   */
  void mergeChunks(
      IndexWriter index, Manifest manifest, List<Integer> chunks, Runnable checkCancelled) {
    Predicate<Id> seenLocally = index::covers;
    Predicate<Id> seenRemotely = manifest.vector()::covers;
    Prefetcher.forEachDecoded(
        chunks,
        chunk -> index.prepareStates(readChunk(manifest, chunk)),
        (chunk, rows) -> {
          checkCancelled.run();
          index.mergeRecords(rows, seenLocally, seenRemotely);
        },
        executor);
  }

  /** Merges and removes the installations whose dependencies are met; returns whether any was. */
  private static boolean mergeApplicable(
      IndexWriter index, List<Installation> installations, Consumer<Installation> merger) {
    boolean hasMerged = false;
    for (Installation installation : List.copyOf(installations)) {
      if (!index.covers(installation.getLastManifest().vector())
          && index.covers(installation.dependencies())) {
        merger.accept(installation);
        installations.remove(installation);
        hasMerged = true;
      }
    }
    return hasMerged;
  }

  private static void rethrowDamage(Id last, MalformedDataException cause) {
    throw new MalformedDataException("log entry " + last + " is damaged: " + cause.getMessage());
  }

  /** Throws {@link MalformedDataException} if a chunk is missing or fails its checksum. */
  private void verifyChunks(Installation installation, Runnable yieldIfDue) {
    for (Installation.Stage stage : installation.stages()) {
      long checkpointId = stage.manifest().checkpointId();
      stage.storedChunks().stream()
          .forEach(chunk -> {
            yieldIfDue.run();
            ByteReader.ofChecksummed(checkpoints.readStoredChunk(checkpointId, chunk));
          });
    }
  }

  private static void skipInstallation(IndexWriter positions, Installation installation) {
    installation
        .stages()
        .forEach(stage -> stage.manifest().streams().forEach(positions::addStream));
    installation.getLastManifest().vector().getEntries().forEach(positions::advanceStream);
  }

  private static void skipBatch(IndexWriter positions, Batch batch) {
    StreamHeader header = batch.getStreamHeader();
    if (header != null) {
      positions.addStream(header);
    }
    positions.advanceStream(batch.getLast());
  }

  private List<RecordState> readChunk(Manifest manifest, int index) {
    List<RecordState> states =
        ChunkCodec.decode(
            manifest, index, checkpoints.readStoredChunk(manifest.checkpointId(), index));
    if (!subjects.equals(SubjectRange.ALL)) {
      states.removeIf(state -> !subjects.contains(state.key().subject()));
    }
    return states;
  }
}
