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

See [its own file](port-mapping.md).
