/** Indexes that follow the changes of a table, and that its image and its compaction carry over. */
@NullMarked
package hometree.tree.derived;

import org.jspecify.annotations.NullMarked;
