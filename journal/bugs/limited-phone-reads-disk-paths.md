# A limited phone read the disk paths of its files

- **Found by** the audit of the limits that the manual admits.
- **Symptom.** A file of an album or rule folder revealed the names of its directories: in `path`, in the stored tree, by matching `path:`, `under:` or a word, and in the message of a failed read.
- **Cause.** `ScopedView` filtered entries, but took paths and matches from the whole tree. The read path's messages were passed on.
- **Fix.** `ScopedPaths` gives the path through a folder of the scope unless the client sees every segment of the canonical one. The export omits the other directories, so the page falls back to the listed path. A search tests only visible names. `Grant.redactReadFailure` replaces the messages. The page follows such a pin by its entry's ID.
- **Cost.** A limited phone's searches are not cached, and its failed reads give no cause. A file still reveals its device and, by `volume:`, its volume.
- **Tests.** `ScopeTest.pathOfALinkedFileOmitsDirectoriesOutsideTheScope` and `searchTestsOnlyTheNamesOfDirectoriesInTheScope`; `OfflineApiTest.chunksHoldOnlyTheClientsFolders` and `failedReadOfALimitedClientOmitsTheDiskPath`.
