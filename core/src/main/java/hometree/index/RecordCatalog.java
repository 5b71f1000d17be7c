package hometree.index;

import static hometree.index.RecordTable.HOUSEHOLD_RECORD;
import static hometree.index.RecordTable.NONE;

import hometree.codec.MalformedDataException;
import hometree.model.Id;
import hometree.model.RecordKey;
import java.util.stream.Stream;

/**
 * Maps streams and record keys to dense local numbers and back. An ID is <i>packed</i> into a long
 * as its stream's index and its sequence number; {@link Id#NONE} packs to 0.
 */
final class RecordCatalog {
  private static final long PROPERTY_FLAG = Long.MIN_VALUE;

  final StreamCatalog streams;
  final LinkArray firstProperty;

  /** Per record: how far back the previous property of its subject is, or 0 if there is none. */
  private final PackedColumn propertyDistances;

  final Dictionary fields;

  /** Per record: a packed ID, or the property flag, a field index and the subject's record. */
  final PackedColumn keys;

  private int recordCount = 1;

  final BlockVerifier verifier = new BlockVerifier();

  RecordCatalog(PageAllocator allocator) {
    streams = new StreamCatalog(allocator, verifier);
    firstProperty = new LinkArray(allocator, verifier);
    propertyDistances = new PackedColumn(allocator, verifier);
    propertyDistances.append(0);
    fields = new Dictionary(allocator, verifier);
    keys = new PackedColumn(allocator, verifier);
    keys.append(0);
  }

  int getRecordCount() {
    return recordCount;
  }

  int findStream(long stream) {
    return streams.findIndex(stream);
  }

  long pack(Id id) {
    if (id.isNone()) {
      return 0;
    }
    int index = findStream(id.stream());
    if (index == NONE) {
      throw new MalformedDataException("ID " + id + " belongs to an unknown stream");
    }
    return (long) index << 32 | id.sequence();
  }

  Id unpack(long packed) {
    return packed == 0 ? Id.NONE : new Id(streams.get((int) (packed >>> 32)).id(), (int) packed);
  }

  Id[] unpackAll(long[] packed) {
    Id[] ids = new Id[packed.length];
    for (int index = 0; index < ids.length; index++) {
      ids[index] = unpack(packed[index]);
    }
    return ids;
  }

  int findEntity(Id id) {
    if (id.isNone()) {
      return HOUSEHOLD_RECORD;
    }
    int index = findStream(id.stream());
    return index == NONE || id.sequence() > Id.MAX_SEQUENCE
        ? NONE
        : streams.get(index).records().get((int) id.sequence());
  }

  int findRecord(RecordKey key) {
    int subject = findEntity(key.subject());
    return key.isEntity() || subject == NONE ? subject : findProperty(subject, key.field());
  }

  int findProperty(int subject, String field) {
    return findProperty(subject, fields.findIndex(field));
  }

  /** Returns the record of a packed ID. A checkpoint may refer to it before giving it a row. */
  int internEntity(long packed) {
    if (packed == 0) {
      return HOUSEHOLD_RECORD;
    }
    LinkArray records = streams.get((int) (packed >>> 32)).records();
    int record = records.get((int) packed);
    if (record == NONE) {
      record = addRecord(packed, NONE);
      records.set((int) packed, record);
    }
    return record;
  }

  /** Returns the record of the property {@code name} of the record {@code subject}. */
  int internProperty(int subject, String name) {
    int field = fields.findIndex(name);
    int record = findProperty(subject, field);
    if (field == NONE) {
      field = fields.add(name);
    }
    if (record == NONE) {
      record = addRecord(PROPERTY_FLAG | (long) field << 32 | subject, firstProperty.get(subject));
      firstProperty.set(subject, record);
    }
    return record;
  }

  /** Returns the entity of a property record, or {@code record} itself. */
  int getSubject(int record) {
    long key = keys.get(record);
    return key < 0 ? (int) key : record;
  }

  Id getSubjectId(int record) {
    return unpack(keys.get(getSubject(record)));
  }

  /** Returns the key of {@code record}, for a caller that verifies it by a hash. */
  RecordKey readUnverifiedKey(int record) {
    long key = keys.getUnverified(record);
    return key < 0
        ? new RecordKey(unpack(keys.getUnverified((int) key)), fields.get(getFieldIndex(key)))
        : new RecordKey(unpack(key), "");
  }

  String getField(int record) {
    long key = keys.get(record);
    return key < 0 ? fields.get(getFieldIndex(key)) : "";
  }

  /** Returns the property of the same subject that was added before {@code record}, or NONE. */
  int getNextProperty(int record) {
    int distance = (int) propertyDistances.get(record);
    return distance == 0 ? NONE : verifier.requireEarlier(record - distance, record);
  }

  Stream<LinkArray> streamLinkArrays() {
    return Stream.concat(
        Stream.of(firstProperty, fields.getHashTable()), streams.listRecordArrays().stream());
  }

  /** Returns the link arrays as of a snapshot with these numbers of streams and records. */
  private Stream<LinkLog.Source> streamLinkSources(int streamCount, int count) {
    return Stream.concat(
        Stream.of(new LinkLog.Source(firstProperty, count, this::getNextProperty)),
        streams.copyFirst(streamCount).stream()
            .map(stream -> new LinkLog.Source(stream.records(), count, _ -> NONE)));
  }

  Stream<Page> streamPages() {
    return Stream.of(
            keys.streamPages(), propertyDistances.streamPages(), fields.values.streamPages())
        .flatMap(pages -> pages);
  }

  /** Writes the field names and the first {@code count} records, and returns their link arrays. */
  Stream<LinkLog.Source> writeTo(ImageWriter image, int streamCount, int count) {
    LinkLog.Source fieldLinks = fields.writeTo(image);
    keys.writeTo(image, count);
    propertyDistances.writeTo(image, count);
    return Stream.concat(Stream.of(fieldLinks), streamLinkSources(streamCount, count));
  }

  /** Fills this empty catalog, except for the link arrays that it returns. */
  Stream<LinkLog.Source> readFrom(ImageReader image, int streamCount, int count) {
    LinkLog.Source fieldLinks = fields.readFrom(image);
    keys.readFrom(image, count);
    propertyDistances.readFrom(image, count);
    recordCount = count;
    return Stream.concat(Stream.of(fieldLinks), streamLinkSources(streamCount, count));
  }

  private int findProperty(int subject, int field) {
    int record = field == NONE ? NONE : firstProperty.get(subject);
    while (record != NONE && getFieldIndex(keys.get(record)) != field) {
      record = getNextProperty(record);
    }
    return record;
  }

  private int addRecord(long key, int nextProperty) {
    keys.append(key);
    propertyDistances.append(nextProperty == NONE ? 0 : recordCount - nextProperty);
    return recordCount++;
  }

  private static int getFieldIndex(long key) {
    return (int) ((key & ~PROPERTY_FLAG) >>> 32);
  }
}
