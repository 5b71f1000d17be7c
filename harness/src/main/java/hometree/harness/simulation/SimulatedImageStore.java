package hometree.harness.simulation;

import hometree.harness.Counters;
import hometree.index.ImageStore;
import hometree.index.Page;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The files of a machine's index image. They are independent of its store, so a restore or a wipe
 * can leave an image that is older or newer than the store.
 */
final class SimulatedImageStore implements ImageStore {
  /** About as many as one index has. Older pages belong to tables that have been replaced. */
  private static final int MAX_MAPPED_PAGES = 48;

  private final RandomGenerator random;
  private final Counters counters;
  private final Map<Long, byte[]> pages = new ConcurrentSkipListMap<>();

  /**
   * The pages of the image that is being loaded. Real threads read them in any order, and may
   * continue after a checksum mismatch, so only {@link #retainPages} adds them to {@link
   * #mappedPages}, in ID order.
   */
  private final Map<Long, byte[]> loadingPages = new ConcurrentSkipListMap<>();

  private final List<byte[]> mappedPages = new ArrayList<>();
  private byte @Nullable [] manifest;
  private Set<Long> imagePageIds = Set.of();
  private long nextPageId;

  SimulatedImageStore(RandomGenerator random, Counters counters) {
    this.random = random;
    this.counters = counters;
  }

  /** Flips one bit of a page or of the manifest, or loses a page. */
  void damageFile() {
    List<byte[]> files = new ArrayList<>(pages.values());
    if (manifest != null) {
      files.add(manifest);
    }
    if (!files.isEmpty()) {
      byte[] file = files.get(random.nextInt(files.size()));
      file[random.nextInt(file.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      if (random.nextInt(4) == 0) {
        Arrays.fill(file, (byte) 0);
      }
    }
  }

  /** Flips one bit in the written part of a page that the running process has mapped. */
  void damageMappedPage() {
    if (!mappedPages.isEmpty()) {
      byte[] page = mappedPages.get(random.nextInt(mappedPages.size()));
      int bit = random.nextInt(Math.max(1, BitSet.valueOf(page).length()));
      page[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
    }
  }

  boolean hasManifest() {
    return manifest != null;
  }

  @Override
  public int getPageShift() {
    return HEAP.getPageShift();
  }

  @Override
  public ByteBuffer allocatePage(int byteCount) {
    return HEAP.allocatePage(byteCount);
  }

  @Override
  public synchronized Page allocateColumnPage(int byteCount) {
    return new Page(nextPageId++, mapPage(new byte[byteCount]));
  }

  /** Every other page is sealed at once, and so changes in the store before an image has it. */
  @Override
  public void finishPage(Page page) {
    if (page.getId() % 2 == 0) {
      pages.put(page.getId(), page.getBuffer().array());
    }
  }

  @Override
  public void writePage(Page page, int start, int end, boolean sync) {
    byte[] file = pages.computeIfAbsent(page.getId(), _ -> new byte[page.getBuffer().capacity()]);
    page.getBuffer().get(start, file, start, end - start);
  }

  @Override
  public List<Page> readPages(List<Long> ids, int byteCount, int lastPageLength) {
    return ids.stream().map(id -> readPage(id, byteCount)).toList();
  }

  Page readPage(long id, int byteCount) {
    byte[] bytes = Arrays.copyOf(pages.getOrDefault(id, new byte[0]), byteCount);
    loadingPages.put(id, bytes);
    return new Page(id, ByteBuffer.wrap(bytes));
  }

  @Override
  public void writeManifest(List<ByteBuffer> parts, Set<Long> pageIds, boolean sync) {
    counters.increment("images written");
    ByteBuffer joined = ByteBuffer.allocate(parts.stream().mapToInt(ByteBuffer::remaining).sum());
    parts.forEach(joined::put);
    manifest = joined.array();
    imagePageIds.stream().filter(id -> !pageIds.contains(id)).forEach(pages::remove);
    imagePageIds = pageIds;
  }

  @Override
  public byte @Nullable [] readManifest() {
    return manifest;
  }

  @Override
  public void retainPages(Set<Long> pageIds) {
    pages.keySet().retainAll(pageIds);
    imagePageIds = pageIds;
    loadingPages.forEach((id, bytes) -> {
      if (pageIds.contains(id)) {
        mapPage(bytes);
      }
    });
    loadingPages.clear();
  }

  @Override
  public void deleteManifest() {
    manifest = null;
  }

  private ByteBuffer mapPage(byte[] bytes) {
    mappedPages.add(bytes);
    if (mappedPages.size() > MAX_MAPPED_PAGES) {
      mappedPages.removeFirst();
    }
    return ByteBuffer.wrap(bytes);
  }
}
