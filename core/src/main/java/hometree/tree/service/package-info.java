/** Assembles the tree of a replica: its views, its editor and its background work. */
@NullMarked
package hometree.tree.service;

import org.jspecify.annotations.NullMarked;
