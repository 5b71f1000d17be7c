package hometree.harness.bench.listing;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Fields;
import hometree.model.RecordKey;
import hometree.replica.Replica;
import hometree.tree.service.Tree;
import hometree.tree.TreeView;
import hometree.tree.copies.CopyCandidates;
import hometree.tree.copies.Fingerprint;
import hometree.tree.report.DiskUsage;
import hometree.tree.report.UncomparedFiles;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.roaringbitmap.RoaringBitmap;

/**
 * Prints what nomination by size and kind costs in reads, checkpoint bytes and time, for 3 million
 * files of which a million are copies. See journal/copy-evidence.md. Compile it with {@link
 * CopyRecordCosts}. Argument: "samples" as in the product, or "digests" to record those at once.
 */
final class NominationCosts {
  private static final long SAMPLED_BYTES = 3 * 64 << 10;

  static void main(String[] arguments) {
    Replica replica = CopyRecordCosts.openReplica();
    new ReplicaPopulator(replica).createHousehold(2_000_000);
    BackupPopulator backups = new BackupPopulator(replica);
    backups.writeFingerprints(backups.createCopies(1_000_000));
    Tree tree = new Tree(replica);
    TreeView view = tree.getView();
    ReplicaSnapshot snapshot = view.getSnapshot();
    RecordTable table = snapshot.getTable();
    System.out.println("checkpoint before: " + CopyRecordCosts.measureCheckpoint(snapshot));
    CopyCandidates candidates = new CopyCandidates(snapshot, view.getColumns());
    RoaringBitmap rows =
        timeCalls("nomination", () ->
            candidates.findCandidates(0, row -> !Fingerprint.isRecorded(snapshot, row)));
    RoaringBitmap probableRows = timeCalls("probable", () -> candidates.selectProbableCopies(rows));
    System.out.printf(
        "%d further files (%d probable), %s, %d bytes to read%n",
        rows.getCardinality(),
        probableRows.getCardinality(),
        rows.stream().boxed().collect(
            Collectors.groupingBy(view.getColumns()::getKind, TreeMap::new, Collectors.counting())),
        rows.stream().mapToLong(table::getSize)
            .map(size -> size <= Fingerprint.MAX_UNSAMPLED_BYTES ? size : SAMPLED_BYTES).sum());
    backups.writeEach(rows.stream().map(table::getRecord).toArray(), (transaction, file) -> {
      byte[] digest = BackupPopulator.computeDigest(file);
      boolean hasDigest =
          arguments[0].equals("digests") && file.body().size() <= Fingerprint.MAX_UNSAMPLED_BYTES;
      transaction.put(
          new RecordKey(file.key().subject(), Fields.FINGERPRINT),
          (hasDigest ? Fingerprint.ofWholeFile(digest) : Fingerprint.ofSamples(digest))
              .withStorage(file.id().sequence(), false)
              .encodeBody(file.contentVersion()));
    });
    TreeView compared = tree.getView();
    System.out.println("checkpoint after: " + CopyRecordCosts.measureCheckpoint(compared.getSnapshot()));
    System.out.println(timeCalls("du", () -> DiskUsage.measurePath(compared, "/Devices", 50)).total());
    timeCalls("uncompared count", () -> UncomparedFiles.countCandidates(compared));
    var file = compared.getRowAccess().createEntries(rows.first()).getFirst();
    timeCalls("uncompared files", () -> UncomparedFiles.findFiles(compared, file, null));
    tree.close();
  }

  private static <T> T timeCalls(String label, Supplier<T> function) {
    T result = null;
    for (int run = 0; run < 3; run++) {
      long startNanos = System.nanoTime();
      result = function.get();
      System.out.printf("%s: %d ms%n", label, (System.nanoTime() - startNanos) / 1_000_000);
    }
    return result;
  }
}
