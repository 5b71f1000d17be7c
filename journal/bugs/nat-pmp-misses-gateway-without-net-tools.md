# A router at an uncommon address was never asked

- **Found by** the independent test of home routers.
- **Symptom.** Without net-tools, `remote enable` said that no router answers.
- **Cause.** portmapper learned the gateway only from the output of `netstat`, `route` or `ifconfig`.
- **Fix.** The platform reads the routing table.
- **Test.** `cases/away/nat_pmp_misses_gateway_without_net_tools.py`, `LinuxRouteTableTest`, `MacOsRouteTableTest`.
