# `volume add` hung while the volume waited

- **Found by** the independent test of restores and routes.
- **Symptom.** After a reinstallation the command printed nothing and never returned, so the retirement that ends the wait was never run.
- **Cause.** `waiting` was missing from the states in which the command line takes a scan for stopped.
- **Fix.** `volume add` reports the wait after 20 s, and `volume rescan` at once.
- **Test.** `cases/volumes/volume_add_hangs_after_reinstallation.py`.
