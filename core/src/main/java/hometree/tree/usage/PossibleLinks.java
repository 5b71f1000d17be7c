package hometree.tree.usage;

import org.roaringbitmap.RoaringBitmap;

/**
 * The few records on which disk usage depends besides {@link SubtreeSums} and the compared copies.
 *
 * @param groupRecords the properties {@link Fields#LINK_GROUP}
 * @param twinRows at least the live, nonempty files that have the size and mtime of another, if one
 *     of those that have them lacks a fingerprint
 */
public record PossibleLinks(RoaringBitmap groupRecords, RoaringBitmap twinRows) {}
