# A command that changes a backup or a volume waits for a frozen device

- **Found by** the independent test of backups and exclusions.
- **Symptom.** With the device stopped by `SIGSTOP`, `backup accept` was still waiting silently after 85 s. `volume list` had exited with "did not answer in time".
- **Cause.** `ApiRequest` gives no read timeout to any request but `GET` below `/v1/volumes` and `/v1/backups`. The device bounds such a wait itself, which a frozen one cannot.
- **Fix.** Open. The client could poll the device while it waits.
- **Test.** `cases/volumes/change_waits_for_frozen_device.py`, an expected failure.
