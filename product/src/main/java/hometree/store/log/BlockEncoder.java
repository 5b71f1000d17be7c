package hometree.store.log;

import static hometree.store.log.BlockFormat.CONTENT_VERSION_IS_SUBJECT;
import static hometree.store.log.BlockFormat.CREATES_SUBJECT;
import static hometree.store.log.BlockFormat.DELETED;
import static hometree.store.log.BlockFormat.EMPTY_TOMBSTONE;
import static hometree.store.log.BlockFormat.HAS_CONTENT_VERSION;
import static hometree.store.log.BlockFormat.HAS_MODIFIED_AGE;
import static hometree.store.log.BlockFormat.HAS_PARENTS;
import static hometree.store.log.BlockFormat.HAS_TAKEN;
import static hometree.store.log.BlockFormat.NO_CONTAINER;
import static hometree.store.log.BlockFormat.PARENT_IS_SUBJECT;
import static hometree.store.log.BlockFormat.ROLE_SHIFT;
import static hometree.store.log.BlockFormat.SAME_CONTAINER_AND_DATA;
import static hometree.store.log.BlockFormat.SAME_KEY;
import static hometree.store.log.BlockFormat.SAME_MODIFIED;
import static hometree.store.log.BlockFormat.SAME_SIZE;

import hometree.model.Body;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.Revision;
import hometree.store.ByteWriter;
import hometree.store.log.BlockFormat.Column;
import hometree.store.log.BlockFormat.Role;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import java.util.List;

/** Writes one block; see {@link BlockFormat}. */
@SuppressWarnings("EnumOrdinal") // The order of the constants in BlockFormat is the format.
final class BlockEncoder {
  /** A file whose mtime is at most this old was probably saved shortly before it was scanned. */
  private static final long MAX_MODIFIED_AGE_MILLIS = 24 * 3_600_000;

  /** Changing between the two codings of the mtime costs flag bits, so the age is preferred. */
  private static final long MODIFIED_AGE_PREFERENCE = 256;

  /** A block is closed once its columns reach this size, so it always fits in a frame. */
  private static final int TARGET_UNCOMPRESSED_BYTES = 512 << 10;

  /** Bounds the decoded block: a repeated value takes no space in the columns. */
  private static final int TARGET_DATA_BYTES = 1 << 20;

  private final IdCoder ids;
  private final BlockPredictor predictor;
  private final ColumnWriter columns = new ColumnWriter();
  private final Int2IntOpenHashMap flagIndexes = new Int2IntOpenHashMap();
  private int revisionCount;
  private int dataBytes;

  BlockEncoder(IdCoder ids) {
    this.ids = ids;
    predictor = new BlockPredictor(ids);
  }

  int getRevisionCount() {
    return revisionCount;
  }

  boolean isFull(int maxRevisions) {
    return revisionCount >= maxRevisions
        || columns.getUncompressedBytes() >= TARGET_UNCOMPRESSED_BYTES
        || dataBytes >= TARGET_DATA_BYTES;
  }

  void add(Revision revision, List<Id> parents, Role role) {
    Body body = revision.body();
    int flags =
        writeKeyAndId(
            revision,
            body.type().getCode() | role.ordinal() << ROLE_SHIFT | (body.deleted() ? DELETED : 0));
    columns.writeSignedNumber(
        Column.TIMESTAMP, revision.timestamp() - predictor.predictTimestamp(flags, revision.id()));
    flags |= writeParents(parents, revision.key().subject());
    boolean isEmpty = body.deleted() && body.equals(Body.ofTombstone(body.type()));
    flags |= isEmpty ? EMPTY_TOMBSTONE : writeBody(revision, flags);
    writeFlags(flags);
    predictor.recordRevision(flags, revision);
    revisionCount++;
    dataBytes += body.data().length;
  }

  void writeTo(ByteWriter output) {
    columns.writeTo(output.writeVarint(revisionCount));
  }

  /** Returns {@code initialFlags} and those that describe what was written. */
  private int writeKeyAndId(Revision revision, int initialFlags) {
    RecordKey key = revision.key();
    int flags = initialFlags;
    if (key.subject().equals(revision.id())) {
      flags |= CREATES_SUBJECT;
    } else if (key.equals(predictor.getLastKey())) {
      flags |= SAME_KEY;
    } else {
      ids.writeId(columns, Column.SUBJECT, key.subject());
      if (!key.isEntity()) {
        columns.getColumn(Column.FIELD).writeString(key.field());
      }
    }
    ids.writeId(columns, ids.getOrder().getRevisionColumn(flags), revision.id());
    return flags;
  }

