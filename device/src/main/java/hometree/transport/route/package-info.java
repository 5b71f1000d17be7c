/**
 * Which routes lead to which member, and which of them to use. No class here uses a socket, a
 * thread or the system's clock. See {@code journal/routes.md}.
 *
 * <p>A <em>neighbor</em> is a device with which this one has a link. A <em>chain</em> is a sequence
 * of members, each a neighbor of the next. A <em>probe</em> is a ping that is forwarded along a
 * route.
 */
@NullMarked
package hometree.transport.route;

import org.jspecify.annotations.NullMarked;
