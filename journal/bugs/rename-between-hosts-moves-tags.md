# Renames between two hosts of a drive put tags on unrelated files

**Found by** the independent test of the operator's tools.

**Symptom.** One host scanned new files on a drive, and tagged them after it had left. They were renamed before a second host first scanned them. Their IDs changed, and where a name was used again, the tags stayed on the unrelated file.

**Cause.** Inodes were replicated only for annotated entries. The second host lacked them, and took each reused name for a save.

**Fix.** Each host keeps the inodes of all entries in `.hometree/inodes`. Before a scan, `InodeFile` adopts those of the current revisions that this host has not seen.

**Cost.** 24 bytes on the drive for each entry, rewritten after a change at the rate of the bundle. With 200,000 files, a rescan took 0.6 to 2.0 s instead of 0.4 to 1.9 s, in one run.

**Limits.** FAT and exFAT have no inodes to list, and a read-only or full drive takes no file. There a move still needs a digest.

**Test.** `cases/identity/rename_between_hosts_moves_tags.py`.
