package hometree.api.offline;

import static java.nio.charset.StandardCharsets.UTF_8;

import hometree.model.Id;
import hometree.tree.Entry;
import hometree.tree.column.Names;
import hometree.tree.export.TreeWalker;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * What a phone stores of one entry of one listing.
 *
 * @param containerId the directory of a disk entry of a virtual folder; else {@link Id#NONE}
 * @param detailsJson see {@link DetailsEncoder#encodeSummary}
 * @param folderPath empty in a canonical listing, whose entries stay equal when it is renamed
 */
record ExportedEntry(Entry entry, Id containerId, String detailsJson, String folderPath) {
  static ExportedEntry of(
      TreeWalker walker, TreeWalker.Header header, Entry entry, String detailsJson) {
    boolean hasContainer = !header.isCanonical() && walker.isDiskEntry(entry);
    return new ExportedEntry(
        entry,
        hasContainer ? walker.getContainerId(entry) : Id.NONE,
        detailsJson,
        header.isCanonical() ? "" : header.path());
  }

  /** Returns a hash of everything that {@link EntryColumns} writes. */
  long computeFingerprint() {
    long[] values = {
      entry.recordId().stream(), entry.recordId().sequence(),
      entry.revision().stream(), entry.revision().sequence(),
      containerId.stream(), containerId.sequence(),
      entry.takenSeconds(), entry.copyCount(),
      hashText(entry.name()), hashText(entry.device()),
      hashText(detailsJson), folderPath.hashCode()
    };
    return combineHashes(0, values); // The revision determines the other columns.
  }

  static long combineHashes(long seed, long[] values) {
    long hash = seed;
    for (long value : values) {
      hash = HashCommon.murmurHash3(hash ^ value) + 1;
    }
    return hash;
  }

  private static long hashText(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    return Names.computeLongHash(bytes, 0, bytes.length);
  }
}
