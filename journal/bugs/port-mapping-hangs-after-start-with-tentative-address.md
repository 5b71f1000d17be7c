# Port mapping hung after a start with a tentative IPv6 address

- **Found by** the independent test of home routers.
- **Symptom.** The state stayed "waiting for the router".
- **Cause.** portmapper bound every local address, the failure ended its only thread, and the unchecked exceptions that followed left the state pending.
- **Fix.** [The own clients](../port-mapping.md) use one IPv4 address and keep no session. Every exception ends the pending state.
- **Test.** `cases/away/port_mapping_hangs_after_start_with_tentative_address.py`.
