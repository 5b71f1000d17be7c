# `put` skipped a directory with an entry named "format"

**Found by** the independent test of uploads.

**Symptom.** It called the directory a state directory, and exited with 0.

**Cause.** It tested only that the name exists.

**Fix.** It checks the file's signature, with the scanner's pattern.

**Test.** `PutCommandTest.onlyCredentialsAreLeftOutOfADirectoryAndThatIsAFailure`, which replaces `put_skips_directory_with_entry_named_format.py`.
