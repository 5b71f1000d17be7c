# A flapping link delayed discovery by minutes

**Found by** the independent test of networks, clocks and power.

**Symptom.** After 25 losses of the carrier, two devices needed 138 s to meet.

**Cause.** Each intermediate list of addresses was queued, and starting and closing its responders took seconds.

**Fix.** Each queued update applies the newest list, and responders close on other threads.

**Cost.** None measured.

**Test.** `cases/sync/flapping_network_delays_discovery.py`.
