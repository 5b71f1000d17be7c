# A laptop behind a relay came back up to 20 s after its network

- **Found by** the fleet check with 30 devices, in which cores were not short.
- **Symptom.** Its packets were dropped for 36 s. It registered again 9 s after they passed, refused a read until then, and its whole household waited for its changes.
- **Cause.** The delay between registrations doubled to 20 s, to protect a restarted relay, also when no packet had reached one. No event reports the silent end of an outage.
- **Fix.** After a timeout, a device without a link waits a twentieth of the outage, as it does between direct dials.
- **Test.** `RelayBackoffTest`.
