package hometree.index;

import static hometree.index.RecordTable.NONE;

import hometree.model.StreamHeader;
import it.unimi.dsi.fastutil.HashCommon;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * Numbers streams densely. One thread adds; any thread reads.
 *
 * <p>An old checkpoint names one of tens of thousands of streams in almost every record, so a
 * lookup must not box its key or follow several references. No library map has primitive keys and
 * allows concurrent reads.
 */
final class StreamCatalog {
  /** A stream, and the record number of each entity that it created, by sequence number. */
  record Stream(long id, int index, StreamHeader header, LinkArray records) {}

  private static final int INITIAL_CAPACITY = 16;

  private final PageAllocator allocator;
  private final BlockVerifier verifier;
  private volatile Stream[] byIndex = new Stream[INITIAL_CAPACITY];

  /** Open addressing, at most half full. Races are harmless because the elements are immutable. */
  private volatile Stream[] byId = new Stream[2 * INITIAL_CAPACITY];

  private int streamCount;

  StreamCatalog(PageAllocator allocator, BlockVerifier verifier) {
    this.allocator = allocator;
    this.verifier = verifier;
  }

  Stream get(int index) {
    return byIndex[index];
  }

  List<Stream> copyFirst(int count) {
    return new ArrayList<>(Arrays.asList(byIndex).subList(0, count));
  }

  List<LinkArray> listRecordArrays() {
    return Arrays.stream(byIndex).filter(Objects::nonNull).map(Stream::records).toList();
  }

  /** Returns the index of the stream with {@code id}, or {@link RecordTable#NONE}. */
  int findIndex(long id) {
    Stream[] table = byId;
    for (int slot = (int) HashCommon.mix(id); ; slot++) {
      Stream stream = table[slot & (table.length - 1)];
      if (stream == null) {
        return NONE;
      }
      if (stream.id == id) {
        VarHandle.acquireFence();
        return stream.index;
      }
    }
  }

  /** Returns the index of the stream that {@code header} describes, adding it if it is new. */
  int internStream(StreamHeader header) {
    int index = findIndex(header.stream());
    if (index != NONE) {
      return index;
    }
    Stream[] streams = byIndex;
    Stream[] table = byId;
    if (streamCount == streams.length) {
      table = new Stream[4 * streamCount];
      for (Stream stream : streams) {
        insertStream(table, stream);
      }
      streams = Arrays.copyOf(streams, 2 * streamCount);
    }
    Stream added =
        new Stream(header.stream(), streamCount++, header, new LinkArray(allocator, verifier));
    streams[added.index] = added;
    // A reader that finds the stream by its ID next reads it by its index.
    byIndex = streams;
    VarHandle.releaseFence();
    insertStream(table, added);
    byId = table;
    return added.index;
  }

  private static void insertStream(Stream[] table, Stream stream) {
    int slot = (int) HashCommon.mix(stream.id);
    while (table[slot & (table.length - 1)] != null) {
      slot++;
    }
    table[slot & (table.length - 1)] = stream;
  }
}
