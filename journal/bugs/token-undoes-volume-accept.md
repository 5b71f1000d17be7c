# A client's token undoes `volume accept`

- **Found by** the independent test of the changes to restores.
- **Symptom.** A NAS was restored with all its witnesses, accepted with `volume accept` and restarted. When a client sent a token from before the restore, the NAS refused its tree to every client and stopped scanning, until its peer returned or the command was repeated.
- **Cause.** `RollbackStatus.reportWitness` takes a token for evidence of a new restore, even if the token's stream ended before the recorded one. `openRestore` then clears the accepted volumes and the exhausted members.
- **Fix.** Open. `RestoreRecord` could name the streams that had ended when it was opened.
- **Test.** `cases/recovery/token_undoes_volume_accept.py`.
