# A router with only permanent leases gave the error "(null)"

- **Found by** the independent test of home routers.
- **Symptom.** The advice was to enable UPnP, which was on.
- **Cause.** portmapper discarded SOAP faults.
- **Fix.** Faults are read and reported. This one is refused with its cause and remedies, because a permanent mapping would break the promise that a port closes 20 minutes after a stop.
- **Test.** `cases/away/upnp_fails_with_only_permanent_leases.py`.
