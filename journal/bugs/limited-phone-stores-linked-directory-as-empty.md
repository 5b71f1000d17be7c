# A limited phone stored a linked directory as empty

Found by the independent test of phones and access.

**Symptom.** The directory was empty offline, and its pin was "Ready for your trip" with no file.

**Cause.** A linked directory's listing was exported only at its canonical path, which a limited view never reaches.

**Fix.** The walker of a limited view also descends into the directories of virtual folders, at those paths.

**Cost.** A limited phone stores a directory once for each path that lists it.

**Test.** `PhoneTreeIT.limitedPhonePinsALinkedDirectoryAndAFileOfARuleFolder`.
