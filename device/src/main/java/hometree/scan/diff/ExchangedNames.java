package hometree.scan.diff;

import hometree.model.Id;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.scan.baseline.Baseline;
import hometree.scan.diff.Findings.Replacement;
import hometree.scan.disk.FileStatus;
import hometree.scan.record.Records;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the files that have exchanged their names, where this device does not know their inodes.
 * Each has the recorded size and mtime of the next one in a closed cycle, which no saves produce.
 */
final class ExchangedNames {
  private record Version(long size, long modifiedMillis) {}

  private ExchangedNames() {}

  /** Returns the record of each such name, leaving out the moves in {@code inodeSources}. */
  static Map<Replacement, Id> findSources(
      ScanContext context, List<Replacement> replacements, Map<Replacement, Id> inodeSources) {
    Set<Id> movedIds = new HashSet<>(inodeSources.values());
    Map<Version, List<Replacement>> byRecordedVersion = new HashMap<>();
    for (Replacement found : replacements) {
      Revision known = Records.findLiveWinner(context.getSnapshot(), found.known());
      Baseline baseline = context.baselines().find(found.known());
      if (known != null
          && known.body().type() == RecordType.FILE
          && known.body().size() > 0
          && !inodeSources.containsKey(found)
          && !movedIds.contains(found.known())
          && (baseline == null
              || (!baseline.isBoundTo(known.id())
                  && baseline.identity() != found.entry().status().identity()))) {
        Version version = new Version(known.body().size(), known.body().modifiedMillis());
        byRecordedVersion.computeIfAbsent(version, _ -> new ArrayList<>(1)).add(found);
      }
    }
    Map<Replacement, Id> sources = new LinkedHashMap<>();
    replacements.forEach(start -> sources.putAll(removeCycle(start, byRecordedVersion)));
    return sources;
  }

  /** Removes the chain from {@code start}, and returns its moves if it leads back there. */
  private static Map<Replacement, Id> removeCycle(
      Replacement start, Map<Version, List<Replacement>> byRecordedVersion) {
    Map<Replacement, Id> sources = new LinkedHashMap<>();
    Replacement current = start;
    do {
      FileStatus status = current.entry().status();
      List<Replacement> origins =
          byRecordedVersion.remove(new Version(status.size(), status.modifiedMillis()));
      if (origins == null || origins.size() > 1) {
        return Map.of();
      }
      sources.put(current, origins.getFirst().known());
      current = origins.getFirst();
    } while (!current.equals(start));
    return sources.size() > 1 ? sources : Map.of();
  }
}
