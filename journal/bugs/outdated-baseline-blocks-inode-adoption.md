# A host's outdated inodes kept it from following renames on a drive

**Found by** the independent test of portable drives.

**Symptom.** A file was tagged while its drive was away, and renamed before a second host scanned it. An unrelated file under its old name got the tag in two cases:
the drive had been copied to a new disk since that host's last scan, or that host had last seen the inode as the temporary file of a save.

**Cause.** The host did not adopt an inode from [`.hometree/inodes`](rename-between-hosts-moves-tags.md) if it had a baseline of that revision, even from another disk, or if a deleted entry had the inode.

**Fix.** `InodeFile` replaces the baselines of another root, and only a live entry prevents an adoption.

**Cost.** One more write of each baseline, at the first scan of a copy.

**Tests.** `cases/identity/rename_on_copied_drive_moves_tag.py` and `cases/identity/save_between_hosts_blocks_inode_adoption.py`.
