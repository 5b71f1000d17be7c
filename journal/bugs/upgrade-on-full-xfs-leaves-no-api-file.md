# After an upgrade on a full XFS disk, every command said that the device was not running

**Found by** the independent test of the release's procedures.

**Symptom.** `serve` could not write `api.json` in a state directory of 0.2.0 with phones enabled.

**Cause.** XFS adds the target of a rename before it removes the source. That directory's entries filled its inode, so renaming `reserve` needed a block.
Deleting the reserve did not help, because it had 64 KB instead of [1 MiB](restart-on-full-xfs-leaves-no-api-file.md).

**Fix.** If the rename is refused, the reserve moves to `store/` first, which frees its entry.
If the entries of `store/` fill its inode too, it moves to `cache/`, which has few. The independent test of the operator's tools showed that by adding entries to `store/`.

**Cost.** None.

**Test.** `cases/store/upgrade_on_full_xfs_leaves_no_api_file.py`.
