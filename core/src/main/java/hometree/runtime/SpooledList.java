package hometree.runtime;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Gatherers;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;

/**
 * A list that grows at its end to any size. Its blocks stay on the heap while a pool has room for
 * them, and otherwise go to an unnamed temporary file. That file is compressed, because it may be
 * in memory too. A failure of the file is an {@link UncheckedIOException}. Not thread-safe.
 */
public final class SpooledList<T> extends AbstractList<T> implements AutoCloseable {
  private static final int BLOCK_SIZE = 256;

  /**
   * Converts between an element and a list of strings, which has one length for all elements.
   *
   * @param estimateBytes returns the heap that an element retains
   */
  public record Codec<T>(
      Function<T, List<String>> encode,
      Function<List<String>, T> decode,
      ToLongFunction<T> estimateBytes) {
    public static final Codec<String> STRING =
        new Codec<>(List::of, List::getFirst, text -> 48 + 2L * text.length());
  }

  private sealed interface Block<T> {}

  private record HeapBlock<T>(List<T> elements, BytePool.Reservation reservation)
      implements Block<T> {}

  private record FileBlock<T>(long position, int byteCount) implements Block<T> {}

  private final Codec<T> codec;
  private final BytePool pool;
  private final List<Block<T>> blocks = new ArrayList<>();
  private List<T> tail = new ArrayList<>();
  private @Nullable FileChannel file;
  private int loadedBlockIndex = -1;
  private List<T> loadedElements = List.of();

  /** Creates a list in the share of listings, which only a device uses for its cache. */
  public SpooledList(Codec<T> codec) {
    this(codec, ResourceBudget.PROCESS.getPool(HeapShare.LISTINGS));
  }

  public SpooledList(Codec<T> codec, BytePool pool) {
    this.codec = codec;
    this.pool = pool;
  }

  @Override
  public int size() {
    return blocks.size() * BLOCK_SIZE + tail.size();
  }

  @Override
  public boolean add(T element) {
    if (tail.size() == BLOCK_SIZE) {
      BytePool.Reservation reservation =
          pool.tryReserveBytes(tail.stream().mapToLong(codec.estimateBytes()).sum());
      blocks.add(reservation == null ? writeBlock(tail) : new HeapBlock<>(tail, reservation));
      tail = new ArrayList<>(BLOCK_SIZE);
    }
    return tail.add(element);
  }

  @Override
  public T get(int index) {
    int blockIndex = Objects.checkIndex(index, size()) / BLOCK_SIZE;
    if (blockIndex == blocks.size()) {
      return tail.get(index % BLOCK_SIZE);
    }
    if (blockIndex != loadedBlockIndex) {
      loadedElements =
          switch (blocks.get(blockIndex)) {
            case HeapBlock<T> block -> block.elements();
            case FileBlock<T> block -> readBlock(block);
          };
      loadedBlockIndex = blockIndex;
    }
    return loadedElements.get(index % BLOCK_SIZE);
  }

  /**
   * Returns the indexes of the elements whose key equals that of another. It sorts hashes, in as
   * many passes as half of the pool's capacity requires.
   */
  public BitSet findDuplicates(Function<T, ?> getKey) {
    BitSet duplicates = new BitSet();
    int passCount = (int) Math.ceilDiv(size() * 2L * Long.BYTES, pool.getCapacityBytes());
    for (int pass = 0; pass < passCount; pass++) {
      LongArrayList hashes = new LongArrayList(size() / passCount);
      for (int index = 0; index < size(); index++) {
        int hash = getKey.apply(get(index)).hashCode();
        if (Math.floorMod(hash, passCount) == pass) {
          hashes.add((long) hash << Integer.SIZE | index);
        }
      }
      hashes.unstableSort(null);
      Map<Object, Integer> indexesByKey = new HashMap<>();
      for (int i = 1; i < hashes.size(); i++) {
        if ((hashes.getLong(i - 1) ^ hashes.getLong(i)) >>> Integer.SIZE != 0) {
          indexesByKey.clear();
          continue;
        }
        int previous = (int) hashes.getLong(i - 1);
        int current = (int) hashes.getLong(i);
        indexesByKey.put(getKey.apply(get(previous)), previous);
        Integer equal = indexesByKey.get(getKey.apply(get(current)));
        if (equal != null) {
          duplicates.set(equal);
          duplicates.set(current);
        }
      }
    }
    return duplicates;
  }

  /** Removes all elements, and releases the reserved heap and the file. */
  @Override
  public void close() {
    for (Block<T> block : blocks) {
      if (block instanceof HeapBlock<T> heapBlock) {
        heapBlock.reservation().close();
      }
    }
    blocks.clear();
    tail = new ArrayList<>();
    loadedBlockIndex = -1;
    loadedElements = List.of();
    try (FileChannel _ = file) {
      file = null;
    } catch (IOException e) {
      throw createFailure(e);
    }
  }

  /** Stores UTF-16 code units, because a name may have an unpaired surrogate. */
  private FileBlock<T> writeBlock(List<T> elements) {
    List<String> fields =
        elements.stream().flatMap(element -> codec.encode().apply(element).stream()).toList();
    ByteBuffer bytes =
        ByteBuffer.allocate(
            fields.stream().mapToInt(field -> Integer.BYTES + 2 * field.length()).sum());
    for (String field : fields) {
      bytes.putInt(field.length()).asCharBuffer().put(field);
      bytes.position(bytes.position() + 2 * field.length());
    }
    try (Deflater deflater = new Deflater(Deflater.BEST_SPEED)) {
      ByteArrayOutputStream compressed = new ByteArrayOutputStream();
      try (OutputStream output = new DeflaterOutputStream(compressed, deflater)) {
        output.write(bytes.array());
      }
      if (file == null) {
        file =
            FileChannel.open(
                Files.createTempFile("hometree-", ".spool"), READ, WRITE, DELETE_ON_CLOSE);
      }
      long position = file.size();
      compressed.writeTo(Channels.newOutputStream(file.position(position)));
      return new FileBlock<>(position, compressed.size());
    } catch (IOException e) {
      throw createFailure(e);
    }
  }

  private List<T> readBlock(FileBlock<T> block) {
    ByteBuffer bytes;
    try {
      byte[] compressed =
          Channels.newInputStream(Objects.requireNonNull(file).position(block.position()))
              .readNBytes(block.byteCount());
      try (InputStream input = new InflaterInputStream(new ByteArrayInputStream(compressed))) {
        bytes = ByteBuffer.wrap(input.readAllBytes());
      }
    } catch (IOException e) {
      throw createFailure(e);
    }
    List<String> fields = new ArrayList<>();
    while (bytes.hasRemaining()) {
      int length = bytes.getInt();
      fields.add(bytes.asCharBuffer().limit(length).toString());
      bytes.position(bytes.position() + 2 * length);
    }
    return fields.stream()
        .gather(Gatherers.windowFixed(fields.size() / BLOCK_SIZE))
        .map(codec.decode())
        .toList();
  }

  private static UncheckedIOException createFailure(IOException cause) {
    String message =
        "cannot keep a long listing in %s (%s): free space there"
            .formatted(System.getProperty("java.io.tmpdir"), cause.getMessage());
    return new UncheckedIOException(message, new IOException(message, cause));
  }
}
