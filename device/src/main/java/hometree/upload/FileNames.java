package hometree.upload;

import hometree.model.Revision;
import hometree.scan.disk.VolumePath;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the name under which a file is added: that of a file with its content, or else the first
 * free one of {@code a.jpg}, {@code a (2).jpg} and so on. For one batch of files; not thread-safe.
 */
final class FileNames {
  /** A regular file on the disk. */
  record ExistingFile(VolumePath path, BasicFileAttributes attributes) {}

  /** {@code equalSizeFiles} are those of the taken names that may have the same content. */
  record Candidates(List<ExistingFile> equalSizeFiles, VolumePath freePath) {}

  final VolumeRecords records;

  final Spellings spellings;

  private final HostContext host;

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
        return new Candidates(equalSizeFiles, requested);
      }
      if (attributes != null && attributes.isRegularFile() && attributes.size() == file.size()) {
        equalSizeFiles.add(new ExistingFile(path, attributes));
      }
    }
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
