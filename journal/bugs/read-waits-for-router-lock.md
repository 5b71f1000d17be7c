# Reads stalled for 15 s behind the router's lock

- **Found by** thread dumps of a household of 32, taken 13 s into a mass return on 8 cores.
- **Symptom.** Reads from a connected owner got no byte for up to 15 s.
- **Cause.** Of 198 threads that ran a request, 186 were at the router's lock, nearly all to ping their device, and could not read a response meanwhile. Every change of a link discards the chains, whose search under that lock built a path for each pair of devices.
- **Fix.** A ping is handed to one task per device. The search queues a path only if it is cheaper than the known one.
- **Test.** `TransportTest.waitingReadPingsWithoutWaitingForTheRouter`; `RouterSimulationTest` checks the chains.
