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
  final LinkArray nextProperty;

  final Dictionary fields;

  /** Per record: a packed ID, or the property flag, a field index and the subject's record. */
  final PackedColumn keys;

  private int recordCount = 1;

  final BlockVerifier verifier = new BlockVerifier();

  RecordCatalog(PageAllocator allocator) {
    streams = new StreamCatalog(allocator, verifier);
    firstProperty = new LinkArray(allocator, verifier);
    nextProperty = new LinkArray(allocator, verifier);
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
      record = addRecord(packed);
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
      record = addRecord(PROPERTY_FLAG | (long) field << 32 | subject);
      linkProperty(subject, record);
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

  String getField(int record) {
    long key = keys.get(record);
    return key < 0 ? fields.get(getFieldIndex(key)) : "";
  }

  Stream<LinkArray> streamLinkArrays() {
    return Stream.concat(
        Stream.of(firstProperty, nextProperty), streams.listRecordArrays().stream());
  }

  Stream<Page> streamPages() {
    return Stream.concat(keys.pageList.streamPages(), fields.values.streamPages());
  }

  /** Writes the field names and the keys of the first {@code count} records. */
  void writeTo(ImageWriter image, int count) {
    fields.writeTo(image);
    keys.writeTo(image, count);
  }

  /** Fills this empty catalog. Lookups by key work only after {@link #linkRecord}. */
  void readFrom(ImageReader image, int count) {
    fields.readFrom(image);
    keys.readFrom(image, count);
    recordCount = count;
  }

  /** Adds a record that {@link #readFrom} has read to the link arrays. */
  void linkRecord(int record, long key) {
    if (key < 0) {
      linkProperty((int) key, record);
    } else {
      streams.get((int) (key >>> 32)).records().set((int) key, record);
    }
  }

  private void linkProperty(int subject, int record) {
    nextProperty.set(record, firstProperty.get(subject));
    firstProperty.set(subject, record);
  }

  private int findProperty(int subject, int field) {
    int record = field == NONE ? NONE : firstProperty.get(subject);
    while (record != NONE && getFieldIndex(keys.get(record)) != field) {
      record = nextProperty.get(record);
    }
    return record;
  }

  private int addRecord(long key) {
    keys.append(key);
    return recordCount++;
  }

  private static int getFieldIndex(long key) {
    return (int) ((key & ~PROPERTY_FLAG) >>> 32);
  }
}
