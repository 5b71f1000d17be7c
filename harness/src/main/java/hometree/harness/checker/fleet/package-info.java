/**
 * Runs the black-box checker on many households that share three relays, and measures how they
 * affect each other.
 */
@NullMarked
package hometree.harness.checker.fleet;

import org.jspecify.annotations.NullMarked;
