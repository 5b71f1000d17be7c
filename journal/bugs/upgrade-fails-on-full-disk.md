# An upgrade failed on a full disk

**Found by** the independent test of the operator's tools.

**Symptom.** A state directory of 0.1.0 started, but no command could reach it. On Btrfs, `serve` exited for every older format.

**Cause.** That version kept no `reserve` for `api.json`, and overwriting the `format` file needs a new block on Btrfs.

**Fix.** The upgrade takes one of RocksDB's dumps of its options, which nothing reads, as the reserve. If the format cannot be written, the file is emptied: older versions refuse that, and the next start completes it.

**Cost.** None known.

**Test.** `FullDiskStartTest`, and `StateDirectoryTest` for the refused overwrite.
