# A rename after a restore onto a drive puts a tag on an unrelated file

**Found by** the independent test of portable drives.

**Symptom.** Two hosts know a file on a drive. Its directory is restored from a backup, and only one host scans that. The file is tagged while the drive is away, and renamed before the other host scans it.
Its ID changes, and an unrelated file under its old name gets the tag.

**Cause.** The restore changes the inodes, but neither the revisions nor the root. The second host so prefers its own inodes to those in [`.hometree/inodes`](bug-rename-between-hosts-moves-tags.md).

**Open.** The [fix for a copied drive](bug-outdated-baseline-blocks-inode-adoption.md) does not cover it, and no other was attempted. The file does not say whether it is newer than a host's last scan.
Always preferring it would discard the right inodes of a host that could not write it.

**Test.** `cases/identity/rename_on_restored_drive_moves_tag.py`, an expected failure.
