package hometree.store.log;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.codec.MalformedDataException;
import hometree.model.Body;
import hometree.model.Change;
import hometree.model.Id;
import hometree.model.StreamHeader;
import hometree.model.VersionVector;
import hometree.store.KeyValueStore;
import hometree.store.log.BlockFormat.Column;
import hometree.store.log.BlockFormat.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive changes of one stream, which every replica applies as a unit. Immutable.
 *
 * <p>Format: the first change's ID; the stream's header if that change is its first; the highest
 * mentioned ID of each stream; a block (see {@link BlockFormat}); and a CRC-32C.
 *
 * <p>A stored batch can be decoded by itself. A <i>stripped</i> one lacks the values that its
 * changes inherit from their bases (see {@link BaseResolver}), and exists only in transit.
 */
public final class Batch {
  private final Supplier<byte[]> source;
  private final int byteCount;
  private final Id first;
  private final @Nullable StreamHeader header;
  private final int changeCount;
  private final VersionVector dependencies;

  /** The index at which {@link Column#INHERITED_VALUES} belongs, or 0 if nothing is inherited. */
  private final int inheritedStart;

  /** Verifies the checksum and reads the header. Throws {@link MalformedDataException}. */
  public Batch(byte[] bytes) {
    source = () -> bytes;
    byteCount = bytes.length;
    ByteReader reader = ByteReader.ofChecksummed(bytes);
    first = reader.readId();
    header = readHeader(reader, first);
    List<Id> mentioned = reader.readList(ByteReader::readId);
    inheritedStart = findInheritedStart(bytes, reader.getPosition());
    changeCount = reader.readCount(BlockFormat.MAX_REVISIONS);
    if (changeCount == 0
        || first.isNone()
        || VersionVector.of(mentioned).getSequence(first.stream()) != getLast().sequence()) {
      throw new MalformedDataException("the batch at " + first + " has an invalid range");
    }
    mentioned.removeIf(id -> id.stream() == first.stream());
    if (header != null) {
      mentioned.add(header.predecessor());
    }
    dependencies = VersionVector.of(mentioned);
  }

  /**
   * Creates a copy that does not retain the encoding, and calls {@code source} whenever it is
   * needed.
   */
  private Batch(Batch batch, Supplier<byte[]> source) {
    this.source = source;
    byteCount = batch.byteCount;
    first = batch.first;
    header = batch.header;
    changeCount = batch.changeCount;
    dependencies = batch.dependencies;
    inheritedStart = batch.inheritedStart;
  }

  /**
   * Encodes consecutive changes as batches of at most {@code maxChanges}.
   *
   * @param earlierChanges changes of other streams that every replica must apply first
   */
  public static List<Batch> encode(
      StreamHeader stream, List<Change> changes, List<Id> earlierChanges, int maxChanges) {
    return encode(stream, changes, earlierChanges, maxChanges, BaseResolver.NONE);
  }

  /**
   * Like the other overload, but separates the values that the changes share with {@code bases}.
   */
  public static List<Batch> encode(
      StreamHeader stream,
      List<Change> changes,
      List<Id> earlierChanges,
      int maxChanges,
      BaseResolver bases) {
    List<Batch> batches = new ArrayList<>();
    for (int next = 0; next < changes.size(); ) {
      Id first = changes.get(next).revision().id();
      BatchIdCoder ids = new BatchIdCoder();
      earlierChanges.forEach(ids::mentionId);
      BlockEncoder block = new BlockEncoder(ids, bases);
      do {
        Change change = changes.get(next++);
        block.add(change.revision(), change.parents(), Role.WINNER);
      } while (next < changes.size() && !block.isFull(maxChanges));
      ByteWriter output = new ByteWriter().writeId(first);
      if (first.sequence() == 1) {
        output.writeStreamHeader(stream);
      }
      block.writeTo(output.writeList(ids.getMentionedIds(), ByteWriter::writeId));
      batches.add(new Batch(output.toChecksummedArray()));
    }
    return batches;
  }

  /** Returns whether {@link #encode} would have put a further change into another batch. */
  public boolean isFull(int maxChanges) {
    BlockEncoder block = new BlockEncoder(new BatchIdCoder(), BaseResolver.NONE);
    forEachChange(change -> block.add(change.revision(), change.parents(), Role.WINNER));
    return block.isFull(maxChanges);
  }

  /** Returns the encoding, which the caller must not modify. */
  public byte[] getBytes() {
    return source.get();
  }

