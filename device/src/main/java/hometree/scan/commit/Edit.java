package hometree.scan.commit;

import hometree.model.Body;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.Revision;
import hometree.scan.baseline.Baseline;
import hometree.scan.record.Directory;
import hometree.scan.record.DiskEntry;
import org.jspecify.annotations.Nullable;

/** One change that the scanner sends to the apply thread. */
sealed interface Edit {
  /** A new record, whose baseline is in {@code baselineSlot}; {@code directory} receives its ID. */
  record Creation(DiskEntry entry, int baselineSlot, @Nullable Directory directory)
      implements Edit {}

  /** A revision with the position and size of {@code entry}, whose directory may be uncommitted. */
  record Update(Id id, DiskEntry entry, EditBatch.Content content, Baseline baseline)
      implements Edit {}

  /** A revision with a complete {@code body}. A null {@code baseline} leaves the stored one. */
  record Rewrite(Id id, Body body, @Nullable Baseline baseline) implements Edit {}

  /**
   * A new content version for {@code winner}, which a device may write without being the writer.
   */
  record Renewal(Revision winner, Baseline baseline) implements Edit {}

  /** A revision that supersedes every leaf of {@code key}. */
  record Resolution(RecordKey key, Body body) implements Edit {}

  /** The deletion of the duplicate {@code dropped}, whose ID then resolves to {@code kept}. */
  record Merge(Id dropped, Body deletion, Id kept) implements Edit {}

  /** A change that is local to this device. */
  record BaselineUpdate(Id id, Baseline baseline) implements Edit {}
}
