# `folder edit` replaced a group, and overwrote concurrent changes

**Found by** the independent test of clients and connectors.

**Symptom.** On `/Photos/2019` it created an empty folder. A change that arrived between its read and its write was superseded unseen.

**Cause.** It sent an unconditional `PUT`.

**Fix.** `PUT /v1/folders` accepts `base_revisions`, and then only edits. The command sends those that it read.

**Cost.** None measured.

**Test.** `cases/folders/folder_edit_on_group_creates_folder.py`.
