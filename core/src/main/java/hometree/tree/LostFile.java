package hometree.tree;

/**
 * A file of a retired device whose content no active device holds, as a copy or in a backup.
 *
 * @param hasOlderVersion whether a backup holds an earlier content of the file
 * @param totalByteCount the size of all files of its listing
 */
public record LostFile(Entry entry, boolean hasOlderVersion, long totalByteCount) {}
