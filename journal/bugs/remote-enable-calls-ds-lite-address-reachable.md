# A Dual-Stack Lite address was called reachable

- **Found by** the independent test of home routers.
- **Symptom.** `remote enable` printed "reachable at 192.0.0.2".
- **Cause.** `LocalHosts.isPublic` did not know 192.0.0.0/24.
- **Fix.** It does. A router without a public address is refused, and keeps no mapping.
- **Test.** `cases/away/remote_enable_calls_ds_lite_address_reachable.py`, `LeaseTableTest`.
