# A restored or reinstalled laptop behind a relay never scanned again

- **Found by** the independent test of restores and routes.
- **Symptom.** Its volume stayed `waiting` while every member was running and reachable.
- **Cause.** It waited until each member had nothing more to send on a link, and a device that is away has one link.
- **Fix.** It dials a bypass link to each member that it waits for. See [bypass links](../bypass-links.md).
- **Test.** `restored_away_laptop_never_records_its_volume.py` and `wiped_away_laptop_never_records_its_volume.py` in `cases/recovery`.
