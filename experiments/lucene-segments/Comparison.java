import hometree.index.*;
import hometree.model.*;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.*;
import java.util.*;
import org.apache.lucene.document.*;
import org.apache.lucene.index.*;
import org.apache.lucene.search.*;
import org.apache.lucene.store.MMapDirectory;
import org.apache.lucene.util.BytesRef;

/** Stores the same records in Lucene or in the product's index. See README.md. */
public final class Comparison {
  private static final long STREAM = 7;
  private static final int BATCH_SIZE = 4096;
  private static final int DIRECTORY_INTERVAL = 12;
  private static final int UPDATE_COUNT = 300_000;
  private static final int LOOKUP_COUNT = 200;

  private interface Engine {
    void applyBatch(List<Change> changes) throws IOException;

    void saveFiles() throws IOException;

    long readSize(Id id) throws IOException;
  }

  private interface Step {
    void run() throws IOException;
  }

  public static void main(String[] arguments) throws IOException {
    Path directory = Path.of(arguments[2]);
    int recordCount = Integer.parseInt(arguments[3]);
    long startNanos = System.nanoTime();
    Engine engine = arguments[0].equals("lucene") ? openLucene(directory) : openColumns(directory);
    Random random = new Random(1);
    if (arguments[1].equals("read")) {
      for (int count = 0; count < LOOKUP_COUNT; count++) {
        int entry = 1 + random.nextInt(recordCount);
        if (engine.readSize(new Id(STREAM, entry)) != computeSize(entry)) {
          throw new AssertionError("wrong size of entry " + entry);
        }
      }
      System.out.printf("open and read: %.2f s%n", (System.nanoTime() - startNanos) / 1e9);
      return;
    }
    int[] revisions = new int[recordCount + 1];
    timeStep("load", () -> applyChanges(engine, revisions, 1, recordCount, null));
    timeStep("save", engine::saveFiles);
    timeStep("update", () -> applyChanges(engine, revisions, recordCount + 1, UPDATE_COUNT, random));
    timeStep("save", engine::saveFiles);
    try (var files = Files.list(directory)) {
      System.out.printf("files: %d MB%n", files.mapToLong(file -> file.toFile().length()).sum() >> 20);
    }
  }

  private static void timeStep(String name, Step step) throws IOException {
    long startNanos = System.nanoTime();
    step.run();
    System.out.printf("%s: %.2f s; ", name, (System.nanoTime() - startNanos) / 1e9);
  }

  /** Creates entries if {@code random} is null, and otherwise renames random ones. */
  private static void applyChanges(Engine engine, int[] revisions, int first, int count, Random random)
      throws IOException {
    List<Change> batch = new ArrayList<>();
    for (int sequence = first; sequence < first + count; sequence++) {
      int entry = random == null ? sequence : 1 + random.nextInt(revisions.length - 1);
      boolean isDirectory = entry % DIRECTORY_INTERVAL == 1;
      Body body =
          new Body(
              isDirectory ? RecordType.DIRECTORY : RecordType.FILE,
              false,
              isDirectory ? Id.NONE : new Id(STREAM, entry - (entry - 1) % DIRECTORY_INTERVAL),
              ("IMG_" + Long.toHexString(sequence * 0x9E3779B97L) + ".jpg").getBytes(StandardCharsets.UTF_8),
              computeSize(entry),
              1_600_000_000_000L + 1000L * entry,
              Body.NO_DATE,
              Id.NONE);
      RecordKey key = RecordKey.ofEntity(new Id(STREAM, entry));
      List<Id> parents = random == null ? List.of() : List.of(new Id(STREAM, revisions[entry]));
      revisions[entry] = sequence;
      batch.add(new Change(new Revision(key, new Id(STREAM, sequence), sequence, body), parents));
      if (batch.size() == BATCH_SIZE || sequence == first + count - 1) {
        engine.applyBatch(batch);
        batch = new ArrayList<>();
      }
    }
  }

  private static long computeSize(int entry) {
    return entry * 0x9E3779B97F4A7C15L >>> 41;
  }

  private static Engine openColumns(Path directory) {
    FileImageStore store = new FileImageStore(directory, new OffHeapPageAllocator(directory));
    hometree.index.IndexWriter index =
        Objects.requireNonNullElseGet(IndexImage.readImage(store), () -> new hometree.index.IndexWriter(store));
    index.addStream(new StreamHeader(STREAM, new DeviceId(1, 1), Id.NONE));
    return new Engine() {
      private ReplicaSnapshot snapshot = index.createSnapshot();

      @Override
      public void applyBatch(List<Change> changes) {
        index.applyChanges(index.prepareChanges(changes));
        index.advanceStream(changes.getLast().revision().id());
        snapshot = index.createSnapshot();
      }

      @Override
      public void saveFiles() {
        IndexImage.writeImage(store, snapshot, () -> true);
      }

      @Override
      public long readSize(Id id) {
        return snapshot.findWinner(RecordKey.ofEntity(id)).body().size();
      }
    };
  }

  /** Keeps only the winner, and publishes no reader per batch, which both favour Lucene. */
  private static Engine openLucene(Path path) throws IOException {
    MMapDirectory directory = new MMapDirectory(path);
    IndexSearcher searcher =
        DirectoryReader.indexExists(directory) ? new IndexSearcher(DirectoryReader.open(directory)) : null;
    org.apache.lucene.index.IndexWriter writer =
        searcher != null
            ? null
            : new org.apache.lucene.index.IndexWriter(directory, new IndexWriterConfig().setRAMBufferSizeMB(64));
    return new Engine() {
      @Override
      public void applyBatch(List<Change> changes) throws IOException {
        for (Change change : changes) {
          Revision revision = change.revision();
          Body body = revision.body();
          Term key = new Term("id", encodeId(revision.key().subject()));
          List<IndexableField> fields =
              List.of(
                  new StringField("id", key.bytes(), Field.Store.NO),
                  new StringField("parent", encodeId(body.parent()), Field.Store.NO),
                  new BinaryDocValuesField("name", new BytesRef(body.data())),
                  new NumericDocValuesField("subject", revision.key().subject().sequence()),
                  new NumericDocValuesField("container", body.parent().sequence()),
                  new NumericDocValuesField("revision", revision.id().sequence()),
                  new NumericDocValuesField("type", body.type().getCode()),
                  new NumericDocValuesField("timestamp", revision.timestamp()),
                  new NumericDocValuesField("size", body.size()),
                  new NumericDocValuesField("modified", body.modifiedMillis()));
          if (change.parents().isEmpty()) {
            writer.addDocument(fields);
          } else {
            writer.updateDocument(key, fields);
          }
        }
      }

      @Override
      public void saveFiles() throws IOException {
        writer.commit();
      }

      @Override
      public long readSize(Id id) throws IOException {
        int document = searcher.search(new TermQuery(new Term("id", encodeId(id))), 1).scoreDocs[0].doc;
        NumericDocValues sizes = MultiDocValues.getNumericValues(searcher.getIndexReader(), "size");
        sizes.advanceExact(document);
        return sizes.longValue();
      }
    };
  }

  private static BytesRef encodeId(Id id) {
    return new BytesRef(java.nio.ByteBuffer.allocate(12).putLong(id.stream()).putInt((int) id.sequence()).array());
  }
}