  /** Returns the flags that describe what was written, as the following methods do. */
  private int writeParents(List<Id> parents, Id subject) {
    if (parents.isEmpty()) {
      return 0;
    }
    if (parents.size() == 1 && parents.getFirst().equals(subject)) {
      return PARENT_IS_SUBJECT;
    }
    columns.getColumn(Column.PARENT_REVISIONS).writeVarint(parents.size());
    for (Id parent : parents) {
      ids.writeId(columns, Column.PARENT_REVISIONS, parent);
    }
    return HAS_PARENTS;
  }

  private int writeBody(Revision revision, int keyFlags) {
    Body body = revision.body();
    Body reference = predictor.getReference(keyFlags);
    int flags = writeContainerAndData(body, reference);
    if (body.size() == reference.size()) {
      flags |= SAME_SIZE;
    } else if ((keyFlags & SAME_KEY) != 0) {
      columns.writeSignedNumber(Column.SIZE_CHANGE, body.size() - reference.size());
    } else {
      columns.writeNumber(Column.SIZE, body.size());
    }
    flags |= writeModified(revision, reference);
    if (body.takenSeconds() != Body.NO_DATE) {
      flags |= HAS_TAKEN;
      columns.writeSignedNumber(
          Column.TAKEN, body.takenSeconds() - predictor.predictTakenSeconds(body.modifiedMillis()));
    }
    if (body.contentVersion().isNone()) {
      return flags;
    }
    if (body.contentVersion().equals(revision.key().subject())) {
      return flags | CONTENT_VERSION_IS_SUBJECT;
    }
    ids.writeId(columns, Column.CONTENT_VERSION, body.contentVersion());
    return flags | HAS_CONTENT_VERSION;
  }

  private int writeContainerAndData(Body body, Body reference) {
    if (body.parent().equals(reference.parent()) && Arrays.equals(body.data(), reference.data())) {
      return SAME_CONTAINER_AND_DATA;
    }
    writeData(body.data(), reference.data());
    if (body.parent().isNone()) {
      return NO_CONTAINER;
    }
    ids.writeId(columns, Column.CONTAINER, body.parent());
    return 0;
  }

  /** Writes the part of {@code data} between the prefix and suffix shared with the reference. */
  private void writeData(byte[] data, byte[] reference) {
    int mismatch = Arrays.mismatch(data, reference);
    int prefix = mismatch < 0 ? data.length : mismatch;
    int maxSuffix = Math.min(data.length, reference.length) - prefix;
    int suffix = 0;
    while (suffix < maxSuffix
        && data[data.length - 1 - suffix] == reference[reference.length - 1 - suffix]) {
      suffix++;
    }
    int middle = data.length - prefix - suffix;
    columns.getColumn(Column.PREFIX_LENGTH).writeVarint(prefix);
    columns.getColumn(Column.SUFFIX_LENGTH).writeVarint(suffix);
    columns.getColumn(Column.MIDDLE_LENGTH).writeVarint(middle);
    columns.getColumn(Column.DATA).writeRaw(data, prefix, middle);
  }

  private int writeModified(Revision revision, Body reference) {
    long delta = revision.body().modifiedMillis() - reference.modifiedMillis();
    if (delta == 0) {
      return SAME_MODIFIED;
    }
    long age = revision.timestamp() - revision.body().modifiedMillis();
    if (age >= 0
        && age <= MAX_MODIFIED_AGE_MILLIS
        && age / MODIFIED_AGE_PREFERENCE < Math.abs(delta)) {
      columns.writeNumber(Column.MODIFIED_AGE, age);
      return HAS_MODIFIED_AGE;
    }
    columns.writeSignedNumber(Column.MODIFIED, delta);
    return 0;
  }

  private void writeFlags(int flags) {
    int distinctCount = flagIndexes.size();
    int index = flagIndexes.getOrDefault(flags, distinctCount);
    columns.getColumn(Column.FLAGS).writeVarint(index);
    if (index == distinctCount) {
      flagIndexes.put(flags, index);
      columns.getColumn(Column.FLAGS).writeVarint(flags);
    }
  }
}
