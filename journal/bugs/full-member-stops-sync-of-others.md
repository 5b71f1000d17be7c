# One full disk stopped the sync between two healthy devices

- **Found by** the independent test of restores and routes.
- **Symptom.** A laptop that was away read the desktop's files through the NAS, but neither received the other's edits.
- **Cause.** No link was dialed to a member that a chain reached, and the NAS passes on only what it has stored.
- **Fix.** A neighbor that stores nothing for 10 s is bypassed. See [bypass links](../bypass-links.md).
- **Test.** `full_nas_stops_sync_through_forwarded_port.py` and `full_nas_stops_sync_through_relay.py` in `cases/recovery`.