  /** Returns a copy that reads its encoding from {@code key} in {@code store} at each use. */
  public Batch createReference(KeyValueStore store, byte[] key) {
    Id last = getLast();
    return new Batch(
        this,
        () -> {
          byte[] bytes = store.get(key);
          if (bytes == null) {
            throw new MalformedDataException("log entry " + last + " is missing");
          }
          return bytes;
        });
  }

  public int getByteCount() {
    return byteCount;
  }

  public Id getFirst() {
    return first;
  }

  public Id getLast() {
    return new Id(first.stream(), first.sequence() + changeCount - 1);
  }

  public int getChangeCount() {
    return changeCount;
  }

  /** Returns the stream's header if this is its first batch. */
  public @Nullable StreamHeader getStreamHeader() {
    return header;
  }

  /** Returns the changes of other streams that must be applied before this batch. */
  public VersionVector getDependencies() {
    return dependencies;
  }

  /** Decodes and validates the changes. Throws {@link MalformedDataException}. */
  public List<Change> decodeChanges() {
    List<Change> changes = new ArrayList<>(changeCount);
    forEachChange(changes::add);
    return changes;
  }

  /** As {@link #decodeChanges}. It may throw after {@code action} has received some changes. */
  public void forEachChange(Consumer<Change> action) {
    ByteReader reader = openMentionedIds();
    readChanges(
        new BlockDecoder(reader, new BatchIdCoder(reader.readList(ByteReader::readId))), action);
  }

  public boolean isStripped() {
    return inheritedStart == byteCount - Integer.BYTES;
  }

  /** Returns the stripped form of this batch, or this batch if it inherits nothing. */
  public Batch stripInheritedValues() {
    return inheritedStart == 0 ? this : new Batch(copyStrippedPart().toChecksummedArray());
  }

  /**
   * As {@link #forEachChange}, but completes a stripped batch from {@code bases}. Returns the batch
   * that is not stripped.
   *
   * @throws MalformedDataException if it is invalid, or if a base is missing or differs from the
   *     writer's in an inherited value
   */
  public Batch decodeWithBases(BaseResolver bases, Consumer<Change> action) {
    if (!isStripped()) {
      forEachChange(action);
      return this;
    }
    ByteReader reader = openMentionedIds();
    List<Id> mentioned = reader.readList(ByteReader::readId);
    BatchIdCoder ids = new BatchIdCoder(mentioned);
    InheritedValueWriter values = new InheritedValueWriter(ids, DataCoder.createLiteralWriter());
    BlockDecoder block =
        new BlockDecoder(
            reader,
            ids,
            (flags, key, parents) -> {
              Body base = bases.findBase(key, parents);
              if (base == null || values.getDataByteCount() > BlockEncoder.TARGET_DATA_BYTES) {
                throw new MalformedDataException("the change of " + key + " has no usable base");
              }
              values.writeValues(flags, base);
              return base;
            });
    readChanges(block, action);
    BlockDecoder.require(
        values.getChecksum() == block.readInheritedChecksum()
            && ids.getMentionedIds().equals(mentioned),
        "base");
    ByteWriter output = copyStrippedPart();
    ColumnCompression.writeUncompressedColumn(output, values.toByteArray());
    return new Batch(output.toChecksummedArray());
  }

  private ByteWriter copyStrippedPart() {
    return new ByteWriter().writeRaw(getBytes(), 0, inheritedStart);
  }

  private ByteReader openMentionedIds() {
    ByteReader reader = ByteReader.ofChecksummed(getBytes());
    readHeader(reader, reader.readId());
    return reader;
  }

  private static int findInheritedStart(byte[] bytes, int blockStart) {
    ByteReader block = new ByteReader(bytes, blockStart, bytes.length - Integer.BYTES);
    BlockFormat.skipToColumn(block, Column.INHERITED_CHECKSUM);
    if (!block.hasRemaining()) {
      return 0;
    }
    ColumnCompression.skipColumn(block);
    return block.getPosition();
  }

  private void readChanges(BlockDecoder block, Consumer<Change> action) {
    for (int i = 0; i < changeCount; i++) {
      Change change = block.readChange();
      Id id = change.revision().id();
      if (id.stream() != first.stream() || id.sequence() != first.sequence() + i) {
        throw new MalformedDataException(
            "change " + id + " is out of order in the batch at " + first);
      }
      action.accept(change);
    }
  }

  private static @Nullable StreamHeader readHeader(ByteReader reader, Id first) {
    StreamHeader header = first.sequence() == 1 ? reader.readStreamHeader() : null;
    if (header != null && header.stream() != first.stream()) {
      throw new MalformedDataException("the batch at " + first + " has another stream's header");
    }
    return header;
  }
}
