# A restored device refused the exclusion that it asked for

- **Found by** the independent test of exclusions and access.
- **Symptom.** `volume exclude` failed while the volume was `waiting`, so `sync accept-stale` shared the directory again.
- **Cause.** The command required a volume that is being scanned.
- **Fix.** A waiting volume has the right disk, so the exclusion is recorded. Reads observe it at once, and the first pass does.
- **Test.** `restored_device_refuses_to_repeat_exclusion.py`.
