/**
 * The reconnection benchmark with one driver and one device per machine or network namespace. Each
 * driver derives the whole ground truth, and the drivers exchange only times and results.
 */
@NullMarked
package hometree.harness.bench.distributed;

import org.jspecify.annotations.NullMarked;
