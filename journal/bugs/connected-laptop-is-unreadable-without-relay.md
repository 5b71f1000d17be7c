# A directly connected laptop was unreadable after its relay stopped

- **Found by** the independent test of access from away.
- **Symptom.** Changes synced over a link through two cone NATs, but no file opened.
- **Cause.** Each stream needs the public address of a new port. Behind a NAT that changes ports, only a relay could tell it.
- **Fix.** Without a relay, that side dials from the link's own port, whose public address it knows. The relay stays the first choice, because Windows does not bind a port twice.
- **Still open.** If both NATs change ports, neither side has a new port with a known address. That, and a Windows device behind such a NAT, need streams inside the link, which is a feature; see [the comparison](../dial-back.md).
- **Tests.** `cases/away/connected_laptop_is_unreadable_without_relay.py`; `connected_laptop_is_unreadable_if_both_nats_change_ports.py` is expected to fail.
