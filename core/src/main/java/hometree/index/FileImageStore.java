package hometree.index;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.runtime.PageMemory;
import hometree.runtime.ProcessCleaner;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps an image in a directory of {@link PageFile}s. A page is filled in anonymous memory. Once
 * full, it is <i>sealed</i>: written to its file, which then replaces that memory. The next image
 * does that, unless too many pages wait. See {@code journal/sealed-pages.md}.
 */
public final class FileImageStore implements ImageStore {
  public static final String MANIFEST_NAME = "manifest";

  private static final Logger LOG = LoggerFactory.getLogger(FileImageStore.class);
  private static final String PAGE_SUFFIX = ".page";

  /** An image is optional, so it leaves this much free space to the log. */
  private static final long MIN_FREE_BYTES = 256 << 20;

  private static final int COPY_BYTES = 256 << 10;

  /**
   * The rows of a backlog of about 400,000 changes, which is so applied without file operations.
   */
  private static final long UNSEALED_BYTES = 32 << 20;

  /** What a full heap of 256 MB leaves of 512 MB: see {@code journal/bounded-memory.md}. */
  private static final long SMALL_UNSEALED_BYTES = 8 << 20;

  private final Path directory;
  private final Path manifestFile;
  private final OffHeapPageAllocator allocator;
  private final PageMemory memory;
  private final SealQueue sealQueue;
  private final Set<PageFile> files = Collections.newSetFromMap(new WeakHashMap<>());
  private volatile Set<Long> imageFileIds = Set.of();

  /** Creates a store in {@code directory}, which is created if it is missing. */
  public FileImageStore(Path directory, OffHeapPageAllocator allocator) {
    this(directory, allocator, PageMemory.PORTABLE, Runnable::run);
  }

  /** As the other constructor; {@code sealExecutor} may block on the disk. */
  public FileImageStore(
      Path directory, OffHeapPageAllocator allocator, PageMemory memory, Executor sealExecutor) {
    this.memory = memory;
    sealQueue =
        new SealQueue(
            allocator.hasSmallPages() ? SMALL_UNSEALED_BYTES : UNSEALED_BYTES,
            this::sealPage,
            sealExecutor);
    this.directory = directory;
    this.manifestFile = directory.resolve(MANIFEST_NAME);
    this.allocator = allocator;
    try {
      Files.createDirectories(directory);
    } catch (IOException e) {
      LOG.warn("cannot create {}; the index will not be stored: {}", directory, e.toString());
    }
  }

  @Override
  public int getPageShift() {
    return allocator.getPageShift();
  }

  @Override
  public ByteBuffer allocatePage(int byteCount) {
    return allocator.allocatePage(byteCount);
  }

  @Override
  public Page allocateColumnPage(int byteCount) {
    long id = PageFile.getFileId(ThreadLocalRandom.current().nextLong());
    PageFile file = createFile(id, byteCount);
    ProcessCleaner.INSTANCE.register(file, () -> deleteFileIfUnused(id));
    return file.allocatePage();
  }

  @Override
  public Page allocateNextPage(Page previous) {
    PageFile file = Objects.requireNonNull(previous.file);
    return file.isFull()
        ? allocateColumnPage(previous.getBuffer().capacity())
        : file.allocatePage();
  }

  @Override
  public void finishPage(Page page) {
    sealQueue.addPage(page);
  }

  @Override
  public void releaseMemory() {
    sealQueue.listSealedPages().forEach(page -> memory.releaseMapping(page.getBuffer()));
  }

  @Override
  public void writePage(Page page, int start, int end, boolean sync) {
    try {
      if (directory.toFile().getUsableSpace() < MIN_FREE_BYTES) {
        throw new IOException("fewer than " + MIN_FREE_BYTES + " bytes are free");
      }
      Objects.requireNonNull(page.file).writePage(page, start, end, sync);
    } catch (IOException e) {
      throw createFailure(getPageFile(page.getId()), e);
    }
  }

  @Override
  public List<Page> readPages(List<Long> ids, int byteCount, int lastPageLength) {
    List<Page> pages = new ArrayList<>();
    for (int start = 0; start < ids.size(); start += PageFile.PAGE_COUNT) {
      int end = Math.min(ids.size(), start + PageFile.PAGE_COUNT);
      try {
        pages.addAll(
            createFile(ids.get(start), byteCount)
                .readPages(end - start, end == ids.size() ? lastPageLength : byteCount));
      } catch (IOException e) {
        throw createFailure(getPageFile(ids.get(start)), e);
      }
    }
    return pages;
  }

