package hometree.scan.identity;

import hometree.index.RecordTable;
import hometree.model.RecordType;
import hometree.scan.disk.FileName;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumePath;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The deleted files of one size, indexed outside the heap by what a candidate can share with them.
 * Each lookup returns the most recently recorded deletions first.
 */
final class SizeSources {
  /** Bounds the work for thousands of annotated duplicates, which all have one key. */
  private static final int MAX_SOURCES_PER_KEY = 256;

  private static final int MAX_CACHED_SOURCES = 1024;

  private enum KeyKind {
    IDENTITY,
    DIGEST,
    NAMES_AND_DIGEST,
    NAMES_AND_TIME_WITH_DIGEST,
    NAMES_AND_TIME_WITHOUT_DIGEST,
    UNHASHED_TIME
  }

  private final MatchContext context;
  private final HashMultimap recordsByKey;
  private final RoaringBitmap rows = new RoaringBitmap();
  private final Int2ObjectLinkedOpenHashMap<Source> cache = new Int2ObjectLinkedOpenHashMap<>();

  /** {@code recordsByKey} must be empty. */
  SizeSources(MatchContext context, HashMultimap recordsByKey) {
    this.context = context;
    this.recordsByKey = recordsByKey;
  }

  /** Indexes and visits those of {@code records} that are deleted files of {@code size}. */
  void indexRecords(long size, RoaringBitmap records, Consumer<Source> visitor) {
    RoaringBitmap currentRows = new RoaringBitmap();
    records.stream()
        .map(context.snapshot()::findRow)
        .filter(row -> row != RecordTable.NONE)
        .forEach(currentRows::add);
    for (int row : currentRows) {
      Source source = findSource(context.snapshot().getTable().getRecord(row));
      if (source != null && source.type() == RecordType.FILE && source.size() == size) {
        rows.add(row);
        indexSource(source);
        visitor.accept(source);
      }
    }
  }

  IntStream streamRecords() {
    return rows.stream().map(context.snapshot().getTable()::getRecord);
  }

  Stream<Source> streamAll() {
    return streamRecords().mapToObj(record -> Objects.requireNonNull(findSource(record)));
  }

  Stream<Source> streamByIdentity(long identity) {
    return streamByKey(computeKey(KeyKind.IDENTITY, List.of(), identity))
        .filter(source -> source.identity() == identity);
  }

  Stream<Source> streamByDigest(@Nullable String digest) {
    return digest == null
        ? Stream.empty()
        : streamByKey(computeKey(KeyKind.DIGEST, List.of(), digest.hashCode()))
            .filter(source -> digest.equals(source.digest()));
  }

  /** Returns the sources with that mtime that were deleted too soon after a write to be hashed. */
  Stream<Source> streamUnhashedByTime(long modifiedMillis) {
    return streamByKey(computeKey(KeyKind.UNHASHED_TIME, List.of(), modifiedMillis))
        .filter(source -> isUnhashed(source) && source.modifiedMillis() == modifiedMillis);
  }

  /**
   * Returns the sources whose path ends with {@code names} and that have {@code digest}, or else
   * {@code modifiedMillis} unless two digests differ.
   */
  Stream<Source> streamByNames(List<FileName> names, long modifiedMillis, @Nullable String digest) {
    LongStream hashedKeys =
        digest == null
            ? streamTimeKeys(KeyKind.NAMES_AND_TIME_WITH_DIGEST, names, modifiedMillis)
            : LongStream.of(computeKey(KeyKind.NAMES_AND_DIGEST, names, digest.hashCode()));
    return LongStream.concat(
            hashedKeys,
            streamTimeKeys(KeyKind.NAMES_AND_TIME_WITHOUT_DIGEST, names, modifiedMillis))
        .boxed()
        .flatMap(this::streamByKey)
        .filter(source -> listNameKeys(source).contains(names));
  }

  private void indexSource(Source source) {
    int record = context.snapshot().getTable().getRecord(source.row());
    String digest = source.digest();
    for (List<FileName> names : listNameKeys(source)) {
      KeyKind kind =
          source.isDigestCurrent()
              ? KeyKind.NAMES_AND_TIME_WITH_DIGEST
              : KeyKind.NAMES_AND_TIME_WITHOUT_DIGEST;
      recordsByKey.addValue(computeKey(kind, names, roundTime(source.modifiedMillis())), record);
      if (digest != null) {
        recordsByKey.addValue(
            computeKey(KeyKind.NAMES_AND_DIGEST, names, digest.hashCode()), record);
      }
    }
    if (source.identity() != AttachedDisks.UNKNOWN_IDENTITY) {
      recordsByKey.addValue(computeKey(KeyKind.IDENTITY, List.of(), source.identity()), record);
    }
    if (digest != null) {
      recordsByKey.addValue(computeKey(KeyKind.DIGEST, List.of(), digest.hashCode()), record);
    }
    if (isUnhashed(source)) {
      recordsByKey.addValue(
          computeKey(KeyKind.UNHASHED_TIME, List.of(), source.modifiedMillis()), record);
    }
  }

  /** Whole seconds are too coarse to identify a file under another name. */
  private static boolean isUnhashed(Source source) {
    return !source.isDigestCurrent()
        && source.modifiedMillis() % 1000 != 0
        && source.modifiedMillis() >= source.deletionMillis() - EntryHistory.MOVE_WINDOW_MILLIS;
  }

  /** Returns the name, and the directory's name with the name. */
  private static List<List<FileName>> listNameKeys(Source source) {
    VolumePath path = source.path();
    return List.of(List.of(path.getName()), List.of(path.getParent().getName(), path.getName()));
  }

  /** Covers each mtime for which {@link Source#isSameTime} holds. */
  private static LongStream streamTimeKeys(KeyKind kind, List<FileName> names, long millis) {
    return LongStream.of(0, -1, 1)
        .map(offset -> computeKey(kind, names, roundTime(millis) + offset));
  }

  private static long roundTime(long millis) {
    return Math.floorDiv(millis, FileStatus.FAT_MTIME_STEP_MILLIS);
  }

  private static long computeKey(KeyKind kind, List<FileName> names, long value) {
    return HashCommon.murmurHash3(((long) names.hashCode() << Byte.SIZE) + kind.name().hashCode())
        + value;
  }

  private Stream<Source> streamByKey(long key) {
    return recordsByKey
        .streamNewestValues(key)
        .limit(MAX_SOURCES_PER_KEY)
        .mapToObj(record -> Objects.requireNonNull(findSource(record)));
  }

  private @Nullable Source findSource(int record) {
    Source source = cache.getAndMoveToLast(record);
    if (source == null) {
      source = Source.findSource(context, record);
      if (source != null) {
        cache.put(record, source);
      }
      if (cache.size() > MAX_CACHED_SOURCES) {
        cache.removeFirst();
      }
    }
    return source;
  }
}
