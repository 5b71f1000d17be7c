package hometree.content;

import hometree.content.cache.CacheLease;
import hometree.content.cache.ChunkRun;
import hometree.content.cache.ContentCache;
import hometree.content.cache.ContentKey;
import hometree.media.MediaMetadata;
import hometree.media.MediaSource;
import hometree.media.thumbnail.ThumbnailRenderer;
import hometree.media.thumbnail.ThumbnailSize;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.Revision;
import hometree.replica.Replica;
import hometree.store.DirectoryTrees;
import hometree.tree.column.Kind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Thumbnails by content version, in one cache per size so that no download displaces them. */
public final class ThumbnailCache {
  private static final long CAPACITY_BYTES = 1L << 30;
  private static final Pattern TIFF_EXTENSION = Pattern.compile("(?i)\\.tiff?$");

  /** The length of an entry that records a pinned file without a thumbnail. */
  public static final int ABSENCE_BYTES = 1;

  private final Map<ThumbnailSize, ContentCache> caches;
  private final ThumbnailRenderer renderer;
  private final Replica replica;

  /** The small renderings of TIFFs that this process has loaded, by size and content version. */
  private final Set<Map.Entry<ThumbnailSize, Id>> confirmedRenderings =
      ConcurrentHashMap.newKeySet();

  /** The directory names carry a version, which changes when earlier renderings were wrong. */
  ThumbnailCache(Path cacheDirectory, ThumbnailRenderer renderer, Replica replica) {
    this.replica = replica;
    this.renderer = renderer;
    try {
      DirectoryTrees.deleteRecursively(cacheDirectory.resolve("thumbnails-1"));
    } catch (IOException e) {
      LoggerFactory.getLogger(ThumbnailCache.class).warn("cannot delete outdated thumbnails", e);
    }
    caches =
        Map.of(
            ThumbnailSize.THUMBNAIL,
            new ContentCache(cacheDirectory.resolve("thumbnails-2"), CAPACITY_BYTES),
            ThumbnailSize.PREVIEW,
            new ContentCache(cacheDirectory.resolve("previews-1"), CAPACITY_BYTES / 4));
  }

  /**
   * Returns the cached thumbnail of {@code source}, or caches the one from {@code loader}. Either
   * may have the trailer of a {@link ThumbnailSource}.
   *
   * @param confirmer returns a cached thumbnail or its replacement, or fails with {@code
   *     REVISION_CHANGED}. After any other failure the cached one is returned
   */
  byte[] getThumbnail(
      ContentKey source,
      ThumbnailSize size,
      Supplier<byte[]> loader,
      UnaryOperator<byte[]> confirmer) {
    ContentCache cache = getCache(size);
    byte[] cached = findThumbnail(cache, source);
    byte[] jpeg;
    if (cached == null || cached.length <= ABSENCE_BYTES) {
      jpeg = loader.get();
    } else {
      try {
        jpeg = mayBeOutdated(source, size, cached) ? loader.get() : confirmer.apply(cached);
      } catch (HometreeException e) {
        if (e.getCode() == ErrorCode.REVISION_CHANGED) {
          throw e;
        }
        return cached; // It still shows this content version, also while the owner is unreachable.
      }
    }
    if (mayBeOutdated(source, size, jpeg)) {
      if (confirmedRenderings.size() >= ContentCache.MAX_ENTRY_COUNT) {
        confirmedRenderings.clear();
      }
      confirmedRenderings.add(Map.entry(size, source.version()));
    }
    if (Arrays.equals(cached, jpeg)) {
      return jpeg;
    }
    ContentKey previous = cache.findComplete(source.version());
    if (cached != null
        && cached.length > ABSENCE_BYTES
        && previous != null
        && cache.isPinned(previous)) {
      pinThumbnail(source.file(), new DerivedData(source.version(), jpeg));
      return jpeg;
    }
    CacheLease lease =
        cache.acquireLease(new ContentKey(source.file(), source.version(), jpeg.length));
    if (lease != null) {
      try (lease) {
        lease.write(ChunkRun.of(source.version(), 0, jpeg));
      }
    }
    return jpeg;
  }

