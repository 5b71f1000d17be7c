# `get` stopped at a deleted file

**Found by.** The independent test of clients and connectors.

**Symptom.** A file was deleted while `get` copied its directory, and no later file was copied.

**Cause.** Only failures with exit status 3 let it go on.

**Fix.** `not_found` is reported and counted like an unavailable file.

**Cost.** None.

**Test.** `cases/content/get_aborts_on_deleted_file.py`.
