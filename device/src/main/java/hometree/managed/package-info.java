/**
 * The one write path into managed volumes, on which uploads and backups are built. It knows files
 * and no records.
 */
@NullMarked
package hometree.managed;

import org.jspecify.annotations.NullMarked;
