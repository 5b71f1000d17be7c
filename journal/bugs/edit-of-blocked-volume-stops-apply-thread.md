# `volume edit` of a blocked volume stopped all edits and scans

**Found by.** The independent test of disks and annotations.

**How it showed.** Until a stopped share answered again, the device saved no edit and recorded no change of a healthy disk.

**Cause.** `Attachment.encodeValue` ran in a transaction and called `Path.toUri`, which reads the status of its path to append a slash.

**Fix.** `FileUris` encodes a path without accessing its disk. The only other call of `toUri` in the device opens a file manager.

**Test.** `cases/disks/edit_of_blocked_volume_stops_all_edits_and_scans.py`, `FileUrisTest`.
