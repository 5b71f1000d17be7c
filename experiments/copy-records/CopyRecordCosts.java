package hometree.harness.bench.listing;

import hometree.model.Body;
import hometree.model.DeviceId;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.model.Sha256;
import hometree.replica.Environment;
import hometree.replica.Limits;
import hometree.replica.Replica;
import hometree.replica.Transaction;
import hometree.store.MemoryKeyValueStore;
import hometree.index.PageAllocator;
import hometree.index.ReplicaSnapshot;
import hometree.store.log.ChunkEncoder;
import hometree.store.log.StreamTable;
import hometree.tree.service.Tree;
import hometree.tree.TreeView;
import hometree.tree.copies.CopyCandidates;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Prints the checkpoint bytes, rows and index memory of one representation of comparison results,
 * for 3 million files of which a million are copies. See journal/compared-copies.md. Compile it
 * against the class path of docs/benchmarks.md. Argument: a label of the switch in {@link #main}.
 */
final class CopyRecordCosts {
  private static final AtomicLong INDEX_BYTES = new AtomicLong();

  static void main(String[] arguments) {
    Replica replica = openReplica();
    new ReplicaPopulator(replica).createHousehold(2_000_000);
    BackupPopulator backups = new BackupPopulator(replica);
    int[] records = backups.createCopies(1_000_000);
    Map<ByteBuffer, Id> firstHolders = new HashMap<>();
    switch (arguments[0]) {
      case "none" -> {}
      case "product" -> backups.writeFingerprints(records);
      case "two-records" -> {
        backups.writeEach(records, (transaction, file) ->
            putProperty(transaction, file, "sample", Id.NONE,
                Arrays.copyOf(Sha256.computeDigest(BackupPopulator.computeDigest(file)), 8)));
        backups.writeEach(records, (transaction, file) ->
            putProperty(transaction, file, "digest", Id.NONE, BackupPopulator.computeDigest(file)));
      }
      case "references", "verdicts" ->
          backups.writeEach(records, (transaction, file) -> {
            byte[] digest = BackupPopulator.computeDigest(file);
            Id first = firstHolders.putIfAbsent(ByteBuffer.wrap(digest), file.id());
            if (first != null) {
              putProperty(transaction, file, "copy", first, new byte[0]);
            } else if (arguments[0].equals("references")) {
              putProperty(transaction, file, "copy", Id.NONE, digest);
            }
          });
      default -> throw new IllegalArgumentException("unknown representation " + arguments[0]);
    }
    ReplicaSnapshot snapshot = replica.getSnapshot();
    System.out.printf(
        "%s: %d compared files, %d rows, checkpoint %.1f MB, index %d MB%n",
        arguments[0], records.length, snapshot.getRowCount(),
        measureCheckpoint(snapshot) / 1e6, INDEX_BYTES.get() / 1_000_000);
    if (arguments[0].equals("product")) {
      measureDerivation(new Tree(replica).getView());
    }
  }

  private static void measureDerivation(TreeView view) {
    CopyCandidates candidates = new CopyCandidates(view.getSnapshot(), view.getColumns());
    long heapBytes = measureHeap();
    long indexBytes = INDEX_BYTES.get();
    long start = System.nanoTime();
    view.getCopyGroups();
    System.out.printf(
        "grouping on one thread: %d ms, heap %d MB, index %d MB%n",
        (System.nanoTime() - start) / 1_000_000,
        (measureHeap() - heapBytes) / 1_000_000,
        (INDEX_BYTES.get() - indexBytes) / 1_000_000);
    int lastFileRow = candidates.findCandidates(0, _ -> true).last();
    for (int fromRow : new int[] {0, lastFileRow, lastFileRow}) {
      start = System.nanoTime();
      int count = candidates.findCandidates(fromRow, _ -> true).getCardinality();
      System.out.printf(
          "nomination from row %d: %d ms, %d files%n",
          fromRow, (System.nanoTime() - start) / 1_000_000, count);
    }
  }

  private static long measureHeap() {
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }

  static long measureCheckpoint(ReplicaSnapshot snapshot) {
    ChunkEncoder encoder =
        new ChunkEncoder(
            StreamTable.of(snapshot.getFullVector(), snapshot.getStreamHeaders()),
            Limits.DEFAULT.chunkRevisions());
    snapshot.forEachRowInSubjectOrder(row -> encoder.addRecord(snapshot.getTable().readState(row)));
    encoder.finishChunks();
    return encoder.getFinishedByteCount();
  }

  private static void putProperty(
      Transaction transaction, Revision file, String field, Id reference, byte[] data) {
    transaction.put(
        new RecordKey(file.id(), field),
        new Body(RecordType.PROPERTY, false, reference, data, 0, 0, Body.NO_DATE, file.id()));
  }

  static Replica openReplica() {
    PageAllocator allocator =
        new PageAllocator() {
          @Override
          public int getPageShift() {
            return 14;
          }

          @Override
          public ByteBuffer allocatePage(int byteCount) {
            INDEX_BYTES.addAndGet(byteCount);
            return ByteBuffer.allocateDirect(byteCount);
          }
        };
    return Replica.open(
        new MemoryKeyValueStore(),
        new DeviceId(1, 1),
        Environment.ofSystem(
            java.util.concurrent.Executors.newSingleThreadExecutor(
                Thread.ofPlatform().daemon().factory()),
            Runnable::run,
            allocator));
  }
}
