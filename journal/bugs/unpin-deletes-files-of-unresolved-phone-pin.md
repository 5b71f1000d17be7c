# Unpinning deleted files of another pin on a phone

**Found by** the independent test of the clients.

**Symptom.** While a pinned directory was moved, unpinning an album deleted the files that both contained. Removing one of two such unresolved pins freed nothing.

**Cause.** An unresolved pin kept the files that no other pin used, instead of its own.

**Fix.** Each plan stores the files of every pin, as `pin-prefixes` in the page's state.

**Cost.** About 30 bytes per pinned file, written again when a pin's files change. A pin that is unresolved at the upgrade keeps all unused files.

**Test.** `PhonePinsIT.pinWithoutTargetKeepsAFileThatItSharedWithARemovedPin`.
