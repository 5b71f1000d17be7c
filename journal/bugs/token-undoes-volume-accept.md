# A client's token from before a restore undid `volume accept`

- **Found by** the independent test of recovery.
- **Symptom.** After a restart, the token made the device refuse its tree and stop scanning again.
- **Cause.** Any evidence without a volume opened a new restore, which forgets the accepted volumes and the members that have answered.
- **Fix.** The record of a restore names this device's streams that had ended by then. A change of one of them belongs to that restore.
- **Test.** `cases/recovery/token_undoes_volume_accept.py`.
