# A file that two hosts recorded is merged with a later file at its path

**Found by** the independent check of clients' histories.

**Symptom.** A host records and tags a new file, and the drive leaves before its bundle is rewritten. An unsynced host records the file under another ID, then its rename, then an unrelated file at the old name.
After their sync the unrelated file has the tag, and the renamed one has none.

**Cause.** `ForkRepair` merges records by name alone. Nothing connects the first host's ID with the renamed file.

**Open.** Merging by the inodes in the baselines would have to change which records every full pass takes for duplicates. That has not been attempted. `volume rescan` before unplugging prevents it.

**Test.** `MultipleHostsTest.tagOfFileScannedTwiceStaysOffLaterFileAtItsPath`, an expected failure.
