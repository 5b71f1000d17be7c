package hometree.backup;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.model.Id;
import org.jspecify.annotations.Nullable;

/** The values of a {@link Catalog} that belong to no file. Not thread-safe. */
final class CatalogState {
  final Retention retention = new Retention();
  long historyCount;
  long versionCount;
  long versionBytes;
  long damagedCount;

  /** When the last complete scrub started, by the wall clock, or 0 if there was no copy yet. */
  long scrubbedMillis;

  /** The last file that the running scrub has verified, or {@link Id#NONE}. */
  Id scrubPosition = Id.NONE;

  /** When the backup began, or the latest end of an expired span. Earlier states may lack files. */
  volatile long completeSinceMillis = Long.MIN_VALUE;

  /** Adds {@code history} to the counts {@code factor} times, which is 1 or -1. */
  void countHistory(@Nullable FileHistory history, int factor) {
    if (history != null && !history.spans().isEmpty()) {
      historyCount += factor;
      versionCount += factor * history.streamVersions().count();
      versionBytes += factor * history.streamVersions().mapToLong(Copy::size).sum();
      damagedCount += factor * history.copies().stream().filter(Copy::isDamaged).count();
    }
  }

  HostReport createReport(String problem) {
    return new HostReport(
        retention.getKeepDays(),
        versionCount,
        versionBytes,
        retention.getSuspendingFileCount(),
        damagedCount,
        problem);
  }

  /** Writes what a segment stores. The counts are derived from the histories. */
  ByteWriter encodeSettings(ByteWriter writer) {
    retention.encode(writer);
    return writer.writeSignedVarint(scrubbedMillis).writeId(scrubPosition);
  }

  void decodeSettings(ByteReader reader) {
    retention.decode(reader);
    scrubbedMillis = reader.readSignedVarint();
    scrubPosition = reader.readId();
  }

  /** Writes the last field of a segment and of the index's state. */
  ByteWriter encodeCompleteSince(ByteWriter writer) {
    return completeSinceMillis == Long.MIN_VALUE
        ? writer
        : writer.writeSignedVarint(completeSinceMillis);
  }

  void decodeCompleteSince(ByteReader reader) {
    if (reader.hasRemaining()) {
      completeSinceMillis = reader.readSignedVarint();
    }
  }

  ByteWriter encodeCounts(ByteWriter writer) {
    return writer
        .writeVarint(historyCount)
        .writeVarint(versionCount)
        .writeVarint(versionBytes)
        .writeVarint(damagedCount);
  }

  void decodeCounts(ByteReader reader) {
    historyCount = reader.readVarint();
    versionCount = reader.readVarint();
    versionBytes = reader.readVarint();
    damagedCount = reader.readVarint();
  }
}
