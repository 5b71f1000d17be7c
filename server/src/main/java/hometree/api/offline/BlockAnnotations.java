package hometree.api.offline;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.index.ChangeFeed;
import hometree.index.ReplicaSnapshot;
import hometree.model.Id;
import hometree.tree.records.RecordView;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.ref.SoftReference;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The annotations of one block, in <i>buckets</i> by the remainder of each entry's sequence number.
 * A bucket is synced as a block is: by its live IDs, a checksum, and a segment of what has changed.
 * Immutable.
 */
final class BlockAnnotations {
  static final BlockAnnotations EMPTY = new BlockAnnotations(new int[0], List.of(), new byte[0]);

  /** The number of buckets doubles when their mean size exceeds this. */
  private static final int MAX_MEAN_BUCKET_BYTES = 256 << 10;

  /** Entries beyond this many bytes of a block are not kept, but encoded again for each use. */
  private static final int MAX_RETAINED_BYTES = 4 << 20;

  /** The checksum and live IDs of each bucket. Their number is a power of two, or 0. */
  final List<Part> buckets;

  private final int[] rows;
  private final SoftReference<byte[]> retainedEntries;

  private BlockAnnotations(int[] rows, List<Part> buckets, byte[] entries) {
    this.rows = rows;
    this.buckets = buckets;
    retainedEntries = new SoftReference<>(entries);
  }

  /** Reverses {@link #writeTo}, for the same records in any table. */
  static BlockAnnotations readFrom(ByteReader input, ReplicaSnapshot snapshot) {
    int[] rows = new int[input.readCount(Integer.MAX_VALUE)];
    Arrays.setAll(rows, _ -> snapshot.findRow(input.readCount(Integer.MAX_VALUE)));
    return new BlockAnnotations(
        rows, input.readList(item -> new Part(item.readBytes())), new byte[0]);
  }

  void writeTo(ByteWriter output, ReplicaSnapshot snapshot) {
    output.writeVarint(rows.length);
    IntStream.of(rows).map(snapshot.getTable()::getRecord).forEach(output::writeVarint);
    output.writeList(buckets, (item, bucket) -> item.writeBytes(bucket.loadBytes()));
  }

  /**
   * Returns the annotations of the block's annotated rows {@code newRows} in {@code view}, in which
   * only those of {@code changedRows} differ from these.
   */
  BlockAnnotations advanceTo(RecordView view, int[] newRows, RoaringBitmap changedRows) {
    if (Arrays.equals(rows, newRows) && IntStream.of(rows).noneMatch(changedRows::contains)) {
      return this;
    }
    Int2ObjectMap<EncodedAnnotations> known = indexRetainedEntries();
    ByteWriter retained = new ByteWriter();
    List<Id> ids = new ArrayList<>();
    IntArrayList hashes = new IntArrayList();
    long byteCount = 0;
    for (int row : newRows) {
      EncodedAnnotations entry =
          known.containsKey(row) && !changedRows.contains(row)
              ? known.get(row)
              : EncodedAnnotations.encodeRow(view, row);
      if (entry != null) {
        ids.add(entry.id);
        hashes.add(entry.hash);
        byteCount += entry.bytes.length;
        if (byteCount <= MAX_RETAINED_BYTES) {
          entry.writeTo(retained);
        }
      }
    }
    int bucketCount =
        ids.isEmpty()
            ? 0
            : HashCommon.nextPowerOfTwo((int) Math.ceilDiv(byteCount, MAX_MEAN_BUCKET_BYTES));
    List<Part> newBuckets =
        IntStream.range(0, bucketCount)
            .mapToObj(bucket -> encodeBucket(ids, hashes, bucketCount, bucket))
            .toList();
    return new BlockAnnotations(newRows, newBuckets, retained.toByteArray());
  }

  /** Returns the entries of {@code bucket}, which are read when they are first needed. */
  SegmentSource openBucket(RecordView view, int bucket) {
    return new SegmentSource() {
      private @Nullable List<EncodedAnnotations> entries;

      @Override
      public BitSet selectRanks(@Nullable ChangeFeed changes) {
        List<EncodedAnnotations> all = loadEntries();
        BitSet ranks = new BitSet();
        for (int rank = 0; rank < all.size(); rank++) {
          ranks.set(rank, changes == null || all.get(rank).hasChangeIn(changes));
        }
        return ranks;
      }

      @Override
      public Segment encodeSegment(BitSet ranks) {
        ByteWriter contents = new ByteWriter();
        ByteBuffer hashes =
            ByteBuffer.allocate(ranks.cardinality() * Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        for (int rank : ranks.stream().toArray()) {
          contents.writeBytes(loadEntries().get(rank).bytes);
          hashes.putInt(loadEntries().get(rank).hash);
        }
        return new Segment(
            List.of(
                new Section(hashes.array(), /* isRandom= */ true),
                new Section(new ByteWriter().writeVarint(contents.getLength()).toByteArray())),
            Section.compressAsStream(List.of(new Section(contents.toByteArray()))));
      }

      private List<EncodedAnnotations> loadEntries() {
        if (entries == null) {
          entries = listEntries(view, bucket);
        }
        return entries;
      }
    };
  }

  private List<EncodedAnnotations> listEntries(RecordView view, int bucket) {
    Int2ObjectMap<EncodedAnnotations> known = indexRetainedEntries();
    List<EncodedAnnotations> entries = new ArrayList<>();
    for (int row : rows) {
      if (buckets.size() == 1 || view.getId(row).sequence() % buckets.size() == bucket) {
        EncodedAnnotations entry =
            known.containsKey(row) ? known.get(row) : EncodedAnnotations.encodeRow(view, row);
        if (entry != null) {
          entries.add(entry);
        }
      }
    }
    return entries;
  }

  private static Part encodeBucket(List<Id> ids, IntArrayList hashes, int bucketCount, int bucket) {
    IdSet bucketIds = new IdSet();
    int checksum = 0;
    for (int index = 0; index < ids.size(); index++) {
      Id id = ids.get(index);
      if (id.sequence() % bucketCount == bucket) {
        bucketIds.addId(id.stream(), id.sequence());
        checksum += hashes.getInt(index);
      }
    }
    return new Part(bucketIds.writeTo(new ByteWriter().writeSignedVarint(checksum)).toByteArray());
  }

  private Int2ObjectMap<EncodedAnnotations> indexRetainedEntries() {
    Int2ObjectMap<EncodedAnnotations> entriesByRow = new Int2ObjectOpenHashMap<>(rows.length);
    ByteReader input =
        new ByteReader(Objects.requireNonNullElse(retainedEntries.get(), new byte[0]));
    while (input.hasRemaining()) {
      EncodedAnnotations entry = EncodedAnnotations.readFrom(input);
      entriesByRow.put(entry.row, entry);
    }
    return entriesByRow;
  }
}
