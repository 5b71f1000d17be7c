# `remote enable` hung beside a television

- **Found by** the independent test of home routers.
- **Symptom.** The command never returned.
- **Cause.** portmapper fetched the description of every SSDP device, and a link-local address without a scope ended its only thread.
- **Fix.** [The own clients](../port-mapping.md) search over IPv4 and accept only the gateway.
- **Test.** `cases/away/remote_enable_hangs_beside_ipv6_media_device.py`.
