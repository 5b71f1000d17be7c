# `put` drops permissions

**Found by** an independent test of uploads.

**Symptom.** A file that only its owner can read, or an executable one, is stored with the host's default permissions.

**Cause.** An upload has no field for permissions.

**Fix.** None. It needs a feature: a parameter of the API and of the forwarded request, a call of `DirectoryHandle` on each platform, and a rule for files that the host's other users could then no longer read.

**Test.** `PutCommandTest.privateFileKeepsItsPermissions`, an expected failure.
