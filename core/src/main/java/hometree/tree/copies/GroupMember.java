package hometree.tree.copies;

import hometree.model.Id;

/** A live file that the tree shows, with the fingerprint of its current content. */
record GroupMember(
    int row,
    long size,
    long modifiedMillis,
    int nameLength,
    Id id,
    Fingerprint fingerprint,
    GroupingContext.Holder holder,
    int annotationRank,
    long birthTime) {
  /** A snapshot has the inode too, but another holder or mtime once the file has changed. */
  boolean isHardLinkOf(GroupMember other) {
    return fingerprint.inodeHash() != Fingerprint.UNKNOWN_INODE
        && fingerprint.inodeHash() == other.fingerprint.inodeHash()
        && holder.equals(other.holder)
        && modifiedMillis == other.modifiedMillis;
  }

  /** Returns whether an equal inode hash of {@code other} is a coincidence. */
  boolean isSeparateFrom(GroupMember other) {
    GroupingContext.Lineage lineage = holder.lineage();
    return lineage != null
        && (lineage.isSeparateFrom(other.holder.lineage())
            || (birthTime != 0
                && other.birthTime != 0
                && birthTime != other.birthTime
                && !holder.equals(other.holder)));
  }
}
