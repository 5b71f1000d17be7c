# A pinned file that 0.2.0 had left truncated blocked the page

**Found by** the independent review of the phone's fixes.

**Symptom.** After the upgrade, the page stayed at "Checking for changes", and an offline read never ended.

**Cause.** The check read the last byte with `Blob.arrayBuffer`, which Chromium never settles beyond the end of the blob's file. The plan held the snapshot's lock meanwhile.

**Fix.** The check reads the slice through a `Response`, which returns no bytes.

**Cost.** None measured.

**Test.** `cases/phone/truncated_pinned_file_blocks_page.py`.
