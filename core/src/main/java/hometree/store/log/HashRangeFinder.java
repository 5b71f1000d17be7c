package hometree.store.log;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.store.log.BlockFormat.Column;
import hometree.store.log.HashRanges.Range;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.zip.CRC32C;

/** Adds their {@link HashRanges} to the chunks of one checkpoint, in ascending order of index. */
public final class HashRangeFinder {
  /** The size of an entry of {@link #positions} while its table is being doubled. */
  private static final int BYTES_PER_ENTRY = 32;

  /** Keeps the positions, which grow by at most one hash column per chunk, within an int. */
  private static final int MAX_POSITION = 1 << 30;

  private final IntFunction<byte[]> chunkReader;
  private final long maxEntryCount;

  /** By the checksum of a record's hashes: their first position in the concatenated columns. */
  private final Int2IntOpenHashMap positions = new Int2IntOpenHashMap();

  private final NavigableMap<Integer, Integer> chunkIndexesByPosition = new TreeMap<>();
  private int nextPosition;

  /**
   * @param chunkReader returns a stored chunk with a lower index than the current one
   * @param maxHeapBytes bounds the table of hashes; the repetitions of later ones are not found
   */
  public HashRangeFinder(IntFunction<byte[]> chunkReader, long maxHeapBytes) {
    this.chunkReader = chunkReader;
    maxEntryCount = maxHeapBytes / BYTES_PER_ENTRY;
  }

  /** Returns {@code block} with ranges; {@code hashEnds} delimit the hashes of its records. */
  byte[] addRanges(int index, byte[] block, IntList hashEnds) {
    if (hashEnds.isEmpty() || nextPosition > MAX_POSITION) {
      return block;
    }
    ByteReader input = new ByteReader(block);
    BlockFormat.skipToColumn(input, Column.HASH_RANGES);
    ByteWriter output = new ByteWriter().writeRaw(block, 0, input.getPosition());
    ColumnCompression.skipColumn(input);
    byte[] hashes = ColumnCompression.readColumn(input);
    List<Range> ranges = new ArrayList<>();
    findCandidates(index, hashes, hashEnds).values().stream()
        .sorted(Comparator.comparingInt(candidates -> -candidates.size()))
        .limit(HashRanges.MAX_SOURCE_CHUNKS)
        .forEach(candidates -> ranges.addAll(selectEqualRanges(index, hashes, candidates)));
    ColumnCompression.writeColumn(output, HashRanges.encodeRanges(mergeAdjacentRanges(ranges)));
    ColumnCompression.writeUncompressedColumn(output, hashes);
    return output.toByteArray();
  }

  /** Returns the records whose checksum has occurred before, by source chunk, and adds the rest. */
  private Map<Integer, List<Range>> findCandidates(int index, byte[] hashes, IntList hashEnds) {
    chunkIndexesByPosition.put(nextPosition, index);
    Map<Integer, List<Range>> candidates = new TreeMap<>();
    int start = 0;
    for (int end : hashEnds) {
      CRC32C checksum = new CRC32C();
      checksum.update(hashes, start, end - start);
      int position = positions.getOrDefault((int) checksum.getValue(), -1);
      if (position >= 0) {
        var source = Objects.requireNonNull(chunkIndexesByPosition.floorEntry(position));
        candidates
            .computeIfAbsent(source.getValue(), _ -> new ArrayList<>())
            .add(new Range(start, end - start, source.getValue(), position - source.getKey()));
      } else if (positions.size() < maxEntryCount) {
        positions.put((int) checksum.getValue(), nextPosition + start);
      }
      start = end;
    }
    nextPosition += hashes.length;
    return candidates;
  }

  private List<Range> selectEqualRanges(int index, byte[] hashes, List<Range> candidates) {
    int sourceChunk = candidates.getFirst().sourceChunk();
    byte[] source = sourceChunk == index ? hashes : chunkReader.apply(sourceChunk);
    int hashStart = sourceChunk == index ? 0 : HashRanges.findHashStart(source);
    return candidates.stream()
        .filter(range -> {
          int start = hashStart + range.sourceOffset();
          // A shorter record at the end of the source can have the same checksum.
          int end = Math.min(start + range.length(), source.length);
          return Arrays.equals(hashes, range.offset(), range.getEnd(), source, start, end);
        })
        .toList();
  }

  private static List<Range> mergeAdjacentRanges(List<Range> ranges) {
    ranges.sort(Comparator.comparingInt(Range::offset));
    List<Range> merged = new ArrayList<>();
    for (Range range : ranges) {
      Range last = merged.isEmpty() ? null : merged.getLast();
      if (last != null
          && last.getEnd() == range.offset()
          && last.sourceChunk() == range.sourceChunk()
          && last.sourceOffset() + last.length() == range.sourceOffset()) {
        merged.set(
            merged.size() - 1,
            new Range(
                last.offset(),
                last.length() + range.length(),
                last.sourceChunk(),
                last.sourceOffset()));
      } else {
        merged.add(range);
      }
    }
    return merged;
  }
}
