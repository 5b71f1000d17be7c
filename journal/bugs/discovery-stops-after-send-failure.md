# Discovery died after a failed send

**Found by** the independent test of networks, clocks and power.

**Symptom.** After a firewall had dropped outbound packets for 12 s, a device neither announced nor queried until a restart, and nothing said so.

**Cause.** JmDNS tries one recovery, which sends too, and then closes its socket. `Discovery` kept the dead responder.

**Fix.** A failed responder is replaced after 5 s, and `status` warns meanwhile.

**Cost.** None measured.

**Test.** `cases/sync/discovery_stops_after_send_failure.py`.
