# A restart lost a PCP mapping for 20 minutes

- **Found by** the independent test of home routers.
- **Symptom.** The device withdrew its public address although the port still forwarded.
- **Cause.** The nonce, without which the router refuses a renewal, was not kept.
- **Fix.** It is stored with the lease. A mapping that 0.4.0 has made still has to expire once.
- **Test.** `cases/away/restart_loses_pcp_port_mapping.py`, `LeaseTableTest`.
