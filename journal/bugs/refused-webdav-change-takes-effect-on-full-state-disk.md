# A WebDAV change that is refused on a full state disk takes effect

**Found by** the independent test of the core and its connectors.

**Symptom.** The disk of the host's state directory is full. The first `PUT` or `DELETE` gets 507, "the host cannot record the change now; try again", but the file is replaced or deleted, and the tree lists the previous one until space is freed.
The previous bytes are a version. Later requests get 503, "the managed volume is not attached to its host; plug in or mount its drive".

**Cause.** The host renames first. `AttachedVolumes` then fails to record the path, and its error neither undoes the rename nor says that it was made.

**Fix.** The scanner's pass is now the last check of a change (`ChangeGuard.confirmChanges`), and a pass without storage undoes it. Later requests get 507 before any change.
A failure after that point, or of the reversal, says that the outcome is unknown. An absent or blocked disk is not undone, since the reversal would fail or block too.

**Rejected.** A trial commit before the rename costs an fsync for each request, and the disk can fill between the two.

**Test.** `cases/uploads/refused_delete_on_full_state_disk_deletes_file.py`.
