/**
 * Runs {@link hometree.harness.identity.IdentityScenario} on real processes and directories,
 * through the HTTP API.
 */
@NullMarked
package hometree.harness.checker.files;

import org.jspecify.annotations.NullMarked;
