package hometree.upload;

import hometree.index.RecordTable;
import hometree.model.Revision;
import hometree.scan.disk.VolumePath;
import hometree.scan.record.Records;
import hometree.tree.column.Names;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds the name under which a file is added: that of a file with its content, or else the first
 * free one of {@code a.jpg}, {@code a (2).jpg} and so on. For one batch of files; not thread-safe.
 */
final class FileNames {
  private static final Pattern SUFFIX = Pattern.compile(" \\(([1-9][0-9]{0,8})\\)");

  /** A regular file on the disk. */
  record ExistingFile(VolumePath path, BasicFileAttributes attributes) {}

  /** {@code equalSizeFiles} are those of the taken names that may have the same content. */
  record Candidates(List<ExistingFile> equalSizeFiles, VolumePath freePath) {}

  final VolumeRecords records;

  final Spellings spellings;

  private final HostContext host;

  /** A cache: the numbers in the names of each directory's recorded files, by file size. */
  private final Map<VolumePath, Map<Long, NavigableSet<Integer>>> suffixNumbers = new HashMap<>();

  FileNames(HostContext host) {
    this.host = host;
    records = host.readRecords();
    spellings = new Spellings(host, records);
  }

  /** {@code isClaimed} accepts the paths that other files of the batch are about to take. */
  Candidates listCandidates(FileOffer file, Predicate<VolumePath> isClaimed) {
    List<ExistingFile> equalSizeFiles = new ArrayList<>();
    VolumePath first =
        spellings.resolvePath(file.path().getParent()).resolve(file.path().getName());
    for (int number = 1; ; number++) {
      VolumePath requested = UploadPaths.addSuffix(first, number);
      VolumePath path = findListedSpelling(requested);
      BasicFileAttributes attributes = host.disk().readAttributes(path);
      if (attributes == null && !isClaimed.test(requested)) {
        // A deletion or a move leaves a free name before taken ones.
        for (int later : listSuffixNumbers(first.getParent(), file.size()).tailSet(number, false)) {
          VolumePath laterPath = spellings.resolveName(UploadPaths.addSuffix(first, later));
          if (records.findEntry(laterPath) != null) {
            addIfSizeEquals(equalSizeFiles, file, laterPath, host.disk().readAttributes(laterPath));
          }
        }
        return new Candidates(equalSizeFiles, requested);
      }
      addIfSizeEquals(equalSizeFiles, file, path, attributes);
    }
  }

  private static void addIfSizeEquals(
      List<ExistingFile> files,
      FileOffer offer,
      VolumePath path,
      @Nullable BasicFileAttributes attributes) {
    if (attributes != null && attributes.isRegularFile() && attributes.size() == offer.size()) {
      files.add(new ExistingFile(path, attributes));
    }
  }

  private NavigableSet<Integer> listSuffixNumbers(VolumePath directory, long size) {
    return suffixNumbers
        .computeIfAbsent(directory, this::indexSuffixNumbers)
        .getOrDefault(size, Collections.emptyNavigableSet());
  }

  private Map<Long, NavigableSet<Integer>> indexSuffixNumbers(VolumePath directory) {
    Map<Long, NavigableSet<Integer>> numbersBySize = new HashMap<>();
    Revision entry = records.findEntry(directory);
    if (entry == null) {
      return numbersBySize;
    }
    RecordTable table = records.snapshot.getTable();
    Matcher suffix = SUFFIX.matcher("");
    for (int row : Records.listChildRows(records.snapshot, entry.key().subject()).toIntArray()) {
      String name = Names.decodeName(table.readData(row));
      for (suffix.reset(name); suffix.find(); ) {
        numbersBySize
            .computeIfAbsent(table.getSize(row), _ -> new TreeSet<>())
            .add(Integer.valueOf(suffix.group(1)));
      }
    }
    return numbersBySize;
  }

  @Nullable ExistingFile findEqualFile(Candidates candidates, String sha256) {
    return candidates.equalSizeFiles().stream()
        .filter(file -> sha256.equals(readDigest(file.path())))
        .findFirst()
        .orElse(null);
  }

  /** A crash may have left a whole file without its digest. Returns null if it is unreadable. */
  private @Nullable String readDigest(VolumePath path) {
    Revision file = records.findEntry(path);
    String recorded = file == null ? null : host.findVerifiedDigest(file);
    return recorded != null ? recorded : host.hashFile(path);
  }

  /** The tree ignores case and Unicode form, so {@code a.JPG} takes the name {@code a.jpg}. */
  private VolumePath findListedSpelling(VolumePath path) {
    VolumePath spelling = spellings.resolveName(path);
    return !spelling.equals(path) && host.disk().readAttributes(path) == null ? spelling : path;
  }
}
