package hometree.scan.baseline;

import hometree.model.Id;
import hometree.runtime.Pacer;
import hometree.scan.baseline.InodeLogFormat.InodeEntry;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.disk.VolumePath;
import java.io.IOException;
import java.io.InputStream;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An append-only copy of a volume's baselines on its own disk. With it, a drive's next host or a
 * reinstalled device follows the renames of entries that it has never seen, and proves files
 * unchanged. For the scanner's thread. A failed write is repeated by the next {@link #repairFiles}.
 */
public final class InodeLog {
  private static final Logger logger = LoggerFactory.getLogger(InodeLog.class);
  private static final String FILE_NAME = "inodes";

  /** A drive's next host has no other source, so a drive holds the log twice. */
  private static final String MIRROR_NAME = "inodes-mirror";

  /** A smaller log is read without a pause. */
  private static final int ENTRIES_PER_STEP = 10_000;

  private final VolumeFileSystem fileSystem;
  private final BaselineTable baselines;
  private final BooleanSupplier isPortable;
  private final Pacer pacer;

  /** The root of the latest {@link #repairFiles}, or null if nothing can be appended. */
  private @Nullable FileStatus root;

  public InodeLog(
      VolumeFileSystem fileSystem,
      BaselineTable baselines,
      BooleanSupplier isPortable,
      Pacer pacer) {
    this.pacer = pacer;
    this.fileSystem = fileSystem;
    this.baselines = baselines;
    this.isPortable = isPortable;
  }

  /**
   * Visits what was logged for {@code currentRoot}. A later baseline of a record replaces an
   * earlier one.
   */
  public void forEachEntry(FileStatus currentRoot, BiConsumer<Id, Baseline> visitor) {
    for (String name : listFileNames()) {
      if (readFile(name, currentRoot, entry -> visitor.accept(entry.id(), entry.baseline()))) {
        return;
      }
    }
  }

  /** Appends the baselines that have changed since the previous call; on a drive, durably. */
  public void appendChanges() {
    int[] slots = baselines.takeChangedSlots();
    FileStatus expected = root;
    FileStatus current =
        expected == null || slots.length == 0 ? null : fileSystem.tryReadStatus(VolumePath.ROOT);
    if (expected == null || current == null || current.identity() != expected.identity()) {
      return;
    }
    try {
      for (String name : listFileNames()) {
        appendEntries(name, current, streamEntries(IntStream.of(slots)));
      }
    } catch (IOException e) {
      logger.debug("cannot append to the inode log", e);
    }
  }

  /**
   * Adds the baselines that a file lacks, and rewrites one that is damaged or mostly obsolete.
   *
   * @param isCurrent tests whether a baseline belongs to the current revision of a live record
   */
  public void repairFiles(FileStatus currentRoot, BiPredicate<Id, Baseline> isCurrent) {
    root = null;
    if (!currentRoot.hasUniqueIdentity() || !fileSystem.canReplaceMarker()) {
      return;
    }
    try {
      for (String name : listFileNames()) {
        repairFile(name, currentRoot, entry -> isCurrent.test(entry.id(), entry.baseline()));
      }
      root = currentRoot;
    } catch (IOException e) {
      logger.debug("cannot write the inode log", e);
    }
  }

  /** Suspends {@link #appendChanges} until the next {@link #repairFiles}. */
  public void suspendAppends() {
    root = null;
  }

  private void repairFile(String name, FileStatus currentRoot, Predicate<InodeEntry> isCurrent)
      throws IOException {
    BitSet missingSlots = baselines.copyUsedSlots();
    long maxEntryCount = 3L * missingSlots.cardinality() + InodeLogFormat.MAX_BLOCK_ENTRIES;
    long[] entryCount = {0};
    boolean isIntact =
        readFile(
            name,
            currentRoot,
            entry -> {
              entryCount[0]++;
              int slot = baselines.findSlot(entry.id());
              Baseline baseline = baselines.findBySlot(slot);
              if (baseline != null) {
                missingSlots.set(
                    slot, !baseline.withoutFlag(Baseline.WATCHED).equals(entry.baseline()));
              }
            });
    if (isIntact && entryCount[0] <= maxEntryCount) {
      appendEntries(name, currentRoot, streamEntries(missingSlots.stream()).filter(isCurrent));
      return;
    }
    Stream<InodeEntry> entries =
        streamEntries(baselines.copyUsedSlots().stream()).filter(isCurrent);
    fileSystem
        .getMetadataFiles()
        .replaceFile(
            name,
            output -> {
              output.write(InodeLogFormat.encodeBlock(currentRoot.identity(), List.of()));
              for (Iterator<byte[]> blocks = encodeBlocks(currentRoot, entries);
                  blocks.hasNext(); ) {
                output.write(blocks.next());
              }
            });
  }

  private void appendEntries(String name, FileStatus currentRoot, Stream<InodeEntry> entries)
      throws IOException {
    for (Iterator<byte[]> blocks = encodeBlocks(currentRoot, entries); blocks.hasNext(); ) {
      byte[] block = blocks.next();
      fileSystem
          .getMetadataFiles()
          .appendToFile(name, block, !blocks.hasNext() && isPortable.getAsBoolean());
    }
  }

  private static Iterator<byte[]> encodeBlocks(FileStatus currentRoot, Stream<InodeEntry> entries) {
    return entries
        .gather(Gatherers.windowFixed(InodeLogFormat.MAX_BLOCK_ENTRIES))
        .map(block -> InodeLogFormat.encodeBlock(currentRoot.identity(), block))
        .iterator();
  }

  private Stream<InodeEntry> streamEntries(IntStream slots) {
    return slots.mapToObj(this::findEntry).filter(Objects::nonNull);
  }

  private @Nullable InodeEntry findEntry(int slot) {
    Baseline baseline = baselines.findBySlot(slot);
    return baseline == null || baseline.hasFlag(Baseline.AMBIGUOUS_IDENTITY | Baseline.MOUNT_POINT)
        ? null
        : new InodeEntry(baselines.getId(slot), baseline);
  }

  /** Returns whether the file is intact. */
  private boolean readFile(String name, FileStatus currentRoot, Consumer<InodeEntry> visitor) {
    try (InputStream input = fileSystem.getMetadataFiles().openFile(name)) {
      long[] entryCount = {0};
      pacer.startSlice();
      return InodeLogFormat.readEntries(
          input,
          currentRoot.identity(),
          visitor.andThen(_ -> {
            if (++entryCount[0] % ENTRIES_PER_STEP == 0) {
              pacer.yieldIfDue();
            }
          }));
    } catch (IOException e) {
      logger.debug("cannot read the inode log", e);
      return false;
    }
  }

  private List<String> listFileNames() {
    return isPortable.getAsBoolean() ? List.of(FILE_NAME, MIRROR_NAME) : List.of(FILE_NAME);
  }
}
