/** Benchmarks of real phones: the web page in Chromium, with a CPU quota and a slow link. */
@NullMarked
package hometree.harness.bench.phones;

import org.jspecify.annotations.NullMarked;
