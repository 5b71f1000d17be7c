/** Network addresses, as people type them and as devices publish them. */
@NullMarked
package hometree.transport.address;

import org.jspecify.annotations.NullMarked;
