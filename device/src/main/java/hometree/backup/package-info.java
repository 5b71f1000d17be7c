/**
 * Backups: copies and versions of a path of the tree, which the host of a managed volume pulls.
 *
 * <p>{@link hometree.backup.Backup}, its {@link hometree.backup.HostReport} and one property for
 * each copied file replicate. Everything else is in the {@link hometree.backup.Catalog} on the
 * volume, so that it travels with a drive and outlives its host.
 */
@NullMarked
package hometree.backup;

import org.jspecify.annotations.NullMarked;
