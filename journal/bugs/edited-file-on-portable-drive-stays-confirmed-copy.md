# A file that was edited on a detached drive stayed a confirmed copy

**Found by.** The independent test of everyday use.

**Symptom.** A container was rewritten with its size and mtime kept, and its drive went to another device. It stayed a confirmed copy of its old backup.

**Cause.** The new host has no baseline. It marked the file `UNVERIFIED`, and left the previous host's fingerprint current.

**Fix.** That of [the renamed file](edited-and-renamed-file-stays-confirmed-copy.md): every unverified baseline withdraws the fingerprint.

**Cost.** A drive's compared files are read again on a new host, and count as no copies until then.

**Test.** `UnverifiedCopyTest.fileOnAdoptedDriveIsHashedAgain`.
