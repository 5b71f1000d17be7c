# Direct connections through NATs

## Simultaneous open

A relayed link costs the relay's bandwidth and a detour. Two cone NATs pass a TCP connection if both ends dial from a port whose public address the other knows.

| Question | Options | Choice |
|---|---|---|
| Learning the public address | STUN needs another server; the control connection's port cannot be bound twice on every system | A signed ticket on a short connection to the relay, whose port is then bound again. The relay closes first, so the device keeps no `TIME_WAIT` |
| Timing | Measuring the round trip, so that the SYNs cross | None. The first SYN is dropped and opens its own NAT, and the second completes the connection |
| Streams | Multiplexing on the punched connection, or a punch for each | A punch for each. Behind a NAT that preserves ports, it needs no relay, and costs one round trip more than a dial |
| When | At once, or after the link's backlog | After 5 s. Replacing the link restarts its requests, and a reconnection is the main job |

A NAT that answers an unsolicited SYN with a reset fails the attempt, and so does a symmetric one; predicting ports was not tried. `cases/away/cone_nats_upgrade_to_direct.py` uses kernel NAT.

## Port mapping

portmapper 2.0.6 speaks UPnP, NAT-PMP and PCP. It is no longer maintained, so its three dependencies are pinned at current releases. jUPnP needs Jetty 9 and has no NAT-PMP.
The library runs its threads only while mapping is enabled. Its search is slow, because it waits for each protocol's timeouts.

Mocks of PCP and UPnP, and Debian's miniupnpd 2.3.1, found two faults of the library:

- It renews a PCP mapping with a new nonce, which RFC 6887 makes a router refuse, so the public address was lost at the first renewal. The mapping is now deleted and created again, and PCP is tried last.
- It asks UPnP's IPv6 firewall for a pinhole to an IPv4 address. That service is now skipped.

miniupnpd was found and understood the requests, but maps nothing on a reserved public address. So no mapping on a real router has been tested.
