/** A client's tree as rows and derived values, from which a phone computes its own listings. */
@NullMarked
package hometree.tree.records;

import org.jspecify.annotations.NullMarked;
