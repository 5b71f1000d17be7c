# A copy to a replacement disk deleted entries

**Found by.** The independent test of disks and annotations.

**How it showed.** While `rsync -a` filled a new disk at a volume's path, the files that had not arrived left the tree, and returned with new IDs.

**Cause.** rsync writes `.hometree` first, and `VolumeGuard` took a current marker for the complete disk.

**Fix.** A root to which the marker was [evidently copied](../copied-markers.md) is one of the `UnconfirmedDisks`. The marker says so, for a drive's next host and for a restored device.

**Cost.** A file that was left out of the copy on purpose stays listed, as a problem, until `volume accept`.

**Test.** `CopiedMarkerTest`, `cases/disks/copy_to_replacement_disk_deletes_entries_and_changes_ids.py`.