  /** Version 0.2.0 rendered some TIFFs from their small embedded JPEG. */
  private boolean mayBeOutdated(ContentKey source, ThumbnailSize size, byte[] jpeg) {
    Revision file = replica.getSnapshot().findWinner(RecordKey.ofEntity(source.file()));
    return file != null
        && !ThumbnailSource.hasTrailer(jpeg)
        && !ThumbnailSource.isStable(jpeg)
        && TIFF_EXTENSION.matcher(file.body().decodeText()).find()
        && !size.isFilledBy(jpeg)
        && !confirmedRenderings.contains(Map.entry(size, source.version()));
  }

  ContentCache getCache(ThumbnailSize size) {
    return Objects.requireNonNull(caches.get(size));
  }

  /** Stores the {@code thumbnail} of {@code file} durably, exempt from eviction. */
  void pinThumbnail(Id file, DerivedData thumbnail) {
    ContentKey key = new ContentKey(file, thumbnail.contentVersion(), thumbnail.bytes().length);
    try (CacheLease lease = getCache(ThumbnailSize.THUMBNAIL).acquireLease(key)) {
      if (lease == null) {
        throw new IOException("the cache file cannot be opened");
      }
      lease.startPin();
      lease.write(ChunkRun.of(key.version(), 0, thumbnail.bytes()));
      lease.commitPin();
    } catch (IOException e) {
      throw PinCopier.createStorageFailure(e);
    }
  }

  /** Records that {@code source} has no thumbnail to keep. A request for it still tries again. */
  void pinAbsence(ContentKey source) {
    pinThumbnail(source.file(), new DerivedData(source.version(), new byte[ABSENCE_BYTES]));
  }

  /** Returns a new thumbnail of {@code file}, and closes it. */
  byte[] renderThumbnail(OpenedFile file, ThumbnailSize size) {
    if (!file.reader().isConfirmedByOwner()) {
      return ThumbnailSource.markUnconfirmed(renderJpeg(file, size));
    }
    if (!file.reader().mayHideWrites()) {
      return ThumbnailSource.markStable(renderJpeg(file, size));
    }
    ThumbnailSource source = new ThumbnailSource();
    return source.appendTo(
        renderJpeg(new OpenedFile(file.revision(), source.recordReads(file.reader())), size));
  }

  private byte[] renderJpeg(OpenedFile file, ThumbnailSize size) {
    try (ContentHandle handle = new BufferedHandle(file, null)) {
      MediaSource source = new MediaSource(handle.getSize(), handle::read);
      try {
        return renderer.renderThumbnail(source, size);
      } catch (HometreeException e) {
        throw e.getCode() == ErrorCode.MISSING_DECODER && !mayBeDecodable(file.revision(), source)
            ? new HometreeException(ErrorCode.UNSUPPORTED_MEDIA, e.getMessage(), e)
            : e;
      }
    }
  }

  /** Without a known signature, only its name tells a video from a damaged photo. */
  private static boolean mayBeDecodable(Revision file, MediaSource source) {
    String name = file.body().decodeText().toLowerCase(Locale.ROOT);
    try {
      return Kind.VIDEO.getExtensions().stream()
              .anyMatch(extension -> name.endsWith("." + extension))
          || MediaMetadata.hasKnownType(source);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static byte @Nullable [] findThumbnail(ContentCache cache, ContentKey source) {
    ContentKey key = cache.findComplete(source.version());
    CacheLease lease = key == null ? null : cache.acquireCompleteLease(key);
    if (lease == null) {
      return null;
    }
    try (lease) {
      ByteBuffer jpeg = ByteBuffer.allocate(Math.toIntExact(lease.getKey().size()));
      while (jpeg.hasRemaining()) {
        ChunkRun run = lease.read(jpeg.position(), jpeg.limit());
        if (run == null) {
          return null;
        }
        jpeg.put(run.data());
      }
      return jpeg.array();
    }
  }
}
