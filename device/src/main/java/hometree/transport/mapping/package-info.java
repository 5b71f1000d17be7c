/** Opt-in port mapping on the local router, by UPnP, NAT-PMP or PCP. */
@NullMarked
package hometree.transport.mapping;

import org.jspecify.annotations.NullMarked;
