# Ports were mapped on the provider's router behind a second NAT

- **Found by** the independent test of home routers.
- **Symptom.** `remote enable` published an address that led to the firewall of the inner router.
- **Cause.** portmapper asked about 50 common addresses, and used any that answered.
- **Fix.** [The own clients](../port-mapping.md) ask only the default gateway.
- **Test.** `cases/away/nat_pmp_maps_port_on_upstream_router.py`.
