# A pin did not follow its directory to another volume

- **Found by** the developer of the pins, by reading the code.
- **Symptom.** After the move, the pin kept its old path and had no target.
- **Cause.** Scanners connect the old and the new ID only of entries that have, or had, an annotation. A pin was known only to its device.
- **Fix.** The device writes the invisible property `pinned` on the directory, also for existing pins. Scanners then treat it like one whose annotations were removed: they follow a move by inode or sample, and neither a copy nor a namesake.
- **Failed attempt.** The sample alone missed a move that preceded the property's arrival. Matching such a directory by its name and time [took unrelated ones](pin-passes-to-unrelated-directory.md).
- **Cost.** A marker and a sample per directory that was ever pinned.
- **Tests.** `PinnedDirectoryTest` and `cases/pins/pin_does_not_follow_directory_to_other_volume.py`.
