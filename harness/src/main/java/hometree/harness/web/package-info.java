/** The browser that tests and benchmarks drive. */
@NullMarked
package hometree.harness.web;

import org.jspecify.annotations.NullMarked;
