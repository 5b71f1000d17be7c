# A phone's offline search listed the copies of a hidden file

**Found by** the independent test of clients and connectors.

**Symptom.** Offline, a search listed the backup of a hidden file. `find` and the same search online did not.

**Cause.** [The scan](offline-search-lists-hidden-files.md) tested only an entry and the directories above it.

**Fix.** The search reads the stored details of its annotated matches, and omits those with a hidden copy. The summary in a disk listing, tried first, names no copies.

**Cost.** One lookup per annotated match, not measured.

**Test.** `cases/phone/offline_search_lists_copy_of_hidden_file.py`.
