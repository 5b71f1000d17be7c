/**
 * The relay protocol, and a device's side of it. See {@code docs/relay.md}.
 *
 * <p>A device keeps a <em>control connection</em>, which is TLS to the relay, and so has a
 * <em>registration</em>. A <em>data connection</em> is plain TCP that starts with a
 * <em>ticket</em>. The relay <em>splices</em> two of those, and the devices run their own TLS
 * through them.
 */
@NullMarked
package hometree.transport.relay;

import org.jspecify.annotations.NullMarked;
