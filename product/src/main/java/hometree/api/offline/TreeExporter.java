package hometree.api.offline;

import hometree.http.Json;
import hometree.model.Id;
import hometree.runtime.ResourceBudget;
import hometree.tree.Entry;
import hometree.tree.TreeWalker;
import hometree.tree.TreeWalker.Header;
import hometree.tree.column.SearchFolding;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/**
 * Splits the listings of one snapshot into chunks. Boundaries depend on the entries' IDs and not on
 * their positions, so a change replaces only the chunks that show it.
 */
final class TreeExporter implements TreeWalker.Visitor {
  private static final int MIN_CHUNK_ENTRIES = 1024;
  private static final int MAX_CHUNK_ENTRIES = 8192;

  /** Beyond the minimum, one entry in this many ends a chunk. */
  private static final int BOUNDARY_PERIOD = 2048;

  /** The paths of containers are stored by stream and range of this many sequence numbers. */
  private static final int SEQUENCES_PER_PATH_CHUNK = 16_384;

  private static final int THREAD_COUNT = Math.clamp(ResourceBudget.PROCESS.getProcessorCount() / 2, 1, 8);

  /** Lets the browser fold a query exactly as the names were folded. */
  private static final byte[] FOLDING_TABLE = encodeFoldingTable();

  /** The manifest as JSON, and the chunks that it names. */
  record Export(byte[] manifest, Set<String> hashes) {}

  private record ChunkReference(EntryChunk.Run firstRun, boolean hasCanonicalRun, CompletableFuture<String> hash) {}

  private final TreeWalker walker;
  private final ChunkStore store;
  private final ExecutorService workers;
  private final Deque<CompletableFuture<String>> runningTasks = new ArrayDeque<>();
  private final List<ChunkReference> references = new ArrayList<>();
  private final Set<String> hashes = ConcurrentHashMap.newKeySet();
  private final Map<Id, BitSet> containersByRangeStart = new ConcurrentHashMap<>();
  private EntryChunk chunk = new EntryChunk();
  private Header header = new Header("", 0, 0, true);
  private int offset;

  private TreeExporter(TreeWalker walker, ChunkStore store, ExecutorService workers) {
    this.walker = walker;
    this.store = store;
    this.workers = workers;
  }

  static Export exportTree(TreeWalker walker, ChunkStore store) {
    try (ExecutorService workers =
        Executors.newFixedThreadPool(THREAD_COUNT, Thread.ofPlatform().daemon().name("tree-export").factory())) {
      TreeExporter exporter = new TreeExporter(walker, store, workers);
      walker.visitListings(exporter);
      return exporter.finishExport();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  @Override
  public void visitHeader(Header newHeader) {
    header = newHeader;
    offset = 0;
  }

  @Override
  public void visitEntry(Entry entry) {
    if (chunk.getEntryCount() == MAX_CHUNK_ENTRIES
        || (chunk.getEntryCount() >= MIN_CHUNK_ENTRIES
            && HashCommon.murmurHash3(entry.recordId().hashCode()) % BOUNDARY_PERIOD == 0)) {
      finishChunk();
    }
    chunk.addEntry(header, offset++, entry);
  }

  private void finishChunk() {
    EntryChunk finished = chunk;
    chunk = new EntryChunk();
    references.add(
        new ChunkReference(finished.getFirstRun(), finished.hasCanonicalRun(), submitChunk(() -> finished.encodeJson(walker, this::addContainer))));
  }

  /** Waits while the workers are behind, which bounds the entries on the heap. */
  private CompletableFuture<String> submitChunk(Supplier<byte[]> encodeChunk) {
    if (runningTasks.size() == 2 * THREAD_COUNT) {
      runningTasks.remove().join();
    }
    runningTasks.add(CompletableFuture.supplyAsync(() -> putChunk(encodeChunk.get()), workers));
    return runningTasks.getLast();
  }

  private String putChunk(byte[] content) {
    String hash = store.putChunk(content);
    hashes.add(hash);
    return hash;
  }

  private void addContainer(Id id) {
    int index = (int) (id.sequence() % SEQUENCES_PER_PATH_CHUNK);
    BitSet indexes =
        containersByRangeStart.computeIfAbsent(new Id(id.stream(), id.sequence() - index), _ -> new BitSet());
    synchronized (indexes) {
      indexes.set(index);
    }
  }

  private byte[] encodePaths(Id start, BitSet indexes) {
    List<Id> ids = indexes.stream().mapToObj(index -> new Id(start.stream(), start.sequence() + index)).toList();
    List<String> paths = walker.getContainerPaths(ids);
    return Json.encodeObject(json -> {
      for (int index = 0; index < ids.size(); index++) {
        json.writeStringField(ids.get(index).toString(), paths.get(index));
      }
    });
  }

  private Export finishExport() {
    if (chunk.getEntryCount() > 0) {
finishChunk();
}
    runningTasks.forEach(CompletableFuture::join);
    Map<Id, CompletableFuture<String>> pathChunks = new TreeMap<>();
    containersByRangeStart.forEach((start, indexes) -> pathChunks.put(start, submitChunk(() -> encodePaths(start, indexes))));
    byte[] manifest =
        Json.encodeObject(json -> {
          Json.writeObjects(
              json,
              "entry_chunks",
              references,
              (item, reference) -> {
                item.writeStringField("hash", reference.hash().join());
                item.writeStringField("path", reference.firstRun().header().path());
                item.writeNumberField("offset", reference.firstRun().offset());
item.writeBooleanField("canonical", reference.hasCanonicalRun());
              });
          json.writeNumberField("sequences_per_path_chunk", SEQUENCES_PER_PATH_CHUNK);
          json.writeObjectFieldStart("path_chunks");
          for (Map.Entry<Id, CompletableFuture<String>> pathChunk : pathChunks.entrySet()) {
            json.writeStringField(pathChunk.getKey().toString(), pathChunk.getValue().join());
          }
          json.writeEndObject();
          json.writeStringField("folding_chunk", putChunk(FOLDING_TABLE));
        });
    return new Export(manifest, hashes);
  }

  private static byte[] encodeFoldingTable() {
    return Json.encodeObject(json -> {
      for (int codePoint = 0; codePoint <= Character.MAX_CODE_POINT; codePoint++) {
        int type = Character.getType(codePoint);
        if (type != Character.UNASSIGNED && type != Character.PRIVATE_USE && type != Character.SURROGATE) {
          String character = Character.toString(codePoint);
          String folded = SearchFolding.foldText(character);
          if (!folded.equals(character)) {
            json.writeStringField(character, folded);
          }
        }
      }
    });
  }
}
