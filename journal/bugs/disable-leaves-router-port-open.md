# A port stayed open after `remote disable`

- **Found by** the independent test of home routers.
- **Symptom.** After one missed renewal, `disable` printed "Port mapping is off" and sent nothing.
- **Cause.** Any failure discarded the session, which was the only record of the mappings.
- **Fix.** Leases are stored until the router has removed them or they have expired. `disable` fails, and keeps trying, while one remains.
- **Test.** `cases/away/disable_leaves_router_port_open.py`, `LeaseTableTest`.
