# A start with an empty `format` file deleted the current mirror

**Found by** the review of the deletion of a stale mirror, which had introduced it.

**Symptom.** With an empty `format` file, damage to `store/` alone lost a saved note.

**Cause.** An upgrade on a full btrfs disk empties that file, and the device creates its mirror once there is space. The next start counted as another upgrade, and deleted the mirror before the store was verified.

**Fix.** Only a format that earlier programs accept has the mirror deleted.

**Cost.** None.

**Test.** `StateDirectoryTest.onlyAnUpgradeDeletesTheMirror`.
