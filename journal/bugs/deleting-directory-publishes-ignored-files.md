# Deleting a directory published its ignored files

- **Found by** the independent test of exclusions and access.
- **Symptom.** `rm -r` deleted an ignore file first, and the files that it had not reached yet were replicated. The same held for the entries that identify a state directory, a cache or a home.
- **Cause.** Every rule was derived from what the disk had at that instant.
- **Fix.** `PendingRelaxations` keeps a lost restriction until two counts of the directory, 2 s apart, show no deletion. [The design](../exclusion-identity.md).
- **Cost.** A deleted ignore file takes effect 2 s later.
- **Test.** `deleting_directory_publishes_its_ignored_files.py` and `PendingRelaxationsTest`.
