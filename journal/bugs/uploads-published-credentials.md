# Uploads published credentials

**Found by** the independent test of privacy.

**Symptom.** `put ~/old-laptop`, a dropped directory or a sync made `.ssh/id_ed25519` readable on every device and phone.

**Cause.** A managed volume lists every class of files, and no upload asked for a file's class.

**Fix.** The host refuses a path with the name of a credential, unless a `!` line in its own ignore file includes it. `put` also leaves out what only the local path shows: a home's dot entries and a program's profile. It names each, and exits with 1.
Turning the class off for managed volumes was rejected: it would unlist acknowledged files, and refuse every dot file, such as the temporary names of sync programs.

**Test.** `UploadApiTest.credentialIsRefusedUntilTheHostIncludesIt`; `PutCommandTest.onlyCredentialsAreLeftOutOfADirectoryAndThatIsAFailure`.
