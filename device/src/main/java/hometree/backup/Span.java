package hometree.backup;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.model.Id;
import org.jspecify.annotations.Nullable;

/**
 * An interval in which a file had one {@link Placement}, by its owner's clock.
 *
 * @param folder the {@link SourceFiles.Listing#folder}; a file can be in several at once
 * @param isUncertain whether the file may have had another placement, or none, for a part of it
 * @param ending when the host learned of the end, or null while the span is open
 */
record Span(
    String folder,
    Placement placement,
    boolean isUncertain,
    long fromMillis,
    long toMillis,
    Retention.@Nullable Time ending) {
  // Format 1 has only the first flag.
  private static final int IS_CLOSED = 1;
  private static final int IS_UNCERTAIN = 2;
  private static final int HAS_PARENT = 4;
  private static final int HAS_OTHER_DAY = 8;

  static Span open(String folder, Placement placement, long fromMillis) {
    return new Span(folder, placement, false, fromMillis, Long.MAX_VALUE, null);
  }

  String path() {
    return placement.path();
  }

  Id version() {
    return placement.version();
  }

  boolean isOpen() {
    return ending == null;
  }

  Span close(long endMillis, Retention.Time now) {
    return new Span(
        folder, placement, isUncertain, fromMillis, Math.max(fromMillis, endMillis), now);
  }

  Span markUncertain() {
    return new Span(folder, placement, true, fromMillis, toMillis, ending);
  }

  Span withPlacement(Placement newPlacement) {
    return new Span(folder, newPlacement, isUncertain, fromMillis, toMillis, ending);
  }

  Span withStart(long startMillis) {
    return new Span(folder, placement, isUncertain, startMillis, toMillis, ending);
  }

  /** {@link Long#MAX_VALUE} selects the open spans. */
  boolean contains(long millis) {
    return fromMillis <= millis && (millis < toMillis || isOpen());
  }

  /** Returns the time of the last change that this span records. */
  long getLastChangeMillis() {
    return isOpen() ? fromMillis : toMillis;
  }

  static void encode(ByteWriter writer, Span span) {
    Id parent = span.placement.parent();
    writer.writeString(span.folder).writeString(span.path()).writeId(span.version());
    writer
        .writeSignedVarint(span.fromMillis)
        .writeByte(
            (span.isOpen() ? 0 : IS_CLOSED | HAS_OTHER_DAY)
                | (span.isUncertain ? IS_UNCERTAIN : 0)
                | (parent.isNone() ? 0 : HAS_PARENT));
    if (!parent.isNone()) {
      writer.writeId(parent);
    }
    if (span.ending != null) {
      writer
          .writeSignedVarint(span.toMillis)
          .writeSignedVarint(span.ending.wallMillis())
          .writeVarint(span.ending.runningMillis())
          .writeSignedVarint(span.ending.otherDay())
          .writeBoolean(span.ending.isConfirmed());
    }
  }

  static Span decode(ByteReader reader) {
    String folder = reader.readString();
    String path = reader.readString();
    Id version = reader.readId();
    long fromMillis = reader.readSignedVarint();
    int flags = reader.readByte();
    Id parent = (flags & HAS_PARENT) == 0 ? Id.NONE : reader.readId();
    Span span = open(folder, new Placement(path, parent, version), fromMillis);
    span = (flags & IS_UNCERTAIN) == 0 ? span : span.markUncertain();
    if ((flags & IS_CLOSED) == 0) {
      return span;
    }
    long toMillis = reader.readSignedVarint();
    long wallMillis = reader.readSignedVarint();
    long runningMillis = reader.readVarint();
    return span.close(
        toMillis,
        (flags & HAS_OTHER_DAY) == 0
            ? new Retention.Time(wallMillis, runningMillis)
            : new Retention.Time(
                wallMillis, runningMillis, reader.readSignedVarint(), reader.readBoolean()));
  }
}
