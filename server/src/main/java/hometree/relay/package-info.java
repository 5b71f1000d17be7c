/**
 * The relay: a process of its own that splices the connections of a household's devices. It knows
 * keys, tokens and byte counts, and nothing of what it carries. {@link hometree.transport.relay}
 * defines the protocol and its terms.
 */
@NullMarked
package hometree.relay;

import org.jspecify.annotations.NullMarked;
