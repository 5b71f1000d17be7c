# A damaged `.hometree/inodes` hides a rename from the next host

**Found by** the independent test of [the fix that replaces such a file](damaged-inode-file-is-not-rewritten.md).

**Symptom.** One host scanned a new file on a drive, and tagged it while the drive was away. The file was renamed, and another took its name.
After one flipped bit anywhere in the inode file, the next host gave the tag to the other file.

**Cause.** That fix adopted nothing from a damaged file, so one damaged entry lost the inodes of all.

**Fix.** A damaged file still supplies the inodes of the revisions that the host has not scanned. A damaged ID or revision is not current, and a damaged identity matches no inode.

**Open.** The rename is still missed if the damage is in the file's own entry or the root's identity, or ends the file before that entry. The drive had the only copy of the inode for that host.
Without it, a rename and a new file leave the same records as `cp -p` and a save.

**Cost.** None.

**Tests.** `cases/identity/damaged_inode_file_loses_intact_entries.py`, and the expected failure `damaged_inode_file_hides_rename.py`.
