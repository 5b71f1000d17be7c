package hometree.transport;

import hometree.transport.route.Route;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * What the transport knows of one device.
 *
 * @param connected whether there is a link to it
 * @param route the route that a read would take; null if there is none
 * @param cloned whether two of its runs have been sending at the same time
 * @param refusesThisDevice whether it last refused this device for a reason that retries cannot fix
 * @param lastError why the last link or attempt ended; null while connected
 */
public record PeerState(
    boolean connected,
    @Nullable Route route,
    boolean cloned,
    boolean refusesThisDevice,
    long sentBytes,
    long receivedBytes,
    @Nullable Instant lastSeen,
    @Nullable String lastError) {}
