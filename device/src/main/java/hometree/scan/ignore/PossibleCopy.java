package hometree.scan.ignore;

import hometree.model.RecordType;
import hometree.scan.disk.FileName;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.disk.VolumePath;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/** A new directory on another disk, to which {@code mv} may be copying {@code source}. */
record PossibleCopy(
    VolumeFileSystem fileSystem, DirectoryFingerprint source, VolumePath path, FileStatus status) {
  private static final int MAX_COMPARED_ENTRIES = 16;
  private static final int MAX_COMPARED_DIRECTORIES = 256;
  private static final int MAX_COMPARED_BYTES = 4096;

  /** What the directory has of the source. */
  enum Content {
    UNRELATED,
    /** No file, and only subdirectories that the source has too. */
    EMPTY,
    /** Only files of the source or their beginnings, or else most of its sampled files. */
    COPIED
  }

  private record DirectoryPair(VolumePath original, VolumePath copy) {}

  boolean hasNameOfSource() {
    return source.path().getName().equals(path.getName());
  }

  Content compareContent() {
    return compareContent(new HashMap<>());
  }

  /** {@code listings} caches the directories of the copy, for a comparison with other sources. */
  Content compareContent(Map<VolumePath, Map<FileName, FileStatus>> listings) {
    // The sample still matches while the source is being deleted.
    if (source.hasMostSampledFiles(fileSystem, path)) {
      return Content.COPIED;
    }
    try {
      return compareFirstEntries(listings);
    } catch (IOException _) {
      return Content.EMPTY; // An entry has just vanished, or the scan cannot read it either.
    }
  }

  private Content compareFirstEntries(Map<VolumePath, Map<FileName, FileStatus>> listings)
      throws IOException {
    Content content = Content.EMPTY;
    Deque<DirectoryPair> pending = new ArrayDeque<>();
    pending.push(new DirectoryPair(source.path(), path));
    for (int count = 0; !pending.isEmpty() && content == Content.EMPTY; count++) {
      if (count == MAX_COMPARED_DIRECTORIES) {
        return Content.COPIED;
      }
      DirectoryPair pair = pending.pop();
      Map<FileName, FileStatus> entries = listings.get(pair.copy);
      if (entries == null) {
        entries = listFirstEntries(pair.copy);
        listings.put(pair.copy, entries);
      }
      for (Map.Entry<FileName, FileStatus> entry : entries.entrySet()) {
        FileName name = entry.getKey();
        if (!mayBeCopied(pair, name, entry.getValue())) {
          return Content.UNRELATED;
        }
        if (entry.getValue().isDirectory()) {
          pending.push(new DirectoryPair(pair.original.resolve(name), pair.copy.resolve(name)));
        } else {
          content = Content.COPIED;
        }
      }
    }
    return content;
  }

  private Map<FileName, FileStatus> listFirstEntries(VolumePath directory) throws IOException {
    Map<FileName, FileStatus> entries = new LinkedHashMap<>();
    fileSystem.listDirectory(
        directory,
        (name, entry) -> {
          if (entries.size() < MAX_COMPARED_ENTRIES) {
            entries.put(name, entry);
          }
        });
    return entries;
  }

  private boolean mayBeCopied(DirectoryPair pair, FileName name, FileStatus copy)
      throws IOException {
    FileStatus original = fileSystem.tryReadStatus(pair.original.resolve(name));
    if (original == null || original.type() != copy.type()) {
      return false;
    }
    if (copy.type() != RecordType.FILE || copy.placeholder() || original.placeholder()) {
      return true;
    }
    int length = (int) Math.min(copy.size(), MAX_COMPARED_BYTES);
    return copy.size() <= original.size()
        && Arrays.equals(
            readStart(pair.original, name, length), readStart(pair.copy, name, length));
  }

  private byte[] readStart(VolumePath directory, FileName name, int length) throws IOException {
    return new DirectoryTraits(fileSystem, directory, Set.of()).readFile(name, length);
  }
}
