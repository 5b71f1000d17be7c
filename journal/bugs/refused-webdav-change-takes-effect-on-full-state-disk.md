# A WebDAV change that is refused on a full state disk takes effect

**Found by** the independent test of the core and its connectors.

**Symptom.** The disk of the host's state directory is full. The first `PUT` or `DELETE` gets 507, "the host cannot record the change now; try again", but the file is replaced or deleted, and the tree lists the previous one until space is freed.
The previous bytes are a version. Later requests get 503, "the managed volume is not attached to its host; plug in or mount its drive".

**Cause.** The host renames first. `AttachedVolumes` then fails to record the path, and its error neither undoes the rename nor says that it was made.

**Fix.** None yet.

**Test.** `cases/uploads/refused_delete_on_full_state_disk_deletes_file.py`, which is expected to fail.
