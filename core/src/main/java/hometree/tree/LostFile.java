package hometree.tree;

import java.util.List;

/**
 * A file of a retired device whose content no active device holds, as a copy or in a backup.
 *
 * @param hasOlderVersion whether a backup holds an earlier content of the file
 * @param detachedBackups the names of the volumes that back it up, and whose last host is retired
 * @param totalByteCount the size of all files of its listing
 */
public record LostFile(
    Entry entry, boolean hasOlderVersion, List<String> detachedBackups, long totalByteCount) {}