  private PageFile createFile(long id, int pageBytes) {
    PageFile file =
        new PageFile(id, getPageFile(id), pageBytes, memory, !allocator.hasSmallPages());
    synchronized (files) {
      files.add(file);
    }
    return file;
  }

  private List<PageFile> listFiles() {
    synchronized (files) {
      return List.copyOf(files);
    }
  }

  /** On a full disk the page stays in anonymous memory, because listing must keep working. */
  private void sealPage(Page page) {
    try {
      Objects.requireNonNull(page.file)
          .writePage(page, 0, page.getBuffer().capacity(), /* sync= */ false);
    } catch (IOException e) {
      LOG.debug("cannot seal {}: {}", getPageFile(page.getId()), e.toString());
    }
  }

  @Override
  public void writeManifest(List<ByteBuffer> parts, Set<Long> pageIds, boolean sync) {
    Path temporary = directory.resolve("manifest.tmp");
    try {
      try (FileChannel channel = FileChannel.open(temporary, CREATE, TRUNCATE_EXISTING, WRITE)) {
        for (ByteBuffer part : parts) {
          writeBuffer(channel, part);
        }
        if (sync) {
          channel.force(false);
        }
      }
      Files.move(temporary, manifestFile, ATOMIC_MOVE);
    } catch (IOException e) {
      throw createFailure(manifestFile, e);
    }
    retainPages(pageIds);
  }

  @Override
  public byte @Nullable [] readManifest() {
    try {
      return Files.readAllBytes(manifestFile);
    } catch (NoSuchFileException e) {
      return null;
    } catch (IOException e) {
      throw createFailure(manifestFile, e);
    }
  }

  @Override
  public void retainPages(Set<Long> pageIds) {
    imageFileIds = collectFileIds(pageIds);
    Set<Path> retainedFiles =
        imageFileIds.stream().map(this::getPageFile).collect(Collectors.toSet());
    // A column that is still in use writes its file again if a later image has it.
    for (PageFile file : listFiles()) {
      if (!imageFileIds.contains(file.getId())) {
        file.forgetStoredPages();
      }
    }
    try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory)) {
      for (Path file : paths) {
        if (file.toString().endsWith(PAGE_SUFFIX) && !retainedFiles.contains(file)) {
          deleteFile(file);
        }
      }
    } catch (IOException e) {
      LOG.debug("cannot list {}: {}", directory, e.toString());
    }
  }

  @Override
  public void deleteManifest() {
    deleteFile(manifestFile);
  }

  private static Set<Long> collectFileIds(Set<Long> pageIds) {
    return pageIds.stream().map(PageFile::getFileId).collect(Collectors.toSet());
  }

  private void deleteFileIfUnused(long id) {
    if (!imageFileIds.contains(id)) {
      deleteFile(getPageFile(id));
    }
  }

  private Path getPageFile(long pageId) {
    return directory.resolve(HexFormat.of().toHexDigits(PageFile.getFileId(pageId)) + PAGE_SUFFIX);
  }

  /** A channel copies a heap buffer to native memory, which its thread then keeps. */
  private static void writeBuffer(FileChannel channel, ByteBuffer bytes) throws IOException {
    for (int offset = 0; offset < bytes.limit(); ) {
      offset += channel.write(bytes.slice(offset, Math.min(bytes.limit() - offset, COPY_BYTES)));
    }
  }

  private static void deleteFile(Path file) {
    try {
      if (Files.exists(file)) {
        // Windows refuses to delete a mapped file, but accepts this and deletes it once unmapped.
        FileChannel.open(file, StandardOpenOption.DELETE_ON_CLOSE).close();
      }
    } catch (IOException e) {
      LOG.debug("cannot delete {}: {}", file, e.toString());
    }
  }

  private static HometreeException createFailure(Path file, IOException cause) {
    return new HometreeException(
        ErrorCode.STORAGE_FAILURE, "cannot access " + file + ": " + cause, cause);
  }
}
