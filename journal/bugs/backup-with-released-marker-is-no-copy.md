# After an upgrade, a backup by `cp -r` counted as no copy

- **Found by** the review of the [fix for one disk under two drivers](disk-under-two-drivers-counts-twice.md), before a release.
- **Symptom.** A volume of 0.2.0 and two backups by `cp -r` or `rsync -r` had `copy_count` 1, where 0.2.0 shows 3. An unchanged volume keeps its old marker, so backups made after the upgrade were affected too.
- **Cause.** A marker of 0.2.0 passed for the original unless it was created after its mtime, which holds only if the copy keeps mtimes but not birth times.
- **Fix.** It is also a copy if its volume is mounted elsewhere on this device, has been scanned since, or was last scanned before the marker's directory was created.
- **Cost.** A current backup on another device that keeps birth times, as macOS does, equals the moved disk in all of these, and counts as no copy unless its marker is deleted first.
- **Test.** `ReleasedMarkerTest`.
