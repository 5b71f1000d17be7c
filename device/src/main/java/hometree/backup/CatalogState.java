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

  /** Null until the first plan of a new, damaged or upgraded catalog has ended. */
  volatile @Nullable PlanPosition position;

  /** Null until the {@link Expirer} has counted the histories. It is not stored. */
  @Nullable LossCounts losses;

  /** Adds {@code history} to the counts {@code factor} times, which is 1 or -1. */
  void countHistory(@Nullable FileHistory history, int factor) {
    if (history != null && !history.spans().isEmpty()) {
      historyCount += factor;
      versionCount += factor * history.streamVersions().count();
      versionBytes += factor * history.streamVersions().mapToLong(Copy::size).sum();
      damagedCount += factor * history.copies().stream().filter(Copy::isDamaged).count();
      if (losses != null) {
        losses.countHistory(history, factor);
      }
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

  /** Writes the last fields of a segment and of the index's state. */
  void encodeCoverage(ByteWriter writer) {
    writer.writeSignedVarint(completeSinceMillis);
    PlanPosition current = position;
    if (current != null) {
      current.encode(writer);
    }
  }

  /** Format 1 has no position, and may lack the time. */
  void decodeCoverage(ByteReader reader) {
    if (reader.hasRemaining()) {
      completeSinceMillis = reader.readSignedVarint();
    }
    position = reader.hasRemaining() ? PlanPosition.decode(reader) : null;
  }

  /** Notes that histories were lost, so that only the state from {@code nowMillis} is complete. */
  void recordDamage(long nowMillis) {
    completeSinceMillis = Math.max(completeSinceMillis, nowMillis);
    position = null;
    scrubbedMillis = 1;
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
