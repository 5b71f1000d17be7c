package hometree.tree.copies;

/** A live file that the tree shows, with the fingerprint of its current content. */
record GroupMember(
    int row,
    long size,
    Fingerprint fingerprint,
    GroupingContext.Holder holder,
    int annotationRank) {}
