/** The derived indexes from which disk usage is computed. */
@NullMarked
package hometree.tree.usage;

import org.jspecify.annotations.NullMarked;
