import hometree.model.Id;
import hometree.model.RecordState;
import hometree.model.VersionVector;
import hometree.platform.rocksdb.RocksKeyValueStore;
import hometree.store.KeyValueStore;
import hometree.store.log.Batch;
import hometree.store.log.ChangeLog;
import hometree.store.log.CheckpointStore;
import hometree.store.log.ChunkCodec;
import hometree.store.log.ChunkEncoder;
import hometree.store.log.Manifest;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Bounds what two designs could gain on the store directory of a stopped device: checkpoints that
 * reuse the chunks that the log has not changed, and checkpoints without tombstones or history. See
 * journal/store-write-amplification.md and journal/ageing.md. Run it with the class path of
 * docs/benchmarks.md.
 */
final class CheckpointParts {
  private static final int CHUNK_REVISIONS = 8192;

  static void main(String[] arguments) {
    try (KeyValueStore store = RocksKeyValueStore.open(Path.of(arguments[0]))) {
      CheckpointStore checkpoints = new CheckpointStore(store, failure -> { throw failure; });
      Manifest manifest = checkpoints.findWholeCheckpoint(VersionVector.EMPTY);
      System.out.printf("chunks: %d bytes; manifest: %d%n", manifest.getByteCount(), manifest.encode().length);
      printUnchangedChunks(new ChangeLog(store), manifest);
      printSize("all records", checkpoints, manifest, state -> state);
      printSize("without tombstones", checkpoints, manifest, CheckpointParts::dropTombstone);
      printSize("without history", checkpoints, manifest, CheckpointParts::dropHistory);
      printSize("without both", checkpoints, manifest, state -> dropTombstone(dropHistory(state)));
    }
  }

  private static RecordState dropTombstone(RecordState state) {
    return state.leaves().size() == 1 && state.winner().body().isCompactTombstone() ? null : state;
  }

  private static RecordState dropHistory(RecordState state) {
    return new RecordState(state.leaves(), List.of());
  }

  private static void printUnchangedChunks(ChangeLog log, Manifest manifest) {
    List<Id> lastSubjects = manifest.chunks().stream().map(Manifest.ChunkSummary::lastSubject).toList();
    BitSet changedChunks = new BitSet();
    long[] changeCount = {0};
    log.forEachEntry((last, bytes) -> {
      if (!manifest.vector().covers(last)) {
        new Batch(bytes).forEachChange(change -> {
          changeCount[0]++;
          Id subject = change.revision().key().subject();
          if (manifest.vector().covers(subject)) {
            int position = Collections.binarySearch(lastSubjects, subject);
            changedChunks.set(position >= 0 ? position : -position - 1);
          }
        });
      }
    });
    System.out.printf(
        "%d later changes touch %d of %d chunks%n", changeCount[0], changedChunks.cardinality(), lastSubjects.size());
  }

  /** {@code filter} returns null for a record that is left out. */
  private static void printSize(
      String label, CheckpointStore checkpoints, Manifest manifest, UnaryOperator<RecordState> filter) {
    ChunkEncoder encoder = new ChunkEncoder(manifest.streamTable(), CHUNK_REVISIONS);
    for (int index = 0; index < manifest.chunks().size(); index++) {
      byte[] bytes = checkpoints.readStoredChunk(manifest.checkpointId(), index);
      for (RecordState state : ChunkCodec.decode(manifest, index, bytes)) {
        RecordState kept = filter.apply(state);
        if (kept != null) {
          encoder.addRecord(kept);
        }
      }
    }
    encoder.finishChunks();
    System.out.printf("%s: %d bytes%n", label, encoder.getFinishedByteCount());
  }
}
