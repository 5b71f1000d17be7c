/**
 * What people do to files and annotations, and an oracle that follows each file through it. The
 * simulator and the black-box checker both run {@link hometree.harness.identity.IdentityScenario}.
 *
 * <p>A <i>logical entry</i> is a file or directory as a person thinks of it, whatever paths, inodes
 * and IDs it has. A <i>family</i> is a set of logical entries that a scanner may take for one
 * another, such as a moved file and its backup. A <i>round</i> is a series of actions and faults
 * that ends when the healed household has converged.
 *
 * <p>The package uses no class of the product, and observes only what a client can read.
 */
@NullMarked
package hometree.harness.identity;

import org.jspecify.annotations.NullMarked;
