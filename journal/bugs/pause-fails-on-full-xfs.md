# `sync pause` failed on a full XFS disk

- **Found by** the review of the full-disk fixes.
- **Symptom.** Once the disk reserve had been used and another writer had taken its blocks, `sync pause` answered 507 and was not saved.
- **Cause.** The pause created a file, which XFS refuses unless several hundred KiB are free.
- **Fix.** The file `paused` is created in advance, and its length holds the setting. Truncating or extending it allocates nothing.
- **Cost.** One more file in the state directory.
- **Test.** `cases/store/pause_fails_on_full_xfs.py`.
