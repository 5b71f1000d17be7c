package hometree.api.archive;

import hometree.tree.column.Names;
import hometree.tree.listing.LivePhotos;
import hometree.tree.name.EntryNames;
import java.util.HashMap;
import java.util.Map;

/** Numbers the names that clash in one directory of an archive. */
final class ArchiveNames {
  /** As long as the longest extension of a Live Photo, so that a shortened stem fits with each. */
  private static final String PAIR_EXTENSION = ".heic";

  private final Map<String, Integer> nameCounts = new HashMap<>();
  private final Map<String, Integer> stemCounts = new HashMap<>();
  private final Map<String, String> stemsBySource = new HashMap<>();

  /** Returns {@code name}, with a number if it is taken, ignoring case and Unicode form. */
  String reserveName(String name) {
    return reserveName(nameCounts, name);
  }

  /**
   * Returns {@code name}, with a number if it is a photo or video and one from another directory
   * has its stem. Programs join a Live Photo's two files by the stem.
   */
  String reserveStem(String sourceDirectory, String name) {
    if (!LivePhotos.hasPairableExtension(name)) {
      return name;
    }
    String stem = getStem(name);
    String foldedStem = Names.foldText(stem);
    String reserved =
        stemsBySource.computeIfAbsent(
            sourceDirectory + "/" + foldedStem,
            _ -> getStem(reserveName(stemCounts, stem + PAIR_EXTENSION)));
    return Names.foldText(reserved).equals(foldedStem)
        ? name
        : reserved + name.substring(stem.length());
  }

  private static String reserveName(Map<String, Integer> counts, String name) {
    int count = counts.merge(Names.foldText(name), 1, Integer::sum);
    if (count == 1) {
      return name;
    }
    String stem = getStem(name);
    return reserveName(
        counts, EntryNames.joinName(stem, " (" + count + ")" + name.substring(stem.length())));
  }

  private static String getStem(String name) {
    return name.substring(0, Names.findExtensionDot(name));
  }
}
