# A failure on the apply thread stops the process (open)

- **Found by** the audit of the limits that the manual admits.
- **Symptom.** The process exits if the index is damaged and the store cannot supply a new one, or if another apply task throws. Windows restarts it only at the next login.
- **Cause.** A store is salvaged only while it is opened. Damage to the index alone is rebuilt in place when a write, a commit or a background job meets it.
- **Attempt.** `Compactor.rebuildIndex` retried instead of throwing. The device was still refusing every request after 600 simulated seconds, whereas an exit lets systemd or launchd start the salvage.
  Salvage in a running process, or a supervisor on Windows, is a new feature.
- **Test.** `IndexDamageTest.damageToBothIndexAndStoreDoesNotFailTheApplyThread`, expected to fail.
