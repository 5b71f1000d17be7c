# The page misreported counts and values

**Found by** the independent test of the web page.

**Symptom.** The rule preview counted directories; the attach chooser cut its matches silently, and said "is not an ID" of `/Devices`; a pin of a deleted folder had "0 B is missing"; a cleared rule was a blank version in Conflicts.

**Cause.** A search lists directories and a folder does not. The other texts lacked a case.

**Fix.** The preview and the chooser search for files only, and each text has its case. `/Devices` cannot take annotations, so the dialog asks for a directory in a volume.

**Cost.** None.

**Test.** `ConcurrentChangesIT.theRulePreviewCountsOnlyFiles`, `ConcurrentChangesIT.theFileChooserCountsTheMatchesThatItOmits`, `ConcurrentChangesIT.theDirectoryChooserAsksForADirectoryInAVolume`, `ConcurrentChangesIT.aPinOfADeletedFolderReportsNoMissingBytes`, `ConcurrentChangesIT.aClearedRuleIsARemovedVersion`.
