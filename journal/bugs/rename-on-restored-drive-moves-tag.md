# A rename after a restore onto a drive puts a tag on an unrelated file

**Found by** the independent test of portable drives.

**Symptom.** Two hosts know a file on a drive. Its directory is restored from a backup, and only one host scans that. The file is tagged while the drive is away, and renamed before the other host scans it.
Its ID changes, and an unrelated file under its old name gets the tag.

**Cause.** The restore changes the inodes, but neither the revisions nor the root. The second host so prefers its own inodes to those in [`.hometree/inodes`](rename-between-hosts-moves-tags.md).

**Fix.** `InodeFile` stores the hash of the file that its host last adopted or wrote. A file with another hash is newer than that host's last scan, and replaces its inodes.
Always preferring the file would discard the right inodes of a host that could not write it.

**Cost.** One synced write of 8 bytes to the store for each new version of the file. The rule applies from a host's second scan after the upgrade.

**Test.** `cases/identity/rename_on_restored_drive_moves_tag.py`.
