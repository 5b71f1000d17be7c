/** Connects to a device through the first of its addresses that works. */
@NullMarked
package hometree.transport.dial;

import org.jspecify.annotations.NullMarked;
