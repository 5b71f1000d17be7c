# A phone was given the wrong public port

- **Found by** the independent test of home routers.
- **Symptom.** If the router granted another external port, the page could not reach the device from away.
- **Cause.** The public URLs had only the listener's own port.
- **Fix.** They have the mapped port first. The own port follows, for a port that was forwarded by hand.
- **Test.** `cases/away/phone_is_not_told_its_mapped_port.py`.
