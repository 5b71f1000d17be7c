# A reinstallation undid `volume include`

- **Found by** the independent test of volumes.
- **Symptom.** A directory whose exclusion was inherited from an earlier volume, and which was then included, left the tree again after a reinstallation.
- **Cause.** The earlier volume's list stays on the disk. Only the local store said that it had been inherited.
- **Fix.** The receipt is a property of the volume, written in the transaction that inherits the exclusion. It names the revision of the other list, so a later exclusion there is inherited again. The local receipts of 0.4.0 are still read, and do not outlast a reinstallation.
- **Test.** `cases/volumes/reinstallation_undoes_include.py`.
