# A renamed file counted its own network mount as a copy

**Found by.** The independent test of disks and copies.

**Symptom.** After a rename on the NAS, the record of a laptop that had indexed the NAS's share counted as a second device. So it did after `touch`.

**Cause.** A mounted file was shared storage only while another copy had its present name and mtime, although the two records are written at different times.

**Fix.** Each retained mtime counts, and the names need not agree once either file has been renamed, or its history is incomplete.

**Cost.** A real copy on a cloud mount, with the mtime of an original that was renamed, is no longer counted. One with the original's name never was.

**Test.** `renamed_file_counts_its_network_mount_as_copy.py`, `ReportTest.countsNoNetworkMountWhileEitherRecordLags`.
