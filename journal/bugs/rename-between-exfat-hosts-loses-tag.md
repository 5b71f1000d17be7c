# A rename between two hosts of an exFAT drive loses or misplaces a tag

**Found by** the independent test of the operator's tools.

**Symptom.** A host scans a file and tags it after the drive has left, so the file is not hashed. It is renamed, and next scanned by a host that has never seen it.
Its tag is then listed as missing, and `missing attach` returns it. If another file has taken the old name, that file gets the ID and the tag.

**Cause.** exFAT has no persistent inodes for [`.hometree/inodes`](rename-between-hosts-moves-tags.md), so only the size and the mtime remain.
`RenameMatcher` refuses an mtime in whole seconds, and a reused name counts as a save.

**Open.** Accepting whole seconds in `RenameMatcher` made the tag follow the rename. It also put the tag of a deleted file on an unrelated new one with that size and second, so it was undone.
The reused name took the tag either way, and no rule can tell it apart: without inodes, the disk is that of `cp -p f g` and a save of `f`.
Likewise, the rename leaves the same disk and records as deleting `f` and copying in another file of its size and second. Only a digest differs, and as the tag comes after the drive has left, that would take hashing every file on it.

**Test.** `cases/identity/rename_between_exfat_hosts_loses_tag.py` and `cases/identity/reused_name_between_exfat_hosts_takes_tag.py`, both expected failures.
