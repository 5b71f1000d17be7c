package hometree.api.offline;

import hometree.api.offline.BlockDerivation.Block;
import hometree.model.HouseholdZone;
import hometree.runtime.ResourceBudget;
import hometree.tree.RecordSource;
import hometree.tree.records.RecordView;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The digests of the parts of one client's tree in one snapshot. It is only a cache: an index is
 * derived from an earlier one in time proportional to the blocks that have changed, or else from
 * the snapshot alone, with the same result. Blocks are derived on demand, so that a response can
 * start with the first. Thread-safe.
 */
final class PartIndex {
  private static final int BLOCKS_PER_WORKER = 4;
  private static final Comparator<LazyBlock> ORDER =
      Comparator.comparing((LazyBlock block) -> block.hasOutdatedAnnotations)
          .thenComparing(block -> block.hasOutdatedValues);

  final RecordView view;
  final Part context;
  final Part folding;
  final Part outline;

  /** A block may turn out to be empty. */
  final SortedMap<BlockKey, LazyBlock> blocks = new TreeMap<>();

  /**
   * New blocks come first, and those with new annotations last: the more bytes a block has for its
   * processor time, the longer it keeps the link busy while the others are derived.
   */
  final List<LazyBlock> blocksInOrder;

  /** The blocks that no thread has started, in that order. */
  private final Queue<LazyBlock> pendingBlocks = new ConcurrentLinkedQueue<>();

  private final AtomicBoolean hasWorkers = new AtomicBoolean();

  PartIndex(RecordSource source, @Nullable PartIndex previous) {
    this(source, previous, previous == null ? FoldingTable.PART : previous.folding, null);
  }

  /** Returns the index of {@code source}, whose blocks are known to be {@code blocks}. */
  static PartIndex ofBlocks(RecordSource source, Part folding, Map<BlockKey, Block> blocks) {
    return new PartIndex(source, null, folding, blocks);
  }

  private PartIndex(
      RecordSource source,
      @Nullable PartIndex previous,
      Part folding,
      @Nullable Map<BlockKey, Block> knownBlocks) {
    this.folding = folding;
    view = new RecordView(source, previous == null ? null : previous.view);
    HouseholdZone zone = view.getState().getZone();
    context =
        previous != null && previous.view.getState().getZone().equals(zone)
            ? previous.context
            : new Part(RowContext.encodeContext(zone));
    outline =
        Part.reuseOrCreate(
            previous == null ? null : previous.outline, OutlineEncoder.encodeOutline(view));
    RecordView.Difference difference = view.getDifference();
    if (knownBlocks != null) {
      knownBlocks.forEach((key, block) -> blocks.put(key, new LazyBlock(key, block)));
    } else if (previous == null || difference == null) {
      if (!view.isScoped()) {
        view.getState().table.evaluatedRowCount.addAndGet(view.getState().getRowCount());
      }
      replaceBlocks(new RecordView.Difference(view.getVisibleRows(), new RoaringBitmap()));
    } else {
      blocks.putAll(previous.blocks);
      blocks.values().removeIf(block -> block.isDerived() && block.loadBlock() == null);
      replaceBlocks(difference);
    }
    blocksInOrder = blocks.values().stream().sorted(ORDER).toList();
    blocksInOrder.stream().filter(block -> !block.isDerived()).forEach(pendingBlocks::add);
  }

  /** Derives all blocks in the background, whether or not a client waits for them. */
  void startWorkers() {
    if (hasWorkers.compareAndSet(false, true)) {
      // The request's thread works too.
      int workerCount =
          Math.min(
              pendingBlocks.size() / BLOCKS_PER_WORKER,
              Math.max(1, ResourceBudget.PROCESS.getParallelism() - 1));
      for (int worker = 0; worker < workerCount; worker++) {
        view.getState().getColumns().getExecutor().execute(this::runWorker);
      }
    }
  }

  /** Returns false if every block has been started. */
  boolean deriveNextBlock() {
    LazyBlock next = pendingBlocks.poll();
    if (next != null) {
      next.loadBlock();
    }
    return next != null;
  }

  /** Returns null for an empty block. Derives later blocks while another thread has this one. */
  @Nullable Block awaitBlock(LazyBlock block) {
    boolean hasPendingBlocks = true;
    while (hasPendingBlocks && !block.isDerived()) {
      hasPendingBlocks = deriveNextBlock();
    }
    return block.loadBlock();
  }

  /** Derives blocks until every one has been started. */
  void runWorker() {
    try {
      boolean hasPendingBlocks = true;
      while (hasPendingBlocks) {
        hasPendingBlocks = deriveNextBlock();
      }
    } catch (RuntimeException _) {
      // The request that needs the block derives it again, and reports the failure.
    }
  }

  private void replaceBlocks(RecordView.Difference difference) {
    BlockDerivation derivation = new BlockDerivation(view, difference.annotationRows());
    Set<BlockKey> derivedKeys = BlockKey.collectKeys(view, difference.derivedRows());
    Set<BlockKey> annotationKeys = BlockKey.collectKeys(view, difference.annotationRows());
    Set<BlockKey> keys = new TreeSet<>(derivedKeys);
    keys.addAll(annotationKeys);
    for (BlockKey key : keys) {
      LazyBlock previous = blocks.get(key);
      boolean hasNewValues = derivedKeys.contains(key);
      blocks.put(
          key,
          new LazyBlock(
              key,
              previous != null && hasNewValues,
              previous != null && annotationKeys.contains(key),
              () -> {
                Block old = previous == null ? null : previous.loadBlock();
                return hasNewValues
                    ? derivation.deriveBlock(key, old)
                    : derivation.deriveAnnotations(old);
              }));
    }
  }
}
