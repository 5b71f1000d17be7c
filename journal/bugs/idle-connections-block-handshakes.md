# Idle connections block every inbound handshake

- **Found by** the audit of the limits that the manual admits.
- **Symptom.** While one host held 128 silent connections to the peer port, no member could connect or read.
- **Cause.** `Acceptor` refused the newest connection at its limit.
- **Fix.** `HandshakeLimiter` closes the oldest handshake of the address that has the most.
- **Rejected.** Evicting the oldest of all lets a fast flood end a slow member's handshake. A fixed limit per address restricts members behind one NAT.
- **Cost.** None below the limit. A host with 128 addresses can still evict a handshake, if it connects from all of them before that one ends.
- **Test.** `TransportTest.idleConnectionsOfAnotherHostBlockNoHandshake`.
