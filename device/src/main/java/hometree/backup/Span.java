package hometree.backup;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.model.Id;
import org.jspecify.annotations.Nullable;

/**
 * An interval in which a file had one path and one content version, by its owner's clock.
 *
 * @param folder the {@link SourceFiles.Listing#folder}; a file can be in several at once
 * @param version {@link Id#NONE} if it is unknown, and for a directory
 * @param ending when the host learned of the end, or null while the span is open
 */
record Span(
    String folder,
    String path,
    Id version,
    long fromMillis,
    long toMillis,
    Retention.@Nullable Time ending) {
  static Span open(String folder, String path, Id version, long fromMillis) {
    return new Span(folder, path, version, fromMillis, Long.MAX_VALUE, null);
  }

  boolean isOpen() {
    return ending == null;
  }

  Span close(long endMillis, Retention.Time now) {
    return new Span(folder, path, version, fromMillis, Math.max(fromMillis, endMillis), now);
  }

  /** {@link Long#MAX_VALUE} selects the open spans. */
  boolean contains(long millis) {
    return fromMillis <= millis && (millis < toMillis || isOpen());
  }

  static void encode(ByteWriter writer, Span span) {
    writer.writeString(span.folder).writeString(span.path).writeId(span.version);
    writer.writeSignedVarint(span.fromMillis).writeBoolean(span.ending != null);
    if (span.ending != null) {
      writer
          .writeSignedVarint(span.toMillis)
          .writeSignedVarint(span.ending.wallMillis())
          .writeVarint(span.ending.runningMillis());
    }
  }

  static Span decode(ByteReader reader) {
    Span span =
        open(reader.readString(), reader.readString(), reader.readId(), reader.readSignedVarint());
    return reader.readBoolean()
        ? span.close(
            reader.readSignedVarint(),
            new Retention.Time(reader.readSignedVarint(), reader.readVarint()))
        : span;
  }
}
