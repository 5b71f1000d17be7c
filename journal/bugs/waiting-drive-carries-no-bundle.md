# A drive never synced a cut-off device with a new host

- **Found by** the independent test of restores and routes.
- **Symptom.** After any number of trips, the new laptop's volume was `waiting`, and neither device had the other's changes.
- **Cause.** The laptop could not decrypt the cabin's commits, and a waiting volume wrote no bundle, so the cabin never heard of the laptop.
- **Fix.** `WriterGate` updates the bundle with every wait.
- **Test.** `cases/recovery/drive_never_syncs_with_new_host.py`.
