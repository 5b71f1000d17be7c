package hometree.upload;

import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.RecordState;
import hometree.model.Revision;
import hometree.scan.disk.FileName;
import hometree.scan.disk.VolumePath;
import hometree.tree.column.Names;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Decides whether a deletion may name its entry's parents in another letter case. After a rename of
 * case, a sync program uploads each file under the new spelling and then deletes the former one,
 * which leads to the same entry. What this has not observed, as after a restart, counts as such an
 * upload. Thread-safe.
 */
final class FormerSpellings {
  private static final int MAX_SPELLINGS = 64;
  private static final int MAX_WRITTEN_PATHS = 16_384;

  /** {@code directory} is a {@link #toKey}, and {@code index} that of its last name. */
  private record Spelling(String directory, int index, FileName name) {}

  /** The {@link #toKey} of each entry that was last written under another spelling than the key. */
  private final Map<Spelling, NavigableSet<String>> writtenPaths = new HashMap<>();

  /** The spellings for which too much was written, which therefore delete nothing. */
  private final Set<Spelling> overflowed = new HashSet<>();

  /**
   * Notes a write of {@code requested}, which is about to get that spelling instead of {@code
   * stored}.
   */
  synchronized void recordWrite(VolumePath stored, VolumePath requested) {
    List<FileName> names = requested.getNames();
    for (int index = 0; index < names.size() - 1; index++) {
      Spelling former = createSpelling(stored, index);
      if (!former.name.equals(names.get(index))
          && writtenPaths.size() + overflowed.size() < MAX_SPELLINGS
          && !overflowed.contains(former)) {
        writtenPaths.putIfAbsent(former, new TreeSet<>());
      }
    }
    if (writtenPaths.isEmpty()) {
      return;
    }
    String key = toKey(names);
    writtenPaths.forEach((spelling, paths) -> {
      if (key.startsWith(spelling.directory) && names.get(spelling.index).equals(spelling.name)) {
        paths.remove(key);
      } else if (key.startsWith(spelling.directory) || spelling.directory.startsWith(key)) {
        paths.add(key);
      }
    });
    if (writtenPaths.values().stream().mapToInt(NavigableSet::size).sum() > MAX_WRITTEN_PATHS) {
      overflowed.addAll(writtenPaths.keySet());
      writtenPaths.clear();
    }
  }

  /** Throws {@code NOT_FOUND} unless a request for {@code requested} may delete {@code listed}. */
  synchronized void requireDeletable(
      VolumeRecords records, VolumePath listed, VolumePath requested) {
    List<FileName> names = listed.getNames();
    if (!toKey(names).equals(toKey(requested.getNames()))) {
      throw createRefusal(requested);
    }
    VolumePath path = VolumePath.ROOT;
    for (int index = 0; index < names.size(); index++) {
      path = path.resolve(names.get(index));
      Spelling spelling = createSpelling(requested, index);
      if (spelling.name.equals(names.get(index))) {
        continue;
      }
      NavigableSet<String> written = writtenPaths.get(spelling);
      if (index == names.size() - 1
          || (written == null
              ? mayHaveHadName(records, path, spelling.name)
              : overlaps(written, names))) {
        throw createRefusal(requested);
      }
    }
  }

  private static HometreeException createRefusal(VolumePath requested) {
    return new HometreeException(
        ErrorCode.NOT_FOUND,
        "\"%s\" does not exist in this letter case; a DELETE needs the listed spelling"
            .formatted(requested));
  }

  private static boolean mayHaveHadName(
      VolumeRecords records, VolumePath directory, FileName name) {
    Revision winner = records.findEntry(directory);
    if (winner == null) {
      return true;
    }
    RecordState state = Objects.requireNonNull(records.snapshot.findState(winner.key()));
    return state.streamRevisions().noneMatch(each -> each.id().equals(winner.key().subject()))
        || state
            .streamRevisions()
            .anyMatch(each -> Arrays.equals(each.body().data(), name.bytes()));
  }

  /** Returns whether {@code keys} has the path {@code names}, or one above or below it. */
  private static boolean overlaps(NavigableSet<String> keys, List<FileName> names) {
    String key = toKey(names);
    return Objects.requireNonNullElse(keys.ceiling(key), "").startsWith(key)
        || IntStream.range(1, names.size())
            .anyMatch(count -> keys.contains(toKey(names.subList(0, count))));
  }

  private static Spelling createSpelling(VolumePath path, int index) {
    List<FileName> names = path.getNames();
    return new Spelling(toKey(names.subList(0, index + 1)), index, names.get(index));
  }

  /** Returns the folded {@code names}, each followed by a slash. */
  private static String toKey(List<FileName> names) {
    return names.stream().map(name -> Names.foldText(name + "/")).collect(Collectors.joining());
  }
}
