# An upload destroyed a file that a program on the host had just saved

**Found by** the independent test of uploads.

**Symptom.** A file that Samba created or saved while an upload of that name was committed was afterwards neither listed nor a version.

**Cause.** The commit examined the target, waited for fsyncs, and then called a plain rename.

**Fix.** `NameChange` renames to a free name with `RENAME_NOREPLACE`, and replaces with `RENAME_EXCHANGE`, after which it keeps the file that was really displaced. An addition that loses its name takes the next one.
The version of an equal upload is deleted only after its own bytes were hashed. See [the design](../managed-changes.md).

**Still open.** Without an exchange (FUSE, NFS, macOS, Windows), the target is compared immediately before a plain rename, and a save between those two calls is lost.

**Test.** `ConcurrentChangeTest.fileThatTheHostSavesBeforeAnyDiskCallIsKept`, which replaces `upload_overwrites_file_saved_on_host.py`; `saveBetweenTheLastCheckAndAPlainRenameIsKept` is an expected failure.
